// Splits text, as people save it, into records: the lines that hold more than blanks and a comment.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "gracetree/classifier/rule_file.hpp"

namespace gracetree::classifier {

// Reads a file or a pipe in blocks of whole lines. It gives what has arrived, and waits for no more.
class LineBlocks {
 public:
  // `start` has been read from the descriptor already. `name` is for error messages.
  LineBlocks(int descriptor, std::string name, std::string start = {})
      : descriptor_(descriptor), name_(std::move(name)), rest_(std::move(start)) {}

  // Empty at the end of the file. Throws InputError if the file cannot be read.
  std::string next();
  const std::string& name() const { return name_; }

 private:
  int descriptor_;
  std::string name_;
  std::string rest_;       // the start of a line that has not ended
  bool after_cr_ = false;  // the last block ended in what may be half of a CRLF
};

// The records of one block.
class Records {
 public:
  explicit Records(std::string_view block);

  // Throws InputError for a line that is not text, or is too long.
  std::optional<std::string_view> next();
  // The lines of the block that have been read, the last record's included.
  std::uint64_t lines() const { return lines_; }

 private:
  std::string_view rest_;
  bool has_cr_;
  std::uint64_t lines_ = 0;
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
