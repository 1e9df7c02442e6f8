// Runs three RestartMachines over the model of etcd, through kills, pauses, partitions, and lost, old and
// full disks. Usage: restart-sim FIRST_SEED COUNT [trace]
//
// At most one disk is lost or old until all three serve again. It checks that an acknowledged write is on two
// disks and in every later leader's log, that all three serve once the faults end, and that two keep serving
// through a clean restart or a crash of etcd while the third is away. When the authority changes they
// must restart one at a time, though answers come late, and must also do so while one is away. A true
// word of the operator must lose nothing at any moment, and must let two serve after a kill. Once all disks
// have been put back, a backup of the history that was given up counts as an old disk. After a power
// loss, two must serve soon though the third never catches up, and all must serve though each is slow to.
#include <fmt/format.h>

#include <list>
#include <utility>

#include "cluster/store/etcd/ancestry.hpp"
#include "cluster/store/etcd/restart.hpp"
#include "cluster/store/raft_model.hpp"

namespace gracetree::cluster::etcd::model {
namespace {

using namespace std::chrono_literals;
using Kind = Action::Kind;
using Status = ActionResult::Status;

constexpr auto kTick = 10ms;
constexpr auto kCallTimeout = 1500ms;

struct Disk {
  std::list<Folder> folders;
  Generation generation{};
  LogEnd end_when_recorded;
  Ancestry agreed;
};

/// An entry whose commit somebody waits for.
struct Call {
  Coordinator leader = 0;
  std::size_t index = 0;
  Entry entry;
  Time deadline;
};

/// One life of an agent. Each of its steps is atomic, and anything may happen between two.
struct Agent {
  enum class Step : std::uint8_t { kProbe, kAskFirst, kAskSecond, kDecide, kAct, kAwaitCall, kFinish };

  RestartMachine machine;
  Step step = Step::kProbe;
  Time wakes;
  bool paused = false;
  Folder* held = nullptr;
  Observation seen;
  Action action;
  ActionResult result;
  Call call;
  std::optional<Call> write;
};

struct Machine {
  Disk disk;
  std::vector<Disk> backups;
  bool full = false;
  std::chrono::seconds catches_up_in{};  // As a learner.
  Time joined_at;
  bool stale_trust = false;
  bool restarting = false;  // For its trust, and it has not served since.
  std::optional<Agent> agent;
};

class World {
 public:
  World(std::uint64_t seed, bool trace) : random_(seed), trace_(trace), lag_(1 + draw(6)) {}

  void run() {
    settle("after the first start");
    for (int round = 0; round < 4; ++round) inject_faults();
    write_past_a_dead_end();
    restore_a_sealed_backup();
    restart_one_of_two();
    change_the_authority();
    vouch_for_whole_disks();
    restore_a_backup_of_an_abandoned_history();
    restart_without_the_last_copy();
    restart_with_slow_learners();
    require(!abandoned_whole_disk_, "a whole disk was set aside");
  }

  [[nodiscard]] std::size_t acknowledged() const { return acknowledged_.size(); }

 private:
  std::uint64_t draw(std::uint64_t below) { return random_() % below; }
  static void require(bool holds, std::string_view otherwise) {
    if (!holds) throw std::runtime_error(std::string(otherwise));
  }
  void note(Coordinator at, std::string_view text) const {
    if (trace_) fmt::print("{:7} {}: {}\n", (now_ - Time{}) / 1ms, at, text);
  }

  void start(Coordinator at) {
    if (!machines_[at].agent)
      machines_[at].agent.emplace(Agent{RestartMachine(at, {"0", "1", "2"}, random_())});
  }

  void kill(Coordinator at) {
    raft_.processes[at] = {};
    machines_[at].agent.reset();
  }

  void stop_cleanly(Coordinator at) {
    auto& agent = machines_[at].agent;
    if (agent && agent->held != nullptr && !machines_[at].full) {
      auto seals = agent->machine.seals();
      if (seals.size() > 1 && raft_.awake(seals.front().witness) == nullptr)
        std::swap(seals.front(), seals.back());
      if (!seals.empty()) agent->held->seal = seals.front();
    }
    kill(at);
  }

