// Runs RestartMachines over the model of etcd, through kills, pauses, partitions, and lost, old and full
// disks. Usage: restart-sim FIRST_SEED COUNT [KIND] [trace]. KIND is three, five or resized. The kinds
// vouched and left-out run only the scenarios with the operator's word, among three, or with -of-five among
// five. The kind sealed runs only those in which the witness of a seal hears nothing.
//
// At most one disk of three, or two of five, are lost or old until all serve again. It checks that an
// acknowledged write is on two disks of three or three of five, and in every later leader's log, and that all
// serve once the faults end. While one of three is away, two must keep serving through a clean restart of one
// or both, a killed agent, or a crash of etcd. Five must keep serving when two are away, and when one is gone
// and another reboots or loses its disk. When the authority changes they must restart one at a time, though
// answers come late, and must also do so while one is away. A true word of the operator must lose nothing at
// any moment, and must let a majority serve, whenever the others were killed, and a lone voter that this
// leaves out must never serve. Once all disks have been put back, a backup of the history that was given up
// counts as an old disk. After a power loss, enough must serve soon though one never catches up, and all must
// serve though each is slow to. Voters are added and removed amid the same faults. A backup of a sealed
// disk must lose nothing, whatever its coordinator has done since without the witness.
#include "cluster/store/restart_world.hpp"

namespace gracetree::cluster::etcd::model {
namespace {

class Scenarios : public World {
 public:
  using World::World;

  void run(std::string_view kind) {
    settle("after the first start");
    if (kind == "resized") return resize();
    if (kind.starts_with("vouched")) {
      vouch_for_whole_disks();
      return vouch_for_whole_disks();
    }
    if (kind.starts_with("left-out")) return leave_out_a_lone_voter();
    if (kind == "sealed") {
      vouch_without_the_witness();
      rejoin_without_the_witness();
      return reboot_slowly_while_one_is_gone();
    }
    for (int round = 0; round < 4; ++round) inject_faults();
    write_past_a_dead_end();
    if (size() == 3) {
      restore_a_sealed_backup();
      restart_one_of_two();
      change_the_authority();
      restore_a_backup_of_an_abandoned_history();
      restart_without_the_last_copy();
    } else {
      lose_a_site();
      reboot_while_one_is_gone();
    }
    restart_with_slow_learners();
    for (auto& machine : machines_) machine.catches_up_in = {};
    answers_all_ = shows_progress_ = copies_crowd_ = false;
    vouch_for_whole_disks();
    require(!abandoned_whole_disk_, "a whole disk was set aside");
  }

 private:
  void lose_power() {
    for (Coordinator each = 0; each < size(); ++each) kill(each);
  }

  void start_all() {
    for (Coordinator each = 0; each < size(); ++each) start(each);
  }

  Coordinator any_present() {
    for (;;) {
      if (const Coordinator at = any(); !gone_.contains(at)) return at;
    }
  }

  void take_away(Coordinator at) {
    kill(at);
    gone_.insert(at);
  }

  void bring_back(std::string_view when) {
    gone_.clear();
    settle(when);
  }

  void await_write(std::string_view otherwise) {
    const std::size_t before = acknowledged();
    await([&] { return acknowledged() > before + 1; }, 20s, otherwise);
  }

  /// Both return at once, with disks of any age.
  void lose_a_site() {
    run_for(2s);
    for (int lost = 0; lost < 2; ++lost) take_away(any_present());
    await_write("stuck without a site");
    const Coordinator killed = any_present();
    kill_agent(killed);
    start(killed);
    await_write("stuck without a site, after an agent was killed");
    for (const Coordinator at : gone_) {
      if (draw(2) == 0) replace_disk(at, {});
    }
    bring_back("after a site returned");
  }

