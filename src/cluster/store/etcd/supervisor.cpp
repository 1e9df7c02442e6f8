#include "cluster/store/etcd/supervisor.hpp"

#include <algorithm>

#include "cluster/agent/context.hpp"
#include "cluster/config/founding.hpp"
#include "cluster/files/abandoned_log.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/store/etcd/database_file.hpp"
#include "cluster/store/etcd/redial.hpp"
#include "cluster/store/etcd/spent_files.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Kind = Action::Kind;

constexpr auto kPoll = 10ms;
/// A round costs etcd three calls, which is most of what an idle coordinator does.
constexpr auto kQuietPeriod = 1s;
/// For a question asked while a call to etcd waits, which must leave that call most of its time.
constexpr auto kQuickTimeout = 100ms;
/// For a busy or distant witness. One that is cut off delays a clean stop by this much.
constexpr auto kWitnessPatience = 2s;
/// A probe may have to connect, and its read goes to the leader, which asks a quorum.
constexpr int kProbeRoundTrips = 5;
constexpr auto kStartPatience = 3s;
/// For a lone member to elect itself. It doubles after each failure, since a start may be slow and not hung.
constexpr auto kLonePatience = 15s;
/// An election, or one late probe, does not count as the loss of the quorum.
constexpr auto kQuorumMemory = 1500ms;
constexpr auto kDamageCheckPeriod = 5s;
/// A database that is this large and mostly unused is shrunk, since each joiner copies all of its file.
constexpr std::uint64_t kBloatedBytes = 48 << 20;
/// A burst that has just ended has a backlog to clear, and the next would use the space again.
constexpr auto kBloatPatience = 5s;
/// A lone member sheds this much unused space, or more, in less time than it takes to copy.
constexpr std::uint64_t kWorthShedding = 8 << 20;

/// The RestartMachine's waits have room for flushes of this length, and grow in proportion beyond it.
constexpr std::chrono::milliseconds kUsualFlush = 250ms;
/// A compaction holds up writes for several flushes.
constexpr int kFlushesBetweenCompactions = 30;

bool is_mostly_unused(const OwnStatus& status) { return status.bytes_in_use < status.database_bytes / 4; }
bool is_bloated(const OwnStatus& status) {
  return status.database_bytes > kBloatedBytes && is_mostly_unused(status);
}

/// etcd keeps a database under a temporary name until all of it has come.
std::uint64_t received_bytes(const fs::path& data_directory) try {
  const auto folder = data_directory / "member/snap";
  std::uint64_t bytes = 0;
  for (const auto& name : list_directory(folder)) {
    if (name.starts_with("tmp")) bytes += fs::file_size(folder / name);
  }
  return bytes;
} catch (const std::runtime_error&) {
  return 0;  // etcd has yet to make the folder, or has just renamed the file.
}

}  // namespace

Supervisor::Supervisor(const Config& config, MemberIndex self, spdlog::logger& log, Ask ask,
                       std::function<bool()> is_root, FindDamage find_damage, IsLogLost is_log_lost,
                       std::function<bool()> is_quiet, std::function<Voters()> voters, MarkOptions mark)
    : config_(config),
      place_(self),
      self_(config.ids()[self]),
      log_(log),
      ask_(std::move(ask)),
      is_root_(std::move(is_root)),
      find_damage_(find_damage ? std::move(find_damage) : [](Client&, bool) { return std::string(); }),
      is_log_lost_(std::move(is_log_lost)),
      is_quiet_(std::move(is_quiet)),
      current_voters_(voters ? std::move(voters) : [&config] { return Voters::of(config); }),
      process_(config, self),
      disk_(config.directory_of(self) / "etcd", log),
      mark_(std::move(mark)),
      gauge_(config.directory_of(self), self_),
      lone_patience_(kLonePatience),
      voters_(current_voters_()),
      machine_(self_, voters_.list, random_id()),
      elector_(config, self, std::bind_front(&Supervisor::voters, this), gauge_, log) {
  if (!process_.version().is_fit_for_3_6()) unfit_for_3_6_.insert(self_);
  thread_ = start_thread("gt-etcd", [this] { run(); });
}

