// RestartMachines over the model of etcd, with the faults that can befall them and the checks that always
// hold: an acknowledged write is on enough disks, and in the log of every later leader that serves.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <list>
#include <span>
#include <utility>

#include "cluster/store/etcd/ancestry.hpp"
#include "cluster/store/etcd/restart.hpp"
#include "cluster/store/raft_model.hpp"

namespace gracetree::cluster::etcd::model {

using namespace std::chrono_literals;
using Kind = Action::Kind;
using Status = ActionResult::Status;

inline constexpr auto kTick = 10ms;
inline constexpr auto kCallTimeout = 1500ms;

struct Disk {
  std::list<Folder> folders;
  Generation generation{};
  LogEnd end_when_recorded;
  Ancestry agreed;
  Ancestry displaced;
  VoterList list;
};

/// What a machine remembers of a stopped member until it reboots.
struct Mark {
  MemberId member{};
  std::uint64_t term = 0;
  LogEnd end;
  bool is_sealed = false;
  std::map<Coordinator, Token> witnessed;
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
  enum class Step : std::uint8_t { kProbe, kAsk, kDecide, kAct, kAwaitCall, kFinish };

  RestartMachine machine;
  Step step = Step::kProbe;
  Time wakes;
  bool paused = false;
  std::size_t asked = 0;                   // Peers, in this round.
  std::map<Coordinator, Token> witnessed;  // As its keeper would find them.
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
  std::optional<Mark> mark;
  bool full = false;
  std::chrono::seconds catches_up_in{};  // As a learner.
  Time joined_at;
  bool stale_trust = false;
  bool restarting = false;  // For its trust, and it has not served since.
  std::optional<Agent> agent;
};

/// The last few generations, each with the end of its name.
inline std::string spell(const Ancestry& ancestry) {
  std::string text;
  for (const Ancestor& each : std::span(ancestry).last(std::min<std::size_t>(ancestry.size(), 6)))
    text += fmt::format(" {}/{:02x}", static_cast<std::uint32_t>(each.generation), each.name % 256);
  return text;
}

class World {
 public:
  World(std::uint64_t seed, Coordinator founders, bool trace)
      : random_(seed), trace_(trace), lag_(1 + draw(6)) {
    machines_.resize(founders);
    raft_.processes.resize(founders);
    for (Coordinator each = 0; each < founders; ++each) first_list_.names[each] = std::to_string(each);
    list_ = first_list_;
    least_voters_ = list_.least_voters();
  }

  [[nodiscard]] std::size_t acknowledged() const { return acknowledged_.size(); }

 protected:
  std::uint64_t draw(std::uint64_t below) { return random_() % below; }
  [[nodiscard]] Coordinator size() const { return static_cast<Coordinator>(machines_.size()); }
  Coordinator any() { return std::next(list_.names.begin(), std::int64_t(draw(list_.names.size())))->first; }
  Coordinator any_but(Coordinator at) {
    for (;;) {
      if (const Coordinator other = any(); other != at) return other;
    }
  }
  /// How many disks may be lost or old at once.
  [[nodiscard]] std::size_t spare_disks() const { return is_resizing_ ? 1 : list_.least_voters() / 2; }
  /// A founder's cluster file has the first list, unless the operator has changed it since.
  [[nodiscard]] const VoterList& list_of(Coordinator at) const {
    const VoterList& stored = machines_[at].disk.list;
    return stored.version != 0 || !first_list_.names.contains(at) ? stored : first_list_;
  }
  static void require(bool holds, std::string_view otherwise) {
    if (!holds) throw std::runtime_error(std::string(otherwise));
  }
  void note(Coordinator at, std::string_view text) const {
    if (trace_) fmt::print("{:7} {}: {}\n", (now_ - Time{}) / 1ms, at, text);
  }

  void start(Coordinator at) {
    if (!machines_[at].agent) machines_[at].agent.emplace(Agent{RestartMachine(at, list_of(at), random_())});
  }

  /// The machine loses its power.
  void kill(Coordinator at) {
    raft_.processes[at] = {};
    machines_[at].agent.reset();
    machines_[at].mark.reset();
  }

