// Puts one member together, and runs its event loop.
#include <malloc.h>

#include <asio/post.hpp>

#include "cluster/agent/checkpoints/log_check.hpp"
#include "cluster/agent/coordinator_role.hpp"
#include "cluster/agent/fork_guarded_replica.hpp"
#include "cluster/agent/host_role.hpp"
#include "cluster/agent/identity/ownership.hpp"
#include "cluster/agent/identity/revoking.hpp"
#include "cluster/agent/identity/roster_service.hpp"
#include "cluster/agent/identity/vanished_files.hpp"
#include "cluster/agent/log_sink.hpp"
#include "cluster/agent/proposer.hpp"
#include "cluster/agent/survey.hpp"
#include "cluster/agent/upgrader.hpp"
#include "cluster/client/hand_over.hpp"
#include "cluster/config/credentials.hpp"
#include "cluster/config/domains.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/history/server.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kTick = 100ms;
/// After this long with no progress and no broken link, ticks wait for the wakeups that heartbeats need.
constexpr auto kQuietAfter = 1s;
constexpr auto kRootTimeout = 1s;

Config checked(Config config, MemberIndex member, const Replica& replica) {
  config.validate();
  if (config.reclaim == Reclaim::kHost && !replica.has_private_blocks()) throw Error(kBlocksAreShared);
  if (member >= config.members.size())
    throw Error(fmt::format("the cluster has no member number {}", member));
  check_credentials(config, member);
  return config;
}

/// Once glibc has freed one large record, it serves the next from its heaps, where each of its copies then
/// leaves a hole that stays in memory.
void map_large_records() {
  // NOLINTBEGIN(concurrency-mt-unsafe): mallopt() locks the allocator
  ::mallopt(M_MMAP_THRESHOLD, kLongFrameBytes);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kLongFrameBytes);  // As glibc would have set it.
  // NOLINTEND(concurrency-mt-unsafe)
}

/// The application knows members by their places in its cluster file, and knows of no others.
std::function<bool(MemberId)> by_id(const Config& config, const std::function<bool(MemberIndex)>& link_up) {
  if (!link_up) return {};
  std::map<MemberId, MemberIndex> places;
  for (const MemberId id : config.ids()) places.emplace(id, static_cast<MemberIndex>(places.size()));
  return [places, link_up](MemberId id) { return !places.contains(id) || link_up(places.at(id)); };
}

/// Null if there is none.
json parse_reply(const Requests::Reply& reply) {
  auto result = json::parse(reply.value_or("null"), nullptr, false);
  return result.is_discarded() ? json() : result;
}

}  // namespace

protocol::Config Context::protocol_config() const {
  protocol::Config out{
      .cluster_id = config.id, .coordinators = coordinators(), .fanout = config.tree_fanout()};
  for (const Member& each : directory().hosts()) out.hosts.push_back(each.id);
  out.application = application;
  out.private_blocks = private_blocks;
  out.first_settings = settings_of(config);
  out.adopt(out.first_settings);
  return out;
}

