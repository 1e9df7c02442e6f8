// The grammar of a rule, a line of a rule file, an edit and a trace record.
#include <fmt/compile.h>
#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "classifier/text/input.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLongestQuote = 40;
constexpr int kPacketColumns = 5;

bool is_blank(char c) { return c == ' ' || c == '\t'; }
bool is_digit(char c) { return c >= '0' && c <= '9'; }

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

bool starts_with_ipv6(std::string_view text) {
  const std::string_view groups = text.substr(0, text.find_first_not_of("0123456789abcdefABCDEF:["));
  return std::ranges::count(groups, ':') >= 2;
}

void refuse_if_ipv6(std::string_view text, std::string_view what) {
  if (!starts_with_ipv6(text)) return;
  throw InputError(fmt::format("the {} {} is IPv6, and only IPv4 is classified", what,
                               quoted(text.substr(0, text.find_first_of(" \t/")))));
}

// The first column of a line that a spreadsheet saved as CSV is the whole line.
void refuse_if_csv(std::string_view word) {
  if (!word.starts_with('"') && word.find_first_of(",;") == std::string_view::npos) return;
  throw InputError(
      fmt::format("cannot read {}: put spaces or tabs between columns, and no commas, semicolons or quotes",
                  quoted(word)));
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

  // Takes the next word if it is `keyword`, in either case.
  bool skip_word(std::string_view keyword) {
    if (done() || (rest_.front() | ' ') != keyword.front()) return false;
    const std::string_view next = rest_.substr(0, word_length());
    if (!std::ranges::equal(next, keyword, [](char a, char b) { return (a | ' ') == b; })) return false;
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

  bool at_digit() { return !done() && is_digit(rest_.front()); }

  // Whether the next word is a whole number that stands alone, and so is no part of an address.
  bool at_plain_number() {
    if (!at_digit()) return false;
    const std::size_t length = word_length();
    return rest_.substr(0, length).find('.') == std::string_view::npos &&
           (length == rest_.size() || is_blank(rest_[length]));
  }

  bool at_match() { return at_digit() || rest_.starts_with('@') || starts_with_ipv6(rest_); }
  std::string_view rest() { return done() ? std::string_view() : rest_; }

  void expect(char mark, std::string_view before) {
    if (skip(mark)) return;
    throw InputError(fmt::format("expected '{}' before the {}, found {}", mark, before,
                                 done() ? "the end of the line" : quoted(rest_)));
  }

  void expect_end() {
    if (!done()) throw InputError(fmt::format("unexpected {} after the last column", quoted(rest_)));
  }

  std::uint32_t number(std::string_view what, std::uint32_t limit, std::uint32_t least = 0) {
    const std::string_view text = word(what);
    if (const auto value = to_number(text, limit); value && *value >= least) return *value;
    throw InputError(
        fmt::format("the {} {} is not a number from {} to {}", what, quoted(text), least, limit));
  }

  std::uint32_t rule_number() { return number("rule number", kMaxRuleNumber, 1); }

  std::uint16_t port(std::string_view what) { return static_cast<std::uint16_t>(number(what, 0xFFFF)); }
  std::uint8_t byte(std::string_view what, std::uint8_t limit = 0xFF) {
    return static_cast<std::uint8_t>(number(what, limit));
  }

  std::uint32_t dotted_address(std::string_view what) {
    const std::string_view from = rest();
    const std::string_view text = word(what);
    if (const auto value = to_dotted_address(text)) return *value;
    refuse_if_ipv6(from, what);
    refuse_if_csv(text);
    throw InputError(fmt::format("the {} {} is not a dotted IPv4 address", what, quoted(text)));
  }

  std::uint32_t address(std::string_view what) {
    const std::string_view from = rest();
    const std::string_view text = word(what);
    if (rest_.starts_with(':')) refuse_if_ipv6(from, what);
    if (const auto value = to_number(text, UINT32_MAX)) return *value;
    if (const auto value = to_dotted_address(text)) return *value;
    refuse_if_ipv6(from, what);
    refuse_if_csv(text);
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
  std::size_t word_length() const {
    std::size_t length = 1;
    while (length < rest_.size() && !is_blank(rest_[length]) && rest_[length] != '/' &&
           rest_[length] != ':') {
      ++length;
    }
    return length;
  }

  std::string_view word(std::string_view what) {
    if (done()) throw InputError(fmt::format("the line ends before the {}", what));
    const std::string_view text = rest_.substr(0, word_length());
    rest_.remove_prefix(text.size());
    return text;
  }

  std::string_view rest_;
};

// ClassBench's column has 16 bits. The high byte holds the TCP flags, or an ICMP type; the low, an ICMP code.
void read_flags(Fields& fields, std::uint32_t value, Match& match) {
  const std::uint32_t mask = fields.number("flags mask", 0xFFFF);
  if (value > 0xFFFF) throw InputError(fmt::format("the flags 0x{:X} have more than 16 bits", value));
  if (mask != 0 && mask <= 0xFF && match.protocol == IPPROTO_TCP && match.protocol_mask == 0xFF) {
    throw InputError(fmt::format("TCP flags are the high byte of their column: write 0x{:02X}00/0x{:02X}00",
                                 value & 0xFF, mask));
  }
  match.tcp_flags = static_cast<std::uint8_t>(value >> 8);
  match.tcp_flags_mask = static_cast<std::uint8_t>(mask >> 8);
}

struct MatchAndId {
  Match match;
  std::optional<std::uint32_t> id;  // Some ClassBench sets have it in place of the flags.
};

MatchAndId read_match_and_id(Fields& fields) {
  if (const std::string_view rest = fields.rest();
      rest.size() > 1 && rest[0] == 'R' && (is_digit(rest[1]) || starts_with_ipv6(rest.substr(1)))) {
    throw InputError(
        "l3fwd-acl's route lines are not read: write '@' for the 'R', and \"action PORT\" for the last "
        "column");
  }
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
  if (fields.at_digit()) {
    const std::uint32_t value = fields.number("rule id or flags column", UINT32_MAX);
    if (!fields.skip('/')) return {match.canonical(), value};
    read_flags(fields, value, match);
  }
  return {match.canonical(), std::nullopt};
}

Match read_match(Fields& fields) { return read_match_and_id(fields).match; }

void refuse_id(std::optional<std::uint32_t> id, std::string_view keyword) {
  if (!id) return;
  throw InputError(
      fmt::format("the last column, {0}, would be ignored; write `{1} {0}`, or leave it out", *id, keyword));
}

std::optional<std::uint32_t> read_action(Fields& fields) {
  if (!fields.skip_word("action")) return std::nullopt;
  return fields.number("action", UINT32_MAX);
}

// Reads a trace record, and gives the number of its columns.
int read_packet(std::string_view text, Packet& packet) {
  Fields fields(text);
  packet.source = fields.address("source address");
  packet.destination = fields.address("destination address");
  packet.source_port = fields.port("source port");
  packet.destination_port = fields.port("destination port");
  packet.protocol = fields.byte("protocol");
  int columns = kPacketColumns;
  for (; columns < kPacketColumns + 2 && !fields.done(); ++columns) {
    fields.skip('-');  // some tools write -1 for "no rule"
    fields.number("flags or rule column", UINT32_MAX);
  }
  fields.expect_end();
  return columns;
}

// An empty cell would make each later column stand for the one before it.
void refuse_empty_cells(std::string_view record) {
  for (int column = 1; column <= kPacketColumns; ++column) {
    const std::size_t tab = record.find('\t');
    if (tab == std::string_view::npos) return;
    if (record.find_first_not_of(' ') == tab) {
      throw InputError(
          fmt::format("column {} is empty; give its value, or put one tab between columns", column));
    }
    record.remove_prefix(tab + 1);
  }
}

// Writes text, a field at a time.
class LineWriter {
 public:
  template <typename Format, typename... Values>
  void add(const Format& format, Values... values) {
    end_ = fmt::format_to(end_, format, values...);
  }

  void add_match(const Match& match) {
    add(FMT_COMPILE("@"));
    add_prefix(match.source, match.source_length);
    add_prefix(match.destination, match.destination_length);
    add(FMT_COMPILE("{} : {} {} : {} "), match.source_ports.low, match.source_ports.high,
        match.destination_ports.low, match.destination_ports.high);
    add(FMT_COMPILE("0x{:02X}/0x{:02X}"), match.protocol, match.protocol_mask);
    if (match.tcp_flags_mask != 0) {
      add(FMT_COMPILE(" 0x{:02X}00/0x{:02X}00"), match.tcp_flags, match.tcp_flags_mask);
    }
  }

  void add_line(const RuleLine& line) {
    if (line.key.number != 0) add(FMT_COMPILE("{} "), line.key.number);
    add_match(line.key.match);
    if (line.action) add(FMT_COMPILE(" action {}"), *line.action);
    if (line.version != 0) add(FMT_COMPILE(" version {}"), line.version);
  }

  std::string_view text() const { return {buffer_.data(), static_cast<std::size_t>(end_ - buffer_.data())}; }

 private:
  void add_prefix(std::uint32_t address, unsigned length) {
    add(FMT_COMPILE("{}.{}.{}.{}/{} "), address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255,
        length);
  }

  std::array<char, 192> buffer_;  // the longest line has 143 bytes
  char* end_ = buffer_.data();
};

}  // namespace

Match parse_match(std::string_view text) {
  Fields fields(text);
  const Match match = read_match(fields);
  fields.expect_end();
  return match;
}

Match parse_match_without_action(std::string_view text) {
  Fields fields(text);
  const auto [match, id] = read_match_and_id(fields);
  fields.expect_end();
  refuse_id(id, "--action");
  return match;
}

RuleLine parse_rule_line(std::string_view text) {
  Fields fields(text);
  RuleLine line;
  if (fields.at_plain_number()) line.key.number = fields.rule_number();
  line.key.match = read_match(fields);
  line.action = read_action(fields);
  if (fields.skip_word("version")) line.version = fields.number("version", UINT32_MAX, 1);
  fields.expect_end();
  return line;
}

RuleEdit parse_edit(std::string_view text) {
  Fields fields(text);
  RuleEdit edit;
  if (fields.skip_word("insert")) {
    edit.operation = Operation::kInsert;
  } else if (fields.skip_word("delete")) {
    edit.operation = Operation::kErase;
  } else if (!fields.skip_word("replace")) {
    throw InputError(
        fmt::format("expected insert, replace, delete, begin or commit, found {}", quoted(fields.rest())));
  }
  edit.number = fields.rule_number();
  std::optional<std::uint32_t> id;
  if (edit.operation == Operation::kInsert || fields.at_match()) {
    const MatchAndId read = read_match_and_id(fields);
    edit.match = read.match;
    id = read.id;
  }
  if (edit.operation != Operation::kErase) edit.action = read_action(fields);
  fields.expect_end();
  if (edit.operation != Operation::kErase && !edit.action) refuse_id(id, "action");
  if (edit.operation == Operation::kReplace && !edit.match && !edit.action) {
    throw InputError("a replacement needs a new match, a new action or both");
  }
  return edit;
}

bool is_keyword(std::string_view record, std::string_view keyword) {
  Fields fields(record);
  return fields.skip_word(keyword) && fields.done();
}

bool resembles_edit(std::string_view record) {
  Fields fields(record);
  if (fields.skip_word("insert") || fields.skip_word("replace") || fields.skip_word("delete")) return true;
  // Any other word may be a misspelt keyword, even with a number after it.
  if (!fields.at_digit() && !fields.at_one_of("ird")) return false;
  fields.skip_any_word();
  return fields.at_plain_number();
}

std::string format_match(const Match& match) {
  LineWriter writer;
  writer.add_match(match);
  return std::string(writer.text());
}

std::string format_rule(const Rule& rule) {
  LineWriter writer;
  writer.add_line({rule.key, rule.action, rule.version});
  return std::string(writer.text());
}

void append_rule_line(std::string& text, const RuleLine& line) {
  LineWriter writer;
  writer.add_line(line);
  text.append(writer.text()) += '\n';
}

Packet parse_packet(std::string_view text) { return TraceParser().parse(text); }

// Between spaces, an empty cell shows only as a wider gap in a record with fewer columns than its neighbour.
Packet TraceParser::parse(std::string_view record) {
  refuse_empty_cells(record);
  Packet packet;
  const int columns = read_packet(record, packet);
  const bool has_gap = record.starts_with(' ') ||
                       record.substr(0, record.find_last_not_of(" \t")).find("  ") != std::string_view::npos;
  if ((columns < columns_ && has_gap) || (columns > columns_ && has_gap_)) {
    throw InputError(fmt::format(
        "this record has {} columns and the one before it {}, so a cell may be empty", columns, columns_));
  }
  columns_ = columns;
  has_gap_ = has_gap;
  return packet;
}

}  // namespace gracetree::classifier
