#include "cluster/store/etcd/grpc.hpp"

#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <array>

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster::etcd {
namespace {

constexpr std::int32_t kWindowBytes = 1 << 28;
/// Before each message: whether it is compressed, then its length in network order.
constexpr std::size_t kPrefixBytes = 5;
constexpr std::string_view kFailedPrecondition = "9";

template <typename Result>
Result http2_check(Result result) {
  if (result < 0) throw Error(nghttp2_strerror(static_cast<int>(result)));
  return result;
}

bool is_shortage(const std::runtime_error& error) {
  const auto* failed = dynamic_cast<const std::system_error*>(&error);
  if (failed == nullptr || failed->code().category() != asio::system_category()) return false;
  const int code = failed->code().value();
  return code == EMFILE || code == ENFILE || code == ENOMEM || code == ENOBUFS || code == EADDRNOTAVAIL;
}

std::string_view as_text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

/// One call's state, which nghttp2's callbacks fill in.
struct Exchange {
  std::string prefix;        // Yet to be sent.
  std::string_view request;  // Likewise.
  std::string response;
  std::string status;
  std::string message = "the call was cut short";
  bool closed = false;

  static Exchange& of(void* user) { return *static_cast<Exchange*>(user); }

  static ssize_t give_request(nghttp2_session*, std::int32_t, std::uint8_t* out, std::size_t room,
                              std::uint32_t* flags, nghttp2_data_source*, void* user) {
    auto& self = of(user);
    auto* bytes = reinterpret_cast<char*>(out);
    const auto of_prefix = self.prefix.copy(bytes, room);
    const auto of_request = self.request.copy(bytes + of_prefix, room - of_prefix);
    self.prefix.erase(0, of_prefix);
    self.request.remove_prefix(of_request);
    if (self.prefix.empty() && self.request.empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(of_prefix + of_request);
  }

  static int take_header(nghttp2_session*, const nghttp2_frame*, const std::uint8_t* name,
                         std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                         std::uint8_t, void* user) {
    if (as_text(name, name_size) == "grpc-status") of(user).status = as_text(value, value_size);
    if (as_text(name, name_size) == "grpc-message") of(user).message = as_text(value, value_size);
    return 0;
  }

  static int take_data(nghttp2_session*, std::uint8_t, std::int32_t, const std::uint8_t* bytes,
                       std::size_t size, void* user) {
    of(user).response.append(as_text(bytes, size));
    return 0;
  }

  static int close(nghttp2_session*, std::int32_t, std::uint32_t, void* user) {
    of(user).closed = true;
    return 0;
  }
};

}  // namespace

/// One connection. It is of no further use once a call on it has thrown anything but Refused.
class GrpcChannel::Link {
 public:
  Link(const Member& target, const TlsContext* tls, Deadline deadline, const ShouldCancel& should_cancel)
      : stream_(target, target.etcd_client_port, tls, deadline, should_cancel) {
    start_session();
  }

  void call(std::string_view method, std::string_view request, Deadline deadline, const Receive& receive) {
    exchange_ = {pack(std::uint8_t{0}, htonl(static_cast<std::uint32_t>(request.size()))), request};
    const auto path = fmt::format("/etcdserverpb.{}", method);
    const std::array headers{
        header(":method", "POST"), header(":scheme", stream_.secure() ? "https" : "http"),
        header(":path", path),     header(":authority", "etcd"),
        header("te", "trailers"),  header("content-type", "application/grpc")};
    const nghttp2_data_provider body{.read_callback = Exchange::give_request};
    http2_check(
        nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr));
    for (;;) {
      send_output(deadline);
      if (exchange_.closed) break;
      stream_.read(input_, deadline);
      http2_check(nghttp2_session_mem_recv(
          session_.get(), reinterpret_cast<const std::uint8_t*>(input_.data()), input_.size()));
      input_.clear();
      deliver(receive);
    }
    if (exchange_.status == kFailedPrecondition)
      throw Refused(fmt::format("etcd {}: {}", method, exchange_.message));
    if (exchange_.status != "0") throw Error(exchange_.message);
  }

 private:
  void deliver(const Receive& receive) {
    for (auto& response = exchange_.response; response.size() >= kPrefixBytes;) {
      auto in = std::string_view(response).substr(1);
      const std::size_t length = ntohl(take<std::uint32_t>(in));
      if (in.size() < length) return response.reserve(kPrefixBytes + length);
      receive(in.substr(0, length));
      response.erase(0, kPrefixBytes + length);
    }
  }

  void start_session() {
    nghttp2_session_callbacks* callbacks = nullptr;
    http2_check(nghttp2_session_callbacks_new(&callbacks));
    const Owned<nghttp2_session_callbacks, nghttp2_session_callbacks_del> owner(callbacks);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, Exchange::take_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Exchange::take_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Exchange::close);
    nghttp2_session* session = nullptr;
    http2_check(nghttp2_session_client_new(&session, callbacks, &exchange_));
    session_.reset(session);
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
    http2_check(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1));
    http2_check(nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindowBytes));
  }

  void send_output(Deadline deadline) {
    const std::uint8_t* bytes = nullptr;
    while (const auto size = http2_check(nghttp2_session_mem_send(session_.get(), &bytes))) {
      stream_.queue(as_text(bytes, static_cast<std::size_t>(size)), deadline);
    }
    stream_.write({}, deadline);
  }

  Stream stream_;
  std::string input_;
  Exchange exchange_;
  Owned<nghttp2_session, nghttp2_session_del> session_;
};

GrpcChannel::GrpcChannel(Member target, std::optional<Credentials> credentials, ShouldCancel should_cancel,
                         Allowance allowance)
    : target_(std::move(target)),
      credentials_(std::move(credentials)),
      should_cancel_(std::move(should_cancel)),
      allowance_(std::move(allowance)) {}

GrpcChannel::~GrpcChannel() = default;

void GrpcChannel::disconnect() { link_.reset(); }

std::string GrpcChannel::call(std::string_view method, std::string_view request,
                              std::chrono::milliseconds timeout) {
  std::string response;
  stream(method, request, timeout, [&](std::string_view message) { response = message; });
  return response;
}

void GrpcChannel::stream(std::string_view method, std::string_view request, std::chrono::milliseconds timeout,
                         const Receive& receive) {
  if (allowance_) timeout += allowance_();
  // A distant member could not be connected to and called in one timeout, and a failure ends the connection.
  const auto deadline = [&] { return std::chrono::steady_clock::now() + timeout; };
  try {
    if (credentials_ && !tls_) tls_.emplace(*credentials_, "h2");
    if (!link_)
      link_ = std::make_unique<Link>(target_, tls_ ? &tls_->current() : nullptr, deadline(), should_cancel_);
    link_->call(method, request, deadline(), receive);
  } catch (const Refused&) {
    throw;
  } catch (const std::runtime_error& error) {
    link_.reset();
    const auto problem = fmt::format("etcd {}: {}", method, error.what());
    if (is_shortage(error) || (credentials_ && !tls_)) throw LocalFailure(problem);
    throw Unavailable(problem);
  }
}

}  // namespace gracetree::cluster::etcd
