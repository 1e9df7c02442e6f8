// The forest of release 0.5.0, which cannot be edited, in turns with today's. Both answer through the same
// table's slots. See journal/classifier-forest.md.
//
//   classifier-static-forest RULES TRACE
#include <chrono>
#include <cstdio>

#include "classifier/generate/fill.hpp"
#include "classifier/index/search.hpp"
#include "classifier/text/input.hpp"
#include "forest.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier::static_forest {
namespace {

constexpr std::size_t kBurst = 32;
using Answers = std::array<const Rule*, kBurst>;

template <typename Lookup>
double millions_a_second(std::span<const Packet> packets, std::span<const std::uint32_t> expected,
                         Lookup lookup) {
  constexpr std::size_t kBursts = 200'000;
  Answers answers{};
  const auto start = std::chrono::steady_clock::now();
  for (std::size_t burst = 0, first = 0; burst < kBursts; ++burst, first += kBurst) {
    if (first + kBurst > packets.size()) first = 0;
    lookup(packets.subspan(first, kBurst), answers);
    if (!are_sealed_answers(answers, &expected[first])) throw std::runtime_error("wrong answer");
  }
  return kBursts * kBurst /
         std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count();
}

void compare(const std::vector<Match>& matches, const std::vector<Packet>& packets) {
  if (packets.size() < kBurst) throw std::runtime_error("the trace is shorter than a burst");
  std::vector<std::uint32_t> expected(packets.size());
  std::ranges::transform(packets, expected.begin(),
                         [&](const Packet& packet) { return first_match(matches, packet); });
  const Table table = fill(Domain::anonymous(), matches);
  Processor processor(table.domain(), "reader");
  const Index index = table.index();
  std::vector<PlacedRule> rules;
  for_each_indexed(index, [&](const IndexEntry& entry) {
    rules.push_back({index.rule(entry.held)->key, entry.position});
  });
  const ForestDraft draft = build_forest(rules).value();
  const Draft block = processor.allocate_extent(draft.bytes());
  draft.copy_to(block.data());
  const auto by_static = [&index, &forest = *block.as<Forest>()](std::span<const Packet> burst,
                                                                 Answers& answers) {
    std::array<std::uint16_t, kBurst> scores{};
    forest.score(burst, scores.data());
    for (std::size_t i = 0; i < kBurst; ++i)
      answers[i] = scores[i] != 0 ? index.rule(index.slot(forest.positions()[scores[i]]).load()) : nullptr;
  };
  const auto by_table = [&](std::span<const Packet> burst, Answers& answers) {
    table.lookup(burst, answers);
  };
  for (int round = 0; round < 5; ++round) {
    const Guard guard(processor);
    std::printf("static %.1f M/s, editable %.1f M/s\n", millions_a_second(packets, expected, by_static),
                millions_a_second(packets, expected, by_table));
  }
}

}  // namespace
}  // namespace gracetree::classifier::static_forest

int main(int argc, char** argv) try {
  namespace classifier = gracetree::classifier;
  if (argc != 3) throw std::runtime_error("usage: classifier-static-forest RULES TRACE");
  classifier::static_forest::compare(classifier::read_rules(argv[1]), classifier::read_packets(argv[2]));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
