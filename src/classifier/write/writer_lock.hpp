// Who may change a table. A replacement in place needs only one of many lanes, and is one swap. Every other
// change needs the writer lock, which excludes other such changes and all the lanes. Readers need neither.
//
// The phase names one workspace, whose mutex is the lock, so a holder's death releases it. A holder
// that is paused loses it: a rival locks another workspace, swaps that into the phase, copies the first, and
// recovers as if the holder had died. The holder may yet resume, and these rules make that harmless:
//  - It commits by swapping the phase, which now fails.
//  - Its plain stores go to its own workspace, and to a new index that recovery drops.
//  - Before any other write that could hurt, it notes in its workspace which slot the write is about, and
//    then checks that it has kept the lock. So recovery knows of each write that may come late, and makes
//    that write fail.
//  - What it adds to the tuples, the sieve and the overflow counts only makes lookups read more.
//  - It is in a read section, so all that it has reached stays allocated.
//
// The phase names one of eight places. When paused writers keep the workspaces of them all, a rival puts a
// spare workspace in one that the phase does not name. Every handover first changes its place's word, so that
// such a swap cannot come late.
#pragma once

#include <chrono>
#include <optional>

#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// A writer that has made no progress for this long is taken to be paused. A wrong guess makes it start again.
// Tests change it. See journal/classifier-changes.md.
inline std::chrono::nanoseconds paused_after = std::chrono::microseconds(200);

// Holds a mutex for a scope, if it could be had in time.
class Held {
 public:
  Held(TableLocks::Mutex& mutex, const Processor& holder, std::chrono::nanoseconds patience = {}) noexcept;
  ~Held();
  Held(const Held&) = delete;
  Held& operator=(const Held&) = delete;

  explicit operator bool() const { return mutex_ != nullptr; }

 private:
  TableLocks::Mutex* mutex_;
};

// A replacement in place can do without the lock, and does not queue for it: each holder closes the lanes
// again, so a queue of replacements would feed itself.
enum class Need : std::uint8_t { kLock, kLockOrOpenLanes };

// A lane and its mutex, and the workspace if they are a workspace's.
struct LaneParts {
  Lane& lane;
  TableLocks::Mutex& mutex;
  Workspace* workspace = nullptr;
};

class WriterLock {
 public:
  // A writer that has just lost the lock is slower to take it, so that slow rivals do not keep undoing each
  // other.
  WriterLock(const Table& table, const Processor& processor, Grip grip, std::chrono::nanoseconds patience,
             unsigned losses, Need need = Need::kLock) noexcept;
  ~WriterLock() { leave(); }
  WriterLock(const WriterLock&) = delete;
  WriterLock& operator=(const WriterLock&) = delete;

  // False if open lanes would do and were found, or if the writer that is in the way made no progress for
  // `patience` and could not be passed.
  explicit operator bool() const { return workspace_ != nullptr; }
  bool found_lanes_open() const { return found_lanes_open_; }
  Workspace& workspace() const { return *workspace_; }
  unsigned number() const { return number_; }
  Lane& lane() const { return parts_in(number_, binding_).lane; }
  // By the lane's number.
  LaneParts parts_at(std::size_t number) const {
    return parts_in(number, number < kWorkspaces ? header_.tail().bindings[number].load() : Binding{});
  }
  bool has(std::uint32_t flag) const {
    return (workspace_->closed.load(std::memory_order_relaxed) & flag) != 0;
  }
  void set(std::uint32_t flag, bool on) const {
    const std::uint32_t flags = workspace_->closed.load(std::memory_order_relaxed);
    workspace_->closed.store(on ? flags | flag : flags & ~flag, std::memory_order_release);
  }

  // Whether this writer still has the lock. It also tells rivals that the writer is running.
  bool kept() const {
    workspace_->beats.store(workspace_->beats.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    return is_named_by(header_.load_phase());
  }
  // False, with nothing changed, if the lock is lost.
  bool set_phase(Epoch epoch, bool mixed) const;

 private:
  LaneParts parts_in(std::size_t number, Binding binding) const {
    if (SpareWorkspace* const spare = header_.spare_in(binding))
      return {spare->lane, spare->mutex, &spare->workspace};
    return {header_.lanes[number], locks_.lanes[number],
            number < kWorkspaces ? &header_.workspaces[number] : nullptr};
  }
  bool is_bound() const { return header_.tail().bindings[number_].load().distance() == binding_.distance(); }
  // The binding is read after the phase.
  bool is_named_by(Phase phase) const { return phase.workspace() == number_ && is_bound(); }
  bool lock_place(unsigned place);
  bool bring_spare(Phase phase);
  bool take_if_free(unsigned workspace, std::uint32_t flags);
  bool take(Phase phase, std::uint32_t flags);
  bool inherit(std::chrono::nanoseconds patience);
  void leave();

  const Processor& processor_;
  TableHeader& header_;
  TableLocks& locks_;
  std::optional<Held> held_;
  Workspace* workspace_ = nullptr;
  unsigned number_ = 0;
  Binding binding_;  // as it was when the mutex was taken
  bool found_lanes_open_ = false;
};

}  // namespace gracetree::classifier
