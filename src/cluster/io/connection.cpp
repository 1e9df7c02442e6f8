#include "cluster/io/connection.hpp"

#include <fcntl.h>

#include <asio/post.hpp>

#include "host/os/cancellation.hpp"

namespace gracetree::cluster {
namespace {

/// Otherwise each connection would keep the room of the longest frame that it ever carried.
void shrink_if_oversized(std::string& buffer) {
  if (buffer.capacity() > kLongFrameBytes && buffer.size() < kLongFrameBytes / 2) buffer.shrink_to_fit();
}

}  // namespace

Connection::Connection(Socket socket, std::optional<TlsSession> tls, std::size_t frame_limit)
    : socket_(std::move(socket)), tls_(std::move(tls)), frame_limit_(frame_limit) {
  socket_.non_blocking(true);
  ::fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
}

void Connection::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  flush_soon();
  read();
}

void Connection::send(std::uint8_t type, std::string_view head, std::string_view tail) {
  put_frame(tls_ ? plain_ : wire_, type, head, tail);
  flush_soon();
}

void Connection::send_shared(std::uint8_t type, const SharedBytes& body) {
  if (!tls_ || body->size() <= kSliceBytes) return send(type, *body);
  put_frame_header(plain_, type, body->size());
  queue_sliced(std::make_shared<const std::string>(std::exchange(plain_, {})));
  queue_sliced(body);
  flush_soon();
}

void Connection::queue_sliced(SharedBytes bytes) {
  sliced_bytes_ += bytes->size();
  sliced_.push_back(std::move(bytes));
}

bool Connection::send_now(std::uint8_t type, std::string_view head, std::string_view tail) {
  constexpr std::size_t kUndividedBytes = 2048;  // Half of the least buffer that Linux gives a socket.
  if (head.size() + tail.size() > kUndividedBytes) return false;
  std::string frame;
  put_frame(frame, type, head, tail);
  const host::CancellationHeld held;
  const std::lock_guard lock(write_mutex_);
  if (!is_open() || awaiting_room_) return false;
  const ssize_t written = ::send(socket_.native_handle(), frame.data(), frame.size(), MSG_NOSIGNAL);
  if (written > 0 && written < std::ssize(frame)) ::shutdown(socket_.native_handle(), SHUT_RDWR);
  return written == std::ssize(frame);
}

void Connection::send_framed(std::string_view frames) {
  (tls_ ? plain_ : wire_).append(frames);
  flush_soon();
}

void Connection::close() {
  const std::lock_guard lock(write_mutex_);
  asio::error_code ignored;
  socket_.close(ignored);
}

std::pair<int, TlsSession> Connection::release() {
  if (!tls_ || awaiting_room_) throw Malformed("its handshake is not over");
  return {socket_.release(), *std::exchange(tls_, std::nullopt)};
}

void Connection::fail(const std::string& fault) {
  if (!is_open()) return;
  close();
  handlers_.closed(*this, fault);
}

void Connection::read() {
  socket_.async_read_some(asio::buffer(read_buffer_.get(), kReadBytes),
                          [this, self = shared_from_this()](asio::error_code error, std::size_t bytes) {
                            if (error || !is_open()) return fail({});
                            try {
                              consume({read_buffer_.get(), bytes});
                            } catch (const Malformed& fault) {
                              fail(fault.what());
                            }
                            if (handlers_.caught_up) handlers_.caught_up();
                            if (is_open()) read();
                          });
}

void Connection::consume(std::string_view bytes) {
  if (tls_) {
    decrypt(*tls_, bytes);
    bytes = received_;
  } else if (long_ || !received_.empty()) {
    bytes = received_.append(bytes);
  }
  // Nothing is readable of a TLS record until its end has come.
  const bool inside_record = bytes.empty();
  if (long_ && received_.size() >= long_->body_bytes) {
    end_long_frame(*long_);
    bytes = received_;
  }
  if (!long_) take_frames(bytes);
  if (is_open() && handlers_.arriving && (inside_record || long_ || !received_.empty())) handlers_.arriving();
}

