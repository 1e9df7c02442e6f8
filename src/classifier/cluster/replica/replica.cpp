// Applies batches of changes to the live table.
#include "classifier/cluster/replica/replica.hpp"

#include <fmt/format.h>

#include <map>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/packer.hpp"
#include "classifier/index/placement.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;

static_assert(kMaxEditsInRecord <= kMaxEditsInChange);

thread_local std::map<std::uint64_t, ThreadWriter> thread_writers;

}  // namespace

TableReplica::TableReplica(const Domain& domain, ReplicaOptions options)
    : options_(std::move(options)), table_(TableAccess::create(domain)), shared_(SharedState::of(domain)) {
  give_up_legacy_regions(domain);  // Other members' writers count on that room.
  ThreadWriter first(table_);
  if (const Status status = first.writer.settle(); status != Status::ok) fail({Outcome::kRefused, status});
  if (shared_.largest_block != 0) return;
  // The table is new, or came from elsewhere. No section is needed, since nobody else edits it.
  std::uint32_t largest = kMinRuleBytes;
  table_.for_each([&](const Rule& rule, Ref) { largest = std::max(largest, table_.bytes_of(rule)); });
  shared_.largest_block = largest;
}

TableReplica::~TableReplica() { thread_writers.erase(id_); }

std::string_view TableReplica::application() const { return "classifier"; }

bool TableReplica::has_data() const { return table_.totals() != Totals{}; }

void TableReplica::begin_batch(std::span<const cluster::Record> records) {
  end_batch();
  std::unique_lock editing(edit_mutex_);
  end_edits();
  free_fillers(table_.domain(), shared_);
  sizes_.get();
  edits_.clear();
  numbers_.clear();
  next_record_ = fetched_ = 0;
  for (const cluster::Record& record : records) {
    Decoded& decoded = decoded_.emplace_back();
    decoded.position = record.position;
    decoded.first = edits_.size();
    decoded.is_change = !record.legacy && record.staged == nullptr &&
                        decode_change(record.update, decoded.conditions, edits_);
    decoded.count = edits_.size() - decoded.first;
  }
  for (const RuleEdit& edit : edits_) numbers_.push_back(edit.number);
  in_batch_ = &thread_writer();
  in_batch_->section.emplace(in_batch_->processor);
  editing_ = std::move(editing);
}

Verdict TableReplica::decide(const cluster::Record& record) {
  const bool alone = next_record_ >= decoded_.size() || decoded_[next_record_].position != record.position;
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
    if (const auto status = std::exchange(refusal_, std::nullopt)) give_back(record.position, *status);
    throw;
  }
}

void TableReplica::apply(const cluster::Record& record) { decide(record); }

void TableReplica::end_batch() {
  if (in_batch_ == nullptr) return;
  const std::unique_lock editing = std::move(editing_);
  decoded_.clear();
  replacer_.reset();
  std::exchange(in_batch_, nullptr)->section.reset();
  pass_on_edited();
  if (!refusal_) compiler_.notify();
}

void TableReplica::release(Position through) {
  end_edits();
  thread_writer().processor.open_gate(static_cast<std::uint64_t>(through));
}

ThreadWriter& TableReplica::thread_writer() { return thread_writers.try_emplace(id_, table_).first->second; }

bool TableReplica::has_taken_effect(const cluster::Record& record) const {
  return record.interrupted && Mark::unpack(table_.totals().mark).position == record.position;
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
  if (has_taken_effect(record)) return {0, table_.revision()};
  if (!decoded.is_change || decoded.conditions.table != kMainTable ||
      decoded.conditions.operation != TableOperation::kEdit)
    return rejected(Rejection::kMalformed, table_.revision());
  if (decoded.conditions.spare) sizes_.begin_counting();
  prefetch(decoded.first + decoded.count);
  const auto edits = std::span(edits_).subspan(decoded.first, decoded.count);
  const Terms terms = terms_at(record.position, record.gate());
  const auto announce = [&](const Rule& before, const Rule& after) {
    announce_edit(record.position, before, after);
  };
  if (edits.size() == 1 && !decoded.conditions.revision && Replacer::takes(edits.front())) {
    if (!replacer_) replacer_.emplace(table_, in_batch_->processor);
    if (const auto status = replacer_->replace(decoded.conditions, edits.front(), terms, announce)) {
      return conclude(record.position, *status, replacer_->revision());
    }
  }
  replacer_.reset();
  const Verdict verdict = judge_.judge(decoded.conditions, edits, sizes_.get());
  if (!verdict.took_effect() || edits.empty()) return verdict;
  for (const Edit& edit : judge_.edits()) raise_largest_block(edit.bytes);
  for (const auto& [before, after] : judge_.steps()) announce(before, after);
  sizes_.propose(judge_.sizes(), verdict.value + 1);
  const Result result = in_batch_->writer.apply(judge_.edits(), terms);
  if (result) sizes_.commit();
  if (!result && result.outcome != Outcome::kRefused) fail(result);
  return conclude(record.position, result.status, result.revision);
}