  /// Under an agent, a folder can be swapped only while the agent has no use for it but as a proof.
  void replace_disk(Coordinator at, const Disk& other) {
    if (spoiled_.value_or(at) != at) return;
    spoiled_ = at;
    disk_replaced_ = true;
    note(at, "its disk is replaced");
    auto& agent = machines_[at].agent;
    raft_.processes[at] = {};
    if (agent && agent->machine.state().phase == Phase::kVoting && draw(2) == 0) {
      agent->held = nullptr;
    } else {
      stop_cleanly(at);
    }
    machines_[at].disk = other;
  }

  void inject(Coordinator at) {
    auto& machine = machines_[at];
    const auto fault = draw(20);
    note(at, fmt::format("fault {}", fault));
    switch (fault) {
      case 0:
        return kill(at);
      case 1:
        for (Coordinator each = 0; each < kCoordinators; ++each) kill(each);
        return;
      case 2:
      case 3:
        stop_cleanly(at);
        machine.backups.push_back(machine.disk);
        return start(at);
      case 4:
        raft_.processes[at] = {};
        return;
      case 5:
        raft_.processes[at].hung = raft_.processes[at].folder != nullptr;
        return;
      case 6:
        if (machine.agent) machine.agent->paused = true;
        return;
      case 7:
      case 8:
        raft_.cut[at] = !raft_.cut[at];
        return;
      case 9:
        machine.full = true;
        return;
      case 10:
        return machine.backups.push_back(machine.disk);
      case 11:
        replace_disk(at, {});
        return start(at);
      case 12:
      case 13:
        if (machine.backups.empty()) return;
        replace_disk(at,
                     draw(2) == 0 ? machine.backups.back() : machine.backups[draw(machine.backups.size())]);
        return start(at);
      case 14:
        raft_.cut = {};
        return;
      case 15:
      case 16:
        return heal(at);
      default:
        for (Coordinator each = 0; each < kCoordinators; ++each) heal(each);
    }
  }

  void inject_faults() {
    const auto calm = 20 + draw(600);
    for (int fault = 0; fault < 40; ++fault) {
      inject(static_cast<Coordinator>(draw(kCoordinators)));
      run_for(kTick * draw(draw(3) == 0 ? calm : calm / 10));
    }
    settle("after the faults ended");
  }

  void heal(Coordinator at) {
    start(at);
    machines_[at].agent->paused = machines_[at].full = false;
    if (draw(2) == 0) raft_.processes[at].hung = false;
  }

  [[nodiscard]] bool serves(Coordinator at) const {
    const auto& agent = machines_[at].agent;
    return agent && agent->machine.serving() && raft_.leader_of(at);
  }

  void await(const auto& condition, std::chrono::seconds limit, std::string_view otherwise) {
    for (const auto deadline = now_ + limit; !condition(); tick()) require(now_ < deadline, otherwise);
  }

  void settle(std::string_view when) {
    note(0, "all faults end");
    raft_.cut = {};
    for (Coordinator each = 0; each < kCoordinators; ++each) heal(each);
    await([&] { return is_whole(); }, 120s, fmt::format("stuck {}", when));
  }

  /// All three serve from folders that hold every acknowledged write, and the generation in use.
  [[nodiscard]] bool is_whole() const {
    for (Coordinator each = 0; each < kCoordinators; ++each) {
      if (!serves(each) || !raft_.awake(each)->has_voted() || !holds_all(*raft_.awake(each))) return false;
    }
    return !acknowledged_.empty();
  }

  /// One member restarts alone a few times. The others go on without its disk, which then comes back.
  void write_past_a_dead_end() {
    Coordinator alone = 0;
    for (auto lives = 1 + draw(4); lives > 0; --lives) {
      for (Coordinator each = 0; each < kCoordinators; ++each) kill(each);
      for (Coordinator each = 0; each < kCoordinators; ++each) start(each);
      await([&] { return raft_.awake(alone = (alone + 1) % kCoordinators) != nullptr; }, 20s,
            "stuck in a cold restart");
    }
    for (Coordinator each = 0; each < kCoordinators; ++each) kill(each);
    const Disk dead_end = machines_[alone].disk;
    replace_disk(alone, {});
    settle("without the disk that restarted alone");
    run_for(1s);
    for (Coordinator each = 0; each < kCoordinators; ++each) kill(each);
    replace_disk(alone, dead_end);
    settle("with the disk that restarted alone");
  }

