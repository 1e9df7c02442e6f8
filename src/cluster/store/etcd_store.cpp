#include <malloc.h>

#include <nlohmann/json.hpp>

#include "cluster/store/archiver.hpp"
#include "cluster/store/etcd/ancestry.hpp"
#include "cluster/store/etcd/backlog.hpp"
#include "cluster/store/etcd/bypass.hpp"
#include "cluster/store/etcd/call_watch.hpp"
#include "cluster/store/etcd/padding.hpp"
#include "cluster/store/etcd/peer_asker.hpp"
#include "cluster/store/etcd/summoner.hpp"
#include "cluster/store/etcd/transaction.hpp"
#include "cluster/store/etcd/write_link.hpp"
#include "cluster/store/growing_store.hpp"
#include "cluster/store/log_check.hpp"
#include "cluster/store/store.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A request waits this long for etcd to start, so that none has to be repeated first.
constexpr auto kStartPatience = 100ms;
constexpr auto kStartPoll = 5ms;
/// glibc starts from this value, but raises it to the largest block that has been freed unless it is set.
constexpr int kLeastMappedBytes = 128 << 10;

std::string encode(const etcd::PeerState& state) {
  return pack(state.phase, state.quorum, state.wants_restart, state.end.term, state.end.index, state.spell,
              state.generation, state.token, state.vouches, state.release, state.fit_for_3_6, state.outdated,
              state.proposes) +
         etcd::encode_ancestry(state.ancestry) + etcd::encode_ancestry(state.agreed) +
         pack(state.list, state.whole, state.has_word) + etcd::encode_ancestry(state.displaced) +
         pack(state.clock.count());
}

std::string encode(const etcd::Question& question) {
  return pack(question.from, question.reading, question.presented, question.waits, question.is_marked,
              question.expires.count());
}

etcd::Question decode_question(std::string_view in) {
  etcd::Question question{take<etcd::Coordinator>(in), take<std::uint64_t>(in), take<etcd::Token>(in),
                          take<std::uint8_t>(in) != 0};
  if (in.empty()) return question;  // Release 0.7.0 says no more.
  question.is_marked = take<std::uint8_t>(in) != 0;
  question.expires = etcd::WitnessTime(take<etcd::WitnessTime::rep>(in));
  return question;
}

