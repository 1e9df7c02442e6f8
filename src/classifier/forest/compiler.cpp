// The threads behind Compilers.
#include "classifier/forest/compiler.hpp"

#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>

#include "classifier/threads.hpp"
#include "cluster/protocol/invariant.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::classifier {

using namespace std::chrono_literals;

namespace {

using Clock = std::chrono::steady_clock;

// Runs jobs at the times that they ask for. Its threads start when they are needed, and end when they are
// not.
class Pool {
 public:
  class Job {
   public:
    // Gives the time of the next step, if one is due.
    virtual std::optional<Clock::time_point> step() = 0;

   protected:
    ~Job() = default;

   private:
    friend Pool;
    std::optional<Clock::time_point> at_;  // These two are under the pool's mutex.
    bool is_running_ = false;
  };

  Pool(Domain domain, std::size_t most_threads) : domain_(std::move(domain)), most_threads_(most_threads) {}
  ~Pool() {
    stop_.request_stop();
    for (Worker& worker : workers_) worker.thread.join();
  }
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;

  // An agent may keep thousands of named tables, so those of a domain share a few threads.
  static std::shared_ptr<Pool> for_table(const Table& table) {
    constexpr std::size_t kThreadsForNamedTables = 4;
    if (table.id() == kMainTable) return std::make_shared<Pool>(table.domain(), 1);
    static std::mutex mutex;
    static std::map<const std::byte*, std::weak_ptr<Pool>> pools;
    const std::lock_guard lock(mutex);
    std::weak_ptr<Pool>& known = pools[table.domain().base()];
    std::shared_ptr<Pool> pool = known.lock();
    if (!pool) known = pool = std::make_shared<Pool>(table.domain(), kThreadsForNamedTables);
    return pool;
  }

  // False if there is no thread, and none can be started.
  bool add(Job& job, Clock::time_point at) {
    const std::lock_guard lock(mutex_);
    if (!have_thread()) return false;
    if (job.at_) return true;
    job.at_ = at;
    if (!job.is_running_) queue_.emplace(at, &job);
    wake_.notify_one();
    return true;
  }

  // Waits for a step that is running.
  void remove(Job& job) {
    std::unique_lock lock(mutex_);
    stepped_.wait(lock, [&] { return !job.is_running_; });
    if (job.at_) queue_.erase({*job.at_, &job});
  }

 private:
  static constexpr auto kIdleLife = 10s;

  struct Worker {
    host::OwnThread thread;
    bool has_ended = false;
  };

  bool have_thread() {
    workers_.remove_if([](Worker& worker) {
      if (worker.has_ended) worker.thread.join();
      return worker.has_ended;
    });
    if (workers_.size() > busy_ || workers_.size() == most_threads_) return true;
    Worker& worker = workers_.emplace_back();
    try {
      worker.thread = host::start_service("gracetree-comp", housekeeping_cores(domain_),
                                          [this, &worker] { run(worker, stop_.get_token()); });
    } catch (const std::system_error&) {
      workers_.pop_back();
    }
    return !workers_.empty();
  }

  void run(Worker& worker, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (wake_.wait_for(lock, stop, kIdleLife, [this] { return !queue_.empty(); }) &&
           !stop.stop_requested()) {
      const auto [at, job] = *queue_.begin();
      if (at > Clock::now()) {
        wake_.wait_until(lock, stop, at,
                         [this, at = at] { return queue_.empty() || queue_.begin()->first < at; });
        continue;
      }
      queue_.erase(queue_.begin());
      job->at_.reset();
      job->is_running_ = true;
      ++busy_;
      if (!queue_.empty() && have_thread()) wake_.notify_one();
      lock.unlock();
      const std::optional<Clock::time_point> next = job->step();
      lock.lock();
      --busy_;
      job->is_running_ = false;
      if (next) job->at_ = next;
      if (job->at_) queue_.emplace(*job->at_, job);
      stepped_.notify_all();
    }
    worker.has_ended = true;
  }

  const Domain domain_;
  const std::size_t most_threads_;
  std::stop_source stop_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any wake_;
  std::condition_variable stepped_;
  std::set<std::pair<Clock::time_point, Job*>> queue_;
  std::list<Worker> workers_;
  std::size_t busy_ = 0;
};

}  // namespace

class Compiler::Impl final : Pool::Job {
 public:
  explicit Impl(Table table) : table_(std::move(table)), header_(TableAccess::header(table_)) {}
  ~Impl() {
    const host::CancellationHeld held;
    stop_.request_stop();
    if (pool_) std::exchange(pool_, nullptr)->remove(*this);
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  bool inherited() const { return table_.domain().inherited(); }

  void notify() {
    const bool is_first = !std::exchange(notified_, true);
    if (!(is_first || header_.tail().wants_compiling) || due_.load() || inherited()) return;
    const host::CancellationHeld held;
    if (!pool_) pool_ = Pool::for_table(table_);
    due_ = true;
    if (!pool_->add(*this, Clock::now() + kGap)) due_ = false;  // the next change tries again
  }

 private:
  static constexpr auto kGap = 10ms;
  static constexpr auto kLongestNap = 100ms;     // huge pages cannot wait for the end of a rest
  static constexpr int kRestForLittleGain = 19;  // times the work
  static constexpr auto kLongestRest = 60s;
  static constexpr unsigned kTriesIfTooLarge = 3;  // other tables' plans may have had the memory

  std::optional<Clock::time_point> step() override {
    const std::stop_token stop = stop_.get_token();
    if (stop.stop_requested()) return std::nullopt;
    const bool is_rested = Clock::now() >= next_;
    due_ = !is_rested;
    header_.tail().huge_pages.reserve_if_due(table_.domain(), table_.totals().bytes);
    if (is_rested && compile_and_set_rest(stop)) return std::nullopt;
    due_ = true;
    const Clock::time_point now = Clock::now();
    const bool may_grow_large = !header_.has_small_slot() || HugePages::is_large(table_.totals().bytes);
    return now + std::clamp<Clock::duration>(next_ - now, kGap,
                                             may_grow_large ? kLongestNap : Clock::duration(kLongestRest));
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
  Clock::time_point next_;  // only step() uses these three
  Clock::duration rest_{};
  unsigned times_too_large_ = 0;
  bool notified_ = false;
  std::atomic<bool> due_ = false;
  std::stop_source stop_;
  std::shared_ptr<Pool> pool_;  // null until there is work
};

Compiler::Compiler(const Table& table) : impl_(std::make_unique<Impl>(table)) {}

// The child of a fork() does not have the thread; see ~TableBuilder().
Compiler::~Compiler() {
  if (impl_->inherited()) std::ignore = impl_.release();
}

void Compiler::notify() { impl_->notify(); }

}  // namespace gracetree::classifier