Supervisor::~Supervisor() {
  stop_.raise();
  thread_.join();
}

PeerState Supervisor::answer(const Question& question) {
  const std::lock_guard lock(mutex_);
  PeerState answer = machine_.answer(question, std::chrono::ceil<WitnessTime>(now().time_since_epoch()));
  answer.fit_for_3_6 = !unfit_for_3_6_.contains(self_);
  return answer;
}

Vouching Supervisor::take_operators_word() {
  const std::lock_guard lock(mutex_);
  return machine_.take_operators_word();
}

std::chrono::milliseconds Supervisor::word_delay() const {
  const std::lock_guard lock(mutex_);
  return machine_.word_delay();
}

PeerState Supervisor::state() const {
  const std::lock_guard lock(mutex_);
  return machine_.state();
}

StoreHealth Supervisor::health() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

Voters Supervisor::voters() const {
  const std::lock_guard lock(mutex_);
  return voters_;
}

bool Supervisor::is_learner() const {
  const std::lock_guard lock(mutex_);
  return voters_.is_learner;
}

std::vector<Coordinator> Supervisor::others() const {
  const std::lock_guard lock(mutex_);
  return machine_.others();
}

// A call to an etcd that has lost its quorum, or its power, is neither answered nor refused.
Client& Supervisor::client(Coordinator target) {
  auto& made = clients_[target];
  if (!made) {
    made = std::make_unique<Client>(
        config_, place_, target == self_ ? config_.members[place_] : voters_.members.at(target),
        [this] { return stop_.raised() || is_stranded(); }, allowance());
  }
  return *made;
}

void Supervisor::note_trouble() {
  gauge_.measure(health().pid);
  if (state().phase == Phase::kVoting) elector_.look_soon();
}

std::chrono::milliseconds Supervisor::quorum_flush_time() const {
  return std::max(gauge_.of(self_).value_or(0ms), gauge_.of_quorum());
}

// A member that does not serve may be joining any other, or be joined by it.
std::chrono::milliseconds Supervisor::flush_time() const {
  return machine_.serving() ? quorum_flush_time() : gauge_.of_slowest();
}

Allowance Supervisor::allowance() const {
  return [this] { return FlushGauge::kFlushesPerCall * flush_time(); };
}

Time Supervisor::DiskClock::advance(std::chrono::milliseconds flush) {
  const auto now = Clock::now();
  const auto passed = now - std::exchange(read_at_, now);
  return time_ += passed * kUsualFlush.count() / std::max(kUsualFlush, flush).count();
}

// Other threads change only the machine's memory as a witness and the operator's word, so this thread reads
// the rest without the lock.
void Supervisor::run() {
  bool well = false;
  const auto is_idle = [&] {
    return well && is_quiet_ && is_quiet_() && process_.running() && current_voters_().list == voters_.list;
  };
  while (stop_.rest(machine_.query().delay, kQuietPeriod, is_idle)) {
    follow_voters();
    const auto seen = observe(machine_.query());
    if (stop_.raised()) break;  // Calls that were cut short say nothing.
    std::unique_lock lock(mutex_);
    const auto action = machine_.decide(seen);
    lock.unlock();
    keep_files();
    publish();
    well = action.kind == Kind::kNothing && all_are_well(seen);
    if (action.kind == Kind::kNothing) continue;
    const auto result = perform(action);
    if (stop_.raised()) break;
    lock.lock();
    machine_.finish(action, result, machine_time());
    lock.unlock();
    keep_files();
    publish();
  }
  seal();
}

void Supervisor::follow_voters() {
  Voters voters = current_voters_();
  if (!voters.list.names.contains(self_)) pass_on_leadership();
  gauge_.note_majority(voters.list.majority());
  const std::lock_guard lock(mutex_);
  voters_ = std::move(voters);
  machine_.follow(voters_.list);
  for (const Coordinator removed : voters_.list.removed) {
    if (removed != self_) unfit_for_3_6_.erase(removed);
    round_trips_.erase(removed);
  }
}