  /// Writes go on after the backup, without the third member, which returns as the second member's etcd
  /// hangs.
  void restore_a_sealed_backup() {
    const auto at = static_cast<Coordinator>(draw(kCoordinators));
    const Coordinator witness = (at + 1) % kCoordinators;
    raft_.cut[at] = raft_.cut[witness] = true;
    run_for(2s);
    stop_cleanly(at);
    const Disk backup = machines_[at].disk;
    start(at);
    run_for(2s);
    replace_disk(at, backup);
    start(at);
    raft_.processes[witness].hung = true;
    raft_.cut = {};
    run_for(2s);
    settle("after a backup was restored");
  }

  void restart_one_of_two() {
    run_for(2s);
    const auto away = static_cast<Coordinator>(draw(kCoordinators));
    kill(away);
    for (int restart = 0; restart < 4; ++restart) {
      run_for(3s);
      const auto at = static_cast<Coordinator>((away + 1 + draw(2)) % kCoordinators);
      if (draw(2) == 0) stop_cleanly(at);
      raft_.processes[at] = {};
      start(at);
      await([&] { return serves(at); }, 20s, "stuck with two whole disks");
    }
  }

  void change_the_authority() {
    const auto has_followed = [&](Coordinator at) {
      return !machines_[at].agent || (!machines_[at].stale_trust && serves(at));
    };
    const auto change = [&] {
      for (auto& machine : machines_) {
        machine.stale_trust = true;
        run_for(kTick * draw(30));
      }
      await([&] { return has_followed(0) && has_followed(1) && has_followed(2); }, 60s,
            "stuck with the old authority");
    };
    change();
    settle("before the authority changed again");
    starved_ = true;
    run_for(1s);
    change();
  }

  void vouch_for_whole_disks() {
    starved_ = false;
    operator_vouches_ = true;
    inject_faults();
    run_for(2s);
    const auto away = static_cast<Coordinator>(draw(kCoordinators));
    const Coordinator second = (away + 1) % kCoordinators;
    const Coordinator third = (away + 2) % kCoordinators;
    kill(away);
    kill(second);
    if (draw(2) == 0) kill(third);
    start(second);
    start(third);
    await([&] { return serves(second) && serves(third); }, 20s, "stuck though the operator vouches");
    run_for(1s);
    settle("after the operator vouched");
  }

  void restore_a_backup_of_an_abandoned_history() {
    operator_vouches_ = false;
    const auto lose_power = [this] {
      for (Coordinator each = 0; each < kCoordinators; ++each) kill(each);
    };
    const auto live = [&](std::uint64_t lives) {
      for (; lives > 0; --lives) {
        settle("after a power loss");
        run_for(1s);
        lose_power();
      }
    };
    lose_power();
    const std::array earlier{machines_[0].disk, machines_[1].disk, machines_[2].disk};
    const auto acknowledged_earlier = acknowledged_;
    live(1 + draw(3));
    const auto at = static_cast<Coordinator>(draw(kCoordinators));
    const Disk abandoned = machines_[at].disk;
    for (Coordinator each = 0; each < kCoordinators; ++each) machines_[each].disk = earlier[each];
    acknowledged_ = acknowledged_earlier;
    live(1 + draw(2));
    machines_[at].backups = {abandoned};
    replace_disk(at, abandoned);
    inject_faults();
  }

  /// Two take writes. One of them then loses its disk, and the other is the last to return.
  void restart_without_the_last_copy() {
    kill(0);
    run_for(3s);
    kill(1);
    kill(2);
    replace_disk(1, {});
    start(0);
    start(1);
    run_for(3s);
    settle("with the last copy back");
  }

  void restart_with_slow_learners() {
    const auto restart_all = [this] {
      for (Coordinator each = 0; each < kCoordinators; ++each) kill(each);
      for (Coordinator each = 0; each < kCoordinators; ++each) start(each);
    };
    answers_all_ = true;  // A lone voter removes a learner whose agent it fails to hear.
    const auto stuck = static_cast<Coordinator>(draw(kCoordinators));
    machines_[stuck].catches_up_in = 1h;
    restart_all();
    await([&] { return serves(0) || serves(1) || serves(2); }, 20s, "stuck behind a learner");
    machines_[stuck].catches_up_in = {};
    settle("after a learner was stuck");
    for (auto& machine : machines_) machine.catches_up_in = 1s * draw(20);
    restart_all();
    settle("with slow learners");
    if (draw(8) == 0) restart_on_slow_links(restart_all);
  }

