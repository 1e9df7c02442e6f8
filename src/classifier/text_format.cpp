// The grammar of one rule and of one trace record.
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "classifier/input.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLongestQuote = 40;

bool is_blank(char c) { return c == ' ' || c == '\t'; }

// Escapes everything but printable ASCII, so that a file cannot drive the terminal.
std::string quoted(std::string_view text) {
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

// Decimal, or hexadecimal after "0x".
std::optional<std::uint32_t> to_number(std::string_view text, std::uint32_t limit) {
  const bool hex = text.starts_with("0x") || text.starts_with("0X");
  if (hex) text.remove_prefix(2);
  std::uint32_t value = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, value, hex ? 16 : 10);
  if (parsed.ec != std::errc{} || parsed.ptr != end || value > limit) return std::nullopt;
  return value;
}

std::optional<std::uint32_t> to_dotted_address(std::string_view text) {
  if (std::count(text.begin(), text.end(), '.') != 3) return std::nullopt;
  std::uint32_t address = 0;
  for (int i = 0; i < 4; ++i) {
    const std::size_t end = std::min(text.find('.'), text.size());
    const auto octet = to_number(text.substr(0, end), 255);
    if (!octet) return std::nullopt;
    address = address << 8 | *octet;
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return address;
}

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

  void expect(char mark, std::string_view before) {
    if (skip(mark)) return;
    throw InputError(fmt::format("expected '{}' before the {}, found {}", mark, before,
                                 done() ? "the end of the line" : quoted(rest_)));
  }

  void expect_end() {
    if (!done()) throw InputError(fmt::format("unexpected {} after the last column", quoted(rest_)));
  }

  std::uint32_t number(std::string_view what, std::uint32_t limit) {
    const std::string_view text = word(what);
    if (const auto value = to_number(text, limit)) return *value;
    throw InputError(fmt::format("the {} {} is not a number from 0 to {}", what, quoted(text), limit));
  }

  std::uint16_t port(std::string_view what) { return static_cast<std::uint16_t>(number(what, 0xFFFF)); }
  std::uint8_t byte(std::string_view what, std::uint8_t limit = 0xFF) {
    return static_cast<std::uint8_t>(number(what, limit));
  }

  std::uint32_t dotted_address(std::string_view what) {
    const std::string_view text = word(what);
    if (const auto value = to_dotted_address(text)) return *value;
    throw InputError(fmt::format("the {} {} is not a dotted IPv4 address", what, quoted(text)));
  }

  std::uint32_t address(std::string_view what) {
    const std::string_view text = word(what);
    if (const auto value = to_number(text, UINT32_MAX)) return *value;
    if (const auto value = to_dotted_address(text)) return *value;
    throw InputError(
        fmt::format("the {} {} is neither a 32-bit number nor a dotted IPv4 address", what, quoted(text)));
  }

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
  std::string_view word(std::string_view what) {
    if (done()) throw InputError(fmt::format("the line ends before the {}", what));
    std::size_t length = 1;
    while (length < rest_.size() && !is_blank(rest_[length]) && rest_[length] != '/' &&
           rest_[length] != ':') {
      ++length;
    }
    const std::string_view text = rest_.substr(0, length);
    rest_.remove_prefix(length);
    return text;
  }

  std::string_view rest_;
};

std::string format_prefix(std::uint32_t address, unsigned length) {
  return fmt::format("{}.{}.{}.{}/{}", address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255,
                     length);
}

}  // namespace

Match parse_match(std::string_view text) {
  Fields fields(text);
  Match match;
  fields.skip('@');
  match.source = fields.dotted_address("source address");
  fields.expect('/', "source prefix length");
  match.source_length = fields.byte("source prefix length", 32);
  match.destination = fields.dotted_address("destination address");
  fields.expect('/', "destination prefix length");
  match.destination_length = fields.byte("destination prefix length", 32);
  match.source_ports = fields.ports("lowest source port", "highest source port");
  match.destination_ports = fields.ports("lowest destination port", "highest destination port");
  match.protocol = fields.byte("protocol");
  fields.expect('/', "protocol mask");
  match.protocol_mask = fields.byte("protocol mask");
  if (!fields.done()) {
    fields.number("rule id or flags column", UINT32_MAX);
    if (fields.skip('/')) fields.number("flags mask", UINT32_MAX);
  }
  fields.expect_end();
  return match.canonical();
}

std::string format_match(const Match& match) {
  return fmt::format("@{} {} {} : {} {} : {} 0x{:02X}/0x{:02X}",
                     format_prefix(match.source, match.source_length),
                     format_prefix(match.destination, match.destination_length), match.source_ports.low,
                     match.source_ports.high, match.destination_ports.low, match.destination_ports.high,
                     match.protocol, match.protocol_mask);
}

Packet parse_packet(std::string_view text) {
  Fields fields(text);
  Packet packet;
  packet.source = fields.address("source address");
  packet.destination = fields.address("destination address");
  packet.source_port = fields.port("source port");
  packet.destination_port = fields.port("destination port");
  packet.protocol = fields.byte("protocol");
  for (int extra = 0; extra < 2 && !fields.done(); ++extra) {
    fields.skip('-');  // some tools write -1 for "no rule"
    fields.number("flags or rule column", UINT32_MAX);
  }
  fields.expect_end();
  return packet;
}

}  // namespace gracetree::classifier
