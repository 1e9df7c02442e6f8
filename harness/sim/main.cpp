// gracetree-sim: runs seeded campaigns, or measures the protocol under a model of one-core machines.
#include <CLI/CLI.hpp>
#include <iostream>

#include "harness/sim/age.hpp"
#include "harness/sim/campaigns.hpp"
#include "harness/sim/fleet_day.hpp"
#include "harness/sim/measure.hpp"
#include "harness/sim/overload.hpp"
#include "harness/sim/setbacks.hpp"
#include "harness/sim/slowdowns.hpp"
#include "harness/sim/upgrade.hpp"

namespace gracetree::sim {
namespace {

struct Options {
  std::string mode;
  Setup setup;
  std::uint64_t seeds = 1;
  unsigned seconds = 20;
  std::uint64_t clients = 1'000'000;
  std::uint32_t newcomers = 99;
  bool root_apart = false;
  bool distant = false;
  std::vector<double> rates{50'000};
  Tenants tenants{.usual_share = 0.04, .usual_slice = 40ms, .victim_every = 5s};
  std::vector<std::string> drills;  ///< Empty for all.
};

void run_drills(World& world, const std::vector<std::string>& chosen, std::map<Drill, DrillTimes>& worst) {
  world.start();
  for (std::uint8_t index = 0; index < static_cast<std::uint8_t>(Drill::kCount); ++index) {
    const auto drill = static_cast<Drill>(index);
    if (!chosen.empty() && std::ranges::count(chosen, name_of(drill)) == 0) continue;
    world.trace("drill", name_of(drill));
    const DrillTimes times = run_drill(world, drill);
    worst[drill] = {std::max(worst[drill].named, times.named), std::max(worst[drill].flowing, times.flowing)};
  }
  world.drain(30s);
}

void compare_slowdowns(World& world, const Tenants& tenants, Duration span) {
  world.start();
  world.run_for(3s);
  std::cout << "no victim: " << run_slowdowns(world, {tenants.usual_share, tenants.usual_slice}, span / 3)
            << std::endl;
  std::cout << "victims: " << run_slowdowns(world, tenants, span) << std::endl;
  world.drain(30s);
}

int run(const Options& options) {
  std::map<Drill, DrillTimes> worst;
  std::uint64_t records = 0;
  for (std::uint64_t seed = options.setup.seed; seed < options.setup.seed + options.seeds; ++seed) {
    Setup setup = options.mode == "chaos" ? cramped_setup(seed, options.setup.hosts) : options.setup;
    if (options.mode == "chaos" && options.distant) setup = distant_setup(seed, options.setup.hosts);
    if (options.mode == "age") setup = ageing_setup(options.setup.hosts);
    if (options.mode == "upgrade") setup = upgrade_setup(seed, options.setup.hosts);
    setup.seed = seed;
    setup.sites = options.setup.sites;
    setup.writers = std::min(setup.writers, setup.hosts);
    setup.trace = options.setup.trace;
    World world(setup);
    try {
      if (options.mode == "chaos") {
        run_chaos(world, std::chrono::seconds(options.seconds));
      } else if (options.mode == "upgrade") {
        run_upgrade(world, std::chrono::seconds(options.seconds));
      } else if (options.mode == "drills") {
        run_drills(world, options.drills, worst);
      } else if (options.mode == "setbacks") {
        run_setbacks(world, std::cout);
      } else if (options.mode == "day") {
        const FleetDay day = run_fleet_day(world, std::chrono::seconds(options.seconds));
        std::cout << day << std::endl;
        check(day);
      } else if (options.mode == "age") {
        std::cout << run_ageing(world, options.clients) << '\n';
      } else if (options.mode == "steps") {
        world.start();
        world.run_for(2s);
        for (const double rate : options.rates)
          std::cout << run_step(world, rate, std::chrono::seconds(options.seconds)) << std::endl;
      } else if (options.mode == "slowdowns") {
        compare_slowdowns(world, options.tenants, std::chrono::seconds(options.seconds));
      } else if (options.mode == "growth") {
        world.start();
        const Growth growth = run_growth(world, options.newcomers, std::chrono::seconds(options.seconds));
        std::cout << "before: " << growth.before << "\nduring: " << growth.during
                  << "\nafter: " << growth.after << '\n';
      } else if (options.mode == "blackout") {
        world.start();
        std::cout << black_out(world) << '\n';
        world.drain(30s);
      } else {
        std::cout << measure(world, std::chrono::seconds(options.seconds), options.root_apart) << '\n';
      }
    } catch (const Violation& violation) {
      world.trace_state();
      std::cout << "seed " << seed << " at " << milliseconds(world.now().time_since_epoch())
                << " ms: violation: " << violation.what() << '\n';
      return 1;
    }
    records += world.oracle.records();
  }
  for (const auto& [drill, times] : worst) {
    std::cout << name_of(drill) << ": worst named_ms " << milliseconds(times.named) << " flowing_ms "
              << milliseconds(times.flowing) << '\n';
  }
  if (options.mode != "measure" && options.mode != "steps")
    std::cout << "every promise held; " << records << " records\n";
  return 0;
}

void add_duration(CLI::App& app, const std::string& name, auto& duration, const std::string& help) {
  app.add_option_function<std::uint32_t>(
      name, [&duration](std::uint32_t count) { duration = Duration(count); }, help);
}

}  // namespace
}  // namespace gracetree::sim

int main(int argc, char** argv) {
  using namespace gracetree::sim;
  Options options;
  Setup& setup = options.setup;
  CLI::App app("Simulates a cluster that runs the real protocol code");
  app.add_option("mode", options.mode)
      ->required()
      ->check(CLI::IsMember({"chaos", "drills", "setbacks", "day", "blackout", "measure", "steps",
                             "slowdowns", "growth", "age", "upgrade"}));
  app.add_flag_callback(
      "--fleet", [&setup] { setup = modelled_fleet(997); },
      "Start from the model of 1,000 one-core machines");
  app.add_flag_callback(
      "--loaded", [&setup] { setup = loaded_fleet(107); },
      "Start from the model of 110 one-core machines that charges for each record");
  app.add_flag_callback(
      "--shared", [&setup] { setup = shared_fleet(107); },
      "The same at 50,000 records a second, reclaimed by host");
  app.add_flag_callback(
      "--worldwide", [&setup] { setup = distant_fleet(10'000); },
      "Start from 10,000 such machines in 30 sites, up to 250 ms apart, at 5,000 records a second");
  app.add_option("--stolen", options.tenants.usual_share, "For slowdowns: the share that every host loses")
      ->check(CLI::Range(0.0, 0.9));
  add_duration(app, "--stolen-slice-us", options.tenants.usual_slice, "The mean length of such a loss");
  add_duration(app, "--victim-for-us", options.tenants.victim_for, "How long a victim loses 40 to 70%");
  add_duration(app, "--victim-every-us", options.tenants.victim_every, "");
  app.add_option("--victim-threads", options.tenants.threads, "How many share the time that it has left");
  app.add_option("--newcomers", options.newcomers, "For growth: how many of the hosts");
  app.add_option("--rates", options.rates, "For steps: the records a second of each")->delimiter(',');
  std::vector<std::string> drills(static_cast<std::size_t>(Drill::kCount));
  for (std::size_t index = 0; index < drills.size(); ++index)
    drills[index] = name_of(static_cast<Drill>(index));
  app.add_option("--drills", options.drills, "For drills: only these")
      ->delimiter(',')
      ->check(CLI::IsMember(drills));
  app.add_option("--clients", options.clients, "For age: how many come and go");
  app.add_option("--seed", setup.seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds");
  app.add_option("--hosts", setup.hosts)->check(CLI::Range(std::size_t{1}, kMaxMembers));
  app.add_option("--seconds", options.seconds, "Simulated time of faults or of measuring")
      ->check(CLI::PositiveNumber);
  app.add_flag("--distant", options.distant, "For chaos: put the coordinators up to 60 ms apart");
  app.add_flag("--trace", setup.trace, "Print faults, moves and alerts");
  CLI::App& tuning = *app.add_option_group("For all but chaos, age and upgrade");
  app.add_option("--sites", setup.sites, "Deal the hosts to this many sites, 20 ms apart");
  tuning.add_option("--writers", setup.writers)->check(CLI::PositiveNumber);
  tuning.add_flag("--writers-near-root", setup.writers_near_root);
  tuning.add_option("--relays", setup.relays, "Hosts kept for relaying");
  add_duration(tuning, "--wake-delay-us", setup.wake_delay,
               "The longest wait of a busy host's agent for its core");
  tuning.add_option("--rate", setup.records_per_second, "Records a second");
  tuning.add_option("--handler-share", setup.handler_share);
  tuning.add_option("--synchronize-chance", setup.synchronize_chance);
  tuning.add_option("--loss", setup.weather.loss, "Share of frames");
  tuning
      .add_option_function<std::uint32_t>(
          "--fanout",
          [&setup](std::uint32_t count) {
            setup.config.adopt({{"fanout", count}});
          },
          "0 is an agent's default tree")
      ->check(CLI::Range(2, 4096) | CLI::Range(0, 0));
  tuning.add_option("--direct-writers", setup.config.direct_writers);
  tuning.add_option("--batch-bytes", setup.config.batch_bytes);
  tuning.add_option("--root-fanout", setup.config.root_fanout);
  tuning.add_flag("--store-shares-core", setup.store_shares_core, "Coordinators have one core");
  tuning.add_option_function<std::uint32_t>(
      "--record-cost-ns",
      [&setup](std::uint32_t count) { setup.record_cost = std::chrono::nanoseconds(count); },
      "CPU time to apply a record");
  tuning.add_option("--update-bytes", setup.update_bytes);
  tuning.add_option("--early-checkpoint-bytes", setup.config.early_checkpoint_bytes);
  add_duration(tuning, "--restore-us", setup.restore_time, "To fetch a checkpoint");
  tuning.add_option("--max-waves", setup.config.max_waves)->check(CLI::PositiveNumber);
  add_duration(tuning, "--batch-interval-us", setup.config.batch_interval, "");
  add_duration(tuning, "--max-batch-delay-us", setup.config.max_batch_delay, "");
  add_duration(tuning, "--submit-interval-us", setup.config.submit_interval, "");
  add_duration(tuning, "--writer-period-us", setup.writer_period, "");
  add_duration(tuning, "--latency-us", setup.weather.latency, "One way");
  add_duration(tuning, "--farthest-site-us", setup.weather.farthest_site,
               "Spread the sites over a map this wide, one way");
  tuning
      .add_option_function<std::vector<std::uint32_t>>(
          "--coordinators-apart-us",
          [&setup](const auto& counts) {
            setup.weather.coordinators_apart = std::vector<Duration>(counts.begin(), counts.end());
          },
          "How far the later ones are from the first, one way")
      ->delimiter(',');
  tuning.add_flag("--handshakes", setup.weather.handshakes, "A new link first takes two round trips");
  tuning.add_flag("--root-apart", options.root_apart, "For measure: move the store's leader off the root");
  add_duration(tuning, "--jitter-us", setup.weather.jitter, "");
  add_duration(tuning, "--commit-us", setup.commit_time, "");
  add_duration(tuning, "--grace-period-us", setup.grace_period, "The longest local one");
  add_duration(tuning, "--frame-cost-us", setup.frame_cost, "CPU time to send or receive a frame");
  add_duration(tuning, "--kilobyte-cost-us", setup.kilobyte_cost, "And for each 1,000 bytes of it");
  CLI11_PARSE(app, argc, argv);
  if (setup.config.fanout_grows) setup.config.fanout = shape_for(setup.hosts).fanout;
  return run(options);
}
