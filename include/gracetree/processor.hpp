// A processor: one named thread that reads, and may write, a domain's data.
//
//   Processor self(domain, "worker");
//   self.busy();
//   while (polling) {
//     use(self.read<Route>(slot));
//     self.quiescent();                              // what was read is no longer held
//   }
//   self.idle();
//   self.replace(slot, self.make<Route>(gateway));   // the old route is freed after a grace period
//
// Limits: 64 drafts at a time, blocks of 1 MiB but for extents, and 16 blocks retired by one replace().
// Costs: a read is one load. A safe point makes no atomic operation unless a grace period has started, and a
// Guard makes one. A replacement waits for no reader, except at the cap on retired bytes.
#pragma once

#include <memory>
#include <new>
#include <optional>
#include <type_traits>
#include <utility>

#include "gracetree/domain.hpp"
#include "gracetree/pin.hpp"
#include "gracetree/types.hpp"

namespace gracetree {

namespace host {
class Member;
class ProcessorLock;
class Series;
struct SharedSpans;
class Tree;
class Writer;
}  // namespace host

// A block that is allocated but not yet published. It returns to the heap if it is dropped or its thread
// dies. It belongs to the processor that allocated it, and must not outlive it.
class Draft {
 public:
  Draft() = default;
  Draft(Draft&& other) noexcept { take(other); }
  Draft& operator=(Draft&& other) noexcept {
    if (writer_ != nullptr && this != &other) drop();
    take(other);
    return *this;
  }
  ~Draft() {
    if (writer_ != nullptr) drop();
  }

  explicit operator bool() const noexcept { return writer_ != nullptr; }
  // Why an allocation gave an empty draft.
  Status status() const noexcept { return status_; }
  Ref ref() const noexcept { return ref_; }
  // The tag that replace() publishes with the pointer.
  void set_tag(std::uint16_t tag) noexcept { ref_ = ref_.with_tag(tag); }
  // Not zeroed. Aligned to 16 bytes, or to 64 if the size asked for is a multiple of 64.
  std::byte* data() const noexcept { return data_; }
  template <class T>
  T* as() const noexcept {
    return reinterpret_cast<T*>(data_);
  }

 private:
  friend class host::Writer;
  void drop() noexcept;
  void take(Draft& other) noexcept {
    writer_ = std::exchange(other.writer_, nullptr);
    data_ = std::exchange(other.data_, nullptr);
    ref_ = std::exchange(other.ref_, {});
    index_ = other.index_;
    status_ = std::exchange(other.status_, Status::ok);
  }

  host::Writer* writer_ = nullptr;
  std::byte* data_ = nullptr;
  Ref ref_;
  std::uint32_t index_ = 0;
  Status status_ = Status::ok;
};

// Further work for one replace(). It happens together with the swap or not at all, even if the writer is
// killed.
struct Change {
  Disposal disposal;                 // for the old block and for `also_retire`
  std::span<Draft> also_publish;     // drafts that the new block points to
  std::span<const Ref> also_retire;  // blocks that the swap makes unreachable
  // Do not retire the old block: the new one points to it, or the caller sees to its free.
  bool keep_old = false;
  // The retired blocks' contents have been copied to new blocks, so handlers and Options::on_free see them as
  // zeros.
  bool moved = false;
};

// One replacement of a batch.
struct Swap {
  Slot* slot = nullptr;
  Draft draft;
  std::optional<Ref> expected;  // if empty, whatever the slot holds is replaced
};

// How far a batch went.
struct BatchResult {
  std::size_t done = 0;
  Status status = Status::ok;  // if not ok, why the next one was not made
};

// Returned by enter_interrupt(), and valid for one exit_interrupt().
enum class InterruptToken : std::uint64_t { none = 0 };

// What the inlined safe point and guard use; not for programs. The C interface repeats this layout.
struct SafePointWatch {
  static constexpr std::uint64_t kReady = 1;  // values of `*section`
  static constexpr std::uint64_t kIn = 4;
  static constexpr std::uint32_t kBusy = std::uint32_t{1}
                                         << 31;  // added to `guards` while the processor is busy
  static constexpr std::uint32_t kInterrupted =
      2;  // in `detour`: an interrupt may be open, or have lost its exit

