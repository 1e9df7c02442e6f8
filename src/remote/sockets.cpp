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

}  // namespace

bool Sockets::Socket::is_open() const { return inode_of(descriptor) == inode; }

bool Sockets::add(int descriptor, std::uint16_t peer_port) {
  const std::lock_guard lock(mutex_);
  if (by_port_.size() >= most_)
    std::erase_if(by_port_, [](const auto& each) { return !each.second.is_open(); });
  if (by_port_.size() >= most_) return false;
  by_port_.emplace(peer_port, Socket{descriptor, inode_of(descriptor)});
  return true;
}

bool Sockets::has_peer_at(std::uint16_t port) const {
  const std::lock_guard lock(mutex_);
  const auto [first, end] = by_port_.equal_range(port);
  return std::any_of(first, end, [](const auto& each) {
    pollfd hung_up{each.second.descriptor, POLLRDHUP, 0};
    return poll(&hung_up, 1, 0) <= 0 && each.second.is_open();
  });
}

}  // namespace gracetree::remote
