#include "cluster/io/stream.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <asio/write.hpp>
#include <thread>

#include "cluster/io/names.hpp"

namespace gracetree::cluster {

using asio::ip::tcp;

constexpr std::chrono::milliseconds kDoubtPeriod{50};
/// Output leaves in pieces of this size, so that a large message needs no large buffer.
constexpr std::size_t kPieceBytes = 64 << 10;
constexpr const char* kCancelled = "no answer can come";
constexpr const char* kDistrusted = "its certificate is revoked, or is of a former authority";

template <typename Start>
void Stream::await(Deadline deadline, Start start) {
  if (is_distrusted()) throw Error(kDistrusted);
  std::optional<asio::error_code> result;
  start([&result](asio::error_code error, const auto&) { result = error; });
  io_.restart();
  bool cancelled = false;
  while ((should_cancel_ || trust_) && !cancelled && Deadline::clock::now() + kDoubtPeriod < deadline) {
    io_.run_for(kDoubtPeriod);
    if (result) break;
    cancelled = is_distrusted() || (should_cancel_ && should_cancel_());
  }
  if (!result && !cancelled) io_.run_until(deadline);
  if (!result) io_.poll();  // An answer that has come counts, even if the deadline has passed.
  if (!result) {
    socket_.close();
    io_.restart();
    io_.run();  // The handler refers to this call's variables.
    if (is_distrusted()) throw Error(kDistrusted);
    throw Error(cancelled ? kCancelled : asio::error_code(asio::error::timed_out).message());
  }
  if (*result) throw std::system_error(*result);
}

std::vector<asio::ip::address> Stream::await_addresses(const std::string& name, Deadline deadline) const {
  auto known = addresses_of(name);
  for (auto ask_at = Deadline::clock::now() + kDoubtPeriod; known.is_pending(); known = addresses_of(name)) {
    const auto now = Deadline::clock::now();
    if (now >= deadline || (now >= ask_at && should_cancel_ && should_cancel_()))
      throw Error("no name server has answered yet for " + name);
    if (now >= ask_at) ask_at = now + kDoubtPeriod;
    std::this_thread::sleep_for(kLookupPoll);
  }
  if (known.addresses.empty()) throw Error(known.failure);
  return std::move(known.addresses);
}

Stream::Stream(const Member& target, std::uint16_t port, const TlsContext* context, Deadline deadline,
               ShouldCancel should_cancel)
    : should_cancel_(std::move(should_cancel)) {
  const auto found = await_addresses(target.address, deadline);
  for (auto left = found.size(); const auto& each : found) {
    const auto now = Deadline::clock::now();
    try {
      await(now + (deadline - now) / static_cast<Deadline::rep>(left--), [&](auto done) {
        socket_.async_connect({each, port}, [done](asio::error_code error) { done(error, 0); });
      });
      break;
    } catch (const std::runtime_error&) {
      if (left == 0) throw;
      socket_.close();
    }
  }
  ::fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  socket_.set_option(tcp::no_delay(true));
  if (context == nullptr) return;
  auto& tls = tls_.emplace(*context, TlsSession::Side::kClient);
  std::string input;
  while (!tls.established()) {
    write({}, deadline);
    read(input, deadline);
  }
  early_ = std::move(input);
  if (tls.peer_name() != target.name) throw Error("its certificate is another member's");
}

Stream::Stream(int socket, tcp protocol, TlsSession tls)
    : socket_(io_, protocol, socket), tls_(std::move(tls)) {}

void Stream::keep_checking(const TlsSource& trust) {
  trust_ = trust;
  checked_ = 0;
}

bool Stream::is_distrusted() {
  if (!trust_ || !tls_) return false;
  const auto changes = trust_->changes();
  if (changes != checked_ && !trust_->accepts(*tls_->peer_certificate())) return true;
  checked_ = changes;
  return false;
}

void Stream::send(std::uint8_t type, std::string_view head, std::string_view tail, Deadline deadline) {
  queue(pack(static_cast<std::uint32_t>(1 + head.size() + tail.size()), type), deadline);
  queue(head, deadline);
  write(tail, deadline);
}

Frame Stream::receive(Deadline deadline) {
  return receive([deadline](std::size_t) { return deadline; });
}

Frame Stream::receive(const std::function<Deadline(std::size_t bytes)>& deadline) {
  for (;;) {
    auto rest = std::string_view(frames_).substr(taken_);
    if (const auto frame = take_frame(rest, kMaxFrameBytes)) {
      taken_ = frames_.size() - rest.size();
      return *frame;
    }
    frames_.erase(0, std::exchange(taken_, 0));
    // A sender with a small window waits for each acknowledgement. The kernel keeps forgetting this option.
    const int at_once = 1;
    ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &at_once, sizeof at_once);
    read(frames_, deadline(frames_.size()));
  }
}

