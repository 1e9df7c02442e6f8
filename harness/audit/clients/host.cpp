#include "host.hpp"

#include <csignal>

namespace gracetree::audit {

Host::Host(Client& client)
    : client_(client),
      record_(client.record()),
      ledger_(map_file<Ledger>(client.folder() / "ledger")),
      block_bytes_(client.number("block_bytes")),
      immortal_(client.text("role") == "witness"),
      closures_(client.number("executioners") == 0),
      domain_(Domain::open(client.text("domain"), options())),
      slots_(reinterpret_cast<Slot*>(domain_.region("slots", kSlots * sizeof(Slot)).data())),
      hot_slot_(domain_.root("hot")),
      kind_(client.number("keeper") != 0 ? domain_.register_kind("audit", handler())
                                         : domain_.kind("audit")) {
  struct sigaction action {};
  action.sa_handler = on_signal;
  action.sa_flags = SA_NODEFER | SA_RESTART;
  ::sigaction(SIGUSR1, &action, nullptr);
}

Options Host::options() {
  Options options;
  options.retired_limit = client_.number("retired_limit") + (client_.planted("loose-cap") ? block_bytes_ : 0);
  options.heap_bytes = client_.number("heap_bytes");
  options.max_processors = client_.number("max_processors");
  options.fanout = client_.number("fanout");
  options.first_ticket = Ticket{~Word{0} - 5000};  // so that every run crosses the wrap
  options.housekeeping = client_.number("keeper") != 0;
  options.log_reports = false;
  if (client_.planted("eager-report")) options.stall_after = 1ms;
  options.on_free = [this](const Free& free) {
    if (free.kind == Kind::heap) client_.saw_free(free);
  };
  if (client_.number("unobserved") != 0) options.on_free = nullptr;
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

void Host::stick(Word id, std::atomic<Word>& order_ms) {
  const Word milliseconds = order_ms.exchange(0);
  if (milliseconds == 0) return;
  Event& event = record_.call("stuck", 0, {id});
  sleep_us(milliseconds * 1000);
  event.finish(0);
}

// The effect is one atomic step, with room for a kill on both sides of it.
KindHandler Host::handler() {
  const auto run = [this](const Free& free) {
    const Word id = free.note[0];
    if (free.adopted) sleep_us(30'000);  // for a barrier to overtake it, if it can
    client_.saw_free(free);
    if (mix(id) % 61 == 0) sleep_us(300);
    const bool child = reinterpret_cast<const Version*>(free.bytes.data())->is_child;
    if (child) return;
    stick(id, stick_ms_[0]);
    ledger_.effects[id] += client_.planted("repeated-handler") && id % 50 == 0 ? 2 : 1;
    stick(id, stick_ms_[1]);
    if (mix(id) % 59 == 0) sleep_us(300);
  };
  const auto already_ran = [this](const Free& free) {
    if (client_.planted("forgotten-effect")) return false;
    return !reinterpret_cast<const Version*>(free.bytes.data())->is_child &&
           ledger_.effects[free.note[0]] != 0;
  };
  return {run, already_ran};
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

void Host::obey(const Order& order) {
  static const std::map<std::string, Miscount> kMiscounts{
      {"lost-exit", Miscount::lost_exit},       {"extra-exit", Miscount::extra_exit},
      {"lost-enter", Miscount::lost_enter},     {"extra-enter", Miscount::extra_enter},
      {"lost-exit-in-loop", Miscount::in_loop}, {"lost-exit-in-stall", Miscount::in_stall}};
  Mailbox& mailbox = mailboxes_.at(order.thread);
  if (order.verb == "stall") {
    mailbox.stall_ms = order.milliseconds;
  } else if (order.verb == "flood") {
    flood_until_ = now() + order.milliseconds * 1'000'000;
    if (client_.planted("abort")) std::abort();
    if (client_.planted("membarrier")) ::syscall(SYS_membarrier, 0, 0, 0);
  } else if (order.verb == "exec") {
    mailbox.exec = true;
  } else if (order.verb == "fork") {
    mailbox.stall_ms = order.milliseconds;
    mailbox.fork = true;
  } else if (order.verb == "stick") {
    stick_ms_.at(order.thread) = order.milliseconds;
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
  Word blocks = hot_slot_.load() ? 1 : 0;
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
  const Counters counters = domain_.counters();
  record_.note("counters", 0, {counters.retired_bytes, counters.pending_frees});
  record_.note("census", 0, {blocks, census.live_blocks, census.draft_blocks, census.freeing_blocks});
}

}  // namespace gracetree::audit
