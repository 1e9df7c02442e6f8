#include "classifier/cluster/replica/judge.hpp"

#include "classifier/details/details.hpp"

namespace gracetree::classifier {
namespace {

// Each edit of a rule passes all the versions that its change has given that rule.
constexpr std::size_t kMostRepeats = 64;
// A number's Namesakes lie at most this far past its first place, so that no numbering makes the search long.
constexpr std::size_t kFurtherPlaces = 8;
constexpr std::size_t kEditsAhead = 16;

}  // namespace

[[gnu::flatten]] cluster::Verdict Judge::judge(const Conditions& conditions, std::span<const RuleEdit> edits,
                                               const std::optional<BlockSizes>& sizes) {
  const Totals before = totals_ = store_.totals_in_batch();
  if (conditions.revision && conditions.revision != before.revision) {
    return rejected(Rejection::kOtherRevision, before.revision);
  }
  if (!earlier_.keys.empty()) earlier_ = {};
  edits_.clear();
  steps_.clear();
  sizes_ = sizes;
  beyond_assumed_ = most_repeats_ = 0;
  namesakes_.assign(2 * edits.size() + kFurtherPlaces, {});
  for (std::uint32_t index = 0; index < edits.size(); ++index) namesakes_of(edits[index].number).last = index;
  edits_.reserve(edits.size());
  steps_.reserve(edits.size());
  for (std::uint32_t index = 0; index < edits.size(); ++index) {
    if (index != 0 && index % Writer::kEditsPrefetched == 0)
      store_.prefetch(edits.subspan(index, std::min(Writer::kEditsPrefetched, edits.size() - index)));
    if (index + kEditsAhead < edits.size())
      __builtin_prefetch(first_place_of(edits[index + kEditsAhead].number));
    own_ = &namesakes_of(edits[index].number);
    more_follow_ = own_->last != index;
    if (const Rejection why = resolve(conditions, edits[index]); why != Rejection::kNone)
      return rejected(why, before.revision, index);
  }
  if (sizes_) {
    sizes_->end_change();
    sizes_->set_undeclared_allowance(sizes_->undeclared_allowance() - undeclared(conditions));
  }
  if (totals_.rules > Table::kMaxCapacity) return rejected(Rejection::kNoRoom, before.revision);
  if (most_repeats_ > kMostRepeats) merge_edits();
  return {0, before.revision};
}

Judge::Namesakes* Judge::first_place_of(std::uint32_t number) {
  return &namesakes_[std::uint64_t{number * 0x9E37'79B1U} * (namesakes_.size() - kFurtherPlaces) >> 32];
}

Judge::Namesakes& Judge::namesakes_of(std::uint32_t number) {
  Namesakes* place = first_place_of(number);
  const Namesakes* const last = place + kFurtherPlaces;
  while (place != last && place->number != 0 && place->number != number) ++place;
  if (place->number == 0) place->number = number;
  return *place;
}

// Leaves at most one edit for each key of the numbers that have too many repeats.
[[gnu::noinline]] void Judge::merge_edits() {
  struct Fate {
    bool existed;
    std::optional<Edit> last = {};
  };
  std::map<RuleKey, Fate> fates;
  std::vector<Edit> others;
  for (std::size_t i = 0; i < steps_.size(); ++i) {
    if (namesakes_of(edits_[i].key.number).repeats <= kMostRepeats) {
      others.push_back(std::move(edits_[i]));
      continue;
    }
    const Rule& before = steps_[i].before;
    const Rule& after = steps_[i].after.rule;
    if (before.key.number != 0) fates.try_emplace(before.key, Fate{true}).first->second.last.reset();
    if (after.key.number == 0) continue;
    Fate& fate = fates.try_emplace(after.key, Fate{false}).first->second;
    fate.last = Edit{fate.existed ? Operation::kReplace : Operation::kInsert,
                     after.key,
                     after.action,
                     edits_[i].bytes,
                     after.version,
                     Target::kKey,
                     overriding(after.key.match, edits_[i].details.get())};
  }
  edits_.clear();
  // Erasures come first and insertions last, so merging never gives the table more rules on the way.
  for (const auto& [key, fate] : fates) {
    if (fate.existed && !fate.last) edits_.push_back({Operation::kErase, key});
  }
  std::ranges::move(others, std::back_inserter(edits_));
  for (const auto& [key, fate] : fates) {
    if (fate.last) edits_.push_back(*fate.last);
  }
}

Rejection Judge::resolve(const Conditions& conditions, const RuleEdit& edit) {
  std::optional<NewRule> old = edit.match ? find({edit.number, *edit.match}) : std::nullopt;
  if (edit.operation == Operation::kInsert) {
    if (old) return Rejection::kExists;
  } else if (!old) {
    if (edit.operation == Operation::kErase && edit.match) return Rejection::kAbsent;
    if (const Rejection why = find_only(edit.number, old); why != Rejection::kNone) return why;
  }
  if (edit.operation == Operation::kErase) {
    edits_.push_back({Operation::kErase, old->rule.key});
    note(old, std::nullopt);
    return Rejection::kNone;
  }
  const NewRule kept = old.value_or(NewRule{});
  if (old && !edit.bytes && !conditions.allows(old->bytes)) {
    beyond_assumed_ += share_of_span(old->bytes) - share_of_span(conditions.assumed_block);
    if (undeclared(conditions) > (sizes_ ? sizes_->undeclared_allowance() : 0)) return Rejection::kOutgrown;
  }
  Edit exact{edit.operation,
             {edit.number, edit.match.value_or(kept.rule.key.match)},
             edit.action.value_or(kept.rule.action),
             edit.bytes.value_or(kept.bytes),
             edit.version.value_or(0)};
  if (old && exact.key != old->rule.key) exact.target = Target::kNumberWithNewMatch;
  Details details = merged(kept.details.get(), exact.key.match, edit.details.get());
  if (kept.details || details) exact.details = overriding(exact.key.match, details.get());
  exact.bytes = block_bytes(exact.bytes, details.get());
  const auto bytes = exact.bytes != kept.bytes
                         ? static_cast<std::uint32_t>(Domain::rounded_bytes(exact.bytes))
                         : exact.bytes;
  note(old, NewRule{exact.result(kept.rule.version), bytes, std::move(details)});
  edits_.push_back(std::move(exact));
  return Rejection::kNone;
}

std::optional<NewRule> Judge::find(const RuleKey& key) const {
  if (!was_edited(key)) return store_.find(key);
  const auto made = earlier_.rules.find(key);
  return made != earlier_.rules.end() ? std::optional(made->second) : std::nullopt;
}

[[gnu::noinline]] Rejection Judge::find_only(std::uint32_t number, std::optional<NewRule>& found) {
  // Any number of rules may share it, so the search ends at the second.
  bool several = false;
  const auto visit = [&](NewRule rule) {
    if (was_edited(rule.rule.key)) return false;
    several = found && found->rule.key != rule.rule.key;
    found = std::move(rule);
    return several;
  };
  if (own_->noted == 0 || !earlier_.whole_numbers.contains(number))
    store_.for_each_numbered(number, std::cref(visit));
  if (several) return Rejection::kAmbiguous;
  const RuleKey least{number, {.source_ports = {0, 0}, .destination_ports = {0, 0}}};
  for (auto made = own_->noted != 0 ? earlier_.rules.lower_bound(least) : earlier_.rules.end();
       made != earlier_.rules.end() && made->first.number == number; ++made) {
    if (found) return Rejection::kAmbiguous;
    found = made->second;
  }
  if (!found) return Rejection::kAbsent;
  if (more_follow_ && own_->noted != 0) earlier_.whole_numbers.insert(number);
  return Rejection::kNone;
}

void Judge::note(const std::optional<NewRule>& before, const std::optional<NewRule>& after) {
  Step& step = steps_.emplace_back();
  if (before) {
    step.before = before->rule;
    --totals_.rules;
    totals_.bytes -= before->bytes;
    if (sizes_) sizes_->remove(before->bytes);
    if (sizes_) sizes_->notes.add(before->details.get(), -1);
    if (was_edited(before->rule.key)) most_repeats_ = std::max(most_repeats_, std::uint32_t{++own_->repeats});
    if (more_follow_) {
      earlier_.keys.insert(before->rule.key);
      earlier_.rules.erase(before->rule.key);
    }
  }
  if (after) {
    step.after = *after;
    ++totals_.rules;
    totals_.bytes += after->bytes;
    if (sizes_) sizes_->add(after->bytes);
    if (sizes_) sizes_->notes.add(after->details.get());
    if (more_follow_) {
      earlier_.keys.insert(after->rule.key);
      earlier_.rules[after->rule.key] = *after;
    }
  }
  if (more_follow_) own_->noted = 1;
}

}  // namespace gracetree::classifier