  /// Its keeper marks the folder.
  void kill_agent(Coordinator at, bool is_sealed = false) {
    auto& machine = machines_[at];
    if (!machine.agent) return;
    const Folder* held = machine.agent->held;
    if (held != nullptr && machine.agent->machine.may_mark())
      machine.mark = {held->id, held->term, held->end(), is_sealed, machine.agent->witnessed};
    raft_.processes[at] = {};
    machine.agent.reset();
  }

  void stop_cleanly(Coordinator at) {
    auto& agent = machines_[at].agent;
    if (!agent) return;
    agent->witnessed = agent->machine.witnessed();
    for (const Seal& seal : agent->machine.seals()) {
      if (agent->held == nullptr || machines_[at].full || raft_.awake(seal.witness) == nullptr) continue;
      agent->held->seal = seal;
      return kill_agent(at, true);
    }
    kill_agent(at);
  }

  /// Under an agent, a folder can be swapped only while the agent has no use for it but as a proof.
  void replace_disk(Coordinator at, const Disk& other) {
    if (!spoiled_.contains(at) && spoiled_.size() >= spare_disks()) return;
    spoiled_.insert(at);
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
    const auto fault = draw(23);
    note(at, fmt::format("fault {}", fault));
    switch (fault) {
      case 0:
        return kill(at);
      case 1:
        for (Coordinator each = 0; each < size(); ++each) kill(each);
        return;
      case 2:
      case 3:
        stop_cleanly(at);
        machine.backups.push_back(machine.disk);
        if (draw(2) == 0) machine.mark.reset();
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
        for (auto links = 1 + draw(size() - 2); links > 0; --links) raft_.toggle_link(at, any_but(at));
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
      case 20:
        return kill_agent(at);
      case 21:
        kill(at);
        return start(at);
      case 22:
        kill_agent(at);
        return start(at);
      case 15:
      case 16:
        return heal(at);
      default:
        for (Coordinator each = 0; each < size(); ++each) heal(each);
    }
  }

  void inject_faults() {
    const auto calm = 20 + draw(600);
    for (int fault = 0; fault < 46; ++fault) {
      inject(any());
      run_for(kTick * draw(draw(3) == 0 ? calm : calm / 10));
    }
    settle("after the faults ended");
  }

  void heal(Coordinator at) {
    if (gone_.contains(at)) return;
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
    for (Coordinator each = 0; each < size(); ++each) heal(each);
    await([&] { return is_whole(); }, 120s, fmt::format("stuck {}", when));
    least_voters_ = list_.least_voters();
    left_out_.clear();
  }

