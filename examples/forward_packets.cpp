// Forwards packets by the table that `gracetree up` serves, while its rules change.
//
//   forward_packets [--unpinned] TRACE [READERS [SECONDS [HOST]]]
//
// A trace stands in for the network. An action of 0 drops a packet, and any other picks a port. If a line of
// the trace has exactly six columns, as `gracetree rules generate --trace` prints, the last is the rule that
// must win. It also counts the answers whose action is not seal(number, version); there are none while the
// rules come from `generate --actions` and stream_changes. Ctrl-C ends it early. Run one copy on each host;
// the cluster file is $GRACETREE_CLUSTER, or the one that `gracetree up` wrote.
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>
#include <gracetree/classifier.hpp>
#include <iostream>
#include <iterator>
#include <sstream>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

constexpr std::size_t kBurst = 32;
constexpr std::size_t kMostPackets = 1 << 20;  // of the trace

struct Traffic {
  std::vector<Packet> packets;
  std::vector<std::uint32_t> winners;  // 0 where the trace does not say
};

struct Counts {
  std::uint64_t forwarded = 0, dropped = 0, wrong = 0, unsealed = 0;
};

Traffic read_traffic(const char* path) {
  Traffic traffic;
  std::ifstream file(path);
  for (std::string line; traffic.packets.size() < kMostPackets && std::getline(file, line);) {
    std::istringstream words(line);
    const std::vector<std::string> columns{std::istream_iterator<std::string>(words), {}};
    if (columns.empty()) continue;
    traffic.packets.push_back(parse_packet(line));
    traffic.winners.push_back(columns.size() == 6 ? std::stoul(columns[5]) : 0);
  }
  if (traffic.packets.empty()) throw std::runtime_error(std::string(path) + ": no packets");
  return traffic;
}

// Readers that outnumber the cores take turns, which works best if each stays on one core.
// --unpinned leaves them where the kernel puts them.
void choose_core(unsigned reader, unsigned readers) {
  cpu_set_t allowed, one{};
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || readers <= unsigned(CPU_COUNT(&allowed))) return;
  int core = 0;
  for (unsigned skip = reader % CPU_COUNT(&allowed); !CPU_ISSET(core, &allowed) || skip-- != 0;) ++core;
  CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one);
}

Counts forward(const Table& table, const Traffic& traffic, unsigned reader, const std::atomic<bool>& stop) {
  Processor self(table.domain(), "forwarder" + std::to_string(reader));
  Counts counts;
  std::array<const Rule*, kBurst> answers{};
  for (std::size_t next = reader * kBurst; !stop;) {
    // A host that is not a member of its cluster admits no reader, since its table may be stale.
    if (self.try_busy(100ms) != Status::ok) continue;
    for (int round = 0; round < 1000 && !stop; ++round, next += kBurst) {
      if (next >= traffic.packets.size()) next = 0;
      const auto burst =
          std::span(traffic.packets).subspan(next, std::min(kBurst, traffic.packets.size() - next));
      table.lookup(burst, answers);
      for (std::size_t i = 0; i < burst.size(); ++i) {
        const Rule* rule = answers[i];
        ++(rule != nullptr && rule->action != 0 ? counts.forwarded : counts.dropped);
        const std::uint32_t winner = traffic.winners[next + i];
        counts.wrong += winner != 0 && (rule == nullptr || rule->key.number != winner) ? 1 : 0;
        counts.unsealed += rule != nullptr && rule->action != seal(rule->key.number, rule->version) ? 1 : 0;
      }
      self.quiescent();  // no rule is held from here on
    }
    self.idle();  // where a real loop would wait for traffic
  }
  return counts;
}

int main(int count, char** words) try {
  const bool unpinned = count > 1 && words[1] == std::string_view("--unpinned");
  if (unpinned) --count, ++words;
  if (count < 2 || count > 5)
    throw std::runtime_error("usage: forward_packets [--unpinned] TRACE [READERS [SECONDS [HOST]]]");
  const Traffic traffic = read_traffic(words[1]);
  const unsigned readers = count > 2 ? std::stoul(words[2]) : 4;
  const auto milliseconds = static_cast<long>(1000 * (count > 3 ? std::stod(words[3]) : 10));
  const timespec duration{milliseconds / 1000, milliseconds % 1000 * 1'000'000};

  sigset_t stop_signals;  // Every thread blocks them, and this one waits for them below.
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto host = count > 4 ? config.index_of(words[4]) : config.coordinator_count();
  const Domain domain = Domain::open(config.members.at(host).domain, {.create = false});
  const std::optional<Table> table = Table::open(domain);
  if (!table) throw std::runtime_error("the host has no rule table yet");

  const std::uint64_t first_revision = table->revision();
  std::atomic<bool> stop = false;
  std::vector<std::future<Counts>> threads;
  const std::shared_ptr<void> stop_on_error(nullptr, [&](void*) { stop = true; });
  for (unsigned reader = 0; reader < readers; ++reader)
    threads.push_back(std::async(std::launch::async, [&, reader] {
      if (!unpinned) choose_core(reader, readers);
      return forward(*table, traffic, reader, stop);
    }));
  while (sigtimedwait(&stop_signals, nullptr, &duration) < 0 && errno == EINTR) continue;
  stop = true;

  Counts total;
  for (auto& thread : threads) {
    const Counts counts = thread.get();
    total = {total.forwarded + counts.forwarded, total.dropped + counts.dropped, total.wrong + counts.wrong,
             total.unsealed + counts.unsealed};
  }
  std::cout << readers << " readers forwarded " << total.forwarded << " packets and dropped " << total.dropped
            << ", from revision " << first_revision << " to " << table->revision() << "; " << total.wrong
            << " wrong answers, " << total.unsealed << " with no seal\n";
  return total.wrong == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "forward_packets: " << error.what() << '\n';
  return 2;
}
