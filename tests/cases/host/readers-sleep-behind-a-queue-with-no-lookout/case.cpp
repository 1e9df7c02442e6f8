// Busy readers take turns on one core, beside another program that spins. A process with nearly all of them
// is killed. The one that survives should read again within a round, which is 1.2 s. It may happen
// to be a lookout, so there are three attempts. In the control that process has no readers.
#include "case.hpp"

constexpr int kSurvivors = 1;
constexpr int kVictims = 2000;
constexpr long kLimitMs = 2000;

struct Board {
  std::atomic<int> ready;
  std::atomic<bool> go;
  std::atomic<long> survivor_ran;
};

void read_on(const std::string& name, Board& board, int readers, bool survives) {
  setsid();
  const auto domain = gracetree::Domain::open(name, {.log_reports = false});
  for (int i = 0; i < readers; ++i) {
    std::thread([&] {
      gracetree::Processor self(domain, "reader");
      ++board.ready;
      while (!board.go) usleep(200'000);
      run_on({own_cores().back()});
      for (self.busy();; self.quiescent()) {
        spin_us(3);
        if (survives) board.survivor_ran = now_us();
      }
    }).detach();
  }
  pause();
}

// The milliseconds from the kill until a survivor reads, or about 5,000 at most.
long play(const std::string& name) {
  Board& board = shared<Board>();
  const int victims = control() ? 0 : kVictims;
  const pid_t surviving = spawn([&] { read_on(name, board, kSurvivors, true); });
  while (board.ready < kSurvivors) usleep(10'000);
  const pid_t doomed = spawn([&] { read_on(name, board, victims, false); });
  while (board.ready < kSurvivors + victims) usleep(10'000);
  const pid_t rival = spawn([] {
    setsid();
    run_on({own_cores().back()});
    for (;;) spin_us(1000);
  });
  board.go = true;
  sleep(3);
  // The kill comes soon after a turn of the survivor, which is then far back in the queue.
  for (const long began = now_us(); board.survivor_ran < began && now_us() - began < 4'000'000;) usleep(1000);
  usleep(100'000);
  end_all({doomed});
  const long killed = now_us();
  while (board.survivor_ran < killed && now_us() - killed < 5'000'000) usleep(1000);
  const long waited = now_us() - killed;
  end_all({rival, surviving});
  return waited / 1000;
}

int main() {
  long waited = 0;
  for (int attempt = 0; attempt < 3 && waited <= kLimitMs; ++attempt)
    waited = std::max(waited, play("attempt-" + std::to_string(attempt)));
  std::printf("%s: no reader ran for %ld ms after the kill\n", waited > kLimitMs ? "BUG" : "ok", waited);
  finish(waited > kLimitMs);
}
