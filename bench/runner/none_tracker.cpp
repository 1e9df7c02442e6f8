// The tracker `none`: readers do nothing, and old versions stay until the run has ended. A run that retires
// more than table.retired_limit reuses the oldest, with nothing to say that this is safe.
#include <deque>

#include "harness/runner/tracker.hpp"

namespace gracetree::workload {
namespace {

class UnsynchronisedThread final : public InlinedThread<UnsynchronisedThread> {
 public:
  explicit UnsynchronisedThread(const Worker& worker) : worker_(worker) {}

  void busy() override {}
  void idle() override {}
  void begin_section() override {}
  void end_section() override {}

  void retire(const Retired& retired) override { retired_.push_back(retired.block); }

  std::size_t collect() override {
    const auto nearly_full = static_cast<std::int64_t>(worker_.plan().retired_limit / 10 * 9);
    while (!retired_.empty() && worker_.board().control().retired_bytes > nearly_full) free_oldest();
    return 0;
  }
  void drain() override {
    while (!retired_.empty()) free_oldest();
  }

 private:
  void free_oldest() {
    worker_.free({.block = retired_.front()});
    retired_.pop_front();
  }

  const Worker& worker_;
  std::deque<Ref> retired_;
};

class NoTracker final : public Tracker {
 public:
  explicit NoTracker(const Worker& worker) : worker_(worker) {}

  std::unique_ptr<TrackedThread> attach(const Identity&) override {
    return std::make_unique<UnsynchronisedThread>(worker_);
  }
  void synchronize() override {}

 private:
  const Worker& worker_;
};

const TrackerRegistration kNone({"none", {.interrupts = true}, [](const Worker& worker) {
                                   return std::make_unique<NoTracker>(worker);
                                 }});

}  // namespace
}  // namespace gracetree::workload