// The keeper starts as soon as the member votes, so that it is ready by the time that it is needed.
void Supervisor::keep_files() try {
  std::unique_lock lock(mutex_);
  const bool votes = machine_.state().phase == Phase::kVoting;
  const auto tokens = machine_.may_mark() ? std::optional(machine_.witnessed()) : std::nullopt;
  lock.unlock();
  if (votes && process_.running()) mark_.keep(process_.pid(), disk_, tokens);
} catch (const std::runtime_error& error) {
  if (!std::exchange(mark_failed_, true))
    log_.warn("etcd's folder will count as an old disk if this agent is killed: {}", error.what());
}

void Supervisor::start(const Launch& launch) {
  mark_.clear();
  disk_.forget_taken_seal();
  try {
    disk_.watch_next_run();
  } catch (const std::runtime_error& error) {
    log_.warn("etcd's folder will count as an old disk once etcd stops: {}", error.what());
  }
  process_.start(launch);
}

void Supervisor::stop_etcd() {
  follow_files();
  process_.stop();
}

DiskSummary Supervisor::inspect() {
  stop_etcd();
  found_mark_ += mark_.take();  // An earlier try may have failed after this.
  wants_tidy_ = false;
  const fs::path held = state().whole && disk_.is_whole() ? disk_.folder() : fs::path();
  process_.require_startable();
  disk_.require_space(Disk::Start::kAny);
  DiskSummary summary = disk_.inspect();
  summary.was_held = !held.empty() && held == disk_.folder();
  Mark::apply(std::exchange(found_mark_, {}), disk_, summary);
  if (summary.end == LogEnd{}) summary.why_not_found_log = why_not_found_log(config_, place_);
  return summary;
}

bool Supervisor::all_are_well(const Observation& seen) const {
  const auto is_well = [](const std::optional<PeerState>& state) {
    return state && state->quorum && !state->wants_restart;
  };
  return machine_.serving() && seen.probe.result == Probe::Result::kQuorum && is_well(machine_.state()) &&
         std::ranges::all_of(machine_.others(), [&](auto peer) { return is_well(seen.peers[peer]); });
}

Observation Supervisor::observe(const Query& query) {
  Observation seen;
  if (query.etcd && (query.etcd != self_ || process_.running()))
    seen.probe = probe(*query.etcd, query.timeout + kProbeRoundTrips * longest_round_trip());
  if (query.etcd == self_ && seen.probe.result == Probe::Result::kQuorum && machine_.serving())
    watch_for_damage();
  if (query.etcd && seen.probe.result != Probe::Result::kQuorum) note_trouble();
  const auto timeout = machine_.ask_timeout(seen.probe, machine_time());
  seen.asked = timeout > 0ms && (query.etcd != self_ || process_.running());
  if (seen.asked) seen.peers = ask_peers(timeout);
  gauge_.note_distance(longest_round_trip());
  note_releases(seen);
  follow_files();
  seen.running = process_.running();
  if (seen.running && state().phase == Phase::kJoining) seen.received_bytes = received_bytes(disk_.folder());
  if (seen.probe.result == Probe::Result::kQuorum) absent_.clear();
  if (seen.running && seen.asked &&
      (seen.probe.result == Probe::Result::kSilent || seen.probe.result == Probe::Result::kNoQuorum))
    redial(seen.peers);
  if (seen.probe.result != Probe::Result::kQuorum) seen.starved_for = process_.take_wait_for_cores();
  seen.stale_trust = seen.running && process_.follow_certificates();
  process_.bound_log();
  seen.wall_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  seen.now = machine_time();
  seen.quorum_now = quorum_clock_.advance(quorum_flush_time());
  return seen;
}

void Supervisor::note_releases(const Observation& seen) {
  bool all_serve = machine_.serving();
  std::unique_lock lock(mutex_);
  const auto note = [this](Coordinator each, bool is_fit) {
    if (is_fit) unfit_for_3_6_.erase(each);
    if (!is_fit) unfit_for_3_6_.insert(each);
  };
  for (const auto peer : machine_.others()) {
    const auto& state = seen.peers[peer];
    if (state) note(peer, state->fit_for_3_6);
    all_serve &= state && state->quorum;
  }
  note(self_, process_.version().is_fit_for_3_6());
  lock.unlock();
  try {
    if (all_serve && unfit_for_3_6_.empty()) process_.permit().grant();
  } catch (const std::runtime_error&) {
    // The next round tries again.
  }
}

