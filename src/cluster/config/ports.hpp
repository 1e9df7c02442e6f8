// Chooses ports for a cluster on one machine.
#pragma once

#include <cstddef>
#include <cstdint>

namespace gracetree::cluster {

struct PortRange {
  std::size_t first = 0;
  std::size_t end = 0;

  [[nodiscard]] std::size_t size() const { return end > first ? end - first : 0; }
  bool operator==(const PortRange&) const = default;
};

/// Outside the kernel's `ephemeral` range if `count` fit there, since an outgoing connection could otherwise
/// take a stopped member's port.
PortRange ports_to_listen_on(PortRange ephemeral, std::size_t count);

/// The first of `count` ports in a row that are free on 127.0.0.1. No other call gives them out for a minute.
std::uint16_t find_free_ports(std::size_t count);

}  // namespace gracetree::cluster