  /// Each copy outlasts a learner's first patience. It may show no progress, or crowd out all answers.
  void restart_on_slow_links(const auto& restart_all) {
    shows_progress_ = draw(2) == 0;
    copies_crowd_ = shows_progress_ && draw(2) == 0;
    for (auto& machine : machines_) machine.catches_up_in = 85s + 1s * draw(20);
    restart_all();
    await([&] { return is_whole(); }, 1500s, "stuck on slow links");
  }

  [[nodiscard]] bool is_copying(Coordinator at) const {
    return now_ < machines_[at].joined_at + machines_[at].catches_up_in && raft_.awake(at) != nullptr &&
           raft_.awake(at)->log.empty();
  }

  void note_restart(Coordinator at) {
    if (!std::exchange(machines_[at].stale_trust, false) || !starved_) return;
    require(std::ranges::none_of(machines_, &Machine::restarting), "two restarted together for an authority");
    machines_[at].restarting = true;
  }

  void run_for(std::chrono::milliseconds span) {
    for (const auto end = now_ + span; now_ < end;) tick();
  }

  void tick() {
    now_ += kTick;
    for (Coordinator at = 0; at < kCoordinators; ++at) {
      if (machines_[at].full && draw(30) == 0) raft_.processes[at] = {};
      if (draw(30) == 0) raft_.campaign(at);
      for (Coordinator to = 0; to < kCoordinators; ++to) {
        const bool is_slow = to != at && is_copying(to);
        if (!machines_[to].full && !is_slow && draw(lag_) == 0) raft_.replicate(at, to, draw(3) != 0);
      }
      auto& agent = machines_[at].agent;
      if (!agent || agent->paused) continue;
      if (operator_vouches_ && spoiled_ != at && draw(10) == 0) agent->machine.take_operators_word();
      write(at, *agent);
      for (auto steps = draw(8); steps > 0 && now_ >= agent->wakes; --steps) step(at, *agent);
    }
    for (Coordinator at = 0; at < kCoordinators; ++at) {
      if (serves(at) && raft_.leader_of(at) == at)
        require(holds_all(*raft_.awake(at)), "an acknowledged write was lost");
    }
    if (spoiled_ && is_whole()) spoiled_.reset();
  }

  [[nodiscard]] bool holds_all(const Folder& folder) const {
    std::size_t found = 0;
    for (const auto& entry : folder.log)
      found += found < acknowledged_.size() && entry.kind == Entry::Kind::kWrite &&
                       entry.value == acknowledged_[found]
                   ? 1
                   : 0;
    return found == acknowledged_.size();
  }

  std::optional<Call> begin(Coordinator via, const Entry& entry) {
    const auto leader = raft_.leader_of(via);
    const auto index = leader ? raft_.propose(*leader, entry) : std::nullopt;
    if (!leader || !index) return std::nullopt;
    return Call{*leader, *index, raft_.awake(*leader)->log.back(), now_ + kCallTimeout};
  }

  [[nodiscard]] bool has_committed(const Call& call) const {
    const auto* folder = raft_.awake(call.leader);
    return folder != nullptr && folder->committed >= call.index && folder->log[call.index - 1] == call.entry;
  }

  // One write is in flight at a time, as the root's are, so they are acknowledged in the log's order.
  void write(Coordinator at, Agent& agent) {
    auto& call = agent.write;
    if (call && (now_ > call->deadline || call->entry.value != writes_ || raft_.awake(at) == nullptr))
      call.reset();
    if (!call && agent.machine.serving() && draw(40) == 0) {
      call = begin(at, {.value = writes_ + 1});
      if (!call) return;
      ++writes_;
      disk_replaced_ = false;
    }
    if (!call || !has_committed(*call)) return;
    require(holds_all(*raft_.awake(call->leader)), "an acknowledged write was lost");
    acknowledged_.push_back(writes_);
    const auto copies = std::ranges::count_if(machines_, [&](const Machine& each) {
      return std::ranges::any_of(each.disk.folders,
                                 [&](const Folder& folder) { return folder.holds(writes_); });
    });
    require(copies >= 2 || disk_replaced_, "a write was acknowledged from one disk");
    call.reset();
  }

  Probe probe(Coordinator from, Coordinator target) {
    if (draw(200) == 0) return {};
    if (starved_ && draw(20) == 0) return {Probe::Result::kSilent};
    if (!raft_.linked(from, target) || raft_.awake(target) == nullptr) return {Probe::Result::kSilent};
    const auto leader = raft_.leader_of(target);
    if (!leader) return {Probe::Result::kNoQuorum};
    raft_.replicate(*leader, target, true);  // A linearizable read waits until the member has caught up.
    return {Probe::Result::kQuorum, raft_.awake(target)->members, !starved_ && (draw(50) == 0 || bloated_)};
  }

