#include "cluster/store/etcd/redial.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <asio/ip/tcp.hpp>

#include "cluster/io/files.hpp"
#include "cluster/io/names.hpp"

namespace gracetree::cluster::etcd {
namespace {

using asio::ip::tcp;

struct Descriptor {
  explicit Descriptor(long result) : number(static_cast<int>(result)) {}
  ~Descriptor() {
    if (number >= 0) ::close(number);
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  int number;
};

/// Unlike getpeername, this answers while the socket is still connecting.
bool is_connected_to(int socket, const tcp::endpoint& peer) {
  tcp::endpoint remote;
  auto size = static_cast<socklen_t>(peer.size());
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERNAME, remote.data(), &size) == 0 && remote == peer;
}

}  // namespace

void make_redial(pid_t process, const Member& peer) {
  const auto known = addresses_of(peer.address);
  const auto folder = fs::path("/proc") / std::to_string(process) / "fd";
  const Descriptor handle(::syscall(SYS_pidfd_open, process, 0));
  if (handle.number < 0) throw_errno("open", folder);
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (std::error_code closed; !entry.is_socket(closed)) continue;
    const Descriptor copy(::syscall(SYS_pidfd_getfd, handle.number, std::stoi(entry.path().filename()), 0));
    if (copy.number < 0 && errno == ESRCH) return;  // It has exited, and has no links left.
    if (copy.number < 0 && errno != EBADF) throw_errno("reach", entry.path());
    for (const auto& address : known.addresses) {
      if (is_connected_to(copy.number, {address, peer.etcd_peer_port})) ::shutdown(copy.number, SHUT_RDWR);
    }
  }
}

}  // namespace gracetree::cluster::etcd
