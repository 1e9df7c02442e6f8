// Splits text, as people save it, into records: the lines that hold more than blanks and a comment.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "gracetree/classifier/rule_file.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kLongestLine = 4096;

// A list of rules has these comments as its first and last lines, so that one which was cut short is known.
inline constexpr std::string_view kListBegins = "# gracetree's list of rules begins";
inline constexpr std::string_view kListEnds = "# gracetree's list of rules ends";

// Reads a file or a pipe in blocks of whole lines. It gives the lines that have arrived, and waits for no
// more. Lines that end in a carriage return alone are given with line feeds, once it is clear that no line
// feed follows.
class LineBlocks {
 public:
  // `start` has been read from the descriptor already. `name` is for error messages.
  LineBlocks(int descriptor, std::string name, std::string start = {})
      : descriptor_(descriptor), name_(std::move(name)), rest_(std::move(start)) {}

  // Empty at the end of the file. Throws InputError if the file cannot be read.
  std::string next(const std::function<void()>& before_read = {});
  // Waits until more can be read, or the file ends. False if the time runs out first.
  bool goes_on_by(std::chrono::steady_clock::time_point deadline) const;
  const std::string& name() const { return name_; }
  // Whether a pipe or a socket ended inside the last block's last line, as when its writer dies. Editors save
  // plain files without a last line end, so there it proves nothing.
  bool ended_in_line() const { return ended_in_line_; }

 private:
  std::string last_block(std::string block);

  int descriptor_;
  std::string name_;
  std::string buffer_;
  std::string rest_;            // the start of a line that has not ended
  bool has_line_feed_ = false;  // one has been read, so no carriage return ends a line any more
  bool in_long_line_ = false;   // the last block began a line that is too long, whose rest is dropped
  bool ended_in_line_ = false;
};

// The records of one block.
class Records {
 public:
  // With `cut_short`, a record that reaches the end of the block may have lost its own end.
  explicit Records(std::string_view block, bool cut_short = false);

  // Throws InputError for a line that is not text, is too long or is cut short. The next call goes on after
  // it.
  std::optional<std::string_view> next();
  // The same, but a line that holds no record gives an empty one.
  std::optional<std::string_view> next_line();
  // What stands before any comment in the last line, also if next() threw for it.
  std::string_view text() const { return text_; }
  std::string_view comment() const { return comment_; }
  // The lines of the block that have been read, the last record's included.
  std::uint64_t lines() const { return lines_; }
  // How many of them are kListBegins, less those that are kListEnds.
  std::int64_t open_lists() const { return open_lists_; }

 private:
  std::string_view rest_;
  std::string_view text_;
  std::string_view comment_;
  bool has_cr_;
  bool cut_short_;
  std::uint64_t lines_ = 0;
  std::int64_t open_lists_ = 0;
};

// The same error, as "FILE:LINE: cause".
InputError at_line(const std::string& name, std::uint64_t line, const std::string& cause);

// Calls `visit(record, line)` for each record, and adds the file and the line to an InputError.
template <typename Visit>
void for_each_record(LineBlocks& blocks, Visit visit) {
  std::uint64_t lines = 0;
  for (std::string block; !(block = blocks.next()).empty();) {
    Records records(block);
    try {
      while (const auto record = records.next()) visit(*record, lines + records.lines());
    } catch (const InputError& error) {
      throw at_line(blocks.name(), lines + records.lines(), error.what());
    }
    lines += records.lines();
  }
}

}  // namespace gracetree::classifier
