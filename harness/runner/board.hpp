// The memory through which the launcher directs a host's readers and writers, and they report back.
//
// It is the harness's own: no tracker sees it. Every field is updated by a single atomic step, so a process
// may be killed anywhere, and its successor carries on with the same slots.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <span>
#include <string>

#include "harness/runner/clock.hpp"
#include "harness/runner/histogram.hpp"
#include "harness/runner/machine_limits.hpp"
#include "harness/runner/report.hpp"
#include "harness/runner/schedule.hpp"
#include "harness/runner/shared_file.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::workload {

template <std::size_t kCapacity>
class FixedText {
 public:
  FixedText& operator=(std::string_view text) {
    size_ = text.copy(bytes_.data(), kCapacity);
    return *this;
  }
  std::string str() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kCapacity> bytes_{};
  std::size_t size_ = 0;
};

class CoreList {
 public:
  CoreList& operator=(std::span<const int> cores);
  std::span<const int> get() const { return {cores_.data(), size_}; }

 private:
  std::array<int, kMaxCores> cores_{};
  std::size_t size_ = 0;
};

// How a peer's readers share cores; see docs/reference/workloads.md.
enum class ReaderMode : std::uint8_t { kPlain, kYield, kTuned };

// Written by the launcher before any process starts.
struct Plan {
  FixedText<64> tracker;
  FixedText<256> domain;
  FixedText<256> check_path;  // empty with --check inline
  FixedText<64> host;
  FixedText<4096> remote_writes;  // for RemoteWrites::open; empty unless a replica's readers replace
  ReaderMode reader_mode = ReaderMode::kPlain;
  bool paired = false;
  bool replica = false;      // the table follows a cluster's log, and the host's agent runs every free
  bool one_process = false;  // readers and writers are threads of a single process
  std::uint64_t seed = 0;
  std::uint64_t retired_limit = 0;
  std::uint32_t processors = 0;
  std::uint32_t processors_per_thread = 1;
  std::uint32_t first_cpu = 0;  // the number in the name of processor 0
  std::uint32_t reader_processes = 0;
  std::uint32_t writers = 0;
  std::uint32_t phases = 0;
  std::array<Load, kMaxPhases> loads{};
  bool cores_reserved = false;  // readers keep off the housekeepers' and writers' cores
  CoreList reader_cores;
  CoreList writer_cores;  // one for each writer where they spin; otherwise empty
  CoreList housekeeper_cores;

  // Processes are numbered: readers, writers, then the watcher.
  std::uint32_t watcher() const { return reader_processes + writers; }
  std::uint32_t processes() const { return watcher() + 1; }
  std::uint32_t reader_threads() const {
    return (processors + processors_per_thread - 1) / processors_per_thread;
  }
  std::uint32_t first_of_thread(std::uint32_t processor) const {
    return processor - processor % processors_per_thread;
  }
  std::uint32_t first_processor(std::uint32_t process) const;
  std::uint32_t process_of(std::uint32_t processor) const;
  std::string process_name(std::uint32_t process) const;
  std::string processor_name(std::uint32_t processor) const;
};

enum Stage : std::uint32_t { kStarting, kRunning, kDraining, kExiting };

struct Control {
  alignas(128) std::atomic<std::uint32_t> stage;
  std::atomic<Time> start;  // of the first phase; set before kRunning
  // With --paired: 1 while readers go without the tracker.
  std::atomic<std::uint32_t> unsynchronised;
  // Bytes retired and not yet freed, for a tracker that keeps no such count of its own.
  alignas(128) std::atomic<std::int64_t> retired_bytes;
  alignas(128) std::atomic<std::uint32_t> notices;
  std::atomic<std::uint32_t> versions_issued;
  std::atomic<bool> one_skipped;  // for the tracker `broken-one`
};

// What the launcher has a processor do in place of its share of the phase.
enum class Duty : std::uint8_t {
  kNone,
  kStall,    // sleep inside a read section
  kOffline,  // go offline and sleep
  kRest,     // go idle and sleep, then pass a safe point
};

inline constexpr int kAnyCore = -1;

struct ProcessorSlot {
  // Written by the launcher, which then raises `orders`.
  alignas(128) std::atomic<std::uint32_t> orders;
  std::atomic<bool> busy;
  std::atomic<bool> spared;  // idle, and to be left alone
  std::atomic<Duty> duty;
  std::atomic<std::uint32_t> phase;
  std::atomic<int> core;
  std::atomic<FaultKind> miscount;  // read by the handler of the miscount signal
  std::atomic<std::uint32_t> interrupts_sent;
  // On a thread that carries many processors: the first one's bell, which rises with anyone's orders.
  std::atomic<std::uint32_t> bell;
  std::optional<std::uint32_t> mates_before;  // fixed; empty where each processor has a thread

  // Written by the processor.
  alignas(128) std::atomic<pid_t> thread;  // 0 until it is ready, and after the launcher kills it
  std::atomic<std::uint32_t> orders_done;  // the orders under which it last went to sleep
  std::atomic<std::uint32_t> interrupts_done;
  std::atomic<bool> awake;
  std::atomic<bool> in_section;  // with the tracker's protection, and outside handlers
  std::atomic<std::uint32_t> handler_depth;
  std::atomic<Time> duty_began;
  std::atomic<Time> miscounted;
  std::array<std::atomic<std::uint64_t>, 2> reads;  // by Control::unsynchronised
  std::atomic<std::uint64_t> wrong_answers;
  std::atomic<std::uint64_t> violations;
  std::atomic<std::uint64_t> handler_reads;
  std::atomic<std::uint64_t> interrupts;
  std::atomic<std::uint64_t> signals;  // nested ones too

