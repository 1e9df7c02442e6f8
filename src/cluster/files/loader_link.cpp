#include "cluster/files/loader_link.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace gracetree::cluster {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
constexpr int kPeerPidfd = 77;  // SO_PEERPIDFD, of Linux 6.5, which glibc 2.36 does not declare

[[noreturn]] void lose(std::string_view action) {
  throw LinkLost(fmt::format("cannot {}: {}", action, std::generic_category().message(errno)));
}

bool should_retry() { return errno == EINTR || errno == EAGAIN; }

}  // namespace

// The child of a fork() may have a copy of the descriptor.
LoaderLink::~LoaderLink() {
  ::shutdown(socket_, SHUT_RDWR);
  ::close(socket_);
  if (peer_ >= 0) ::close(peer_);
}

// An earlier kernel gives only a number, and none for a process outside this pid namespace.
void LoaderLink::watch_peer() {
  socklen_t size = sizeof peer_;
  if (::getsockopt(socket_, SOL_SOCKET, kPeerPidfd, &peer_, &size) == 0) return;
  ucred peer{};
  size = sizeof peer;
  if (::getsockopt(socket_, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.pid == 0) return;
  peer_ = static_cast<int>(::syscall(SYS_pidfd_open, peer.pid, 0));
  if (peer_ < 0 && errno == ESRCH) ::shutdown(socket_, SHUT_RDWR);
}

std::unique_ptr<LoaderLink> LoaderLink::connect(const fs::path& folder) {
  const std::string action = "reach the agent in " + folder.string();
  const int socket = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (socket < 0) lose(action);
  auto link = std::make_unique<LoaderLink>(socket);
  File directory;
  try {
    directory = File(folder, O_PATH | O_DIRECTORY);
  } catch (const Error& error) {
    throw LinkLost(error.what());
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  short_path_in(directory, kLoaderSocket).copy(address.sun_path, sizeof address.sun_path - 1);
  if (::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) lose(action);
  return link;
}

bool LoaderLink::await(short event, std::chrono::milliseconds limit) const {
  pollfd watched{.fd = socket_, .events = event};
  const auto began = std::chrono::steady_clock::now();
  for (auto left = limit;;) {
    const int ready =
        ::poll(&watched, 1, static_cast<int>(std::clamp<std::int64_t>(left.count(), 0, INT32_MAX)));
    if (ready >= 0) return ready != 0;
    if (errno != EINTR) lose("wait for the other end");
    left = limit - std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now() - began);
  }
}

bool LoaderLink::has_hung_up() const {
  std::array<pollfd, 2> watched{{{.fd = socket_}, {.fd = peer_, .events = POLLIN}}};
  return ::poll(watched.data(), watched.size(), 0) > 0 &&
         ((watched[0].revents & POLLHUP) != 0 || (watched[1].revents & POLLIN) != 0);
}

void LoaderLink::send(LoaderFrame type, std::string_view body, std::chrono::milliseconds limit) {
  const std::string head = pack(static_cast<std::uint32_t>(1 + body.size()), type);
  for (std::string_view rest : {std::string_view(head), body}) {
    while (!rest.empty()) {
      const auto sent = ::send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
      if (sent < 0 && !should_retry()) lose("send to the agent");
      if (sent < 0 && !await(POLLOUT, limit)) throw LinkLost("the agent takes no more bytes");
      if (sent > 0) rest.remove_prefix(static_cast<std::size_t>(sent));
    }
  }
}

std::optional<Frame> LoaderLink::receive(std::chrono::milliseconds limit) {
  for (;;) {
    auto rest = std::string_view(received_).substr(taken_);
    if (const auto frame = take_frame(rest, kMaxFrameBytes)) {
      taken_ = received_.size() - rest.size();
      return frame;
    }
    received_.erase(0, std::exchange(taken_, 0));
    if (!await(POLLIN, limit)) {
      if (peer_ >= 0 && has_hung_up()) throw LinkLost("the loader has gone");
      return std::nullopt;
    }
    const std::size_t had = received_.size();
    received_.resize(had + kReadBytes);
    const auto got = ::recv(socket_, received_.data() + had, kReadBytes, MSG_DONTWAIT);
    if (got < 0 && !should_retry()) lose("hear from the agent");
    if (got == 0) throw LinkLost("the connection with the agent was closed");
    received_.resize(had + static_cast<std::size_t>(std::max<ssize_t>(got, 0)));
  }
}

std::string encode_receipt(const LoadReceipt& receipt) {
  return pack(receipt.outcome, receipt.position, receipt.verdict.cause, receipt.verdict.value,
              receipt.refusal) +
         receipt.reason;
}

LoadReceipt decode_receipt(std::string_view body) {
  LoadReceipt receipt{
      take<LoadOutcome>(body), take<Position>(body), {take<std::uint32_t>(body), take<std::uint64_t>(body)}};
  receipt.refusal = take<Outcome>(body);
  receipt.reason = body;
  return receipt;
}

}  // namespace gracetree::cluster
