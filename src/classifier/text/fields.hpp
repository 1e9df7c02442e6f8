// The words, numbers and addresses that lines of text are made of.
#pragma once

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

constexpr bool is_blank(char c) { return c == ' ' || c == '\t'; }
constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }

// Whether `text` is the lower-case `keyword`, in either case.
constexpr bool spells(std::string_view text, std::string_view keyword) {
  return std::ranges::equal(text, keyword,
                            [](char a, char b) { return (a >= 'A' && a <= 'Z' ? a | ' ' : a) == b; });
}

// For a message. It escapes everything but printable ASCII, so that a file cannot drive the terminal.
std::string quoted(std::string_view text);
// For a line. Fields::text() gives the text back.
std::string in_quotes(std::string_view text);

// Reads a decimal number of up to seven digits from the eight bytes at `next`. Returns its end, or null for
// anything else. A loop over the digits would mispredict the end of most octets and ports.
inline const char* scan_short_decimal(const char* next, std::uint32_t& value) {
  constexpr std::uint64_t kEachByte = 0x0101'0101'0101'0101;
  std::uint64_t bytes = 0;
  std::memcpy(&bytes, next, sizeof bytes);
  bytes = le64toh(bytes) ^ '0' * kEachByte;
  const std::uint64_t above_nine = (bytes | (bytes + (0x7F - 9) * kEachByte)) & 0x80 * kEachByte;
  const int digits = std::countr_zero(above_nine) / 8;
  if (digits % 8 == 0) return nullptr;
  // With zeros in front, neighbours are joined into numbers of two digits, then four, and then eight.
  bytes <<= 64 - 8 * digits;
  bytes = (bytes * 10 + (bytes >> 8)) & 0x00FF'00FF'00FF'00FF;
  bytes = (bytes * 100 + (bytes >> 16)) & 0x0000'FFFF'0000'FFFF;
  value = static_cast<std::uint32_t>(bytes * 10'000 + (bytes >> 32));
  return next + digits;
}

// Reads the number that begins at `next`, which is decimal, or hexadecimal after "0x". Returns its end, or
// null if there is none of 32 bits.
[[gnu::always_inline, gnu::flatten]] inline const char* scan_number(const char* next, const char* end,
                                                                    std::uint32_t& value) {
  const bool hex = end - next > 2 && next[0] == '0' && (next[1] | ' ') == 'x';
  if (const char* after = !hex && end - next >= 8 ? scan_short_decimal(next, value) : nullptr) return after;
  const auto parsed = hex ? std::from_chars(next + 2, end, value, 16) : std::from_chars(next, end, value);
  return parsed.ec == std::errc{} ? parsed.ptr : nullptr;
}

inline std::optional<std::uint32_t> to_number(std::string_view text, std::uint32_t limit) {
  std::uint32_t value = 0;
  const char* const end = text.data() + text.size();
  if (text.empty() || scan_number(text.data(), end, value) != end || value > limit) return std::nullopt;
  return value;
}

struct IpAddress {
  Family family = Family::kIpv4;
  Address address;

  std::uint8_t bits() const { return family == Family::kIpv6 ? 128 : 32; }
};

// The first column of a line that a spreadsheet saved as CSV is the whole line.
void refuse_if_csv(std::string_view word);

// Takes a line apart from the left. Each step names what it expects, for the error.
class Fields {
 public:
  explicit Fields(std::string_view text) : rest_(text) {}

  bool done() {
    while (!rest_.empty() && is_blank(rest_.front())) rest_.remove_prefix(1);
    return rest_.empty();
  }

  bool skip(char mark) {
    if (done() || rest_.front() != mark) return false;
    rest_.remove_prefix(1);
    return true;
  }

  // Takes the next word if it is `keyword`, in either case.
  bool skip_word(std::string_view keyword) {
    if (done() || (rest_.front() | ' ') != keyword.front()) return false;
    const std::string_view next = rest_.substr(0, word_length());
    if (!spells(next, keyword)) return false;
    rest_.remove_prefix(next.size());
    return true;
  }

  void skip_any_word() {
    if (!done()) rest_.remove_prefix(word_length());
  }

  // In either case.
  bool at_one_of(std::string_view letters) {
    return !done() && letters.find(static_cast<char>(rest_.front() | ' ')) != std::string_view::npos;
  }

  // Whether two tabs come before the next word.
  bool at_empty_cell() const {
    return std::ranges::count(rest_.substr(0, rest_.find_first_not_of(" \t")), '\t') >= 2;
  }

  bool at_digit() { return !done() && is_digit(rest_.front()); }

  // Whether the next word is a whole number that stands alone, and so is no part of an address.
  bool at_plain_number() {
    if (!at_digit()) return false;
    const std::size_t length = word_length();
    return rest_.substr(0, length).find('.') == std::string_view::npos &&
           (length == rest_.size() || is_blank(rest_[length]));
  }

  // Whether columns follow, as in ClassBench's form or a trace, and not a keyword.
  bool at_columns() { return at_digit() || rest_.starts_with('@') || at_ipv6(); }
  std::string_view rest() { return done() ? std::string_view() : rest_; }

  void expect(char mark, std::string_view before) {
    if (skip(mark)) return;
    throw InputError(fmt::format("expected '{}' before the {}, found {}", mark, before,
                                 done() ? "the end of the line" : quoted(rest_)));
  }

  void expect_end() {
    if (!done()) throw InputError(fmt::format("unexpected {} after the last column", quoted(rest_)));
  }

  [[gnu::flatten]] std::uint32_t number(std::string_view what, std::uint32_t limit, std::uint32_t least = 0) {
    if (done()) refuse_end(what);
    std::uint32_t value = 0;
    const char* const end = rest_.data() + rest_.size();
    const char* const next = scan_number(rest_.data(), end, value);
    if (next == nullptr || (next != end && !ends_word(*next)) || value < least || value > limit)
      refuse_number(word(what), what, limit, least);
    rest_ = {next, end};
    return value;
  }

  static std::uint32_t number_in(std::string_view text, std::string_view what, std::uint32_t limit,
                                 std::uint32_t least = 0) {
    if (const auto value = to_number(text, limit); value && *value >= least) return *value;
    refuse_number(text, what, limit, least);
  }

  std::uint32_t rule_number() {
    const std::string_view whole = rest();
    const std::uint32_t value = number("rule number", kMaxRuleNumber, 1);
    if (!rest_.empty() && !is_blank(rest_.front()))
      throw InputError(fmt::format("expected a rule number, found {}", quoted(whole)));
    return value;
  }

  std::uint16_t port(std::string_view what) { return static_cast<std::uint16_t>(number(what, 0xFFFF)); }
  std::uint8_t byte(std::string_view what, std::uint8_t limit = 0xFF) {
    return static_cast<std::uint8_t>(number(what, limit));
  }

  // IPv6, or dotted IPv4.
  IpAddress address(std::string_view what);
  // The same, or IPv4 as one number.
  IpAddress address_or_number(std::string_view what);

  // What comes before the next blank or one of `marks`.
  std::string_view word_before(std::string_view marks, std::string_view what);
  // Text in double quotes, in which a backslash goes before a quote or a backslash; or else one word.
  std::string text(std::string_view what);

  PortRange ports(std::string_view low, std::string_view high) {
    PortRange range;
    range.low = port(low);
    expect(':', high);
    range.high = port(high);
    if (range.low > range.high) {
      throw InputError(fmt::format("the {} {} is above the {} {}", low, range.low, high, range.high));
    }
    return range;
  }

 private:
  [[noreturn]] static void refuse_number(std::string_view text, std::string_view what, std::uint32_t limit,
                                         std::uint32_t least);
  [[noreturn]] static void refuse_end(std::string_view what);
  bool at_ipv6() const;
  std::optional<std::uint32_t> take_dotted_address();
  IpAddress ipv6_address(std::string_view what, std::string_view otherwise);

  static bool ends_word(char c) { return is_blank(c) || c == '/' || c == ':'; }

  std::size_t word_length() const {
    std::size_t length = 1;
    while (length < rest_.size() && !ends_word(rest_[length])) ++length;
    return length;
  }

  std::string_view word(std::string_view what) {
    if (done()) refuse_end(what);
    const std::string_view text = rest_.substr(0, word_length());
    rest_.remove_prefix(text.size());
    return text;
  }

  std::string_view rest_;
};

}  // namespace gracetree::classifier
