// Input files: rule files, header traces and packet captures. See docs/reference/rule-syntax.md.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <span>

#include "classifier/text/lines.hpp"

namespace gracetree::classifier {

// Whether the record is just this word, in either case.
bool is_keyword(std::string_view record, std::string_view keyword);
// As when a file whose last line has no end is joined to the next.
bool ends_in_begin(std::string_view text);
// Whether a record that cannot be read was still meant as an edit: its verb or its rule number is in place.
bool resembles_edit(std::string_view record);
// Adds the words of a command to an edit that has its operation, its number and perhaps an --action.
RuleEdit parse_typed_edit(RuleEdit edit, std::span<const std::string> words);
// Appends a line of a rule file, with its end. Number 0 is left out.
void append_rule_line(std::string& text, const RuleLine& line, RuleForm form = RuleForm::kColumns);

// Reads the records of one trace, each of which is checked against the one before it.
class TraceParser {
 public:
  WidePacket parse(std::string_view record);

 private:
  int columns_ = 0;
  bool has_gap_ = false;
};

// A text file that is open. "-" is standard input.
class TextFile {
 public:
  // Throws InputError, also if the file is compressed or is a capture. `kind` is what it should be.
  TextFile(const std::filesystem::path& file, std::string_view kind);
  LineBlocks& blocks() { return *blocks_; }

 private:
  std::shared_ptr<std::FILE> file_;
  std::optional<LineBlocks> blocks_;
};

// A rule file's matches in order of priority. Throws InputError if one is wide.
std::vector<Match> read_rules(const std::filesystem::path& file);

// Calls `visit` for each record of a trace, pcap or pcapng file, with nothing for one that is not IP. Headers
// that the capture cut short are an error, unless they are of a family that is not `wanted`.
using PacketVisitor = std::function<void(const std::optional<WidePacket>&)>;
void for_each_packet(const std::filesystem::path& file, const PacketVisitor& visit,
                     Family wanted = Family::kAny);

// The IPv4 packets of such a file.
std::vector<Packet> read_packets(const std::filesystem::path& file);

}  // namespace gracetree::classifier
