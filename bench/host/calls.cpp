// The cost of each public call of the host library, on one thread with nobody else in the domain.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <string>

#include "gracetree/gracetree.hpp"

namespace gracetree::bench {
namespace {

void require(Status status) {
  if (status != Status::ok) std::abort();
}

struct Fixture {
  Domain domain = Domain::anonymous();
  Processor self{domain, "bench"};
  Slot& slot = domain.root("slot");
  Kind kind = domain.kind("kind");
  std::array<Swap, kMaxDrafts> swaps;
  std::size_t ready = 0;
};

template <class Call, class Prepare>
void add(const std::string& name, Call call, Prepare prepare) {
  benchmark::RegisterBenchmark(name.c_str(), [=](benchmark::State& state) {
    Fixture fixture;
    prepare(fixture);
    for ([[maybe_unused]] auto round : state) call(fixture);
    require(fixture.self.barrier());
  })->UseRealTime();
}

template <class Call>
void add(const std::string& name, Call call) {
  add(name, call, [](Fixture&) {});
}

bool add_all() {
  const auto busy = [](Fixture& f) { f.self.busy(); };
  add(
      "quiescent", [](Fixture& f) { f.self.quiescent(); }, busy);
  add(
      "guard/busy", [](Fixture& f) { const Guard guard(f.self); }, busy);
  add("guard/idle", [](Fixture& f) { const Guard guard(f.self); });
  add("interrupt/idle", [](Fixture& f) { const Interrupt interrupt(f.self); });
  add("manual interrupt/idle", [](Fixture& f) { f.self.exit_interrupt(f.self.enter_interrupt()); });
  add("busy and idle", [](Fixture& f) {
    f.self.busy();
    f.self.idle();
  });
  add("synchronize", [](Fixture& f) { require(f.self.synchronize()); });
  add("synchronize_expedited", [](Fixture& f) { require(f.self.synchronize_expedited()); });
  add("start and poll",
      [](Fixture& f) { benchmark::DoNotOptimize(f.domain.poll(f.domain.start_grace_period())); });
  for (const std::size_t bytes : {std::size_t{16}, std::size_t{256}, std::size_t{65536}, kMaxBlockBytes}) {
    const std::string size = std::string("/").append(std::to_string(bytes));
    add("allocate and drop" + size, [=](Fixture& f) { require(f.self.allocate(bytes).status()); });
    add("replace" + size, [=](Fixture& f) { require(f.self.replace(f.slot, f.self.allocate(bytes))); });
  }
  add("replace/64 in a batch of 64", [](Fixture& f) {
    f.swaps[f.ready++] = {&f.slot, f.self.allocate(64)};
    if (f.ready == f.swaps.size())
      require(f.self.replace(std::span(f.swaps).first(std::exchange(f.ready, 0))).status);
  });
  add("retire", [](Fixture& f) { require(f.self.retire(f.self.keep(f.self.allocate(256)))); });
  add("replace and barrier", [](Fixture& f) {
    require(f.self.replace(f.slot, f.self.allocate(256)));
    require(f.self.barrier());
  });
  add(
      "defer/kind", [](Fixture& f) { require(f.self.defer({}, {f.kind})); },
      [](Fixture& f) { f.domain.register_kind("kind", {.run = [](const Free&) {}}); });
  add("defer/closure", [](Fixture& f) { require(f.domain.defer([] {}, 0)); });
  add("join and leave", [](Fixture& f) { const Processor other(f.domain, "other"); });
  add("root", [](Fixture& f) { benchmark::DoNotOptimize(&f.domain.root("slot")); });
  add("counters", [](Fixture& f) { benchmark::DoNotOptimize(f.domain.counters()); });
  add("snapshot", [](Fixture& f) { benchmark::DoNotOptimize(f.domain.snapshot()); });
  add("create a domain", [](Fixture&) { benchmark::DoNotOptimize(Domain::anonymous().base()); });
  return true;
}

[[maybe_unused]] const bool kAdded = add_all();

}  // namespace
}  // namespace gracetree::bench