// A member that joins copies a peer's database, whatever its own disk holds.
void Supervisor::require_fit_peers() const {
  if (process_.release() == Release::k3_6 && !unfit_for_3_6_.empty()) throw Error(std::string(kStepTo36));
}

Probe Supervisor::probe(Coordinator target, std::chrono::milliseconds timeout) {
  auto& client = this->client(target);
  Probe found{Probe::Result::kSilent};
  try {
    const auto status = client.status(timeout);
    found.result = Probe::Result::kNoQuorum;
    // A joiner copies the leader's file, and would have to start again with another leader.
    is_apart_ = target == self_ && status.leader != MemberId{} && status.leader != status.id &&
                !is_bloated(status) && !has_learner_;
    // With no leader the read would only time out.
    if (status.leader == MemberId{}) return found;
    if (target == self_) remove_logs(timeout);
    found.doomed = client.read(timeout);
    found.result = Probe::Result::kQuorum;
    found.members = voters_.identify(client.members());
    if (target != self_) return found;
    found.leads = leads_ = status.leader == status.id;
    disk_.note_applied(status.applied);
    std::unique_lock lock(mutex_);
    health_.database_bytes = status.database_bytes;
    bytes_in_use_ = status.bytes_in_use;
    const bool serving = health_.serving;
    lock.unlock();
    if (!serving) return found;
    update_address(*found.members, status.id);
    found.bloated = wants_to_shrink(status);
    has_learner_ = std::ranges::any_of(*found.members, &ListedMember::learner);
    // A restart copies what has not been compacted. The periodic compactor of etcd 3.4 crashes a slow start.
    // The leader's agent may be paused while a root writes.
    if ((is_root_ ? is_root_() : leads_) && compacted_ != status.revision &&
        Clock::now() - compacted_at_ >= kFlushesBetweenCompactions * flush_time()) {
      compacted_ = status.revision;
      compacted_at_ = Clock::now();
      client.compact(status.revision, timeout);
    }
    recount_once_idle(status);
  } catch (const LocalFailure&) {
    if (found.result != Probe::Result::kQuorum) return {};
  } catch (const std::exception&) {
    // What has been found so far stands.
  }
  return found;
}

void Supervisor::remove_logs(std::chrono::milliseconds timeout) try {
  const auto released = find_released_logs(disk_.folder());
  if (!released.empty()) client(self_).leads(timeout);  // Any answer shows that etcd still runs.
  removed_logs_ = remove_released_logs(released);
} catch (const std::runtime_error&) {
  // The next round tries again.
}

// etcd remembers the address that a member had when it joined.
void Supervisor::update_address(const Members& members, MemberId own) {
  const auto listed = std::ranges::find(members, own, &ListedMember::id);
  if (listed != members.end() && listed->peer_url != peer_url(config_.members[place_]))
    client(self_).move(own, peer_url(config_.members[place_]));
}

// A damaged member still votes as it should. So it leaves only while the others can do without it, and one of
// them has a sound copy to give.
void Supervisor::watch_for_damage() {
  if (Clock::now() < check_at_) return;
  check_at_ = Clock::now() + kDamageCheckPeriod;
  try {
    const std::string damage = find_damage_(client(self_), false);
    if (std::exchange(damage_, damage) != damage && !damage.empty()) log_.warn("{}", damage);
    if (damage.empty()) {
      if (wants_tidy_ && is_log_lost_ && is_log_lost_(client(self_))) disk_.set_others_aside();
      if (wants_tidy_) disk_.tidy();
      wants_tidy_ = false;
      return;
    }
    const auto peers = ask_peers(kQuickTimeout);
    int sound = 0;
    for (const auto peer : machine_.others()) {
      if (!peers[peer] || !peers[peer]->quorum) return;
      sound += find_damage_(client(peer), false).empty() ? 1 : 0;
    }
    if (sound == 0) return;
    pass_on_leadership();
    process_.stop();
    disk_.condemn(damage);
  } catch (const std::runtime_error&) {
    // That proves nothing, and the next check tries again.
  }
}

