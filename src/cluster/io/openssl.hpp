// Ownership and errors for OpenSSL's C interface.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

template <typename T, auto Free>
struct FreeWith {
  void operator()(T* object) const { Free(object); }
};

template <typename T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<T, Free>>;

/// Returns `result` unless it is zero or null; then throws Error with OpenSSL's reason.
template <typename T>
T openssl_check(T result, std::string_view action) {
  if (result) return result;
  const auto code = ERR_get_error();
  const char* text = ERR_reason_error_string(code);
  const std::string reason = ERR_SYSTEM_ERROR(code) ? std::generic_category().message(ERR_GET_REASON(code))
                                                    : std::string(text != nullptr ? text : "no reason given");
  ERR_clear_error();
  throw Error("cannot " + std::string(action) + ": " + reason);
}

}  // namespace gracetree::cluster
