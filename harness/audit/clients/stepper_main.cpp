// Runs every thread of one client in slow motion, the library's own too, and holds them at random:
// `gracetree-audit-stepper PID SEED`. It ends with the client.
#include "client.hpp"
#include "stepping.hpp"

namespace gracetree::audit {
namespace {

constexpr Word kLongestBurstUs = 200'000;  // well short of a stall, and not counting the thread's own sleeps
constexpr Word kHoldEvery = 100;
constexpr Word kLongestHoldUs = 3000;

std::atomic<bool> attached{false};

// False once the thread has ended.
bool step_a_burst(pid_t thread, Dice& dice) {
  if (::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) return false;
  attached = true;
  ::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  std::optional<long> signal = await_stop(thread);
  for (Word spent = 0, burst = dice.below(kLongestBurstUs); signal && spent < burst;) {
    const Word begin = now();
    if (dice.one_in(kHoldEvery)) sleep_us(dice.below(kLongestHoldUs));
    signal = step(thread, *signal);
    spent += std::min((now() - begin) / 1000, 2 * kLongestHoldUs);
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
