// Trackers with a planted bug, to show that the checks catch it.
#include <deque>

#include "harness/runner/native_tracker.hpp"

namespace gracetree::workload {
namespace {

// `broken` is off by one: it frees a version after the grace period that began before its retirement.
class EarlyThread final : public InlinedThread<EarlyThread, NativeThread> {
 public:
  EarlyThread(const Worker& worker, const Tracker::Identity& identity)
      : InlinedThread(worker, identity), worker_(worker) {}

  void retire(const Retired& retired) override {
    const Ticket right = worker_.domain().start_grace_period();
    retired_.emplace_back(Ticket{right.number() - 1}, retired);
    collect();
  }

  std::size_t collect() override {
    for (; !retired_.empty() && worker_.domain().poll(retired_.front().first); retired_.pop_front()) {
      worker_.free(retired_.front().second);
    }
    return retired_.size();
  }
  void drain() override {
    while (collect() > 0) spin_hint();
  }

 private:
  const Worker& worker_;
  std::deque<std::pair<Ticket, Retired>> retired_;
};

// `broken-one` is right for all but the first processor to become busy, which it takes to be idle.
class SkippedThread final : public InlinedThread<SkippedThread, NativeThread> {
 public:
  SkippedThread(const Worker& worker, const Tracker::Identity& identity)
      : InlinedThread(worker, identity), one_skipped_(worker.board().control().one_skipped) {}

  void busy() override {
    skipped_ = skipped_ || (!one_skipped_ && !one_skipped_.exchange(true));
    if (!skipped_) InlinedThread::busy();
  }
  void end_section() override {
    if (!skipped_) InlinedThread::end_section();
  }

 private:
  std::atomic<bool>& one_skipped_;
  bool skipped_ = false;
};

class SoundThread final : public InlinedThread<SoundThread, NativeThread> {
  using InlinedThread::InlinedThread;
};

const TrackerRegistration kBrokenHalves({"broken-halves",
                                         {.native = true, .frees_in_domain = true, .splits_changes = true},
                                         NativeTracker<SoundThread>::make});
const TrackerRegistration kBroken({"broken",
                                   {.interrupts = true, .native = true},
                                   NativeTracker<EarlyThread>::make});
const TrackerRegistration kBrokenOne({"broken-one",
                                      {.interrupts = true, .native = true, .frees_in_domain = true},
                                      NativeTracker<SkippedThread>::make});

}  // namespace
}  // namespace gracetree::workload
