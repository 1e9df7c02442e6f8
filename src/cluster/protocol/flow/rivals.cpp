#include "cluster/protocol/flow/rivals.hpp"

#include <cmath>

namespace gracetree::protocol {
namespace {

using Seconds = std::chrono::duration<double>;

/// A rate is the work of about this long.
constexpr Seconds kFadeTime{0.05};

}  // namespace

void Rivals::note_batch(const Batch& batch, Time now) {
  for (const Run& run : batch.runs) {
    if (run.session == Session{}) continue;  // Nobody waits for the root's own records.
    if (run.changes() == 0 && run.clients().empty()) note(run.origin.value, 0, now);
    const double work_of_each = static_cast<double>(run.work()) / run.count();
    for (const ClientSpan& span : run.clients())
      note(span.client, work_of_each * static_cast<double>(span.count), now);
  }
}

void Rivals::note(std::uint64_t writer, double work, Time now) {
  if (now - swept_at_ > kMemory / 4) {
    swept_at_ = now;
    std::erase_if(writers_, [now](const auto& each) { return now - each.second.wrote_at >= kMemory; });
  }
  auto& [rate, wrote_at] = writers_[writer];
  if (wrote_at != now) rate *= std::exp(-(now - std::exchange(wrote_at, now)) / kFadeTime);
  rate += work / kFadeTime.count();
}

double Rivals::lightest(std::uint64_t self, double low_enough, Time now) const {
  double least = INFINITY;
  for (const auto& [id, writer] : writers_) {
    if (id != self && now - writer.wrote_at < kMemory) least = std::min(least, writer.rate);
    if (least <= low_enough) break;
  }
  return least;
}

}  // namespace gracetree::protocol
