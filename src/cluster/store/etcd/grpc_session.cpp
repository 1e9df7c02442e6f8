#include "cluster/store/etcd/grpc_session.hpp"

#include <arpa/inet.h>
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

std::string_view as_text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

struct GrpcSession::Callbacks {
  /// Null once the call has ended.
  static Call* call_of(nghttp2_session* session, std::int32_t stream) {
    return static_cast<Call*>(nghttp2_session_get_stream_user_data(session, stream));
  }

  static ssize_t give_request(nghttp2_session*, std::int32_t, std::uint8_t* out, std::size_t room,
                              std::uint32_t* flags, nghttp2_data_source* source, void*) {
    Call& call = *static_cast<Call*>(source->ptr);
    auto* bytes = reinterpret_cast<char*>(out);
    const auto of_prefix = call.prefix_.copy(bytes, room);
    const auto of_request = call.request_.copy(bytes + of_prefix, room - of_prefix);
    call.prefix_.erase(0, of_prefix);
    call.request_.remove_prefix(of_request);
    if (call.is_sent()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(of_prefix + of_request);
  }

  static int take_header(nghttp2_session* session, const nghttp2_frame* frame, const std::uint8_t* name,
                         std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                         std::uint8_t, void*) {
    Call* call = call_of(session, frame->hd.stream_id);
    if (call == nullptr) return 0;
    if (as_text(name, name_size) == "grpc-status") call->status_ = as_text(value, value_size);
    if (as_text(name, name_size) == "grpc-message") call->message_ = as_text(value, value_size);
    return 0;
  }

  static int take_data(nghttp2_session* session, std::uint8_t, std::int32_t stream, const std::uint8_t* bytes,
                       std::size_t size, void*) {
    if (Call* call = call_of(session, stream)) call->response_.append(as_text(bytes, size));
    return 0;
  }

  static int take_frame(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (frame->hd.type == NGHTTP2_SETTINGS && (frame->hd.flags & NGHTTP2_FLAG_ACK) != 0)
      --static_cast<GrpcSession*>(self)->receipts_due_;
    return 0;
  }

  static int close(nghttp2_session* session, std::int32_t stream, std::uint32_t, void*) {
    if (Call* call = call_of(session, stream)) call->ended_ = true;
    return 0;
  }
};

void GrpcSession::Call::deliver(const Receive& receive) {
  while (response_.size() >= kPrefixBytes) {
    auto in = std::string_view(response_).substr(1);
    const std::size_t length = ntohl(take<std::uint32_t>(in));
    if (in.size() < length) return response_.reserve(kPrefixBytes + length);
    receive(in.substr(0, length));
    response_.erase(0, kPrefixBytes + length);
  }
}

void GrpcSession::Call::require_success(std::string_view method) const {
  if (status_ == kFailedPrecondition) throw Refused(fmt::format("etcd {}: {}", method, message_));
  if (status_ != "0") throw Error(message_);
}

GrpcSession::GrpcSession(bool secure) : secure_(secure), session_(nullptr, nghttp2_session_del) {
  nghttp2_session_callbacks* callbacks = nullptr;
  http2_check(nghttp2_session_callbacks_new(&callbacks));
  const std::unique_ptr<nghttp2_session_callbacks, void (*)(nghttp2_session_callbacks*)> owner(
      callbacks, nghttp2_session_callbacks_del);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::take_header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::take_data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, Callbacks::take_frame);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::close);
  nghttp2_session* session = nullptr;
  http2_check(nghttp2_session_client_new(&session, callbacks, this));
  session_.reset(session);
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
  http2_check(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1));
  http2_check(nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindowBytes));
}

void GrpcSession::begin(Call& call, std::string_view method, std::string_view request) {
  call = {};
  call.prefix_ = pack(std::uint8_t{0}, htonl(static_cast<std::uint32_t>(request.size())));
  call.request_ = request;
  const auto path = fmt::format("/etcdserverpb.{}", method);
  const std::array headers{header(":method", "POST"), header(":scheme", secure_ ? "https" : "http"),
                           header(":path", path),     header(":authority", "etcd"),
                           header("te", "trailers"),  header("content-type", "application/grpc")};
  const nghttp2_data_provider body{.source = {.ptr = &call}, .read_callback = Callbacks::give_request};
  http2_check(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, &call));
}

// Empty settings are acknowledged as a ping is, but etcd limits how often it may be pinged.
void GrpcSession::ask_for_receipt() {
  http2_check(nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, nullptr, 0));
  ++receipts_due_;
}

std::string_view GrpcSession::output() {
  const std::uint8_t* bytes = nullptr;
  const auto size = http2_check(nghttp2_session_mem_send(session_.get(), &bytes));
  return as_text(bytes, static_cast<std::size_t>(size));
}

void GrpcSession::input(std::string_view bytes) {
  http2_check(nghttp2_session_mem_recv(session_.get(), reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                       bytes.size()));
}

}  // namespace gracetree::cluster::etcd
