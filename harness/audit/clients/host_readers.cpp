#include <csignal>
#include <optional>

#include "host.hpp"

namespace gracetree::audit {
namespace {

// The copy makes every call that would end its parent's section, and outlives the parent by a while.
void fork_a_copy(Processor& processor) {
  if (::fork() != 0) return;
  if (::fork() == 0) {  // a grandchild, which a kill of the family misses
    processor.quiescent();
    processor.offline();
    processor.~Processor();
    sleep_us(4'000'000);
  }
  std::_Exit(0);
}

}  // namespace

// Odd threads use the trampoline, and even ones the manual calls.
void Host::on_signal(int) {
  Thread* self = Thread::interrupted;
  if (self == nullptr || self->depth >= kInterruptDepth) return;
  const int saved_errno = errno;
  const unsigned depth = ++self->depth;
  const Word number = mix(++self->interrupts) >> 8;
  std::optional<Interrupt> trampoline;
  InterruptToken token = InterruptToken::none;
  if (self->index % 2 == 1) {
    trampoline.emplace(self->processor);
  } else {
    token = self->processor.enter_interrupt();
  }
  self->host.client_.read(self->index, self->processor, self->host.slots_[number % kSlots], [&] {
    if (depth < kInterruptDepth && number % 3 != 0) ::raise(SIGUSR1);
    if (number % 17 == 0) spin_us(60);
  });
  if (!trampoline) self->processor.exit_interrupt(token);
  trampoline.reset();
  --self->depth;
  errno = saved_errno;
}

void Host::hold(Thread& self) {
  if (self.mailbox.exec.load(std::memory_order_relaxed)) ::execlp("cat", "cat", nullptr);
  if (self.mailbox.stall_ms.load(std::memory_order_relaxed) != 0) {
    if (client_.planted("skipped-reader")) self.processor.idle();
    if (self.mailbox.fork.exchange(false)) fork_a_copy(self.processor);
    sleep_us(self.mailbox.stall_ms.exchange(0) * 1000);
    if (client_.planted("skipped-reader")) self.processor.busy();
  } else if (self.dice.one_in(4000)) {
    sleep_us(self.dice.below(4000));
  } else if (self.dice.one_in(60)) {
    spin_us(self.dice.below(100));
  }
}

// Mostly short, and now and then long enough for the tracker to park the processor.
void Host::rest(Thread& self) {
  if (self.mailbox.miscount != Miscount::none) miscount(self);
  sleep_us(self.dice.below(self.dice.one_in(50) ? 60'000 : 2000));
}

void Host::miscount(Thread& self) {
  Processor& processor = self.processor;
  processor.idle();
  const Miscount kind = self.mailbox.miscount.exchange(Miscount::none);
  if (kind == Miscount::in_loop || kind == Miscount::in_stall) return lose_exit_while_busy(self, kind);
  Event& event = record_.call("miscount", self.index, {word(kind)});
  InterruptToken token = kind == Miscount::lost_enter ? InterruptToken::none : processor.enter_interrupt();
  if (kind == Miscount::extra_enter) token = processor.enter_interrupt();
  if (kind == Miscount::extra_exit) {
    // The surplus exit comes inside another entry, whose section must stay protected.
    const InterruptToken inner = processor.enter_interrupt();
    processor.exit_interrupt(inner);
    self.read([&] {
      processor.exit_interrupt(inner);
      sleep_us(100'000);
    });
  }
  if (kind != Miscount::lost_exit) processor.exit_interrupt(token);
  sleep_us(self.mailbox.miscount_ms * 1000);
  processor.busy();
  processor.quiescent();
  processor.idle();
  event.finish(0);
}

// The processor then goes back to its loop, or passes no safe point at all.
void Host::lose_exit_while_busy(Thread& self, Miscount kind) {
  self.processor.busy();
  Event& event = record_.call("miscount", self.index, {word(kind)});
  static_cast<void>(self.processor.enter_interrupt());
  for (const Word until = now() + self.mailbox.miscount_ms * 1'000'000; now() < until; sleep_us(200)) {
    if (kind == Miscount::in_loop) self.processor.quiescent();
  }
  self.processor.idle();
  event.finish(0);
}

void Host::busy_reader(Word thread) {
  Thread self(*this, thread);
  self.take_interrupts();
  const bool writes = client_.number("read_only") == 0;
  while (self.turn()) {
    self.processor.busy();
    for (Word left = self.dice.below(200); left > 0; --left) {
      self.read([&] {
        if (writes && self.dice.one_in(500)) write(self);
        hold(self);
      });
      self.processor.quiescent();
    }
    self.dice.one_in(8) ? self.processor.offline() : self.processor.idle();
    rest(self);
  }
}

// A guard protects "whatever is called meanwhile", so this calls everything that would end a busy section.
void Host::guarded_reader(Word thread) {
  Thread self(*this, thread);
  self.take_interrupts();
  Processor& processor = self.processor;
  while (self.turn()) {
    for (Word left = self.dice.below(100); left > 0; --left) {
      const Guard guard(processor);
      self.read([&] {
        switch (self.dice.below(200)) {
          case 0:
            processor.busy();
            break;
          case 1:
            processor.idle();
            break;
          case 2:
            processor.offline();
            break;
          case 3:
            processor.collect();
            break;
          case 4:
            wait(self, Wait{1 + self.dice.below(2)}, true);
            break;
          case 5:
            write(self);
            break;
          default: {
            const Guard inner(processor);
            processor.quiescent();
          }
        }
        hold(self);
      });
    }
    processor.idle();
    rest(self);
  }
}

void Host::interrupter(Word thread) {
  Dice dice = client_.dice(thread);
  const Word period_us = 4'000'000 / client_.number("interrupts_per_second");
  for (; client_.running(); sleep_us(period_us)) {
    for (int sent = 0, tries = 0; sent < 4 && tries < 64; ++tries) {
      const int target = mailboxes_[1 + dice.below(thread)].id;
      if (target != 0 && ::tgkill(::getpid(), target, SIGUSR1) == 0) ++sent;
    }
    if (client_.planted("idle-wakeup") && dice.one_in(100)) ::tgkill(::getpid(), a_sleeper_, SIGUSR1);
  }
}

// Nearly always in a section, at little cost, so that hundreds can be at once.
void Host::slow_reader(Word thread) {
  Thread self(*this, thread);
  while (self.turn()) {
    self.processor.busy();
    self.read([&] {
      hold(self);
      sleep_us(self.dice.below(self.dice.one_in(2000) ? 250'000 : 80'000));
    });
    self.dice.one_in(4) ? self.processor.idle() : self.processor.quiescent();
  }
}

// Never sleeps unless told to, so that hundreds contend for a core. It records each long wait for its turn.
void Host::spinning_reader(Word thread) {
  Thread self(*this, thread);
  self.processor.busy();
  for (Word last = now(); self.turn();) {
    self.read([&] {
      if (self.mailbox.stall_ms.load(std::memory_order_relaxed) != 0) hold(self);
    });
    last = now();
    self.processor.quiescent();
    if (thread == 10 && client_.planted("no-turn")) {
      self.processor.idle();
      client_.sleep_until_stopped();
    }
    client_.pulse("turn", thread, last);
  }
}

// Idle for about as long as the tracker takes to park it, and then in a section long enough to span a free.
void Host::rare_reader(Word thread) {
  Thread self(*this, thread);
  for (; self.turn(); sleep_us(self.dice.below(400'000))) {
    const Guard guard(self.processor);
    self.read([&] { sleep_us(self.dice.below(3000)); });
  }
}

// With hot_writer, which frees within microseconds, this looks for races in going idle and coming back.
void Host::hot_reader(Word thread) {
  Thread self(*this, thread);
  const auto dawdle = [&self] {
    if (self.dice.one_in(4)) spin_us(self.dice.below(self.dice.one_in(16) ? 15 : 3));
  };
  while (self.turn()) {
    const bool guarded = self.dice.one_in(2);
    guarded ? self.processor.lock() : self.processor.busy();
    for (Word left = 1 + self.dice.below(3); left > 0; --left) {
      client_.read(thread, self.processor, hot_slot_, dawdle);
      self.processor.quiescent();
    }
    guarded ? self.processor.unlock() : self.processor.idle();
    dawdle();
    if (self.dice.one_in(2000)) sleep_us(self.dice.below(3000));
  }
}

}  // namespace gracetree::audit
