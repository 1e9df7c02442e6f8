#include "cluster/store/etcd/stream.hpp"

#include <asio/connect.hpp>
#include <asio/write.hpp>

#include "cluster/io/address.hpp"

namespace gracetree::cluster::etcd {

using asio::ip::tcp;

constexpr std::chrono::milliseconds kDoubtPeriod{50};

// After a timeout the operation's handler is never run, since the stream is destroyed.
template <typename Start>
void Stream::await(Deadline deadline, Start start) {
  asio::error_code result = asio::error::timed_out;
  start([&result](asio::error_code error, const auto&) { result = error; });
  io_.restart();
  while (hopeless_ && Deadline::clock::now() + kDoubtPeriod < deadline) {
    io_.run_for(kDoubtPeriod);
    if (io_.stopped()) break;
    if (hopeless_()) throw Error("no answer can come");
    io_.poll();  // An answer that came meanwhile counts, even if the deadline has passed.
  }
  io_.run_until(deadline);
  if (result) throw Error(result.message());
}

Stream::Stream(const Config& config, MemberIndex self, const Member& target, std::uint16_t port,
               std::string_view application, Deadline deadline, Hopeless hopeless)
    : hopeless_(std::move(hopeless)) {
  const auto found = resolve(io_, target.address, port);
  await(deadline, [&](auto done) { asio::async_connect(socket_, found, done); });
  socket_.set_option(tcp::no_delay(true));
  if (config.tls_directory.empty()) return;
  auto& tls = tls_.emplace(TlsContext(config.credentials_of(self), application), TlsSession::Side::kClient);
  std::string input;
  while (!tls.established()) {
    write({}, deadline);
    read(input, deadline);
  }
  early_ = std::move(input);
  if (tls.peer_name() != target.name) throw Error("its certificate is another member's");
}

void Stream::write(std::string bytes, Deadline deadline) {
  if (tls_) {
    if (!bytes.empty()) tls_->encrypt(bytes);
    bytes.clear();
    tls_->drain(bytes);
  }
  if (!bytes.empty())
    await(deadline, [&](auto done) { asio::async_write(socket_, asio::buffer(bytes), done); });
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

}  // namespace gracetree::cluster::etcd
