#include "classifier/lines.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLongestLine = 4096;
constexpr std::size_t kBlockBytes = 1 << 20;

// Spreadsheets write "#N/A", "#REF!", "#NAME?" and the like, or their translations, in place of a value.
bool is_spreadsheet_error(std::string_view comment) {
  const std::string_view cell = comment.substr(0, comment.find_first_of(" \t"));
  if (cell == "#N/A" || cell == "#NV" || cell == "#N/D") return true;
  const bool shouts = cell.size() >= 5 && (cell.ends_with('!') || cell.ends_with('?')) &&
                      std::none_of(cell.begin(), cell.end(), [](char c) { return c >= 'a' && c <= 'z'; });
  // A remark such as "#TODO! ask Ops" goes on in words, and a record in numbers.
  const std::size_t next = comment.find_first_not_of(" \t", cell.size());
  return shouts && (next == std::string_view::npos ||
                    std::string_view("0123456789@#").find(comment[next]) != std::string_view::npos);
}

}  // namespace

std::string LineBlocks::next() {
  std::string block = std::exchange(rest_, {});
  for (;;) {
    if (after_cr_ && !block.empty()) {
      after_cr_ = false;
      if (block.front() == '\n') block.erase(0, 1);
    }
    if (const std::size_t last = block.find_last_of("\r\n"); last != std::string::npos) {
      rest_ = block.substr(last + 1);
      block.resize(last + 1);
      after_cr_ = block.back() == '\r';
      return block;
    }
    if (block.size() > kLongestLine) return block;  // Records refuses it.
    thread_local std::string buffer(kBlockBytes, '\0');
    const ssize_t got = ::read(descriptor_, buffer.data(), buffer.size());
    if (got == 0) return block;
    if (got > 0) {
      block.append(buffer.data(), static_cast<std::size_t>(got));
    } else if (errno != EINTR) {
      throw InputError(fmt::format("{}: {}", name_, std::generic_category().message(errno)));
    }
  }
}

Records::Records(std::string_view block)
    : rest_(block), has_cr_(block.find('\r') != std::string_view::npos) {}

std::optional<std::string_view> Records::next() {
  while (!rest_.empty()) {
    std::string_view line = rest_.substr(0, kLongestLine + 1);
    line = line.substr(0, line.find('\n'));
    if (has_cr_) line = line.substr(0, line.find('\r'));
    rest_.remove_prefix(line.size());
    rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : std::min<std::size_t>(rest_.size(), 1));
    ++lines_;
    if (line.find('\0') != std::string_view::npos) {
      throw InputError("found a NUL byte: the file is binary, compressed or UTF-16, not UTF-8 text");
    }
    if (line.size() > kLongestLine)
      throw InputError(fmt::format("the line is over {} bytes long", kLongestLine));
    if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
    if (const std::size_t mark = line.find('#'); mark != std::string_view::npos) {
      if (is_spreadsheet_error(line.substr(mark))) {
        throw InputError(
            "a cell holds a spreadsheet's error, such as #N/A or #REF!; if it is a comment, put a space "
            "after the #");
      }
      line = line.substr(0, mark);
    }
    if (line.find_first_not_of(" \t") != std::string_view::npos) return line;
  }
  return std::nullopt;
}

InputError at_line(const std::string& name, std::uint64_t line, const std::string& cause) {
  return InputError{fmt::format("{}:{}: {}", name, line, cause)};
}

}  // namespace gracetree::classifier
