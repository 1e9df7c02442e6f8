// Times synchronize() under each design of the tree: a few readers on cores of their own among many idle
// ones, and one or more waiters. Every read checks that its value has not been freed.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "designs.hpp"
#include "gracetree/gracetree.hpp"

namespace gracetree::experiment {
namespace {

using namespace std::chrono_literals;

struct Setting {
  unsigned registered = 4096;
  unsigned busy = 24;
  unsigned waiters = 1;
  unsigned fanout = kFanout;
  unsigned turn = 0;
  double seconds = 0.5;
};

class Seats {
 public:
  explicit Seats(const Setting& setting)
      : domain_(Domain::anonymous({.max_processors = setting.registered, .fanout = setting.fanout})) {}
  void synchronize() { domain_.synchronize(); }

  struct Reader : Processor {
    Reader(Seats& tree, unsigned /*id*/) : Processor(tree.domain_, "reader") {}
  };

 private:
  Domain domain_;
};

void pin(unsigned index) {
  static const std::vector<unsigned> cores = host::allowed_cores();
  cpu_set_t set{};
  CPU_SET(cores[index % cores.size()], &set);
  sched_setaffinity(0, sizeof set, &set);
}

struct alignas(128) Value {
  std::atomic<bool> freed{false};
};

// With a turn, each reader thread goes through its share of the registered readers, as a shared core would.
template <class Design>
void read(Design& design, const Setting& setting, unsigned index, const std::atomic<Value*>& current,
          const std::stop_token& stop) {
  const unsigned share = setting.registered / setting.busy;
  std::deque<typename Design::Reader> readers;
  for (unsigned i = 0; i < (setting.turn == 0 ? 1 : share); ++i)
    readers.emplace_back(design, index * share + i);
  for (std::size_t turn = 0; !stop.stop_requested(); ++turn) {
    auto& reader = readers[turn % readers.size()];
    reader.busy();
    for (unsigned section = 0; (setting.turn == 0 || section < setting.turn) && !stop.stop_requested();
         ++section) {
      const Value* value = current.load(host::kAcquire);
      for (const auto end = host::now() + 400ns; host::now() < end;) {
      }
      if (value->freed.load(host::kRelaxed)) host::die("a value was freed early");
      reader.quiescent();
    }
    reader.idle();
  }
}

template <class Design>
void measure(const char* name, Design&& design, const Setting& setting) {
  std::array<Value, 2> values;
  std::atomic<Value*> current{values.data()};
  std::vector<std::jthread> readers;
  for (unsigned i = 0; i < setting.busy; ++i) {
    readers.emplace_back([&, i](const std::stop_token& stop) {
      pin(i);
      read(design, setting, i, current, stop);
    });
  }
  std::mutex mutex;
  std::vector<double> all;
  const auto begin = host::now() + 200ms;
  const auto wait = [&](unsigned index) {
    pin(setting.busy + index);
    std::vector<double> times;
    for (std::size_t call = 1; host::now() < begin + std::chrono::duration<double>(setting.seconds); ++call) {
      Value* old = nullptr;
      if (index == 0) {
        values[call % 2].freed = false;
        old = current.exchange(&values[call % 2]);
      }
      const auto start = host::now();
      design.synchronize();
      const auto end = host::now();
      if (old != nullptr) old->freed = true;
      if (start >= begin) times.push_back(std::chrono::duration<double, std::micro>(end - start).count());
      while (host::now() < end + 20us) host::relax();
    }
    const std::lock_guard lock(mutex);
    all.insert(all.end(), times.begin(), times.end());
  };
  {
    std::vector<std::jthread> waiters;
    for (unsigned i = 0; i < setting.waiters; ++i) waiters.emplace_back(wait, i);
  }
  std::sort(all.begin(), all.end());
  if (!all.empty()) std::printf("%s %.1f/%.1f  ", name, all[all.size() / 2], all[all.size() * 99 / 100]);
}

}  // namespace
}  // namespace gracetree::experiment

int main(int argc, char** argv) {
  using namespace gracetree::experiment;
  Setting setting;
  bool seats_only = false;
  CLI::App app{"Prints synchronize() p50/p99 in microseconds for each design of the tree"};
  app.add_option("--registered", setting.registered)->check(CLI::Range(256, 65536));
  app.add_option("--busy", setting.busy)->check(CLI::Range(1, 256));
  app.add_option("--waiters", setting.waiters);
  app.add_option("--turn", setting.turn,
                 "Sections after which a core changes to another reader; 0 for never");
  app.add_option("--seconds", setting.seconds);
  app.add_option("--fanout", setting.fanout, "Times only seats, with this fanout")->each([&](const auto&) {
    seats_only = true;
  });
  CLI11_PARSE(app, argc, argv);
  measure("seats", Seats(setting), setting);
  if (!seats_only) {
    measure("parking", FixedLeaves<true>(setting.registered), setting);
    measure("resampling", FixedLeaves<false>(setting.registered), setting);
    measure("bitmasks", Bitmasks(setting.registered), setting);
  }
  std::printf("\n");
}