  /// The first may go at any moment of its own rejoin.
  void reboot_while_one_is_gone() {
    run_for(2s);
    const Coordinator first = any();
    kill(first);
    start(first);
    run_for(kTick * draw(100));
    take_away(first);
    for (int reboot = 0; reboot < 4; ++reboot) {
      const Coordinator at = any_present();
      const auto& backups = machines_[at].backups;
      if (draw(2) == 0) replace_disk(at, backups.empty() ? Disk{} : backups[draw(backups.size())]);
      for (auto lives = 1 + draw(2); lives > 0; --lives) {
        kill(at);
        start(at);
        run_for(kTick * draw(100));
      }
      await_write("stuck while one is gone and another reboots");
      await([&] { return is_whole(); }, 60s, "stuck with one gone");
      spoiled_.clear();
    }
    bring_back("after one was gone");
  }

  /// The root logs a list only while every voter that stays is settled on the last one.
  void change_list(const std::optional<Coordinator> leaving) {
    const auto is_settled = [&](const auto& each) {
      const auto& agent = machines_[each.first].agent;
      if (each.first == leaving) return true;
      return serves(each.first) && agent->machine.list() == list_ && agent->machine.is_settled();
    };
    await([&] { return std::ranges::all_of(list_.names, is_settled); }, 60s,
          "stuck before a change of voters");
    const Coordinator root = any_present();
    ++list_.version;
    if (leaving) {
      list_.names.erase(*leaving);
      list_.removed.push_back(*leaving);
    } else {
      list_.names[size()] = std::to_string(size());
      machines_.emplace_back();
      raft_.processes.emplace_back();
      start(size() - 1);
    }
    least_voters_ = std::min(least_voters_, list_.least_voters());
    note(root, fmt::format("the list has {} voters", list_.names.size()));
    machines_[root].disk.list = machines_[any_present()].disk.list = list_;
    // The log has it too, so no loss of a disk takes it away.
    for (auto& machine : machines_) {
      for (Disk& backup : machine.backups) backup.list = draw(2) == 0 ? backup.list : list_;
    }
    while (std::ranges::count(machines_, list_, [](const Machine& each) { return each.disk.list; }) < 2)
      machines_[any_present()].disk.list = list_;
  }

  void resize() {
    is_resizing_ = true;
    for (int change = 0; change < 8; ++change) {
      const std::size_t voters = list_.names.size();
      std::optional<Coordinator> leaving;
      if (voters == 6 || (voters > 3 && draw(2) == 0)) leaving = any();
      if (leaving && draw(2) == 0) take_away(*leaving);
      change_list(leaving);
      operator_vouches_ = draw(2) == 0;
      if (draw(3) == 0) await_write("stuck after a change of voters");
      draw(2) == 0 ? inject_faults() : settle("after a change of voters");
      gone_.clear();
    }
  }

  /// One member restarts alone a few times. The others go on without its disk, which then comes back.
  void write_past_a_dead_end() {
    Coordinator alone = 0;
    for (auto lives = 1 + draw(4); lives > 0; --lives) {
      lose_power();
      start_all();
      await([&] { return raft_.awake(alone = (alone + 1) % size()) != nullptr; }, 20s,
            "stuck in a cold restart");
    }
    lose_power();
    const Disk dead_end = machines_[alone].disk;
    replace_disk(alone, {});
    settle("without the disk that restarted alone");
    run_for(1s);
    lose_power();
    replace_disk(alone, dead_end);
    settle("with the disk that restarted alone");
  }

