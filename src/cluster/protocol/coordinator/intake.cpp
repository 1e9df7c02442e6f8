#include "cluster/protocol/coordinator/intake.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::size_t kMaxQueuedControls = 4 * kMaxMembers;
constexpr std::size_t kMaxControlBytesPerBatch = 1 << 20;

}  // namespace

void Intake::clear(Origin& origin) {
  for (const auto& [first, run] : origin.runs) bytes_ -= run.size();
  origin.runs.clear();
}

void Intake::add(Run&& run) {
  const Member* member = ledger_.find(run.origin);
  if (member == nullptr || run.session != member->identity.session || run.first <= member->accepted) return;
  // When the queue is full, each origin may still add the one run that lets it advance.
  if (bytes_ >= 4 * config_.pending_limit && run.first != member->accepted.next()) return;
  Origin& origin = origins_[run.origin];
  if (origin.session != run.session) clear(origin);
  origin.session = run.session;
  const std::size_t size = run.size();
  const bool expedited = run.expedited;
  const Sequence first = run.first;
  if (!origin.runs.try_emplace(first, std::move(run)).second) return;
  bytes_ += size;
  urgent_ = urgent_ || expedited;
}

void Intake::add(Control control) {
  if (controls_.size() < kMaxQueuedControls && ledger_.accepts(control))
    controls_.push_back(std::move(control));
}

bool Intake::fits(const Load& total, const Run& run) const {
  const Load& load = run.load();
  return (load.retired == 0 || total.retired + load.retired <= config_.retired_limit) &&
         (load.handlers == 0 || total.handlers + load.handlers <= config_.handler_limit) &&
         total.log < config_.log_limit;
}

bool Intake::take_from(Incarnation incarnation, Origin& origin, BatchBody& batch, Load& total,
                       std::uint64_t& size) {
  const Member* member = ledger_.find(incarnation);
  if (member == nullptr || member->identity.session != origin.session) {
    clear(origin);
    return false;
  }
  Sequence expected = member->accepted.next();
  for (; !origin.runs.empty(); origin.runs.erase(origin.runs.begin())) {
    Run& run = origin.runs.begin()->second;
    const bool repeat = run.first < expected;
    if (!repeat && (run.first != expected || size >= config_.batch_bytes || !fits(total, run))) return true;
    bytes_ -= run.size();
    if (repeat) continue;
    expected = run.last().next();
    total += run.load();
    size += run.size();
    batch.runs.push_back(std::move(run));
  }
  return false;
}

void Intake::take_runs(BatchBody& batch) {
  urgent_ = false;
  Load total = ledger_.load();
  std::uint64_t size = 0;
  auto it = origins_.upper_bound(served_first_);
  for (std::size_t left = origins_.size(), all = left; left > 0; --left) {
    if (it == origins_.end()) it = origins_.begin();
    if (left == all) served_first_ = it->first;
    it = take_from(it->first, it->second, batch, total, size) ? std::next(it) : origins_.erase(it);
  }
}

void Intake::take_controls(BatchBody& batch) {
  for (std::size_t size = 0; !controls_.empty() && size < kMaxControlBytesPerBatch; controls_.pop_front()) {
    if (!ledger_.accepts(controls_.front())) continue;
    size += encode(controls_.front()).size();
    batch.controls.push_back(std::move(controls_.front()));
  }
}

}  // namespace gracetree::protocol
