#include "classifier/cluster/replica/lookup/replacer.hpp"

#include "classifier/index/placement.hpp"

namespace gracetree::classifier {
namespace {

void clear_rest(const Draft& draft, std::size_t bytes) {
  std::memset(draft.data() + sizeof(StoredRule), 0, bytes - sizeof(StoredRule));
}

}  // namespace

// Prefetches have loops of their own for the reason that batch.cpp gives. What an edit will store to is
// fetched for writing, or each store would wait for the readers that have the line.
[[gnu::flatten]] void Replacer::prepare(std::span<const RuleEdit> edits) {
  static_assert(kMostPrefetched <= host::Series::kMostPrefetched);
  forget();
  if (!ready_) return;
  const Index index = editor_->index();
  const NumberIndex by_number = index.numbers();
  std::array<NumberIndex::Group, kMostPrefetched> roots;
  for (std::size_t i = 0; i < edits.size(); ++i) roots[i] = by_number.root_of(edits[i].number);
  for (std::size_t i = 0; i < edits.size(); ++i) __builtin_prefetch(&by_number.home(roots[i]));

  std::array<const Bucket*, kMostPrefetched> homes;
  std::size_t new_matches = 0;
  for (const RuleEdit& edit : edits) {
    if (!edit.match || edit.operation == Operation::kErase) continue;
    if (const auto home = likely_home(index, *edit.match))
      homes[new_matches++] = &index.buckets[home->bucket];
  }
  for (const Bucket* home : std::span(homes).first(new_matches)) prefetch_to_write(home);

  // Now and then two numbers look alike to the index. Then both rules are fetched, and neither is prepared.
  std::array<SlotPosition, kMostPrefetched> seconds;
  std::size_t second_count = 0;
  std::uint64_t without_draft = 0;
  for (std::size_t i = 0; i < edits.size(); ++i) {
    numbers_[i] = edits[i].number;
    positions_[i] = {};
    unsigned candidates = 0;
    const bool may_be_several = by_number.any_in_root(roots[i], [&](SlotPosition position) {
      (candidates == 0 ? positions_[i] : seconds[second_count++]) = position;
      return ++candidates == 2;
    });
    if (candidates == 0 || may_be_several || !keeps_block(edits[i])) without_draft |= host::bit(i);
  }
  std::array<Ref, kMostPrefetched> blocks;
  const auto fetch = [&](std::span<const SlotPosition> positions) {
    for (std::size_t i = 0; i < positions.size(); ++i) blocks[i] = index.slot(positions[i]).load();
    for (const Ref block : std::span(blocks).first(positions.size()))
      prefetch_to_write(index.heap + block.offset());
  };
  prepared_ = edits.size();
  for (std::size_t i = 0; i < second_count; ++i) prefetch_to_write(&index.slot(seconds[i]));
  for (std::size_t i = 0; i < prepared_; ++i) prefetch_to_write(&index.slot(positions_[i]));
  fetch(std::span(seconds).first(second_count));
  fetch(std::span(positions_).first(prepared_));
  editor_->series().prefetch(std::span(blocks).first(prepared_), bytes_);
  host::for_each_bit(without_draft, [&](unsigned i) { bytes_[i] = 0; });

  Scout& scout = editor_->new_scout();
  for (std::size_t i = 0; i < edits.size(); ++i) {
    const RuleEdit& edit = edits[i];
    if (!edit.match && edit.operation != Operation::kErase) continue;
    if (edit.operation != Operation::kErase) scout.expect_link(*edit.match);
    if (edit.operation != Operation::kInsert && is_block(blocks[i]))
      scout.expect_erasure(index.rule(blocks[i])->key);
  }
}

void Replacer::allocate_from(std::size_t first) {
  for (Draft& draft : std::span(drafts_).first(allocated_ - first_drafted_)) {
    if (draft) draft = {};
  }
  first_drafted_ = first;
  allocated_ = std::min(first + kDraftsTogether, prepared_);
  const auto bytes = std::span(bytes_).subspan(first, allocated_ - first);
  editor_->series().allocate(bytes, editor_->structure(), drafts_);
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    if (drafts_[i]) clear_rest(drafts_[i], bytes[i]);
  }
}

// If the heap is short, the long way says so.
Draft* Replacer::find_and_allocate(std::uint32_t number, IndexEntry& entry) {
  const Edit edit{.operation = Operation::kReplace, .key = {number}, .target = Target::kNumber};
  const auto any = [](const StoredRule&) { return true; };  // between changes, all versions are visible
  if (find_target(editor_->index(), edit, any, entry) != Outcome::kDone) return nullptr;
  const auto bytes = static_cast<std::uint32_t>(table_.domain().block_bytes(entry.held));
  single_ = {};
  editor_->series().allocate({&bytes, 1}, editor_->structure(), {&single_, 1});
  if (!single_) return nullptr;
  clear_rest(single_, bytes);
  return &single_;
}

// prepare() has fetched this way to the rule, and not the first tuple's bucket, which locate() would try.
std::optional<IndexEntry> Replacer::entry_of(const RuleKey& key) const {
  const Index& index = editor_->index();
  std::optional<IndexEntry> found;
  const auto test = [&](const IndexEntry& entry) {
    if (index.rule(entry.held)->key == key) found = entry;
    return found.has_value();
  };
  index.numbers().any_for_key(key, at_positions(index, test));
  return found;
}

[[gnu::flatten]] const Rule* Replacer::find(const RuleKey& key) const {
  const std::optional<IndexEntry> entry = entry_of(key.canonical());
  return entry ? editor_->index().rule(entry->held) : nullptr;
}

[[gnu::flatten]] std::optional<Status> Replacer::insert_or_erase(const Edit& edit, const Terms& terms) {
  forget();
  const std::optional<Stamp> stamp = Stamp::of(terms);
  if (edit.replaces() || edit.details || !stamp || !ready_ || !editor_->continue_run(true, stamp->gate))
    return std::nullopt;
  if (edit.operation == Operation::kInsert) return editor_->insert(edit.result(0), edit.bytes, *stamp);
  const std::optional<IndexEntry> entry = entry_of(edit.key);
  return entry ? std::optional(editor_->erase(*entry, *stamp)) : std::nullopt;
}

std::optional<Result> Replacer::make(const Edit& edit, const Terms& terms) {
  forget();
  if (!is_running()) return std::nullopt;
  return editor_->change({&edit, 1}, terms);
}

void Replacer::forget() {
  if (allocated_ != 0) std::ranges::generate(drafts_, [] { return Draft{}; });
  prepared_ = next_ = allocated_ = first_drafted_ = 0;
}

}  // namespace gracetree::classifier
