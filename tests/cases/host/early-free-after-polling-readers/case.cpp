// The domain is closed. An exempt processor makes calls that retire nothing, as a replica that loads does,
// while a second process polls Domain::readers() for 30 ms. That process then calls synchronize(), and is
// paused just before it evicts the processor, which meanwhile begins one more call and is paused in turn.
// Both go on. The processor then opens a guard, and a later synchronize() must wait for it. The control does
// not poll.
//
// A thread is paused as a debugger would do it, by single steps up to a function of the library. x86-64 only.
#include "case.hpp"

#include <ucontext.h>

using gracetree::Status;

extern "C" void evict() asm("_ZNK9gracetree4host4Tree5evictENS0_7ActorIdENS0_9ChildWordE")
    __attribute__((weak));
extern "C" void link_up() asm("_ZNK9gracetree4host4Tree4linkENS0_7ActorIdE") __attribute__((weak));

enum Step { kWrite = 1, kWriting, kStop, kStopped, kSamplerPaused, kReplicaPaused, kRead, kReading };
std::atomic<int>* step;

void await(int wanted, long limit_us = 5'000'000) {
  for (const long begin = now_us(); *step != wanted && now_us() - begin < limit_us;) continue;
}

constexpr long kTrapFlag = 0x100;
void (*pause_at)();
void (*while_paused)();

void on_step(int, siginfo_t*, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (pause_at != nullptr && registers[REG_RIP] != reinterpret_cast<greg_t>(pause_at)) return;
  if (pause_at == link_up) {  // go on to its return
    pause_at = *reinterpret_cast<void (**)()>(registers[REG_RSP]);
    return;
  }
  registers[REG_EFL] &= ~kTrapFlag;
  if (std::exchange(pause_at, nullptr) != nullptr) while_paused();
}

template <class Call>
void call_and_pause(Call call, void (*where)(), void (*meanwhile)()) {
  pause_at = where;
  while_paused = meanwhile;
  asm volatile("sub $128, %%rsp; pushf; orq $0x100, (%%rsp); popf; add $128, %%rsp" ::: "memory", "cc");
  call();
  if (std::exchange(pause_at, nullptr) != nullptr) meanwhile();  // it never got there
  asm volatile("" ::: "memory");
}

void replica() {
  run_on({own_cores().back()});
  const auto domain = gracetree::Domain::open("polled", {.create = false, .housekeeping = false});
  gracetree::Processor self(domain, "replica", gracetree::Admission::exempt);
  gracetree::Slot& slot = domain.root("slot");
  if (self.replace(slot, self.make<long>(1)) != Status::ok) set_up_failed("replace");
  const auto insert_if_absent = [&] {
    gracetree::Draft draft = self.make<long>(2);
    (void)self.replace(slot, gracetree::Ref{}, draft);
  };
  for (;;) {
    await(kWrite);
    *step = kWriting;
    for (; *step == kWriting; spin_us(1)) insert_if_absent();
    *step = kStopped;
    await(kSamplerPaused);
    call_and_pause(insert_if_absent, link_up, [] {
      *step = kReplicaPaused;
      await(kRead);
    });
    const gracetree::Guard guard(self);
    *step = kReading;
    await(kWrite);
  }
}

int main() {
  if (own_cores().size() < 2) set_up_failed("needs two cores");
  if (evict == nullptr || link_up == nullptr) set_up_failed("the library has no Tree::evict or Tree::link");
  step = &shared<std::atomic<int>>();
  struct sigaction action {};
  action.sa_sigaction = on_step;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGTRAP, &action, nullptr);
  const auto domain = gracetree::Domain::open(
      "polled", {.max_processors = 64, .membership = {gracetree::Membership::State::joining}});
  const pid_t child = spawn(replica);
  run_on({own_cores().front()});
  constexpr int kTrials = 20;
  int early = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    *step = kWrite;
    await(kWriting);
    for (const long begin = now_us(); now_us() - begin < 30'000;) {
      if (!control()) domain.readers();
    }
    *step = kStop;
    await(kStopped);
    call_and_pause([&] { domain.synchronize(50ms); }, evict,
                   [] {
                     *step = kSamplerPaused;
                     await(kReplicaPaused);
                   });
    *step = kRead;
    await(kReading);
    if (*step != kReading) set_up_failed("the replica does not answer");
    early += domain.synchronize(20ms) == Status::ok;
  }
  end_all({child});
  std::printf("%s: synchronize() returned under an older guard in %d of %d trials\n",
              early != 0 ? "BUG" : "ok", early, kTrials);
  finish(early != 0);
}
