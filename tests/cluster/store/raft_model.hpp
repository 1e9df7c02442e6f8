// A coarse model of etcd's members: elections, replication and changes of membership, each in one step.
// It keeps what the restart's decisions rest on. A member trusts its folder, a majority of the voters
// commits, a change of membership takes effect when it is committed, and a forced restart keeps one member
// and its whole log.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd::model {

struct Entry {
  enum class Kind : std::uint8_t { kWrite, kAddLearner, kPromote, kRemove, kKeepSeat, kDoom };
  std::uint64_t term = 0;
  Kind kind = Kind::kWrite;
  std::uint64_t value = 0;  ///< A write's number, a member's id, or the stamp that a kDoom expects.
  Coordinator coordinator = 0;
  Doomed doomed;
  [[nodiscard]] bool changes_members() const { return kind != Kind::kWrite && kind != Kind::kDoom; }
  bool operator==(const Entry&) const = default;
};

struct Folder {
  MemberId id{};
  std::uint64_t term = 0;
  std::vector<Entry> log;
  std::size_t committed = 0;
  Members members;             ///< As of `committed`.
  Doomed doomed;               ///< Likewise.
  std::set<MemberId> removed;  ///< Likewise. It refuses their messages.
  std::optional<Seal> seal;
  std::optional<Seal> taken_seal;
  Ancestry ancestry;
  bool has_left = false;
  bool is_given_up = false;

  [[nodiscard]] LogEnd end() const { return log.empty() ? LogEnd{} : LogEnd{log.back().term, log.size()}; }
  [[nodiscard]] bool has_own(Entry::Kind kind) const {
    return std::ranges::any_of(
        log, [&](const Entry& each) { return each.kind == kind && MemberId{each.value} == id; });
  }
  [[nodiscard]] bool has_voted() const { return has_own(Entry::Kind::kPromote); }
  [[nodiscard]] bool holds(std::uint64_t write) const {
    return std::ranges::any_of(
        log, [&](const Entry& each) { return each.kind == Entry::Kind::kWrite && each.value == write; });
  }
  [[nodiscard]] const ListedMember* find(MemberId member) const {
    const auto found = std::ranges::find(members, member, &ListedMember::id);
    return found == members.end() ? nullptr : &*found;
  }

  void commit_through(std::size_t index) {
    for (; committed < index; ++committed) {
      const auto& entry = log[committed];
      const MemberId member{entry.value};
      if (entry.kind == Entry::Kind::kDoom && entry.value == doomed.stamp) doomed = entry.doomed;
      if (entry.kind == Entry::Kind::kAddLearner || entry.kind == Entry::Kind::kKeepSeat)
        members.push_back({member, entry.coordinator, entry.kind == Entry::Kind::kAddLearner});
      if (entry.kind == Entry::Kind::kRemove) {
        std::erase_if(members, [&](const auto& each) { return each.id == member; });
        removed.insert(member);
      }
      for (auto& each : members) each.learner &= entry.kind != Entry::Kind::kPromote || each.id != member;
    }
  }

  /// What --force-new-cluster does, once the whole log is marked as committed.
  void force_alone(std::uint64_t least_term) {
    term = std::max(term, least_term);
    commit_through(log.size());
    for (const auto& member : members) {
      if (member.id != id) log.push_back({term, Entry::Kind::kRemove, static_cast<std::uint64_t>(member.id)});
    }
    commit_through(log.size());
  }
};

class Raft {
 public:
  struct Process {
    Folder* folder = nullptr;  ///< Null while it is stopped.
    bool hung = false;
    bool leads = false;
    std::map<MemberId, std::size_t> matched;
    int refused_for = 0;  ///< Ticks.
  };

  std::vector<Process> processes;
  std::set<std::pair<Coordinator, Coordinator>> cut;  ///< Links that are down, with the lower id first.

  void toggle_link(Coordinator one, Coordinator other) {
    if (cut.erase(std::minmax(one, other)) == 0) cut.insert(std::minmax(one, other));
  }

  [[nodiscard]] bool linked(Coordinator one, Coordinator other) const {
    return one == other || !cut.contains(std::minmax(one, other));
  }
  [[nodiscard]] Folder* awake(Coordinator at) const {
    return processes[at].hung ? nullptr : processes[at].folder;
  }

