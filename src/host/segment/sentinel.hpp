// Shows in a segment's own bytes that a handle is open, until the handle closes or its process ends in any
// way.
//
// Each handle holds one robust futex word, through a thread of its own. The kernel marks the word when
// that thread ends. The ways in which it fails to mark a place (see roster.hpp) do not apply: the thread
// holds no other futex, never calls exec, and has its robust list in shared memory, which the OOM reaper
// leaves alone. So if nobody has a file open and a word is still held, the bytes were copied while the domain
// was in use.
//
// The mark is no proof of death for a reader, since the process's other threads may end a moment later.
//
// The thread also has a table of descriptors to itself, for files that the program must be unable to close.
#pragma once

#include <fcntl.h>
#include <linux/futex.h>

#include <filesystem>
#include <memory>
#include <span>

#include "host/os/clock.hpp"
#include "host/os/service_thread.hpp"
#include "host/segment/mapping_record.hpp"

namespace gracetree::host {

class Sentinel {
 public:
  static bool is_held(std::uint32_t word) noexcept { return (word & FUTEX_TID_MASK) != 0; }
  // Whether end_if_overwritten() has ended a process.
  static bool any_was_overwritten(std::span<const Futex> words) noexcept;

  // Returns once one of the words is held. Throws Error or std::system_error.
  Sentinel(std::span<Futex> words, const ServiceCores& cores);
  ~Sentinel();
  Sentinel(const Sentinel&) = delete;
  Sentinel& operator=(const Sentinel&) = delete;

  // Ends the process if its word has changed, as a restore of the file changes it. The process may have
  // written to the restored bytes, so the word is left with a mark for later openers. The destructor does
  // this too.
  void end_if_overwritten() noexcept;

  // A descriptor in the thread's table. It stays open as long as the sentinel lives.
  enum class KeptFile : int {};
  // Opens the path for reading. Nothing if that fails, if the path leads to another file, or if the process
  // may not give a thread its own table.
  std::optional<KeptFile> keep(const std::filesystem::path& path, FileId expected) noexcept;
  // As fcntl() with F_OFD_SETLK or F_OFD_GETLK. False if that fails.
  bool control(KeptFile file, int command, struct flock& lock) noexcept;

 private:
  struct Unmap {
    void operator()(robust_list_head* list) const noexcept;
  };

  Futex* hold_one(std::span<Futex> words) noexcept;
  void release(Futex& word) noexcept;
  // Runs the job on the thread, and waits for it.
  template <class Job>
  void run(const Job& job) noexcept;
  void serve() noexcept;

  std::unique_ptr<robust_list_head, Unmap> list_;
  Futex* word_ = nullptr;  // these three are set before the constructor returns
  std::uint32_t holder_ = 0;
  bool has_own_table_ = false;
  std::mutex caller_;          // held for the length of a job
  std::function<void()> job_;  // written before `posted_` rises. An empty one ends the thread
  Futex posted_{0};
  Futex done_{0};
  OwnThread thread_;
};

}  // namespace gracetree::host
