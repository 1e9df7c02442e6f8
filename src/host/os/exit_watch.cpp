#include "host/os/exit_watch.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <exception>
#include <set>

#include "host/os/deadlock.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kVerdictLasts = 100us;  // since a look takes far longer than most closures
constexpr Duration kSteadyFor = 1200ms;    // A reading of the clock may leave only its seconds on the stack.
constexpr Duration kLongestNap = 1s;
constexpr Duration kLongestWait = 15s;
constexpr Duration kLongestExit = 90s;
// Enough to see a state twice in a spinning wait that has a thousand.
constexpr std::size_t kProbesOfWork = 128;
constexpr int kMostUnanswered = 4;
constexpr Duration kWorkBetweenProbes = 1ms;
constexpr std::uintptr_t kExitsFrames = 512;  // bytes, between the destructors' caller and the constructor

}  // namespace

ExitWatch::ExitWatch() noexcept
    : thread_(gettid()), frame_(reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) + kExitsFrames) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
}

bool ExitWatch::is_stuck(bool children_are_blocked) noexcept try {
  if (waited_ > kLongestWait || now() - begun_ > kLongestExit) return true;
  if (now() - last_.time >= kLookEvery) look(children_are_blocked);
  if (waited_ > kLongestWait && computes()) waited_ = {};
  if (now() - begun_ < kExitIsSlowAfter) return false;
  if (now() < stuck_until_) return true;
  const bool stuck =
      (polls_ && is_unchanged(sample(), steady_)) || program_is_deadlocked(thread_, children_are_blocked);
  if (stuck) stuck_until_ = now() + kVerdictLasts;
  return stuck;
} catch (const std::exception&) {
  return false;
}

// The next sleep may be the one that a probe interrupts, which then counts twice.
bool ExitWatch::Sample::has_looped_since(const Sample& earlier) const noexcept {
  return sleeps > earlier.sleeps + 2 || cpu_time > earlier.cpu_time + 5ms;
}

ExitWatch::Sample ExitWatch::sample() const {
  timespec used{};
  clock_gettime(cpu_clock_, &used);
  return {.time = now(),
          .sleeps = count_sleeps(thread_),
          .cpu_time = std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec),
          .io_counts = read_io_counts(thread_),
          .stack = read_stack(frame_)};
}

bool ExitWatch::is_unchanged(const Sample& current, const Sample& earlier) const {
  const std::string_view stack = current.stack;
  return !stack.empty() && current.io_counts == earlier.io_counts &&
         earlier.stack.ends_with(stack.substr(stack.size() - std::min(depth_, stack.size())));
}

void ExitWatch::look(bool children_are_blocked) {
  const Sample current = sample();
  count_waiting(current);
  // One odd sample may be of the middle of a turn.
  if (!is_unchanged(current, steady_) && !is_unchanged(last_, steady_)) {
    steady_ = probed_ = current;
    registers_ = {};
    depth_ = SIZE_MAX;
    probes_ = 0;
    polls_ = false;
  }
  last_ = current;
  const bool is_steady = is_unchanged(current, steady_) && current.time - steady_.time >= kSteadyFor;
  if (is_steady && !polls_ && probes_ < registers_.size() && current.time - begun_ >= kExitIsSlowAfter &&
      current.has_looped_since(probed_) && others_are_blocked(thread_, children_are_blocked))
    probe(current);
}

void ExitWatch::count_waiting(const Sample& current) {
  if (current.sleeps != last_.sleeps) woke_ = current.time;
  const Activity activity = activity_of(thread_);
  // A probe would make poll() and its like fail.
  if (activity == Activity::waiting) probes_ = registers_.size();
  if (activity == Activity::working && !is_unchanged(current, last_)) return;
  if (activity == Activity::sleeping && current.time - woke_ > kLongestNap) return;
  waited_ += std::min(current.time - last_.time, kLongestNap);  // The process may have been stopped.
}

// Whether the thread runs without a sleep, and its registers never repeat. Such work may leave the stack as
// it is.
bool ExitWatch::computes() const {
  std::set<std::size_t> states;
  int unanswered = 0;
  Duration probed_at = sample().cpu_time;
  while (states.size() < kProbesOfWork && unanswered < kMostUnanswered && now() - begun_ < kLongestExit) {
    sleep_for(kWorkBetweenProbes);
    const Sample current = sample();
    if (current.sleeps != last_.sleeps || activity_of(thread_) != Activity::working) break;
    if (current.cpu_time - probed_at < kWorkBetweenProbes) continue;
    const std::optional<Registers> registers = read_registers(thread_);
    if (registers && !states.insert(registers->digest).second) return false;
    unanswered += registers ? 0 : 1;
    probed_at = sample().cpu_time;
  }
  return states.size() == kProbesOfWork || (unanswered == kMostUnanswered && states.size() > 1);
}

void ExitWatch::probe(const Sample& current) {
  const std::optional<Registers> registers = read_registers(thread_);
  if (registers) depth_ = std::min(depth_, frame_ - registers->stack_pointer);
  polls_ = registers && std::ranges::count(registers_, registers) > 0;
  registers_[probes_++] = registers;
  probed_ = current;
}

}  // namespace gracetree::host
