// No fault. A table of routes gives them all one number, so that the longest prefix wins. A reader asks for
// the rules with that number, while a writer inserts and erases an unrelated rule 5,000 times a second.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

constexpr unsigned kRules = 200'000;
struct Shared {
  std::atomic<long> took_us, found, changes;
};
template <class Work>
pid_t start(const char* name, Work work) {
  return spawn([&] {
    const Domain domain = Domain::open("t");
    Processor self(domain, name);
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    work(table, self, writer);
  });
}
int main() {
  Shared& all = shared<Shared>();
  waitpid(start("loader",
                [](const Table& table, Processor&, Writer& writer) {
                  std::vector<NewRule> rules;
                  for (unsigned n = 1; n <= kRules; ++n)
                    rules.push_back({{{10, {.destination = n << 8, .destination_length = 24}}, n, 1}});
                  TableBuilder builder(table, kRules);
                  builder.add(rules);
                  if (!writer.switch_to(builder)) set_up_failed("load");
                }),
          nullptr, 0);
  const pid_t changer = start("writer", [&](const Table&, Processor&, Writer& writer) {
    for (long due = now_us(); !control(); std::this_thread::sleep_for(((due += 200) - now_us()) * 1us)) {
      for (const Operation operation : {Operation::kInsert, Operation::kErase})
        all.changes += !!writer.apply({operation, {99, {}}, 1});
    }
  });
  usleep(300'000);
  const pid_t reader = start("reader", [&](const Table& table, Processor& self, Writer&) {
    const Guard guard(self);
    std::vector<const Rule*> found;
    const long begin = now_us();
    table.find_numbered(10, found);
    all.found = std::ssize(found);
    all.took_us = now_us() - begin;
  });
  for (int tenth = 0; tenth < 30 && all.took_us == 0; ++tenth) usleep(100'000);
  end_all({changer, reader});
  all.took_us != 0
      ? std::printf("found %ld rules in %ld ms\n", all.found.load(), all.took_us / 1000)
      : std::printf("BUG: find_numbered has not returned after 3 s and %ld changes\n", all.changes.load());
  finish(all.took_us == 0);
}
