// The numbers, matches and notes that make up records and images. See docs/internals/formats.md.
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

[[noreturn, gnu::noinline]] inline void throw_format_error(const char* why) { throw FormatError(why); }

inline void require_format(bool condition, const char* otherwise) {
  if (!condition) [[unlikely]]
    throw_format_error(otherwise);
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
  explicit Decoder(std::string_view bytes) : next_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  void speak(Vocabulary vocabulary) { vocabulary_ = vocabulary; }

  std::uint8_t byte() { return take(next_); }

  // The copy of the pointer stays in a register.
  template <typename Number = std::uint32_t>
  [[gnu::always_inline]] Number number() {
    const char* next = next_;
    const auto value = protocol::read_leb128([&] { return take(next); });
    require_format(value && std::in_range<Number>(*value), "a number is too large");
    next_ = next;
    return static_cast<Number>(*value);
  }

  std::string_view text() {
    const std::uint32_t length = number();
    require_format(length <= end_ - next_, "the bytes end early");
    return {std::exchange(next_, next_ + length), length};
  }

  // Reads a valid and canonical match in place, since copying it would take longer than reading it. Sets
  // `details` only if the match is wide.
  void match(Match& into, Details& details);
  // Adds notes to the details of this match.
  void notes(const Match& match, Details& details);

  bool done() const { return next_ == end_; }

 private:
  std::uint8_t take(const char*& next) const {
    require_format(next != end_, "the bytes end early");
    return static_cast<std::uint8_t>(*next++);
  }
  Match wide_match(unsigned shape, Details& details);

  const char* next_;
  const char* end_;
  Vocabulary vocabulary_ = Vocabulary::kFiveTuples;
};

}  // namespace gracetree::classifier
