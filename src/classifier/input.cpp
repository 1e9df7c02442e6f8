// Opens input files, tells captures from text, and splits text into numbered lines.
#include "classifier/input.hpp"

#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "classifier/capture.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLongestLine = 4096;

[[noreturn]] void throw_system_error(const std::string& name) {
  throw InputError(fmt::format("{}: {}", name, std::generic_category().message(errno)));
}

File open_file(const std::filesystem::path& path) {
  File file(std::fopen(path.c_str(), "rbe"));
  if (!file) throw_system_error(path);
  return file;
}

// Puts back what it reads, since a pipe cannot be rewound.
bool holds_capture(std::FILE* file) {
  std::string start(4, '\0');
  start.resize(std::fread(start.data(), 1, start.size(), file));
  for (auto c = start.rbegin(); c != start.rend(); ++c) std::ungetc(static_cast<unsigned char>(*c), file);
  return is_capture_magic(start);
}

// Reads up to an LF, a CR or a CRLF. Returns false at the end of the file.
bool read_line(std::FILE* file, std::string& line) {
  line.clear();
  int c = getc_unlocked(file);
  if (c == EOF) return false;
  for (; c != EOF && c != '\n' && c != '\r'; c = getc_unlocked(file)) {
    if (c == '\0')
      throw InputError("found a NUL byte: the file is binary, compressed or UTF-16, not UTF-8 text");
    if (line.size() == kLongestLine)
      throw InputError(fmt::format("the line is over {} bytes long", kLongestLine));
    line += static_cast<char>(c);
  }
  if (c == '\r' && (c = getc_unlocked(file)) != '\n') std::ungetc(c, file);
  return true;
}

// Calls `visit` with each line that holds more than blanks and a comment.
template <typename Visit>
void for_each_record(std::FILE* file, const std::string& name, Visit visit) {
  std::uint64_t number = 1;
  try {
    for (std::string line; read_line(file, line); ++number) {
      std::string_view record = line;
      if (record.starts_with("\xEF\xBB\xBF")) record.remove_prefix(3);
      record = record.substr(0, record.find('#'));
      if (record.find_first_not_of(" \t") != std::string_view::npos) visit(record);
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}:{}: {}", name, number, error.what()));
  }
  if (std::ferror(file) != 0) throw_system_error(name);
}

}  // namespace

std::vector<Match> read_rules(const std::filesystem::path& file) {
  const File input = open_file(file);
  if (holds_capture(input.get())) {
    throw InputError(fmt::format("{}: this is a packet capture, not a rule file", file.string()));
  }
  std::vector<Match> matches;
  for_each_record(input.get(), file,
                  [&](std::string_view record) { matches.push_back(parse_match(record)); });
  return matches;
}

void for_each_packet(const std::filesystem::path& file, const PacketVisitor& visit) {
  File input = open_file(file);
  if (holds_capture(input.get())) {
    for_each_captured_packet(std::move(input), file, visit);
  } else {
    for_each_record(input.get(), file, [&](std::string_view record) { visit(parse_packet(record)); });
  }
}

std::vector<Packet> read_packets(const std::filesystem::path& file) {
  std::vector<Packet> packets;
  for_each_packet(file, [&](const std::optional<Packet>& packet) {
    if (packet) packets.push_back(*packet);
  });
  return packets;
}

}  // namespace gracetree::classifier
