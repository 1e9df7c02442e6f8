// Reads the state of another thread of this process.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace gracetree::host {

// The thread's counts of I/O. Empty if /proc does not tell.
std::string read_io_counts(pid_t thread);
// The 16 KiB of stack that end at `frame`. Empty if /proc does not tell.
std::string read_stack(std::uintptr_t frame);

struct Registers {
  std::uintptr_t stack_pointer = 0;
  std::size_t digest = 0;

  bool operator==(const Registers&) const = default;
};

// Interrupts the thread with SIGURG, which cuts a sleep short. Nothing if the program handles or blocks that
// signal, or if the thread gets no core for a while. Calls must not overlap.
std::optional<Registers> read_registers(pid_t thread) noexcept;

}  // namespace gracetree::host
