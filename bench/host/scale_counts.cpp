// Counts what 32 cores cannot show in time: for one grace period with every processor busy, the most
// transfers of any one cache line, and the most processors that any one thread samples.
//
// One thread plays every reader in turn, each with a cache of its own in the model. An access is a transfer
// if another has written the line since this accessor last had it, or, for a write, has read it. Waiters and
// housekeepers are the real threads, running the real code.
//
// Playing 16,384 readers takes that thread far longer than they would take on their own cores. So the
// library's clock stands still during a round, or it would find them late and start more grace periods within
// it.
#include <cstdio>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "gracetree/gracetree.hpp"
#include "host/os/steps.hpp"
#include "peers/controls.hpp"

namespace gracetree::bench {
namespace {

using host::Access;

constexpr int kRounds = 9;

class Tally {
 public:
  static inline thread_local const void* playing = nullptr;

  void note(const void* address, Access access) {
    const void* who = playing != nullptr ? playing : &playing;
    const std::uintptr_t number = reinterpret_cast<std::uintptr_t>(address) / 64;
    Shard& shard = shards_[number % shards_.size()];
    const std::lock_guard lock(shard.mutex);
    Line& line = shard.lines[number];
    const bool had = !line.holders.insert(who).second;
    if (!had || (access == Access::write && line.holders.size() > 1)) ++line.transfers;
    if (access == Access::write) line.holders = {who};
    if (access == Access::sample) shard.samples[who].insert(address);
  }

  // The two maxima since the last call.
  std::pair<std::size_t, std::size_t> take() {
    std::pair<std::size_t, std::size_t> most;
    std::map<const void*, std::size_t> samples;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      for (auto& [number, line] : shard.lines)
        most.first = std::max(most.first, std::exchange(line.transfers, 0));
      for (const auto& [who, sampled] : std::exchange(shard.samples, {}))
        most.second = std::max(most.second, samples[who] += sampled.size());
    }
    return most;
  }

 private:
  struct Line {
    std::set<const void*> holders;
    std::size_t transfers = 0;
  };

  // One lock for all lines would have the housekeepers starve the thread that plays the readers.
  struct Shard {
    std::mutex mutex;
    std::map<std::uintptr_t, Line> lines;
    std::map<const void*, std::set<const void*>> samples;
  };

  std::vector<Shard> shards_{4093};
};

Tally* tally = nullptr;
std::atomic<std::chrono::steady_clock::time_point> clock_time{
    std::chrono::steady_clock::time_point{std::chrono::hours{1}}};

class Gracetree {
 public:
  explicit Gracetree(unsigned processors)
      : domain_(Domain::anonymous({.max_processors = processors,
                                   .sharing = Sharing::never_yield,
                                   .stall_after = std::chrono::hours{1}})) {}
  void start() { ticket_ = domain_.start_grace_period(); }
  bool done() { return domain_.poll(ticket_); }
  // With the probes and hurries that began while this one was open.
  std::int64_t grace_periods() const { return domain_.counters().started - ticket_ + 1; }

  struct Reader : Processor {
    explicit Reader(Gracetree& owner) : Processor(owner.domain_, "reader") {}
    void online() { busy(); }
    void leave() { quiescent(); }
  };

 private:
  Domain domain_;
  Ticket ticket_;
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

// Prints the worst round.
template <class Tracker>
void count(const char* name, unsigned processors) {
  Tally counts;
  tally = &counts;
  std::pair<std::size_t, std::int64_t> transfers;  // and the grace periods that they served
  std::size_t samples = 0;
  {
    Tracker tracker(processors);
    std::deque<typename Tracker::Reader> readers;
    for (unsigned i = 0; i < processors; ++i) readers.emplace_back(tracker).online();
    host::access_hook = [](const void* address, Access access) { tally->note(address, access); };
    for (int round = -1; round < kRounds; ++round) {
      clock_time = clock_time.load() + std::chrono::microseconds{100};
      counts.take();
      tracker.start();
      do {
        std::this_thread::sleep_for(std::chrono::milliseconds{2});
        for (auto& reader : readers) {
          Tally::playing = &reader;
          reader.leave();
        }
        Tally::playing = nullptr;
      } while (!tracker.done());
      const auto most = counts.take();
      if (round < 0) continue;
      transfers = std::max(transfers, {most.first, tracker.grace_periods()});
      samples = std::max(samples, most.second);
    }
    host::access_hook = nullptr;
  }
  std::printf("| %u | %s | %zu | %ld | %zu |\n", processors, name, transfers.first, transfers.second,
              samples);
}

}  // namespace
}  // namespace gracetree::bench

// The linker sends the library's calls of steady_clock::now() here.
std::chrono::steady_clock::time_point read_clock() noexcept
    asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
std::chrono::steady_clock::time_point read_clock() noexcept { return gracetree::bench::clock_time; }

int main() {
  using namespace gracetree::bench;
  std::puts(
      "| Busy | Tracker | Transfers of the busiest line | Grace periods that they served | Samples by the "
      "busiest thread "
      "|\n|---|---|---|---|---|");
  for (const unsigned processors : {64, 256, 1024, 4096, 16384}) {
    count<Gracetree>("gracetree", processors);
    count<FlatCounter>("flat-counter", processors);
    count<SingleScanner>("single-scanner", processors);
  }
}
