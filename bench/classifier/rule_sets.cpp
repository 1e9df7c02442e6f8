// Lookups in ClassBench rule sets on one core, in turns with DPDK's rte_acl. A set with no trace gets a
// packet from a corner of each rule. "Edited" is the same table once changes have put its compiled form out
// of date.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/text/input.hpp"
#include "classifier/write/writer.hpp"
#include "gracetree/classifier/compiler.hpp"

namespace gracetree::classifier::bench {
namespace {

using Clock = std::chrono::steady_clock;

std::vector<Packet> packets_for(std::filesystem::path file, std::span<const Match> matches) {
  constexpr std::size_t kPackets = 10'000;
  std::vector<Packet> packets;
  if (std::filesystem::exists(file.replace_extension(".trace"))) packets = read_packets(file);
  for (std::size_t i = 0, count = packets.empty() ? kPackets : 0; i < count; ++i)
    packets.push_back(matches[mix(i) % matches.size()].first_packet());
  for (std::size_t i = 0; packets.size() < kPackets / 10; ++i) packets.push_back(Packet{packets[i]});
  return packets;
}

void outdate_forest(const Table& table, const Match& match) {
  Processor processor(table.domain(), "writer");
  Writer writer(table, processor);
  for (std::uint32_t i = 0; i <= RecentLinks::kSize; ++i) {
    require_right(writer.apply({Operation::kInsert, {kMaxRuleNumber, match}}) &&
                  writer.apply({Operation::kErase, {kMaxRuleNumber, match}}));
  }
}

template <typename Work>
double milliseconds_for(Work work) {
  const Clock::time_point start = Clock::now();
  work();
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void time_rule_set(const Settings& settings, const std::filesystem::path& file) {
  const std::vector<Match> matches = read_rules(file);
  const std::vector<Packet> packets = packets_for(file, matches);
  std::vector<std::uint32_t> expected(packets.size());
  std::ranges::transform(packets, expected.begin(),
                         [&](const Packet& packet) { return first_match(matches, packet); });
  const Table table = fill(Domain::anonymous(), matches);
  const Table edited = fill(Domain::anonymous(), matches);
  outdate_forest(edited, matches.front());
  std::optional<DpdkAcl> acl;
  const double peer_build = milliseconds_for([&] { acl.emplace(matches, packets); });

  fmt::print("{}, {} rules:", file.stem().string(), matches.size());
  for (const unsigned burst : settings.bursts) {
    // `classify(first, count)` says whether all the answers were right.
    const auto rate = [&](const Domain& domain, auto classify) {
      return total_rate(
          domain, 1, settings.seconds, [&](Processor& processor, unsigned, const std::atomic<bool>& stop) {
            std::uint64_t done = 0;
            for (; !stop.load(std::memory_order_relaxed); done += packets.size()) {
              for (std::size_t first = 0; first < packets.size(); first += burst) {
                require_right(classify(first, std::min<std::size_t>(burst, packets.size() - first)));
                processor.quiescent();
              }
            }
            return done;
          });
    };
    std::vector<const Rule*> answers(burst);
    std::vector<std::uint32_t> numbers(burst);
    const auto own_rate = [&](const Table& subject) {
      return rate(subject.domain(), [&](std::size_t first, std::size_t count) {
        subject.lookup(std::span(packets).subspan(first, count), answers);
        return are_sealed_answers(std::span(answers).first(count), &expected[first]);
      });
    };
    std::vector<double> own, slow, peer, ratios;
    for (unsigned round = 0; round < settings.rounds; ++round) {
      peer.push_back(rate(table.domain(), [&](std::size_t first, std::size_t count) {
        acl->classify(first, std::span(numbers).first(count));
        return std::equal(numbers.begin(), numbers.begin() + static_cast<std::ptrdiff_t>(count),
                          &expected[first]);
      }));
      own.push_back(own_rate(table));
      slow.push_back(own_rate(edited));
      ratios.push_back(own.back() / peer.back());
    }
    fmt::print("  burst {} {:.1f} ({:.1f}) M/s, edited {:.1f}, rte_acl {:.1f}, ratio {:.2f} ({:.2f});", burst,
               median(own) / 1e6, worst(own) / 1e6, median(slow) / 1e6, median(peer) / 1e6, median(ratios),
               worst(ratios));
  }
  Processor processor(edited.domain(), "compiler");
  fmt::print("  compiled in {:.1f} ms, rte_acl in {:.0f} ms\n",
             milliseconds_for([&] { require_right(compile(edited, processor) == Status::ok); }), peer_build);
}

}  // namespace

void time_rule_sets(const Settings& settings) {
  for (const std::string& file : settings.files) time_rule_set(settings, file);
}

}  // namespace gracetree::classifier::bench