  // What is left for the library to do: nothing, the rest after the swap of `*section`, or everything.
  enum class Entry : std::uint8_t { done, swapped, missed };

  Entry enter() noexcept {
    if (guards++ != 0) return Entry::done;
    std::uint64_t ready = kReady;
    if (!*usable || !section->compare_exchange_strong(ready, kIn)) [[unlikely]]
      return Entry::missed;
      // Orders the swap before the section's reads, which on x86 it is already. Pairs with the fence of a
      // retirement.
#if !defined(__x86_64__)
    std::atomic_thread_fence(std::memory_order_seq_cst);
#endif
    return started->load(std::memory_order_relaxed) == seen ? Entry::done : Entry::swapped;
  }
  // False if the library has to end the section.
  bool leave() noexcept {
    if (guards != 1) {
      guards -= (guards & ~kBusy) != 0 ? 1 : 0;
      return true;
    }
    if (detour.load(std::memory_order_relaxed) != 0 || !*usable ||
        started->load(std::memory_order_relaxed) != seen) [[unlikely]]
      return false;
    guards = 0;
    section->store(kReady, std::memory_order_release);  // so that the section's reads precede a free
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return true;
  }

  const std::atomic<std::uint64_t>* started;  // a copy of the newest grace period's number
  std::uint64_t seen;                         // the last that the processor reported
  std::int64_t countdown;                     // safe points until the processor looks at the clock
  std::uint32_t guards;                       // that are open
  std::atomic<std::uint32_t> detour;          // if not 0, a section cannot end inline
  std::atomic<std::uint64_t>* section;        // in a line of the processor's own, which others sample
  const bool* usable;                         // false in the child of a fork()
  std::atomic<std::uint64_t>* word;           // the processor's own in the tree
};

// Made, used and destroyed by one thread. It starts idle. A reference from a Slot stays good:
//   - on a busy processor, until its next safe point: quiescent(), idle(), offline() or a call that waits;
//   - under a Guard or an Interrupt, until that ends, whatever is called meanwhile.
// Signal handlers may use Interrupt, guards inside one, the manual interrupt calls and read(), and nothing
// else. With GRACETREE_CHECKED defined, another thread that reads or ends a section ends the program.
class Processor {
 public:
  // Throws Error if the domain is full or the name is longer than kMaxNameBytes.
  Processor(Domain domain, std::string_view name, Admission admission = Admission::members_only);
  ~Processor();
  Processor(const Processor&) = delete;
  Processor& operator=(const Processor&) = delete;

  // The one that the processor was made in.
  const Domain& domain() const noexcept { return domain_; }

  // Begins a run of sections, each ended by a safe point. Every grace period now waits for this processor.
  // On a host that is not a member of its cluster, waits until it is; see Membership.
  void busy() noexcept;
  // The same, but gives up after `limit` with Status::timed_out, and stays as it was.
  [[nodiscard]] Status try_busy(std::chrono::nanoseconds limit = {}) noexcept;
  // Ends the last section. No grace period waits for an idle processor, or wakes it.
  void idle() noexcept {
    check_thread();
    go_idle();
  }
  // Idle for a long time: also hands back what the processor keeps for writing. busy() or idle() ends it.
  void offline() noexcept {
    check_thread();
    go_offline();
  }
  Mode mode() const noexcept;

