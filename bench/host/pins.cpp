// The cost of taking and releasing a pin, and what pins cost a writer.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <random>

#include "gracetree/gracetree.hpp"

namespace gracetree::bench {
namespace {

void require(bool holds) {
  if (!holds) std::abort();
}

// Every thread pins the same block. Each keeps range(0) pins, and replaces the oldest, or with range(1) any.
void take_and_release(benchmark::State& state) {
  static const Domain kDomain = Domain::anonymous({.allow_pins = true});
  Slot& slot = kDomain.root("slot");
  Processor self(kDomain, "reader");
  if (Draft first = self.make<int>(7); !slot.load()) std::ignore = self.replace(slot, {}, first);
  std::vector<Pin> pins(static_cast<std::size_t>(state.range(0)));
  std::vector<Pin*> order;
  const std::size_t turns = state.range(1) != 0 ? 8 : 1;
  order.reserve(turns * pins.size());
  for (Pin& pin : pins) order.insert(order.end(), turns, &pin);
  std::ranges::shuffle(order, std::mt19937(state.thread_index()));
  self.busy();
  for (std::size_t next = 0; [[maybe_unused]] auto round : state) {
    if (next == order.size()) next = 0;
    Pin& pin = *order[next++] = self.pin(slot.load());
    require(*pin.as<int>() == 7);
    self.quiescent();
  }
  self.idle();
}

// A replacement and its free, beside range(0) pins on another block. With -1 the domain allows no pins.
void replace_beside_pins(benchmark::State& state) {
  const Domain domain = Domain::anonymous({.allow_pins = state.range(0) >= 0});
  Processor self(domain, "writer");
  const Ref other = self.keep(self.make<int>(7));
  std::vector<Pin> pins;
  for (const Guard section(self); std::ssize(pins) < state.range(0);) pins.push_back(self.pin(other));
  Slot& slot = domain.root("slot");
  for ([[maybe_unused]] auto round : state) require(self.replace(slot, self.allocate(256)) == Status::ok);
  require(self.barrier() == Status::ok);
}

// The worst case for a writer: each old block is pinned until range(0) more have been replaced.
void replace_pinned(benchmark::State& state) {
  const Domain domain = Domain::anonymous({.allow_pins = true});
  Processor self(domain, "writer");
  Slot& slot = domain.root("slot");
  std::vector<Pin> pins(static_cast<std::size_t>(state.range(0)));
  for (std::size_t next = 0; [[maybe_unused]] auto round : state) {
    require(self.replace(slot, self.allocate(256)) == Status::ok);
    const Guard section(self);
    pins[next++ % pins.size()] = self.pin(slot.load());
  }
  pins.clear();
  require(self.barrier() == Status::ok && domain.census().live_blocks == 1);
}

BENCHMARK(take_and_release)->Args({1, 0})->ArgsProduct({{1000, 10'000}, {0, 1}})->Threads(1)->Threads(24);
BENCHMARK(replace_beside_pins)->Arg(-1)->Arg(0)->Arg(100)->Arg(10'000)->Arg(1'000'000)->UseRealTime();
BENCHMARK(replace_pinned)->Arg(100)->Arg(10'000)->UseRealTime();

}  // namespace
}  // namespace gracetree::bench