void TableReplica::prefetch(std::size_t through) {
  while (fetched_ < through) {
    const std::size_t count = std::min(Writer::kEditsPrefetched, numbers_.size() - fetched_);
    in_batch_->writer.prefetch(std::span(numbers_).subspan(fetched_, count));
    const Index index = table_.index();
    std::array<const Bucket*, Writer::kEditsPrefetched> homes;
    std::size_t found = 0;
    for (const RuleEdit& edit : std::span(edits_).subspan(fetched_, index ? count : 0)) {
      if (const auto home = edit.match ? likely_home(index, *edit.match) : std::nullopt)
        homes[found++] = &index.buckets[home->bucket];
    }
    for (const Bucket* home : std::span(homes).first(found)) prefetch_to_write(home);
    fetched_ += count;
  }
}

void TableReplica::announce_edit(Position position, const Rule& before, const Rule& after) {
  EditedNumbers& edited = shared_.edited;
  const std::uint64_t count = edited.begun.load(std::memory_order_relaxed);
  edited.numbers[count % EditedNumbers::kSize].store(std::max(before.key.number, after.key.number),
                                                     std::memory_order_release);
  shared_.edited_matches.note(count, before, after);
  edited.begun.store(count + 1, std::memory_order_release);
  if (before.key.number != 0) edited_matches_.push_back(before.key.match);
  if (after.key.number != 0 && after.key != before.key) edited_matches_.push_back(after.key.match);
  if (options_.before_edit) options_.before_edit(position, before, after);
}

void TableReplica::end_edits() {
  shared_.edited.ended.store(shared_.edited.begun.load(std::memory_order_relaxed), std::memory_order_release);
}

Verdict TableReplica::conclude(Position position, Status status, std::uint64_t revision) {
  end_edits();
  if (status != Status::ok) fail(result_of(status));
  if (options_.after_change) options_.after_change(position, revision);
  return {0, revision};
}

void TableReplica::pass_on_edited() {
  if (edited_matches_.empty()) return;
  if (const auto stage = current_stage()) stage->table.note_edited(edited_matches_);
  edited_matches_.clear();
}

Verdict TableReplica::decide_legacy(const cluster::Record& record) {
  replacer_.reset();
  if (!record.update.starts_with(static_cast<char>(kLegacyFormat))) {
    throw Error(fmt::format("record {} is no change of rules, so this log is another program's",
                            static_cast<std::uint64_t>(record.position)));
  }
  sizes_.set(std::nullopt);
  const Result result =
      replacing_table([&] { return apply_legacy_record(record, table_, in_batch_->writer); });
  if (!result) fail(result);
  abandon_stage();  // It has not been told what this record changed.
  return {0, table_.revision()};
}

void TableReplica::fail(const Result& result) {
  abandon_stage();
  if (in_batch_ != nullptr) refusal_ = result.status;
  throw Error(fmt::format("this member cannot change its rules: {}", describe(result)));
}

std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options) {
  return std::make_unique<TableReplica>(domain, std::move(options));
}

std::optional<TableStatus> table_status(const Domain& domain, const cluster::Config& config) {
  const auto table = Table::open(domain);
  if (!table) return std::nullopt;
  const Totals totals = table->totals();
  const SharedState* const shared = SharedState::find(domain);
  return TableStatus{totals.revision, totals.rules,
                     shared != nullptr ? shared->footprint(totals) : BlockSizes::of(totals).footprint(),
                     room_for(domain, config).room};
}

}  // namespace gracetree::classifier
