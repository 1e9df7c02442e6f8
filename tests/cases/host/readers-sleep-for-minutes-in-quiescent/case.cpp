// Eight reader processes share one core. Each is busy for 1 ms, then idle for 1 ms. After a few seconds the
// first drops out in its turn. The others must go on: a round is at most 1.2 s.
//
// Arguments: the seconds before it drops out (3), and the seconds to watch afterwards (5).
#include "case.hpp"

constexpr int kReaders = 8;
enum class Trigger { none, sleeps, killed, stopped };

struct Board {
  std::array<std::atomic<long>, kReaders> waiting_since, longest, spells;
  std::atomic<bool> due;
};

void work(gracetree::Processor& self, Board& board, int index, int sections) {
  for (int i = 0; i < sections; ++i) {
    spin_us(10);
    const long begin = board.waiting_since[index] = now_us();
    self.quiescent();
    board.waiting_since[index] = 0;
    board.longest[index] = std::max(board.longest[index].load(), now_us() - begin);
  }
}

void read(const std::string& name, Board& board, int index, Trigger trigger) {
  const auto domain = gracetree::Domain::open(name, {.log_reports = false});
  run_on({own_cores().back()});
  gracetree::Processor self(domain, "reader-" + std::to_string(index));
  for (;; ++board.spells[index]) {
    self.busy();
    work(self, board, index, 50);
    if (index == 0 && board.due) {
      if (trigger == Trigger::killed) raise(SIGKILL);
      if (trigger == Trigger::stopped) raise(SIGSTOP);
      if (trigger == Trigger::sleeps) {  // no fault: one empty poll, a last burst, and then no more packets
        self.idle();
        self.busy();
        work(self, board, index, 5);
        self.idle();
        pause();
      }
    }
    work(self, board, index, 50);
    self.idle();
    usleep(1000);
  }
}

// The longest that one of the other readers has spent in a call of quiescent(), in milliseconds.
long play(const char* name, Trigger trigger, int before, int after) {
  Board& board = shared<Board>();
  std::vector<pid_t> children;
  for (int i = 0; i < kReaders; ++i) children.push_back(spawn([&] { read(name, board, i, trigger); }));
  sleep(before);
  if (board.spells[0] < 20) set_up_failed("the readers do not run");
  board.due = true;
  sleep(after);
  long longest = 0;
  int asleep = 0;
  for (int i = 1; i < kReaders; ++i) {
    const long since = board.waiting_since[i];
    const long waited = since == 0 ? 0 : now_us() - since;
    asleep += waited > 2'000'000;
    longest = std::max({longest, waited, board.longest[i].load()});
  }
  end_all(children);
  gracetree::Domain::remove(name);
  std::printf("%s: the longest quiescent() took %ld ms; %d of %d other readers are still in it\n", name,
              longest / 1000, asleep, kReaders - 1);
  return longest / 1000;
}

int main(int count, char** arguments) {
  const int before = count > 1 ? std::atoi(arguments[1]) : 3;
  const int after = count > 2 ? std::atoi(arguments[2]) : 5;
  long longest = 0;
  if (control()) {
    longest = play("all-go-on", Trigger::none, before, after);
  } else {
    longest = std::max({play("one-goes-idle", Trigger::sleeps, before, after),
                        play("one-is-killed", Trigger::killed, before, after),
                        play("one-is-stopped", Trigger::stopped, before, after)});
  }
  std::printf("%s: a healthy reader waited %ld ms in quiescent()\n", longest > 3000 ? "BUG" : "ok", longest);
  finish(longest > 3000);
}
