// A *stray* line is neither a keyword nor like an edit, so it may be a misspelt `begin` or `commit`. What the
// lines after it are is known only at the next keyword. Before a `commit` they belong to the stray line's
// change, which is refused. Before a `begin` or the end, each is a change of its own.
#include "classifier/text/change_stream.hpp"

#include <fmt/format.h>

#include <utility>

#include "classifier/text/input.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {
namespace {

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
    } catch (const InputError& error) {
      refuse(record, line, error.what());
    }
  }

  void refuse(std::string_view record, std::uint64_t line, std::string_view cause) {
    const bool stray = !resembles_edit(record);
    if (doubt_) {
      doubt_->sound = doubt_->sound && !stray;
      return hold({.fault = fault_at(line, cause)});
    }
    spoil(line, cause);
    if (stray) doubt_ = Doubt{.line = line, .sound = !begun_at_};
    if (!begun_at_) end();
  }

  // No `commit` has come.
  void finish() {
    if (begun_at_) {
      spoil(*begun_at_, "begin has no commit");
      end();
    }
    if (!doubt_) return;
    const Doubt doubt = *std::exchange(doubt_, std::nullopt);
    const StreamedChange refusal{
        .fault = fault_at(doubt.line, "it cannot be read, and this edit may belong with it")};
    for (std::size_t index = 0; index < doubt.lines; ++index)
      visit_(doubt.sound ? doubt.held[index] : refusal);
  }

  // The last line was cut short, so a `commit` may be lost.
  void distrust() {
    if (doubt_) doubt_->sound = false;
  }

 private:
  struct Doubt {
    std::uint64_t line = 0;  // The stray one.
    bool sound = false;      // It is the only one, and outside a change: the lines after it can stand alone.
    std::size_t lines = 0;   // After it.
    std::vector<StreamedChange> held;
  };

  void add(const RuleEdit& edit, std::uint64_t line) {
    if (doubt_) return hold({.edits = {edit}});
    if (change_.edits.size() == kMaxEditsInRecord)
      return spoil(line, fmt::format("a change has at most {} edits; use `rules load`", kMaxEditsInRecord));
    change_.edits.push_back(edit);
    if (!begun_at_) end();
  }

  void hold(StreamedChange change) {
    ++doubt_->lines;
    if (!doubt_->sound) return;
    doubt_->held.push_back(std::move(change));
    if (doubt_->lines > kMaxEditsInRecord) finish();  // They are too many for one change.
  }

  void commit(std::uint64_t line) {
    const bool after_stray = std::exchange(doubt_, std::nullopt).has_value();
    if (!begun_at_ && after_stray) return;  // The stray line has given the change its verdict.
    if (!begun_at_) spoil(line, "commit has no begin");
    end();
  }

  void spoil(std::uint64_t line, std::string_view cause) {
    if (change_.fault.empty()) change_.fault = fault_at(line, cause);
  }

  void end() {
    visit_(change_);
    change_.edits.clear();
    change_.fault.clear();
    begun_at_.reset();
  }

  const std::function<void(const StreamedChange&)>& visit_;
  std::optional<std::uint64_t> begun_at_;
  StreamedChange change_;
  std::optional<Doubt> doubt_;
};

}  // namespace

void for_each_change(LineBlocks& blocks, const std::function<void(const StreamedChange&)>& visit) {
  Grouper grouper(visit);
  std::uint64_t lines = 0;
  for (std::string block; !(block = blocks.next()).empty();) {
    // No longer line begins with "commit", so that one is whole without its end.
    const bool cut_short = blocks.ended_in_line() && !is_keyword(block, "commit");
    if (cut_short) grouper.distrust();
    Records records(block, cut_short);
    for (;;) {
      std::optional<std::string_view> record;
      try {
        if (!(record = records.next())) break;
      } catch (const InputError& error) {
        grouper.refuse(records.text(), lines + records.lines(), error.what());
        continue;
      }
      grouper.read(*record, lines + records.lines());
    }
    lines += records.lines();
  }
  grouper.finish();
}

}  // namespace gracetree::classifier
