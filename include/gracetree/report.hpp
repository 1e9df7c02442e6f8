// What the tracker says when something holds it up.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace gracetree {

enum class ReportKind : std::uint8_t {
  stall,           // a processor has stayed in one section for longer than Options::stall_after
  nesting,         // a processor's interrupt entries and exits do not match
  crash,           // a processor's thread ended without leaving; its frees and drafts were taken over
  stuck_free,      // a thread has stayed in one free's handler for longer than Options::stall_after
  unhandled_kind,  // frees are due whose kind no live process has registered; `name` is the kind's
};

// What the kernel says of a thread. It does not tell running from runnable; time on a core does.
enum class ThreadState : std::uint8_t { unknown, running, runnable, sleeping, stopped, gone };

struct Report {
  ReportKind kind = ReportKind::stall;
  std::string name;
  int process = 0;  // these two are 0 if the thread has no ids in this process's pid namespace
  int thread = 0;
  std::chrono::nanoseconds age{};  // how long the condition has been seen to last
  ThreadState state = ThreadState::unknown;
  unsigned depth = 0;  // interrupt entries without an exit
  std::string evidence;
};

// The words that messages and JSON use.
std::string_view to_string(ReportKind kind) noexcept;
std::string_view to_string(ThreadState state) noexcept;
// One line, with the name quoted and escaped.
std::string to_string(const Report& report);

}  // namespace gracetree