  /// All serve from folders that hold every acknowledged write, and the generation in use.
  [[nodiscard]] bool is_whole() const {
    for (const auto& [each, name] : list_.names) {
      if (gone_.contains(each)) continue;
      if (is_resizing_ && !(serves(each) && machines_[each].agent->machine.is_settled() &&
                            machines_[each].agent->machine.list() == list_))
        return false;
      if (!serves(each) || !raft_.awake(each)->has_voted() || !holds_all(*raft_.awake(each))) return false;
    }
    return !acknowledged_.empty();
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
    for (Coordinator at = 0; at < size(); ++at) {
      if (machines_[at].full && draw(30) == 0) raft_.processes[at] = {};
      raft_.end_if_removed(at);
      if (draw(30) == 0) raft_.campaign(at);
      for (Coordinator to = 0; to < size(); ++to) {
        const bool is_slow = to != at && is_copying(to);
        if (!machines_[to].full && !is_slow && draw(lag_) == 0) raft_.replicate(at, to, draw(3) != 0);
      }
      auto& agent = machines_[at].agent;
      if (!agent || agent->paused) continue;
      if (operator_vouches_ && !spoiled_.contains(at) && draw(10) == 0) agent->machine.take_operators_word();
      write(at, *agent);
      for (auto steps = draw(8); steps > 0 && now_ >= agent->wakes; --steps) step(at, *agent);
    }
    for (Coordinator at = 0; at < size(); ++at) {
      if (serves(at) && raft_.leader_of(at) == at)
        require(holds_all(*raft_.awake(at)), "an acknowledged write was lost");
    }
    if (!spoiled_.empty() && gone_.empty() && is_whole()) spoiled_.clear();
    if (least_voters_ < list_.least_voters() && gone_.empty() && is_whole())
      least_voters_ = list_.least_voters();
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

  /// A leader that has restarted alone has committed its whole log, but answers no earlier call.
  [[nodiscard]] bool has_committed(const Call& call) const {
    const auto* folder = raft_.awake(call.leader);
    return folder != nullptr && folder->committed >= call.index &&
           folder->log[call.index - 1] == call.entry &&
           generation_of(folder->end()) == generation_of({call.entry.term});
  }

  /// etcd answers with the members as of that entry, however late a paused agent reads the answer.
  [[nodiscard]] Members members_after(const Call& call) const {
    Folder then{.log = raft_.awake(call.leader)->log};
    then.commit_through(call.index);
    return then.members;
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
    require(std::cmp_greater(copies, least_voters_ / 2) || disk_replaced_,
            "a write was acknowledged from too few disks");
    call.reset();
  }

  Probe probe(Coordinator from, Coordinator target) {
    if (draw(200) == 0) return {};
    if (starved_ && draw(20) == 0) return {Probe::Result::kSilent};
    if (!raft_.linked(from, target) || raft_.awake(target) == nullptr) return {Probe::Result::kSilent};
    const auto leader = raft_.leader_of(target);
    if (!leader) return {Probe::Result::kNoQuorum};
    raft_.replicate(*leader, target, true);  // A linearizable read waits until the member has caught up.
    const auto* own = raft_.awake(target)->find(raft_.awake(target)->id);
    if (own != nullptr && own->learner) return {Probe::Result::kNoQuorum};  // A learner refuses that read.
    return {Probe::Result::kQuorum, raft_.awake(target)->members, !starved_ && (draw(50) == 0 || bloated_),
            raft_.awake(target)->doomed, leader == target};
  }

  void share_list(Coordinator from, Coordinator to) {
    const VoterList& told = machines_[from].disk.list;
    if (told.version > machines_[to].disk.list.version && !machines_[to].full) machines_[to].disk.list = told;
  }

  /// Each has its own origin, and is up to 5% slow.
  [[nodiscard]] WitnessTime clock_of(Coordinator at) const {
    return 1h * (at + 1) + std::chrono::floor<WitnessTime>(now_ - Time{}) * (100 - at % 6) / 100;
  }

  void ask(Coordinator from, Agent& agent, Coordinator peer) {
    if (!agent.seen.asked) return;
    auto& other = machines_[peer].agent;
    if (other && !other->paused && raft_.linked(from, peer) && !(copies_crowd_ && is_copying(peer))) {
      share_list(from, peer);
      share_list(peer, from);
      const auto answer = other->machine.answer(agent.machine.question_for(peer), clock_of(peer));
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
        agent.asked = 0;
        agent.witnessed = machine.witnessed();
        if (draw(20) == 0) share_list(any(), at);  // Each tells those to which it has a link.
        machine.follow(list_of(at));
        if (const auto target = machine.query().etcd) agent.seen.probe = probe(at, *target);
        agent.seen.asked = machine.ask_timeout(agent.seen.probe, now_) > 0ms;
        return;
      case Step::kAsk:
        if (agent.asked + 1 < machine.others().size()) agent.step = Step::kAsk;
        if (agent.asked < machine.others().size()) ask(at, agent, machine.others()[agent.asked++]);
        return;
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
        if (agent.action.kind >= Kind::kRemove && agent.action.kind <= Kind::kAddLearner) {
          note(at, fmt::format("action {} on member {}", static_cast<int>(agent.action.kind),
                               static_cast<std::uint64_t>(agent.action.member)));
        }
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
          if (agent.action.kind == Kind::kAddLearner) agent.result.members = members_after(agent.call);
          if (agent.action.kind == Kind::kDoom &&
              raft_.awake(agent.call.leader)->doomed != agent.action.doomed)
            agent.result.status = Status::kRefused;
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
    if (action.kind >= Kind::kRemove && action.kind <= Kind::kPromote) return change_members(at, agent);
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
                                           .agreed = disk.agreed,
                                           .displaced = disk.displaced};
        const Folder* const held = std::exchange(agent.held, nullptr);
        for (auto& folder : disk.folders) {
          if (!folder.has_voted() || folder.has_own(Entry::Kind::kRemove) || folder.end() <= found.end)
            continue;
          agent.held = &folder;
          found.end = folder.end();
          found.has_left = folder.has_left;
          found.is_given_up = folder.is_given_up;
          found.ancestry = ancestry_at(folder.ancestry, found.end);
        }
        if (agent.held != nullptr) {
          found.seal = std::exchange(agent.held->seal, std::nullopt);
          found.taken_seal = agent.held->taken_seal = found.seal ? found.seal : agent.held->taken_seal;
        }
        found.was_held = held != nullptr && held == agent.held;
        const auto mark = std::exchange(machines_[at].mark, std::nullopt);
        if (mark) found.witnessed = mark->witnessed;
        found.is_marked = mark && agent.held != nullptr && mark->member == agent.held->id &&
                          mark->term == agent.held->term && mark->end == found.end &&
                          mark->is_sealed == found.seal.has_value();
        tidy();
        if (trace_) note(at, "its log has been through" + spell(found.ancestry));
        break;
      }
      case Kind::kRecord:
        if (trace_) note(at, "it agrees to" + spell(action.ancestry));
        disk.generation = action.generation;
        disk.end_when_recorded = action.end;
        disk.agreed = action.ancestry;
        disk.displaced = action.displaced;
        break;
      case Kind::kAbandon:
        abandoned_whole_disk_ |= !spoiled_.contains(at) && !left_out_.contains(at);
        agent.held = nullptr;
        disk = {.list = disk.list};
        break;
      case Kind::kGiveUp:
        abandoned_whole_disk_ |= !spoiled_.contains(at) && !left_out_.contains(at);
        if (agent.held != nullptr) agent.held->is_given_up = true;
        break;
      case Kind::kStartAlone:
        for (Coordinator each = 0; operator_vouches_ && each < size(); ++each) {
          if (machines_[each].disk.agreed != action.ancestry) left_out_.insert(each);
        }
        if (agent.held == nullptr) {
          const auto id = ++ids_;
          agent.held = &disk.folders.emplace_back(Folder{
              MemberId{id}, 1, {{1, Entry::Kind::kAddLearner, id, at}, {1, Entry::Kind::kPromote, id}}});
        }
        agent.held->ancestry = action.ancestry;
        agent.held->has_left = agent.held->is_given_up = false;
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
    if (process.folder != nullptr) process.folder->taken_seal.reset();
    return Status::kDone;
  }

