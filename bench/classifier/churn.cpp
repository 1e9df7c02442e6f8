// One core edits a generated table as a replica does, with half of the edits changing a match, and looks
// packets up between rounds. It shows what edits do to lookups, and the longest that a clump of edits takes.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/popularity.hpp"
#include "classifier/writer.hpp"

namespace gracetree::classifier::bench {
namespace {

constexpr std::size_t kBurst = 32;

// The thread's own time, so that other programs do not count.
double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

double lookup_nanoseconds(const GeneratedTable& subject, const Popularity& popularity, Processor& processor,
                          Random& random) {
  constexpr std::size_t kLookups = 1 << 21;
  std::array<std::uint32_t, kBurst> indexes{};
  std::array<Packet, kBurst> packets;
  std::array<const Rule*, kBurst> answers{};
  const Guard guard(processor);
  const double start = thread_seconds();
  for (std::size_t done = 0; done < kLookups; done += kBurst) {
    popularity.draw(random, indexes);
    subject.generator.packets(indexes, packets);
    subject.table.lookup(packets, answers);
    for (std::uint32_t& index : indexes) index = Generator::number(index);
    require_right(are_sealed_answers(answers, indexes.data()));
  }
  return (thread_seconds() - start) / kLookups * 1e9;
}

}  // namespace

void time_churn(const Settings& settings) {
  constexpr std::size_t kEditsInRound = 1 << 19;
  const GeneratedTable subject(settings);
  const Popularity popularity(subject.generator.size(), settings.skews.front(), settings.seed);
  Processor processor(subject.domain, "writer");
  Writer writer(subject.table, processor, Writer::Company::kOnlyInserter);
  Random random(settings.seed);
  fmt::print("new: {:.1f} ns a lookup\n", lookup_nanoseconds(subject, popularity, processor, random));
  std::array<Edit, Writer::kEditsPrefetched> edits;
  for (unsigned round = 1; round <= settings.rounds; ++round) {
    double total = 0, longest = 0;
    for (std::size_t done = 0; done < kEditsInRound; done += edits.size()) {
      for (Edit& edit : edits) {
        const std::uint32_t index = popularity.draw(random());
        edit = random() % 2 == 0 ? subject.generator.rematch(index, random())
                                 : subject.generator.replacement(index, random());
        edit.target = std::max(edit.target, Target::kNumber);
      }
      const double start = thread_seconds();
      {
        const Guard guard(processor);
        writer.prefetch(edits);
        for (const Edit& edit : edits) require_right(static_cast<bool>(writer.apply(edit)));
      }
      processor.collect();
      const double taken = thread_seconds() - start;
      total += taken;
      longest = std::max(longest, taken);
    }
    fmt::print(
        "after {:.1f} million edits: {:.0f} ns an edit, {:.2f} ms at most for {}; {} tuples, {:.1f} ns a "
        "lookup\n",
        round * kEditsInRound / 1e6, total / kEditsInRound * 1e9, longest * 1e3, edits.size(),
        subject.table.summary().tuples, lookup_nanoseconds(subject, popularity, processor, random));
  }
}

}  // namespace gracetree::classifier::bench
