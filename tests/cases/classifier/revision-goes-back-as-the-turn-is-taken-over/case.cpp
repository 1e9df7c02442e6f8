// A writer is paused in a replacement. Eight other writers, which want the writer lock, are paused by turns,
// so that they take it from each other. Three readers look the rule up and then ask for the revision. The
// first writer uses keep_old only to keep the state for longer. CONTROL=1 has only one such writer, so the
// writer lock is not taken over.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const Options options{.heap_bytes = 512 << 20, .log_reports = false};
  const RuleKey key{10, parse_match("@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00")};
  struct Shared {
    std::atomic<long> ready, stale, back, turns;
  };
  Shared& s = shared<Shared>();
  const std::vector<int> cores = own_cores();
  if (cores.size() < 4) set_up_failed("it needs four cores");
  run_on({cores[3]});
  const int rivals = control() ? 1 : 8;
  const auto with_table = [&](auto body) {
    return spawn([&] {
      const Domain domain = Domain::open("rules", options);
      const Table table = Table::create_own(domain);
      Processor self(domain, "process");
      Writer writer(table, self);
      body(table, self, writer);
    });
  };
  const pid_t replacer = with_table([&](const Table&, Processor& self, Writer& writer) {
    if (!writer.apply({Operation::kInsert, key, 1})) set_up_failed("insert");
    for (s.ready = 1;;) {  // the rule's version is the revision
      if (const Result result = writer.apply({Operation::kReplace, key, 2}, {.keep_old = true}))
        (void)self.retire(result.old_block);
    }
  });
  while (s.ready == 0) usleep(1000);
  std::vector<pid_t> all{replacer};
  for (int i = 0; i < rivals; ++i) {
    all.push_back(with_table([&](const Table&, Processor&, Writer& writer) {
      for (;; usleep(200), ++s.turns)
        writer.apply({Operation::kErase, {11, key.match}});  // takes the writer lock, and changes nothing
    }));
  }
  for (int i = 0; i < 3; ++i) {
    all.push_back(with_table([&](const Table& table, Processor& self, Writer&) {
      run_on({cores[i]});
      for (std::uint64_t last = 0, seen = 0;;) {
        {
          const Guard guard(self);
          seen = table.find(key)->version;
        }
        const std::uint64_t revision = table.revision();
        if (revision < seen && s.stale++ == 0)
          std::printf("a lookup saw version %lu, and then the revision was %lu\n", seen, revision),
              std::fflush(stdout);
        if (revision < last) ++s.back;
        last = revision;
      }
    }));
  }
  usleep(300'000);
  long pauses = 0;
  for (const long begin = now_us(); now_us() - begin < 8'000'000 && s.stale == 0; usleep(1000), ++pauses) {
    kill(replacer, SIGSTOP);
    waitpid(replacer, nullptr, WUNTRACED);
    usleep(1000);
    const long turns = s.turns;
    usleep(1000);
    for (int i = 0; i < 16 && s.turns == turns; ++i) {
      for (int k = 0; k < rivals; ++k) kill(all[1 + k], k == i % rivals ? SIGCONT : SIGSTOP);
      usleep(700);
    }
    for (int k = 0; k <= rivals; ++k) kill(all[k], SIGCONT);
  }
  end_all(all);
  std::printf(
      "%sin %ld pauses, %ld revisions lacked a change that a lookup had seen, and %ld were below the one "
      "before\n",
      s.stale ? "BUG: " : "", pauses, s.stale.load(), s.back.load());
  finish(s.stale + s.back != 0);
}