void Stream::queue(std::string_view bytes, Deadline deadline) {
  while (output_.size() + bytes.size() > kPieceBytes) {
    output_ += take_bytes(bytes, kPieceBytes - output_.size());
    flush(deadline);
  }
  output_ += bytes;
}

void Stream::write(std::string_view bytes, Deadline deadline) {
  queue(bytes, deadline);
  flush(deadline);
}

// The peer can read nothing of a TLS record until its end has come, so a small window needs small records.
void Stream::flush(Deadline deadline) {
  std::string_view rest = output_;
  do {
    std::string_view slice =
        take_bytes(rest, window_ ? std::min(window_->bytes(), rest.size()) : rest.size());
    if (tls_) {
      if (!slice.empty()) tls_->encrypt(slice);
      encrypted_.clear();
      tls_->drain(encrypted_);
      slice = encrypted_;
    }
    transmit(slice, deadline);
  } while (!rest.empty());
  output_.clear();
}

void Stream::transmit(std::string_view bytes, Deadline deadline) {
  for (std::string_view rest = bytes; !rest.empty();) {
    const auto piece = rest.substr(0, window_ ? await_room(*window_, deadline) : rest.size());
    await(deadline, [&](auto done) { asio::async_write(socket_, asio::buffer(piece), done); });
    if (window_) window_->note_sent(piece.size(), Deadline::clock::now());
    rest.remove_prefix(piece.size());
  }
}

// No event tells of an acknowledgement, so this polls.
std::size_t Stream::await_room(SendWindow& window, Deadline deadline) {
  using namespace std::chrono_literals;
  for (auto pause = 20us;; pause = std::min(pause * 3 / 2, 5000us)) {
    int unacknowledged = 0;
    tcp_info info{};
    socklen_t size = sizeof info;
    if (::ioctl(socket_.native_handle(), SIOCOUTQ, &unacknowledged) != 0 ||
        ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
      throw std::system_error(errno, std::generic_category());
    const auto now = Deadline::clock::now();
    window.observe(static_cast<std::uint64_t>(unacknowledged), info.tcpi_rtt * 1us, now);
    if (const std::size_t piece = window.next_piece()) return piece;
    if (info.tcpi_state == TCP_CLOSE) throw std::system_error(ECONNRESET, std::generic_category());
    if (now >= deadline) throw std::system_error(ETIMEDOUT, std::generic_category());
    if (is_distrusted()) throw Error(kDistrusted);
    if (should_cancel_ && should_cancel_()) throw Error(kCancelled);
    std::this_thread::sleep_for(pause);
  }
}

void Stream::read(std::string& input, Deadline deadline) {
  if (!early_.empty()) {
    input += std::exchange(early_, {});
    return;
  }
  std::string_view bytes;
  await(deadline, [&](auto done) {
    socket_.async_read_some(asio::buffer(buffer_), [&, done](asio::error_code error, std::size_t size) {
      bytes = {buffer_.data(), size};
      done(error, size);
    });
  });
  if (tls_) {
    tls_->decrypt(bytes, input);
  } else {
    input.append(bytes);
  }
}

}  // namespace gracetree::cluster
