// A domain is sized for its threads: one reader, which watches the table's revision, and one writer. The
// writer is killed and started again. CONTROL=1: the reader does not ask for the revision.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const Options options{.heap_bytes = 256 << 20, .max_processors = 2, .log_reports = false};
  const RuleKey key{10, parse_match("@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00")};
  struct Shared {
    std::atomic<int> ready, writes, refused;
  };
  Shared& state = shared<Shared>();
  const pid_t reader = spawn([&] {
    const Domain domain = Domain::open("rules", options);
    const Table table = Table::create_own(domain);
    Processor self(domain, "reader");
    if (!Writer(table, self).apply({Operation::kInsert, key, 1})) set_up_failed("insert");
    state.ready = 1;
    for (const bool asks = !control();;) {
      const Guard guard(self);
      table.lookup(Packet{});
      if (asks) table.revision();
    }
  });
  while (state.ready == 0) usleep(1000);
  int starts = 0;
  for (const long begin = now_us(); now_us() - begin < 12'000'000 && state.refused < 3; ++starts) {
    state.writes = 0;
    const pid_t writer = spawn([&] {
      const Domain domain = Domain::open("rules", options);
      const Table table = *Table::open_own(domain);
      try {
        Processor self(domain, "writer");
        Writer writer(table, self);
        for (std::uint32_t action = 0;; ++state.writes)
          writer.apply({Operation::kReplace, key, ++action % 1000});
      } catch (const Error& error) {
        std::printf("start %d of the writer: %s\n", starts + 1, error.what());
        ++state.refused;
        state.writes = 1000;
      }
    });
    while (state.writes < 1000) usleep(200);
    usleep(1000);
    end_all({writer});
    usleep(50'000);
  }
  end_all({reader});
  std::printf("%s%d of %d starts of the only writer found no place\n", state.refused ? "BUG: " : "",
              state.refused.load(), starts);
  finish(state.refused != 0);
}
