// Blocking calls to one etcd member, through its JSON gateway. One thread may use a client at a time.
#pragma once

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// The call failed. If it was a write, it may still take effect.
class Unavailable : public Error {
 public:
  using Error::Error;
};

/// The base URL of `port` at `address`, by the scheme that this cluster uses.
std::string url(const Config& config, const std::string& address, std::uint16_t port);

/// The gateway carries bytes in base64, writes 64-bit numbers as strings and leaves out zeros.
std::string to_base64(std::string_view bytes);
std::string bytes_of(const nlohmann::json& object, const char* key);
std::uint64_t number_of(const nlohmann::json& object, const char* key);

class Client {
 public:
  /// Talks to coordinator `target`'s etcd, with the certificate of `self`.
  Client(const Config& config, MemberIndex self, MemberIndex target);

  /// `method` is the path after /v3/, such as "kv/range".
  nlohmann::json call(std::string_view method, const nlohmann::json& request, std::chrono::milliseconds timeout);

 private:
  std::string base_;
  std::shared_ptr<void> headers_;
  std::shared_ptr<void> curl_;
};

}  // namespace gracetree::cluster::etcd
