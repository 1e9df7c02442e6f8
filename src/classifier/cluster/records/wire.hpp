// The numbers, matches and notes that records and images are made of. docs/rules.md gives the layouts.
#pragma once

#include <array>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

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

// Records before format 5, and images before format 4, have no ICMP codes, wide matches or notes.
enum class Vocabulary : std::uint8_t { kFiveTuples, kDetails };

// Appends to a string.
class Encoder {
 public:
  explicit Encoder(std::string& bytes) : bytes_(bytes) {}

  void byte(unsigned value) { bytes_ += static_cast<char>(value); }
  void number(std::uint64_t value) { protocol::append_leb128(bytes_, value); }
  void text(std::string_view text) {
    number(text.size());
    bytes_ += text;
  }
  // The match is valid, and if it is wide `details` has its terms. An exact IPv4 5-tuple takes 14 bytes.
  void match(const Match& match, const PackedDetails* details = nullptr);
  void notes(const PackedDetails& details);

 private:
  void wide_match(const PackedDetails& wide);

  std::string& bytes_;
};

// Each call throws FormatError if the bytes end early or make no sense.
class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : rest_(bytes) {}

  void speak(Vocabulary vocabulary) { vocabulary_ = vocabulary; }

  std::uint8_t byte() {
    require_format(!rest_.empty(), "the bytes end early");
    const auto value = static_cast<std::uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return value;
  }

  template <typename Number = std::uint32_t>
  Number number() {
    const auto value = protocol::read_leb128([this] { return byte(); });
    if (!value || !std::in_range<Number>(*value)) throw FormatError("a number is too large");
    return static_cast<Number>(*value);
  }

  std::string_view text() {
    const std::size_t length = number();
    require_format(length <= rest_.size(), "the bytes end early");
    return std::exchange(rest_, rest_.substr(length)).substr(0, length);
  }

  // Valid and canonical. Sets `details` only if the match is wide.
  Match match(Details& details);
  // Adds notes to the details of this match.
  void notes(const Match& match, Details& details);

  bool done() const { return rest_.empty(); }

 private:
  Match wide_match(unsigned shape, Details& details);

  std::string_view rest_;
  Vocabulary vocabulary_ = Vocabulary::kFiveTuples;
};

}  // namespace gracetree::classifier
