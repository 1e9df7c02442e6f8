#include "cluster/store/etcd/tender.hpp"

#include <algorithm>

#include "cluster/config/certificates.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/store/etcd/command_line.hpp"
#include "cluster/store/etcd/election.hpp"
#include "cluster/store/etcd/redial.hpp"
#include "cluster/store/etcd/sponsor.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 10ms;
constexpr auto kAbsentPoll = 25ms;
constexpr auto kJoinStagger = 100ms;
/// Copying the database a second time would slow the leader just as a root starts and hosts return.
constexpr auto kThirdMemberPause = 500ms;
constexpr auto kLearnerPoll = 50ms;
constexpr auto kMutePatience = 150ms;
constexpr auto kProbePeriod = 250ms;
constexpr auto kAskTimeout = 400ms;
/// For a question asked while a call to etcd waits, which must leave that call most of its time.
constexpr auto kQuickAskTimeout = 100ms;
/// Longer than an election, so that a lost leader alone never causes a cold restart.
constexpr auto kQuorumPatience = 3s;
/// Longer than etcd takes to reconnect after a partition.
constexpr auto kHangPatience = 15s;
constexpr std::uintmax_t kMaxLogBytes = 16 << 20;
/// etcd preallocates two log files of 64 MB.
constexpr std::uintmax_t kSpaceToStart = 160 << 20;
/// A database that is this large and mostly unused is shrunk, since each restart copies all of its file.
constexpr std::uint64_t kBloatedBytes = 48 << 20;
/// A lone member sheds this much unused space, or more, in less time than it takes to copy.
constexpr std::uint64_t kWorthShedding = 8 << 20;

}  // namespace

std::string TenderState::encode() const {
  return pack(phase, static_cast<std::uint8_t>(quorum), static_cast<std::uint8_t>(bloated), end.term,
              end.index, spell, generation.value_or(Generation{}));
}

TenderState TenderState::decode(std::string_view bytes) {
  return {take<Phase>(bytes),
          take<std::uint8_t>(bytes) != 0,
          take<std::uint8_t>(bytes) != 0,
          {take<std::uint64_t>(bytes), take<std::uint64_t>(bytes)},
          take<std::uint64_t>(bytes),
          bytes.empty() ? std::nullopt : std::optional(take<Generation>(bytes))};
}

Tender::Tender(const Config& config, MemberIndex self, spdlog::logger& log, Ask ask)
    : config_(config),
      self_(self),
      log_(log),
      ask_(std::move(ask)),
      home_(config.directory_of(self) / "etcd"),
      local_(client_of(self)) {
  try {
    find_program(config.etcd_program);
  } catch (const Error& error) {
    throw Error(std::string(error.what()) + "; install Debian's etcd-server, or set etcd_program");
  }
  provide_credentials(config, self);
  make_directory(home_);
  thread_ = start_thread("gt-tender", [this] { run(); });
}

Tender::~Tender() {
  stop_.raise();
  thread_.join();
}

TenderState Tender::state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

StoreHealth Tender::health() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

void Tender::run() {
  for (auto pause = 0ms; stop_.sleep(pause);) {
    try {
      start_member();
      supervise();
      pause = 0ms;
    } catch (const std::exception& error) {
      if (!stop_.raised()) explain(error.what());
      // The others may be waiting for this member, so only a failure that repeats is worth a pause.
      pause = health().serving ? kPoll : std::clamp(2 * pause, kPoll, kProbePeriod);
    }
    child_.reset();
    enter(Phase::kBusy);
  }
}

