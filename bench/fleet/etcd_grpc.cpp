// The field numbers are those of etcd's rpc.proto and kv.proto.
#include "etcd_grpc.hpp"

#include <endian.h>
#include <nghttp2/nghttp2.h>

#include <array>
#include <asio/connect.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <thread>
#include <vector>

#include "batch.hpp"

namespace gracetree::bench {
namespace {

constexpr auto kRetryDelay = std::chrono::milliseconds(100);
constexpr std::size_t kMessageHeaderBytes = 5;  // a flag for compression, then a big-endian length

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view view(protozero::data_view data) { return {data.data(), data.size()}; }

EtcdConnection::Event read_key_value(protozero::pbf_reader fields) {
  constexpr protozero::pbf_tag_type kKey = 1, kModRevision = 3, kValue = 5;
  EtcdConnection::Event event;
  while (fields.next()) {
    if (fields.tag() == kKey) {
      event.key = view(fields.get_view());
    } else if (fields.tag() == kModRevision) {
      event.revision = fields.get_uint64();
    } else if (fields.tag() == kValue) {
      event.value = view(fields.get_view());
    } else {
      fields.skip();
    }
  }
  return event;
}

}  // namespace

// An HTTP/2 connection with one call at a time. A broken one throws std::system_error.
class EtcdConnection::Session {
 public:
  Session(const std::string& host, std::uint16_t port) {
    asio::connect(socket_, asio::ip::tcp::resolver(io_).resolve(host, std::to_string(port)));
    socket_.set_option(asio::ip::tcp::no_delay(true));
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks,
        [](nghttp2_session*, std::uint8_t, int, const std::uint8_t* data, std::size_t size, void* self) {
          static_cast<Session*>(self)->replies_.append(reinterpret_cast<const char*>(data), size);
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        callbacks, [](nghttp2_session*, int, std::uint32_t, void* self) {
          static_cast<Session*>(self)->calling_ = false;
          return 0;
        });
    nghttp2_session* session = nullptr;
    nghttp2_session_client_new(&session, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    http_.reset(session, nghttp2_session_del);
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
    nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1);
    nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
  }

  void call(const char* method, std::string_view body, const std::function<void(std::string_view)>& reply) {
    const std::array headers{header(":method", "POST"), header(":scheme", "http"),
                             header(":path", method),   header(":authority", "etcd"),
                             header("te", "trailers"),  header("content-type", "application/grpc")};
    const nghttp2_data_provider source{{.ptr = &body}, take_request_bytes};
    nghttp2_submit_request(http_.get(), nullptr, headers.data(), headers.size(), &source, nullptr);
    for (calling_ = true; calling_; deliver(reply)) exchange();
  }

 private:
  static constexpr int kWindowBytes = 64 << 20;

  static ssize_t take_request_bytes(nghttp2_session*, int, std::uint8_t* out, std::size_t room,
                                    std::uint32_t* flags, nghttp2_data_source* source, void*) {
    auto& body = *static_cast<std::string_view*>(source->ptr);
    const std::size_t size = body.copy(reinterpret_cast<char*>(out), room);
    body.remove_prefix(size);
    if (body.empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  void exchange() {
    std::string out;
    const std::uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(http_.get(), &data)) > 0;) {
      out.append(reinterpret_cast<const char*>(data), size);
    }
    if (!out.empty()) asio::write(socket_, asio::buffer(out));
    const std::size_t size = socket_.read_some(asio::buffer(input_));
    if (nghttp2_session_mem_recv(http_.get(), input_.data(), size) < 0) {
      throw std::system_error(std::make_error_code(std::errc::protocol_error));
    }
  }

  void deliver(const std::function<void(std::string_view)>& reply) {
    std::string_view rest = replies_;
    while (rest.size() >= kMessageHeaderBytes) {
      std::string_view message = rest.substr(1);
      const std::uint32_t length = be32toh(take_number<std::uint32_t>(message));
      if (message.size() < length) break;
      reply(message.substr(0, length));
      rest = message.substr(length);
    }
    replies_.erase(0, replies_.size() - rest.size());
  }

  asio::io_context io_;
  asio::ip::tcp::socket socket_{io_};
  std::shared_ptr<nghttp2_session> http_;
  std::vector<std::uint8_t> input_ = std::vector<std::uint8_t>(256 << 10);
  std::string replies_;
  bool calling_ = false;
};

EtcdConnection::EtcdConnection(std::string host, std::uint16_t port) : host_(std::move(host)), port_(port) {}

EtcdConnection::~EtcdConnection() = default;

void EtcdConnection::call(const char* method, const std::string& request,
                          const std::function<void(std::string_view)>& reply) {
  std::string body(1, '\0');
  append_number(body, htobe32(static_cast<std::uint32_t>(request.size())));
  body += request;
  try {
    if (!session_) session_ = std::make_unique<Session>(host_, port_);
    session_->call(method, body, reply);
  } catch (const std::system_error&) {
    session_.reset();
  }
}

std::uint64_t EtcdConnection::put(std::string_view key, std::string_view value) {
  constexpr protozero::pbf_tag_type kKey = 1, kValue = 2, kHeader = 1, kRevision = 3;
  std::string request;
  protozero::pbf_writer fields(request);
  fields.add_bytes(kKey, key.data(), key.size());
  fields.add_bytes(kValue, value.data(), value.size());
  for (std::uint64_t revision = 0;; std::this_thread::sleep_for(kRetryDelay)) {
    call("/etcdserverpb.KV/Put", request, [&](std::string_view message) {
      protozero::pbf_reader response(message.data(), message.size());
      if (!response.next(kHeader)) return;
      if (auto header = response.get_message(); header.next(kRevision)) revision = header.get_uint64();
    });
    if (revision != 0) return revision;
  }
}

void EtcdConnection::watch(char prefix, const std::function<void(std::span<const Event>)>& changed) {
  constexpr protozero::pbf_tag_type kCreate = 1, kKey = 1, kRangeEnd = 2, kStart = 3, kEvents = 11, kPair = 2;
  std::vector<Event> events;
  for (std::uint64_t next = 1;; std::this_thread::sleep_for(kRetryDelay)) {
    std::string request;
    {
      protozero::pbf_writer fields(request);
      protozero::pbf_writer create(fields, kCreate);
      create.add_bytes(kKey, std::string(1, prefix));
      create.add_bytes(kRangeEnd, std::string(1, static_cast<char>(prefix + 1)));
      create.add_uint64(kStart, next);
    }
    call("/etcdserverpb.Watch/Watch", request, [&](std::string_view message) {
      events.clear();
      for (protozero::pbf_reader response(message.data(), message.size()); response.next(kEvents);) {
        if (auto event = response.get_message(); event.next(kPair)) {
          events.push_back(read_key_value(event.get_message()));
          next = events.back().revision + 1;
        }
      }
      changed(events);
    });
  }
}

}  // namespace gracetree::bench