// Pages that the last compaction freed can count as used until etcd writes again, which an idle one never
// does.
void Supervisor::recount_once_idle(const OwnStatus& status) {
  const auto now = Clock::now();
  if (std::exchange(revision_seen_, status.revision) != status.revision) recount_at_ = now + kBloatPatience;
  if (!recount_at_ || now < *recount_at_) return;
  if (status.database_bytes > kBloatedBytes && !is_mostly_unused(status)) client(self_).recount_free_pages();
  recount_at_.reset();
}

// Shrinking stops this member, which would unseat a root. So the root's member only keeps from leading, since
// joiners copy the leader's file.
bool Supervisor::wants_to_shrink(const OwnStatus& status) {
  const auto now = Clock::now();
  if (!is_bloated(status)) bloated_since_ = now;
  if (now - bloated_since_ < kBloatPatience) return false;
  if (!is_root_ || !is_root_()) return true;
  bloated_since_ = now;
  pass_on_leadership();
  return false;
}

Peers Supervisor::ask_peers(std::chrono::milliseconds timeout) {
  Peers peers;
  for (const auto peer : machine_.others()) {
    const auto asked_at = Clock::now();
    peers[peer] = ask_(peer, machine_.question_for(peer), timeout);
    const auto took = std::chrono::floor<std::chrono::milliseconds>(Clock::now() - asked_at);
    if (!peers[peer]) continue;
    auto& quickest = round_trips_.try_emplace(peer, took).first->second;
    quickest = std::min(quickest, took);
  }
  return peers;
}

std::chrono::milliseconds Supervisor::longest_round_trip() const {
  auto longest = 0ms;
  for (const auto& [peer, round_trip] : round_trips_) longest = std::max(longest, round_trip);
  return longest;
}

// Links to a coordinator that does not answer are dialled afresh, and once more when it is back.
void Supervisor::redial(const Peers& peers) {
  for (const auto peer : machine_.others()) {
    const bool was_absent = absent_[peer];
    absent_[peer] = !peers[peer];
    try {
      if (was_absent || absent_[peer]) make_redial(process_.pid(), voters_.members.at(peer));
    } catch (const std::exception& error) {
      if (!std::exchange(redial_failed_, true))
        log_.warn("etcd may be slower to recover from a partition: {}", error.what());
    }
  }
}

bool Supervisor::is_stranded() {
  return machine_.has_other_voters() && machine_.is_stranded(ask_peers(kQuickTimeout));
}

ActionResult Supervisor::perform(const Action& action) {
  ActionResult result;
  try {
    switch (action.kind) {
      case Kind::kNothing:
        break;
      case Kind::kInspect:
        result.disk = inspect();
        result.release = static_cast<std::uint8_t>(process_.release());
        break;
      case Kind::kRecord:
        disk_.record(action.generation, action.end, action.ancestry, action.displaced);
        break;
      case Kind::kAbandon:
        note_abandoned_log(config_.directory_of(place_));
        disk_.abandon();
        break;
      case Kind::kGiveUp:
        note_abandoned_log(config_.directory_of(place_));
        disk_.note_given_up();
        break;
      case Kind::kStartAlone:
        start_alone(action.generation);
        break;
      case Kind::kRemove:
        require_fit_peers();
        if (action.leaves) disk_.note_left();
        client(action.via).remove(action.member);
        break;
      case Kind::kDoom:
        if (action.leaves) require_fit_peers();
        if (action.leaves) disk_.note_left();
        client(action.via).doom(action.doomed_before, action.doomed);
        break;
      case Kind::kKeepSeat:
        client(action.via).add_voter(peer_url(voters_.members.at(action.absent)));
        break;
      case Kind::kAddLearner:
        process_.require_startable();
        require_fit_peers();
        result.members = voters_.identify(client(action.via).add_learner(peer_url(config_.members[place_])));
        break;
      case Kind::kPromote:
        client(action.via).promote(action.member);
        break;
      case Kind::kStartLearner: {
        disk_.start_afresh();
        disk_.list_ancestry(action.ancestry);
        Launch launch{.folder = disk_.folder()};
        for (const auto& member : action.members) {
          // etcd demands the addresses that the others have, which a changed cluster file may be ahead of.
          launch.cluster.emplace(member.coordinator
                                     ? voters_.members.at(*member.coordinator).name
                                     : fmt::format("{:x}", static_cast<std::uint64_t>(member.id)),
                                 member.peer_url);
        }
        start(launch);
        break;
      }
      case Kind::kResume:
        if (!stop_in_place())
          throw Refused("etcd's folder is not as etcd left it, so it counts as an old disk");
        start({.folder = disk_.folder()});
        break;
      case Kind::kShrink:
        if (stop_in_place()) shrink_outbound();
        break;
      case Kind::kTidy:
        wants_tidy_ = true;
        check_at_ = {};
        watch_for_damage();
        note_founded_log(config_, place_);
        break;
    }
  } catch (const Refused& refusal) {
    result = {ActionResult::Status::kRefused, refusal.what()};
  } catch (const std::exception& error) {
    result = {ActionResult::Status::kFailed, error.what()};
  }
  return result;
}

