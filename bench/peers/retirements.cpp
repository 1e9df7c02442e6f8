// gracetree-retirements: how many 64-byte objects writers can replace and free in a second, with no
// classifier.
//
// Each writer has its own slots, which all readers read. gracetree's writers use its crash-safe heap and
// replace(); a peer's use a private pool and a plain exchange. With --group, gracetree's make one call for
// each group of slots, and a peer's prefetch in the same way. Readers check every object that they find.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <latch>
#include <map>

#include "gracetree/processor.hpp"
#include "harness/runner/machine_limits.hpp"
#include "peers/ck.hpp"
#include "peers/dpdk.hpp"

namespace gracetree::peers {
namespace {

constexpr unsigned kSlotsPerWriter = 1 << 16;
constexpr unsigned kPoolObjects = 1 << 20;
constexpr unsigned kBurst = 32;
constexpr std::size_t kAhead = 16;  // of a peer's prefetches

struct Plan {
  unsigned writers = 4;
  unsigned readers = 24;
  unsigned processors = 4096;
  unsigned batch = 256;
  unsigned group = 1;
  double seconds = 2;

  unsigned slots() const { return writers * kSlotsPerWriter; }
};

struct alignas(64) Object {
  std::uint64_t slot;
};

// DPDK with one token for each batch of retirements.
class BatchedDpdk : public Dpdk {
 public:
  explicit BatchedDpdk(Setup setup) : Dpdk(setup.max_threads), setup_(std::move(setup)) {}

  class Retirer {
   public:
    explicit Retirer(BatchedDpdk& scheme) : scheme_(scheme) {}
    void retire(const Retired& retired) { open_.push_back(retired); }
    std::size_t collect() {
      if (!open_.empty()) closed_.emplace_back(scheme_.start(), std::exchange(open_, std::move(spare_)));
      for (; !closed_.empty() && scheme_.done(closed_.front().first); closed_.pop_front()) {
        spare_ = std::move(closed_.front().second);
        for (const Retired& retired : spare_) scheme_.setup_.reclaim(retired);
        spare_.clear();
      }
      return closed_.size();
    }

   private:
    BatchedDpdk& scheme_;
    std::vector<Retired> open_, spare_;
    std::deque<std::pair<Token, std::vector<Retired>>> closed_;
  };

 private:
  Setup setup_;
};

template <class Scheme>
class PeerTable {
 public:
  explicit PeerTable(const Plan& plan)
      : objects_(zeroed_huge_memory<Object>(sizeof(Object) * kPoolObjects * plan.writers)),
        slots_(plan.slots()),
        scheme_({.max_threads = plan.processors + plan.writers,
                 .reclaim = [](const Retired& retired) { pool().push_back(retired.block.bits()); }}) {
    for (unsigned slot = 0; slot < plan.slots(); ++slot) {
      slots_[slot] = slot / kSlotsPerWriter * kPoolObjects + slot % kSlotsPerWriter;
      objects_.get()[slots_[slot]].slot = slot;
    }
  }

  struct Reader {
    explicit Reader(PeerTable& owner) : table(owner), reader(owner.scheme_) {}
    void start() { reader.online(); }
    void enter() { reader.enter(); }
    const Object* find(unsigned slot) {
      return table.objects_.get() + table.slots_[slot].load(std::memory_order_acquire);
    }
    void leave() { reader.leave(); }

    PeerTable& table;
    typename Scheme::Reader reader;
  };

  struct Writer {
    Writer(PeerTable& owner, unsigned writer) : table(owner), retirer(owner.scheme_) {
      for (unsigned i = kPoolObjects; i-- > kSlotsPerWriter;) free.push_back(writer * kPoolObjects + i);
    }
    bool replace(unsigned slot) {
      if (free.empty()) return false;
      const std::uint64_t fresh = free.back();
      free.pop_back();
      table.objects_.get()[fresh].slot = slot;
      retirer.retire({Ref::from_bits(table.slots_[slot].exchange(fresh))});
      return true;
    }
    std::size_t replace(std::span<const unsigned> slots) {
      for (const unsigned slot : slots.first(std::min(slots.size(), kAhead)))
        prefetch_to_write(&table.slots_[slot]);
      std::size_t done = 0;
      for (; done < slots.size(); ++done) {
        if (done + kAhead < slots.size()) prefetch_to_write(&table.slots_[slots[done + kAhead]]);
        if (free.size() > kAhead) prefetch_to_write(table.objects_.get() + free[free.size() - kAhead]);
        if (!replace(slots[done])) break;
      }
      return done;
    }
    std::size_t collect() { return retirer.collect(); }

    PeerTable& table;
    std::vector<std::uint64_t>& free = pool();
    typename Scheme::Retirer retirer;
  };

 private:
  static std::vector<std::uint64_t>& pool() {
    thread_local std::vector<std::uint64_t> objects;
    return objects;
  }

  HugeMemory<Object> objects_;
  std::vector<std::atomic<std::uint64_t>> slots_;
  Scheme scheme_;
};

class OwnTable {
 public:
  explicit OwnTable(const Plan& plan)
      : domain_(Domain::anonymous({.retired_limit = sizeof(Object) * kPoolObjects * plan.writers,
                                   .max_processors = plan.processors + plan.writers})),
        slots_(reinterpret_cast<Slot*>(domain_.region("slots", sizeof(Slot) * plan.slots()).data())) {
    domain_.reserve(sizeof(Object) * kPoolObjects * plan.writers);
    Writer filler(*this, 0);
    for (unsigned slot = 0; slot < plan.slots(); ++slot) {
      if (!filler.replace(slot)) throw Error("cannot fill the table");
    }
  }