void Connection::decrypt(TlsSession& tls, std::string_view bytes) {
  const bool shaking_hands = !tls.established();
  try {
    tls.decrypt(bytes, received_);
  } catch (const Error& error) {
    plain_.clear();
    flush();  // The alert tells the peer why.
    throw Malformed(error.what());
  }
  if (shaking_hands && tls.established() && handlers_.established) handlers_.established();
  if (shaking_hands) flush_soon();
}

void Connection::take_frames(std::string_view bytes) {
  while (is_open()) {
    const auto frame = take_frame(bytes, frame_limit_);
    if (!frame) break;
    handlers_.frame(*this, *frame);
  }
  if (received_.empty()) {
    received_.assign(bytes);
  } else {
    received_.erase(0, received_.size() - bytes.size());
  }
  if (is_open() && received_.size() >= kFrameHeaderBytes) begin_long_frame();
}

// take_frame() has checked the length.
void Connection::begin_long_frame() {
  std::string_view start = received_;
  const std::size_t body_bytes = take<std::uint32_t>(start) - 1;
  if (body_bytes <= kCopiedBytes) return;
  long_ = Header{take<std::uint8_t>(start), body_bytes};
  std::string body;
  protocol::reserve_long(body, body_bytes + 2 * kReadBytes);  // The last read may bring later frames.
  received_ = std::move(body.append(start));
}

void Connection::end_long_frame(Header header) {
  std::string body = std::exchange(received_, received_.substr(header.body_bytes));
  body.resize(header.body_bytes);
  long_.reset();
  const auto shared = std::make_shared<const std::string>(std::move(body));
  handlers_.frame(*this, {header.type, *shared, &shared});
}

void Connection::flush_soon() {
  if (std::exchange(flush_posted_, true)) return;
  asio::post(socket_.get_executor(), [this, self = shared_from_this()] {
    flush_posted_ = false;
    flush();
  });
}

void Connection::flush() {
  const std::lock_guard lock(write_mutex_);
  write_queued();
}

// Encrypting a long frame for every child at once would hold up the event loop, and its heartbeats.
void Connection::encrypt_slice(TlsSession& tls) {
  if (wire_.size() - written_ >= kSliceBytes) return;
  if (plain_.size() > kSliceBytes)
    queue_sliced(std::make_shared<const std::string>(std::exchange(plain_, {})));
  for (std::size_t room = kSliceBytes; room > 0 && !sliced_.empty();) {
    const auto slice = std::string_view(*sliced_.front()).substr(encrypted_, room);
    tls.encrypt(slice);
    room -= slice.size();
    sliced_bytes_ -= slice.size();
    encrypted_ += slice.size();
    if (encrypted_ < sliced_.front()->size()) break;
    sliced_.pop_front();
    encrypted_ = 0;
  }
  if (!sliced_.empty() || plain_.empty()) return;
  tls.encrypt(plain_);
  plain_.clear();
}

void Connection::write_queued() {
  if (!is_open() || awaiting_room_) return;
  if (tls_) {
    if (tls_->established()) encrypt_slice(*tls_);
    tls_->drain(wire_);
  }
  if (wire_.empty()) return;
  asio::error_code error;
  written_ += socket_.write_some(asio::buffer(wire_) + written_, error);
  // Moving a long backlog up after each write would cost more than sending it.
  if (2 * written_ >= wire_.size()) wire_.erase(0, std::exchange(written_, 0));
  if (wire_.empty()) {
    shrink_if_oversized(wire_);
    if (tls_ && tls_->established() && queued_bytes() > 0) flush_soon();
    return;
  }
  if (error && error != asio::error::would_block) {
    // Posted, so that `closed` never runs inside its owner's own call.
    asio::post(socket_.get_executor(), [this, self = shared_from_this()] { fail({}); });
    return;
  }
  awaiting_room_ = true;
  socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](asio::error_code) {
    const std::lock_guard lock(write_mutex_);
    awaiting_room_ = false;
    write_queued();
  });
}

}  // namespace gracetree::cluster
