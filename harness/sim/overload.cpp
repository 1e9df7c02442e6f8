#include "harness/sim/overload.hpp"

#include <numeric>
#include <ostream>

#include "harness/sim/machine.hpp"
#include "harness/sim/measure.hpp"

namespace gracetree::sim {

Setup loaded_fleet(std::uint32_t hosts) {
  return {.hosts = hosts,
          .writers = std::min(hosts, 8U),
          .records_per_second = 1000,
          .writer_period = 2ms,
          .update_bytes = 20,
          .handler_share = 0,
          .synchronize_chance = 0,
          .config = {.fanout = shape_for(hosts).fanout, .fanout_grows = true},
          .weather = {.latency = 400us, .jitter = 1000us},
          .grace_period = 2ms,
          .commit_time = 2ms,
          .frame_cost = 40us,
          .kilobyte_cost = 5us,
          .record_cost = 250ns,
          .commit_cost = 1200us,
          .store_kilobyte_cost = 30us,
          .speed_spread = 2,
          .wake_delay = 700us};
}

Step run_step(World& world, double records_per_second, Duration span) {
  world.setup.records_per_second = records_per_second;
  world.retire_to_free.clear();
  world.alerts.clear();
  for (Address address = 0; address < world.size(); ++address) {
    world.machine(address).request_bytes_received = 0;
    world.machine(address).writer().tally = {};
  }
  const LogPoint before = world.oracle.head();
  world.run_for(span);

  const double seconds = std::chrono::duration<double>(span).count();
  Step step{.offered_per_second = records_per_second, .alerts = world.alerts.size()};
  std::uint64_t accepted = 0;
  std::uint64_t fewest = ~std::uint64_t{0};
  std::uint64_t received = 0;
  for (Address address = 0; address < world.size(); ++address) {
    Machine& machine = world.machine(address);
    if (machine.is_coordinator()) received += machine.request_bytes_received;
    if (!machine.writes()) continue;
    const Writer::Tally& tally = machine.writer().tally;
    accepted += tally.accepted;
    fewest = std::min(fewest, tally.accepted);
    step.refused += tally.refused;
    step.slowest_answer = std::max(step.slowest_answer, tally.slowest_answer);
  }
  const auto ratio = [](std::uint64_t a, std::uint64_t b) {
    return static_cast<double>(a) / static_cast<double>(std::max<std::uint64_t>(b, 1));
  };
  step.accepted_per_second = static_cast<double>(accepted) / seconds;
  step.least_share = ratio(fewest * world.setup.writers, accepted);
  step.root_bytes_per_byte = ratio(received, world.oracle.head().offset - before.offset);
  step.batches_per_second = static_cast<double>(world.oracle.head().batches - before.batches) / seconds;
  if (Machine* root = world.root()) step.epoch = root->cluster_status().epoch.value;
  std::vector<Duration>& samples = world.retire_to_free;
  std::sort(samples.begin(), samples.end());
  step.p50 = samples.empty() ? span : samples[samples.size() / 2];
  step.p99 = samples.empty() ? span : samples[samples.size() * 99 / 100];
  return step;
}

Growth run_growth(World& world, std::uint32_t newcomers, Duration span) {
  const Setup& setup = world.setup;
  expect(newcomers + setup.writers <= setup.hosts, "a writer cannot be a newcomer");
  std::vector<std::uint32_t> indexes(newcomers);
  std::iota(indexes.begin(), indexes.end(), setup.hosts - newcomers);
  const auto has_left = [&](std::uint32_t index) { return world.host(index).state() == HostState::kLeft; };
  for (const std::uint32_t index : indexes) world.host(index).leave();
  expect(world.run_until([&] { return std::ranges::all_of(indexes, has_left); }, 30s),
         "a host could not leave");
  for (const std::uint32_t index : indexes) world.host(index).crash();
  world.run_for(3s);

  Growth growth{.before = run_step(world, setup.records_per_second, span)};
  for (const std::uint32_t index : indexes)
    world.events.after(world.events.between(0s, 2s), [&world, index] { world.host(index).boot_stranger(); });
  growth.during = run_step(world, setup.records_per_second, span);
  expect(world.all_joined(), "late: a newcomer had not joined by the end of its step");
  growth.after = run_step(world, setup.records_per_second, span);
  return growth;
}

std::ostream& operator<<(std::ostream& out, const Step& step) {
  out.precision(7);
  return out << "offered_per_s " << step.offered_per_second << " accepted_per_s " << step.accepted_per_second
             << " least_share " << step.least_share << " refused " << step.refused << " p50_ms "
             << milliseconds(step.p50) << " p99_ms " << milliseconds(step.p99) << " slowest_answer_ms "
             << milliseconds(step.slowest_answer) << " root_bytes_per_byte " << step.root_bytes_per_byte
             << " batches_per_s " << step.batches_per_second << " epoch " << step.epoch << " alerts "
             << step.alerts;
}

}  // namespace gracetree::sim
