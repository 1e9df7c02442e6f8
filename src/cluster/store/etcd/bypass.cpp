#include "cluster/store/etcd/bypass.hpp"

#include <asio/post.hpp>
#include <future>

#include "cluster/store/etcd/election.hpp"
#include "cluster/store/etcd/summoner.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kLookPeriod = 5ms;
/// From the end of one bypass until the next may begin.
constexpr auto kRest = 1s;
/// A peer that has not answered by then is no better than a slow disk. Later writes wait behind that one.
constexpr auto kPatience = 500ms;

}  // namespace

struct Bypass::Way {
  Way(const Config& config, MemberIndex self, Member target, const Alarm& stop)
      : peer(std::move(target)),
        client(config, self, peer, [this, &stop] { return is_broken || stop.stopped(); }) {}

  const Member peer;
  std::atomic<bool> is_broken = false;  // The client is then not used again, since it would connect anew.
  Client client;                        // It belongs to thread_.
  bool is_open = false;                 // It belongs to the event loop.
};

Bypass::Bypass(asio::io_context& io, const Config& config, MemberIndex self, const FlushGauge& gauge,
               std::function<Voters()> voters, WriteLink& usual, spdlog::logger& log)
    : io_(io),
      config_(config),
      self_(self),
      gauge_(gauge),
      voters_(std::move(voters)),
      usual_(usual),
      log_(log) {}

Bypass::~Bypass() { stop_.stop(); }

bool Bypass::is_open() const { return way_ && way_->is_open && !way_->is_broken; }

void Bypass::poll(bool is_root) {
  const auto now = Clock::now();
  if (now < next_look_) return;
  next_look_ = now + kLookPeriod;
  if (way_) {
    const auto flushes = gauge_.recent_flushes();
    if (!unanswered_.empty() && now - moved_at_ > kPatience) way_->is_broken = true;
    if (way_->is_broken) return close("that etcd does not take them");
    if (!is_root) return close("it is no longer the root");
    if (flushes && flushes->most < protocol::kSlowFlush) close("its disk is quick again");
    return;
  }
  std::vector<Coordinator> quick = is_root ? gauge_.far_quicker_peers() : std::vector<Coordinator>();
  if (quick.empty()) return;
  const Voters voters = voters_();
  std::erase_if(quick, [&](Coordinator each) { return !voters.list.names.contains(each); });
  if (quick.size() < voters.list.majority()) return;
  // A root hands over to the coordinator before it, which then has the leader already.
  const auto later = std::ranges::upper_bound(quick, config_.ids()[self_]);
  open(voters.members.at(later == quick.begin() ? quick.back() : *std::prev(later)));
}

void Bypass::open(const Member& peer) {
  way_ = std::make_shared<Way>(config_, self_, peer, stop_);
  thread_.post([this, way = way_] {
    try {
      make_leader(*way);
    } catch (const std::exception& error) {
      log_.debug("cannot make {} etcd's leader: {}", way->peer.name, error.what());
      way->is_broken = true;
    }
    asio::post(io_, [this, way] {
      if (way != way_ || way->is_broken) return;
      log_.info("its disk is slow, so its writes go through the etcd of {}", way->peer.name);
      way->is_open = true;
      for (WriteLink::Write& each : usual_.take_unanswered()) write(std::move(each));
    });
  });
}

void Bypass::close(std::string_view why) {
  if (way_->is_open) log_.info("its writes no longer go through the etcd of {}: {}", way_->peer.name, why);
  way_.reset();
  next_look_ = Clock::now() + kRest;
}

// The client's connection is answered before the port is dialled and after, so both lead to one process. That
// process serves clients, and so is past replaying its log, during which it must not stand.
void Bypass::make_leader(Way& way) const {
  const auto began = Clock::now();
  const auto is_stopping = [this] { return stop_.stopped(); };
  auto own = std::async(std::launch::async, [&] {
    return PeerPort(config_, self_, self_, began + kSummonsTimeout, is_stopping).electorate();
  });
  way.client.leads(kSummonsTimeout);
  PeerPort port(config_, self_, way.peer, began + kSummonsTimeout, is_stopping);
  if (port.voter() == MemberId{} || port.electorate() != own.get())
    throw Error("it is not a voter of the same etcd");
  if (way.client.leads(kSummonsTimeout)) return;
  stand_for_election(port);
  if (!await_lead(way.client, began, stop_)) throw Error("it was not elected");
}

void Bypass::write(WriteLink::Write write) {
  if (unanswered_.empty()) moved_at_ = Clock::now();
  unanswered_.push_back(std::move(write.done));
  thread_.post([this, way = way_, transaction = std::move(write.transaction)] {
    asio::post(io_, [this, reply = send(*way, transaction)]() mutable {
      moved_at_ = Clock::now();
      const WriteLink::Done done = std::move(unanswered_.front());
      unanswered_.pop_front();
      done(std::move(reply));
    });
  });
}

protocol::StoreReply Bypass::send(Way& way, std::string_view transaction) try {
  if (way.is_broken) throw Error("its writes no longer go through " + way.peer.name);
  protocol::StoreReply reply = way.client.transact(transaction, false);
  ++answers_;
  return reply;
} catch (const std::exception& error) {
  way.is_broken = true;
  return {.error = error.what()};
}

// A plain read may be stale. An ordered one is answered only once the member has applied all before it.
protocol::StoreReply Bypass::ask_in_order(const protocol::StoreRequest& request, const Transact& own) {
  const std::uint64_t answers = answers_;
  if (answers == caught_up_) return own(request);
  protocol::StoreRequest ordered = request;
  ordered.ordered = true;
  protocol::StoreReply reply = own(ordered);
  caught_up_ = answers;
  return reply;
}

}  // namespace gracetree::cluster::etcd
