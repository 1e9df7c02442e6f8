// A filter in the wire, on DPDK: forwards frames between ports 0 and 1, 2 and 3, and so on, by a host's
// tables.
//
//   dpdk_filter EAL-OPTIONS -- [--host NAME] TABLE...
//
// The first of the tables that has a rule for a packet decides, and counts the packet with its IP length. An
// action of 0 drops it. A packet that hides its ports or flags by ending before them is dropped too. All
// other frames pass, such as ARP. A rule's `interface` is the port that the packet came in on. Each core of
// the EAL serves one queue of every port. A host that is not a member of its cluster admits no reader, and
// then nothing passes. The cluster file is $GRACETREE_CLUSTER, or the one that `gracetree up` wrote. Ctrl-C
// ends it.
#include <rte_eal.h>
#include <rte_ethdev.h>
#include <rte_mbuf.h>

#include <algorithm>
#include <csignal>
#include <gracetree/classifier.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

constexpr std::uint16_t kBurst = 64;
constexpr std::uint16_t kDescriptors = 1024;
constexpr int kEmptyPollsBeforeSleep = 1000;

struct Frames {
  std::atomic<std::uint64_t> forwarded = 0, dropped = 0, unsent = 0;
};

struct Job {
  Domain domain;
  std::vector<std::string> tables;
  Frames totals = {};
  std::atomic<std::uint16_t> queues_taken = 0;
};

std::atomic<bool> stopping = false;

void require(int result, const std::string& what) {
  if (result < 0) throw std::runtime_error("cannot " + what + ": " + rte_strerror(-result));
}

class Filter {
 public:
  explicit Filter(Job& job) : job_(job), queue_(job.queues_taken++), tables_(job.tables.size()) {}

  void run() {
    Processor self(job_.domain, "filter" + std::to_string(queue_));
    for (; !stopping; self.idle(), std::this_thread::sleep_for(100us)) {
      if (self.try_busy(100ms) != Status::ok) continue;
      for (int empty_polls = 0; empty_polls < kEmptyPollsBeforeSleep && !stopping; self.quiescent()) {
        find_tables();
        ++empty_polls;
        for (std::uint16_t port = 0; port < ports_; ++port) {
          if (forward_from(port)) empty_polls = 0;
        }
      }
    }
    job_.totals.forwarded += forwarded_;
    job_.totals.dropped += dropped_;
    job_.totals.unsent += unsent_;
  }

 private:
  // A table may be deleted, and made again, or be placed on other hosts for a while. Until then it has no
  // rules.
  void find_tables() {
    for (std::size_t i = 0; i < tables_.size(); ++i) {
      try {
        if (!tables_[i] || !tables_[i]->exists()) tables_[i] = Table::open(job_.domain, job_.tables[i]);
      } catch (const gracetree::classifier::NotHeld&) {
        tables_[i].reset();
      }
    }
  }

  // False if no frame was waiting.
  bool forward_from(std::uint16_t port) {
    std::array<rte_mbuf*, kBurst> frames, drops;
    const std::uint16_t received = rte_eth_rx_burst(port, queue_, frames.data(), kBurst);
    if (received == 0) return false;
    const std::array passes = judge(port, std::span(frames).first(received));
    std::uint16_t kept = 0, dropped = 0;
    for (std::uint16_t i = 0; i < received; ++i) (passes[i] ? frames[kept++] : drops[dropped++]) = frames[i];
    const std::uint16_t sent = rte_eth_tx_burst(port ^ 1, queue_, frames.data(), kept);
    rte_pktmbuf_free_bulk(frames.data() + sent, kept - sent);
    rte_pktmbuf_free_bulk(drops.data(), dropped);
    forwarded_ += sent;
    unsent_ += kept - sent;
    dropped_ += dropped;
    return true;
  }

  // A jumbo frame lies in a chain of buffers, and its headers may reach past the first.
  std::span<const std::uint8_t> bytes_of(const rte_mbuf* frame) {
    if (frame->pkt_len > joined_.size()) joined_.resize(frame->pkt_len);
    return {static_cast<const std::uint8_t*>(rte_pktmbuf_read(frame, 0, frame->pkt_len, joined_.data())),
            frame->pkt_len};
  }

  std::array<bool, kBurst> judge(std::uint16_t port, std::span<rte_mbuf*> frames) {
    // In two loops, since copying a packet just after its fields were written stalls the processor.
    for (std::size_t i = 0; i < frames.size(); ++i)
      new (&parsed_[i]) std::optional<WidePacket>(parse_frame(bytes_of(frames[i])));
    std::array<std::uint32_t, kBurst> lengths;
    std::array<std::size_t, kBurst> frame_of;
    std::array<bool, kBurst> passes{};
    std::size_t undecided = 0;
    for (std::size_t i = 0; i < frames.size(); ++i) {
      const std::optional<WidePacket>& packet = parsed_[i];
      passes[i] = !packet || !(packet->cut_short || packet->rewrites_flags);
      if (!packet || !passes[i]) continue;
      packets_[undecided] = *packet;
      packets_[undecided].interface = port;
      lengths[undecided] = static_cast<std::uint32_t>(packet->length);
      frame_of[undecided++] = i;
    }
    for (const std::optional<Table>& table : tables_) {
      if (!table) continue;
      std::array<const Rule*, kBurst> room;
      const std::span answers = std::span(room).first(undecided);
      table->lookup_wide(std::span(packets_).first(undecided), answers);
      table->count(answers, lengths);
      undecided = 0;
      for (std::size_t i = 0; i < answers.size(); ++i) {
        if (answers[i] != nullptr) {
          passes[frame_of[i]] = answers[i]->action != 0;
        } else if (undecided++ != i) {
          packets_[undecided - 1] = packets_[i];
          lengths[undecided - 1] = lengths[i];
          frame_of[undecided - 1] = frame_of[i];
        }
      }
    }
    return passes;
  }

