// One writer is paused in a replacement. A second gets past it by copying that version, and is killed just
// after the copy is in the table. An observer of frees must see the version once. In the control the second
// goes on.
#include <gracetree/classifier.hpp>

#include "stepping.hpp"
using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  struct Shared {
    std::atomic<std::uint32_t> watched, frees;
    std::atomic<bool> done;
  };
  Shared& state = shared<Shared>();
  Options options{.heap_bytes = 256 << 20, .log_reports = false, .on_free = [&](const Free& free) {
                    const std::byte* const block = free.bytes.data();
                    if (holds_rule(block) && reinterpret_cast<const Rule*>(block)->version == state.watched)
                      ++state.frees;
                  }};
  const RuleKey key{10, parse_match("@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00")};
  const auto with_writer = [&](auto body) {
    return spawn([&] {
      options.housekeeping = false;
      const Domain domain = Domain::open("rules", options);
      const Table table = *Table::open_own(domain);
      Processor self(domain, "writer");
      Writer writer(table, self);
      body(writer);
    });
  };
  const Domain domain = Domain::open("rules", options);
  const Table table = Table::create_own(domain);
  Processor self(domain, "main");
  Writer writer(table, self);
  if (!writer.apply({Operation::kInsert, key, 1})) set_up_failed("insert");
  const auto look = [&] {
    const Guard guard(self);
    const Rule* const rule = table.find(key);
    return std::pair(rule, rule->version);
  };
  const pid_t first = with_writer([&](Writer& own) {
    for (;;) own.apply({Operation::kReplace, key, 2});
  });
  if (!within(10s, [&] { return look().second > 100; })) set_up_failed("the first writer did not start");

  for (const long begin = now_us(); now_us() - begin < 120'000'000; usleep(1000)) {
    state.done = false;
    const pid_t second = with_writer([&](Writer& own) {
      wait_for_tracer();
      own.apply({Operation::kErase, {11, key.match}});  // takes the writer lock, and changes nothing
      state.done = true;
      pause();
    });
    if (!stopped(second)) set_up_failed("the second writer did not start");
    kill(first, SIGSTOP);
    waitpid(first, nullptr, WUNTRACED);
    const auto before = look();
    state.watched = before.second;
    usleep(1000);  // lets a report of the version watched before end
    state.frees = 0;
    // A first writer that was paused in the writer lock itself can take the second a long time.
    int steps = 0;
    step_until(second, [&] { return state.done || look() != before || ++steps > 30'000; });
    const bool copied = look().first != before.first && look().second == before.second;
    if (copied && !control()) end_all({second});
    if (!copied || control()) {
      resume(second);
      if (!copied) kill(first, SIGCONT);
      if (!within(20s, [&] { return state.done.load(); })) set_up_failed("the second writer did not finish");
      end_all({second});
    }
    if (!copied) continue;
    end_all({first});
    if (!writer.apply({Operation::kReplace, key, 3}) || domain.barrier(20s) != Status::ok)
      set_up_failed("the last change");
    std::printf("the observer saw version %u freed %u times\n", before.second, state.frees.load());
    finish(state.frees != 1);
  }
  end_all({first});
  set_up_failed("no version was copied");
}
