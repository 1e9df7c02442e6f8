// Three processes. One closes and opens the domain, as an agent does when its host joins and then starts to
// leave. One replaces a block, and poisons each that is freed. One reads: under busy(), a Guard, or an
// Interrupt. No block may be poisoned while it is held. In the control, the door stays open for 2 ms each
// time.
#include "case.hpp"

using gracetree::Membership;

constexpr std::uint64_t kGood = 0x600d, kPoison = 0xdead;

struct Block {
  std::atomic<std::uint64_t> seal, serial;
};
struct Board {
  std::atomic<bool> stay_open, is_open, done;
  std::atomic<long> closings, sections, early, later_sections, later_early;
};
enum class Way { busy, guard, interrupt };

void keep_door(const std::string& name, Board& board) {
  const auto domain = gracetree::Domain::open(name, {.housekeeping = false});
  const Membership open{}, closed{Membership::State::leaving};
  for (unsigned seed = 1; !board.stay_open; ++board.closings) {
    domain.change_membership(open, closed);
    spin_us(60);
    domain.change_membership(closed, open);
    if (control()) usleep(2000);
    for (int i = rand_r(&seed) % 1000; i > 0; --i) now_us();
  }
  board.is_open = true;
}

void write_on(const std::string& name) {
  const auto domain =
      gracetree::Domain::open(name, {.log_reports = false, .on_free = [](const gracetree::Free& free) {
                                       reinterpret_cast<Block*>(free.bytes.data())->seal = kPoison;
                                     }});
  gracetree::Processor self(domain, "replica", gracetree::Admission::exempt);
  gracetree::Slot& slot = domain.root("block");
  for (std::uint64_t serial = 1;; ++serial) {
    (void)self.replace(slot, self.make<Block>(kGood, serial));
    while (self.collect() != 0) continue;
  }
}

// True if the block was freed while it was held.
bool hold(gracetree::Processor& self, const gracetree::Slot& slot) {
  const Block* block = self.read<Block>(slot);
  const std::uint64_t serial = block->serial;
  spin_us(30);
  return block->seal != kGood || block->serial != serial;
}

void read_on(const std::string& name, Board& board, Way way) {
  const auto domain =
      gracetree::Domain::open(name, {.housekeeping = false, .sharing = gracetree::Sharing::never_yield});
  gracetree::Processor self(domain, "reader");
  const gracetree::Slot& slot = domain.root("block");
  while (!slot.load()) usleep(1000);
  for (; board.early == 0; ++board.sections) {
    if (way == Way::busy) {
      self.busy();
      board.early += hold(self, slot);
      if (board.early == 0) self.idle();
    } else if (way == Way::guard) {
      const gracetree::Guard guard(self);
      board.early += hold(self, slot);
    } else {
      const gracetree::Interrupt interrupt(self);
      board.early += hold(self, slot);
    }
  }
  board.stay_open = true;
  while (!board.is_open) continue;
  for (; way == Way::busy && board.later_sections < 30'000; ++board.later_sections) {
    self.quiescent();
    board.later_early += hold(self, slot);
  }
  board.done = true;
}

bool play(const std::string& name, Way way) {
  Board& board = shared<Board>();
  const std::vector<pid_t> children{spawn([&] { write_on(name); }), spawn([&] { keep_door(name, board); }),
                                    spawn([&] { read_on(name, board, way); })};
  for (int i = 0; i < 1000 && !board.done; ++i) usleep(10'000);
  end_all(children);
  gracetree::Domain::remove(name);
  if (board.sections == 0) set_up_failed("the reader did not run");
  std::printf("%s: %ld early frees in %ld sections and %ld closings", name.c_str(), board.early.load(),
              board.sections.load(), board.closings.load());
  if (board.later_sections != 0)
    std::printf("; then, with the door open for good, in %ld of its next %ld sections",
                board.later_early.load(), board.later_sections.load());
  std::puts("");
  return board.early != 0;
}

int main() {
  const int bugs = play("busy", Way::busy) + play("guard", Way::guard) + play("interrupt", Way::interrupt);
  std::printf("%s: a held block was freed in %d of 3 ways of reading\n", bugs != 0 ? "BUG" : "ok", bugs);
  finish(bugs != 0);
}
