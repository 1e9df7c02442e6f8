// A *stray* line is neither a keyword nor like an edit, so it may be a misspelt `begin` or `commit`. No edit
// between it and the next keyword is made. Before a `commit` those edits belong to the stray line's change,
// and share its verdict. Before a `begin` or the end, each gets a refusal of its own.
//
// A comment may hide the `begin` of a file that was joined to it. The verdicts after it are *postponed* until
// the next keyword shows whether it did.
#include "classifier/text/change_stream.hpp"

#include <fmt/format.h>

#include <utility>

#include "classifier/text/input.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {
namespace {

using Clock = std::chrono::steady_clock;

// A remark may end in the word, too, and its writer may be waiting for the next verdict.
constexpr auto kLongestWaitForCommit = std::chrono::seconds(2);

// The joined line may have a comment of its own.
bool may_hide_begin(std::string_view comment) {
  while (!ends_in_begin(comment)) {
    const std::size_t mark = comment.rfind('#');
    if (mark == std::string_view::npos) return false;
    comment = comment.substr(0, mark);
  }
  return true;
}

std::string fault_at(std::uint64_t line, std::string_view cause) {
  return fmt::format("line {}: {}", line, cause);
}

class Grouper {
 public:
  explicit Grouper(const std::function<void(const StreamedChange&)>& visit) : visit_(visit) {}

  void read(std::string_view record, std::uint64_t line) {
    if (is_keyword(record, "commit")) return commit(line);
    if (is_keyword(record, "begin")) {
      finish();
      begun_at_ = line;
      return;
    }
    try {
      add(parse_edit(record), line);
      read_comment(record, line);  // A rule's own comment may be its last word.
    } catch (const InputError& error) {
      refuse(record, line, error.what());
    }
  }

  void refuse(std::string_view record, std::uint64_t line, std::string_view cause) {
    if (doubt_) return hold();
    spoil(line, cause);
    if (!resembles_edit(record)) doubt_ = Doubt{.line = line};
    if (!begun_at_) end();
  }

  void read_comment(std::string_view comment, std::uint64_t line) {
    if (begun_at_ || doubt_ || hidden_ || !may_hide_begin(comment)) return;
    hidden_ = Hidden{.line = line, .postponed = {}};
  }

  // Called before each wait for input.
  void await_keyword(const LineBlocks& blocks) {
    if (!hidden_ || hidden_->postponed.empty()) return;
    const auto deadline = Clock::now() + hidden_->patience;
    if (!blocks.goes_on_by(deadline)) return release();
    hidden_->patience = deadline - Clock::now();
  }

  // No `commit` has come.
  void finish() {
    release();
    if (begun_at_) {
      spoil(*begun_at_, "begin has no commit");
      end();
    }
    if (doubt_) refuse_held();
    doubt_.reset();
  }

 private:
  struct Doubt {
    std::uint64_t line = 0;  // The stray one.
    std::size_t held = 0;    // The lines after it that have no verdict yet.
  };

  struct Hidden {
    std::uint64_t line = 0;  // The comment's.
    std::vector<StreamedChange> postponed;
    Clock::duration patience = kLongestWaitForCommit;
  };

  void emit(const StreamedChange& change) {
    if (!hidden_) return visit_(change);
    hidden_->postponed.push_back(change);
    if (hidden_->postponed.size() > kMaxEditsInRecord) release();  // They are too many for one change.
  }

  void release() {
    if (const auto hidden = std::exchange(hidden_, std::nullopt)) {
      for (const StreamedChange& change : hidden->postponed) visit_(change);
    }
  }

  void add(const RuleEdit& edit, std::uint64_t line) {
    if (doubt_) return hold();
    if (change_.edits.size() == kMaxEditsInRecord)
      return spoil(line, fmt::format("a change has at most {} edits; use `rules load`", kMaxEditsInRecord));
    change_.edits.push_back(edit);
    if (!begun_at_) end();
  }

  void hold() {
    ++doubt_->held;
    if (doubt_->held > kMaxEditsInRecord) refuse_held();  // They are too many for one change.
  }

  void refuse_held() {
    const StreamedChange refusal{
        .fault = fault_at(doubt_->line, "it cannot be read, and this edit may belong with it")};
    for (; doubt_->held != 0; --doubt_->held) emit(refusal);
  }

  void commit(std::uint64_t line) {
    const bool after_stray = std::exchange(doubt_, std::nullopt).has_value();
    if (const auto hidden = std::exchange(hidden_, std::nullopt)) {
      spoil(hidden->line, "this change's begin is inside a comment; end each file's last line");
      return end();
    }
    if (!begun_at_ && after_stray) return;  // The stray line has given the change its verdict.
    if (!begun_at_) spoil(line, "commit has no begin");
    end();
  }

  void spoil(std::uint64_t line, std::string_view cause) {
    if (change_.fault.empty()) change_.fault = fault_at(line, cause);
  }

  void end() {
    emit(change_);
    change_.edits.clear();
    change_.fault.clear();
    begun_at_.reset();
  }

  const std::function<void(const StreamedChange&)>& visit_;
  std::optional<std::uint64_t> begun_at_;
  StreamedChange change_;
  std::optional<Doubt> doubt_;
  std::optional<Hidden> hidden_;
};

}  // namespace

void for_each_change(LineBlocks& blocks, const std::function<void(const StreamedChange&)>& visit) {
  Grouper grouper(visit);
  std::uint64_t lines = 0;
  for (std::string block; !(block = blocks.next([&] { grouper.await_keyword(blocks); })).empty();) {
    // No longer line begins with "commit", so that one is whole without its end.
    const bool cut_short =
        blocks.ended_in_line() && !is_keyword(block.substr(block.rfind('\n') + 1), "commit");
    Records records(block, cut_short);
    for (;;) {
      std::optional<std::string_view> record;
      try {
        if (!(record = records.next_line())) break;
      } catch (const InputError& error) {
        grouper.refuse(records.text(), lines + records.lines(), error.what());
      }
      if (record && !record->empty()) grouper.read(*record, lines + records.lines());
      grouper.read_comment(records.comment(), lines + records.lines());
    }
    lines += records.lines();
  }
  grouper.finish();
}

}  // namespace gracetree::classifier