  /// Writes go on after the backup, without the third member, which returns as the second member's etcd
  /// hangs.
  void restore_a_sealed_backup() {
    const auto at = any();
    const Coordinator witness = (at + 1) % size();
    const Coordinator third = (at + 2) % size();
    raft_.toggle_link(at, third);
    raft_.toggle_link(witness, third);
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

  struct Sealed {
    Coordinator at;
    Coordinator witness;
    Coordinator third;
    Disk backup;
  };

  /// Its machine then goes down.
  Sealed seal_and_back_up(Coordinator at) {
    stop_cleanly(at);
    kill(at);
    const Disk& disk = machines_[at].disk;
    const auto sealed = std::ranges::find_if(disk.folders, [](const Folder& each) { return !!each.seal; });
    require(sealed != disk.folders.end(), "a clean stop left no seal");
    return {at, sealed->seal->witness, 3 - at - sealed->seal->witness, disk};
  }

  void cut_off_the_witness(const Sealed& sealed) {
    raft_.toggle_link(sealed.witness, sealed.at);
    raft_.toggle_link(sealed.witness, sealed.third);
    gone_ = {sealed.witness};
  }

  /// The witness returns and meets only that backup.
  void put_back(const Sealed& sealed) {
    gone_.clear();
    take_away(sealed.third);
    kill(sealed.at);
    replace_disk(sealed.at, sealed.backup);
    raft_.cut = {};
    heal(sealed.at);
    heal(sealed.witness);
    operator_vouches_ = draw(2) == 0;
    run_for(15s);
    operator_vouches_ = false;
    bring_back("after a sealed backup was put back");
  }

  /// The third may have been away for long, and the sealed coordinator may crash once it has read its seal.
  void vouch_without_the_witness() {
    const Coordinator at = any();
    const bool is_needed = draw(16) == 0;
    if (is_needed) take_away(any_but(at));
    run_for(is_needed ? 40s : 2s);
    const Sealed sealed = seal_and_back_up(at);
    cut_off_the_witness(sealed);
    machines_[sealed.witness].agent->paused = draw(2) == 0;
    start(sealed.third);
    for (auto crashes = draw(2); crashes > 0; --crashes) {
      start(at);
      run_for(kTick * draw(200));
      kill(at);
    }
    start(at);
    operator_vouches_ = true;
    await([&] { return is_whole(); }, is_needed ? 17min : 60s, "stuck though the operator vouches");
    await_write("stuck after the operator vouched");
    operator_vouches_ = false;
    put_back(sealed);
  }

  /// The witness's etcd helps the sealed coordinator to join with an empty disk, while its agent is paused.
  void rejoin_without_the_witness() {
    run_for(2s);
    const Sealed sealed = seal_and_back_up(any());
    machines_[sealed.witness].agent->paused = true;
    gone_ = {sealed.witness};
    replace_disk(sealed.at, {});
    start(sealed.at);
    await([&] { return is_whole(); }, 60s, "stuck while the witness is paused");
    cut_off_the_witness(sealed);
    await_write("stuck while the witness is cut off");
    put_back(sealed);
  }

  void reboot_slowly_while_one_is_gone() {
    run_for(2s);
    take_away(any());
    run_for(40s);
    const Sealed sealed = seal_and_back_up(any_present());
    run_for(draw(16) == 0 ? 14min : 1min);
    start(sealed.at);
    await([&] { return is_whole(); }, 20s, "stuck after a slow reboot");
  }

  void restart_one_of_two() {
    run_for(2s);
    const auto away = any();
    kill(away);
    for (int restart = 0; restart < 4; ++restart) {
      run_for(3s);
      const auto at = static_cast<Coordinator>((away + 1 + draw(2)) % size());
      const Coordinator other = 3 - away - at;
      const auto how = draw(6);
      if (how < 3) stop_cleanly(at);
      if (how == 0) machines_[at].mark.reset();
      if (how == 1) stop_cleanly(other);
      if (how == 2 || how == 3) kill_agent(other);
      if (how == 3 || how == 4) kill_agent(at);
      raft_.processes[at] = {};
      start(at);
      start(other);
      await([&] { return serves(at) && serves(other); }, 20s, "stuck with two whole disks");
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
    starved_ = false;
  }

  /// A minority goes for good, at any moment of the others' rejoins.
  void vouch_for_whole_disks() {
    operator_vouches_ = true;
    inject_faults();
    for (int round = 0; round < 3; ++round) {
      operator_vouches_ = false;
      run_for(2s);
      if (draw(4) == 0) lose_power();
      for (auto reboots = draw(3); reboots > 0; --reboots) kill(any());
      start_all();
      run_for(kTick * draw(100));
      const bool was_calm = is_whole();
      while (gone_.size() < size() / 2) take_away(any_present());
      for (auto reboots = 1 + draw(3); reboots > 0; --reboots) kill(any_present());
      for (Coordinator each = 0; each < size(); ++each) heal(each);
      operator_vouches_ = true;
      await([&] { return is_whole(); }, was_calm && size() == 3 ? 20s : 40s,
            "stuck though the operator vouches");
      run_for(1s);
      bring_back("after the operator vouched");
    }
    operator_vouches_ = false;
  }

  /// One restarts alone, and is cut off before anybody has joined it. A majority restarts on the operator's
  /// word, and takes writes. Then as many of its disks as may be are put back, and meet the lone voter.
  void leave_out_a_lone_voter() {
    lose_power();
    start_all();
    Coordinator alone = 0;
    await([&] { return raft_.awake(alone = (alone + 1) % size()) != nullptr; }, 20s,
          "stuck in a cold restart");
    for (Coordinator each = 0; each < size(); ++each) {
      if (each == alone) continue;
      kill(each);
      machines_[each].backups = {machines_[each].disk};
    }
    gone_.insert(alone);
    while (gone_.size() < size() / 2) gone_.insert(any_present());
    const std::set<Coordinator> left_out = gone_;
    for (Coordinator each = 0; each < size(); ++each) {
      if (each != alone) raft_.toggle_link(alone, each);
      heal(each);
    }
    operator_vouches_ = true;
    await([&] { return is_whole(); }, 40s, "stuck though the operator vouches");
    await_write("stuck after the operator vouched");
    operator_vouches_ = draw(2) == 0;

    const Coordinator remembers = any_present();
    for (Coordinator each = 0; each < size(); ++each) {
      if (left_out.contains(each)) continue;
      kill(each);
      if (each != remembers && draw(4) != 0)
        replace_disk(each, draw(2) == 0 ? Disk{} : machines_[each].backups[0]);
    }
    if (draw(2) == 0) kill(alone);
    gone_ = {remembers};
    raft_.cut = {};
    for (Coordinator each = 0; each < size(); ++each) heal(each);
    run_for(kTick * draw(1000));
    bring_back("after a lone voter was left out");
  }

  void restore_a_backup_of_an_abandoned_history() {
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
    const auto at = any();
    const Disk abandoned = machines_[at].disk;
    for (Coordinator each = 0; each < size(); ++each) machines_[each].disk = earlier[each];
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
      lose_power();
      start_all();
    };
    answers_all_ = true;  // A lone voter removes a learner whose agent it fails to hear.
    const auto stuck = any();
    machines_[stuck].catches_up_in = 1h;
    restart_all();
    await([&] { return serves(any()); }, 20s, "stuck behind a learner");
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
    await([&] { return is_whole(); }, 750s * (size() - 1), "stuck on slow links");
  }
};

}  // namespace
}  // namespace gracetree::cluster::etcd::model

int main(int count, char** words) {
  if (count < 3) return fmt::print(stderr, "usage: restart-sim FIRST_SEED COUNT [KIND] [trace]\n"), 2;
  const std::uint64_t first = std::strtoull(words[1], nullptr, 10);
  const std::uint64_t seeds = std::strtoull(words[2], nullptr, 10);
  const std::string_view kind = count > 3 ? words[3] : "three";
  std::size_t writes = 0;
  for (auto seed = first; seed < first + seeds; ++seed) {
    try {
      gracetree::cluster::etcd::model::Scenarios world(seed, kind.ends_with("five") ? 5 : 3, count > 4);
      world.run(kind);
      writes += world.acknowledged();
    } catch (const std::exception& error) {
      fmt::print("violation: {} (seed {})\n", error.what(), seed);
      return 1;
    }
  }
  fmt::print("{} seeds, {} acknowledged writes, no violation\n", seeds, writes);
}
