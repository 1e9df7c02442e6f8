// Puts a Scheme behind the runner's seam, with the reader modes of `--readers`.
#pragma once

#include <sched.h>

#include <optional>
#include <random>

#include "harness/runner/machine_limits.hpp"
#include "harness/runner/tracker.hpp"
#include "host/os/os.hpp"
#include "peers/scheme.hpp"

namespace gracetree::peers {

// Says when a reader has had its turn on the core. It reads the clock only about every 20 microseconds.
class TurnTimer {
 public:
  explicit TurnTimer(std::uint32_t seed) : random_(seed + 1) {}

  void arrive() {
    looked_ = workload::Clock::now();
    ends_ = looked_ + std::chrono::microseconds(100 + random_() % 100);
    countdown_ = stride_;
  }
  void depart() {}
  bool due() {
    if (--countdown_ != 0) [[likely]]
      return false;
    const workload::Time now = workload::Clock::now();
    const bool soon = now - std::exchange(looked_, now) < std::chrono::microseconds(20);
    countdown_ = stride_ = soon ? stride_ + stride_ / 4 + 1 : stride_ - stride_ / 4;
    return now >= ends_;
  }
  void pause() {
    sched_yield();
    arrive();
  }

 private:
  std::uint32_t countdown_ = 1;
  std::uint32_t stride_ = 1;
  workload::Time looked_{};
  workload::Time ends_{};
  std::minstd_rand random_;
};

// How a thread shares its core. It goes offline for pause() whenever due() after a section.
struct NeverYields {
  void arrive() {}
  void depart() {}
  static bool due() { return false; }
  void pause() {}
};

template <class Scheme, class Turns>
class PeerThread final : public workload::InlinedThread<PeerThread<Scheme, Turns>> {
 public:
  template <class... Arguments>
  explicit PeerThread(Scheme& scheme, const Arguments&... for_turns)
      : scheme_(scheme), reader_(scheme), turns_(for_turns...) {}

  void busy() override {
    online_now();
    turns_.arrive();
  }
  void idle() override {
    offline_now();
    turns_.depart();
  }
  void begin_section() override { reader_.enter(); }
  void prefetch_safe_point() const requires requires(const typename Scheme::Reader reader) {
    reader.prefetch_safe_point();
  }
  { reader_.prefetch_safe_point(); }
  void end_section() override {
    reader_.leave();
    if (turns_.due()) [[unlikely]] {
      offline_now();
      const workload::Time before = workload::Clock::now();
      turns_.pause();
      held_ += workload::Clock::now() - before;
      online_now();
    }
  }

  void retire(const workload::Retired& retired) override {
    if (!retirer_) retirer_.emplace(scheme_);
    retirer_->retire({retired.block, retired.note});
  }
  std::size_t collect() override { return retirer_ ? retirer_->collect() : 0; }
  void drain() override { retirer_.reset(); }
  workload::Duration take_slow_path_time() override { return slow_paths_.take(); }
  workload::Duration time_held() const override { return held_; }

 private:
  void online_now() {
    slow_paths_.run([&] { reader_.online(); });
  }
  void offline_now() {
    slow_paths_.run([&] { reader_.offline(); });
  }

  Scheme& scheme_;
  typename Scheme::Reader reader_;
  Turns turns_;
  workload::SampledTimer slow_paths_;
  workload::Duration held_{};
  std::optional<typename Scheme::Retirer> retirer_;
};

template <class Scheme>
class PeerTracker : public workload::Tracker {
 public:
  explicit PeerTracker(const workload::Worker& worker)
      : mode_(worker.plan().reader_mode),
        scheme_(Setup{
            .max_threads = worker.plan().processors + worker.plan().writers,
            .reclaim =
                [&worker](const Retired& retired) {
                  worker.free({retired.block, retired.note});
                },
            .on_thread_start = [&worker] { workload::run_on(worker.plan().housekeeper_cores.get()); }}) {}

  std::unique_ptr<workload::TrackedThread> attach(const Identity& identity) override {
    if (identity.role == Role::kWriter || mode_ == workload::ReaderMode::kPlain) {
      return std::make_unique<PeerThread<Scheme, NeverYields>>(scheme_);
    }
    if (mode_ == workload::ReaderMode::kTuned) host::request_long_slice(std::chrono::milliseconds(100));
    return std::make_unique<PeerThread<Scheme, TurnTimer>>(scheme_, identity.index);
  }
  void synchronize() override { scheme_.synchronize(); }

 protected:
  Scheme& scheme() { return scheme_; }
  workload::ReaderMode mode() const { return mode_; }

 private:
  workload::ReaderMode mode_;
  Scheme scheme_;
};

template <class Scheme, template <class> class Adapter = PeerTracker>
workload::TrackerType peer(std::string name) {
  return {std::move(name), {.one_process = true, .knows_only_threads = requires {Scheme::kKnowsOnlyThreads;
}
}  // namespace gracetree::peers
, [](const workload::Worker& worker) { return std::make_unique<Adapter<Scheme>>(worker); }
}
;
}

}  // namespace gracetree::peers
