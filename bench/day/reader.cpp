// read HOST TRACE PAUSE_US: classifies against every table of one host, and notes when it first has each
// revision.
//
// Every answer must be the packet's own rule, whole, no older than one that this reader has seen, and no
// older than what was in force before the section began. SIGUSR1 stalls the reader inside a section, and
// SIGUSR2 lets it go on. At SIGTERM it prints its reads, its wrong answers, and a digest of the tables.
#include <sched.h>

#include <array>
#include <csignal>
#include <fstream>
#include <gracetree/classifier.hpp>
#include <iostream>
#include <random>
#include <thread>

#include "records.hpp"

namespace gracetree::day {
namespace {

using namespace classifier;

constexpr std::size_t kBurst = 32;
volatile std::sig_atomic_t last_signal = 0;

Domain open_domain(unsigned host) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  return Domain::open(config.members.at(config.index_of(host_name(host))).domain, {.create = false});
}

Table open_table(const Domain& domain, unsigned table) {
  auto opened = Table::open(domain, table_name(table));
  if (!opened) throw std::runtime_error(table_name(table) + " does not exist");
  return *std::move(opened);
}

// Packet N belongs to rule N + 1.
std::vector<Packet> read_trace(const std::string& file) {
  std::vector<Packet> packets;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) packets.push_back(parse_packet(line));
  if (packets.size() < kBurst) throw std::runtime_error(file + " has too few packets");
  return packets;
}

bool is_whole(const Rule* rule, std::uint32_t number) {
  return rule != nullptr && rule->key.number == number && rule->action == seal(number, rule->version);
}

class Reader {
 public:
  Reader(const Shape& shape, unsigned host, const std::string& trace)
      : shape_(shape),
        domain_(open_domain(host)),
        self_(domain_, "reader"),
        packets_(read_trace(trace)),
        in_force_(shape.versions_in_force()),
        newest_seen_(in_force_.size()),
        revisions_(shape.tables),
        sightings_(shape.log<Sighting>("sightings", host)),
        random_(host) {
    for (unsigned table = 0; table < shape.tables; ++table) tables_.push_back(open_table(domain_, table));
  }

  void look_at_revisions() {
    const Time began = now();
    for (unsigned table = 0; table < shape_.tables; ++table) {
      const std::uint64_t revision = tables_[table].revision();
      if (revision != std::exchange(revisions_[table], revision))
        sightings_.add({now(), looked_, revision, table});
    }
    looked_ = began;
  }

  // Half of the packets are for the rules that change most.
  void classify() {
    const std::size_t table = reads_ / kBurst % shape_.tables;
    const std::size_t base = table * shape_.rules;
    std::array<std::uint32_t, kBurst> indexes{};
    std::array<std::uint32_t, kBurst> least{};
    std::array<Packet, kBurst> packets{};
    std::array<const Rule*, kBurst> answers{};
    for (std::size_t i = 0; i < kBurst; ++i) {
      indexes[i] = static_cast<std::uint32_t>(random_() % packets_.size()) >> (i % 2 * (random_() % 16));
      packets[i] = packets_.at(indexes[i]);
      least[i] = std::max(newest_seen_[base + indexes[i]], in_force_[base + indexes[i]].load());
    }
    const Guard section(self_);
    tables_[table].lookup(packets, answers);
    while (last_signal == SIGUSR1) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    for (std::size_t i = 0; i < kBurst; ++i) {
      const Rule* rule = answers[i];
      const std::uint32_t number = indexes[i] + 1;
      if (is_whole(rule, number) && rule->version >= least[i]) {
        newest_seen_[base + indexes[i]] = rule->version;
      } else if (wrong_++ == 0) {
        std::cerr << "a wrong answer for rule " << number << " of table " << table << ", at " << now()
                  << ": version " << (rule != nullptr ? rule->version : 0) << ", where " << least[i]
                  << " is the least\n";
      }
    }
    reads_ += kBurst;
  }