  // A safe point: the processor no longer holds anything that it has read. On a shared core it may also yield
  // here; see Sharing.
  void quiescent() noexcept {
    check_thread();
    if (safe_point_due()) [[unlikely]]
      pass_safe_point();
  }
  // Optional. Called a few hundred nanoseconds before quiescent(), it hides that call's cache miss.
  void prefetch_safe_point() const noexcept { __builtin_prefetch(watch_.started); }
  // The inlined half of quiescent(), for callers that time the other half. Relaxed: that reads it again.
  bool safe_point_due() noexcept {
    return ((watch_.started->load(std::memory_order_relaxed) ^ watch_.seen) |
            (watch_.detour.load(std::memory_order_relaxed) & SafePointWatch::kInterrupted)) != 0 ||
           --watch_.countdown <= 0;
  }
  SafePointWatch& watch() noexcept { return watch_; }
  // The total time that safe points have spent yielding, or waiting for timer ticks to pass.
  std::chrono::nanoseconds time_yielded() const noexcept;

  // A section on a processor in any mode. Sections nest. Guard is the scoped form.
  void lock() noexcept {
    if (const SafePointWatch::Entry entry = watch_.enter(); entry != SafePointWatch::Entry::done) [[unlikely]]
      finish_lock(entry == SafePointWatch::Entry::swapped);
  }
  // As try_busy(). Only Status::ok needs an unlock().
  [[nodiscard]] Status try_lock(std::chrono::nanoseconds limit = {}) noexcept;
  void unlock() noexcept {
    check_thread();
    if (!watch_.leave()) [[unlikely]]
      finish_unlock();
  }
  bool in_section() const noexcept;
  // The parts of lock() and unlock() that are not inlined, for the C interface; not for programs.
  void finish_lock(bool swapped) noexcept;
  void finish_unlock() noexcept;
  void require_own_thread() const noexcept;

  // For handlers that cannot use Interrupt. A miscount is reported, and repaired at the next safe point.
  [[nodiscard]] InterruptToken enter_interrupt() noexcept;
  void exit_interrupt(InterruptToken token) noexcept;

  // With GRACETREE_CHECKED defined, a read outside every section ends the program with a message.
  template <class T>
  const T* read(const Slot& slot) const noexcept {
#ifdef GRACETREE_CHECKED
    require_section();
#endif
    return domain_.get<const T>(slot.load());
  }

  // Keeps a block that the open section has reached until the pin is released; see pin.hpp. On failure the
  // pin is empty. Its status is `invalid` outside a section, for anything but the start of a published block,
  // and in a domain that allows no pins. It is `over_limit` at kMaxPins, and `memory_full` if the table of
  // pins cannot grow.
  [[nodiscard]] Pin pin(Ref block) noexcept;

  // 1 to kMaxBlockBytes. On failure the draft is empty and has the reason.
  Draft allocate(std::size_t bytes) noexcept;
  // The same, for a block of the structure; see structure.hpp. Gives Status::conflict once its root is freed.
  Draft allocate(std::size_t bytes, Structure structure) noexcept;
  // A zeroed block of any size, rounded up to kExtentUnitBytes, on huge pages where the kernel has them. It
  // is published, retired and freed like any other, and counts toward the cap for at most a quarter of the
  // cap. The call takes time in proportion to the size, so make it outside sections.
  Draft allocate_extent(std::size_t bytes, Structure structure = Structure::none,
                        Backing backing = Backing::now) noexcept;
  // Makes the draft the root of a new, empty structure. Gives Status::over_limit at kMaxStructures.
  [[nodiscard]] Status begin_structure(const Draft& root, Structure& structure) noexcept;
  // A draft that holds a T, built from the arguments.
  template <class T, class... Arguments>
  Draft make(Arguments&&... arguments) {
    static_assert(std::is_trivially_destructible_v<T>, "a free runs no destructor; register a kind instead");
    static_assert(alignof(T) <= 64);
    static_assert(sizeof(T) <= kMaxBlockBytes);
    Draft draft = allocate(sizeof(T));
    if (draft) new (draft.data()) T{std::forward<Arguments>(arguments)...};
    return draft;
  }