void Tender::start_member() {
  const auto disk = keep_best_folder();
  if (fs::space(home_).available < kSpaceToStart)
    throw Error("the disk is too full to start etcd in " + home_.string());
  KnownGeneration known(home_.string() + ".generation", disk.end);
  enter(Phase::kWaiting, disk.end, known.get());
  std::vector<std::uint64_t> previous;
  for (auto pause = 0ms; stop_.sleep(pause);) {
    std::vector<std::uint64_t> spells;
    auto oldest = known.get();
    auto newest = known.get();
    std::vector<std::string> absent;
    bool most_advanced = true;
    for (const auto peer : others()) {
      const auto state = ask(peer);
      if (!state) {
        absent.push_back(config_.members[peer].name);
      } else if (state->quorum) {
        if (join_through(peer, *state, disk.wal.has_value())) return;
        absent.push_back(config_.members[peer].name);
      } else if (state->phase == Phase::kWaiting) {
        spells.push_back(state->spell);
        oldest = std::min(oldest, state->generation.value_or(oldest));
        newest = std::max(newest, state->generation.value_or(newest));
        most_advanced &= state->end < disk.end || (state->end == disk.end && self_ < peer);
      }
    }
    if (spells.size() < others().size() || !most_advanced) {
      record(known, newest);
    } else if (spells != previous || newest > known.get()) {
      record(known, next(newest));
    } else if (oldest == newest) {
      // The same spells twice running show that there was a moment when all three were stopped.
      return start_alone(disk, newest);
    }
    if (!absent.empty())
      explain(fmt::format("etcd has no quorum: waiting for {}", fmt::join(absent, " and ")));
    previous = std::move(spells);
    pause = absent.empty() ? kPoll : kAbsentPoll;
  }
  throw Error("stopped");
}

// A learner's folder counted towards no write, so it is never needed. A damaged one counts as a lost disk,
// but is kept until this member serves again.
Tender::Disk Tender::keep_best_folder() {
  Disk best;
  std::vector<fs::path> readable;
  for (const fs::path& folder : fs::directory_iterator(home_)) {
    try {
      const Wal wal(folder);
      if (const auto& found = wal.summary(); found.voter && found.end > best.end)
        best = {folder, found.end, wal};
      readable.push_back(folder);
    } catch (const Malformed& damage) {
      log_.warn("{}", damage.what());
    }
  }
  for (const auto& folder : readable) {
    if (folder != best.folder) fs::remove_all(folder);
  }
  return best;
}

void Tender::record(KnownGeneration& known, Generation generation) {
  known.raise(generation);
  const std::lock_guard lock(mutex_);
  state_.generation = known.get();
}

void Tender::start_alone(const Disk& found, Generation generation) {
  enter(Phase::kBusy);
  voters_.reset();
  const auto disk = found.wal ? found : found_cluster();
  if (!disk.wal) throw Error("etcd left no log in " + home_.string());
  if (found.wal) {
    explain(fmt::format("restarting etcd from this disk, the most advanced (term {:#x}, index {})",
                        disk.end.term, disk.end.index));
  }
  folder_ = disk.folder;
  disk.wal->commit_whole(first_term(generation));
  launch_alone("--force-new-cluster");
  // The disk remembers the address that this member had when it joined.
  for (const auto& member : local_.members()) {
    if (!member.learner && member.peer_url != peer_url(config_, self_))
      local_.move(member.id, peer_url(config_, self_));
  }
  if (const auto status = local_.status(); status.database_bytes > 2 * status.bytes_in_use + kWorthShedding)
    shrink();
  enter(Phase::kVoting);
}

// etcd founds a cluster only at term 1, so it is stopped again, to be given a generation.
Tender::Disk Tender::found_cluster() {
  explain("starting a new etcd cluster");
  folder_ = new_folder();
  launch_alone("--initial-cluster-state=new");
  child_.reset();
  return keep_best_folder();
}

void Tender::launch_alone(const char* mode) {
  launch(config_.members[self_].name + "=" + peer_url(config_, self_), mode);
  for (const auto timeout = Clock::now() + kQuorumPatience; Clock::now() < timeout;) {
    if (hasten_election(config_, self_)) break;
    check_running();
  }
  Client hastening(config_, self_, self_, [this] {
    hasten_election(config_, self_);
    return stop_.raised();
  });
  while (!hastening.has_quorum()) check_running();
}