void Supervisor::start_alone(Generation generation) {
  process_.require_startable();
  if (disk_.folder().empty()) {
    // etcd founds a cluster only at term 1, so it is stopped again, to be given a generation.
    disk_.start_afresh();
    launch_alone(Launch::Mode::kFound);
    process_.stop();
    disk_.inspect();
  }
  disk_.prepare_cold_restart(generation);
  try {
    launch_alone(Launch::Mode::kAlone);
  } catch (const Error&) {
    if (!process_.running()) refuse_if_damaged(find_damage_in_database_file(disk_.folder()));
    throw;
  }
  refuse_if_damaged(find_damage_(client(self_), true));
  auto& local = client(self_);
  update_address(local.members(), local.status().id);
  // A lone member is sent no snapshot.
  if (const auto status = local.status(); status.database_bytes > 2 * status.bytes_in_use + kWorthShedding) {
    log_.info("shrinking etcd's database");
    shrink();
  }
}

// The others would copy the damage. This disk counts as a lost one, unless that would make two.
void Supervisor::refuse_if_damaged(const std::string& damage) {
  if (damage.empty()) return;
  process_.stop();
  const auto peers = ask_peers(kStartPatience);
  for (const auto peer : machine_.others()) {
    if (!peers[peer] || peers[peer]->phase != Phase::kWaiting || peers[peer]->end == LogEnd{})
      throw Error(fmt::format("{}, and {} shows no copy", damage, voters_.members.at(peer).name));
  }
  disk_.condemn(damage);
  throw Error(damage);
}

void Supervisor::launch_alone(Launch::Mode mode) {
  start({mode, disk_.folder()});
  auto looked_at = machine_time();
  auto hung_at = looked_at + lone_patience_;
  publish();
  const auto hasten = [this] { return hasten_election(config_, place_); };
  for (const auto timeout = Clock::now() + kStartPatience; Clock::now() < timeout && !hasten();)
    check_running();
  Client hastening(
      config_, place_, place_,
      [&] {
        hasten();
        return stop_.raised();
      },
      allowance());
  while (!hastening.has_quorum()) {
    check_running();
    const auto now = machine_time();
    const auto elapsed = now - std::exchange(looked_at, now);
    hung_at += std::min(process_.take_wait_for_cores(), elapsed * 3 / 4);
    if (now < hung_at) continue;
    lone_patience_ *= 2;
    throw Error("etcd hung as it started; see etcd.log");
  }
  lone_patience_ = kLonePatience;
}

// Returns whether the folder is whole, and throws if etcd could not start now.
bool Supervisor::stop_in_place() {
  pass_on_leadership();
  stop_etcd();
  if (!disk_.is_whole()) return false;
  process_.require_startable();
  disk_.require_space(Disk::Start::kInPlace);
  return true;
}

// Debian's etcd 3.4.23 and 3.5.16 can lose data if they are sent a snapshot while they defragment. Entries
// come over connections that a follower dials, and snapshots over ones that the leader dials, so here it
// takes only entries.
void Supervisor::shrink_outbound() {
  start({Launch::Mode::kOutbound, disk_.folder()});
  publish();
  for (const auto timeout = Clock::now() + kStartPatience; Clock::now() < timeout; check_running()) {
    if (client(self_).has_quorum()) return shrink();
  }
}

