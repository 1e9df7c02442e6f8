// A blocking connection to one member or its etcd, under TLS. One thread may use it at a time.
#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <optional>

#include "cluster/io/frames.hpp"
#include "cluster/io/send_window.hpp"
#include "cluster/io/tls.hpp"

namespace gracetree::cluster {

using Deadline = std::chrono::steady_clock::time_point;

/// Asked every 50 ms while a call hears nothing. A yes fails the call. It may be empty.
using ShouldCancel = std::function<bool()>;

/// Calls throw std::runtime_error, and the stream is of no further use once one has.
class Stream {
 public:
  /// Dials each address of `target` in turn, whose certificate must bear its name. No `context` means no TLS.
  Stream(const Member& target, std::uint16_t port, const TlsContext* context, Deadline deadline,
         ShouldCancel should_cancel = {});
  /// Takes over an accepted socket.
  Stream(int socket, asio::ip::tcp protocol, TlsSession tls);

  void cancel_when(ShouldCancel should_cancel) { should_cancel_ = std::move(should_cancel); }
  /// From now on a call fails, even one that waits, once `trust` does not accept the peer's certificate.
  void keep_checking(const TlsSource& trust);
  /// From now on it sends no faster than its link carries, so that other connections do not wait behind it.
  void keep_queue_short() { window_.emplace(); }

  /// Sends one frame, whose body is `head` and then `tail`.
  void send(std::uint8_t type, std::string_view head, std::string_view tail, Deadline deadline);
  /// The next frame, whose body lasts until the next call of this. Not to be mixed with read().
  Frame receive(Deadline deadline);
  /// The same. Before each wait, `deadline` is told how many bytes of the frame have come.
  Frame receive(const std::function<Deadline(std::size_t bytes)>& deadline);

  /// Like write(), but may keep the end of `bytes` back until the next write() or send().
  void queue(std::string_view bytes, Deadline deadline);
  void write(std::string_view bytes, Deadline deadline);
  /// Waits for bytes, and appends what they carry to `input`.
  void read(std::string& input, Deadline deadline);
  [[nodiscard]] bool secure() const { return tls_.has_value(); }

 private:
  template <typename Start>
  void await(Deadline deadline, Start start);
  [[nodiscard]] std::vector<asio::ip::address> await_addresses(const std::string& name,
                                                               Deadline deadline) const;
  void flush(Deadline deadline);
  void transmit(std::string_view bytes, Deadline deadline);
  /// Returns how many bytes may be sent.
  std::size_t await_room(SendWindow& window, Deadline deadline);
  [[nodiscard]] bool is_distrusted();

  ShouldCancel should_cancel_;
  std::optional<TlsSource> trust_;
  std::uint64_t checked_ = 0;  // The last of its changes under which the peer was accepted.
  asio::io_context io_{1};
  asio::ip::tcp::socket socket_{io_};
  std::optional<TlsSession> tls_;
  std::optional<SendWindow> window_;
  std::string output_;
  std::string encrypted_;
  std::string early_;   // Came with the end of the handshake.
  std::string frames_;  // Received; the first taken_ bytes have been returned.
  std::size_t taken_ = 0;
  std::array<char, 64 << 10> buffer_{};
};

}  // namespace gracetree::cluster