  void print_totals() {
    const Guard section(self_);
    std::uint64_t digest = 0;
    for (const Table& table : tables_) digest = digest * 31 + table.summary().digest;
    std::cout << reads_ << ' ' << wrong_ << ' ' << digest << '\n';
  }

 private:
  const Shape& shape_;
  Domain domain_;
  Processor self_;
  std::vector<Table> tables_;
  std::vector<Packet> packets_;
  std::span<std::atomic<std::uint32_t>> in_force_;
  std::vector<std::uint32_t> newest_seen_;
  std::vector<std::uint64_t> revisions_;
  Log<Sighting> sightings_;
  std::mt19937 random_;
  Time looked_ = 0;
  std::uint64_t reads_ = 0;
  std::uint64_t wrong_ = 0;
};

}  // namespace

int run_reader(const Shape& shape, std::span<const std::string> words) {
  if (words.size() != 3) throw std::invalid_argument("read needs HOST TRACE PAUSE_US");
  for (const int signal : {SIGUSR1, SIGUSR2, SIGTERM})
    std::signal(signal, [](int got) { last_signal = got; });
  Reader reader(shape, static_cast<unsigned>(std::stoul(words[0])), words[1]);
  std::cout << "ready" << std::endl;
  for (const std::chrono::microseconds pause(std::stoul(words[2])); last_signal != SIGTERM;) {
    reader.look_at_revisions();
    reader.classify();
    std::this_thread::sleep_for(pause);
  }
  reader.look_at_revisions();
  reader.print_totals();
  return 0;
}

// crowd HOST TRACE THREADS FIRST_CORE: busy readers that classify against the first table as fast as they
// can, on the cores from that one up. Each line of standard input gets the reads and the wrong answers so
// far.
int run_crowd(const Shape& /*shape*/, std::span<const std::string> words) {
  if (words.size() != 4) throw std::invalid_argument("crowd needs HOST TRACE THREADS FIRST_CORE");
  struct alignas(64) Count {
    std::atomic<std::uint64_t> reads;
  };
  const Table table = open_table(open_domain(static_cast<unsigned>(std::stoul(words[0]))), 0);
  const std::vector<Packet> packets = read_trace(words[1]);
  const std::size_t bursts = packets.size() / kBurst;
  const std::size_t first_core = std::stoul(words[3]);
  const std::size_t cores = std::thread::hardware_concurrency();
  if (first_core >= cores) throw std::invalid_argument("no core is left for the busy readers");
  std::vector<Count> counts(std::stoul(words[2]));
  std::atomic<std::uint64_t> wrong = 0;
  const auto classify = [&](const std::stop_token& stop, std::size_t reader) {
    cpu_set_t core{};
    CPU_SET(first_core + reader % (cores - first_core), &core);
    sched_setaffinity(0, sizeof core, &core);
    Processor self(table.domain(), "crowd" + std::to_string(reader));
    std::array<const Rule*, kBurst> answers{};
    self.busy();
    for (std::size_t done = 0; !stop.stop_requested(); self.quiescent()) {
      const std::size_t first = (reader * 128 + done) % bursts * kBurst;
      table.lookup(std::span(packets).subspan(first, kBurst), answers);
      for (std::size_t i = 0; i < kBurst; ++i) {
        if (!is_whole(answers[i], static_cast<std::uint32_t>(first + i + 1))) ++wrong;
      }
      counts[reader].reads.store(++done * kBurst, std::memory_order_relaxed);
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (std::size_t reader = 0; reader < counts.size(); ++reader) threads.emplace_back(classify, reader);
  std::cout << "ready" << std::endl;
  for (std::string line; std::getline(std::cin, line);) {
    std::uint64_t reads = 0;
    for (const Count& count : counts) reads += count.reads;
    std::cout << reads << ' ' << wrong << std::endl;
  }
  for (std::jthread& thread : threads) thread.request_stop();
  return 0;
}

}  // namespace gracetree::day