// A member that cannot shrink still works.
void Supervisor::shrink() {
  try {
    client(self_).defragment();
  } catch (const Unavailable& error) {
    log_.warn("cannot shrink etcd's database: {}", error.what());
  }
  sync_directory(disk_.folder() / "member/snap");  // etcd renames the new file into place.
}

// Spares the others an election timeout.
void Supervisor::pass_on_leadership() {
  if (!std::exchange(leads_, false) || !process_.running()) return;
  try {
    Client local(config_, place_, place_);
    if (!local.has_quorum(kQuickTimeout)) return;
    for (const auto& member : voters_.identify(local.members())) {
      if (member.learner || !member.coordinator || member.coordinator == self_ ||
          !voters_.list.names.contains(*member.coordinator))
        continue;
      if (Client(config_, place_, voters_.members.at(*member.coordinator)).has_quorum(kQuickTimeout))
        return local.hand_leadership_to(member.id);
    }
  } catch (const Unavailable&) {
    // The others elect one.
  }
}

// The agent's links are gone by now. An etcd that answers shows that its agent, the witness, lives. A folder
// that has a seal needs its witness even beside a mark, since a copy on another machine may have used the
// seal.
void Supervisor::seal() {
  try {
    if (!machine_.may_mark()) return machine_.state().phase == Phase::kVoting ? mark_.clear() : void();
    pass_on_leadership();
    const auto lives = [this](const Seal& seal, std::chrono::milliseconds timeout) {
      try {
        Client(config_, place_, voters_.members.at(seal.witness)).leads(timeout);
        return true;
      } catch (const Unavailable&) {
        return false;
      }
    };
    const auto seals = machine_.seals();
    auto seal = std::ranges::find_if(seals, [&](const Seal& each) { return lives(each, kQuickTimeout); });
    // The first is the one that was heard last.
    if (seal == seals.end() && !seals.empty() && lives(seals.front(), kWitnessPatience)) seal = seals.begin();
    stop_etcd();
    mark_.clear();
    if (!disk_.is_whole()) return;
    if (seal != seals.end()) disk_.seal(*seal);
    mark_.write(disk_, machine_.witnessed(), seal != seals.end());
  } catch (const std::exception& error) {
    log_.warn("cannot seal etcd's folder, so it may count as an old disk: {}", error.what());
  }
}

// etcd ends when a write fails, so a file that is opened while it still runs has hidden no failure.
void Supervisor::follow_files() {
  try {
    if (!process_.running()) return;
    if (disk_.follow() && !process_.running()) disk_.distrust();
    if (!disk_.has_lost_a_file()) return;
    log_.warn("stopping etcd, whose files in {} were deleted or replaced", disk_.folder().string());
    process_.stop();
  } catch (const std::runtime_error&) {
    // The next round holds them.
  }
}

void Supervisor::publish() {
  const auto pid = process_.pid();
  std::unique_lock lock(mutex_);
  health_.serving = machine_.serving();
  health_.pid = pid;
  if (machine_.state().quorum) quorum_at_ = Clock::now();
  health_.has_quorum = Clock::now() - quorum_at_ < kQuorumMemory;
  health_.needs_word = machine_.needs_word();
  // A learner that waits has found that it could start etcd.
  const bool could_start = voters_.is_learner && machine_.state().phase == Phase::kWaiting;
  health_.settled_list =
      machine_.is_settled() || could_start ? std::optional(voters_.list.version) : std::nullopt;
  if (health_.detail == machine_.detail()) return;
  health_.detail = machine_.detail();
  lock.unlock();
  if (!machine_.detail().empty()) return log_.info("{}", machine_.detail());
  if (machine_.serving()) log_.info("etcd is serving");
}

void Supervisor::check_running() {
  if (!stop_.sleep(kPoll)) throw Error("stopped");
  if (!process_.running()) throw Error("etcd ended as it started; see etcd.log");
}

}  // namespace gracetree::cluster::etcd
