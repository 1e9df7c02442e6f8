#include "classifier/text/fields.hpp"

#include <arpa/inet.h>
#include <endian.h>

namespace gracetree::classifier {

std::string quoted(std::string_view text) {
  constexpr std::size_t kLongestQuote = 48;
  std::string result = "\"";
  for (const char c : text.substr(0, kLongestQuote)) {
    if (c >= ' ' && c <= '~') {
      result += c;
    } else {
      result += fmt::format("\\x{:02X}", static_cast<unsigned char>(c));
    }
  }
  return result + (text.size() > kLongestQuote ? "...\"" : "\"");
}

std::string in_quotes(std::string_view text) {
  std::string result = "\"";
  for (const char c : text) {
    if (c == '"' || c == '\\') result += '\\';
    result += c;
  }
  return result + '"';
}

void refuse_if_csv(std::string_view word) {
  if (!word.starts_with('"') && word.find_first_of(",;") == std::string_view::npos) return;
  throw InputError(
      fmt::format("cannot read {}: put spaces or tabs between columns, and no commas, semicolons or quotes",
                  quoted(word)));
}

[[gnu::noinline]] void Fields::refuse_number(std::string_view text, std::string_view what,
                                             std::uint32_t limit, std::uint32_t least) {
  throw InputError(fmt::format("the {} {} is not a number from {} to {}", what, quoted(text), least, limit));
}

[[gnu::noinline]] void Fields::refuse_end(std::string_view what) {
  throw InputError(fmt::format("the line ends before the {}", what));
}

bool Fields::at_ipv6() const {
  int colons = 0;
  for (const char c : rest_) {
    if (c == ':' && ++colons == 2) return true;
    if (c != ':' && c != '[' && std::isxdigit(static_cast<unsigned char>(c)) == 0) break;
  }
  return false;
}

std::optional<std::uint32_t> Fields::take_dotted_address() {
  const char* next = rest_.data();
  const char* const end = next + rest_.size();
  std::uint32_t address = 0;
  for (int i = 0; i < 4; ++i) {
    if (i != 0 && (next == end || *next++ != '.')) return std::nullopt;
    std::uint32_t octet = 0;
    next = scan_number(next, end, octet);
    if (next == nullptr || octet > 255) return std::nullopt;
    address = address << 8 | octet;
  }
  if (next != end && !is_blank(*next) && *next != '/') return std::nullopt;
  rest_ = {next, end};
  return address;
}

[[gnu::noinline]] IpAddress Fields::ipv6_address(std::string_view what, std::string_view otherwise) {
  const std::string_view text = word_before("/", what);
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  std::array<std::uint64_t, 2> halves{};
  if (text.copy(terminated.data(), terminated.size() - 1) == text.size() && text == terminated.data() &&
      inet_pton(AF_INET6, terminated.data(), halves.data()) == 1)
    return {Family::kIpv6, {be64toh(halves[0]), be64toh(halves[1])}};
  refuse_if_csv(text);
  throw InputError(fmt::format("the {} {} is {}", what, quoted(text),
                               std::ranges::count(text, ':') >= 2 ? "not an IPv6 address" : otherwise));
}

[[gnu::flatten]] IpAddress Fields::address(std::string_view what) {
  if (done()) refuse_end(what);
  if (const auto dotted = take_dotted_address()) return {Family::kIpv4, Address::of_ipv4(*dotted)};
  return ipv6_address(what, "not a dotted IPv4 address");
}

IpAddress Fields::address_or_number(std::string_view what) {
  const std::string_view from = rest();
  std::optional<std::uint32_t> ipv4 = to_number(word(what), UINT32_MAX);
  if (!ipv4 || rest_.starts_with(':')) {
    rest_ = from;
    ipv4 = take_dotted_address();
  }
  if (ipv4) return {Family::kIpv4, Address::of_ipv4(*ipv4)};
  return ipv6_address(what, "neither a 32-bit number nor a dotted IPv4 address");
}

std::string_view Fields::word_before(std::string_view marks, std::string_view what) {
  if (done()) refuse_end(what);
  const auto ends = [marks](char c) { return is_blank(c) || std::ranges::find(marks, c) != marks.end(); };
  const std::string_view text(rest_.begin(), std::find_if(rest_.begin() + 1, rest_.end(), ends));
  rest_.remove_prefix(text.size());
  return text;
}

std::string Fields::text(std::string_view what) {
  if (!skip('"')) return std::string(word_before("", what));
  std::string text;
  for (std::size_t i = 0; i < rest_.size(); text += rest_[i++]) {
    if (rest_[i] == '"') {
      rest_.remove_prefix(i + 1);
      return text;
    }
    if (const std::string_view pair = rest_.substr(i, 2); pair == R"(\")" || pair == R"(\\)") ++i;
  }
  throw InputError(fmt::format("the {} {} has no closing quote", what, quoted(text)));
}

}  // namespace gracetree::classifier
