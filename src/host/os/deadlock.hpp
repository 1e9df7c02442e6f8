// Tells when only the library's threads can make the program go on.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace gracetree::host {

// Lists the calling thread as the library's while it lives. The name does not tell, since a thread that a
// closure starts inherits that.
class LibraryThreadMark {
 public:
  LibraryThreadMark() noexcept;
  ~LibraryThreadMark();
  LibraryThreadMark(const LibraryThreadMark&) = delete;
  LibraryThreadMark& operator=(const LibraryThreadMark&) = delete;

 private:
  std::atomic<pid_t>* entry_ = nullptr;  // null if the list was full
};

// The calling thread has been refused at the cap on retired bytes, and counts as blocked for a moment.
void note_held_at_cap() noexcept;

enum class Activity : std::uint8_t { working, sleeping, waiting };  // A sleep ends only when its time is up.
Activity activity_of(pid_t thread);
// How often the thread has given up its core. 0 if /proc does not tell.
std::uint64_t count_sleeps(pid_t thread);

// As below, but `first` need not be blocked.
bool others_are_blocked(pid_t first, bool children_are_blocked);
// Whether `first` is in a wait in which it and all of the program's other threads were found blocked at one
// moment. A futex wait with no time limit blocks, and so may a wait for a child. False if /proc does not
// tell.
bool program_is_deadlocked(pid_t first, bool children_are_blocked) noexcept;

}  // namespace gracetree::host
