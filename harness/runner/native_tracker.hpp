// The domain's own tracker behind the runner's seam.
#pragma once

#include "harness/runner/tracker.hpp"
#include "host/os/os.hpp"

namespace gracetree::workload {

class NativeThread : public TrackedThread {
 public:
  NativeThread(const Worker& worker, const Tracker::Identity& identity)
      : processor_(worker.domain(), identity.name) {}

  void busy() override {
    timed([&] { processor_.busy(); });
  }
  void idle() override {
    timed([&] { processor_.idle(); });
  }
  void offline() override { processor_.offline(); }
  void online() override { processor_.idle(); }

  void begin_section() override {}
  void prefetch_safe_point() const { processor_.prefetch_safe_point(); }
  void end_section() override {
    if (processor_.safe_point_due()) [[unlikely]]
      timed([&] { processor_.quiescent(); });
  }
  void enter() override { processor_.lock(); }
  void leave() override { processor_.unlock(); }
  void interrupt(const std::function<void()>& body) override {
    const Interrupt trampoline(processor_);
    body();
  }

  void retire(const Retired&) override {}
  std::size_t collect() override { return processor_.collect(); }
  // Whatever is left belongs to the domain, which must cope with its owner's exit.
  void drain() override {}

  Duration take_slow_path_time() override { return slow_paths_.take(); }
  Duration time_held() const override { return processor_.time_yielded(); }
  Processor* processor() override { return &processor_; }

 private:
  template <class Step>
  void timed(Step step) {
    slow_paths_.run(step, [&] { return processor_.time_yielded(); });
  }

  Processor processor_;
  SampledTimer slow_paths_;
};

template <class Thread>
class NativeTracker final : public Tracker {
 public:
  explicit NativeTracker(const Worker& worker) : worker_(worker) {}

  static std::unique_ptr<Tracker> make(const Worker& worker) {
    return std::make_unique<NativeTracker>(worker);
  }

  std::unique_ptr<TrackedThread> attach(const Identity& identity) override {
    if (identity.role == Role::kReader && worker_.plan().reader_mode == ReaderMode::kTuned)
      host::request_long_slice({});
    return std::make_unique<Thread>(worker_, identity);
  }
  void synchronize() override { worker_.domain().synchronize(); }

 private:
  const Worker& worker_;
};

}  // namespace gracetree::workload
