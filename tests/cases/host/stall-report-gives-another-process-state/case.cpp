// A reader in a pid namespace of its own, as in a container, is stopped in its section. A process outside
// keeps house. Its report may say "stopped" or "unknown", but not what some other process is doing.
#include "case.hpp"

#include <mutex>
#include <optional>

struct Board {
  std::atomic<pid_t> reader;
  std::atomic<bool> reading;
};

int main() {
  Board& board = shared<Board>();
  const pid_t runtime = spawn([&] {
    if (!control() && unshare(CLONE_NEWPID) != 0) set_up_failed("no pid namespace");
    board.reader = spawn([&] {
      const auto domain = gracetree::Domain::open("state", {.housekeeping = false, .log_reports = false});
      gracetree::Processor self(domain, "contained");
      self.busy();
      board.reading = true;
      for (;;) self.quiescent();
    });
    pause();
  });
  for (int i = 0; !board.reading || board.reader == 0; ++i, usleep(10'000)) {
    if (i == 500) set_up_failed("the reader did not start");
  }
  kill(board.reader, SIGSTOP);

  std::mutex mutex;
  std::optional<gracetree::Report> seen;
  const auto domain = gracetree::Domain::open("state", {.on_report = [&](const gracetree::Report& report) {
                                                const std::lock_guard lock(mutex);
                                                if (!seen) seen = report;
                                              }});
  sleep(3);
  const std::lock_guard lock(mutex);
  kill(board.reader, SIGKILL);
  end_all({runtime});
  if (!seen) {
    std::puts("BUG: no report");
    finish(true);
  }
  const bool bug =
      seen->state != gracetree::ThreadState::stopped && seen->state != gracetree::ThreadState::unknown;
  std::printf("%s: the reader is process %d and is stopped; the report says process %d, %s\n",
              bug ? "BUG" : "ok", board.reader.load(), seen->process,
              std::string(to_string(seen->state)).c_str());
  finish(bug);
}
