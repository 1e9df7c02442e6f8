// The packed encoding, which has no tags: that of records, of sets, and of all stored values up to format 3.
//
// Numbers are LEB128. Strings and containers start with their size, optionals with a flag, and variants with
// their index.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <optional>
#include <string_view>
#include <variant>

#include "cluster/protocol/wire/format.hpp"
#include "cluster/protocol/wire/leb128.hpp"
#include "cluster/protocol/wire/shared_blob.hpp"

namespace gracetree::protocol {

class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  template <class... T>
  void operator()(const T&... values) {
    (put(values), ...);
  }
  [[nodiscard]] static constexpr std::uint8_t version() { return kFormatVersion; }

 private:
  void put_number(std::uint64_t value) { append_leb128(out_, value); }
  void put(std::string_view bytes) {
    put_number(bytes.size());
    out_.append(bytes);
  }
  void put(const std::string& text) { put(std::string_view(text)); }
  void put(const Blob& blob) { put(blob.bytes); }
  void put(const SharedBlob& blob) { put(blob.view()); }
  template <std::size_t kSize>
  void put(const std::array<std::uint8_t, kSize>& bytes) {
    out_.append(bytes.begin(), bytes.end());
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    put_number(value.index());
    std::visit([this](const auto& alternative) { this->put(alternative); }, value);
  }
  template <class Key, class Value>
  void put(const std::map<Key, Value>& map) {
    put_number(map.size());
    for (const auto& [key, value] : map) (*this)(key, value);
  }
  template <class T>
  void put(const T& value) {
    if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
      put_number(static_cast<std::uint64_t>(value));
    } else if constexpr (Sequential<T>) {
      put_number(value.size());
      for (const auto& element : value) put(element);
    } else {
      T::fields(value, *this);
    }
  }

  std::string& out_;
};

/// Throws Malformed. It allocates only as it consumes input, never on the word of a size.
class Decoder {
 public:
  explicit Decoder(std::string_view in, std::uint8_t version = kFormatVersion) : in_(in), version_(version) {}

  template <class... T>
  void operator()(T&... values) {
    (get(values), ...);
  }
  [[nodiscard]] bool done() const { return in_.empty(); }
  /// The format of the input, which tells `fields` what to expect.
  [[nodiscard]] std::uint8_t version() const { return version_; }
  /// The next `size` bytes, which have no size before them.
  std::string_view take(std::uint64_t size) {
    require(size <= in_.size(), "it is cut short");
    const std::string_view bytes = in_.substr(0, size);
    in_.remove_prefix(size);
    return bytes;
  }

 private:
  std::uint64_t get_number(std::uint64_t limit) {
    const auto value = read_leb128([this] { return static_cast<std::uint8_t>(take(1).front()); });
    if (!value) throw Malformed("a number is too long");
    require(*value <= limit, "a number or size is over its limit");
    return *value;
  }
  std::string_view get_bytes(std::uint64_t limit) { return take(get_number(limit)); }
  template <std::size_t kSize>
  void get(std::array<std::uint8_t, kSize>& bytes) {
    std::copy_n(take(kSize).begin(), kSize, bytes.begin());
  }
  void get(std::string_view& bytes) { bytes = get_bytes(kMaxFrameBytes); }
  void get(std::string& text) { text = get_bytes(kMaxTextBytes); }
  void get(Blob& blob) { blob.bytes = get_bytes(kMaxFrameBytes); }
  void get(SharedBlob& blob) { blob = SharedBlob(get_bytes(kMaxFrameBytes)); }
  template <class T>
  void get(std::optional<T>& value) {
    if (get_number(1) != 0) get(value.emplace());
  }
  template <class... T>
  void get(std::variant<T...>& value) {
    const std::uint64_t wanted = get_number(sizeof...(T) - 1);
    std::uint64_t index = 0;
    ((index++ == wanted ? get(value.template emplace<T>()) : void()), ...);
  }
  template <class Key, class Value>
  void get(std::map<Key, Value>& map) {
    for (std::uint64_t left = get_number(kMaxElements); left > 0; --left) {
      Key key{};
      get(key);
      require(map.empty() || map.rbegin()->first < key, "keys are out of order");
      get(map.emplace_hint(map.end(), key, Value{})->second);
    }
  }
  template <class T>
  void get(T& value) {
    if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(get_number(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(get_number(static_cast<std::uint64_t>(T::kLast)));
    } else if constexpr (Sequential<T>) {
      for (std::uint64_t left = get_number(kMaxElements); left > 0; --left) get(value.emplace_back());
    } else {
      T::fields(value, *this);
      if constexpr (requires { value.after_decode(); }) value.after_decode();
    }
  }

  std::string_view in_;
  std::uint8_t version_;
};

}  // namespace gracetree::protocol