class Agent::Impl {
 public:
  Impl(const Config& config, MemberIndex member, Domain& domain, Replica& replica, AgentOptions options)
      : replica_(replica),
        config_(checked(config, member, replica_)),
        options_(std::move(options)),
        log_(config_.members[member].name, std::make_shared<LogSink>()),
        folder_(config_, member, replica_.application()),
        transport_(io_, config_, member, log_,
                   {.receive = std::bind_front(&Impl::receive, this),
                    .unreachable = std::bind_front(&Impl::unreachable, this),
                    .link_up = by_id(config_, options_.link_up),
                    .answer_revoked =
                        [this](MemberId from, const std::string& name, std::string_view message) {
                          return coordinator_
                                     ? answer_revoked(context_, coordinator_->machine(), from, name, message)
                                     : std::nullopt;
                        },
                    .arriving = std::bind_front(&Impl::arriving, this)}),
        claim_(claim_domain(domain, config_, member, replica_, folder_)),
        verdicts_(domain, claim_.resume.point().position),
        context_{loop_,
                 io_,
                 config_,
                 member,
                 options_,
                 log_,
                 transport_,
                 requests_,
                 [this] { poll_soon(); },
                 verdicts_,
                 std::string(replica_.application()),
                 replica_.has_private_blocks(),
                 domain.directory(),
                 fmt::format("{:x}.{:x}", domain.id().words[0], domain.id().words[1])},
        gateway_(context_, folder_.path()),
        host_(context_, domain, replica_, claim_.resume, folder_, gateway_),
        surveyor_(context_, domain, replica_) {
    // A domain that an earlier release made has no room for that beside its heap.
    if (context_.is_coordinator() &&
        domain.counters().heap_bytes >= config_.heap_bytes + kBarredHandlersBytes)
      verdicts_.expect_handlers();
    // open_etcd_store() sets the allocator otherwise.
    if (!context_.is_coordinator() || context_.coordinators().is_lone()) map_large_records();
    if (context_.is_coordinator()) coordinator_.emplace(context_, [this] { return describe_with_disk(); });
    context_.current_ledger = [this] { return host_.current_ledger(); };
    context_.host = [this] { return host_.member(); };
    upgrader_.emplace(context_, folder_, claim_.resume, surveyor_,
                      coordinator_ ? &coordinator_->machine() : nullptr);
    serve_verbs();
    serve_revocations(context_);
    if (coordinator_) serve_log_checks(context_, coordinator_->machine());
    if (coordinator_) proposer_.emplace(context_, replica_, host_.applier(), coordinator_->machine());
    if (coordinator_) voters_.emplace(context_, coordinator_->machine(), coordinator_->log_store());
    if (voters_) serve_roster(context_, coordinator_->machine(), *voters_);
    if (coordinator_) history_.emplace(context_, host_.files(), coordinator_->log_store());
    if (history_) history_server_.emplace(context_, host_.files().store, *history_);
    tick();
  }

  void run() {
    loop_.run();
    // The links stay open and silent while the process ends, so the tree must not wait for them to close.
    host_.hand_over();
    transport_.flush();
  }
  void stop() {
    asio::post(io_, [this] {
      stopping_ = true;
      if (coordinator_) coordinator_->machine().retire(now());
      poll();
    });
  }

  NodeStatus status() const {
    const std::lock_guard lock(status_mutex_);
    return status_;
  }

 private:
  void receive(MemberIndex from, const Frame& message) {
    const auto channel = static_cast<Channel>(message.type);
    if (channel != Channel::kProtocol) return requests_.receive(from, channel, message.body);
    const protocol::Frame frame = message.share();
    const bool sound = coordinator_ && protocol::is_for_coordinator(*frame)
                           ? coordinator_->machine().receive(from, frame, now())
                           : doubts_the_log() || host_.receive(from, frame);
    poll_soon();
    if (!sound) throw Malformed("a message that does not decode");
  }

  // The others may have begun a log on empty disks. Only the store can tell, and a new replica that had
  // followed that log would later count as a copy of lost changes.
  bool doubts_the_log() {
    awaits_store_ = awaits_store_ && coordinator_ && !coordinator_->is_serving();
    return awaits_store_;
  }

  void arriving(MemberIndex peer) {
    if (coordinator_) coordinator_->machine().arriving(peer, now());
    host_.arriving(peer);
  }

  void unreachable(MemberIndex peer) {
    if (coordinator_) coordinator_->machine().unreachable(peer, now());
    host_.unreachable(peer);
    requests_.unreachable(peer);
    stirred_at_ = now();
    poll_soon();
  }

  void poll_soon() {
    if (std::exchange(poll_posted_, true)) return;
    asio::post(io_, [this] {
      poll_posted_ = false;
      poll();
    });
  }

