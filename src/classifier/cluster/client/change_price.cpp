#include "classifier/cluster/client/change_price.hpp"

#include <algorithm>

#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/block_sizes.hpp"

namespace gracetree::classifier {
namespace {

std::uint32_t rounded(std::size_t bytes) {
  return static_cast<std::uint32_t>(Domain::rounded_bytes(std::min<std::size_t>(bytes, kMaxRuleBytes)));
}

// The most that an edit's new block can be, if a replacement finds one of `old_block`.
std::uint32_t new_block(const RuleEdit& edit, std::uint32_t old_block = kMinRuleBytes) {
  const std::uint32_t kept = edit.operation == Operation::kReplace ? old_block : kMinRuleBytes;
  const std::uint32_t with_details = edit.details ? kept + edit.details->size() : kMinRuleBytes;
  return std::min(std::max(edit.bytes.value_or(kept), with_details), kMaxRuleBytes);
}

bool edits_a_grown_rule(std::span<const RuleEdit> edits) {
  std::set<std::uint32_t> numbers;
  for (const RuleEdit& edit : edits) {
    if (edit.operation != Operation::kReplace) continue;
    if (numbers.contains(edit.number)) return true;
    if (may_join(edit) && &edit != &edits.back()) numbers.insert(edit.number);
  }
  return false;
}

void add_edit(ChangePrice& price, const RuleEdit& edit, std::uint32_t old_block) {
  const std::uint32_t allocated = share_of_span(new_block(edit, old_block));
  price.allocated += allocated;
  if (edit.operation != Operation::kInsert)
    price.retired_beyond += old_block - std::min(old_block, allocated);
}

}  // namespace

bool may_join(const RuleEdit& edit) {
  return edit.operation == Operation::kReplace && edit.details &&
         (edit.details->has_match() || edit.details->comment_bytes != 0);
}

std::uint32_t grown(std::uint32_t block) { return rounded(block + kMaxCommentBytes + 1); }

DetailParts DetailParts::of(const PackedDetails* details) {
  if (details == nullptr) return {};
  return {details->size() - details->comment_bytes, details->comment_bytes};
}

void DetailParts::raise(const DetailParts& other) {
  terms = std::max(terms, other.terms);
  comment = std::max(comment, other.comment);
}

std::uint32_t largest_given(std::span<const RuleEdit> edits) {
  std::uint32_t largest = kMinRuleBytes;
  for (const RuleEdit& edit : edits) {
    if (new_block(edit) > largest && is_valid(edit)) largest = new_block(edit);
  }
  return largest;
}

ChangePrice price_alike(std::span<const RuleEdit> edits, std::uint32_t largest) {
  ChangePrice price{.assumed_block = edits_a_grown_rule(edits) ? grown(rounded(largest)) : rounded(largest)};
  for (const RuleEdit& edit : edits) add_edit(price, edit, price.assumed_block);
  return price;
}

ChangePrice price_each(std::span<const RuleEdit> edits,
                       const std::function<std::uint32_t(std::uint32_t)>& block_of) {
  struct Named {
    std::uint32_t block = 0;  // the largest so far
    bool may_have_grown = false;
  };
  std::map<std::uint32_t, Named> by_number;
  ChangePrice price;
  std::uint64_t counted_beyond = 0;
  for (const RuleEdit& edit : edits) {
    Named& named = by_number[edit.number];
    if (named.block == 0) named.block = rounded(std::max(kMinRuleBytes, block_of(edit.number)));
    const std::uint32_t old_block = named.may_have_grown ? grown(named.block) : named.block;
    add_edit(price, edit, old_block);
    named.block = std::max(named.block, rounded(new_block(edit)));
    if (edit.operation != Operation::kReplace) continue;
    if (!edit.bytes) counted_beyond += share_of_span(old_block) - share_of_span(price.assumed_block);
    named.may_have_grown = named.may_have_grown || may_join(edit);
  }
  price.counted_beyond = static_cast<std::uint32_t>(std::min<std::uint64_t>(counted_beyond, UINT32_MAX));
  return price;
}

BlocksOnTheirWay::Blocks BlocksOnTheirWay::add(std::span<const RuleEdit> edits) {
  Blocks added;
  for (const RuleEdit& edit : edits) {
    if (new_block(edit) > kMinRuleBytes && is_valid(edit))
      added.push_back(
          {edit.number, new_block(edit), DetailParts::of(edit.details.get()), classifier::may_join(edit)});
  }
  if (added.empty()) return added;
  const std::lock_guard lock(mutex_);
  for (const Block& block : added) {
    blocks_.emplace(block.number, block.bytes);
    sizes_.insert(block.bytes);
    if (block.parts.terms != 0) terms_.emplace(block.number, block.parts.terms);
    if (block.parts.comment != 0) comments_.emplace(block.number, block.parts.comment);
    if (block.may_join) ++joins_;
  }
  largest_ = *sizes_.rbegin();
  return added;
}

void BlocksOnTheirWay::remove(const Blocks& added) {
  if (added.empty()) return;
  const std::lock_guard lock(mutex_);
  for (const Block& block : added) {
    blocks_.erase(blocks_.find({block.number, block.bytes}));
    sizes_.erase(sizes_.find(block.bytes));
    if (block.parts.terms != 0) terms_.erase(terms_.find({block.number, block.parts.terms}));
    if (block.parts.comment != 0) comments_.erase(comments_.find({block.number, block.parts.comment}));
    if (block.may_join) --joins_;
  }
  largest_ = sizes_.empty() ? 0 : *sizes_.rbegin();
}

std::uint32_t BlocksOnTheirWay::largest_in(const BytesByNumber& all, std::uint32_t number) {
  const auto after = all.upper_bound({number, UINT32_MAX});
  return after != all.begin() && std::prev(after)->first == number ? std::prev(after)->second : 0;
}

std::uint32_t BlocksOnTheirWay::largest(std::uint32_t number) const {
  const std::lock_guard lock(mutex_);
  return largest_in(blocks_, number);
}

DetailParts BlocksOnTheirWay::parts(std::uint32_t number) const {
  const std::lock_guard lock(mutex_);
  return {largest_in(terms_, number), largest_in(comments_, number)};
}

void UnheardJoins::add(std::uint32_t number, const DetailParts& parts) {
  const std::lock_guard lock(mutex_);
  const bool has_place = by_number_.size() < kMostNumbers || by_number_.contains(number);
  (has_place ? by_number_[number] : of_the_rest_).raise(parts);
  any_ = true;
}

void UnheardJoins::clear() {
  const std::lock_guard lock(mutex_);
  by_number_.clear();
  of_the_rest_ = {};
  any_ = false;
}

DetailParts UnheardJoins::parts(std::uint32_t number) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_number_.find(number);
  return found != by_number_.end() ? found->second : of_the_rest_;
}

}  // namespace gracetree::classifier
