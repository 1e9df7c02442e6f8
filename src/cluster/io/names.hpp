// The addresses of members' DNS names, looked up in the background and remembered for the whole process.
//
// A lookup takes 5 s for each name server that is down, and cannot be cancelled. So each runs on a thread of
// its own, and callers go by the last answer meanwhile. An outdated address is harmless, since whoever
// answers there must still show the member's certificate. Any thread may call these functions.
#pragma once

#include <asio/ip/address.hpp>
#include <chrono>
#include <string>
#include <vector>

namespace gracetree::cluster {

/// How often a caller that has no address yet should ask again.
inline constexpr std::chrono::milliseconds kLookupPoll{5};

struct KnownAddresses {
  std::vector<asio::ip::address> addresses;  ///< Best first. A failed lookup leaves them as they were.
  std::string failure;                       ///< Of the last lookup, if it failed.

  /// The first lookup has yet to end.
  [[nodiscard]] bool is_pending() const { return addresses.empty() && failure.empty(); }
};

/// Never waits. Starts a lookup if the last is over a second old. A numeric address needs none.
KnownAddresses addresses_of(const std::string& name);

/// Gives `name` an address to go by until a lookup succeeds, such as the one that its member dialled from.
void suggest_address(const std::string& name, const asio::ip::address& address);

/// Whether a socket can be bound to an address of `name`. Waits for its first lookup.
bool is_of_this_machine(const std::string& name);

}  // namespace gracetree::cluster
