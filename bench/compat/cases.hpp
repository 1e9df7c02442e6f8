// The timed cases, written once over any interface. An interface is a class made once by each thread, with
//   read()          the current Value, inside a section
//   begin(), end()  around a section; for a polling interface, end() is the safe point
//   replace(n)      publishes a Value and defers the old one's free
//   synchronize(), barrier()
#pragma once

#include <benchmark/benchmark.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <latch>
#include <string>
#include <thread>
#include <vector>

namespace gracetree::bench {

constexpr int kBatch = 200'000;  // replacements between two barriers

struct Value {
  std::uint64_t number = 0;
  std::uint64_t complement = ~number;
};

template <class Interface>
inline void checked_section(Interface& self) {
  self.begin();
  const Value* value = self.read();
  if (value->complement != ~value->number) std::abort();
  self.end();
}

// Threads that run sections back to back for as long as this lives.
template <class Interface>
class Readers {
 public:
  explicit Readers(std::int64_t count) : started_(count) {
    for (std::int64_t i = 0; i < count; ++i) {
      threads_.emplace_back([this](const std::stop_token& stop) {
        Interface self;
        started_.count_down();
        while (!stop.stop_requested()) checked_section(self);
      });
    }
    started_.wait();
  }

 private:
  std::latch started_;
  std::vector<std::jthread> threads_;
};

template <class Interface>
void section(benchmark::State& state) {
  Interface self;
  for ([[maybe_unused]] auto iteration : state) checked_section(self);
}

// As a server takes them. The time includes one reading of the clock.
template <class Interface>
void spaced_section(benchmark::State& state) {
  using Clock = std::chrono::steady_clock;
  Interface self;
  for ([[maybe_unused]] auto iteration : state) {
    Clock::time_point begin = Clock::now();
    for (const Clock::time_point due = begin + std::chrono::microseconds{10}; begin < due;)
      begin = Clock::now();
    checked_section(self);
    state.SetIterationTime(std::chrono::duration<double>(Clock::now() - begin).count());
  }
}

// The frees are inside the timing, or a backlog would count as speed.
template <class Interface>
void replace(benchmark::State& state) {
  const Readers<Interface> readers(state.range(0));
  Interface self;
  while (state.KeepRunningBatch(kBatch)) {
    for (int i = 0; i < kBatch; ++i) {
      self.replace(i);
      checked_section(self);
    }
    self.barrier();
  }
}

template <class Interface>
void synchronize(benchmark::State& state) {
  const Readers<Interface> readers(state.range(0));
  Interface self;
  for ([[maybe_unused]] auto iteration : state) self.synchronize();
}

template <class Interface>
void add_cases(const std::string& name) {
  Interface().replace(0);
  benchmark::RegisterBenchmark(("section/" + name).c_str(), section<Interface>)->Threads(1);
  benchmark::RegisterBenchmark(("spaced-section/" + name).c_str(), spaced_section<Interface>)
      ->UseManualTime()
      ->Iterations(20'000);
  for (auto* timed :
       {benchmark::RegisterBenchmark(("replace/" + name).c_str(), replace<Interface>),
        benchmark::RegisterBenchmark(("synchronize/" + name).c_str(), synchronize<Interface>)}) {
    timed->ArgName("readers")->Arg(0)->Arg(3)->Arg(8)->UseRealTime();
  }
}

// Each of so many threads calls `batch` once, which defers kBatch frees and waits for them. The time is one
// thread's for one free.
inline void add_deferring(const std::string& name, void (*batch)(), bool also_four = true) {
  auto* const timed = benchmark::RegisterBenchmark(name.c_str(), [batch](benchmark::State& state) {
    while (state.KeepRunningBatch(kBatch)) {
      std::vector<std::jthread> threads(static_cast<std::size_t>(state.range(0)));
      for (std::jthread& thread : threads) thread = std::jthread(batch);
    }
  });
  timed->ArgName("threads")->Arg(1)->UseRealTime();
  if (also_four) timed->Arg(4);
}

void add_gracetree_cases();

// main() calls each of these, once the libraries are ready.
inline std::vector<void (*)()>& adders() {
  static std::vector<void (*)()> list;
  return list;
}
inline bool add_later(void (*add)()) {
  adders().push_back(add);
  return true;
}

}  // namespace gracetree::bench
