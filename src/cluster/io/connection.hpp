// Frames over one stream socket, with or without TLS. Used by one thread: the one that runs its socket.
#pragma once

#include <asio/generic/stream_protocol.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "cluster/io/frames.hpp"
#include "cluster/io/tls.hpp"

namespace gracetree::cluster {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket = asio::generic::stream_protocol::socket;

  struct Handlers {
    /// Throwing Malformed ends the connection.
    std::function<void(Connection&, Frame)> frame;
    /// After the frames of one read.
    std::function<void()> caught_up;
    /// Runs once, unless close() came first. `fault` is empty unless the peer broke the rules.
    std::function<void(Connection&, const std::string& fault)> closed;
    /// Once the peer's certificate is known, and before any frame leaves. It may throw Malformed.
    std::function<void()> established;
    /// After a read that ended inside a frame.
    std::function<void()> arriving;
  };

  Connection(Socket socket, std::optional<TlsSession> tls, std::size_t frame_limit);

  void start(Handlers handlers);
  /// Frames sent in one iteration of the event loop leave together.
  void send(std::uint8_t type, std::string_view head, std::string_view tail = {});
  /// The same. Under TLS a long body is not copied, and is encrypted a slice in each iteration.
  void send_shared(std::uint8_t type, const SharedBytes& body);
  /// The one call that any thread may make, for a Unix socket. Writes a small frame whole, ahead of those
  /// that are queued, or else writes nothing and returns false.
  [[nodiscard]] bool send_now(std::uint8_t type, std::string_view head, std::string_view tail);
  /// Sends bytes that are whole frames already.
  void send_framed(std::string_view frames);
  /// Starts to write what is queued now, not at the end of the loop's iteration.
  void flush();
  void close();
  /// For a `frame` handler: ends this object's use of the socket, and returns its descriptor and TLS session.
  /// Any later frame that has been read already is lost.
  std::pair<int, TlsSession> release();

  void set_frame_limit(std::size_t bytes) { frame_limit_ = bytes; }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] bool is_backed_up() const { return awaiting_room_; }
  [[nodiscard]] std::size_t queued_bytes() const {
    return sliced_bytes_ + plain_.size() + wire_.size() - written_;
  }
  [[nodiscard]] const std::optional<TlsSession>& tls() const { return tls_; }

 private:
  static constexpr std::size_t kReadBytes = 256 << 10;
  static constexpr std::size_t kSliceBytes = 512 << 10;
  /// A longer frame is read into a buffer that its handler may keep.
  static constexpr std::size_t kCopiedBytes = 1 << 20;

  struct Header {
    std::uint8_t type = 0;
    std::size_t body_bytes = 0;
  };

  void read();
  void consume(std::string_view bytes);
  void decrypt(TlsSession& tls, std::string_view bytes);
  /// Handles the whole frames in `bytes`, which are received_ unless that is empty, and keeps the rest.
  void take_frames(std::string_view bytes);
  void begin_long_frame();
  void end_long_frame(Header header);
  void flush_soon();
  void queue_sliced(SharedBytes bytes);
  void encrypt_slice(TlsSession& tls);
  /// The caller holds write_mutex_.
  void write_queued();
  void fail(const std::string& fault);

  Socket socket_;
  std::optional<TlsSession> tls_;
  std::size_t frame_limit_;
  Handlers handlers_;
  std::unique_ptr<char[]> read_buffer_ = std::make_unique_for_overwrite<char[]>(kReadBytes);
  std::string received_;            // The start of a frame whose end has not come.
  std::optional<Header> long_;      // If set, received_ starts with the body.
  std::deque<SharedBytes> sliced_;  // Waiting to be encrypted.
  std::size_t encrypted_ = 0;       // Of its first.
  std::size_t sliced_bytes_ = 0;    // What is left of it.
  std::string plain_;               // Waiting behind sliced_.
  std::string wire_;                // Waiting for room in the socket.
  std::size_t written_ = 0;         // Of wire_.
  bool flush_posted_ = false;
  bool awaiting_room_ = false;
  std::mutex write_mutex_;  // Held to write to the socket or close it, and to change awaiting_room_.
};

}  // namespace gracetree::cluster
