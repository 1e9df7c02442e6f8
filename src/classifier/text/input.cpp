// Opens input files, tells captures and archives from text, and reads whole files.
#include "classifier/text/input.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "classifier/in_order.hpp"
#include "classifier/packets/capture.hpp"
#include "classifier/sets/feed.hpp"
#include "classifier/text/fields.hpp"
#include "gracetree/classifier/table.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::classifier {
namespace {

[[noreturn]] void throw_system_error(const std::string& name) {
  throw InputError(fmt::format("{}: {}", name, std::generic_category().message(errno)));
}

void refuse_if_compressed(const std::string& name, std::string_view start) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kUnpackers = {{
      {"\x1F\x8B", "zcat"},
      {"\x28\xB5\x2F\xFD", "zstdcat"},
      {"\xFD\x37\x7A\x58", "xzcat"},
      {"BZh", "bzcat"},
      {"\x04\x22\x4D\x18", "lz4cat"},
      {"PK\x03\x04", "unzip -p"},
  }};
  for (const auto& [magic, command] : kUnpackers) {
    if (!start.starts_with(magic)) continue;
    throw InputError(fmt::format("{}: the file is compressed; give `<({} FILE)` in its place, or unpack it",
                                 name, command));
  }
}

// A file, and the first bytes, which say what it holds. They are read past the stream's buffer.
struct Opened {
  File file;
  std::string start;
};

Opened open_file(const std::filesystem::path& path) {
  Opened opened{File(path == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(path.c_str(), "rbe"))};
  if (!opened.file) throw_system_error(path);
  for (char byte = 0; opened.start.size() < 4;) {
    const ssize_t got = ::read(fileno(opened.file.get()), &byte, 1);
    if (got == 0) break;
    if (got < 0 && errno != EINTR) throw_system_error(path);
    if (got > 0) opened.start += byte;
  }
  refuse_if_compressed(path, opened.start);
  return opened;
}

constexpr std::size_t kLeastBlock = 512 * 1024;
constexpr const char* kRemarkOfFeed =
    "; a remark begins with # here, and a list of addresses goes in a set, with `gracetree sets sync NAME "
    "FILE`";
constexpr const char* kBareAddresses =
    "this line has only addresses, and is no rule; put such a list in a set with `gracetree sets sync NAME "
    "FILE`, "
    "and write a rule with `src @NAME`";

// The rules of one block, as far as its first bad line.
struct ParsedBlock {
  std::vector<RuleLine> rules;
  std::size_t bytes = 0;
  std::uint64_t lines = 0;
  std::int64_t open_lists = 0;
  std::optional<std::string> error;  // in the last of the lines
};

ParsedBlock parse_block(std::string_view block, bool cut_short) {
  constexpr std::size_t kShortLine = 50;
  ParsedBlock parsed{.bytes = block.size()};
  parsed.rules.reserve(block.size() / kShortLine);
  Records records(block, cut_short);
  try {
    while (const auto record = records.next()) parsed.rules.push_back(parse_rule_line(*record));
  } catch (const InputError& error) {
    Fields fields(records.text().substr(0, records.text().find(';')));
    parsed.error = is_set_entry(fields.rest()) ? kBareAddresses : error.what();
    if (fields.done() && records.text().find(';') != std::string_view::npos) *parsed.error += kRemarkOfFeed;
  }
  parsed.lines = records.lines();
  parsed.open_lists = records.open_lists();
  return parsed;
}

void put_in_order(std::vector<RuleLine>& rules, const std::string& name) {
  const auto disordered = [](const RuleLine& a, const RuleLine& b) { return a.key >= b.key; };
  if (std::ranges::adjacent_find(rules, disordered) == rules.end()) return;
  std::ranges::sort(rules, {}, &RuleLine::key);
  if (const auto twice = std::ranges::adjacent_find(rules, disordered); twice != rules.end()) {
    throw InputError(fmt::format("{}: two lines give rule {}", name,
                                 format_rule_line({.key = twice->key, .details = twice->details})));
  }
}

}  // namespace

TextFile::TextFile(const std::filesystem::path& file, std::string_view kind) {
  Opened opened = open_file(file);
  if (is_capture_magic(opened.start)) {
    throw InputError(fmt::format("{}: this is a packet capture, not {}", file.string(), kind));
  }
  file_ = std::move(opened.file);
  blocks_.emplace(fileno(file_.get()), file, std::move(opened.start));
}