// A member that cannot shrink still works.
void Tender::shrink() {
  log_.info("shrinking etcd's database");
  try {
    local_.defragment();
  } catch (const Unavailable& error) {
    log_.warn("cannot shrink etcd's database: {}", error.what());
  }
  sync_directory(folder_ / "member/snap");  // etcd renames the new file into place.
}

// Returns false, still waiting, if the peer's quorum was old news.
bool Tender::join_through(MemberIndex peer, const TenderState& its_state, bool restarted) {
  voters_.reset().set(peer);
  Client client = client_of(peer);
  if (!client.has_quorum()) return false;
  enter(Phase::kJoining);
  explain("joining etcd as a learner, through " + config_.members[peer].name);
  // etcd silently drops one of two membership changes that overlap, which would cost a timeout.
  if (const auto third = others()[0] + others()[1] - peer; third < self_) stop_.sleep(kJoinStagger);
  if (make_room_for_learner(client) && voters_.count() > 1 && restarted && stop_.sleep(kThirdMemberPause))
    make_room_for_learner(client);
  std::vector<std::string> cluster;
  MemberId id{};
  const auto members = client.add_learner(peer_url(config_, self_));
  note_voters(members);
  for (const auto& member : members) {
    if (member.peer_url == peer_url(config_, self_)) id = member.id;
    for (MemberIndex i = 0; i < config_.coordinator_count(); ++i) {
      if (member.peer_url == peer_url(config_, i))
        cluster.push_back(config_.members[i].name + "=" + member.peer_url);
    }
  }
  folder_ = new_folder();
  const auto start = [&] {
    launch(fmt::format("{}", fmt::join(cluster, ",")), "--initial-cluster-state=existing");
  };
  start();
  await_promotion(client, id, /*sponsored=*/voters_.count() == 1 && its_state.generation);
  enter(Phase::kVoting);
  // This disk has not been out of our sight, so it is no older than what the member acknowledged.
  if (needs_second_start()) start();
  return true;
}

// A member answers clients only once it has applied its own first proposal. A newcomer usually gets that
// inside the leader's snapshot, misses it, and tries again after 6 s. Starting it again is quicker, but is
// done only while the other two vote, and by one member at a time.
bool Tender::needs_second_start() {
  const auto carries_on = [this](MemberIndex peer, const std::optional<TenderState>& state) {
    return state && (state->quorum || (state->phase == Phase::kVoting && self_ < peer));
  };
  for (const auto timeout = Clock::now() + kQuorumPatience; Clock::now() < timeout; check_running()) {
    if (local_.has_quorum(kMutePatience)) break;
    const auto answers = ask_and_redial();
    if (carries_on(others()[0], answers[0]) && carries_on(others()[1], answers[1])) return true;
    give_up_if_stranded();
  }
  return false;
}

// The leader refuses until the learner has caught up. A lone voter's Sponsor does the asking.
void Tender::await_promotion(Client& peer, MemberId id, bool sponsored) {
  for (auto quorum_seen = Clock::now(); Clock::now() - quorum_seen < kQuorumPatience;) {
    check_running();
    try {
      if (!sponsored) return peer.promote(id);
    } catch (const Unavailable&) {
      // The list of members says whether it took effect.
    }
    if (!peer.has_quorum()) {
      ask_and_redial();
      give_up_if_stranded();
      continue;
    }
    quorum_seen = Clock::now();
    const auto members = peer.members();
    const auto own = std::find_if(members.begin(), members.end(),
                                  [id](const ListedMember& each) { return each.id == id; });
    if (own == members.end()) throw Error("this member was removed from etcd while it was joining");
    if (!own->learner) return;
  }
  throw Error("etcd lost its quorum while this member was joining");
}

