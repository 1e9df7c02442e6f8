// Applies batches of changes to the live table.
#include "classifier/cluster/replica/replica.hpp"

#include <fmt/format.h>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/mark.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;

static_assert(kMaxEditsInRecord <= kMaxEditsInChange);

}  // namespace

TableReplica::TableReplica(Domain domain, std::unique_ptr<RuleStore> store, SharedState& shared,
                           ReplicaOptions options)
    : domain_(std::move(domain)), options_(std::move(options)), store_(std::move(store)), shared_(shared) {}

std::string_view TableReplica::application() const { return "classifier"; }

bool TableReplica::has_data() const { return store_->totals() != Totals{}; }

void TableReplica::begin_batch(std::span<const cluster::Record> records) {
  end_batch();
  sizes_.get();
  edits_.clear();
  decoded_.clear();
  next_record_ = fetched_ = 0;
  for (const cluster::Record& record : records) {
    Decoded& decoded = decoded_.emplace_back();
    decoded.position = record.position;
    decoded.first = edits_.size();
    decoded.is_change = !record.legacy && record.staged == nullptr &&
                        decode_change(record.update, decoded.conditions, edits_);
    decoded.count = edits_.size() - decoded.first;
  }
  store_->begin_batch();
  in_batch_ = true;
}

Verdict TableReplica::decide(const cluster::Record& record) {
  const bool alone =
      !in_batch_ || next_record_ >= decoded_.size() || decoded_[next_record_].position != record.position;
  if (alone) begin_batch({&record, 1});
  try {
    const Decoded& decoded = decoded_[next_record_++];
    const Verdict verdict = record.staged != nullptr ? decide_switch(record)
                            : record.legacy          ? decide_legacy(record)
                                                     : decide_change(record, decoded);
    if (alone) end_batch();
    return verdict;
  } catch (...) {
    end_batch();
    store_->give_back(record.position);
    throw;
  }
}

void TableReplica::apply(const cluster::Record& record) { decide(record); }

void TableReplica::end_batch() {
  if (std::exchange(in_batch_, false)) store_->end_batch();
}

void TableReplica::release(Position through) { store_->release(through); }

bool TableReplica::has_taken_effect(const cluster::Record& record) const {
  return record.interrupted && Mark::unpack(store_->totals().mark).position == record.position;
}

void TableReplica::raise_largest_block(std::uint32_t bytes) {
  if (bytes > shared_.largest_block.load(std::memory_order_relaxed)) shared_.largest_block = bytes;
}

Terms TableReplica::terms_at(Position position, Position gate) {
  return {
      .disposal = {.note = {static_cast<std::uint64_t>(position)}, .gate = static_cast<std::uint64_t>(gate)},
      .mark = Mark{gate}.pack()};
}

Verdict TableReplica::decide_change(const cluster::Record& record, const Decoded& decoded) {
  if (has_taken_effect(record)) return {0, store_->totals().revision};
  if (!decoded.is_change || decoded.conditions.table != kMainTable ||
      decoded.conditions.operation != TableOperation::kEdit)
    return rejected(Rejection::kMalformed, store_->totals().revision);
  if (decoded.conditions.spare) sizes_.begin_counting();
  prefetch(decoded.first + decoded.count);
  const auto edits = std::span(edits_).subspan(decoded.first, decoded.count);
  const Terms terms = terms_at(record.position, record.gate());
  if (edits.size() == 1 && !decoded.conditions.revision) {
    if (const auto revision = store_->replace(decoded.conditions, edits.front(), record.position, terms))
      return conclude(record.position, *revision);
  }
  const Verdict verdict = judge_.judge(decoded.conditions, edits, sizes_.get());
  if (!verdict.took_effect() || edits.empty()) return verdict;
  const JudgedChange change = judge_.change();
  for (const Edit& edit : change.edits) raise_largest_block(edit.bytes);
  if (options_.before_edit) {
    for (const Step& step : change.steps) options_.before_edit(record.position, step.before, step.after.rule);
  }
  sizes_.propose(judge_.sizes(), verdict.value + 1);
  store_->apply(change, terms);
  sizes_.commit();
  return conclude(record.position, verdict.value + 1);
}

void TableReplica::prefetch(std::size_t through) {
  while (fetched_ < through) {
    const std::size_t count = std::min(Writer::kEditsPrefetched, edits_.size() - fetched_);
    store_->prefetch(std::span(edits_).subspan(fetched_, count));
    fetched_ += count;
  }
}

Verdict TableReplica::conclude(Position position, std::uint64_t revision) const {
  if (options_.after_change) options_.after_change(position, revision);
  return {0, revision};
}

Verdict TableReplica::decide_legacy(const cluster::Record& record) {
  if (!record.update.starts_with(static_cast<char>(kLegacyFormat))) {
    throw Error(fmt::format("record {} is no change of rules, so this log is another program's",
                            static_cast<std::uint64_t>(record.position)));
  }
  sizes_.set(std::nullopt);
  apply_legacy_record(record, domain_, *store_);
  return {0, store_->totals().revision};
}

}  // namespace gracetree::classifier
