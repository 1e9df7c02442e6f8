// Prints a table's rules or edits as JSON while their text arrives, so that no size of table fills memory.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/rules_session.hpp"

namespace gracetree::cli {

// The output is {"KEY":[LINE,...],"revision":N}. Comment lines are left out.
class JsonLines {
 public:
  explicit JsonLines(std::string_view key) : unwritten_(fmt::format("{{\"{}\":[", key)) {}

  // The text may end inside a line.
  void operator()(std::string_view text) {
    for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos;
         text.remove_prefix(end + 1)) {
      line_ += text.substr(0, end);
      if (!line_.starts_with('#'))
        unwritten_.append(std::exchange(separator_, ",")) += nlohmann::json(line_).dump();
      line_.clear();
    }
    line_ += text;
    write_output(std::exchange(unwritten_, {}));
  }

  void finish(std::uint64_t revision) const {
    write_output(fmt::format("{}],\"revision\":{}}}\n", unwritten_, revision));
  }

 private:
  std::string unwritten_;
  std::string line_;
  const char* separator_ = "";
};

}  // namespace gracetree::cli