void Tender::note_voters(const std::vector<ListedMember>& members) {
  for (const auto peer : others()) {
    voters_[peer] = std::ranges::any_of(members, [&](const ListedMember& each) {
      return !each.learner && each.peer_url == peer_url(config_, peer);
    });
  }
}

// For a member that lacks a quorum. A voter has stopped and is back, and cannot rejoin until there is a
// quorum or all three have stopped. A member that has served can still make one with the third, if that
// votes. One that has not may be mute, so it counts only on a quorum that the third already has.
bool Tender::is_stranded() const {
  if (voters_.none()) return false;
  bool voter_waits = false;
  for (const auto peer : others()) {
    const auto state = ask_(peer, kQuickAskTimeout);
    if (!state || (health().serving ? state->phase == Phase::kVoting : state->quorum)) return false;
    voter_waits |= state->phase == Phase::kWaiting && voters_[peer];
  }
  return voter_waits;
}

void Tender::give_up_if_stranded() {
  if (is_stranded()) throw Error("stopping etcd, whose quorum needs a member that has stopped");
}

// A call to an etcd that has lost its quorum, or its power, is neither answered nor refused.
Client Tender::client_of(MemberIndex member) {
  return {config_, self_, member, [this] { return stop_.raised() || is_stranded(); }};
}

// Removes our former member. etcd 3.4 allows one learner at a time, so also waits for any other, and returns
// whether it had to.
bool Tender::make_room_for_learner(Client& peer) {
  bool waited = false;
  for (bool clear = false; !clear;) {
    if (!peer.has_quorum()) throw Error("etcd lost its quorum before this member could join");
    clear = true;
    const auto members = peer.members();
    note_voters(members);
    for (const auto& member : members) {
      const bool former = member.peer_url == peer_url(config_, self_);
      if (former) peer.remove(member.id);
      waited |= !former && member.learner;
      clear &= !former && !member.learner;
    }
    if (!clear && !stop_.sleep(waited ? kLearnerPoll : kPoll)) throw Error("stopped");
  }
  return waited;
}

void Tender::launch(const std::string& initial_cluster, const char* mode) {
  const auto arguments = command_line(config_, self_, folder_, initial_cluster, mode);
  // A clean environment: etcd refuses to start if an ETCD_ variable repeats a flag, and obeys proxy
  // variables.
  const auto threads = fmt::format("GOMAXPROCS={}", std::clamp(std::thread::hardware_concurrency(), 1U, 4U));
  const auto pid =
      child_.emplace(arguments, home_.string() + ".log", Child::Lifetime::kBound, std::vector{threads}).pid();
  const std::lock_guard lock(mutex_);
  health_.pid = pid;
}

void Tender::supervise() {
  std::optional<Clock::time_point> stuck_since;
  bool serving = false;
  Sponsor sponsor(local_);
  do {
    check_running();
    const bool quorum = local_.has_quorum();
    if (!quorum) give_up_if_stranded();
    auto bytes = health().database_bytes;
    bool bloated = false;
    try {
      const auto status = local_.status();
      bytes = status.database_bytes;
      bloated = bytes > kBloatedBytes && status.bytes_in_use < bytes / 4;
      const auto members = local_.members();
      note_voters(members);
      if (serving && quorum) tidy(bloated);
      serving = (serving || quorum) && voters_.any();
      for (const auto& member : members) {
        if (member.learner && voters_.none()) sponsor.tend(member.id, [&] { return is_joining(member); });
      }
    } catch (const Unavailable&) {
      // The next probe says whether the member or only the call failed.
    }
    {
      const std::lock_guard lock(mutex_);
      state_.quorum = quorum;
      state_.bloated = bloated;
      health_.serving = serving;
      health_.database_bytes = bytes;
    }
    explain(!quorum ? "etcd has no quorum" : serving ? "" : "etcd waits for a second member");
    // Time spent cut off does not count, so that a healed member gets its chance to reconnect.
    const auto patience = quorum ? std::nullopt : patience_without_quorum(ask_and_redial());
    if (quorum) absent_.reset();
    stuck_since = patience ? std::optional(stuck_since.value_or(Clock::now())) : std::nullopt;
    if (patience && stuck_since && Clock::now() - *stuck_since >= *patience) {
      return explain("stopping etcd, which stays out of any quorum though all three coordinators are here");
    }
  } while (stop_.sleep(serving && state().quorum ? kProbePeriod : 0ms));
}

