// Classification against the floor: reading the same rules through a plain array of pointers, with the same
// draws, bursts, prefetching and checks. The two take turns, because the speed of memory drifts.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/generate/popularity.hpp"
#include "classifier/write/writer.hpp"

namespace gracetree::classifier::bench {
namespace {

class Lookups {
 public:
  explicit Lookups(const Settings& settings) : settings_(settings), subject_(settings) {
    const std::size_t bytes = subject_.generator.size() * sizeof(std::uintptr_t);
    pointers_ = reinterpret_cast<const Rule**>(subject_.domain.region("floor", bytes).data());
    subject_.table.for_each([&](const Rule& rule, Ref) { pointers_[rule.key.number - 1] = &rule; });
  }

  void compare(std::string_view label) {
    for (const double skew : settings_.skews) {
      const Popularity popularity(subject_.generator.size(), skew, settings_.seed);
      for (const unsigned burst : settings_.bursts) {
        std::vector<double> floors, rates, ratios;
        for (unsigned round = 0; round < settings_.rounds; ++round) {
          floors.push_back(rate<true>(popularity, burst));
          rates.push_back(rate<false>(popularity, burst));
          ratios.push_back(rates.back() / floors.back());
        }
        fmt::print(
            "{} skew {:.2f} burst {:3}: lookups {:.0f} ({:.0f}) M/s, floor {:.0f} M/s, ratio {:.2f} "
            "({:.2f})\n",
            label, skew, burst, median(rates) / 1e6, worst(rates) / 1e6, median(floors) / 1e6, median(ratios),
            worst(ratios));
      }
    }
  }

  // Puts a rule of the highest priority in every tuple, so that no lookup can skip one.
  void defeat_bounds() {
    Processor processor(subject_.domain, "writer");
    Writer writer(subject_.table, processor);
    const Generator other({~settings_.seed, Generator::kMinRules});
    for (std::uint32_t index = 0; index < other.size(); ++index) {
      require_right(static_cast<bool>(writer.apply({Operation::kInsert, {1, other.key(index).match}})));
    }
  }

 private:
  template <bool kFloor>
  double rate(const Popularity& popularity, unsigned burst) {
    ++run_;
    return total_rate(subject_.domain, settings_.threads, settings_.seconds,
                      [&](Processor& processor, unsigned thread, const std::atomic<bool>& stop) {
                        return read<kFloor>(processor, popularity, burst, Random(run_ << 16 | thread), stop);
                      });
  }

  template <bool kFloor>
  std::uint64_t read(Processor& processor, const Popularity& popularity, unsigned burst, Random random,
                     const std::atomic<bool>& stop) const {
    std::vector<std::uint32_t> indexes(burst);
    std::vector<Packet> packets(burst);
    std::vector<const Rule*> answers(burst);
    std::uint64_t done = 0;
    for (; !stop.load(std::memory_order_relaxed); done += burst) {
      popularity.draw(random, indexes);
      if constexpr (kFloor) {
        for (unsigned i = 0; i < burst; ++i) __builtin_prefetch(&pointers_[indexes[i]]);
        for (unsigned i = 0; i < burst; ++i) __builtin_prefetch(answers[i] = pointers_[indexes[i]]);
      } else {
        subject_.generator.packets(indexes, packets);
        subject_.table.lookup(packets, answers);
      }
      for (std::uint32_t& index : indexes) index = Generator::number(index);
      require_right(are_sealed_answers(answers, indexes.data()));
      processor.quiescent();
    }
    return done;
  }

  const Settings& settings_;
  GeneratedTable subject_;
  const Rule** pointers_;
  std::uint64_t run_ = 0;
};

}  // namespace

void time_lookups(const Settings& settings) {
  Lookups lookups(settings);
  lookups.compare("as generated");
  lookups.defeat_bounds();
  lookups.compare("all 4 tuples");
}

}  // namespace gracetree::classifier::bench
