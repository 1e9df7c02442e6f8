#include "cluster/config/ports.hpp"

#include <fmt/format.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <fstream>

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {
namespace {

PortRange ephemeral_ports() {
  PortRange range;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> range.first >> range.end;
  return {range.first, range.end + 1};
}

// Leaves a closed connection on the port, which the kernel remembers for a minute. Meanwhile
// find_free_ports() passes over it in every process, but a listener, which sets SO_REUSEADDR, can bind it.
// False if it is taken.
bool reserve(asio::io_context& io, std::size_t port) {
  using asio::ip::tcp;
  const tcp::endpoint address{asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(port)};
  tcp::acceptor listener(io, tcp::v4());
  tcp::socket caller(io);
  asio::error_code failed;
  listener.bind(address, failed);
  listener.set_option(tcp::acceptor::reuse_address(true));
  if (!failed) listener.listen(1, failed);
  if (!failed) caller.connect(address, failed);
  if (!failed) listener.accept(failed);  // closed at once, since the side that closes first is remembered
  return !failed;
}

}  // namespace

PortRange ports_to_listen_on(PortRange ephemeral, std::size_t count) {
  constexpr PortRange kAll{10'000, 65'536};
  const PortRange below{kAll.first, ephemeral.first};
  const PortRange above{std::max(kAll.first, ephemeral.end), kAll.end};
  const PortRange larger = below.size() >= above.size() ? below : above;
  return larger.size() > 2 * count ? larger : kAll;
}

std::uint16_t find_free_ports(std::size_t count) {
  const PortRange range = ports_to_listen_on(ephemeral_ports(), count);
  asio::io_context io;
  const auto is_free = [&](std::size_t port) {
    asio::ip::tcp::acceptor probe(io, asio::ip::tcp::v4());
    asio::error_code taken;
    probe.bind({asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(port)}, taken);
    return !taken;
  };
  for (int attempt = 0; attempt < 100; ++attempt) {
    const std::size_t first = range.first + random_id() % (range.size() - count);
    std::size_t found = 0;
    while (found < count && is_free(first + found)) ++found;
    std::size_t reserved = 0;
    while (found == count && reserved < count && reserve(io, first + reserved)) ++reserved;
    if (reserved == count) return static_cast<std::uint16_t>(first);
  }
  throw Error(fmt::format("cannot find {} free ports in a row on 127.0.0.1", count));
}

}  // namespace gracetree::cluster
