// One core edits a generated table as a replica does: it replaces rules, changes matches, and makes the table
// grow. It shows what that does to lookups, and the longest that a clump of edits takes.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/generate/popularity.hpp"
#include "classifier/write/writer.hpp"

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
  const auto time_edits = [&](std::string_view label, std::size_t count, auto next_edit) {
    std::array<Edit, Writer::kEditsPrefetched> edits;
    double total = 0, longest = 0;
    for (std::size_t done = 0; done < count; done += edits.size()) {
      for (Edit& edit : edits) edit = next_edit();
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
    fmt::print("{}: {:.0f} ns an edit, {:.2f} ms at most for {}; {} tuples, {:.1f} ns a lookup\n", label,
               total / static_cast<double>(count) * 1e9, longest * 1e3, edits.size(),
               subject.table.summary().tuples, lookup_nanoseconds(subject, popularity, processor, random));
  };
  const Generator& generator = subject.generator;
  for (const bool half_rematch : {false, true}) {
    time_edits(half_rematch ? "half rematch" : "replace", settings.rounds * kEditsInRound, [&] {
      const std::uint32_t index = popularity.draw(random());
      Edit edit = half_rematch && random() % 2 == 0 ? generator.rematch(index, random())
                                                    : generator.replacement(index, random());
      edit.target = std::max(edit.target, Target::kNumber);
      return edit;
    });
  }
  // These have the lowest priority, so the answers stay as they were.
  const Generator more({~settings.seed, generator.size()});
  time_edits("grow by 60%", generator.size() * std::size_t{3} / 5, [&, index = 0U]() mutable {
    return Edit{Operation::kInsert, {generator.size() + 1 + index, more.key(index).match}, index++};
  });
}

}  // namespace gracetree::classifier::bench
