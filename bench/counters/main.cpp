// What Table::count() adds to a lookup. Usage: counters-bench [THREADS]
#include <fmt/format.h>

#include "../classifier/bench.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/generate/popularity.hpp"

namespace gracetree::classifier::bench {
namespace {

constexpr std::uint32_t kRules = 300'000;
constexpr std::size_t kBurst = 32;
constexpr std::size_t kPackets = 1 << 20;

// The rules from the first on have counters, and the packets are for the first `hit` of them.
void time_counting(const Settings& settings, std::uint32_t counted, std::uint32_t hit) {
  const Generator generator(GeneratorSpec{.seed = settings.seed, .rules = kRules});
  const Domain domain = Domain::anonymous({.heap_bytes = 1 << 30});
  const auto replica = make_replica(domain);
  for (std::uint32_t index = 0; index < generator.size(); ++index) {
    RuleEdit edit{Operation::kInsert, Generator::number(index), generator.key(index).match};
    if (index < counted) edit.details = Details(Notes{.counter = true});
    require_right(replica
                      ->decide({cluster::Position{index + 1},
                                encode_change({.room = 1 << 30, .retired_reserve = 0}, {&edit, 1})})
                      .took_effect());
    replica->release(cluster::Position{index + 1});
  }
  Random random(settings.seed);
  std::vector<Packet> packets(kPackets);
  for (Packet& packet : packets) packet = generator.packet(static_cast<std::uint32_t>(random() % hit));
  const Table table = Table::create(domain);
  const std::vector<std::uint32_t> lengths(kBurst, 64);
  std::atomic<std::uint64_t> sent = 0;
  const auto nanoseconds = [&](bool counts) {
    const auto forward = [&](Processor& self, unsigned thread, const std::atomic<bool>& stop) {
      std::uint64_t done = 0;
      for (std::array<const Rule*, kBurst> answers; !stop; done += kBurst, self.quiescent()) {
        table.lookup(std::span(packets).subspan((thread * 1024 * kBurst + done) % kPackets, kBurst), answers);
        if (counts) table.count(answers, lengths);
      }
      sent += counts ? done : 0;
      return done;
    };
    return 1e9 * settings.threads / total_rate(domain, settings.threads, settings.seconds, forward);
  };
  std::vector<double> plain, counting;
  for (unsigned round = 0; round < settings.rounds; ++round) {
    plain.push_back(nanoseconds(false));
    counting.push_back(nanoseconds(true));
  }
  std::uint64_t sum = 0;
  for (const RuleCount& count : local_counts(domain, kMainTable)) sum += count.packets;
  require_right(hit <= counted ? sum == sent : sum < sent);
  fmt::print("{} counters, packets for {} rules: {:.1f} ns a lookup, and {:.1f} with counting\n", counted,
             hit, median(plain), median(counting));
}

}  // namespace
}  // namespace gracetree::classifier::bench

int main(int count, char** words) {
  using namespace gracetree::classifier;
  const bench::Settings settings{
      .threads = count > 1 ? static_cast<unsigned>(std::stoul(words[1])) : 1, .seconds = 0.02, .rounds = 25};
  for (const std::uint32_t counted : {0U, 300U, kMaxCounters})
    bench::time_counting(settings, counted, bench::kRules);
  for (const std::uint32_t counted : {1U, 4U, 300U, kMaxCounters})
    bench::time_counting(settings, counted, counted);
}
