// The thread behind a Compiler.
#include "classifier/forest/compiler.hpp"

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "classifier/threads.hpp"
#include "cluster/protocol/invariant.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::classifier {

using namespace std::chrono_literals;

class Compiler::Impl {
 public:
  explicit Impl(Table table) : table_(std::move(table)), header_(TableAccess::header(table_)) {}
  ~Impl() {
    const host::CancellationHeld held;
    stop_.request_stop();
    if (thread_.joinable()) thread_.join();
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  bool inherited() const { return table_.domain().inherited(); }

  void notify() {
    const bool is_first = !std::exchange(notified_, true);
    if (!(is_first || header_.tail().wants_compiling) || due_.load() || inherited()) return;
    const host::CancellationHeld held;
    const std::lock_guard lock(mutex_);
    due_ = true;
    try {
      if (!running_) {
        if (thread_.joinable()) thread_.join();
        thread_ = host::start_service("gracetree-comp", housekeeping_cores(table_.domain()),
                                      [this] { run(stop_.get_token()); });
        running_ = true;
      }
    } catch (const std::system_error&) {
      due_ = false;  // the next change tries again
    }
    wake_.notify_one();
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr auto kGap = 10ms;
  static constexpr auto kLongestNap = 100ms;     // huge pages cannot wait for the end of a rest
  static constexpr int kRestForLittleGain = 19;  // times the work
  static constexpr auto kLongestRest = 60s;
  static constexpr auto kIdleLife = 10s;           // a process may keep hundreds of tables
  static constexpr unsigned kTriesIfTooLarge = 3;  // other tables' plans may have had the memory

  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (wake_.wait_for(lock, stop, kIdleLife, [this] { return due_.load(); })) {
      const auto nap = std::clamp<Clock::duration>(next_ - Clock::now(), kGap, kLongestNap);
      wake_.wait_for(lock, stop, nap, [] { return false; });
      if (stop.stop_requested()) return;
      const bool is_rested = Clock::now() >= next_;
      due_ = !is_rested;
      lock.unlock();
      header_.tail().huge_pages.reserve_if_due(table_.domain(), table_.totals().bytes);
      const bool failed = is_rested && !compile_and_set_rest(stop);
      lock.lock();
      if (failed) due_ = true;
    }
    running_ = false;
  }

  // A divided forest gains little, and its plan reads the whole table. False if the work must be repeated
  // even though the table stays as it is.
  bool compile_and_set_rest(const std::stop_token& stop) {
    const Clock::time_point start = Clock::now();
    const auto work_before = host::thread_cpu_time();
    const auto [status, is_divided, is_too_large] = compile_once(stop);
    const Clock::duration work(host::thread_cpu_time() - work_before);
    const Clock::time_point end = Clock::now();
    const bool lacks_memory = status == Status::heap_full || status == Status::memory_full;
    rest_ = lacks_memory ? std::min<Clock::duration>(1s + 2 * rest_, kLongestRest) : 2 * (end - start);
    next_ = end + (is_divided || lacks_memory ? std::max(rest_, kRestForLittleGain * work) : rest_);
    times_too_large_ = is_too_large ? times_too_large_ + 1 : 0;
    return status == Status::ok || times_too_large_ >= kTriesIfTooLarge;
  }

  Compiled compile_once(const std::stop_token& stop) const {
    try {
      if (!header_.tail().old_forest.is_due(table_.domain())) return {Status::over_limit};
      Processor processor(table_.domain(), "table-compiler", Admission::exempt);
      return compile(table_, processor, stop);
    } catch (const protocol::BrokenInvariant&) {
      throw;
    } catch (const std::exception&) {
      return {Status::memory_full};  // or the domain has no room for a processor
    }
  }

  const Table table_;
  const TableHeader& header_;
  Clock::time_point next_;  // only the thread uses these three
  Clock::duration rest_{};
  unsigned times_too_large_ = 0;
  bool notified_ = false;
  std::atomic<bool> due_ = false;
  std::mutex mutex_;
  bool running_ = false;  // under mutex_
  std::condition_variable_any wake_;
  std::stop_source stop_;
  host::OwnThread thread_;
};

Compiler::Compiler(const Table& table) : impl_(std::make_unique<Impl>(table)) {}

// The child of a fork() does not have the thread; see ~TableBuilder().
Compiler::~Compiler() {
  if (impl_->inherited()) std::ignore = impl_.release();
}

void Compiler::notify() { impl_->notify(); }

}  // namespace gracetree::classifier
