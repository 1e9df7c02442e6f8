// The main job as an operator gets it: each replacement is flushed to disk, applied, and then in force.
//
//   served_job served|floor RULES TRACE READERS FIRST_READER_CORE PHASE...
//
// `served` uses the system that `gracetree up` has started, already loaded with RULES. `floor` is the least
// that the same job can take here: one thread flushes whatever has arrived, and another applies it to a table
// of its own and waits for a grace period. The floor has no client process, verdicts, checkpoints or
// recovery.
//
// RULES and TRACE come from `gracetree rules generate --actions` and `--trace`. A PHASE is
// RATE:SECONDS[:COMMAND]; with a command, it lasts until that has ended and SECONDS more. Arrivals are
// Poisson and keys Zipf 1. Times run from when a replacement was due. Readers check every answer, on the
// cores from FIRST_READER_CORE up. Rules have blocks of 256 bytes. It prints p50 and p99 until accepted, then
// p50, p99 and p99.9 until in force.
#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <future>
#include <gracetree/classifier.hpp>
#include <iostream>
#include <random>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

namespace {

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

// Steps of 2%.
struct Histogram {
  std::array<std::atomic<std::uint64_t>, 1400> counts{};
  std::atomic<std::uint64_t> total{0};

  void add(std::int64_t ns) {
    counts[std::min<std::size_t>(counts.size() - 1, std::log(std::max<double>(ns, 1)) * 50)]++;
    total++;
  }
  double ms(double share) const {
    std::uint64_t seen = 0;
    for (std::size_t i = 0; i < counts.size(); ++i)
      if ((seen += counts[i]) >= share * total && seen != 0) return std::exp((i + 1) / 50.0) / 1e6;
    return 0;
  }
};

struct Tally {
  Histogram accepted, in_force;
  std::atomic<std::uint64_t> failed{0};
};

std::vector<std::int64_t> dump;
struct Request {
  std::int64_t due;
  std::uint32_t number, version;
  Tally* tally;
};

struct System {
  virtual ~System() = default;
  virtual const Table& table() = 0;
  virtual void submit(const Request&) = 0;
  std::uint64_t rules = 0;
};

struct Served : System {
  cluster::Config config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient client{config, config.index_of("host0")};
  Domain domain = Domain::open(config.members.at(config.index_of("host0")).domain, {.create = false});
  Table opened = Table::open(domain).value();

  Served() { rules = table_status(domain, config).value().rules; }
  const Table& table() override { return opened; }
  void submit(const Request& r) override {
    const RuleEdit edit{.number = r.number, .action = seal(r.number, r.version), .version = r.version};
    client.submit(
        {&edit, 1}, [this, v = r.version, due = r.due, tally = r.tally](const ChangeReceipt& receipt) {
          if (!receipt) return void(tally->failed++);
          tally->accepted.add(now_ns() - due);
          client.cluster().when_in_force(receipt.position, [v, due, tally](cluster::Receipt forced) {
            if (v % 5 == 0) dump.insert(dump.end(), {v - 1, due, now_ns()});
            forced ? tally->in_force.add(now_ns() - due) : void(tally->failed++);
          });
        });
  }
};

struct Floor : System {
  static constexpr std::size_t kRing = 1 << 16, kMostInBatch = 4096, kPage = 4096, kLogBytes = 64 << 20;
  Domain domain = Domain::anonymous({.heap_bytes = 32ULL << 30, .max_processors = 8192});
  Table own = Table::create(domain);
  std::vector<Request> ring{kRing};
  std::atomic<std::uint32_t> submitted{0}, flushed{0}, done{0};

