#include "cluster/store/etcd/election.hpp"

#include <future>

#include "cluster/io/thread.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using raftpb::MessageType;
using std::chrono::milliseconds;

/// A leader gets four times as long to answer as the quickest majority took, within these bounds.
constexpr auto kShortestLook = 200ms;
constexpr auto kLongestLook = 2s;
/// Without a majority's answers by then, no election could be won.
constexpr auto kLonelyLook = 400ms;
/// A look may have to connect, and its read goes to the leader, which asks a quorum.
constexpr int kRoundTripsOfLook = 5;
constexpr auto kRetryPause = 25ms;
constexpr auto kLookPause = 100ms;
/// etcd logs each connection that ends with no handshake.
constexpr auto kPeerPortRest = 500ms;
/// An election between healthy members takes less than this.
constexpr milliseconds kTurn = 150ms;
constexpr milliseconds kLongestTurn = 5s;
/// The candidate flushes its vote, and then the voter does, which may be in the middle of another flush.
constexpr int kFlushesPerElection = 3;
/// A member that is starting takes connections before it answers them.
constexpr auto kStartingTimeout = 250ms;

}  // namespace

bool hasten_election(const Config& config, MemberIndex self) {
  try {
    PeerPort port(config, self, self, Deadline::clock::now() + kStartingTimeout);
    const auto& voters = port.electorate().voters;
    if (voters.size() != 1) return false;
    // A voter that campaigned under an earlier membership ignores the first. The second makes it count its
    // votes again.
    for (const auto type : {MessageType::kMsgTimeoutNow, MessageType::kMsgVoteResp})
      port.deliver(type, voters.front(), voters.front());
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

// A candidate ignores the call, so it is first told that it has lost. A refused vote is always safe.
void stand_for_election(PeerPort& port) {
  for (const auto type : {MessageType::kMsgPreVoteResp, MessageType::kMsgVoteResp}) {
    for (const MemberId voter : port.electorate().voters) {
      if (voter != port.voter()) port.deliver(type, voter, port.voter(), field(raftpb::Message::kReject, 1U));
    }
  }
  port.deliver(MessageType::kMsgTimeoutNow, port.voter(), port.voter());
}

Elector::Elector(const Config& config, MemberIndex self, std::function<Voters()> voters,
                 const FlushGauge& gauge, spdlog::logger& log)
    : config_(config),
      place_(self),
      self_(config.ids()[self]),
      current_voters_(std::move(voters)),
      gauge_(gauge),
      log_(log) {
  thread_ = start_thread("gt-elector", [this] { run(); });
}

Elector::~Elector() {
  alarm_.stop();
  thread_.join();
}

void Elector::run() {
  while (alarm_.await()) {
    try {
      stand_while_leaderless();
    } catch (const std::exception& error) {
      log_.debug("cannot call an election: {}", error.what());
    }
    // Members that are slow to answer are asked less often.
    alarm_.sleep(leader_found_ ? std::chrono::floor<milliseconds>(look_lasts_.load()) : kLookPause);
  }
}

void Elector::stand_while_leaderless() {
  voters_ = current_voters_();
  if (!voters_.list.names.contains(self_)) return;
  for (const auto& [each, name] : voters_.list.names) {
    auto& client = clients_[each];
    if (!client)
      client = std::make_unique<Client>(config_, place_, voters_.members.at(each),
                                        [this] { return look_is_over(); });
  }
  doubts_leader_ = false;
  Findings found = look();
  doubts_leader_ = is_leader_cut_off(found);
  if (doubts_leader_) found = look();
  auto waits_since = Clock::now();
  for (int tries = 0; const auto rank = rank_among(found); found = look()) {
    const auto turn =
        std::min(kTurn * (1 << std::min(tries, 8)), kLongestTurn) + kFlushesPerElection * gauge_.of_quorum();
    const int turns = tries == 0 ? *rank : 1;
    // A look that began before the last turn had ended may have missed its winner.
    if (turns == 0 || look_began_ >= waits_since + turn * turns) {
      ++tries;
      waits_since = Clock::now();
      stand(found[self_].electorate);
    }
    if (!alarm_.sleep(kTurn) || current_voters_().list != voters_.list) return;
  }
}

bool Elector::is_leader_cut_off(const Findings& found) {
  const auto leader =
      std::ranges::find(found, Role::kLeader, [](const auto& each) { return each.second.role; });
  if (leader == found.end() || leader->first == self_ || Clock::now() < leader_trusted_until_) return false;
  look_began_ = Clock::now();
  look_lasts_ = kShortestLook + slack_;
  if (!accepts_peers(leader->first)) return true;
  leader_trusted_until_ = Clock::now() + kPeerPortRest;
  return false;
}

// The kernel answers for a process that is starved or waits for its disk, so only a cut fails this.
bool Elector::accepts_peers(Coordinator member) const {
  const Member& target = voters_.members.at(member);
  try {
    const Stream stream(target, target.etcd_peer_port, nullptr, look_began_ + longest_look_,
                        [this] { return look_is_over(); });
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

Elector::Findings Elector::look() {
  look_began_ = Clock::now();
  slack_ = std::min<milliseconds>(3 * gauge_.of(self_).value_or(0ms), kLongestLook - kLonelyLook);
  longest_look_ = kLongestLook + kRoundTripsOfLook * gauge_.distance();
  slack_ = std::max<milliseconds>(slack_, kRoundTripsOfLook * gauge_.distance());
  look_lasts_ = kLonelyLook + slack_;
  answers_ = 0;
  leader_found_ = false;
  std::map<Coordinator, std::future<Finding>> pending;
  for (const auto& [each, name] : voters_.list.names)
    pending[each] = std::async(std::launch::async, &Elector::examine, this, each);
  Findings found;
  for (auto& [each, finding] : pending) found[each] = finding.get();
  return found;
}

bool Elector::look_is_over() const {
  return alarm_.stopped() || Clock::now() - look_began_ >= look_lasts_.load();
}

void Elector::note_answer() {
  if (++answers_ == voters_.list.majority())
    look_lasts_ =
        std::clamp<Clock::duration>(4 * (Clock::now() - look_began_), kShortestLook + slack_, longest_look_);
}

// A call fails if its connection is from an earlier process, or the leader changes, so each is repeated.
Elector::Finding Elector::examine(Coordinator member) {
  Finding found;
  std::atomic_flag answered;
  const auto note = [&](Role role) {
    if (!answered.test_and_set()) note_answer();
    found.role = std::max(found.role, role);
    if (role == Role::kFollower || (role == Role::kLeader && !has_slow_disk(member))) leader_found_ = true;
  };
  const auto goes_on = [&] { return alarm_.sleep(kRetryPause) && !leader_found_ && !look_is_over(); };
  // The port for clients takes connections long before it answers them, so the other is asked meanwhile.
  auto listed = std::async(std::launch::async, [&]() -> Finding {
    while (goes_on()) {
      if (Clock::now() - look_began_ < slack_ / 2) continue;  // A handshake adds to a starved member's work.
      try {
        const PeerPort port(config_, place_, voters_.members.at(member), look_began_ + longest_look_,
                            [this] { return look_is_over(); });
        if (!answered.test_and_set()) note_answer();
        return {Role::kStarting, port.electorate(), port.voter() != MemberId{}};
      } catch (const std::exception&) {
        // It may be about to listen.
      }
    }
    return {};
  });
  do {
    try {
      const bool leads = clients_.at(member)->leads(longest_look_);
      if (leads && doubts_leader_ && !accepts_peers(member)) break;
      note(leads ? Role::kLeader : Role::kLeaderless);
      if (leads || !goes_on()) break;
      clients_.at(member)->read(longest_look_);
      note(Role::kFollower);
    } catch (const LocalFailure&) {
      throw;
    } catch (const Unavailable&) {
      // What has been found so far stands.
    }
  } while (goes_on());
  Finding all = listed.get();
  all.role = std::max(all.role, found.role);
  return all;
}

bool Elector::has_slow_disk(Coordinator member) const {
  return gauge_.of(member).value_or(0ms) > 2 * kShortestLook + 4 * gauge_.of_quorum();
}

std::optional<int> Elector::rank_among(const Findings& found) {
  const Finding& own = found.at(self_);
  const bool is_steady = std::exchange(last_electorate_, own.electorate) == own.electorate;
  // A look that lasted much longer than it should was paused, and gave the leader no time to answer.
  if (leader_found_ || Clock::now() - look_began_ > look_lasts_.load() + kShortestLook + slack_)
    return std::nullopt;
  if (!own.votes || own.electorate.voters.size() < 2 || has_slow_disk(self_)) return std::nullopt;
  std::optional<int> rank;
  std::size_t present = 1;
  for (const auto& [peer, other] : found) {
    if (peer == self_ || other.electorate.cluster != own.electorate.cluster || has_slow_disk(peer)) continue;
    // A member that is replaying its log may pass through a time when it was the only voter, and would then
    // elect itself. A quorum of enough voters to serve meets every other such, whatever the membership.
    if (own.role == Role::kStarting && (!is_steady || other.electorate != own.electorate ||
                                        own.electorate.voters.size() < voters_.list.least_voters()))
      continue;
    ++present;
    rank = rank.value_or(0) + (peer < self_ && other.votes ? 1 : 0);
  }
  return 2 * present > own.electorate.voters.size() ? rank : std::nullopt;
}

void Elector::stand(const Electorate& expected) {
  PeerPort port(config_, place_, place_, Clock::now() + kLongestLook, [this] { return alarm_.stopped(); });
  if (port.electorate() != expected) return;
  log_.info("etcd has no leader that keeps up, so this member stands for election");
  stand_for_election(port);
}

}  // namespace gracetree::cluster::etcd
