// Lookups in ClassBench rule sets, on one core. A set with no trace gets a packet from a corner of each rule.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/input.hpp"

namespace gracetree::classifier::bench {
namespace {

std::vector<Packet> packets_for(std::filesystem::path file, std::span<const Match> matches) {
  if (std::filesystem::exists(file.replace_extension(".trace"))) return read_packets(file);
  std::vector<Packet> packets;
  for (std::size_t i = 0; i < std::min<std::size_t>(matches.size(), 10'000); ++i) {
    packets.push_back(matches[mix(i) % matches.size()].first_packet());
  }
  return packets;
}

void time_rule_set(const Settings& settings, const std::filesystem::path& file) {
  const std::vector<Match> matches = read_rules(file);
  const std::vector<Packet> packets = packets_for(file, matches);
  std::vector<std::uint32_t> expected(packets.size());
  std::transform(packets.begin(), packets.end(), expected.begin(),
                 [&](const Packet& packet) { return first_match(matches, packet); });
  const Domain domain = Domain::anonymous();
  const Table table = fill(domain, matches);
  fmt::print("{:15} {:6} rules, {:2} tuples:", file.stem().string(), matches.size(), table.summary().tuples);
  for (const unsigned burst : settings.bursts) {
    const auto read = [&](Processor& processor, unsigned, const std::atomic<bool>& stop) {
      std::vector<const Rule*> answers(burst);
      std::uint64_t done = 0;
      for (; !stop.load(std::memory_order_relaxed); done += packets.size()) {
        for (std::size_t first = 0; first < packets.size(); first += burst) {
          const auto some =
              std::span(packets).subspan(first, std::min<std::size_t>(burst, packets.size() - first));
          table.lookup(some, answers);
          for (std::size_t i = 0; i < some.size(); ++i)
            require_right(is_sealed_answer(answers[i], expected[first + i]));
          processor.quiescent();
        }
      }
      return done;
    };
    std::vector<double> rates(settings.rounds);
    for (double& rate : rates) rate = total_rate(domain, 1, settings.seconds, read);
    fmt::print("  burst {} {:.1f} ({:.1f}) M/s", burst, median(rates) / 1e6, worst(rates) / 1e6);
  }
  fmt::print("\n");
}

}  // namespace

void time_rule_sets(const Settings& settings) {
  for (const std::string& file : settings.files) time_rule_set(settings, file);
}

}  // namespace gracetree::classifier::bench
