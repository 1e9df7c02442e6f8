// Sends a trace's packets into port 0 as fast as they come back on port 1. See `run`.
// Usage: forwarding-traffic EAL-OPTIONS -- TRACE
// For each line of input, which is a count, it sends that many, and prints the seconds until the last came
// back.
#include <rte_eal.h>
#include <rte_ethdev.h>
#include <rte_ip.h>
#include <rte_udp.h>

#include <cstring>
#include <fstream>
#include <iostream>

#include "gracetree/classifier.hpp"

namespace {

using gracetree::classifier::Packet;

constexpr std::uint16_t kBurst = 64;
constexpr std::uint64_t kInFlight = 1024;  // fewer than a ring holds, so that none is lost

using Frame = std::array<std::uint8_t, 60>;

Frame frame_of(const Packet& packet) {
  rte_ether_hdr ethernet{};
  ethernet.ether_type = rte_cpu_to_be_16(RTE_ETHER_TYPE_IPV4);
  rte_ipv4_hdr ip{};
  ip.version_ihl = RTE_IPV4_VHL_DEF;
  ip.total_length = rte_cpu_to_be_16(sizeof(Frame) - sizeof ethernet);
  ip.next_proto_id = packet.protocol;
  ip.src_addr = rte_cpu_to_be_32(packet.source);
  ip.dst_addr = rte_cpu_to_be_32(packet.destination);
  const std::array ports = {rte_cpu_to_be_16(packet.source_port), rte_cpu_to_be_16(packet.destination_port)};
  Frame frame{};
  std::memcpy(frame.data(), &ethernet, sizeof ethernet);
  std::memcpy(frame.data() + sizeof ethernet, &ip, sizeof ip);
  std::memcpy(frame.data() + sizeof ethernet + sizeof ip, &ports, sizeof ports);
  return frame;
}

void require(bool condition, const char* what) {
  if (!condition) rte_exit(2, "cannot %s\n", what);
}

void start(std::uint16_t port, rte_mempool* pool) {
  const rte_eth_conf settings{};
  require(rte_eth_dev_configure(port, 1, 1, &settings) == 0 &&
              rte_eth_rx_queue_setup(port, 0, 1024, 0, nullptr, pool) == 0 &&
              rte_eth_tx_queue_setup(port, 0, 1024, 0, nullptr) == 0 && rte_eth_dev_start(port) == 0,
          "start a port");
  for (rte_eth_link link{}; link.link_status == 0; rte_delay_us_sleep(1000))
    rte_eth_link_get_nowait(port, &link);
}

void send(std::uint64_t count, const std::vector<Frame>& trace, rte_mempool* pool) {
  std::array<rte_mbuf*, kBurst> burst;
  for (std::uint64_t sent = 0, back = 0, next = 0; back < count;) {
    const auto size = static_cast<std::uint16_t>(std::min<std::uint64_t>(kBurst, count - sent));
    if (size != 0 && sent + size <= back + kInFlight) {
      require(rte_pktmbuf_alloc_bulk(pool, burst.data(), size) == 0, "get buffers");
      for (rte_mbuf* const buffer : std::span(burst).first(size)) {
        std::memcpy(rte_pktmbuf_append(buffer, sizeof(Frame)), &trace[next], sizeof(Frame));
        if (++next == trace.size()) next = 0;
      }
      for (std::uint16_t done = 0; done < size;) done += rte_eth_tx_burst(0, 0, &burst[done], size - done);
      sent += size;
    }
    const std::uint16_t received = rte_eth_rx_burst(1, 0, burst.data(), kBurst);
    rte_pktmbuf_free_bulk(burst.data(), received);
    back += received;
  }
}

}  // namespace

int main(int count, char** words) try {
  std::vector<Frame> trace;
  std::ifstream file(words[count - 1]);
  for (std::string line; std::getline(file, line);)
    trace.push_back(frame_of(gracetree::classifier::parse_packet(line)));
  require(!trace.empty() && rte_eal_init(count, words) >= 0, "start DPDK with a trace");
  rte_mempool* const pool = rte_pktmbuf_pool_create("frames", 4095, 256, 0, RTE_MBUF_DEFAULT_BUF_SIZE, 0);
  require(pool != nullptr, "make buffers");
  for (const std::uint16_t port : {0, 1}) start(port, pool);
  for (std::uint64_t packets = 0; std::cin >> packets;) {
    const auto began = std::chrono::steady_clock::now();
    send(packets, trace, pool);
    std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count() << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