bool Tender::is_joining(const ListedMember& learner) const {
  return std::ranges::any_of(others(), [&](MemberIndex peer) {
    const auto state = learner.peer_url == peer_url(config_, peer) ? ask(peer) : std::nullopt;
    return state && (state->phase == Phase::kJoining || state->phase == Phase::kVoting);
  });
}

// Members shrink their databases one at a time, and only while the other two can carry on.
void Tender::tidy(bool bloated) {
  for (const auto& folder : std::vector<fs::path>(fs::directory_iterator(home_), {})) {
    if (folder != folder_) fs::remove_all(folder);
  }
  if (!bloated || !state().bloated) return;
  for (const auto peer : others()) {
    const auto state = ask(peer);
    if (!state || !state->quorum || (state->bloated && peer < self_)) return;
  }
  shrink();
}

// Links to a coordinator that does not answer are dialled afresh, and once more when it is back.
Tender::Answers Tender::ask_and_redial() {
  Answers answers;
  for (const auto peer : others()) {
    const bool was_absent = absent_[peer];
    absent_[peer] = !answers.emplace_back(ask(peer));
    try {
      if (was_absent || absent_[peer]) make_redial(health().pid, config_.members[peer]);
    } catch (const std::exception& error) {
      if (!std::exchange(redial_failed_, true))
        log_.warn("etcd may be slower to recover from a partition: {}", error.what());
    }
  }
  return answers;
}

// Stopping is always safe, but gives up a vote. It helps when everyone is here, and either the others have a
// quorum without us, so ours has hung, or the quorum needs a member that has stopped. Empty if it does not
// help.
std::optional<std::chrono::seconds> Tender::patience_without_quorum(const Answers& answers) {
  bool one_waits = false;
  bool one_has_quorum = false;
  for (const auto& state : answers) {
    if (!state) return std::nullopt;
    one_waits |= state->phase == Phase::kWaiting;
    one_has_quorum |= state->quorum;
  }
  if (one_has_quorum) return kHangPatience;
  return one_waits ? std::optional(kQuorumPatience) : std::nullopt;
}

std::optional<TenderState> Tender::ask(MemberIndex peer) const { return ask_(peer, kAskTimeout); }

void Tender::check_running() {
  if (!stop_.sleep(kPoll) || !child_) throw Error("stopped");
  const fs::path log = home_.string() + ".log";
  if (const auto status = child_->exit_status()) {
    throw Error(fmt::format("etcd ended with status {}; see {}", *status, log.string()));
  }
  std::error_code missing;
  if (fs::file_size(log, missing) > kMaxLogBytes && !missing) fs::resize_file(log, 0);
}

fs::path Tender::new_folder() const {
  auto folder = home_ / fmt::format("{:016x}", random_id());
  make_directory(folder);
  return folder;
}

std::vector<MemberIndex> Tender::others() const { return {(self_ + 1) % 3, (self_ + 2) % 3}; }

void Tender::enter(Phase phase, LogEnd end, Generation generation) {
  const std::lock_guard lock(mutex_);
  state_ = {.phase = phase, .end = end, .spell = random_id(), .generation = generation};
  health_.serving = false;
  if (!child_) health_.pid = 0;
}

void Tender::explain(const std::string& detail) {
  if (detail == health().detail) return;
  log_.info("{}", detail.empty() ? "etcd is serving" : detail);
  const std::lock_guard lock(mutex_);
  health_.detail = detail;
}

}  // namespace gracetree::cluster::etcd
