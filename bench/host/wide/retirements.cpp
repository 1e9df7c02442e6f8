// Retire-to-free with every processor inside a section at once, as on a machine with a core for each.
//
// Each reader thread carries many processors and passes their safe points in turn, so the whole tree is live
// and no thread is preempted. Writers replace on an open-loop schedule, and times run from the start of the
// call. Only gracetree allocates, frees or survives a crash; the others just take a token.
#include <atomic>
#include <deque>
#include <latch>
#include <optional>
#include <random>
#include <thread>

#include "host/wide/rig.hpp"
#include "peers/dpdk.hpp"
#include "peers/floor.hpp"

namespace gracetree::bench {
namespace {

struct Load {
  unsigned processors = 4096;
  std::int64_t section_ns = 2000;
  double rate = 50'000;  // replacements a second, in all
  unsigned writers = 1;
  bool polls = true;
  unsigned idle_percent = 0;
  double swaps = 0;        // between idle and busy processors, a second
  double interrupts = 0;   // of idle processors, a second
  bool guards = false;     // in place of safe points
  bool scattered = false;  // no neighbours on one core
};

class Ours {
 public:
  Ours(const CorePlan& plan, const Load& load, std::vector<std::int64_t>& freed)
      : domain_([&] {
          Options options = plan.options(load.processors + 8);
          options.on_free = [&freed](const Free& free) { freed[free.note[0]] = clock_ns(); };
          return Domain::anonymous(options);
        }()) {}

  struct Reader : Processor {
    explicit Reader(Ours& owner) : Processor(owner.domain_, "reader") {}
    void online() { busy(); }
    void offline() { idle(); }
    void leave() { quiescent(); }
    void interrupt() { const Interrupt scope(*this); }
  };

  class Writer {
   public:
    Writer(Ours& owner, unsigned index)
        : self_(owner.domain_, "writer"), slot_(owner.domain_.root(std::to_string(index))) {
      replace(0);
    }
    ~Writer() { self_.barrier(); }
    void replace(std::uint64_t index) {
      if (self_.replace(slot_, self_.make<std::uint64_t>(index), {.disposal = {.note = {index, 0}}}) !=
          Status::ok)
        std::abort();
    }
    std::size_t poll() { return self_.collect(); }

   private:
    Processor self_;
    Slot& slot_;
  };

 private:
  Domain domain_;
};

template <class Scheme>
class Peer {
 public:
  Peer(const CorePlan& /*plan*/, const Load& load, std::vector<std::int64_t>& freed)
      : scheme_(load.processors), freed_(freed) {}

  struct Reader : Scheme::Reader {
    explicit Reader(Peer& owner) : Scheme::Reader(owner.scheme_) {}
    void lock() { this->online(); }
    void unlock() { this->offline(); }
    void interrupt() {
      lock();
      unlock();
    }
  };

  class Writer {
   public:
    Writer(Peer& owner, unsigned /*index*/) : owner_(owner) {}
    void replace(std::uint64_t index) { tokens_.emplace_back(owner_.scheme_.start(), index); }
    std::size_t poll() {
      for (; !tokens_.empty() && owner_.scheme_.done(tokens_.front().first); tokens_.pop_front())
        owner_.freed_[tokens_.front().second] = clock_ns();
      return tokens_.size();
    }

   private:
    Peer& owner_;
    std::deque<std::pair<peers::Token, std::uint64_t>> tokens_;
  };

 private:
  Scheme scheme_;
  std::vector<std::int64_t>& freed_;
};

template <class Tracker>
class Run {
 public:
  Run(const CorePlan& plan, const Load& load, double seconds)
      : plan_(plan),
        load_(load),
        each_(static_cast<std::size_t>(std::max(seconds * load.rate / load.writers, 20.0))),
        retired_(each_ * load.writers),
        freed_(retired_.size()),
        cost_(retired_.size()) {}