  struct Reader {
    explicit Reader(OwnTable& table) : slots(table.slots_), processor(table.domain_, "reader") {}
    void start() { processor.busy(); }
    void enter() {}
    const Object* find(unsigned slot) { return processor.read<Object>(slots[slot]); }
    void leave() { processor.quiescent(); }

    Slot* slots;
    Processor processor;
  };

  struct Writer {
    Writer(OwnTable& table, unsigned /*writer*/) : slots(table.slots_), processor(table.domain_, "writer") {}
    bool replace(unsigned slot) {
      return processor.replace(slots[slot], processor.make<Object>(slot)) == Status::ok;
    }
    std::size_t replace(std::span<const unsigned> chosen) {
      for (std::size_t i = 0; i < chosen.size(); ++i) {
        swaps[i].slot = &slots[chosen[i]];
        swaps[i].draft = processor.make<Object>(chosen[i]);
      }
      return processor.replace(std::span(swaps).first(chosen.size())).done;
    }
    std::size_t collect() { return processor.collect(); }

    Slot* slots;
    Processor processor;
    std::array<Swap, kMaxDrafts> swaps;
  };

 private:
  Domain domain_;
  Slot* slots_;
};

unsigned next_below(std::uint64_t& state, unsigned limit) {
  state = state * 6364136223846793005 + 1442695040888963407;
  return static_cast<unsigned>((state >> 32) * limit >> 32);
}

template <class Table>
class Run {
 public:
  explicit Run(const Plan& plan) : plan_(plan), table_(plan), ready_(plan.processors + plan.writers + 1) {}

  // Prints millions of frees and of reads a second. False if a reader found a reused object.
  bool measure() {
    std::vector<std::jthread> threads;
    for (unsigned i = 0; i < plan_.processors; ++i) threads.emplace_back([this, i] { read(i); });
    for (unsigned i = 0; i < plan_.writers; ++i) threads.emplace_back([this, i] { write(i); });
    ready_.arrive_and_wait();
    const workload::Time began = workload::Clock::now();
    std::this_thread::sleep_for(std::chrono::duration<double>(plan_.seconds));
    stop_ = true;
    threads.resize(plan_.processors);
    const std::chrono::duration<double, std::micro> taken = workload::Clock::now() - began;
    drained_ = true;
    drained_.notify_all();
    threads.clear();
    fmt::print("{:.4g} {:.4g}\n", static_cast<double>(frees_) / taken.count(),
               static_cast<double>(reads_) / taken.count());
    return wrong_ == 0;
  }

 private:
  void pin(std::size_t place) const { workload::run_on(std::span(cores_).subspan(place % cores_.size(), 1)); }

  void read(unsigned processor) {
    typename Table::Reader reader(table_);
    ready_.count_down();
    if (processor >= plan_.readers) return drained_.wait(false);
    pin(processor);
    reader.start();
    std::uint64_t random = processor, reads = 0;
    for (; !drained_.load(std::memory_order_relaxed); reads += kBurst) {
      std::array<std::pair<unsigned, const Object*>, kBurst> found;
      reader.enter();
      for (auto& [slot, object] : found) object = reader.find(slot = next_below(random, plan_.slots()));
      for (const auto& [slot, object] : found) {
        if (object->slot != slot) ++wrong_;
      }
      reader.leave();
    }
    reads_ += reads;
  }

  void write(unsigned index) {
    pin(plan_.readers + index);
    typename Table::Writer writer(table_, index);
    ready_.arrive_and_wait();
    std::uint64_t random = ~index, replaced = 0;
    std::vector<unsigned> group(plan_.group);
    while (!stop_.load(std::memory_order_relaxed)) {
      for (unsigned i = 0; i < plan_.batch; i += plan_.group) {
        for (unsigned& slot : group) slot = index * kSlotsPerWriter + next_below(random, kSlotsPerWriter);
        replaced += group.size() == 1 ? std::size_t{writer.replace(group[0])} : writer.replace(group);
      }
      writer.collect();
    }
    while (writer.collect() != 0) workload::spin_hint();
    frees_ += replaced;
  }

  const Plan& plan_;
  const std::vector<int> cores_ = workload::allowed_cores();
  Table table_;
  std::latch ready_;
  alignas(128) std::atomic<bool> stop_{false};
  std::atomic<bool> drained_{false};
  alignas(128) std::atomic<std::uint64_t> frees_{0};
  std::atomic<std::uint64_t> reads_{0};
  std::atomic<std::uint64_t> wrong_{0};
};

template <class Table>
bool measure(const Plan& plan) {
  return Run<Table>(plan).measure();
}

}  // namespace
}  // namespace gracetree::peers

int main(int argc, char** argv) {
  using namespace gracetree::peers;
  const std::map<std::string, bool (*)(const Plan&)> trackers = {
      {"gracetree", measure<OwnTable>},
      {"ck", measure<PeerTable<Ck>>},
      {"dpdk-inline", measure<PeerTable<Inline<Dpdk>>>},
      {"dpdk-batched", measure<PeerTable<BatchedDpdk>>}};
  CLI::App app("Prints millions of frees, then of reads, a second. Exit 1: a reader found a reused object");
  Plan plan;
  std::string tracker;
  app.add_option("tracker", tracker)->required()->check(CLI::IsMember(trackers));
  app.add_option("--writers", plan.writers)->capture_default_str()->check(CLI::Range(1, 64));
  app.add_option("--readers", plan.readers, "Busy processors")->capture_default_str();
  app.add_option("--processors", plan.processors)->capture_default_str()->check(CLI::Range(1, 16384));
  app.add_option("--batch", plan.batch, "Replacements between polls")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_option("--group", plan.group, "Slots that a writer knows at once")
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{1}, gracetree::kMaxDrafts));
  app.add_option("--seconds", plan.seconds)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  return trackers.at(tracker)(plan) ? 0 : 1;
}
