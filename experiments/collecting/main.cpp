// Who should run a writer's frees? One writer replaces 50,000 times a second beside busy readers, and
// either polls for its frees, runs them at its next call, or leaves them all to a housekeeper.
// See journal/who-frees.md.
#include <algorithm>
#include <cstdio>
#include <thread>

#include "gracetree/gracetree.hpp"
#include "host/os/os.hpp"

namespace gracetree::experiment {
namespace {

using namespace std::chrono_literals;
using host::now;

enum class Collector { polling, next_call, housekeeper };

constexpr std::size_t kReplacements = 50'000;
constexpr host::Duration kPeriod = 20us;

std::uint64_t stamp() { return static_cast<std::uint64_t>(now().time_since_epoch().count()); }

void measure(const char* name, Collector collector) {
  std::vector<std::uint64_t> waits(kReplacements);
  const Domain domain =
      Domain::anonymous({.on_free = [&](const Free& free) { waits[free.note[1]] = stamp() - free.note[0]; }});
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  if (writer.replace(slot, writer.allocate(256)) != Status::ok) host::die("cannot fill the slot");
  std::vector<std::jthread> readers(host::allowed_cores().size() * 3 / 4);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&](const std::stop_token& stop) {
      Processor self(domain, "reader");
      for (self.busy(); !stop.stop_requested(); self.quiescent()) {
        for (const auto end = now() + 2us; now() < end;) {
        }
      }
    });
  }
  const host::Instant begin = now() + 500ms;
  host::Duration in_tracker{};
  for (std::size_t i = 0; i < kReplacements; ++i) {
    const host::Instant due = begin + static_cast<long>(i) * kPeriod;
    while (now() < due) host::relax();
    const host::Instant start = now();
    if (writer.replace(slot, writer.allocate(256), {.disposal = {.note = {stamp(), i}}}) != Status::ok)
      host::die("refused");
    if (collector == Collector::housekeeper) writer.offline();  // lets go of the queue
    while (collector == Collector::polling && writer.collect() != 0 && now() < due + kPeriod) host::relax();
    in_tracker += now() - start;
  }
  writer.barrier();
  const host::Duration elapsed = static_cast<long>(kReplacements) * kPeriod;
  std::sort(waits.begin(), waits.end());
  std::printf("%s: p50 %.1f us, p99 %.0f us, writer %.2f cores, housekeepers %.2f cores\n", name,
              static_cast<double>(waits[kReplacements / 2]) / 1e3,
              static_cast<double>(waits[kReplacements * 99 / 100]) / 1e3, 1.0 * in_tracker / elapsed,
              1.0 * domain.counters().housekeeper_cpu / elapsed);
}

}  // namespace
}  // namespace gracetree::experiment

int main() {
  using namespace gracetree::experiment;
  measure("writer polls", Collector::polling);
  measure("writer's next call", Collector::next_call);
  measure("housekeeper", Collector::housekeeper);
}
