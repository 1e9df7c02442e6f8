// Three writers of one table, each the first process of a pid namespace, as in three containers. One is
// killed again and again. The other two check their own rules. In the control, their thread ids differ.
#include "case.hpp"

#include <gracetree/classifier.hpp>
#include <random>

using namespace gracetree;
using namespace gracetree::classifier;

constexpr unsigned kVictim = 2, kRules = 16;
struct Shared {
  std::atomic<long> changes[3];
  std::atomic<const char*> symptom;
};
Shared& s = shared<Shared>();

void edit(unsigned me) {
  const Domain domain = Domain::open("t", {.housekeeping = false});
  Processor self(domain, "writer");
  const Table table = Table::create_own(domain);
  Writer writer(table, self);
  std::vector<Edit> edits;
  for (unsigned n = me * kRules + 1; edits.size() < kRules; ++n)
    edits.push_back({Operation::kInsert, {n, {.source = n << 8, .source_length = 24}}});
  for (bool present = false;;) {
    for (Edit& each : edits) each.operation = present ? Operation::kErase : Operation::kInsert;
    const Result result = writer.apply(edits);
    if (result) ++s.changes[me];
    if (result.outcome != Outcome::kRefused) present = !present;
    if (me == kVictim) continue;
    if (!result && result.outcome != Outcome::kRefused) s.symptom = "a valid change was rejected";
    const Guard guard(self);
    for (const Edit& each : edits) {
      if ((table.lookup(each.key.match.first_packet()) != nullptr) != present)
        s.symptom = "a change was lost";
    }
  }
}

pid_t container(unsigned me) {
  return spawn([me] {
    if (unshare(CLONE_NEWPID) != 0) set_up_failed("unshare");
    const pid_t first = spawn([me] {
      if (!control()) edit(me);
      for (unsigned i = 0; i < me; ++i) std::thread([] {}).join();
      std::thread(edit, me).join();
    });
    waitpid(first, nullptr, 0);
    s.symptom = "a writer that nobody killed has died";
  });
}

int main() {
  const Table table = Table::create_own(Domain::open("t", {.log_reports = false}));
  const std::vector steady{container(0), container(1)};
  std::mt19937 random(1);
  long kills = 0;
  for (const long begin = now_us(); now_us() - begin < 15'000'000 && !s.symptom; ++kills) {
    const long before = s.changes[kVictim];
    const pid_t victim = container(kVictim);
    for (int i = 0; i < 500 && s.changes[kVictim] == before; ++i) usleep(200);
    usleep(random() % 500);
    end_all({victim});
  }
  end_all(steady);
  if (!s.symptom && (s.changes[0] == 0 || s.changes[1] == 0 || s.changes[kVictim] == 0))
    set_up_failed("a writer made no change");
  std::printf("after %ld kills, %s\n", kills, s.symptom ? s.symptom.load() : "nothing is wrong");
  finish(s.symptom != nullptr);
}