  // If the slot holds `expected`, publishes the draft there and retires the old block, as one crash-safe
  // step. A null `expected` inserts. A failed draft gives its own status. On anything but Status::ok
  // nothing has changed and the drafts are still the caller's. At the cap on retired bytes, a processor
  // outside every section is held for up to Options::hold_limit, and any other is refused at once.
  [[nodiscard]] Status replace(Slot& slot, Ref expected, Draft& draft, const Change& change = {}) noexcept;
  // The same, whatever the slot holds.
  [[nodiscard]] Status replace(Slot& slot, Draft&& draft, const Change& change = {}) noexcept;
  // The same, leaving the slot null.
  [[nodiscard]] Status erase(Slot& slot, Ref expected, const Change& change = {}) noexcept;
  // Makes the swaps in order, each as replace() would, and stops at the first that fails. Their cache misses
  // overlap and they share their fences. A kill between two of them leaves the earlier ones made.
  [[nodiscard]] BatchResult replace(std::span<Swap> swaps, const Disposal& disposal = {}) noexcept;
  // Starts fetching the heap's record of a block that is soon to be replaced or retired. Any Ref is safe.
  void prefetch(Ref block) const noexcept;
  // Optional. A retirement is occasionally slow, because it must take a queue or reserve room under the cap.
  // This does that work in advance for so many bytes. Call it before taking a lock that others wait for.
  void prepare_to_retire(std::size_t bytes) noexcept;

  // Frees a block that is already unreachable, after a grace period.
  [[nodiscard]] Status retire(Ref block, const Disposal& disposal = {}) noexcept;
  // Runs the kind's handler on a copy of the payload, after a grace period.
  [[nodiscard]] Status defer(std::span<const std::byte> payload, const Disposal& disposal) noexcept;
  // Makes a draft a live block without publishing it. It leaks if the caller dies before linking it.
  Ref keep(Draft&& draft) noexcept;

  // One bounded step: moves grace periods along and runs this processor's due heap frees, and a few that idle
  // processors have left. Returns how many of its own are still waiting, up to about 500,000. Optional, but a
  // writer that polls it gets its frees within microseconds and lets the housekeepers sleep. It is not a safe
  // point, so poll outside sections, and for a bounded time: a stalled reader or a closed gate keeps it from
  // reaching 0.
  std::size_t collect() noexcept;
  // As in Domain, but first runs all of this processor's due heap frees, which spares waking a housekeeper.
  void open_gate(std::uint64_t gate) noexcept;

  // These are as in Domain. On a busy processor, each is also a safe point.
  Status synchronize(std::chrono::nanoseconds limit = kForever) noexcept;
  Status synchronize_expedited(std::chrono::nanoseconds limit = kForever) noexcept;
  Status barrier(std::chrono::nanoseconds limit = kForever) noexcept;

 private:
  friend class Builder;
  friend class Interrupt;
  friend class host::ProcessorLock;
  friend class host::Series;
  friend struct host::SharedSpans;
  std::uint64_t life_token() const noexcept;
  host::Writer& writer() noexcept;
  void check_thread() const noexcept {
#ifdef GRACETREE_CHECKED
    require_own_thread();
#endif
  }
  void go_idle() noexcept;
  void go_offline() noexcept;
  void pass_safe_point() noexcept;
  void require_section() const noexcept;

  SafePointWatch watch_{};
  const host::Tree* tree_ = nullptr;
  Domain domain_;
  std::unique_ptr<host::Member> member_;
};

// A read section for the length of a scope: Processor::lock(), then unlock().
class Guard {
 public:
  explicit Guard(Processor& processor) noexcept : processor_(processor) { processor_.lock(); }
  ~Guard() { processor_.unlock(); }
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;

 private:
  Processor& processor_;
};

// A read section for a signal handler. Make it the handler's first object. It is async-signal-safe and nests.
// It keeps the prior depth on its own stack, so that nothing inside it can leave the count wrong.
class Interrupt {
 public:
  explicit Interrupt(Processor& processor) noexcept;
  ~Interrupt();
  Interrupt(const Interrupt&) = delete;
  Interrupt& operator=(const Interrupt&) = delete;

 private:
  Processor& processor_;
  unsigned prior_depth_;
  std::uint32_t prior_guards_;
};

}  // namespace gracetree

#ifdef GRACETREE_CHECKED
#include "gracetree/address_checks.h"
#endif
