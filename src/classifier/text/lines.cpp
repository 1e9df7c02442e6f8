#include "classifier/text/lines.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "classifier/text/grammar.hpp"
#include "cluster/config/line_ends.hpp"
#include "cluster/config/spreadsheet.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBlockBytes = 1 << 20;

// Where the first # outside quotes is, if there is one.
std::size_t start_of_comment(std::string_view line) {
  const std::size_t mark = line.find('#');
  if (mark == std::string_view::npos || line.find('"') > mark) return mark;
  bool in_quotes = false;
  for (std::size_t i = 0; i < line.size(); ++i) {
    if (line[i] == '#' && !in_quotes) return i;
    if (line[i] == '"') in_quotes = !in_quotes;
    if (line[i] == '\\' && in_quotes) ++i;
  }
  return std::string_view::npos;
}

// Whether it has the term `comment` with a text that lacks double quotes, and so has no clear end.
bool has_bare_note(std::string_view text) {
  for (Fields fields(text); !fields.done();) {
    if (!fields.skip_word("comment")) {
      fields.word_before("", "word");
    } else if (fields.at_one_of("\"")) {
      fields.text("comment");
    } else {
      return true;
    }
  }
  return false;
}

// As in `comment "see "#7" too"`. A # with a space on each side always begins a remark.
bool is_between_quotes(std::string_view before, std::string_view remark) {
  const bool follows_quote = before.substr(0, before.find_last_not_of(" \t") + 1).ends_with('"');
  return follows_quote && remark.find('"') != std::string_view::npos &&
         (before.ends_with('"') || !remark.starts_with("# "));
}

bool is_pipe_or_socket(int descriptor, const std::string& name) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0)
    throw InputError(fmt::format("{}: {}", name, std::generic_category().message(errno)));
  return S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
}

}  // namespace

std::string LineBlocks::next(const std::function<void()>& before_read) {
  std::string block = std::exchange(rest_, {});
  for (;;) {
    has_line_feed_ = has_line_feed_ || block.find('\n') != std::string::npos;
    // No line is long enough to reach from these to a line feed that is yet to come.
    if (!has_line_feed_ && block.size() > kLongestLine)
      cluster::end_lines_at_carriage_returns(block, block.size() - kLongestLine);
    if (in_long_line_) {
      const std::size_t end = block.find('\n');
      in_long_line_ = end == std::string::npos;
      block.erase(0, in_long_line_ ? block.size() - std::min(block.size(), kLongestLine) : end + 1);
    }
    if (const std::size_t last = block.rfind('\n'); last != std::string::npos) {
      rest_ = block.substr(last + 1);
      block.resize(last + 1);
      return block;
    }
    if (!in_long_line_ && block.size() > 2 * kLongestLine) {
      in_long_line_ = true;
      rest_ = block.substr(block.size() - kLongestLine);
      return block;  // Records refuses it.
    }
    if (before_read) before_read();
    buffer_.resize(kBlockBytes);
    const ssize_t got = ::read(descriptor_, buffer_.data(), buffer_.size());
    if (got == 0) return last_block(std::move(block));
    if (got > 0) {
      block.append(buffer_.data(), static_cast<std::size_t>(got));
    } else if (errno != EINTR) {
      throw InputError(fmt::format("{}: {}", name_, std::generic_category().message(errno)));
    }
  }
}

std::string LineBlocks::last_block(std::string block) {
  if (!has_line_feed_) cluster::end_lines_at_carriage_returns(block);
  if (std::exchange(in_long_line_, false)) block.erase(0, std::min(block.find('\n'), block.size() - 1) + 1);
  if (!block.empty() && !block.ends_with('\n')) ended_in_line_ = is_pipe_or_socket(descriptor_, name_);
  return block;
}

bool LineBlocks::goes_on_by(std::chrono::steady_clock::time_point deadline) const {
  for (;;) {
    const auto left =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    pollfd input{.fd = descriptor_, .events = POLLIN, .revents = 0};
    const int ready = ::poll(&input, 1, std::max(static_cast<int>(left.count()), 0));
    if (ready >= 0 || errno != EINTR) return ready != 0;
  }
}

Records::Records(std::string_view block, bool cut_short)
    : rest_(block), has_cr_(block.find('\r') != std::string_view::npos), cut_short_(cut_short) {}

std::optional<std::string_view> Records::next() {
  for (;;) {
    const auto record = next_line();
    if (!record || !record->empty()) return record;
  }
}

std::optional<std::string_view> Records::next_line() {
  if (rest_.empty()) return std::nullopt;
  std::string_view line = rest_.substr(0, rest_.find('\n'));
  const bool ended = line.size() < rest_.size();
  rest_.remove_prefix(line.size() + (ended ? 1 : 0));
  ++lines_;
  if (line.ends_with('\r')) line.remove_suffix(1);
  const bool too_long = line.size() > kLongestLine;
  line = line.substr(0, kLongestLine + 1);
  if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
  const auto sole_part = has_cr_ ? cluster::without_carriage_returns(line) : line;
  line = sole_part.value_or(line);
  text_ = line.substr(0, start_of_comment(line));
  comment_ = line.substr(text_.size());
  if (line.find('\0') != std::string_view::npos) {
    throw InputError("found a NUL byte: the file is binary, compressed or UTF-16, not UTF-8 text");
  }
  if (!sole_part) throw InputError(cluster::kStrayCarriageReturn);
  if (too_long) throw InputError(fmt::format("the line is over {} bytes long", kLongestLine));
  if (!comment_.empty() && cluster::hides_line(comment_)) throw InputError(cluster::kRemarkHidesLine);
  if (!comment_.empty() && cluster::is_spreadsheet_error(line, text_.size(), begins_with_column_or_term))
    throw InputError(cluster::kSpreadsheetError);
  if (!comment_.empty() && has_bare_note(text_))
    throw InputError(
        R"(this # may be part of the rule's comment; put that in double quotes, as in comment "#7")");
  if (!comment_.empty() && is_between_quotes(text_, comment_))
    throw InputError(
        R"(this # may be part of the rule's comment; within double quotes, write a quote as \")");
  if (text_.find_first_not_of(" \t") == std::string_view::npos) {
    open_lists_ += int{comment_.starts_with(kListBegins)} - int{comment_.starts_with(kListEnds)};
    return std::string_view();
  }
  if (cut_short_ && !ended && comment_.empty())
    throw InputError("the pipe ended inside this line, which may be cut short; end the last line too");
  return text_;
}

InputError at_line(const std::string& name, std::uint64_t line, const std::string& cause) {
  return InputError{fmt::format("{}:{}: {}", name, line, cause)};
}

}  // namespace gracetree::classifier