  explicit Floor(const char* file) {
    const std::uint32_t bytes = 256;
    const auto lines = read_rule_file(file);
    rules = lines.size();
    TableBuilder builder(own, rules, {.bytes = rules * bytes});
    std::vector<NewRule> some;
    for (const RuleLine& line : lines) {
      some.push_back({{line.key, line.action.value(), 1}, bytes});
      if (some.size() == 65536 || &line == &lines.back()) builder.add(some), some.clear();
    }
    Processor self(domain, "loader");
    if (!Writer(own, self).switch_to(builder)) throw std::runtime_error("the floor's table did not load");
    const int log = open(".", O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600);
    auto* buffer =
        static_cast<std::uint32_t*>(std::memset(std::aligned_alloc(kPage, kLogBytes), 0, kLogBytes));
    if (pwrite(log, buffer, kLogBytes, 0) != kLogBytes) throw std::runtime_error("no log in this folder");
    std::thread([=, this] { flush(log, buffer); }).detach();
    std::thread([this] { apply(); }).detach();
  }
  const Table& table() override { return own; }
  void submit(const Request& r) override {
    if (submitted - done == kRing) return void(r.tally->failed++);
    ring[submitted % kRing] = r;
    submitted++;
    submitted.notify_one();
  }
  void flush(int log, std::uint32_t* buffer) {
    for (std::size_t offset = 0;;) {
      submitted.wait(flushed);
      const std::uint32_t first = flushed, count = std::min<std::uint32_t>(submitted - first, kMostInBatch);
      for (std::uint32_t i = 0; i < count; ++i) {
        const Request& r = ring[(first + i) % kRing];
        buffer[3 * i] = r.number, buffer[3 * i + 1] = r.version,
                   buffer[3 * i + 2] = seal(r.number, r.version);
      }
      const ssize_t bytes = (12 * count + kPage - 1) / kPage * kPage;
      if (offset + bytes > kLogBytes) offset = 0;
      if (pwrite(log, buffer, bytes, offset) != bytes) std::abort();
      offset += bytes;
      flushed += count;
      flushed.notify_one();
    }
  }
  void apply() {
    Processor self(domain, "applier");
    Writer writer(own, self);
    for (std::vector<std::uint32_t> numbers;;) {
      flushed.wait(done);
      const std::uint32_t first = done, count = std::min<std::uint32_t>(flushed - first, kMostInBatch);
      for (std::uint32_t i = 0; i < count; ++i) {
        if (i % Writer::kEditsPrefetched == 0) {
          numbers.clear();
          for (std::uint32_t j = i; j < count && j < i + Writer::kEditsPrefetched; ++j)
            numbers.push_back(ring[(first + j) % kRing].number);
          const Guard section(self);
          writer.prefetch(numbers);
        }
        const Request& r = ring[(first + i) % kRing];
        if (!writer.apply({Operation::kReplace,
                           {r.number},
                           seal(r.number, r.version),
                           256,
                           r.version,
                           Target::kNumber}))
          std::abort();
      }
      const std::int64_t applied = now_ns();
      if (self.synchronize_expedited() != Status::ok && self.synchronize() != Status::ok) std::abort();
      const std::int64_t forced = now_ns();
      self.collect();
      for (std::uint32_t i = 0; i < count; ++i) {
        const Request& r = ring[(first + i) % kRing];
        r.tally->accepted.add(applied - r.due), r.tally->in_force.add(forced - r.due);
      }
      done += count;
    }
  }
};

struct alignas(64) ReaderCounts {
  std::atomic<std::uint64_t> reads{0}, wrong{0};
};

void read(const Table& table, const std::vector<Packet>& packets, unsigned reader, unsigned core,
          ReaderCounts& counts, const std::atomic<bool>& stop) {
  cpu_set_t one{};
  CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one);
  Processor self(table.domain(), "reader" + std::to_string(reader));
  std::array<const Rule*, 32> answers{};
  self.busy();
  for (std::size_t next = reader * 4096 % packets.size(), reads = 0; !stop;
       next = (next + 32) % packets.size()) {
    table.lookup(std::span(packets).subspan(next, 32), answers);
    for (std::size_t i = 0; i < 32; ++i) {
      const Rule* rule = answers[i];  // packet N of a generated trace belongs to rule N + 1
      if (!rule || rule->key.number != next + i + 1 || rule->action != seal(rule->key.number, rule->version))
        counts.wrong++;
    }
    counts.reads.store(reads += 32, std::memory_order_relaxed);
    self.quiescent();
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 7)
    throw std::runtime_error("usage: served_job served|floor RULES TRACE READERS FIRST_READER_CORE PHASE...");
  System* system = nullptr;  // never destroyed: the floor's threads run until the exit
  if (argv[1] == std::string_view("floor")) system = new Floor(argv[2]);
  if (system == nullptr) system = new Served;

