// What the host library's tests share.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "gracetree/gracetree.hpp"

namespace gracetree::test {

using namespace std::chrono_literals;

// Long enough for any machine. Tests wait this long only when they fail.
inline constexpr auto kPatience = 60s;

inline Options small_domain() {
  Options options;
  options.heap_bytes = 256 << 20;
  options.max_processors = 128;
  options.log_reports = false;
  return options;
}

template <class Condition>
bool eventually(Condition holds) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

// A domain name that is removed when the test ends.
class ScratchName {
 public:
  ScratchName() : name_("test-host-" + std::to_string(getpid())) { Domain::remove(name_); }
  ~ScratchName() { Domain::remove(name_); }
  const std::string& get() const { return name_; }

 private:
  std::string name_;
};

// The memory that a named domain takes.
inline std::uint64_t resident_bytes(const std::string& name) {
  for (const SegmentInfo& segment : Domain::list()) {
    if (segment.name == name) return segment.resident_bytes;
  }
  throw Error("there is no domain " + name);
}

// A thread that stays in one section until it is destroyed.
class HeldSection {
 public:
  explicit HeldSection(const Domain& domain, const std::string& name = "held")
      : thread_([this, domain, name] {
          Processor self(domain, name);
          const Guard guard(self);
          entered_.set_value();
          leave_.get_future().wait();
        }) {
    entered_.get_future().wait();
  }
  ~HeldSection() {
    leave_.set_value();
    thread_.join();
  }

 private:
  std::promise<void> entered_;
  std::promise<void> leave_;
  std::thread thread_;
};

}  // namespace gracetree::test