  Status change_members(Coordinator at, Agent& agent) {
    const auto& action = agent.action;
    if (action.leaves && agent.held != nullptr) agent.held->has_left = true;
    const auto leader = raft_.linked(at, action.via) ? raft_.leader_of(action.via) : std::nullopt;
    if (!leader) return Status::kFailed;
    const auto& folder = *raft_.awake(*leader);
    const auto* member = folder.find(action.member);
    Entry entry{0, Entry::Kind::kRemove, static_cast<std::uint64_t>(action.member)};
    if (action.kind == Kind::kDoom) {
      entry = {0, Entry::Kind::kDoom, action.doomed_before.stamp, 0, action.doomed};
    } else if (action.kind == Kind::kKeepSeat) {
      if (std::ranges::count(folder.members, action.absent, &ListedMember::coordinator) != 0)
        return Status::kRefused;
      entry = {0, Entry::Kind::kKeepSeat, ++ids_, action.absent};
    } else if (action.kind == Kind::kAddLearner) {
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
  std::deque<Machine> machines_;
  VoterList first_list_;
  VoterList list_;                  // As last logged.
  std::set<Coordinator> spoiled_;   // Their disks have been lost or old since all last served.
  std::set<Coordinator> left_out_;  // Of a restart on a word, since all last settled. They may be ahead.
  std::set<Coordinator> gone_;      // They are not started again.
  std::size_t least_voters_ = 0;    // It falls with the list, and rises once a fifth voter has joined.
  bool is_resizing_ = false;
  bool disk_replaced_ = false;  // Since the last write began.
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

}  // namespace gracetree::cluster::etcd::model
