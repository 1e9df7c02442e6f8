// A domain is sized for its 2,048 threads. Its writer is paused in a replacement, and a reader asks for the
// revision. CONTROL=1 gives the domain a spare place.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  constexpr unsigned kThreads = 2048;
  const Options options{
      .heap_bytes = 256 << 20, .max_processors = kThreads + control(), .log_reports = false};
  const RuleKey key{10, parse_match("@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00")};
  auto& ready = shared<std::atomic<unsigned>>();
  const pid_t writer = spawn([&] {
    const Domain domain = Domain::open("rules", options);
    const Table table = Table::create_own(domain);
    Processor self(domain, "writer");
    Writer writer(table, self);
    if (!writer.apply({Operation::kInsert, key, 1})) set_up_failed("insert");
    for (unsigned i = 2; i < kThreads; ++i)
      std::thread([&] {
        Processor idle(domain, "idle");
        ++ready;
        for (;;) pause();
      }).detach();
    for (std::uint32_t action = 2;;)
      action += !!writer.apply({Operation::kReplace, key, action});  // the action is the revision
  });
  while (ready < kThreads - 2) usleep(1000);
  const Domain domain = Domain::open("rules", options);
  const Table table = *Table::open_own(domain);
  Processor self(domain, "reader");
  int stale = 0;
  std::vector<long> times;
  for (int pauses = 0; pauses < 150; ++pauses) {
    kill(writer, SIGSTOP);
    waitpid(writer, nullptr, WUNTRACED);
    std::uint64_t seen = 0;
    {
      const Guard guard(self);
      seen = table.find(key)->action;
    }
    const long begin = now_us();
    stale += table.revision() < seen;
    times.push_back(now_us() - begin);
    kill(writer, SIGCONT);
    usleep(30'000);
  }
  end_all({writer});
  std::ranges::sort(times);
  std::printf(
      "%s%d of 150 revisions lacked a change that a lookup had seen; the third slowest call took %ld us\n",
      stale ? "BUG: " : "", stale, times[147]);
  finish(stale != 0);
}