  Job& job_;
  const std::uint16_t queue_;
  const std::uint16_t ports_ = rte_eth_dev_count_avail();
  std::vector<std::optional<Table>> tables_;
  std::vector<std::uint8_t> joined_;
  std::array<std::optional<WidePacket>, kBurst> parsed_;
  std::array<WidePacket, kBurst> packets_;  // those that no table has decided
  std::uint64_t forwarded_ = 0, dropped_ = 0, unsent_ = 0;
};

void start_port(std::uint16_t port, std::uint16_t queues) {
  const std::string name = "port " + std::to_string(port);
  const int node = std::max(rte_eth_dev_socket_id(port), 0);
  // AF_XDP needs many more buffers than descriptors.
  rte_mempool* const pool = rte_pktmbuf_pool_create(name.c_str(), 8U * kDescriptors * queues, 4 * kBurst, 0,
                                                    RTE_MBUF_DEFAULT_BUF_SIZE, node);
  require(pool != nullptr ? 0 : -rte_errno, "make the buffers of " + name);
  rte_eth_dev_info device{};
  require(rte_eth_dev_info_get(port, &device), "find " + name);
  // By addresses alone, so that a datagram's fragments stay in order.
  rte_eth_conf settings{};
  settings.rx_adv_conf.rss_conf.rss_hf = RTE_ETH_RSS_IP & device.flow_type_rss_offloads;
  if (settings.rx_adv_conf.rss_conf.rss_hf != 0) settings.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
  require(rte_eth_dev_configure(port, queues, queues, &settings), "give " + name + " a queue for each core");
  for (std::uint16_t queue = 0; queue < queues; ++queue) {
    require(rte_eth_rx_queue_setup(port, queue, kDescriptors, node, nullptr, pool), "set up " + name);
    require(rte_eth_tx_queue_setup(port, queue, kDescriptors, node, nullptr), "set up " + name);
  }
  require(rte_eth_dev_start(port), "start " + name);
  if (const int result = rte_eth_promiscuous_enable(port); result != -ENOTSUP)
    require(result, "make " + name + " promiscuous");
}

Job job_from(std::vector<std::string> words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const bool names_host = words.size() >= 2 && words[0] == "--host";
  const auto host = names_host ? config.index_of(words[1]) : config.coordinator_count();
  if (names_host) words.erase(words.begin(), words.begin() + 2);
  if (words.empty()) throw std::runtime_error("usage: dpdk_filter EAL-OPTIONS -- [--host NAME] TABLE...");
  const Domain domain = Domain::open(config.members.at(host).domain, {.create = false});
  for (const std::string& name : words) {
    if (!Table::open(domain, name)) throw std::runtime_error("the host has no table " + name);
  }
  return {domain, words};
}

int run_on_this_core(void* job) try {
  Filter(*static_cast<Job*>(job)).run();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "dpdk_filter: " << error.what() << '\n';
  stopping = true;
  return 1;
}

int main(int count, char** words) try {
  // Before the EAL pins this thread, so that the domain's own threads do not share the first core.
  char** const own = std::find(words, words + count, std::string_view("--"));
  Job job = job_from({std::min(own + 1, words + count), words + count});
  require(rte_eal_init(count, words) < 0 ? -rte_errno : 0, "start DPDK");
  const std::uint16_t ports = rte_eth_dev_count_avail();
  if (ports == 0 || ports % 2 != 0)
    throw std::runtime_error("it needs pairs of ports, and has " + std::to_string(ports));
  std::vector<unsigned> cores;  // rte_lcore_count() would count service cores, which run no filter.
  unsigned each = 0;
  RTE_LCORE_FOREACH(each) cores.push_back(each);
  for (std::uint16_t port = 0; port < ports; ++port)
    start_port(port, static_cast<std::uint16_t>(cores.size()));
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { stopping = true; });
  std::cout << "filtering on " << ports << " ports" << std::endl;

  rte_eal_mp_remote_launch(run_on_this_core, &job, CALL_MAIN);
  int failed = 0;
  for (const unsigned core : cores) failed |= rte_eal_wait_lcore(core);
  for (std::uint16_t port = 0; port < ports; ++port) {
    rte_eth_dev_stop(port);
    rte_eth_dev_close(port);
  }
  rte_eal_cleanup();
  std::cout << "forwarded " << job.totals.forwarded << " frames, dropped " << job.totals.dropped
            << " by rule, and lost " << job.totals.unsent << " to full queues\n";
  return failed;
} catch (const std::exception& error) {
  std::cerr << "dpdk_filter: " << error.what() << '\n';
  return 2;
}
