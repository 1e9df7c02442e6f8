#include "cluster/protocol/coordinator/trimmer.hpp"

namespace gracetree::protocol {
namespace {

/// Files that only a straggler needs may come to this many times the newest checkpoint.
constexpr std::uint64_t kOutdatedFilesFactor = 2;

std::uint64_t newest_batches(const StoredFiles& checkpointer) {
  std::uint64_t newest = 0;
  for (const CheckpointFile& each : checkpointer.checkpoints) newest = std::max(newest, each.point.batches);
  return newest;
}

}  // namespace

std::optional<Publish> Trimmer::next_publish() const {
  // Until a host has named the application, the checkpointers may be running another, and their files be
  // empty.
  if (!root_.ledger.application()) return std::nullopt;
  std::vector<const StoredFiles*> checkpointers = root_.stored_files();
  std::optional<Publish> best;
  for (const StoredFiles* checkpointer : checkpointers) {
    for (const CheckpointFile& checkpoint : checkpointer->checkpoints) {
      const LogPoint& point = checkpoint.point;
      if (best && point.batches <= best->checkpoint.point.batches) continue;
      if (root_.log.reaches(point.batches) && root_.log.point(point.batches) != point) continue;
      const auto copies =
          std::count_if(checkpointers.begin(), checkpointers.end(), [&](const StoredFiles* each) {
            return std::count(each->checkpoints.begin(), each->checkpoints.end(), checkpoint) > 0;
          });
      if (std::cmp_greater_equal(copies, root_.copies_needed()) && root_.ledger.accepts(Publish{checkpoint}))
        best = Publish{checkpoint};
    }
  }
  return best;
}

// A load adds little to the log, but its file is pinned until the log is trimmed.
bool Trimmer::is_pressed() const {
  if (root_.ledger.load().log > root_.config.log_limit / 4 * 3) return true;
  const FileLedger& files = root_.ledger.files();
  if (files.checkpoints().empty()) return false;
  const CheckpointFile& newest = files.checkpoints().back();
  std::uint64_t outdated = 0;
  for (const auto& [position, file] : files.switches()) {
    if (position <= newest.point.position) outdated += file.bytes;
  }
  return outdated > std::max(kOutdatedFilesFactor * newest.file.bytes, root_.config.checkpoint_bytes);
}

std::optional<Trim> Trimmer::next_trim(Position complete, std::uint64_t awaited_after) const {
  const Ledger& ledger = root_.ledger;
  // While there is room, the log also waits for every checkpointer's copy, and for hosts that are catching
  // up.
  const bool pressed = is_pressed();
  std::uint64_t received = pressed ? ledger.point().batches : awaited_after;
  for (const Child& child : root_.children.all()) {
    if (pressed) break;
    received = std::min(received, child.report.batches);
    if (root_.is_checkpointer(child))
      received = std::min(received, newest_batches(child.report.stored_files));
  }
  const std::vector<const StoredFiles*> checkpointers = root_.stored_files();
  const auto is_covered = [&](const LogPoint& point) {
    const auto covers = [&](const StoredFiles* each) { return newest_batches(*each) >= point.batches; };
    return std::cmp_greater_equal(std::ranges::count_if(checkpointers, covers), root_.copies_needed());
  };
  const std::uint64_t budget = pressed ? 0 : root_.config.checkpoint_bytes;
  const auto is_passed = [&](const LogPoint& point) {
    return point.position <= complete ||
           (point.position <= ledger.reclaimed_by_host() && point.offset + budget <= ledger.point().offset);
  };
  std::optional<Trim> best;
  for (const auto& [point, file] : ledger.files().checkpoints()) {
    if (is_passed(point) && point.batches <= received && is_covered(point) && ledger.accepts(Trim{point}))
      best = Trim{point};
  }
  return best;
}

}  // namespace gracetree::protocol
