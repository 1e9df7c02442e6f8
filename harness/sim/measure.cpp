#include "harness/sim/measure.hpp"

#include <numeric>
#include <ostream>

#include "harness/sim/machine.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

Duration mean_of(const std::vector<Duration>& times) {
  return std::accumulate(times.begin(), times.end(), Duration(0)) / std::ssize(times);
}

/// For each writer, in order.
std::vector<Duration> least_times(World& world) {
  expect(world.root() != nullptr, "stuck: there is no root");
  const Address root = world.root()->address();
  const auto round_trip = [&](Address to) {
    return 2 * (world.distance(root, to) + world.setup.weather.latency);
  };
  Duration wave{};
  for (std::uint32_t host = 0; host < world.setup.hosts; ++host)
    wave = std::max(wave, round_trip(world.host(host).address()));
  std::vector<Duration> times(world.setup.writers,
                              world.store_trip(root, root) + 2 * world.setup.weather.latency + wave);
  for (std::uint32_t writer = 0; writer < world.setup.writers; ++writer)
    times[writer] += round_trip(world.host(writer).address());
  std::ranges::sort(times);
  return times;
}

}  // namespace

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

Measurement measure(World& world, Duration span, bool root_apart) {
  Measurement result;
  world.start();
  result.joined = world.now().time_since_epoch();
  if (root_apart && world.store().leader() == world.root()->address()) world.store().move_leader();
  world.run_for(world.setup.sites == 0 ? span : std::max(span, kSeatingTime));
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
  const std::vector<Duration> least = least_times(world);
  result.least_p50 = least[least.size() / 2];
  result.least_p99 = least[least.size() * 99 / 100];
  result.mean = mean_of(samples);
  result.least_mean = mean_of(least);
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

Blackout black_out(World& world) {
  const std::uint64_t full = world.setup.config.early_checkpoint_bytes * 9 / 10;
  const auto due = [&] {
    const ClusterStatus status = world.root()->cluster_status();
    return status.trimmed_through != Position{} && status.log_bytes >= full;
  };
  expect(world.run_until(due, 120s), "stuck: the log was never trimmed");
  Blackout result{.log_bytes = world.root()->cluster_status().log_bytes};
  for (Address address = 0; address < world.size(); ++address) world.machine(address).crash();
  world.run_for(1s);
  for (Address address = 0; address < world.size(); ++address) {
    world.machine(address).bytes_sent = 0;
    world.events.after(world.events.between(0ms, 100ms),
                       [&world, address] { world.machine(address).boot(Disk::kKept); });
  }
  expect(world.run_until([&] { return world.root() != nullptr; }, 10s), "stuck: there was never a root");
  const Time rooted_at = world.now();
  const Position head = world.oracle.head().position;
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
    const Machine& host = world.host(index);
    const auto frees = [&] {
      return host.state() == HostState::kMember && host.host_status().freed_through > head;
    };
    expect(world.run_until(frees, 60s), "stuck: a host never freed again");
  }
  result.freeing = world.now() - rooted_at;
  for (Address address = 0; address < world.size(); ++address)
    result.most_bytes_sent = std::max(result.most_bytes_sent, world.machine(address).bytes_sent);
  return result;
}

double milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

std::ostream& operator<<(std::ostream& out, const Blackout& blackout) {
  return out << "freeing_ms " << milliseconds(blackout.freeing) << " log_bytes " << blackout.log_bytes
             << " most_bytes_sent " << blackout.most_bytes_sent;
}

std::ostream& operator<<(std::ostream& out, const Measurement& measurement) {
  return out << "joined_ms " << milliseconds(measurement.joined) << " p50_ms "
             << milliseconds(measurement.p50) << " p99_ms " << milliseconds(measurement.p99)
             << " least_p50_ms " << milliseconds(measurement.least_p50) << " least_p99_ms "
             << milliseconds(measurement.least_p99) << " freed_per_s " << measurement.freed_per_second
             << " batches_per_s " << measurement.batches_per_second << " busiest_frames_per_batch "
             << measurement.busiest_frames_per_batch << " alerts " << measurement.alerts << " mean_ms "
             << milliseconds(measurement.mean) << " least_mean_ms " << milliseconds(measurement.least_mean);
}

}  // namespace gracetree::sim
