// No fault. A writer that shares its core with a busy reader makes ten changes of 8,192 edits, while a writer
// on another core replaces one rule each millisecond.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

constexpr unsigned kRules = 2'000'000;
RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
struct Shared {
  std::atomic<long> small, large, took_us;
};
template <class Work>
pid_t start(const char* name, int core, Work work) {
  return spawn([&] {
    const Domain domain = Domain::open("t");
    if (core >= 0) run_on({core});
    Processor self(domain, name);
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    work(table, self, writer);
  });
}
int main() {
  Shared& all = shared<Shared>();
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  waitpid(start("loader", -1,
                [](auto& table, auto&, Writer& writer) {
                  std::vector<NewRule> rules;
                  for (unsigned n = 1; n <= kRules; ++n) rules.push_back({{key_of(n), n, 1}});
                  TableBuilder builder(table, kRules);
                  builder.add(rules);
                  if (!writer.switch_to(builder)) set_up_failed("load");
                }),
          nullptr, 0);
  std::vector<pid_t> children{start("reader", cores[0], [](auto& table, Processor& self, auto&) {
    for (self.busy();; self.quiescent()) table.lookup(Packet{});
  })};
  if (!control()) {
    children.push_back(start("small", cores[1], [&](auto&, auto&, Writer& writer) {
      for (;; usleep(1000)) all.small += !!writer.apply({Operation::kReplace, key_of(kRules), 1});
    }));
  }
  usleep(300'000);
  children.push_back(start("large", cores[0], [&](auto&, auto&, Writer& writer) {
    std::vector<Edit> edits;
    for (unsigned n = 1; n <= kMaxEditsInChange; ++n)
      edits.push_back({Operation::kReplace, key_of(n * 2654435761U % (kRules - 1) + 1), 2, 4096});
    const long begin = now_us();
    for (; all.large < 10; ++all.large) {
      if (!writer.apply(edits)) set_up_failed("the change was refused");
    }
    all.took_us = now_us() - begin;
  }));
  for (int tenth = 0; tenth < 100 && all.took_us == 0; ++tenth) usleep(100'000);
  end_all(children);
  std::printf("the other writer made %ld replacements; ", all.small.load());
  all.took_us != 0 ? std::printf("ten changes took %ld ms\n", all.took_us / 1000)
                   : std::printf("BUG: only %ld of ten changes have returned after 10 s\n", all.large.load());
  finish(all.took_us == 0);
}
