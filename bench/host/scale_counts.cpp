// Counts what 32 cores cannot show in time, for one grace period: the most transfers of any one cache line,
// and the most places that a writer reads in it, or a housekeeper in one patrol. For gracetree it also counts
// the most writes and readers of a line, and fails if a count passes its bound.
//
// One thread plays every reader in turn, each with a cache of its own in the model. An access is a transfer
// if another has written the line since this accessor last had it, or, for a write, has read it. Writers and
// housekeepers are real threads, running the real code with the clock running. So they find most readers
// late, and may start more grace periods within a round. In each round a sixteenth of the processors leave
// and enter again.
//
// Usage: gracetree-scale-counts [PROCESSORS...]
#include <cstdio>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <thread>
#include <vector>

#include "gracetree/gracetree.hpp"
#include "host/os/atomics.hpp"
#include "host/os/steps.hpp"
#include "peers/controls.hpp"

namespace gracetree::bench {
namespace {

using host::Access;

constexpr int kRounds = 9;

struct Counts {
  std::size_t transfers = 0;
  std::size_t writes = 0;   // by processors
  std::size_t readers = 0;  // processors
  std::size_t samples = 0;
};

class Tally {
 public:
  static inline thread_local const void* playing = nullptr;
  static inline thread_local std::size_t samples = 0;

  void note(const void* address, Access access) {
    if (access == Access::rest) samples = 0;
    if (access == Access::sample) host::raise(most_samples_, ++samples);
    if (access == Access::rest) return;
    const void* who = playing != nullptr ? playing : &playing;
    const std::uintptr_t number = reinterpret_cast<std::uintptr_t>(address) / 64;
    Shard& shard = shards_[number % shards_.size()];
    const std::lock_guard lock(shard.mutex);
    Line& line = shard.lines[number];
    const bool had = !line.holders.insert(who).second;
    if (!had || (access == Access::write && line.holders.size() > 1)) ++line.transfers;
    if (playing != nullptr) line.readers.insert(who);
    if (access != Access::write) return;
    line.holders = {who};
    if (playing != nullptr) ++line.writes;
  }

  // The maxima since the last call.
  Counts take() {
    Counts most{.samples = most_samples_.exchange(0)};
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      for (auto& [number, line] : shard.lines) {
        most.transfers = std::max(most.transfers, std::exchange(line.transfers, 0));
        most.writes = std::max(most.writes, std::exchange(line.writes, 0));
        most.readers = std::max(most.readers, std::exchange(line.readers, {}).size());
      }
    }
    return most;
  }

 private:
  struct Line {
    std::set<const void*> holders;
    std::set<const void*> readers;
    std::size_t transfers = 0;
    std::size_t writes = 0;
  };

  // One lock for all lines would have the housekeepers starve the thread that plays the readers.
  struct Shard {
    std::mutex mutex;
    std::map<std::uintptr_t, Line> lines;
  };

  std::vector<Shard> shards_{4093};
  host::Word most_samples_{0};
};

Tally* tally = nullptr;

// The last place is the writer's.
class Gracetree {
 public:
  explicit Gracetree(unsigned processors)
      : domain_(Domain::anonymous({.max_processors = processors + 1, .log_reports = false})) {}
  void start() {
    first_ = domain_.counters().started;
    if (writer_.replace(domain_.root("slot"), writer_.make<int>()) != Status::ok) std::abort();
  }
  bool done() { return writer_.collect() == 0; }
  // With the probes and hurries that began while this one was open.
  std::int64_t grace_periods() const {
    return std::max<std::int64_t>(domain_.counters().started - first_, 1);
  }

  struct Reader : Processor {
    explicit Reader(Gracetree& owner) : Processor(owner.domain_, "reader") {}
    void online() { busy(); }
    void offline() { idle(); }
    void leave() { quiescent(); }
  };

 private:
  Domain domain_;
  Processor writer_{domain_, "writer"};
  Ticket first_;
};

struct FlatCounter : peers::FlatCounter {
  using peers::FlatCounter::FlatCounter;
  void start() { token = peers::FlatCounter::start(); }
  bool done() { return peers::FlatCounter::done(token); }
  static std::int64_t grace_periods() { return 1; }
  peers::Token token{};
};

struct SingleScanner : peers::SingleScanner {
  using peers::SingleScanner::SingleScanner;
  void start() { begin_scan(); }
  bool done() { return scan(); }
  static std::int64_t grace_periods() { return 1; }
};

// The worst round.
template <class Tracker>
Counts count(const char* name, unsigned processors) {
  Tally counts;
  tally = &counts;
  Counts worst;
  std::int64_t periods = 1;  // that the most transfers served
  {
    Tracker tracker(processors);
    std::deque<typename Tracker::Reader> readers;
    for (unsigned i = 0; i < processors; ++i) readers.emplace_back(tracker).online();
    host::access_hook = [](const void* address, Access access) { tally->note(address, access); };
    std::minstd_rand random(processors);
    for (int round = -1; round < kRounds; ++round) {
      counts.take();
      Tally::samples = 0;
      tracker.start();
      // Every reader is late for a while.
      for (const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds{20};
           std::is_same_v<Tracker, Gracetree> && std::chrono::steady_clock::now() < end;)
        tracker.done();
      do {
        for (auto& reader : readers) {
          Tally::playing = &reader;
          if (random() % 16 == 0) {
            reader.offline();
            reader.online();
          }
          reader.leave();
        }
        Tally::playing = nullptr;
      } while (!tracker.done());
      const Counts most = counts.take();
      if (round < 0) continue;
      if (most.transfers > worst.transfers) periods = tracker.grace_periods();
      worst = {std::max(worst.transfers, most.transfers), std::max(worst.writes, most.writes),
               std::max(worst.readers, most.readers), std::max(worst.samples, most.samples)};
    }
    host::access_hook = nullptr;
  }
  std::printf("| %u | %s | %zu | %ld | %zu |\n", processors, name, worst.transfers, periods, worst.samples);
  return worst;
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) {
  using namespace gracetree::bench;
  std::map<unsigned, Counts> ours;
  for (int i = 1; i < argc; ++i) ours[std::stoul(argv[i])];
  if (ours.empty()) ours = {{64, {}}, {256, {}}, {1024, {}}, {4096, {}}, {16384, {}}};
  std::puts(
      "| Busy | Tracker | Transfers of the busiest line | Grace periods that they served | "
      "Samples by the busiest thread |\n|---|---|---|---|---|");
  for (auto& [processors, counts] : ours) {
    counts = count<Gracetree>("gracetree", processors);
    count<FlatCounter>("flat-counter", processors);
    count<SingleScanner>("single-scanner", processors);
  }
  bool within = true;
  for (const auto& [processors, counts] : ours) {
    std::printf("At %u, a line had at most %zu writes and %zu readers.\n", processors, counts.writes,
                counts.readers);
    within = within && counts.samples <= 512 && counts.writes <= 20 &&
             counts.readers <= std::max(processors / 16 + 1, 64U);
  }
  return within ? 0 : 1;
}