  // Whether it has carried out its orders by going to sleep.
  bool settled() const { return orders_done == orders; }
  void wake() {
    ++orders;
    if (!mates_before) return wake_all(orders);
    std::atomic<std::uint32_t>& shared_bell = (this - *mates_before)->bell;
    ++shared_bell;
    wake_all(shared_bell);
  }
};

// Adds to a counter that only this thread writes, and none of its signal handlers.
template <class T>
void add_own(std::atomic<T>& counter, std::type_identity_t<T> amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

struct ProcessSlot {
  static constexpr std::size_t kMaxHarnessThreads = 2048;

  alignas(128) std::atomic<pid_t> ready;  // its id, once all its threads have started
  FixedText<512> error;                   // why it gave up
  // Threads that are neither processors nor the main one, and do not belong to the tracker.
  std::atomic<std::uint32_t> harness_threads;
  std::array<std::atomic<pid_t>, kMaxHarnessThreads> harness_thread_ids;
  std::atomic<std::uint32_t> counting_threads;  // those of this incarnation that have replaced or freed
  std::atomic<bool> done_writing;

  alignas(128) std::atomic<std::uint64_t> accepted;
  alignas(128) std::atomic<std::uint64_t> freed;
  std::atomic<std::uint64_t> freed_again;
};

// One process's measurements of one phase.
struct alignas(128) Tally {
  std::atomic<std::uint64_t> replaced;
  std::atomic<std::uint64_t> refused;
  std::atomic<std::uint64_t> tracker_ns;
  std::atomic<std::uint64_t> held_ns;
  std::atomic<std::uint64_t> expedited_requested;
  std::atomic<std::uint64_t> expedited_refused;
  Histogram retire_to_free;
  Histogram writer_late;
  Histogram synchronize;
  Histogram expedited;

  // Adds the time of one bounded step in the tracker. One that seems far longer was preempted or paused.
  void charge(Duration step) {
    constexpr Duration kLongestStep = std::chrono::milliseconds(1);
    tracker_ns.fetch_add(std::min(step, kLongestStep).count(), std::memory_order_relaxed);
  }
};

// How much of a phase's work for busy readers they have taken on.
struct Chores {
  alignas(128) std::atomic<std::uint64_t> replacements;
  alignas(128) std::atomic<std::uint64_t> long_sections;
};

// A report from the tracker, or a long section that makes a stall report true.
struct Notice {
  static constexpr std::string_view kLongSection = "long-section";

  std::atomic<bool> complete;
  Time at;
  Time until;
  FixedText<16> kind;
  FixedText<80> name;
  FixedText<240> detail;
};

class Board {
 public:
  // Creates a board in `file`, or in memory that ends with this process when `file` is empty.
  Board(const Plan& plan, const std::filesystem::path& file);
  // Opens the board whose path() this is.
  explicit Board(const std::filesystem::path& file);
  Board(const Board&) = delete;
  Board& operator=(const Board&) = delete;

  std::filesystem::path path() const { return file_->path(); }
  std::uint64_t resident_bytes() const { return file_->resident_bytes(); }

  const Plan& plan() const { return *plan_; }
  Control& control() const { return *control_; }
  std::span<ProcessorSlot> processors() const { return processors_; }
  std::span<ProcessorSlot> processors_of(std::uint32_t process) const;
  // The processors on the same thread as this one, itself included.
  std::span<ProcessorSlot> thread_mates(std::uint32_t processor) const;
  std::span<ProcessSlot> processes() const { return processes_; }
  Tally& tally(std::uint32_t process, std::uint32_t phase) const {
    return tallies_[std::size_t{process} * plan_->phases + phase];
  }
  Chores& chores(std::uint32_t phase) const { return chores_[phase]; }

  // `phase` may be the number of phases, for the end of the last.
  Time phase_begin(std::uint32_t phase) const;
  // The first phase for earlier times, and the last for later ones.
  std::uint32_t phase_at(Time time) const;
  double seconds_at(Time time) const { return seconds(time - control_->start.load()); }
  Schedule schedule(std::uint32_t phase, double per_second, double offset = 0,
                    std::uint32_t clump = 1) const {
    return {phase_begin(phase), phase_begin(phase + 1), per_second, offset, clump};
  }
  Schedule writer_replacements(std::uint32_t phase, std::uint32_t writer) const;
  Schedule reader_replacements(std::uint32_t phase) const;

  void add_notice(std::string_view kind, std::string_view name, std::string_view detail, Time at,
                  Time until = {}) const;
  std::span<const Notice> notices() const;
  bool notices_overflowed() const { return control_->notices > notices_.size(); }

 private:
  std::size_t lay_out(const Plan& plan, std::uintptr_t base);

  std::optional<SharedFile> file_;  // made once its size is known
  Plan* plan_ = nullptr;
  Control* control_ = nullptr;
  std::span<ProcessorSlot> processors_;
  std::span<ProcessSlot> processes_;
  std::span<Tally> tallies_;
  std::span<Chores> chores_;
  std::span<Notice> notices_;
};

}  // namespace gracetree::workload