  void poll() {
    // The store may have to end this agent before its replica meets the other coordinators' root.
    if (coordinator_ && is_lone_ != transport_.coordinators().is_lone()) coordinator_->log_store().tend();
    is_lone_ = transport_.coordinators().is_lone();
    if (proposer_) proposer_->poll();
    if (upgrader_) upgrader_->poll();
    auto next = host_.poll();
    if (coordinator_) next = std::min(next, coordinator_->machine().poll(now()));
    if (stopping_ && (!coordinator_ || coordinator_->machine().has_retired())) return loop_.stop();
    next = std::min(next, next_tick());
    if (next >= poll_due_) return;  // The timer that is due sooner will ask again.
    poll_due_ = next;
    poll_timer_.expires_after(std::max(next - now(), protocol::Duration{}));
    poll_timer_.async_wait([this](asio::error_code cancelled) {
      if (cancelled) return;
      poll_due_ = protocol::Time::max();
      now() >= ticked_at_ + kTick ? tick() : poll_soon();
    });
  }

  [[nodiscard]] protocol::Time next_tick() const {
    const bool may_wait = context_.is_quiet && now() < ticked_at_ + kTick;
    return ticked_at_ + kTick + (may_wait ? tick_slack_ : 0us);
  }

  void tick() {
    log_.flush();
    host_.tick();
    if (coordinator_) coordinator_->tick();
    if (voters_) voters_->tick();
    if (voters_ && !stopping_ && voters_->is_removed()) {
      log_.warn("this coordinator has been removed from the cluster, so its agent stops");
      stop();
    }
    poll_soon();
    auto status = describe();
    ticked_at_ = now();
    if (status.progress != status_.progress || status.progress.applied != status.progress.accepted)
      stirred_at_ = ticked_at_;
    context_.is_quiet = ticked_at_ - stirred_at_ > kQuietAfter;
    const std::lock_guard lock(status_mutex_);
    status_ = std::move(status);
  }

  NodeStatus describe() const {
    NodeStatus status{.name = context_.member().name, .traffic = transport_.traffic()};
    host_.describe(status);
    if (coordinator_) coordinator_->describe(status, host_.awaits_checkpoint());
    if (history_) history_->describe(status);
    if (stopping_) status.state = "stopping";  // A root still answers while it hands over.
    if (transport_.name_taken()) {
      status.detail =
          fmt::format("another machine is running as {}, and answers; stop one of the two", status.name);
    }
    if (!transport_.shut_out().empty()) status.detail = transport_.shut_out();
    const auto certificate = transport_.certificate();
    status.certificate_expires = certificate.expiry.time_since_epoch().count();
    status.failed_handshakes = certificate.failed_handshakes;
    if (status.detail.empty()) status.detail = certificate.warning;
    return status;
  }

  /// For those who ask. Each tick would be too often to look at the disk.
  NodeStatus describe_with_disk() const {
    auto status = describe();
    if (!status.holds_data) return status;
    status.disk_lacks = find_vanished_file(config_, context_.self, host_.files(), status.state == "learner");
    if (status.disk_lacks.empty() && coordinator_) status.disk_lacks = coordinator_->find_vanished_file();
    status.holds_data = status.disk_lacks.empty();
    if (!status.holds_data) status.proven_for = -1;
    if (status.detail.empty()) status.detail = status.disk_lacks;
    return status;
  }

