#include "classifier/cluster/client/difference.hpp"

#include <algorithm>

#include "classifier/cluster/client/load_forecast.hpp"
#include "classifier/details/details.hpp"

namespace gracetree::classifier {
namespace {

// A line with `expires-in` asks only that its rule ends within that time, or else no table would ever equal
// it.
Notes notes_that_differ(const RuleLine& rule, const RuleLine& line, LogTime now) {
  const auto notes_of = [](const RuleLine& each) { return each.details ? each.details->notes() : Notes{}; };
  const Notes has = notes_of(rule), wanted = notes_of(line);
  Notes notes;
  if (const Deadline deadline = has.until.value_or(kNever); wanted.expires_in) {
    if (deadline > now + *wanted.expires_in) notes.expires_in = wanted.expires_in;
  } else if (deadline != wanted.until.value_or(kNever)) {
    notes.until = wanted.until.value_or(kNever);
  }
  if (has.counter.value_or(false) != wanted.counter.value_or(false))
    notes.counter = wanted.counter.value_or(false);
  if (has.comment.value_or("") != wanted.comment.value_or("")) notes.comment = wanted.comment.value_or("");
  return notes;
}

class Differ {
 public:
  Differ(const RuleClient::Listing& listing, std::span<const RuleLine> lines, LogTime now)
      : listing_(listing), lines_(lines), now_(now) {}

  std::vector<RuleEdit> run() && {
    const std::vector<Rule>& rules = listing_.rules;
    if (needs_partners()) partners_ = find_partners(listing_, lines_, now_);
    for (std::size_t rule = 0, line = 0; rule < rules.size() || line < lines_.size();) {
      const std::uint32_t number = std::min(rule < rules.size() ? rules[rule].key.number : UINT32_MAX,
                                            line < lines_.size() ? lines_[line].key.number : UINT32_MAX);
      old_.clear();
      new_.clear();
      for (; rule < rules.size() && rules[rule].key.number == number; ++rule)
        old_.push_back(listing_.line(rule));
      for (; line < lines_.size() && lines_[line].key.number == number; ++line) {
        if (!has_expired(lines_[line].details.get(), now_)) new_.push_back(with_action(line));
      }
      compare_namesakes();
    }
    return std::move(edits_);
  }

 private:
  // Where the keys are all the same, each line's partner is the rule with its own key.
  bool needs_partners() const {
    const auto has_action = [](const RuleLine& line) { return line.action.has_value(); };
    const auto is_gone = [this](const RuleLine& line) { return has_expired(line.details.get(), now_); };
    return !std::ranges::all_of(lines_, has_action) &&
           (!std::ranges::equal(listing_.rules, lines_, {}, &Rule::key, &RuleLine::key) ||
            std::ranges::any_of(lines_, is_gone));
  }

  RuleLine with_action(std::size_t place) const {
    RuleLine line = lines_[place];
    if (line.action) return line;
    const Rule* const partner = partners_.empty() ? &listing_.rules[place] : partners_[place];
    line.action = partner != nullptr ? partner->action : 0;
    return line;
  }

  // The rules and the lines of one number. A rule that is alone gets its new match in one edit, so that the
  // number is never without a rule.
  void compare_namesakes() {
    if (old_.size() == 1 && new_.size() == 1) return replace(old_.front(), new_.front());
    const auto find = [](const std::vector<RuleLine>& all, const RuleKey& key) {
      const auto found = std::ranges::lower_bound(all, key, {}, &RuleLine::key);
      return found != all.end() && found->key == key ? &*found : nullptr;
    };
    for (const RuleLine& rule : old_) {
      if (const RuleLine* const line = find(new_, rule.key)) {
        replace(rule, *line);
      } else {
        add({.operation = Operation::kErase}, rule, old_.size() > 1, {});
      }
    }
    for (const RuleLine& line : new_) {
      if (find(old_, line.key) != nullptr) continue;
      edits_.push_back({Operation::kInsert,
                        line.key.number,
                        line.key.match,
                        line.action,
                        version_of(line),
                        {},
                        line.details});
    }
  }

  void replace(const RuleLine& rule, const RuleLine& line) {
    const Notes notes = rule.details != line.details ? notes_that_differ(rule, line, now_) : Notes{};
    const bool moves = rule.key != line.key;
    if (!moves && rule.action == line.action && version_of(line).value_or(rule.version) == rule.version &&
        notes == Notes{})
      return;
    add({.action = rule.action != line.action ? line.action : std::nullopt, .version = version_of(line)},
        line, moves || old_.size() > 1, notes);
  }

  void add(RuleEdit edit, const RuleLine& rule, bool names_match, const Notes& notes) {
    edit.number = rule.key.number;
    if (names_match) edit.match = rule.key.match;
    const Details terms = names_match ? without_notes(rule.key.match, rule.details) : Details{};
    edit.details = with_notes(edit.match.value_or(Match{}), terms.get(), notes);
    edits_.push_back(std::move(edit));
  }

  static std::optional<std::uint32_t> version_of(const RuleLine& line) {
    return line.version != 0 ? std::optional(line.version) : std::nullopt;
  }

  const RuleClient::Listing& listing_;
  const std::span<const RuleLine> lines_;
  const LogTime now_;
  std::vector<const Rule*> partners_;  // of each line, or empty if they are not needed
  std::vector<RuleLine> old_, new_;    // of the number in hand, in order of key
  std::vector<RuleEdit> edits_;
};

}  // namespace

std::vector<RuleEdit> edits_between(const RuleClient::Listing& listing, std::span<const RuleLine> lines,
                                    LogTime now) {
  return Differ(listing, lines, now).run();
}

}  // namespace gracetree::classifier
