// Puts and watches in etcd over gRPC, its fastest interface. One thread may use a connection at a time.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace gracetree::bench {

class EtcdConnection {
 public:
  struct Event {
    std::string_view key;
    std::string_view value;
    std::uint64_t revision = 0;
  };

  EtcdConnection(std::string host, std::uint16_t port);
  ~EtcdConnection();

  // Tries until it succeeds, so the put may happen twice. Returns its revision.
  std::uint64_t put(std::string_view key, std::string_view value);
  // Follows every key that starts with `prefix`, from the first revision, for ever.
  [[noreturn]] void watch(char prefix, const std::function<void(std::span<const Event>)>& changed);

 private:
  void call(const char* method, const std::string& request,
            const std::function<void(std::string_view)>& reply);

  class Session;
  std::string host_;
  std::uint16_t port_;
  std::unique_ptr<Session> session_;
};

}  // namespace gracetree::bench