  Figures measure() {
    std::vector<std::jthread> readers;
    std::vector<std::jthread> writers;
    for (unsigned i = 0; i < threads_; ++i) readers.emplace_back([this, i] { read(i); });
    readers_ready_.wait();
    const std::int64_t cpu = clock_ns(CLOCK_PROCESS_CPUTIME_ID);
    const std::int64_t began = clock_ns();
    go_ = true;
    go_.notify_all();
    for (unsigned i = 0; i < load_.writers; ++i) writers.emplace_back([this, i] { write(i); });
    writers.clear();
    stop_ = true;
    readers_done_.wait();
    const auto wall = static_cast<double>(clock_ns() - began);
    const auto others = static_cast<double>(clock_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu - own_cpu_);
    go_ = false;
    go_.notify_all();

    std::vector<double> us;
    for (std::size_t i = 0; i < retired_.size(); ++i) {
      if (freed_[i] < retired_[i]) throw Error("a replacement was never freed");
      if (i % each_ >= each_ / 10) us.push_back(static_cast<double>(freed_[i] - retired_[i]) / 1e3);
    }
    const auto span = static_cast<double>(retired_[each_ - 1] - retired_[0]);
    return {{"p50 µs", quantile(us, 0.5)},
            {"p90 µs", quantile(us, 0.9)},
            {"p99 µs", quantile(us, 0.99)},
            {"rate kept", static_cast<double>((each_ - 1) * load_.writers) * 1e9 / span / load_.rate},
            {"section µs", wall * threads_ / static_cast<double>(sweeps_) / 1e3},
            {"call ns", quantile(cost_, 0.5)},
            {"housekeeper cores", std::max(0.0, others / wall)}};
  }

 private:
  using Reader = typename Tracker::Reader;

  // In turn, so that neighbours share a core; or dealt out, from one core.
  void enrol(unsigned thread, std::vector<std::optional<Reader>>& mine) {
    plan_.pin_reader(load_.scattered ? 0 : thread);
    for (std::size_t i = 0; i < mine.size(); ++i) {
      const std::size_t turn =
          load_.scattered ? i * threads_ + thread : load_.processors * thread / threads_ + i;
      while (enrolled_ != turn) std::this_thread::yield();
      mine[i].emplace(tracker_);
      ++enrolled_;
    }
    plan_.pin_reader(thread);
  }

  void read(unsigned thread) {
    const unsigned all = load_.processors;
    std::vector<std::optional<Reader>> mine(load_.scattered
                                                ? (all + threads_ - 1 - thread) / threads_
                                                : all * (thread + 1) / threads_ - all * thread / threads_);
    enrol(thread, mine);
    std::minstd_rand random(std::random_device{}());
    std::vector<Reader*> busy;
    std::vector<Reader*> idle;
    for (auto& reader : mine) (random() % 100 < load_.idle_percent ? idle : busy).push_back(&*reader);
    if (load_.scattered)
      std::rotate(busy.begin(), busy.begin() + busy.size() * thread / threads_, busy.end());
    readers_ready_.count_down();
    go_.wait(false);
    const std::int64_t cpu = clock_ns(CLOCK_THREAD_CPUTIME_ID);
    for (Reader* reader : busy) load_.guards ? reader->lock() : reader->online();
    sweeps_ += sweep(busy, idle, random);
    for (Reader* reader : busy) load_.guards ? reader->unlock() : reader->offline();
    own_cpu_ += clock_ns(CLOCK_THREAD_CPUTIME_ID) - cpu;
    readers_done_.count_down();
    go_.wait(true);
  }

