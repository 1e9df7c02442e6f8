#include <csignal>
#include <optional>

#include "host.hpp"

namespace gracetree::audit {
namespace {

constexpr std::size_t kErasedSlots = 8;  // the first slots may be null; the others never are
constexpr unsigned kInterruptDepth = 5;

Word word(auto value) { return static_cast<Word>(value); }

}  // namespace

struct Host::Thread {
  Thread(Host& owner, Word number)
      : host(owner),
        index(number),
        mailbox(owner.mailboxes_[number]),
        dice(owner.client_.dice(number)),
        processor(owner.domain_, owner.client_.name_of(number)) {}
  ~Thread() {
    mailbox.id = 0;
    interrupted = nullptr;
  }

  void take_interrupts() {
    interrupted = this;
    mailbox.id = ::gettid();
  }
  bool turn() {
    host.client_.pulse("slow", index, last_turn);
    return host.client_.running();
  }
  void read(auto hold) { host.client_.read(index, processor, host.slots_[dice.below(kSlots)], hold); }

  static inline thread_local std::atomic<Thread*> interrupted{nullptr};
  Host& host;
  Word index;
  Mailbox& mailbox;
  Dice dice;
  Processor processor;
  Word last_turn = now();
  std::atomic<unsigned> depth{0};
  std::atomic<unsigned> interrupts{0};
};

Host::Host(Client& client)
    : client_(client),
      record_(client.record()),
      ledger_(map_file<Ledger>(client.folder() / "ledger")),
      block_bytes_(client.number("block_bytes")),
      domain_(Domain::open(client.text("domain"), options())),
      slots_(reinterpret_cast<Slot*>(domain_.region("slots", kSlots * sizeof(Slot)).data())),
      kind_(client.number("keeper") != 0 ? domain_.register_kind("audit", handler())
                                         : domain_.kind("audit")) {
  struct sigaction action {};
  action.sa_handler = on_signal;
  action.sa_flags = SA_NODEFER | SA_RESTART;
  ::sigaction(SIGUSR1, &action, nullptr);
}

Options Host::options() {
  Options options;
  options.retired_limit = client_.number("retired_limit") * (client_.planted("no-cap") ? 100 : 1);
  options.max_processors = client_.number("max_processors");
  options.fanout = client_.number("fanout");
  options.first_ticket = Ticket{~Word{0} - 5000};  // so that every run crosses the wrap
  options.housekeeping = client_.number("keeper") != 0;
  options.log_reports = false;
  if (client_.planted("eager-report")) options.stall_after = 1ms;
  options.on_free = [this](const Free& free) {
    if (free.kind == Kind::heap) client_.saw_free(free);
  };
  if (client_.text("role") != "witness") return options;
  options.on_report = [this](const Report& report) {
    if (client_.planted("late-report")) sleep_us(2'100'000);
    const auto [process, thread] = Client::owner_of(report.name);
    record_.note("report", thread,
                 {process, Label{to_string(report.kind)}.word, word(report.process),
                  Label{to_string(report.state)}.word});
    std::cerr << now() << ' ' << to_string(report) << '\n';
  };
  return options;
}

// The effect is one atomic step, with room for a kill on both sides of it.
KindHandler Host::handler() {
  const auto run = [this](const Free& free) {
    const Word id = free.note[0];
    client_.saw_free(free);
    if (mix(id) % 61 == 0) sleep_us(300);
    const bool child = reinterpret_cast<const Version*>(free.bytes.data())->is_child;
    if (!child) ledger_.effects[id] += client_.planted("repeated-handler") && id % 50 == 0 ? 2 : 1;
    if (mix(id) % 59 == 0) sleep_us(300);
  };
  const auto already_ran = [this](const Free& free) {
    return !reinterpret_cast<const Version*>(free.bytes.data())->is_child &&
           ledger_.effects[free.note[0]] != 0;
  };
  return {run, already_ran};
}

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
  if (self.mailbox.stall_ms.load(std::memory_order_relaxed) != 0) {
    if (client_.planted("skipped-reader")) self.processor.idle();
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

void Host::busy_reader(Word thread) {
  Thread self(*this, thread);
  self.take_interrupts();
  while (self.turn()) {
    self.processor.busy();
    for (Word left = self.dice.below(200); left > 0; --left) {
      self.read([&] {
        if (self.dice.one_in(500)) write(self);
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

Draft Host::draft(Thread& self, Word id, Ref child) {
  const Word bytes =
      block_bytes_ != 0 ? block_bytes_ : sizeof(Version) + self.dice.below(Word{16} << self.dice.below(9));
  Draft block = self.processor.allocate(bytes);
  if (block) new (block.data()) Version(id, child);
  return block;
}

// The conditional forms, with a child block in some versions. The caller is in a section.
void Host::swap_version(Thread& self, Word id, std::size_t index, const Disposal& disposal) {
  Slot& slot = slots_[index];
  const Ref old = slot.load();
  const Ref old_child = old ? domain_.get<Version>(old)->child.load() : Ref{};
  Change change{.disposal = disposal, .also_retire = {&old_child, old_child ? 1U : 0U}};
  if (old && index < kErasedSlots && self.dice.one_in(3)) {
    Event& event = record_.call("retire", self.index, {id, word(Retirement::erase), word(disposal.kind)});
    event.finish(word(self.processor.erase(slot, old, change)));
    return;
  }
  Draft child;
  if (index < kSlots / 2 && self.dice.one_in(2)) child = draft(self, id);
  if (child) {
    child.as<Version>()->is_child = true;
    change.also_publish = {&child, 1};
  }
  Draft fresh = draft(self, id, child.ref());
  const bool sabotaged =
      old && !old_child && id % 20 == 0 && (client_.planted("early-free") || client_.planted("lost-free"));
  change.keep_old = sabotaged;
  const Retirement how = old ? Retirement::replace : Retirement::insert;
  Event& event = record_.call("retire", self.index, {id, word(how), word(disposal.kind)});
  const Status status = self.processor.replace(slot, old, fresh, change);
  event.finish(word(status));
  if (sabotaged && status == Status::ok && client_.planted("early-free")) {
    client_.saw_free({.bytes = {domain_.get<std::byte>(old), sizeof(Version)}, .note = disposal.note});
    domain_.free_now(old);
  }
}

void Host::overwrite(Thread& self, Word id, const Disposal& disposal) {
  Slot& slot = slots_[kSlots / 2 + self.dice.below(kSlots / 2)];
  Draft fresh = draft(self, id);
  Event& event = record_.call("retire", self.index, {id, word(Retirement::replace), word(disposal.kind)});
  event.finish(word(self.processor.replace(slot, std::move(fresh), {.disposal = disposal})));
}

void Host::write(Thread& self) {
  const Word id = ++ledger_.issued;
  const Disposal disposal{.kind = self.dice.one_in(4) ? kind_ : Kind::heap, .note = {id}};
  const Word choice = self.dice.below(block_bytes_ != 0 ? 14 : 16);
  if (choice < 9) {
    const Guard guard(self.processor);
    const std::size_t index = self.dice.below(kSlots);
    client_.read(self.index, self.processor, slots_[index], [&] { swap_version(self, id, index, disposal); });
  } else if (choice < 14) {
    overwrite(self, id, disposal);
  } else if (choice == 14) {
    const Version payload(0);
    Event& event = record_.call("retire", self.index, {id, word(Retirement::payload), word(kind_)});
    event.finish(
        word(self.processor.defer(std::as_bytes(std::span{&payload, 1}), {.kind = kind_, .note = {id}})));
  } else {
    Event& event = record_.call("retire", self.index, {id, word(Retirement::closure)});
    event.finish(word(domain_.defer([this, id] { record_.note("free", 0, {id, 0, 4}); })));
  }
}

void Host::writer(Word thread) {
  Thread self(*this, thread);
  self.take_interrupts();
  const Word period_us = 8'000'000 / client_.number("writes_per_second");
  const bool collects = (client_.id() + thread) % 3 != 0;
  while (self.turn()) {
    for (Word left = 1 + self.dice.below(15); left > 0; --left) write(self);
    for (Word left = collects ? self.dice.below(40) : 0; left > 0 && self.processor.collect() != 0;) --left;
    self.dice.one_in(16) ? self.processor.offline() : self.processor.idle();
    sleep_us(self.dice.below(2 * period_us));
  }
}

void Host::wait(Thread& self, Wait kind, bool guarded) {
  Event& event = record_.call("wait", self.index, {word(kind), guarded});
  Status status = Status::ok;
  while (client_.planted("starved") && kind == Wait::normal && !guarded && now() < flood_until_)
    sleep_us(1000);
  if (client_.planted("short-wait")) {
    // Says that the grace period is over without asking.
  } else if (kind == Wait::normal) {
    status = self.processor.synchronize();
  } else if (kind == Wait::expedited) {
    status = self.processor.synchronize_expedited();
  } else {
    for (const Ticket ticket = domain_.start_grace_period(); !domain_.poll(ticket);) sleep_us(50);
  }
  event.finish(word(status));
}

void Host::barrier(Word thread) {
  Event& event = record_.call("wait", thread, {word(Wait::barrier)});
  event.finish(
      word(client_.planted("short-barrier") ? domain_.synchronize(1us), Status::ok : domain_.barrier(30s)));
}

void Host::waiter(Word thread) {
  Thread self(*this, thread);
  while (client_.running()) {
    const Wait kind{1 + self.dice.below(4)};
    if (kind == Wait::barrier) {
      barrier(thread);
    } else {
      if (kind != Wait::polled && self.dice.one_in(2)) self.processor.busy();
      wait(self, kind, false);
      self.processor.idle();
    }
    self.last_turn = now();
    sleep_us(self.dice.below(4000));
  }
}

// Goes to sleep with frees of its own still queued.
void Host::sleeper(Word thread) {
  Thread self(*this, thread);
  self.processor.busy();
  for (int i = 0; i < 4; ++i) write(self);
  a_sleeper_ = ::gettid();
  doze(client_, thread, self.processor);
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

// Asks as fast as it can. One request in 1,024 is followed to its end and recorded.
void Host::flooder(Word thread) {
  for (; client_.running(); sleep_us(10'000)) {
    if (now() >= flood_until_) continue;
    Event& flood = record_.call("flood", thread);
    Word requests = 0;
    Event* followed = nullptr;
    Ticket awaited;
    for (Ticket ticket; now() < flood_until_ || followed != nullptr; ++requests) {
      if (followed == nullptr && requests % 1024 == 0) {
        followed = &record_.call("wait", thread, {word(Wait::expedited)});
        if (const Status status = domain_.expedite(awaited); status != Status::ok) {
          std::exchange(followed, nullptr)->finish(word(status));
        }
      } else {
        domain_.expedite(ticket);
      }
      if (followed != nullptr && domain_.poll(awaited))
        std::exchange(followed, nullptr)->finish(word(Status::ok));
    }
    flood.finish(requests);
  }
}

// Short-lived threads that leave frees queued. Some end inside a section, holding a draft, without leaving.
void Host::visitors(Word thread) {
  Dice dice = client_.dice(thread);
  for (; client_.running(); sleep_us(dice.below(40'000))) {
    std::thread([&] {
      auto self = std::make_unique<Thread>(*this, thread);
      self->dice = Dice{dice.below(~Word{0})};
      for (int i = 0; i < 8; ++i) write(*self);
      self->turn();
      if (!dice.one_in(8)) return;
      self->processor.busy();
      static_cast<void>(std::make_unique<Draft>(draft(*self, 0)).release());
      record_.note("abandon", thread);
      static_cast<void>(self.release());
    }).join();
  }
}

void Host::obey(const Order& order) {
  static const std::map<std::string, Miscount> kMiscounts{{"lost-exit", Miscount::lost_exit},
                                                          {"extra-exit", Miscount::extra_exit},
                                                          {"lost-enter", Miscount::lost_enter},
                                                          {"extra-enter", Miscount::extra_enter}};
  Mailbox& mailbox = mailboxes_.at(order.thread);
  if (order.verb == "stall") {
    mailbox.stall_ms = order.milliseconds;
  } else if (order.verb == "flood") {
    flood_until_ = now() + order.milliseconds * 1'000'000;
    if (client_.planted("abort")) std::abort();
  } else {
    mailbox.miscount_ms = order.milliseconds;
    mailbox.miscount = kMiscounts.at(order.verb);
  }
}

void Host::fill() {
  Thread self(*this, 0);
  for (std::size_t index = 0; index < kSlots; ++index) {
    const Guard guard(self.processor);
    const Word id = ++ledger_.issued;
    swap_version(self, id, index, {.note = {id}});
  }
}

void Host::take_stock() {
  barrier(0);
  Word blocks = 0;
  for (std::size_t index = 0; index < kSlots; ++index) {
    const auto* version = domain_.get<Version>(slots_[index].load());
    if (version == nullptr) continue;
    record_.note("final", 0, {version->id, index});
    blocks += version->child.load() ? 2 : 1;
  }
  // A dead thread's drafts are no accepted free, so the barrier need not wait for them.
  Census census = domain_.census();
  for (int tries = 0; tries < 200 && census.draft_blocks != 0; ++tries) {
    sleep_us(10'000);
    census = domain_.census();
  }
  record_.note("census", 0, {blocks, census.live_blocks, census.draft_blocks, census.freeing_blocks});
}

}  // namespace gracetree::audit
