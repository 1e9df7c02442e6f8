#include "cluster/protocol/coordinator/pipeline.hpp"

namespace gracetree::protocol {
namespace {

/// Each commit costs every coordinator about a millisecond of CPU time.
constexpr Duration kLeastGap = std::chrono::milliseconds(2);
/// Any nearer, and a commit is mostly flushes.
constexpr Duration kLeastDistance = std::chrono::milliseconds(5);
constexpr int kCommitsPerRoundTrip = 16;

/// These change nothing that the root consults when it makes a batch, but for what the ledger itself checks.
bool is_routine(const Control& control) {
  return std::holds_alternative<Trim>(control) || std::holds_alternative<Publish>(control) ||
         std::holds_alternative<Handled>(control);
}

bool may_be_followed(const Batch& batch) {
  return !batch.switches_to && !batch.has_large_run() && std::ranges::all_of(batch.controls, is_routine);
}

}  // namespace

bool Pipeline::has_room(std::uint64_t usual_bytes, PollClock& clock) const {
  if (open_.empty() || is_closed_ || distance_ < kLeastDistance) return false;
  // A store that is slower than distance explains would only be slowed further.
  const Duration explained = 5 * distance_ / 2;
  if (root_.store.write_time() > explained || clock.now() - open_.front().proposed_at > explained)
    return false;
  if (bytes() >= 4 * usual_bytes) return false;
  return clock.due(open_.back().proposed_at + std::max(kLeastGap, distance_ / kCommitsPerRoundTrip));
}

void Pipeline::look_ahead() {
  if (!open_.empty() && proposed_.point() != open_.back().batch->point) proposed_.apply(*open_.back().batch);
}

void Pipeline::propose(Proposal proposal, const Envelope& envelope, Time now) {
  ensure(open_.empty() || proposed_.members_changed_at() == root_.ledger.members_changed_at(),
         "a batch is made only for members that are committed");
  if (!open_.empty() && !std::exchange(has_overlapped_, true)) {
    root_.driver.note("its commits overlap, since a majority of the coordinators answers in " +
                      std::to_string(distance_.count() / 1000) + " ms");
  }
  const std::shared_ptr<const Batch>& batch = open_.emplace_back(std::move(proposal)).batch;
  const bool fits = root_.store.fits_one_write(*batch, envelope.usual_bytes);
  if (fits || !root_.store.writing())
    root_.store.commit(batch, envelope.usual_bytes, proposed_, envelope.losses, envelope.sure, now);
  is_closed_ = !fits || !may_be_followed(*batch);
}

void Pipeline::write(const Envelope& envelope, Time now) {
  ensure(open_.size() <= 1, "only the last batch can be waiting for the store");
  root_.store.commit(open_.empty() ? nullptr : open_.front().batch, envelope.usual_bytes, root_.ledger,
                     envelope.losses, envelope.sure, now);
}

std::optional<Pipeline::Proposal> Pipeline::take_committed() {
  const LogPoint& head = root_.store.head().point;
  if (open_.empty() || open_.front().batch->point.batches > head.batches) return std::nullopt;
  const std::uint64_t ahead = head.batches - open_.front().batch->point.batches;
  ensure(ahead < open_.size() && open_[ahead].batch->point == head,
         "a batch leaves the root only once it is committed");
  if (open_.size() == 1) look_ahead();
  Proposal oldest = std::move(open_.front());
  open_.pop_front();
  return oldest;
}

}  // namespace gracetree::protocol