  void serve_verbs() {
    auto& verbs = context_.verbs;
    verbs["node"] = [this](const json&, const GiveResult& answer) { answer(describe_with_disk()); };
    verbs["status"] = [this](const json& request, const GiveResult& answer) {
      ask_root(Service::kRootStatus, request.value("confirmed", false) ? "confirmed" : "", answer);
    };
    verbs["summary"] = [this](const json&, const GiveResult& answer) {
      ask_root(Service::kSummary, "", answer);
    };
    verbs["behind"] = [this](const json&, const GiveResult& answer) { answer(host_.hosts_behind()); };
    verbs["names"] = [this](const json&, const GiveResult& answer) { answer(host_.host_names()); };
    verbs["fence"] = [this](const json& request, const GiveResult& answer) {
      ask_root(Service::kFence, pack(request.at("incarnation").get<Incarnation>()), answer);
    };
    verbs["hand-over"] = [this](const json& request, const GiveResult& answer) {
      std::string call = pack(request.at("epoch").get<std::uint64_t>());
      if (const auto successor = find_successor(context_.directory().coordinator_list(),
                                                request.at("successor").get<std::string>()))
        call += pack(protocol::Address{*successor});
      ask_root(Service::kHandOver, call, answer);
    };
    verbs["has-logged"] = [this](const json& request, const GiveResult& answer) {
      ask_root(Service::kHasLogged, request.at("points").dump(), answer);
    };
    verbs["ask"] = [this](const json& call, const GiveResult& answer) {
      const std::chrono::milliseconds most = kRootTimeout;
      const std::chrono::milliseconds timeout(call.value("timeout_ms", most.count()));
      requests_.call(call.at("to"), call.at("service"), call.at("request").dump(), std::min(timeout, most),
                     [answer](const Requests::Reply& reply) { answer(parse_reply(reply)); });
    };
    verbs["join"] = [this](const json&, const GiveResult& answer) {
      host_.join();
      answer(nullptr);
    };
    verbs["leave"] = [this](const json& request, const GiveResult& answer) {
      answer(host_.leave(request.value("until", LeaveUntil::kJoin)));
    };
  }

  /// Asks every coordinator. Answers with the first reply, which only a root gives, or else with null.
  void ask_root(Service service, const std::string& request, const GiveResult& answer) {
    const auto coordinators = context_.coordinators();
    const auto awaited = std::make_shared<std::size_t>(coordinators.all().size());
    for (const MemberId to : coordinators.all()) {
      requests_.call(to, service, request, kRootTimeout, [awaited, answer](const Requests::Reply& reply) {
        if (*awaited == 0) return;
        *awaited = reply ? 0 : *awaited - 1;
        if (*awaited > 0) return;
        answer(parse_reply(reply));
      });
    }
  }

  ForkGuardedReplica replica_;
  const Config config_;
  const AgentOptions options_;
  spdlog::logger log_;
  Folder folder_;
  EventLoop loop_;
  asio::io_context& io_ = loop_.io();
  asio::steady_timer poll_timer_{io_};
  protocol::Time poll_due_ = protocol::Time::max();
  bool poll_posted_ = false;
  bool stopping_ = false;
  Transport transport_;
  bool is_lone_ = transport_.coordinators().is_lone();  // As of the last poll.
  Requests requests_{io_, transport_};
  DomainClaim claim_;
  bool awaits_store_ = folder_.identity().lineage != 0 && claim_.resume.point().batches == 0;
  Verdicts verdicts_;
  Context context_;
  Gateway gateway_;
  HostRole host_;
  Surveyor surveyor_;
  std::optional<CoordinatorRole> coordinator_;
  const protocol::Duration tick_slack_ = context_.is_coordinator()
                                             ? context_.protocol_config().heartbeat_slack()
                                             : context_.protocol_config().child_slack();
  protocol::Time ticked_at_;
  protocol::Time stirred_at_ = now();
  std::optional<VoterChanges> voters_;
  std::optional<Proposer> proposer_;
  std::optional<Upgrader> upgrader_;
  std::optional<history::Keeper> history_;
  std::optional<history::Server> history_server_;

  mutable std::mutex status_mutex_;
  NodeStatus status_;  // As of the last tick.
};

Agent::Agent(const Config& config, MemberIndex member, Domain& domain, Replica& replica, AgentOptions options)
    : impl_(std::make_unique<Impl>(config, member, domain, replica, std::move(options))) {}

Agent::~Agent() = default;

void Agent::run() {
  const ForkGuard guard;
  impl_->run();
}

void Agent::stop() { impl_->stop(); }

NodeStatus Agent::status() const { return impl_->status(); }

}  // namespace gracetree::cluster
