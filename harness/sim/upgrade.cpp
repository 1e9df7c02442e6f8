#include "harness/sim/upgrade.hpp"

#include "cluster/protocol/coordinator/feature_gate.hpp"
#include "harness/sim/campaigns.hpp"
#include "harness/sim/machine.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

class Upgrade {
 public:
  explicit Upgrade(World& world)
      : world_(world), events_(world.events), is_old_(world.size(), true), busy_(world.size()) {
    for (Address address = 0; address < world.size(); ++address) note_start(world.machine(address));
    world.store().on_commit = [this](const Batch& batch) { judge(batch); };
  }
  ~Upgrade() { world_.store().on_commit = nullptr; }
  Upgrade(const Upgrade&) = delete;
  Upgrade& operator=(const Upgrade&) = delete;

  void take_a_step() {
    Machine& machine = world_.machine(static_cast<Address>(events_.below(world_.size())));
    if (is_old_[machine.address()]) {
      restart(machine, false, events_.between(1ms, 300ms));
    } else if (events_.chance(0.05) && !busy_[machine.address()]) {
      machine.pause();
      occupy(machine, events_.between(1ms, 1s), [&machine] { machine.resume(); });
    } else if (events_.chance(0.05) && machine.state() == HostState::kMember) {
      machine.loads().begin();
    }
    if (!is_finished()) ask_members();
  }

  [[nodiscard]] bool is_finished() const { return ledger_.feature_level() == kNewestFeatureLevel; }
  [[nodiscard]] bool is_still() const { return open_ == 0; }

  bool goes_back = true;

 private:
  void after(Duration delay, std::function<void()> action) {
    ++open_;
    events_.after(delay, [this, action = std::move(action)] {
      --open_;
      action();
    });
  }

  void occupy(Machine& machine, Duration span, std::function<void()> action) {
    busy_[machine.address()] = true;
    after(span, [this, &machine, action = std::move(action)] {
      busy_[machine.address()] = false;
      action();
    });
  }

  void note_start(const Machine& machine) {
    if (is_old_[machine.address()]) old_sessions_.emplace(machine.incarnation(), machine.session());
  }

  void restart(Machine& machine, bool as_old, Duration down_for) {
    if (busy_[machine.address()]) return;
    machine.kill_agent();
    occupy(machine, down_for, [this, &machine, as_old] {
      // Once a member has applied the level, its folder keeps the earlier release from starting.
      is_old_[machine.address()] = as_old && !is_finished();
      machine.start_agent();
      note_start(machine);
    });
  }

  /// As the root's agent does for `gracetree upgrade finish`. Some hosts go back just after their answers.
  void ask_members() {
    Machine* root = world_.root();
    if (root == nullptr || is_old_[root->address()] || std::exchange(asking_, true)) return;
    const auto roll = std::make_shared<RollCall>();
    const Duration span = events_.between(1ms, 200ms);
    for (Address address = 0; address < world_.size(); ++address) {
      after(events_.between(0ms, span), [this, root, roll, &machine = world_.machine(address)] {
        if (!root->reaches(machine) || is_old_[machine.address()]) return;
        (*roll)[machine.address()] = {machine.incarnation(), machine.session()};
        if (goes_back && events_.chance(1.0 / world_.size()))
          restart(machine, true, events_.between(1ms, 20ms));
      });
    }
    after(span + 1us, [this, root, roll] {
      asking_ = false;
      if (!root->running() || root->coordinator()->ledger() == nullptr) return;
      if (const auto raise =
              raise_after(*roll, *root->coordinator()->ledger(), world_.setup.config.coordinators))
        root->coordinator()->propose(*raise);
    });
  }

  void judge(const Batch& batch) {
    const FeatureLevel before = ledger_.feature_level();
    ledger_.apply(batch);
    const bool has_raise = std::ranges::any_of(
        batch.controls, [](const Control& each) { return std::holds_alternative<Raise>(each); });
    expect(batch.feature_level >= before && has_raise == (batch.feature_level > before),
           "the feature level does not follow its entries");
    expect(!batch.switches_to || batch.switches_to->feature_level == batch.feature_level,
           "a load was built at one feature level, and switched to at another");
    for (const Member& member : ledger_.members()) {
      expect(!has_raise || !old_sessions_.contains({member.identity.incarnation, member.identity.session}),
             "the feature level rose past a host of the earlier release");
    }
  }

  World& world_;
  Events& events_;
  std::vector<bool> is_old_;
  std::vector<bool> busy_;
  std::set<std::pair<Incarnation, Session>> old_sessions_;
  Ledger ledger_;  ///< Of the batches in the store.
  bool asking_ = false;
  unsigned open_ = 0;
};

}  // namespace

Setup upgrade_setup(std::uint64_t seed, std::uint32_t hosts) {
  Setup setup = cramped_setup(seed, hosts);
  setup.config.first_feature_level = FeatureLevel::k0_7;
  return setup;
}

void run_upgrade(World& world, Duration span) {
  Upgrade upgrade(world);
  world.start();
  const auto step_until = [&](Time end) {
    for (; world.now() < end && !upgrade.is_finished(); world.run_for(world.events.between(0ms, 100ms)))
      upgrade.take_a_step();
  };
  step_until(world.now() + span);
  upgrade.goes_back = false;
  step_until(world.now() + 120s);
  expect(upgrade.is_finished(), "stuck: the feature level never rose");
  expect(world.run_until([&] { return upgrade.is_still(); }, 60s),
         "stuck: a step of the upgrade never ended");
  world.drain(60s);
}

}  // namespace gracetree::sim