std::optional<etcd::PeerState> ask(etcd::PeerAsker& asker, etcd::Coordinator peer,
                                   const etcd::Question& question, std::chrono::milliseconds timeout) {
  try {
    const auto reply = asker.ask(peer, encode(question), timeout);
    if (!reply) return std::nullopt;
    std::string_view in = *reply;
    const auto flag = [&] { return take<std::uint8_t>(in) != 0; };
    etcd::PeerState state{take<etcd::Phase>(in),
                          flag(),
                          flag(),
                          {take<std::uint64_t>(in), take<std::uint64_t>(in)},
                          take<std::uint64_t>(in),
                          take<etcd::Generation>(in),
                          take<etcd::Token>(in),
                          flag(),
                          take<std::uint8_t>(in),
                          flag(),
                          flag(),
                          flag(),
                          etcd::take_ancestry(in),
                          etcd::take_ancestry(in)};
    if (in.empty()) return state;  // Release 0.7.0 says no more.
    state.list = take<std::uint64_t>(in);
    state.whole = flag();
    state.has_word = flag();
    state.displaced = etcd::take_ancestry(in);
    state.clock = etcd::WitnessTime(take<etcd::WitnessTime::rep>(in));
    return state;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

etcd::Voters voters_of(const Context& context) {
  const CoordinatorList list = context.directory().stored_coordinators();
  const bool is_lone = std::ranges::count(list.listed, true, &ListedCoordinator::votes) == 1;
  etcd::Voters voters{.list = {.version = list.version}};
  voters.list.awaits_lone_log =
      is_lone && (context.id() != 0 || !has_moved_lone_log(context.config.directory_of(context.self)));
  const auto note = [&](const ListedCoordinator& each) {
    voters.members[each.id] = context.directory().find_listed(each.id).value_or(member_of(each));
  };
  for (const ListedCoordinator& each : list.listed) {
    note(each);
    if (each.votes || is_lone) voters.list.names[each.id] = each.name;
    if (each.id == context.id()) voters.is_learner = !each.votes && !is_lone;
  }
  for (const ListedCoordinator& each : list.removed) {
    note(each);
    voters.list.removed.push_back(each.id);
  }
  return voters;
}

class EtcdStore : public Store {
 public:
  explicit EtcdStore(Context& context)
      : config_(context.config),
        self_(context.self),
        is_root_(context.is_root),
        asker_(context.io, context.requests),
        supervisor_(
            config_, self_, context.log, std::bind_front(ask, std::ref(asker_)),
            [&context] { return context.is_root.load(); }, std::bind_front(find_damage, config_.id),
            is_log_lost, [&context] { return context.is_quiet.load(); },
            [&context] { return voters_of(context); },
            {etcd::mark_file(context.domain_directory, context.member().domain), context.domain_id,
             context.options.gracetree_program}),
        summoner_(config_, self_, supervisor_.gauge(), context.log),
        calls_(context.requests, context.id(), supervisor_),
        archiver_(context, supervisor_),
        writes_(context.io, etcd::write_socket(config_, self_), [this] { return calls_.allowance(); }),
        bypass_(
            context.io, config_, self_, supervisor_.gauge(), [this] { return supervisor_.voters(); }, writes_,
            context.log) {
    context.requests.serve(Service::kEtcdState,
                           [this](std::string_view in, const Requests::Respond& respond) {
                             respond(encode(supervisor_.answer(decode_question(in))));
                           });
    context.requests.serve(Service::kVouch, [this](std::string_view, const Requests::Respond& respond) {
      const nlohmann::json answer{{"vouching", supervisor_.take_operators_word()},
                                  {"delay_ms", supervisor_.word_delay().count()},
                                  {"serving", supervisor_.health().serving}};
      respond(answer.dump());
    });
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    if (request.deposit) return {.reference = archiver_.deposit(request.deposit)};
    if (!request.if_head && !request.read && supervisor_.is_learner()) return read_head_of_voter();
    etcd::CallWatch::Call call(calls_, !request.puts.empty());
    await_service();
    const std::uint64_t bytes = request.bytes();
    // A write of the head alone is always taken, since only a root compacts.
    if (request.puts.size() > 1)
      std::this_thread::sleep_for(etcd::pause_before_write(supervisor_.bytes_in_use(), bytes));
    if (bytes > 0) padding_.before_write(bytes);
    auto reply = bypass_.ask_in_order(request, std::bind_front(&EtcdStore::transact, this));
    call.succeed();
    if (request.read) archiver_.complete(*request.read, reply);
    return reply;
  }

  // A write that has to wait, for etcd to start or for its backlog to shrink, does so on a thread.
  bool start_write(const protocol::StoreRequest& request, const etcd::WriteLink::Done& done) override {
    if (!supervisor_.health().serving || supervisor_.bytes_in_use() > etcd::kBacklogToPace ||
        !writes_.connect())
      return false;
    padding_.before_write(request.bytes());
    auto call = std::make_shared<etcd::CallWatch::Call>(calls_, true);
    const auto end = [call, done](protocol::StoreReply reply) {
      if (!reply.error) call->succeed();
      done(std::move(reply));
    };
    if (bypass_.is_open()) {
      bypass_.write({etcd::encode_transaction(request), end});
    } else {
      writes_.write(request, end);
    }
    return true;
  }

  std::chrono::milliseconds allowance() override {
    bypass_.poll(is_root_);
    return calls_.poll(bypass_.is_open());
  }

  protocol::StoreState state() override {
    const bool is_quick = supervisor_.gauge().of(id_) == 0ms;
    const StoreHealth member = supervisor_.health();
    if (member.serving) served_pid_ = member.pid;
    const bool has_stopped = writes_.is_refused() || member.pid == 0 || member.pid != served_pid_;
    const bool serving = health().serving && !has_stopped;
    return {serving, has_stopped, serving && is_quick && supervisor_.is_apart(),
            supervisor_.gauge().recent_flushes()};
  }

  void summon_leader(protocol::Summons how, const std::function<void()>& ended) override {
    summoner_.summon(how, ended);
  }

  [[nodiscard]] StoreHealth health() const override {
    auto health = supervisor_.health();
    const auto archive = archiver_.health();
    health.lacks_log = !archive.filled;
    health.serving &= archive.filled;
    health.database_bytes += archive.bytes;
    if (health.detail.empty()) health.detail = archive.detail;
    return health;
  }

  [[nodiscard]] std::string find_vanished_file() const override { return archiver_.find_vanished_file(); }

 private:
  protocol::StoreReply read_head_of_voter() {
    return etcd::Client(config_, self_, supervisor_.voters().voter(turn_++)).transact({});
  }

  void await_service() const {
    for (auto waited = 0ms;; waited += kStartPoll) {
      const auto now = supervisor_.health();
      if (now.serving) return;
      if (waited >= kStartPatience) throw Error(now.detail.empty() ? "etcd is starting" : now.detail);
      host::sleep_for(kStartPoll);
    }
  }

  // A client is kept even after a failure, since loading its certificates costs more than connecting.
  protocol::StoreReply transact(const protocol::StoreRequest& request) {
    auto client = take_client();
    try {
      auto reply = client->transact(request);
      const std::lock_guard lock(mutex_);
      idle_.push_back(std::move(client));
      return reply;
    } catch (const etcd::Unavailable&) {
      const std::lock_guard lock(mutex_);
      idle_.push_back(std::move(client));
      for (auto& each : idle_) each->disconnect();  // If etcd has restarted, each would fail once.
      throw;
    }
  }

  std::unique_ptr<etcd::Client> take_client() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty())
      return std::make_unique<etcd::Client>(config_, self_, self_, nullptr,
                                            [this] { return calls_.allowance(); });
    auto client = std::move(idle_.back());
    idle_.pop_back();
    return client;
  }

  const Config& config_;
  MemberIndex self_;
  const std::atomic<bool>& is_root_;
  MemberId id_ = config_.ids()[self_];
  std::mutex mutex_;  // Guards idle_.
  std::vector<std::unique_ptr<etcd::Client>> idle_;
  std::atomic<std::size_t> turn_ = 0;
  etcd::Padding padding_{config_, self_};
  etcd::PeerAsker asker_;
  etcd::Supervisor supervisor_;
  etcd::Summoner summoner_;
  etcd::CallWatch calls_;
  Archiver archiver_;
  etcd::WriteLink writes_;
  etcd::Bypass bypass_;
  int served_pid_ = 0;  // The last etcd that state() found serving.
};

}  // namespace

std::unique_ptr<Store> open_etcd_store(Context& context) {
  // Batches grow while etcd is slow. Each thread's arena would keep the room that its copies of them took.
  ::mallopt(M_MMAP_THRESHOLD, kLeastMappedBytes);  // NOLINT(concurrency-mt-unsafe): it locks the allocator
  return std::make_unique<EtcdStore>(context);
}

}  // namespace gracetree::cluster