  std::int64_t sweep(std::vector<Reader*>& busy, std::vector<Reader*>& idle, std::minstd_rand& random) {
    const Load load = load_;
    const auto gap = static_cast<std::int64_t>(1e9 * threads_ / std::max({load.swaps, load.interrupts, 1.0}));
    const bool disturbed = load.swaps + load.interrupts > 0 && !busy.empty() && !idle.empty();
    std::int64_t sweeps = 0;
    for (std::int64_t next = clock_ns(); !stop_.load(std::memory_order_relaxed); ++sweeps) {
      if (load.guards) {
        for (Reader* reader : busy) {
          reader->unlock();
          reader->lock();
        }
      } else {
        for (Reader* reader : busy) reader->leave();
      }
      if (disturbed && clock_ns() >= next) {
        next += gap;
        Reader*& sleeper = idle[random() % idle.size()];
        if (load.interrupts > 0) {
          sleeper->interrupt();
        } else {
          Reader*& worker = busy[random() % busy.size()];
          worker->offline();
          sleeper->online();
          std::swap(worker, sleeper);
        }
      }
      spin_for(load.section_ns);
    }
    return sweeps;
  }

  void write(unsigned index) {
    plan_.pin_writer(index);
    {
      typename Tracker::Writer writer(tracker_, index);
      const double period = 1e9 * load_.writers / load_.rate;
      const std::int64_t start = clock_ns() + 10'000'000;
      for (std::size_t n = 0, i = index * each_; n < each_; ++n, ++i) {
        const std::int64_t due = start + static_cast<std::int64_t>(static_cast<double>(n) * period);
        while ((retired_[i] = clock_ns()) < due) {
          if (load_.polls) writer.poll();
        }
        writer.replace(i);
        cost_[i] = static_cast<double>(clock_ns() - retired_[i]);
        if (load_.polls && n % 16 == 0) writer.poll();
      }
      while (writer.poll() != 0) continue;
    }
    own_cpu_ += clock_ns(CLOCK_THREAD_CPUTIME_ID);
  }

  const CorePlan& plan_;
  const Load load_;
  const unsigned threads_ = std::min(plan_.readers(), load_.processors);
  const std::size_t each_;  // replacements by one writer
  std::vector<std::int64_t> retired_;
  std::vector<std::int64_t> freed_;
  std::vector<double> cost_;
  Tracker tracker_{plan_, load_, freed_};
  std::latch readers_ready_{threads_};
  std::latch readers_done_{threads_};
  std::atomic<std::size_t> enrolled_{0};
  std::atomic<bool> go_{false};
  alignas(128) std::atomic<bool> stop_{false};
  std::atomic<std::int64_t> sweeps_{0};
  std::atomic<std::int64_t> own_cpu_{0};  // of readers and writers
};

template <class Tracker>
auto timed(Load load) {
  return [load](const CorePlan& plan, double seconds) { return Run<Tracker>(plan, load, seconds).measure(); };
}

Row row(const char* name, const Load& load) {
  Row made{name, {{"gracetree", timed<Ours>(load)}}};
  if (!load.polls) return made;  // the others have nobody else to free
  made.contenders.emplace_back("dpdk", timed<Peer<peers::Dpdk>>(load));
  made.contenders.emplace_back("floor", timed<Peer<peers::Floor>>(load));
  return made;
}

}  // namespace

std::vector<Row> retirement_rows() {
  return {row("4096", {}),
          row("sections-10us", {.section_ns = 10'000}),
          row("sections-50us", {.section_ns = 50'000}),
          row("16384", {.processors = 16384}),
          row("1024", {.processors = 1024}),
          row("256", {.processors = 256}),
          row("24", {.processors = 24}),
          row("night", {.idle_percent = 90, .swaps = 2000}),
          row("night-million-swaps", {.idle_percent = 90, .swaps = 1e6}),
          row("night-interrupts", {.idle_percent = 90, .interrupts = 1e6}),
          row("no-polling", {.polls = false}),
          row("2-million", {.rate = 2e6, .writers = 4}),
          row("rare-20", {.processors = 24, .rate = 20}),
          row("rare-200", {.processors = 24, .rate = 200}),
          row("scattered", {.scattered = true}),
          row("only-guards", {.guards = true})};
}

}  // namespace gracetree::bench