  void ask(Coordinator from, Agent& agent, Coordinator peer) {
    if (!agent.seen.asked) return;
    auto& other = machines_[peer].agent;
    if (other && !other->paused && raft_.linked(from, peer) && !(copies_crowd_ && is_copying(peer))) {
      const auto answer = other->machine.answer(agent.machine.question_for(peer));
      if (answers_all_ || draw(starved_ ? 5 : 100) != 0) agent.seen.peers[peer] = answer;
    }
    if (other && !agent.seen.peers[peer])
      agent.wakes = now_ + agent.machine.ask_timeout(agent.seen.probe, now_);
  }

  void step(Coordinator at, Agent& agent) {
    using Step = Agent::Step;
    auto& machine = agent.machine;
    const auto rest = [&] {
      agent.step = Step::kProbe;
      agent.wakes = now_ + machine.query().delay;
    };
    switch (std::exchange(agent.step, static_cast<Step>(static_cast<int>(agent.step) + 1))) {
      case Step::kProbe:
        agent.seen = {};
        if (const auto target = machine.query().etcd) agent.seen.probe = probe(at, *target);
        agent.seen.asked = machine.ask_timeout(agent.seen.probe, now_) > 0ms;
        return;
      case Step::kAskFirst:
        return ask(at, agent, machine.others()[0]);
      case Step::kAskSecond:
        return ask(at, agent, machine.others()[1]);
      case Step::kDecide: {
        agent.seen.now = agent.seen.quorum_now = now_;
        agent.seen.received_bytes =
            shows_progress_ && is_copying(at) ? (now_ - machines_[at].joined_at) / 1s : 0;
        if (copies_crowd_ && is_copying(at)) agent.seen.probe = {Probe::Result::kSilent};
        agent.seen.running = raft_.processes[at].folder != nullptr;
        agent.seen.stale_trust = agent.seen.running && machines_[at].stale_trust;
        const auto before = machine.detail();
        agent.action = machine.decide(agent.seen);
        if (machine.serving()) machines_[at].restarting = false;
        bloated_ = agent.seen.probe.bloated && draw(2) == 0;
        if (machine.detail() != before) note(at, machine.detail());
        if (agent.action.kind == Kind::kNothing) rest();
        return;
      }
      case Step::kAct:
        agent.result = {};
        agent.call = {};
        agent.result.status = act(at, agent);
        if (agent.call.index == 0) agent.step = Step::kFinish;
        return;
      case Step::kAwaitCall:
        if (has_committed(agent.call)) {
          agent.result.members = raft_.awake(agent.call.leader)->members;
          if (!raft_.linked(at, agent.action.via) || draw(30) == 0) agent.result.status = Status::kFailed;
        } else if (now_ > agent.call.deadline) {
          agent.result.status = Status::kFailed;
        } else {
          agent.step = Step::kAwaitCall;
        }
        return;
      case Step::kFinish:
        machine.finish(agent.action, agent.result, now_);
        return rest();
    }
  }

