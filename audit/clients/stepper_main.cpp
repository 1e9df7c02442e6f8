// Runs one client in slow motion, as a debugger would: `gracetree-audit-stepper PID SEED`. It ends with the
// client.
//
// A pause or a kill that is dealt by the clock nearly always lands where a thread spends its time. This steps
// threads an instruction at a time and holds them at random, so that a window of two instructions is as
// likely to be hit as any other, in the library's own threads too.
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <optional>

#include "client.hpp"

namespace gracetree::audit {
namespace {

constexpr Word kLongestBurst = 6000;  // instructions
constexpr Word kHoldEvery = 100;
constexpr Word kLongestHoldUs = 3000;

// Waits for the thread to stop. Gives the signal that it must then receive, or nothing if it has ended.
std::optional<long> await_stop(pid_t thread) {
  int status = 0;
  if (::waitpid(thread, &status, __WALL) < 0 || !WIFSTOPPED(status)) return std::nullopt;
  const bool caused_here = WSTOPSIG(status) == SIGTRAP || status >> 16 == PTRACE_EVENT_STOP;
  return caused_here ? 0 : WSTOPSIG(status);
}

std::atomic<bool> attached{false};

// False once the thread has ended.
bool step_a_burst(pid_t thread, Dice& dice) {
  if (::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) return false;
  attached = true;
  ::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  std::optional<long> signal = await_stop(thread);
  for (Word left = dice.below(kLongestBurst); signal && left > 0; --left) {
    if (dice.one_in(kHoldEvery)) sleep_us(dice.below(kLongestHoldUs));
    ::ptrace(PTRACE_SINGLESTEP, thread, nullptr, *signal);
    signal = await_stop(thread);
  }
  return signal && ::ptrace(PTRACE_DETACH, thread, nullptr, *signal) == 0;
}

}  // namespace
}  // namespace gracetree::audit

int main(int count, char** arguments) {
  using namespace gracetree::audit;
  if (count != 3) return 2;
  const std::filesystem::path tasks = std::filesystem::path("/proc") / arguments[1] / "task";
  const Word seed = std::stoull(arguments[2]);
  {
    std::map<pid_t, std::jthread> steppers;
    for (std::error_code gone; !gone; sleep_us(50'000)) {
      for (std::filesystem::directory_iterator task(tasks, gone), end; task != end; task.increment(gone)) {
        const pid_t thread = std::stoi(task->path().filename());
        steppers.try_emplace(thread, [seed, thread] {
          for (Dice dice{seed << 32 | word(thread)}; step_a_burst(thread, dice);)
            sleep_us(dice.below(20'000));
        });
      }
    }
  }
  if (!attached) std::cerr << "no thread could be stepped; the audit needs leave to use ptrace\n";
  return attached ? 0 : 1;
}