  std::vector<Packet> packets;
  std::ifstream trace(argv[3]);
  for (std::string line; packets.size() < 1 << 22 && std::getline(trace, line);)
    packets.push_back(parse_packet(line));
  packets.resize(packets.size() / 4096 * 4096);
  if (packets.empty()) throw std::runtime_error("the trace needs 4,096 packets or more");

  const unsigned readers = std::stoul(argv[4]), first_core = std::stoul(argv[5]);
  const unsigned cores = std::getenv("READER_CORES") ? std::atoi(std::getenv("READER_CORES"))
                                                     : sysconf(_SC_NPROCESSORS_ONLN) - first_core;
  std::vector<ReaderCounts> counts(readers);
  std::atomic<bool> stop = false;
  std::vector<std::jthread> threads;
  for (unsigned i = 0; i < readers; ++i)
    threads.emplace_back(
        [&, i] { read(system->table(), packets, i, first_core + i % cores, counts[i], stop); });
  const auto sum = [&](auto field) {
    std::uint64_t total = 0;
    for (auto& each : counts) total += each.*field;
    return total;
  };
  std::this_thread::sleep_for(readers > cores ? 3s : 200ms);

  std::mt19937_64 random(std::random_device{}());
  std::uniform_real_distribution<double> log_rank(0, std::log(system->rules + 1.0));
  std::uint32_t version = 1;
  dump.resize(8 << 20), dump.clear();
  for (int arg = 6; arg < argc; ++arg) {
    double rate = 0, seconds = 0;
    int used = 0;
    if (std::sscanf(argv[arg], "%lf:%lf%n", &rate, &seconds, &used) != 2)
      throw std::runtime_error("bad phase");
    const std::string command = argv[arg][used] == ':' ? argv[arg] + used + 1 : "";
    const std::int64_t start = now_ns();
    const std::uint64_t reads_before = sum(&ReaderCounts::reads);
    std::atomic<std::int64_t> end = INT64_MAX;
    auto side = std::async(std::launch::async, [&] {
      const int status = command.empty() ? 0 : std::system(command.c_str());
      end = now_ns() + std::int64_t(seconds * 1e9);
      return status;
    });
    auto tally = std::make_unique<Tally>();
    std::exponential_distribution<double> gap(std::max(rate, 1e-9) / 1e9);
    std::uint64_t sent = 0;
    for (double due = start + gap(random); now_ns() < end; due += gap(random), ++sent) {
      while (now_ns() < due && now_ns() < end) continue;
      if (due >= end) break;
      const auto number = std::min<std::uint64_t>(std::exp(log_rank(random)), system->rules);
      system->submit({std::int64_t(due), std::uint32_t(number), ++version, tally.get()});
    }
    const double took = (now_ns() - start) / 1e9, reads = sum(&ReaderCounts::reads) - reads_before;
    while (tally->in_force.total + tally->failed < sent) std::this_thread::sleep_for(1ms);
    if (side.get() != 0) throw std::runtime_error("failed: " + command);
    std::printf(
        "%s offered %.0f for %.0fs got %.0f failed %lu accepted_ms %.2f %.2f in_force_ms %.2f %.2f %.1f max "
        "%.0f Mreads %.0f%s\n",
        argv[1], rate, took, tally->in_force.total / took, tally->failed.load(), tally->accepted.ms(0.5),
        tally->accepted.ms(0.99), tally->in_force.ms(0.5), tally->in_force.ms(0.99),
        tally->in_force.ms(0.999), tally->in_force.ms(1), reads / took / 1e6, command.empty() ? "" : " *");
    std::fflush(stdout);
  }
  std::ofstream("dump").write((char*)dump.data(), dump.size() * 8).flush();
  stop = true;
  threads.clear();
  const std::uint64_t wrong = sum(&ReaderCounts::wrong);
  if (wrong != 0) std::printf("%lu WRONG ANSWERS\n", wrong);
  std::fflush(stdout);
  _exit(wrong == 0 ? 0 : 1);
} catch (const std::exception& error) {
  std::cerr << "served_job: " << error.what() << '\n';
  _exit(2);
}