  /// The leader through which the member at `at` can do a linearizable read.
  [[nodiscard]] std::optional<Coordinator> leader_of(Coordinator at) const {
    for (Coordinator leader = 0; leader < processes.size(); ++leader) {
      if (processes[leader].leads && reaches(leader, at) && awake(at)->term == awake(leader)->term &&
          is_majority(leader, [&](Coordinator voter) { return awake(voter)->term == awake(leader)->term; })) {
        return leader;
      }
    }
    return std::nullopt;
  }

  /// etcd ends once a peer that it dials answers that it has been removed. The model lets it linger first.
  void end_if_removed(Coordinator at) {
    constexpr int kLingers = 200;
    const Folder* own = awake(at);
    const auto refuses = [&](const ListedMember& member) {
      const Coordinator peer = member.coordinator.value_or(at);
      return awake(peer) != nullptr && linked(at, peer) && awake(peer)->removed.contains(own->id);
    };
    if (own != nullptr && std::ranges::any_of(own->members, refuses) &&
        ++processes[at].refused_for > kLingers)
      processes[at] = {};
  }

  /// Returns the entry's index, unless it is a change of membership that overlaps another.
  std::optional<std::size_t> propose(Coordinator leader, Entry entry) {
    auto& folder = *awake(leader);
    for (auto index = folder.committed; entry.changes_members() && index < folder.log.size(); ++index) {
      if (folder.log[index].changes_members()) return std::nullopt;
    }
    entry.term = folder.term;
    folder.log.push_back(entry);
    return folder.log.size();
  }

  void campaign(Coordinator at) {
    auto* own = awake(at);
    const auto* listed = own != nullptr ? own->find(own->id) : nullptr;
    if (listed == nullptr || listed->learner || leader_of(at)) return;
    const auto grants = [&](Coordinator voter) {
      return !leader_of(voter) && awake(voter)->end() <= own->end();
    };
    if (!is_majority(at, grants)) return;
    std::vector<Coordinator> voters;
    for (Coordinator each = 0; each < processes.size(); ++each) {
      if (reaches(at, each) && grants(each)) voters.push_back(each);
    }
    for (const auto each : voters) own->term = std::max(own->term, awake(each)->term);
    ++own->term;
    for (const auto each : voters) processes[each] = {awake(each), false, each == at};
    for (const auto each : voters) awake(each)->term = own->term;
    propose(at, {});
  }

  /// One message from `leader` to `to`, and its answer. With `all` false it carries one entry.
  void replicate(Coordinator leader, Coordinator to, bool all) {
    if (!processes[leader].leads || !reaches(leader, to)) return;
    auto& own = *awake(leader);
    auto& other = *awake(to);
    if (other.term > own.term) {
      own.term = other.term;
      processes[leader].leads = false;
      return;
    }
    other.term = own.term;
    processes[to].leads = to == leader;
    const auto shared =
        static_cast<std::size_t>(std::ranges::mismatch(own.log, other.log).in1 - own.log.begin());
    const auto length = all ? own.log.size() : std::min(own.log.size(), shared + 1);
    if (shared < length)
      other.log.assign(own.log.begin(), own.log.begin() + static_cast<std::ptrdiff_t>(length));
    if (other.committed > shared) {
      other.committed = 0;
      other.members.clear();
      other.removed.clear();
      other.doomed = {};
    }
    other.commit_through(std::min(own.committed, length));
    auto& matched = processes[leader].matched;
    matched[other.id] = length;
    for (auto index = own.committed + 1; index <= own.log.size(); ++index) {
      std::size_t voters = 0;
      std::size_t copies = 0;
      for (const auto& member : own.members) {
        voters += member.learner ? 0 : 1;
        copies += !member.learner && matched[member.id] >= index ? 1 : 0;
      }
      if (2 * copies > voters && own.log[index - 1].term == own.term) own.commit_through(index);
    }
    if (own.find(own.id) == nullptr) processes[leader].leads = false;
  }

 private:
  [[nodiscard]] bool reaches(Coordinator from, Coordinator to) const {
    return awake(from) != nullptr && awake(to) != nullptr && linked(from, to) &&
           awake(from)->find(awake(to)->id) != nullptr && !awake(to)->removed.contains(awake(from)->id);
  }

  [[nodiscard]] bool is_majority(Coordinator at, const auto& agrees) const {
    std::size_t voters = 0;
    std::size_t agreed = 0;
    for (const auto& member : awake(at)->members) {
      if (member.learner) continue;
      const auto there = member.coordinator.value_or(0);
      ++voters;
      agreed += reaches(at, there) && awake(there)->id == member.id && agrees(there) ? 1 : 0;
    }
    return 2 * agreed > voters;
  }
};

}  // namespace gracetree::cluster::etcd::model
