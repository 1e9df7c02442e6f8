// The numbers and matches that records and images are made of. docs/rules.md gives the layouts.
#pragma once

#include <array>
#include <limits>
#include <stdexcept>
#include <string>
#include <string_view>

#include "cluster/protocol/wire/leb128.hpp"
#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

class FormatError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void require_format(bool condition, const char* otherwise) {
  if (!condition) [[unlikely]]
    throw FormatError(otherwise);
}

// Appends to a string.
class Encoder {
 public:
  explicit Encoder(std::string& bytes) : bytes_(bytes) {}

  void byte(unsigned value) { bytes_ += static_cast<char>(value); }
  void number(std::uint64_t value) { protocol::append_leb128(bytes_, value); }
  // 2 to 23 bytes; an exact 5-tuple takes 14. The match is valid.
  void match(const Match& match);

 private:
  std::string& bytes_;
};

// Each call throws FormatError if the bytes end early or make no sense.
class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : rest_(bytes) {}

  std::uint8_t byte() {
    require_format(!rest_.empty(), "the bytes end early");
    const auto value = static_cast<std::uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return value;
  }

  template <typename Number = std::uint32_t>
  Number number() {
    const auto value = protocol::read_leb128([this] { return byte(); });
    if (!value || *value > std::numeric_limits<Number>::max()) throw FormatError("a number is too large");
    return static_cast<Number>(*value);
  }

  // Valid and canonical.
  Match match();

  bool done() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

}  // namespace gracetree::classifier
