// Fixed-width little-endian fields, for the headers of frames and files.
#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

static_assert(std::endian::native == std::endian::little);

/// Bytes from a peer or a disk that do not follow their format.
class Malformed : public Error {
 public:
  using Error::Error;
};

template <typename T>
concept Field = std::is_integral_v<T> || std::is_enum_v<T>;

template <Field... Fields>
void put(std::string& out, Fields... fields) {
  (out.append(reinterpret_cast<const char*>(&fields), sizeof fields), ...);
}

template <Field... Fields>
std::string pack(Fields... fields) {
  std::string out;
  put(out, fields...);
  return out;
}

inline std::string_view take_bytes(std::string_view& in, std::size_t count) {
  if (in.size() < count) throw Malformed("it ends too soon");
  const auto bytes = in.substr(0, count);
  in.remove_prefix(count);
  return bytes;
}

template <Field T>
T take(std::string_view& in) {
  static_assert(!std::is_same_v<T, bool>, "not every byte is a bool");
  T value;
  std::memcpy(&value, take_bytes(in, sizeof value).data(), sizeof value);
  return value;
}

}  // namespace gracetree::cluster
