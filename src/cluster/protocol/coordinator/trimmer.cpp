#include "cluster/protocol/coordinator/trimmer.hpp"

namespace gracetree::protocol {

std::optional<Publish> Trimmer::next_publish() const {
  // Until a host has named the application, the keepers may be running another, and their files be empty.
  if (!root_.ledger.application()) return std::nullopt;
  std::vector<const Holdings*> keepers = root_.holdings();
  std::optional<Publish> best;
  for (const Holdings* keeper : keepers) {
    for (const CheckpointFile& checkpoint : keeper->checkpoints) {
      const LogPoint& point = checkpoint.point;
      if (best && point.batches <= best->checkpoint.point.batches) continue;
      if (root_.log.reaches(point.batches) && root_.log.point(point.batches) != point) continue;
      const auto copies = std::count_if(keepers.begin(), keepers.end(), [&](const Holdings* each) {
        return std::count(each->checkpoints.begin(), each->checkpoints.end(), checkpoint) > 0;
      });
      if (std::cmp_greater_equal(copies, root_.copies_needed()) && root_.ledger.accepts(Publish{checkpoint}))
        best = Publish{checkpoint};
    }
  }
  return best;
}

std::optional<Trim> Trimmer::next_trim(Position complete, std::uint64_t awaited_after) const {
  const Ledger& ledger = root_.ledger;
  // While there is room, the log also waits for every keeper's copy, and for hosts that are catching up.
  const bool pressed = ledger.load().log > root_.config.log_limit / 4 * 3;
  std::uint64_t received = pressed ? ledger.point().batches : awaited_after;
  for (const Child& child : root_.children.all()) {
    if (pressed) break;
    received = std::min(received, child.report.batches);
    std::uint64_t held = 0;
    for (const CheckpointFile& each : child.report.holdings.checkpoints)
      held = std::max(held, each.point.batches);
    if (root_.is_keeper(child)) received = std::min(received, held);
  }
  std::optional<Trim> best;
  for (const auto& [point, file] : ledger.files().checkpoints()) {
    if (point.position <= complete && point.batches <= received && ledger.accepts(Trim{point}))
      best = Trim{point};
  }
  return best;
}

}  // namespace gracetree::protocol
