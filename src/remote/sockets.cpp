#include "remote/sockets.hpp"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

namespace gracetree::remote {
namespace {

ino_t inode_of(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

// One form for both families, with no scope.
asio::ip::address_v6::bytes_type bytes_of(const asio::ip::address& address) {
  return (address.is_v4() ? make_address_v6(asio::ip::v4_mapped, address.to_v4()) : address.to_v6())
      .to_bytes();
}

}  // namespace

Peer::Peer(const std::string& name)
    : port(static_cast<std::uint16_t>(std::stoul(name.substr(name.rfind(':') + 1)))) {
  std::string text = name.substr(0, name.rfind(':')).substr(name.find(':') + 1);
  for (const std::string_view bracket : {"[", "%5B"}) {
    if (text.starts_with(bracket)) text.erase(0, bracket.size());
  }
  asio::error_code invalid;
  const asio::ip::address parsed = asio::ip::make_address(text.substr(0, text.find_first_of("]%")), invalid);
  if (!invalid) address = parsed;
}

bool Sockets::Socket::is_open() const { return inode_of(descriptor) == inode; }

bool Sockets::add(int descriptor, const asio::ip::tcp::endpoint& peer) {
  const std::lock_guard lock(mutex_);
  if (by_port_.size() >= most_)
    std::erase_if(by_port_, [](const auto& each) { return !each.second.is_open(); });
  if (by_port_.size() >= most_) return false;
  by_port_.emplace(peer.port(), Socket{descriptor, inode_of(descriptor), bytes_of(peer.address())});
  return true;
}

bool Sockets::has(const Peer& peer) const {
  const std::lock_guard lock(mutex_);
  const auto [first, end] = by_port_.equal_range(peer.port);
  return std::any_of(first, end, [&](const auto& each) {
    if (peer.address && bytes_of(*peer.address) != each.second.address) return false;
    pollfd hung_up{each.second.descriptor, POLLRDHUP, 0};
    return poll(&hung_up, 1, 0) <= 0 && each.second.is_open();
  });
}

}  // namespace gracetree::remote
