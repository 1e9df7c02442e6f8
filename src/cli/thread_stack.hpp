// The stack of one thread of another process, as a debugger takes it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace gracetree::cli {

struct Frame {
  std::string function;      // empty if the file has no symbol for it
  std::string file;          // the program or the library
  std::uint64_t offset = 0;  // within that file, as addr2line takes it
};

// Pauses that thread alone while it reads, and sends no signal. `is_wanted` is asked just before the pause
// and during it. Throws std::runtime_error if it says no, or if the thread cannot be traced or paused.
std::vector<Frame> stack_of(int process, int thread, const std::function<bool()>& is_wanted);

}  // namespace gracetree::cli
