#include "host/os/thread_probe.hpp"

#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <span>
#include <string>

#include "host/os/clock.hpp"
#include "host/os/files.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kStackBytes = 16 << 10;
constexpr Duration kAnswerWithin = 500ms;

constinit std::atomic<std::size_t> answered_digest{0};
constinit std::atomic<std::uintptr_t> answered_stack_pointer{0};  // written last

template <class Value>
void mix(std::size_t& digest, const Value& value) noexcept {
  const std::hash<std::string_view> hash;
  const std::array pair{digest, hash({reinterpret_cast<const char*>(&value), sizeof value})};
  digest = hash({reinterpret_cast<const char*>(pair.data()), sizeof pair});
}

std::size_t digest_floating_point([[maybe_unused]] const mcontext_t& machine) noexcept {
  std::size_t digest = 0;
#if defined(__x86_64__)
  if (machine.fpregs == nullptr) return digest;
  mix(digest, machine.fpregs->_xmm);
  for (const auto& extended : machine.fpregs->_st) {
    mix(digest, extended.significand);
    mix(digest, extended.exponent);
  }
#elif defined(__aarch64__)
  const auto& first = *reinterpret_cast<const fpsimd_context*>(machine.__reserved);
  if (first.head.magic == FPSIMD_MAGIC) mix(digest, first.vregs);
#endif
  return digest;
}

void answer_probe(int /*signal*/, siginfo_t* /*info*/, void* context) {
  const mcontext_t& machine = static_cast<const ucontext_t*>(context)->uc_mcontext;
#if defined(__x86_64__)
  const auto registers = std::span(machine.gregs).first(REG_RIP + 1);
  const auto stack_pointer = machine.gregs[REG_RSP];
#elif defined(__aarch64__)
  const std::span registers(machine.regs);
  const auto stack_pointer = machine.sp;
#else
  const std::span<const long> registers;
  const long stack_pointer = 0;
#endif
  std::size_t digest = digest_floating_point(machine);
  for (const auto word : registers) {
    // A sleep that this signal has ended is the same as one that had just run out.
    mix(digest, static_cast<std::int64_t>(word) == -EINTR ? 0 : static_cast<std::size_t>(word));
  }
  answered_digest = digest;
  answered_stack_pointer = static_cast<std::uintptr_t>(stack_pointer);
}

}  // namespace

std::string read_io_counts(pid_t thread) {
  return read_small_file("/proc/self/task/" + std::to_string(thread) + "/io").value_or("");
}

std::string read_stack(std::uintptr_t frame) {
  std::string stack(kStackBytes, '\0');
  std::ifstream memory("/proc/thread-self/mem");
  memory.seekg(static_cast<std::streamoff>(frame - kStackBytes));
  return memory.read(stack.data(), kStackBytes) ? stack : "";
}

std::optional<Registers> read_registers(pid_t thread) noexcept {
  struct sigaction before {};
  if (sigaction(SIGURG, nullptr, &before) != 0 || before.sa_handler != SIG_DFL) return std::nullopt;
  struct sigaction probe {};
  probe.sa_sigaction = answer_probe;
  probe.sa_flags = SA_SIGINFO | SA_RESTART;
  answered_stack_pointer = 0;
  if (sigaction(SIGURG, &probe, nullptr) == 0 && tgkill(getpid(), thread, SIGURG) == 0) {
    for (const Instant begin = now(); answered_stack_pointer == 0 && now() - begin < kAnswerWithin;)
      back_off(now() - begin, kAnswerWithin);
  }
  sigaction(SIGURG, &before, nullptr);  // which discards the signal if it is still pending
  if (answered_stack_pointer == 0) return std::nullopt;
  return Registers{answered_stack_pointer, answered_digest};
}

}  // namespace gracetree::host
