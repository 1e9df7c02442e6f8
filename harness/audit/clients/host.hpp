// The threads of a process that uses one domain.
#pragma once

#include <csignal>

#include "client.hpp"

namespace gracetree::audit {

// Shared by all clients, outside the domain: it numbers the retirements and counts their handlers' effects.
struct Ledger {
  std::atomic<Word> issued;
  std::array<std::atomic<std::uint8_t>, std::size_t{1} << 25> effects;
};

// The judge has the same numbers.
enum class Retirement : Word { replace = 1, insert, erase, payload, closure };
enum class Wait : Word { normal = 1, expedited, polled, barrier };
enum class Miscount : Word { none, lost_exit, extra_exit, lost_enter, extra_enter, in_loop, in_stall };

class Host {
 public:
  static constexpr std::size_t kSlots = 32;
  static constexpr std::size_t kErasedSlots = 8;  // the first slots may be null; the others never are
  static constexpr unsigned kInterruptDepth = 5;

  explicit Host(Client& client);

  // Each is the body of one thread.
  void busy_reader(Word thread);
  void guarded_reader(Word thread);
  void writer(Word thread);
  void waiter(Word thread);
  void sleeper(Word thread);
  void interrupter(Word thread);
  void flooder(Word thread);
  void visitors(Word thread);
  void slow_reader(Word thread);
  void spinning_reader(Word thread);
  void wide_reader(Word thread);
  void rare_reader(Word thread);
  void hot_reader(Word thread);
  void hot_writer(Word thread);
  void executioner(Word thread);

  void obey(const Order& order);
  void fill();
  void barrier(Word thread);
  // Drains the domain, and records what is left in it.
  void take_stock();

 private:
  struct Thread;
  struct Mailbox {
    std::atomic<int> id{0};  // the kernel's, while it takes interrupts
    std::atomic<Word> stall_ms{0};
    std::atomic<bool> exec{false};
    std::atomic<bool> fork{false};
    std::atomic<Word> miscount_ms{0};
    std::atomic<Miscount> miscount{Miscount::none};
  };

  Options options();
  KindHandler handler();
  void stick(Word id, std::atomic<Word>& order_ms);
  static void on_signal(int);
  void hold(Thread& self);
  void rest(Thread& self);
  void miscount(Thread& self);
  void lose_exit_while_busy(Thread& self, Miscount kind);
  void write(Thread& self);
  void swap_version(Thread& self, Word id, std::size_t index, const Disposal& disposal);
  [[noreturn]] void write_until_killed(Word thread, Word seed);
  void swap_batch(Thread& self);
  void overwrite(Thread& self, Word id, const Disposal& disposal);
  Draft draft(Thread& self, Word id, Ref child = {});
  void wait(Thread& self, Wait kind, bool guarded);

  Client& client_;
  Record& record_;
  Ledger& ledger_;
  Word block_bytes_;
  bool immortal_;  // the director never kills it, so it may use the calls that are not crash-safe
  bool closures_;  // which need a thread of the library's in this process
  Domain domain_;
  Slot* slots_;
  Slot& hot_slot_;
  Kind kind_;
  std::array<Mailbox, Record::kThreads> mailboxes_;
  std::atomic<Word> flood_until_{0};
  std::array<std::atomic<Word>, 2> stick_ms_{};  // for the next handler: before its effect, and after
  std::atomic<int> a_sleeper_{0};
};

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
  // A doomed writer stops just before its next call, and its executioner steps it from there.
  void stop_if_doomed() {
    if (std::exchange(doomed, false)) ::raise(SIGSTOP);
  }
  Event& begin_retiring(const Values& values) {
    Event& event = host.record_.call("retire", index, values);
    stop_if_doomed();
    return event;
  }
  void read(auto hold) { host.client_.read(index, processor, host.slots_[dice.below(kSlots)], hold); }

  static inline thread_local std::atomic<Thread*> interrupted{nullptr};
  Host& host;
  Word index;
  Mailbox& mailbox;
  Dice dice;
  Processor processor;
  Word last_turn = now();
  bool doomed = false;
  std::atomic<unsigned> depth{0};
  std::atomic<unsigned> interrupts{0};
};

}  // namespace gracetree::audit
