#include "cluster/protocol/coordinator/replay.hpp"

#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::size_t kSliceBytes = 64 << 10;

}  // namespace

void Replay::start(const Ledger* recent) {
  page_.clear();
  if (recent != nullptr && (!progress_ || recent->point().batches > progress_->ledger.point().batches))
    progress_.emplace(Result{*recent, {recent->point(), config_.cache_bytes, LogCache::Storage::kPacked}});
  const Head& head = store_.head();
  const std::uint64_t done = progress_ ? progress_->ledger.point().batches : 0;
  if (done < head.saved || done > head.point.batches) forget();
  resumed_ = progress_.has_value();
}

void Replay::receive(const std::vector<Frame>& values) {
  if (progress_) {
    require(!values.empty(), "a batch is missing");
    page_.assign(values.begin(), values.end());
    return;
  }
  Ledger ledger = values.empty() ? Ledger{} : decode_stored<Ledger>(*values.front());
  require(ledger.point().batches == store_.head().saved, "its ledger is missing");
  const LogCache log(ledger.point(), config_.cache_bytes, LogCache::Storage::kPacked);
  progress_.emplace(Result{std::move(ledger), log});
}

std::optional<Replay::Result> Replay::poll(PollClock& clock) {
  if (store_.reading()) return std::nullopt;
  if (!progress_) {
    store_.read_ledger(clock.now());
    return std::nullopt;
  }
  Ledger& ledger = progress_->ledger;
  const LogPoint& end = store_.head().point;
  bool sound = true;
  for (std::size_t bytes = 0; sound && !page_.empty() && bytes < kSliceBytes; page_.pop_front()) {
    const std::shared_ptr<const Batch> batch = open_batch(page_.front());
    bytes += batch->frame->size();
    sound = batch->previous == ledger.point();
    if (!sound) continue;
    ledger.apply(*batch);
    progress_->log.append(*batch);
  }
  if (ledger.point() == end) return std::exchange(progress_, std::nullopt);
  if (!sound || ledger.point().batches >= end.batches) {
    require(resumed_, "a batch is missing or damaged");
    forget();
    start(nullptr);
  } else if (page_.empty()) {
    store_.read_batches(ledger.point().batches, clock.now());
    return std::nullopt;
  }
  clock.wake_by(clock.now() + Duration(1));
  return std::nullopt;
}

}  // namespace gracetree::protocol
