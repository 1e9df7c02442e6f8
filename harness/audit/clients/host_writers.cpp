#include <csignal>

#include "host.hpp"
#include "stepping.hpp"

namespace gracetree::audit {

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
    Event& event = self.begin_retiring({id, word(Retirement::erase), word(disposal.kind)});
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
  const bool by_hand = immortal_ && block_bytes_ == 0 && old && !old_child && !sabotaged && id % 2 == 1;
  change.keep_old = sabotaged || by_hand;
  const Retirement how = old ? Retirement::replace : Retirement::insert;
  Event& event = self.begin_retiring({id, word(how), word(disposal.kind)});
  Status status = self.processor.replace(slot, old, fresh, change);
  if (by_hand && status == Status::ok) status = self.processor.retire(old, disposal);
  event.finish(word(status));
  if (sabotaged && status == Status::ok && client_.planted("early-free")) {
    client_.saw_free({.bytes = {domain_.get<std::byte>(old), sizeof(Version)}, .note = disposal.note});
    domain_.free_now(old);
  }
}

void Host::overwrite(Thread& self, Word id, const Disposal& disposal) {
  Slot& slot = slots_[kSlots / 2 + self.dice.below(kSlots / 2)];
  Draft fresh = draft(self, id);
  Event& event = self.begin_retiring({id, word(Retirement::replace), word(disposal.kind)});
  event.finish(word(self.processor.replace(slot, std::move(fresh), {.disposal = disposal})));
}

// One batch has one note, so each swap says which version it expects, and the judge matches the frees to
// that.
void Host::swap_batch(Thread& self) {
  const Guard guard(self.processor);
  const Word count = 1 + self.dice.below(self.dice.one_in(10) ? kMaxDrafts : 8);
  const Word first = ledger_.issued.fetch_add(count) + 1;
  std::map<Slot*, Ref> planned;  // a slot may come up twice
  std::vector<Swap> swaps;
  std::vector<Event*> events;
  for (Word id = first; id < first + count && (swaps.empty() || swaps.back().draft); ++id) {
    Slot* slot = &slots_[kSlots / 2 + self.dice.below(kSlots / 2)];
    Ref& held = planned.try_emplace(slot, slot->load()).first->second;
    const Word place = client_.planted("reversed-batch") ? first + count - id : id - first;
    record_.note("swap", self.index, {id, first, held ? domain_.get<Version>(held)->id.load() : 0, place});
    swaps.push_back({slot, draft(self, id), held});
    held = swaps.back().draft.ref();
    events.push_back(&record_.call("retire", self.index, {id, word(Retirement::replace)}));
  }
  self.stop_if_doomed();
  const BatchResult progress = self.processor.replace(swaps, {.note = {first}});
  for (std::size_t i = 0; i < events.size(); ++i)
    events[i]->finish(word(i < progress.done    ? Status::ok
                           : i == progress.done ? progress.status
                                                : Status::conflict));
}

void Host::write(Thread& self) {
  if (self.dice.one_in(24)) return swap_batch(self);
  const Word id = ++ledger_.issued;
  const Disposal disposal{.kind = self.dice.one_in(4) ? kind_ : Kind::heap, .note = {id}};
  const Word choice = self.dice.below(block_bytes_ != 0 ? 14 : closures_ ? 16 : 15);
  if (choice < 9) {
    const Guard guard(self.processor);
    const std::size_t index = self.dice.below(kSlots);
    client_.read(self.index, self.processor, slots_[index], [&] { swap_version(self, id, index, disposal); });
  } else if (choice < 14) {
    overwrite(self, id, disposal);
  } else if (choice == 14) {
    const Version payload(0);
    Event& event = self.begin_retiring({id, word(Retirement::payload), word(kind_)});
    event.finish(
        word(self.processor.defer(std::as_bytes(std::span{&payload, 1}), {.kind = kind_, .note = {id}})));
  } else {
    Event& event = self.begin_retiring({id, word(Retirement::closure)});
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

// Goes to sleep with frees of its own still queued.
void Host::sleeper(Word thread) {
  Thread self(*this, thread);
  self.processor.busy();
  for (int i = 0; i < 4; ++i) write(self);
  a_sleeper_ = ::gettid();
  doze(client_, thread, self.processor);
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

void Host::write_until_killed(Word thread, Word seed) {
  Thread self(*this, thread);
  self.dice = Dice{seed};
  for (Word left = 1 + self.dice.below(3); left > 0; --left) write(self);
  if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) std::_Exit(1);
  self.doomed = true;
  for (;; self.processor.collect()) {
    if (seed % 3 != 0) {
      write(self);
      continue;
    }
    const Guard guard(self.processor);  // erasures are too rare among the other writes
    const Word id = ++ledger_.issued;
    swap_version(self, id, self.dice.below(kErasedSlots), {.note = {id}});
  }
}

// Starts one writer process after another, which write to this one's record. It stops each after a random
// number of instructions, lets rivals work on what it has left half done, and kills it.
void Host::executioner(Word thread) {
  constexpr Word kStepsInACall = 400;
  for (Dice dice = client_.dice(thread); client_.running();) {
    const Word seed = dice.below(~Word{0});
    const pid_t child = ::fork();
    if (child == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      Host(client_).write_until_killed(thread, seed);
    }
    bool stopped = child > 0 && await_stop(child).has_value();
    for (Word left = dice.below(kStepsInACall << (dice.one_in(4) ? 2 : 0)); stopped && left > 0; --left)
      stopped = step(child, 0) == 0;
    if (!stopped) throw Error("a writer crashed, or could not be traced");
    if (dice.one_in(2)) sleep_us(dice.below(15'000));
    if (const Word since = record_.open[thread].since.exchange(0); since != 0)
      record_.add("section", thread, since, now(), {0, 1});
    record_.note("death", thread, {word(child)});
    ::kill(child, SIGKILL);
    while (await_stop(child)) {
    }
  }
}

// Too fast to record: the seals and the final census judge it.
void Host::hot_writer(Word thread) {
  Thread self(*this, thread);
  for (Word id = client_.id() << 40 | thread << 32; self.turn();) {
    const Ref old = hot_slot_.load();
    if (self.dice.one_in(8)) {
      std::vector<Swap> swaps(1 + self.dice.below(12));
      for (Swap& swap : swaps) swap = {&hot_slot_, draft(self, ++id)};
      if (self.processor.replace(swaps).done == 0) continue;
    } else if (self.processor.replace(hot_slot_, draft(self, ++id)) != Status::ok) {
      continue;
    }
    if (old && client_.planted("early-free")) domain_.get<Version>(old)->seal = 0;
    for (Word left = self.dice.below(20); left > 0 && self.processor.collect() != 0;) --left;
  }
}

}  // namespace gracetree::audit
