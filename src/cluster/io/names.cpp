#include "cluster/io/names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <map>
#include <mutex>

#include "cluster/io/address.hpp"
#include "cluster/io/thread.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kFreshFor{1};

struct Entry {
  KnownAddresses known;
  Clock::time_point next_lookup{};  // The end of time while a lookup runs.
};

struct Cache {
  std::mutex mutex;  // Guards the entries, and is never held across a lookup.
  std::map<std::string, Entry> entries;
};

/// Never destroyed, since a lookup may outlast main().
Cache& cache() {
  static auto* const instance = new Cache;
  return *instance;
}

std::optional<asio::ip::address> numeric_address(const std::string& name) {
  asio::error_code is_name;
  const auto address = asio::ip::make_address(name, is_name);
  return is_name ? loopback_address(name) : address;
}

void note_failure(Entry& entry, const std::string& name, const std::system_error& error) {
  entry.known.failure = fmt::format("cannot resolve {}: {}", name, error.code().message());
  entry.next_lookup = Clock::now() + kFreshFor;
}

void look_up(const std::string& name, Entry& entry) {
  using asio::ip::tcp;
  try {
    asio::io_context io;
    KnownAddresses found;
    for (const auto& each : tcp::resolver(io).resolve(name, "0", tcp::resolver::numeric_service))
      found.addresses.push_back(each.endpoint().address());
    // IPv4 comes first, since a member of release 0.7.0 that has a name listens on nothing else.
    std::stable_partition(found.addresses.begin(), found.addresses.end(),
                          [](const auto& each) { return each.is_v4(); });
    const std::lock_guard lock(cache().mutex);
    entry = {std::move(found), Clock::now() + kFreshFor};
  } catch (const std::system_error& error) {
    const std::lock_guard lock(cache().mutex);
    note_failure(entry, name, error);
  }
}

}  // namespace

KnownAddresses addresses_of(const std::string& name) {
  if (const auto address = numeric_address(name)) return {{*address}};
  const std::lock_guard lock(cache().mutex);
  Entry& entry = cache().entries[name];
  if (Clock::now() < entry.next_lookup) return entry.known;
  try {
    start_thread("gt-lookup", [name, &entry] { look_up(name, entry); }).detach();
    entry.next_lookup = Clock::time_point::max();
  } catch (const std::system_error& error) {
    note_failure(entry, name, error);
  }
  return entry.known;
}

void suggest_address(const std::string& name, const asio::ip::address& address) {
  if (numeric_address(name)) return;
  const std::lock_guard lock(cache().mutex);
  if (auto& known = cache().entries[name].known.addresses; known.empty()) known = {address};
}

bool is_of_this_machine(const std::string& name) {
  while (addresses_of(name).is_pending()) std::this_thread::sleep_for(kLookupPoll);
  asio::io_context io;
  return std::ranges::any_of(addresses_of(name).addresses, [&](const asio::ip::address& address) {
    const asio::ip::tcp::endpoint endpoint(address, 0);
    asio::ip::tcp::socket probe(io);
    asio::error_code failed;
    return !probe.open(endpoint.protocol(), failed) && !probe.bind(endpoint, failed);
  });
}

}  // namespace gracetree::cluster
