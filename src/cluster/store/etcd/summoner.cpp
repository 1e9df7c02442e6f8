#include "cluster/store/etcd/summoner.hpp"

#include "cluster/io/thread.hpp"
#include "cluster/store/etcd/election.hpp"
#include "cluster/store/etcd/fields.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using protocol::Summons;

}  // namespace

bool await_lead(Client& client, Clock::time_point began, const Alarm& alarm) {
  while (!client.leads(kSummonsTimeout)) {
    const auto waited = std::chrono::floor<std::chrono::milliseconds>(Clock::now() - began);
    if (waited > kSummonsTimeout || !alarm.sleep(1ms + waited / 16)) return false;
  }
  return true;
}

Summoner::Summoner(const Config& config, MemberIndex self, const FlushGauge& gauge, spdlog::logger& log)
    : config_(config),
      self_(self),
      gauge_(gauge),
      log_(log),
      client_(config, self, self, [this] { return alarm_.stopped(); }),
      thread_(start_thread("gt-summoner", [this] { run(); })) {}

Summoner::~Summoner() {
  alarm_.stop();
  thread_.join();
}

void Summoner::summon(Summons how, std::function<void()> ended) {
  const std::lock_guard lock(mutex_);
  how_ = how;
  ended_ = std::move(ended);
  alarm_.ring();
}

void Summoner::run() {
  while (alarm_.await()) {
    std::unique_lock lock(mutex_);
    const Summons how = how_;
    const std::function<void()> ended = std::exchange(ended_, nullptr);
    lock.unlock();
    if (!ended) continue;
    try {
      perform(how);
    } catch (const std::exception& error) {
      log_.debug("cannot make this member etcd's leader: {}", error.what());
    }
    client_.disconnect();  // etcd may restart before the next summons.
    ended();
  }
}

void Summoner::perform(Summons how) {
  const auto began = Clock::now();
  PeerPort port(config_, self_, self_, began + kSummonsTimeout, [this] { return alarm_.stopped(); });
  // A member that is replaying its log may pass through a time when it was the only voter, and would then
  // elect itself. One that answers a client is past that, and `port` leads to no later process.
  if (client_.leads(kSummonsTimeout) || port.voter() == MemberId{}) return;
  if (how == Summons::kByTransfer) {
    // A follower passes this on to its leader, which first sends it the rest of the log.
    port.deliver(raftpb::MessageType::kMsgTransferLeader, port.voter(), port.voter());
  } else if (how == Summons::kByElection || (gauge_.of(config_.ids()[self_]) == 0ms &&
                                             client_.status(kSummonsTimeout).leader == MemberId{})) {
    stand_for_election(port);
  } else {
    return;
  }
  await_lead(client_, began, alarm_);
}

}  // namespace gracetree::cluster::etcd