std::vector<RuleLine> read_rule_file(const std::filesystem::path& file, std::uint32_t step,
                                     const std::function<void(std::uint64_t)>& progress) {
  if (step == 0) throw InputError("the step between rule numbers is at least 1");
  const host::CancellationHeld held;
  TextFile text(file, "a rule file");
  std::vector<RuleLine> rules;
  std::uint64_t lines = 0;
  std::int64_t open_lists = 0;
  std::uint64_t number = 0;
  InOrder<ParsedBlock> parsers(0, [&](ParsedBlock block) {
    lines += block.lines;
    open_lists += block.open_lists;
    if (block.error) throw at_line(file, lines, *block.error);
    for (RuleLine& rule : block.rules) {
      number = rule.key.number != 0 ? rule.key.number : number + step;
      if (number > kMaxRuleNumber) {
        throw InputError(fmt::format("{}: in steps of {}, the rules do not fit the numbers 1 to {}",
                                     file.string(), step, kMaxRuleNumber));
      }
      rule.key.number = static_cast<std::uint32_t>(number);
    }
    if (rules.size() + block.rules.size() > Table::kMaxCapacity) {
      throw InputError(fmt::format("{}: a table holds at most {} rules", file.string(), Table::kMaxCapacity));
    }
    // A guess from the first lines spares a large file's rules being copied as the vector grows.
    constexpr std::size_t kSample = 1000;
    std::error_code not_a_plain_file;
    if (rules.size() < kSample && block.rules.size() >= kSample) {
      const std::uintmax_t bytes = std::filesystem::file_size(file, not_a_plain_file);
      if (!not_a_plain_file)
        rules.reserve(bytes / block.bytes * (block.rules.size() + block.rules.size() / 8));
    }
    rules.insert(rules.end(), block.rules.begin(), block.rules.end());
    if (progress) progress(rules.size());
  });
  for (std::string block; !(block = text.blocks().next()).empty();) {
    // A pipe gives too little at a time to be worth a thread.
    for (std::string more;
         block.size() < kLeastBlock && block.ends_with('\n') && !(more = text.blocks().next()).empty();)
      block += more;
    parsers.add([block = std::move(block), cut_short = text.blocks().ended_in_line()] {
      return parse_block(block, cut_short);
    });
  }
  parsers.finish();
  if (open_lists > 0) {
    throw at_line(
        file, lines,
        fmt::format("this list of rules is cut short, since it lacks its last line, \"{}\"; if you mean to "
                    "load only these rules, add that line",
                    kListEnds));
  }
  put_in_order(rules, file);
  return rules;
}

std::vector<Match> read_rules(const std::filesystem::path& file) {
  std::vector<RuleLine> lines = read_rule_file(file);
  std::ranges::sort(lines, precedes, &RuleLine::key);
  std::vector<Match> matches;
  matches.reserve(lines.size());
  for (const RuleLine& line : lines) {
    if (line.key.match.is_wide())
      throw InputError(
          fmt::format("{}: rule {} is more than an IPv4 5-tuple", file.string(), line.key.number));
    matches.push_back(line.key.match);
  }
  return matches;
}

void for_each_packet(const std::filesystem::path& file, const PacketVisitor& visit, Family wanted) {
  Opened opened = open_file(file);
  if (is_capture_magic(opened.start)) {
    // A pipe cannot be rewound.
    for (auto byte = opened.start.rbegin(); byte != opened.start.rend(); ++byte) {
      std::ungetc(static_cast<unsigned char>(*byte), opened.file.get());
    }
    for_each_captured_packet(std::move(opened.file), file, visit, wanted);
    return;
  }
  LineBlocks blocks(fileno(opened.file.get()), file, std::move(opened.start));
  TraceParser trace;
  for_each_record(blocks, [&](std::string_view record, std::uint64_t) { visit(trace.parse(record)); });
}

std::vector<Packet> read_packets(const std::filesystem::path& file) {
  std::vector<Packet> packets;
  const auto add = [&](const std::optional<WidePacket>& packet) {
    if (packet && !packet->is_ipv6()) packets.push_back(packet->basic);
  };
  for_each_packet(file, add, Family::kIpv4);
  return packets;
}

}  // namespace gracetree::classifier
