#include "harness/fleet/timeline.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ostream>

namespace gracetree::fleet {
namespace {

constexpr double kStepSeconds = std::chrono::duration<double>(kTickPeriod).count();

std::size_t step_of(double time_s) { return static_cast<std::size_t>(std::max(0.0, time_s) / kStepSeconds); }
double time_of(std::size_t step) { return static_cast<double>(step) * kStepSeconds; }
void raise(std::uint64_t& peak, std::uint64_t value) { peak = std::max(peak, value); }

}  // namespace

Timeline::Step& Timeline::at(double time_s) {
  const std::size_t step = step_of(time_s);
  if (step >= steps_.size()) steps_.resize(step + 1);
  return steps_[step];
}

std::span<const Timeline::Step> Timeline::between(double from_s, double until_s) const {
  const std::size_t end = std::min(step_of(until_s) + 1, steps_.size());
  const std::size_t begin = std::min(step_of(from_s), end);
  return std::span(steps_).subspan(begin, end - begin);
}

void Timeline::add(const WriterTick& tick) {
  // A tick is sent just after the step that it describes.
  Step& step = at(tick.at_s - kStepSeconds / 2);
  step.accepted += tick.accepted.size();
  step.refused += tick.refused.size();
  step.freed += tick.freed;
  step.retired_bytes += tick.retired_bytes;
  step.waiting = step.waiting || tick.waiting;
  step.slowest_s = std::max(step.slowest_s, tick.slowest_s);
}

void Timeline::add(const Usage& usage, bool coordinator) {
  Step& step = at(usage.at_s);
  raise(coordinator ? step.coordinator_agent_bytes : step.host_agent_bytes, usage.private_bytes);
  raise(step.etcd_resident_bytes, usage.etcd_resident_bytes);
  raise(step.store_bytes, usage.store_bytes);
  raise(step.disk_bytes, usage.disk_bytes);
}

std::vector<Timeline::Halt> Timeline::halts() const {
  std::vector<Halt> halts;
  for (std::size_t step = 0; step < steps_.size(); ++step) {
    if (!steps_[step].halted()) continue;
    const std::size_t first = step;
    while (step < steps_.size() && steps_[step].freed == 0) ++step;
    // The first free may have come as late as the end of its step.
    halts.push_back({time_of(first), time_of(step + 1)});
  }
  return halts;
}

double Timeline::recovery(double from_s) const {
  double until_s = from_s;
  for (const Halt& halt : halts()) {
    if (halt.from_s <= from_s + 1) until_s = std::max(until_s, halt.until_s);
  }
  return until_s - from_s;
}

double Timeline::longest_halt() const {
  double longest = 0;
  for (const Halt& halt : halts()) longest = std::max(longest, halt.until_s - halt.from_s);
  return longest;
}

double Timeline::slowest(double from_s, double until_s) const {
  double slowest = 0;
  for (const Step& step : between(from_s, until_s)) slowest = std::max(slowest, step.slowest_s);
  return slowest;
}

std::uint64_t Timeline::accepted(double from_s, double until_s) const {
  std::uint64_t sum = 0;
  for (const Step& step : between(from_s, until_s)) sum += step.accepted;
  return sum;
}

std::uint64_t Timeline::peak_retired_bytes(double from_s, double until_s) const {
  std::uint64_t peak = 0;
  for (const Step& step : between(from_s, until_s)) raise(peak, step.retired_bytes);
  return peak;
}

void Timeline::write_csv(std::ostream& out, double start_unix_s) const {
  out << "at_s,unix_s,accepted,refused,freed,slowest_ms,retired_bytes,host_agent_bytes,"
         "coordinator_agent_bytes,etcd_resident_bytes,store_bytes,disk_bytes\n";
  for (std::size_t index = 0; index < steps_.size(); ++index) {
    const Step& step = steps_[index];
    out << fmt::format("{:.1f},{:.2f},{},{},{},{:.1f},{},{},{},{},{},{}\n", time_of(index),
                       start_unix_s + time_of(index), step.accepted, step.refused, step.freed,
                       step.slowest_s * 1e3, step.retired_bytes, step.host_agent_bytes,
                       step.coordinator_agent_bytes, step.etcd_resident_bytes, step.store_bytes,
                       step.disk_bytes);
  }
}

}  // namespace gracetree::fleet
