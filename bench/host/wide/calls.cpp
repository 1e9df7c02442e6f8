// Guards, waits and stalls.
#include <atomic>
#include <deque>
#include <latch>
#include <thread>

#include "host/wide/rig.hpp"

namespace gracetree::bench {
namespace {

constexpr int kCallsAtATime = 1000;

template <class Call>
double ns_each(double seconds, Call call) {
  const std::int64_t began = clock_ns();
  std::int64_t calls = 0;
  for (; static_cast<double>(clock_ns() - began) < seconds * 1e9 / 4; calls += kCallsAtATime) {
    for (int i = 0; i < kCallsAtATime; ++i) call();
  }
  return static_cast<double>(clock_ns() - began) / static_cast<double>(calls);
}

// Threads whose processors are `apart`, in domains of their own, show what sharing a physical core costs.
enum class Guards : std::uint8_t { neighbours, apart, bare };

// The slowest of `threads`.
Figures guards(const CorePlan& plan, double seconds, unsigned threads, Guards kind) {
  const Domain domain = Domain::anonymous(plan.options(8));
  const Slot& slot = domain.root("slot");
  std::vector<double> ns(std::min(threads, plan.readers()));
  {
    std::vector<std::jthread> readers;
    for (unsigned i = 0; i < ns.size(); ++i) {
      readers.emplace_back([&, i] {
        plan.pin_reader(i);
        Processor self(kind == Guards::apart ? Domain::anonymous(plan.options(8)) : domain, "reader");
        alignas(128) static thread_local std::atomic<std::uint64_t> own;
        const auto least = [&] {
          own.exchange(1);
          slot.load();
          own.store(0, std::memory_order_release);
        };
        const auto guard = [&] {
          const Guard scope(self);
          slot.load();
        };
        ns[i] = kind == Guards::bare ? ns_each(seconds, least) : ns_each(seconds, guard);
      });
    }
  }
  return {{"call ns", *std::ranges::max_element(ns)}};
}

// Readers with a core each pass safe points as fast as they can.
Figures waits(const CorePlan& plan, double seconds, bool polls) {
  const Domain domain = Domain::anonymous(plan.options(4096));
  std::latch ready(plan.readers());
  std::vector<std::jthread> readers;
  for (unsigned i = 0; i < plan.readers(); ++i) {
    readers.emplace_back([&, i](const std::stop_token& stop) {
      plan.pin_reader(i);
      Processor self(domain, "reader");
      self.busy();
      ready.count_down();
      while (!stop.stop_requested()) self.quiescent();
    });
  }
  ready.wait();
  double ns = 0;
  std::jthread([&] {
    plan.pin_writer(0);
    ns = ns_each(seconds, [&] {
      if (!polls) return static_cast<void>(domain.synchronize());
      for (const Ticket ticket = domain.start_grace_period(); !domain.poll(ticket);) continue;
    });
  }).join();
  return {{"call ns", ns}};
}

// A writer goes on replacing, a thousand times a second, and leaves the frees to the housekeepers.
Figures stalls(const CorePlan& plan, unsigned stalled) {
  std::atomic<unsigned> named{0};
  std::atomic<std::int64_t> last_named{0};
  Options options = plan.options(4104);
  options.on_report = [&](const Report& /*report*/) {
    if (++named == stalled) last_named = clock_ns();
  };
  const Domain domain = Domain::anonymous(options);
  Processor writer(domain, "writer");
  std::deque<Processor> readers;
  for (unsigned i = 0; i < stalled; ++i) readers.emplace_back(domain, "reader").busy();
  const auto others = [] { return clock_ns(CLOCK_PROCESS_CPUTIME_ID) - clock_ns(CLOCK_THREAD_CPUTIME_ID); };
  const std::int64_t cpu = others();
  const std::int64_t began = clock_ns();
  while (clock_ns() - began < (last_named == 0 ? 10'000'000'000 : 2'000'000'000)) {
    static_cast<void>(writer.replace(domain.root("slot"), writer.make<int>(0)));
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  const auto wall = static_cast<double>(clock_ns() - began);
  return {{"named s", (last_named == 0 ? wall : static_cast<double>(last_named - began)) / 1e9},
          {"housekeeper cores", static_cast<double>(others() - cpu) / wall}};
}

}  // namespace

std::vector<Row> call_rows() {
  using std::placeholders::_1;
  using std::placeholders::_2;
  // NOLINTBEGIN(modernize-avoid-bind): shorter than a lambda for each
  return {{"guard",
           {{"gracetree", std::bind(guards, _1, _2, 1, Guards::neighbours)},
            {"bare", std::bind(guards, _1, _2, 1, Guards::bare)}}},
          {"guard-neighbours",
           {{"gracetree", std::bind(guards, _1, _2, 8, Guards::neighbours)},
            {"apart", std::bind(guards, _1, _2, 8, Guards::apart)},
            {"bare", std::bind(guards, _1, _2, 8, Guards::bare)}}},
          {"start-and-poll",
           {{"gracetree", std::bind(waits, _1, _2, true)}, {"synchronize", std::bind(waits, _1, _2, false)}}},
          {"one-stalled", {{"gracetree", std::bind(stalls, _1, 1)}}},
          {"all-stalled", {{"gracetree", std::bind(stalls, _1, 4096)}}}};
  // NOLINTEND(modernize-avoid-bind)
}

}  // namespace gracetree::bench