  Status act(Coordinator at, Agent& agent) {
    const auto& action = agent.action;
    auto& disk = machines_[at].disk;
    auto& process = raft_.processes[at];
    if (action.kind == Kind::kRemove || action.kind == Kind::kAddLearner || action.kind == Kind::kPromote)
      return change_members(at, agent);
    if (action.kind == Kind::kInspect || action.kind == Kind::kResume || action.kind == Kind::kShrink)
      process = {};
    if (action.kind == Kind::kResume && agent.held == nullptr) return Status::kRefused;
    if (machines_[at].full) return Status::kFailed;
    const auto tidy = [&] {
      disk.folders.remove_if([&](const Folder& each) { return &each != agent.held; });
    };
    switch (action.kind) {
      case Kind::kInspect: {
        auto& found = agent.result.disk = {.generation = disk.generation,
                                           .end_when_recorded = disk.end_when_recorded,
                                           .agreed = disk.agreed};
        agent.held = nullptr;
        for (auto& folder : disk.folders) {
          if (!folder.has_voted() || folder.has_own(Entry::Kind::kRemove) || folder.end() <= found.end)
            continue;
          agent.held = &folder;
          found.end = folder.end();
          found.ancestry = ancestry_at(folder.ancestry, found.end);
        }
        if (agent.held != nullptr) found.seal = std::exchange(agent.held->seal, std::nullopt);
        tidy();
        break;
      }
      case Kind::kRecord:
        disk.generation = action.generation;
        disk.end_when_recorded = action.end;
        disk.agreed = action.ancestry;
        break;
      case Kind::kAbandon:
        abandoned_whole_disk_ |= spoiled_ != at;
        agent.held = nullptr;
        disk = {};
        break;
      case Kind::kStartAlone:
        if (agent.held == nullptr) {
          const auto id = ++ids_;
          agent.held = &disk.folders.emplace_back(Folder{
              MemberId{id}, 1, {{1, Entry::Kind::kAddLearner, id, at}, {1, Entry::Kind::kPromote, id}}});
        }
        agent.held->ancestry = action.ancestry;
        agent.held->force_alone(first_term(action.generation));
        process = {agent.held};
        raft_.campaign(at);
        raft_.replicate(at, at, true);
        break;
      case Kind::kStartLearner:
        machines_[at].joined_at = now_;
        agent.held = &disk.folders.emplace_back(Folder{.ancestry = action.ancestry});
        for (const auto& member : action.members)
          agent.held->id = member.coordinator == at ? member.id : agent.held->id;
        process = {agent.held};
        break;
      case Kind::kResume:
        note_restart(at);
        process = {agent.held};
        break;
      case Kind::kTidy:
        if (agent.held != nullptr) tidy();
        break;
      default:
        break;
    }
    return Status::kDone;
  }

  Status change_members(Coordinator at, Agent& agent) {
    const auto& action = agent.action;
    const auto leader = raft_.linked(at, action.via) ? raft_.leader_of(action.via) : std::nullopt;
    if (!leader) return Status::kFailed;
    const auto& folder = *raft_.awake(*leader);
    const auto* member = folder.find(action.member);
    Entry entry{0, Entry::Kind::kRemove, static_cast<std::uint64_t>(action.member)};
    if (action.kind == Kind::kAddLearner) {
      if (std::ranges::any_of(folder.members,
                              [&](const auto& each) { return each.learner || each.coordinator == at; }))
        return Status::kRefused;
      entry = {0, Entry::Kind::kAddLearner, ++ids_, at};
    } else if (member == nullptr) {
      return Status::kFailed;
    } else if (action.kind == Kind::kPromote) {
      if (!member->learner || 10 * raft_.processes[*leader].matched[member->id] < 9 * folder.log.size())
        return Status::kRefused;
      entry.kind = Entry::Kind::kPromote;
    }
    const auto call = begin(action.via, entry);
    agent.call = call.value_or(Call{});
    return call ? Status::kDone : Status::kFailed;
  }

  std::mt19937_64 random_;
  bool trace_;
  std::uint64_t lag_;
  Time now_;
  Raft raft_;
  std::array<Machine, kCoordinators> machines_;
  std::optional<Coordinator> spoiled_;  // Its disk has been lost or old since all three last served.
  bool disk_replaced_ = false;          // Since the last write began.
  bool abandoned_whole_disk_ = false;
  bool bloated_ = false;
  bool operator_vouches_ = false;  // Now and then, for each disk that is not lost or old.
  bool starved_ = false;           // Many probes and questions time out.
  bool answers_all_ = false;       // No answer of a peer is lost.
  bool shows_progress_ = false;    // A learner sees the database arrive.
  bool copies_crowd_ = false;      // Meanwhile its probes and its answers are lost.
  std::uint64_t ids_ = 0;
  std::uint64_t writes_ = 0;
  std::vector<std::uint64_t> acknowledged_;
};

}  // namespace
}  // namespace gracetree::cluster::etcd::model

int main(int count, char** words) {
  if (count < 3) return fmt::print(stderr, "usage: restart-sim FIRST_SEED COUNT [trace]\n"), 2;
  const std::uint64_t first = std::strtoull(words[1], nullptr, 10);
  const std::uint64_t seeds = std::strtoull(words[2], nullptr, 10);
  std::size_t writes = 0;
  for (auto seed = first; seed < first + seeds; ++seed) {
    try {
      gracetree::cluster::etcd::model::World world(seed, count > 3);
      world.run();
      writes += world.acknowledged();
    } catch (const std::exception& error) {
      fmt::print("violation: {} (seed {})\n", error.what(), seed);
      return 1;
    }
  }
  fmt::print("{} seeds, {} acknowledged writes, no violation\n", seeds, writes);
}
