// Benchmarks of the classifier alone. Each checks every answer, and throws if one is wrong.
#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include "classifier/generate/fill.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier::bench {

struct Settings {
  double gigabytes = 12;
  std::uint32_t rule_bytes = 256;
  std::uint64_t seed = 1;
  unsigned threads = std::thread::hardware_concurrency();
  std::vector<unsigned> bursts = {32, 256};
  std::vector<double> skews = {0.99, 0};
  std::vector<unsigned> writers = {1, 4};
  double seconds = 0.3;
  unsigned rounds = 5;
  std::vector<std::string> files;

  GeneratorSpec spec() const {
    return spec_for_size(static_cast<std::uint64_t>(gigabytes * 1e9), {rule_bytes, rule_bytes}, seed);
  }
};

// A generated table in a domain of its own.
struct GeneratedTable {
  explicit GeneratedTable(const Settings& settings);

  Generator generator;
  Domain domain;
  Table table;
};

void time_lookups(const Settings& settings);
void time_churn(const Settings& settings);
void time_writers(const Settings& settings);
void time_replicas(const Settings& settings);
void time_rule_sets(const Settings& settings);

// DPDK's rte_acl with its widest vectors, which cannot be edited.
class DpdkAcl {
 public:
  // The rules and the packets are all of one family. Throws std::length_error if rte_acl runs out of memory.
  DpdkAcl(std::span<const Packed> rules, std::span<const WidePacket> packets);
  ~DpdkAcl();
  DpdkAcl(const DpdkAcl&) = delete;
  DpdkAcl& operator=(const DpdkAcl&) = delete;

  // Gives the 1-based number of the first match, or 0, for the packets from `first` on.
  void classify(std::size_t first, std::span<std::uint32_t> numbers) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Runs `work(processor, thread, stop)` on busy processors, and sums the operations a second that they report.
template <typename Work>
double total_rate(const Domain& domain, unsigned threads, double seconds, Work work) {
  using Clock = std::chrono::steady_clock;
  std::atomic<bool> stop = false;
  std::atomic<unsigned> ready = 0;
  std::vector<std::future<std::uint64_t>> counts;
  for (unsigned thread = 0; thread < threads; ++thread) {
    counts.push_back(std::async(std::launch::async, [&, thread]() -> std::uint64_t {
      Processor processor(domain, "bench" + std::to_string(thread));
      for (++ready; ready <= threads;) std::this_thread::yield();
      processor.busy();
      return work(processor, thread, stop);
    }));
  }
  while (ready < threads) std::this_thread::yield();
  const auto start = Clock::now();
  ++ready;
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
  stop = true;
  const std::chrono::duration<double> elapsed = Clock::now() - start;
  double total = 0;
  for (auto& count : counts) total += static_cast<double>(count.get());
  return total / elapsed.count();
}

inline double median(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

inline double worst(const std::vector<double>& values) {
  return *std::min_element(values.begin(), values.end());
}

inline void require_right(bool right) {
  if (!right) throw std::runtime_error("wrong answer");
}

}  // namespace gracetree::classifier::bench
