#include "protocol/sim/measure.hpp"

#include <ostream>

#include "protocol/sim/machine.hpp"

namespace gracetree::sim {

Setup modelled_fleet(std::uint32_t hosts) {
  return {.hosts = hosts,
          .writers = std::min(hosts, 8U),
          .records_per_second = 800,
          .writer_period = 10ms,
          .update_bytes = 940,
          .handler_share = 0,
          .synchronize_chance = 0,
          .weather = {.latency = 500us, .jitter = 1500us},
          .grace_period = 4ms,
          .commit_time = 6ms,
          .frame_cost = 60us,
          .kilobyte_cost = 20us};
}

Measurement measure(World& world, Duration span) {
  Measurement result;
  world.start();
  result.joined = world.now().time_since_epoch();
  world.run_for(span);
  world.retire_to_free.clear();
  for (Address address = 0; address < world.size(); ++address) world.machine(address).frames = 0;
  const std::uint64_t batches_before = world.oracle.head().batches;
  world.run_for(span);

  const double seconds = std::chrono::duration<double>(span).count();
  const auto batches = static_cast<double>(world.oracle.head().batches - batches_before);
  std::vector<Duration>& samples = world.retire_to_free;
  expect(!samples.empty(), "stuck: nothing was freed");
  std::sort(samples.begin(), samples.end());
  result.p50 = samples[samples.size() / 2];
  result.p99 = samples[samples.size() * 99 / 100];
  result.freed_per_second = static_cast<double>(samples.size()) / seconds;
  result.batches_per_second = batches / seconds;
  for (Address address = 0; address < world.size(); ++address) {
    result.busiest_frames_per_batch = std::max(result.busiest_frames_per_batch,
                                               static_cast<double>(world.machine(address).frames) / batches);
  }
  result.alerts = world.alerts.size();
  world.drain(60s);
  return result;
}

double milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

std::ostream& operator<<(std::ostream& out, const Measurement& measurement) {
  return out << "joined_ms " << milliseconds(measurement.joined) << " p50_ms "
             << milliseconds(measurement.p50) << " p99_ms " << milliseconds(measurement.p99)
             << " freed_per_s " << measurement.freed_per_second << " batches_per_s "
             << measurement.batches_per_second << " busiest_frames_per_batch "
             << measurement.busiest_frames_per_batch << " alerts " << measurement.alerts;
}

}  // namespace gracetree::sim
