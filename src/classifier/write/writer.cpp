#include "classifier/write/writer.hpp"

#include "classifier/details/details.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/index/placement.hpp"
#include "classifier/table/view.hpp"
#include "classifier/write/editor.hpp"
#include "classifier/write/writer_lock.hpp"
#include "gracetree/classifier/builder.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

// For a writer that cannot be passed. A wait in a section delays every free, and must end well before it
// would be reported as a stall.
constexpr std::chrono::nanoseconds kPatience = 10s;
constexpr std::chrono::nanoseconds kPatienceInSection = 200ms;
constexpr std::chrono::nanoseconds kPatienceAgain = 50ms;

// A replacement that has found its lane busy or closed this often queues for the lock.
constexpr unsigned kMostTriesOfLanes = kLanesInTable;

// What a writer gets ready to retire before it takes the lock.
constexpr std::size_t kUsualRuleBytes = 256;

// A firm writer is a replica's.
bool can_honour(Grip grip, std::span<const Edit> edits) {
  return grip == Grip::kFirm ||
         std::ranges::none_of(edits, [](const Edit& edit) { return needs_cluster(edit.details.get()); });
}

// For a change that no Editor has judged.
Result refusal(const Table& table, Status status) {
  Result result = result_of(status);
  result.revision = table.revision();
  return result;
}

bool suits_a_rule(const Change& how) {
  return how.also_publish.empty() && how.also_retire.empty() && !how.moved;
}

// A compiled form gives way to rules. True if it has been freed, so that the change may fit now. A sole
// writer's owner sees to that itself.
bool made_room(const Result& result, const Table& table, Processor& processor, Grip grip) {
  return result.status == Status::heap_full && grip != Grip::kFirm && compiled_form_bytes(table) != 0 &&
         free_compiled_form(table, processor, kPatienceInSection);
}

}  // namespace

std::string_view describe(const Result& result) {
  switch (result.outcome) {
    case Outcome::kDone:
      return "done";
    case Outcome::kExists:
      return "the table already has this rule";
    case Outcome::kAbsent:
      return "the table has no such rule";
    case Outcome::kTableFull:
      return "the table is full";
    case Outcome::kAmbiguous:
      return "several rules have this number";
    case Outcome::kOtherRevision:
      return "the table is at another revision";
    case Outcome::kRefused:
      break;
  }
  return result.status == Status::timed_out ? "another writer is paused in a change"
                                            : to_string(result.status);
}

// What is left after this is retired by the next change of any writer.
Writer::Writer(const Table& table, Processor& processor, Company /*company*/)
    : table_(table), processor_(processor) {
  if (TableAccess::is_replica(table))
    throw Error("the table of domain " + std::string(table.domain().name()) +
                " is a cluster's; change it with a RuleClient");
}

Writer::~Writer() {
  for (int tries = 0;
       unsettled_ && tries < 1000 && settle() == Status::over_limit && !processor_.in_section(); ++tries) {
    processor_.collect();
    host::nap(1ms);
  }
}

template <typename Work>
Result Writer::in_turn(bool in_section, bool firm, bool lanes_will_do, Work work) {
  if (table_.domain().inherited()) return refusal(table_, Status::invalid);
  const auto patience = !in_section ? kPatience : timed_out_ ? kPatienceAgain : kPatienceInSection;
  if (!firm && grip_ == Grip::kLoose) processor_.prepare_to_retire(kUsualRuleBytes);
  const WriterLock lock(table_, processor_, firm ? Grip::kFirm : grip_, patience, turns_lost_,
                        lanes_will_do ? Need::kLockOrOpenLanes : Need::kLock);
  Result result = result_of(Status::conflict);
  if (lock) {
    const Guard guard(processor_);
    Editor editor(table_, lock, processor_);
    const Status status = editor.settle(std::min(patience, kPatienceInSection));
    result = status == Status::ok ? work(editor) : refusal(table_, status);
    turns_lost_ = lock.kept() ? 0 : turns_lost_ + 1;
    unsettled_ = lock.workspace().journal.kind.load(std::memory_order_relaxed) != Journal::Kind::kNone;
  } else if (!lock.found_lanes_open()) {
    result = refusal(table_, Status::timed_out);
  }
  timed_out_ = result.status == Status::timed_out;
  return result;
}

template <typename Work>
Result Writer::until_decided(bool in_section, Work work) {
  for (;;) {
    const Result result = in_turn(in_section, false, false, work);
    if (result.status != Status::conflict && !made_room(result, table_, processor_, grip_)) return result;
  }
}

// A writer that is made for a few changes would end its compiler's work before that was done.
void Writer::keep_compiled() {
  constexpr std::uint64_t kMostRulesOfSmallTable = UINT16_MAX;
  constexpr unsigned kFewChanges = 8;
  if (grip_ == Grip::kFirm || !TableAccess::header(table_).tail().wants_compiling) return;
  if (!compiler_ && ++changes_uncompiled_ % kFewChanges == 0 &&
      table_.totals().rules > kMostRulesOfSmallTable)
    compiler_.emplace(table_);
  if (compiler_) compiler_->notify();
}

Status Writer::settle() {
  return until_decided(processor_.in_section(), [](Editor&) { return Result{}; }).status;
}

Result Writer::apply(std::span<const Edit> edits, const Terms& terms) {
  if (!can_honour(grip_, edits)) return refusal(table_, Status::invalid);
  const Result result =
      until_decided(processor_.in_section(), [&](Editor& editor) { return editor.change(edits, terms); });
  if (result) keep_compiled();
  return result;
}

Result Writer::apply(const Edit& edit, const Change& how) {
  if (!suits_a_rule(how) || !can_honour(grip_, {&edit, 1}) || table_.domain().inherited())
    return result_of(Status::invalid);
  bool by_lane = grip_ == Grip::kLoose && edit.replaces() && !edit.may_change_match();
  for (unsigned tries = 1;; ++tries) {
    if (by_lane) {
      const Guard guard(processor_);
      Replacement replacement = prepare(edit);
      if (!replacement.plan()) return replacement.plan();
      const std::optional<Status> status = commit_beside_others(replacement, how);
      if (status == Status::conflict) continue;
      if (status) return status == Status::ok ? replacement.plan() : result_of(*status);
      by_lane = replacement.slot_ != nullptr && tries < kMostTriesOfLanes;
    }
    const Result result = in_turn(processor_.in_section(), how.keep_old, by_lane, [&](Editor& editor) {
      return editor.change({&edit, 1}, {how.disposal}, how.keep_old);
    });
    if (result && !how.keep_old) keep_compiled();
    if (result.status != Status::conflict && !made_room(result, table_, processor_, grip_)) return result;
  }
}

Result Writer::switch_to(TableBuilder& builder, const Terms& terms) {
  if (table_.domain().inherited()) return refusal(table_, Status::invalid);
  const Totals contents = builder.finish();
  if (grip_ != Grip::kFirm && builder.needs_cluster()) return refusal(table_, Status::invalid);
  const bool in_section = processor_.in_section();
  Result result;
  // One thread holds the lock and makes the swap, so that no swap follows a dead holder's release.
  TableAccess::with_root(builder, table_, [&](Processor& processor, Draft& root) {
    Writer writer(table_, processor, grip_);
    result = !root ? refusal(table_, Status::invalid) : writer.until_decided(in_section, [&](Editor& editor) {
      return editor.switch_to(root, contents, terms);
    });
  });
  return result;
}

Replacement Writer::prepare(const Edit& edit) {
  Replacement replacement;
  Result& plan = replacement.plan_;
  if (!edit.valid() || !edit.replaces() || !can_honour(grip_, {&edit, 1}) || table_.domain().inherited()) {
    plan = result_of(Status::invalid);
    return replacement;
  }
  const TableHeader& header = TableAccess::header(table_);
  std::byte* const heap = table_.domain().base();
  if (lane_) {  // Other writers read the lane, in count_arrival().
    prefetch_to_write(&header.lanes[*lane_]);
    prefetch_to_write(&TableAccess::locks(table_).lanes[*lane_]);
  }
  for (IndexEntry entry;; entry = {}) {
    View view(header, heap);
    const Index& index = view.index();
    // The rule, the heap's record of it and the right to write its slot are three misses that can overlap.
    const auto fetch = [&](const IndexEntry& candidate) {
      __builtin_prefetch(index.rule(candidate.held));
      processor_.prefetch(candidate.held);
      prefetch_to_write(&index.slot(candidate.position));
    };
    plan.outcome = find_target(
        index, edit, [&](const StoredRule& version) { return view.sees(version); }, entry, fetch);
    // A rule that was found is checked again by commit().
    bool missed = false;
    if (!plan && (!view.complete([&](const StoredRule& version) {
          missed |= version.rule.key.number == edit.key.number;
        }) || missed))
      continue;
    if (!plan) return replacement;
    plan.before = *index.rule(entry.held);
    plan.after = next_version(edit, plan.before);
    plan.old_block = entry.held;
    const Details details =
        merged(index.stored(entry.held).details(), plan.after.key.match, edit.details.get());
    const std::uint32_t bytes = replacement.bytes_ = block_bytes(edit.bytes, details.get());
    replacement.details_ = edit.details;
    if (plan.after.key != plan.before.key || grip_ == Grip::kFirm ||
        header.wants_staging(view.phase().epoch()))
      return replacement;
    Draft& draft = replacement.draft_ = processor_.allocate(bytes, header.root_in(heap)->structure);
    if (!draft)
      return replacement;  // the editor will give the reason, unless the table was switched meanwhile
    StoredRule::write(draft.data(), bytes, plan.after, Lifetime::in_place(view.phase().epoch()),
                      details.get());
    draft.set_tag(entry.held.tag());
    replacement.phase_ = view.phase().bits();
    replacement.position_ = static_cast<std::uint32_t>(entry.position);
    replacement.slot_ = &index.slot(entry.position);
    return replacement;
  }
}

Edit Replacement::edit() const {
  const bool moves = plan_.after.key != plan_.before.key;
  return {Operation::kReplace,
          plan_.after.key,
          plan_.after.action,
          bytes_,
          plan_.after.version,
          moves ? Target::kNumberWithNewMatch : Target::kKey,
          details_};
}

// Nothing if the match changes, the lane is in use, or the lock has been taken since the replacement was
// prepared.
std::optional<Status> Writer::commit_beside_others(Replacement& replacement, const Change& how) {
  if (replacement.slot_ == nullptr || Phase{replacement.phase_}.mixed()) return std::nullopt;
  TableHeader& header = TableAccess::header(table_);
  if (!how.keep_old) processor_.prepare_to_retire(replacement.bytes_);
  if (!lane_) lane_ = kWorkspaces + header.lanes_taken++ % StoredRule::kMostMakers;
  const Held held(TableAccess::locks(table_).lanes[*lane_], processor_);
  Lane& lane = header.lanes[*lane_];
  const Phase phase{replacement.phase_};
  // What a killed writer has announced stays for the next lock holder.
  if (!held || (lane.block.load() != 0 && lane.epoch.load() >= phase.epoch())) {
    lane_.reset();
    return std::nullopt;
  }
  const Domain& domain = table_.domain();
  const Ref old = replacement.plan_.old_block;
  count_arrival(header, domain.base(), old);
  replacement.draft_.as<StoredRule>()->set_maker(*lane_ - kWorkspaces + 1);
  const std::uint64_t count = prepare_count(
      lane, replacement.draft_.ref(), Domain::rounded_bytes(replacement.bytes_) - domain.block_bytes(old));
  announce(lane, {SlotPosition{replacement.position_}, old}, phase.epoch(), how);
  std::optional<Status> status;
  // The flags come first. A lock holder that began too early to see the lane has then either left them set,
  // or has ended and left its change in the phase.
  if (phase.workspace() == phase.source() && header.workspace_at(phase.workspace()).closed.load() == 0 &&
      header.load_phase() == phase) {
    domain.get<StoredRule>(old)->doom();
    status = processor_.replace(*replacement.slot_, old, replacement.draft_, how);
    if (status == Status::ok) lane.changes.store(count, std::memory_order_release);
  }
  lane.block.store(0, std::memory_order_release);
  if (how.keep_old && status == Status::ok) domain.set_apart(old);
  return status;
}

Status Writer::commit(Replacement& replacement, const Change& how) {
  const Result& plan = replacement.plan_;
  if (!plan || !plan.old_block || !suits_a_rule(how) || table_.domain().inherited()) return Status::invalid;
  for (unsigned tries = 1;; ++tries) {
    if (const std::optional<Status> status = commit_beside_others(replacement, how)) return *status;
    const Edit edit = replacement.edit();
    const bool by_lane = replacement.slot_ != nullptr && tries < kMostTriesOfLanes;
    const Result result = in_turn(true, how.keep_old, by_lane, [&](Editor& editor) {
      return editor.change({&edit, 1}, {how.disposal}, how.keep_old, plan.old_block);
    });
    if (result.status != Status::conflict)
      return result || result.outcome == Outcome::kRefused ? result.status : Status::conflict;
    Replacement again = prepare(edit);
    if (!again.plan() || again.plan().old_block.offset() != plan.old_block.offset()) return Status::conflict;
    replacement = std::move(again);
  }
}

// Prefetches have loops of their own for the reason that batch.cpp gives.
std::span<Ref> prefetch_edits(const Index& index, Processor& processor, std::span<const Edit> edits,
                              std::span<Ref, kMostPrefetched> blocks) {
  std::array<std::uint32_t, kMostPrefetched> numbers;
  std::array<const Bucket*, kMostPrefetched> homes;
  std::size_t adding = 0;
  for (std::size_t i = 0; i < edits.size(); ++i) {
    const Edit& edit = edits[i];
    numbers[i] = edit.key.number;
    if (edit.operation == Operation::kErase || edit.target == Target::kNumber || !edit.key.match.valid())
      continue;
    if (const auto home = likely_home(index, edit.key.match)) homes[adding++] = &index.buckets[home->bucket];
  }
  for (const Bucket* home : std::span(homes).first(adding)) prefetch_to_write(home);
  const std::span<Ref> found = prefetch_numbered(index, std::span(numbers).first(edits.size()), blocks);
  for (const Ref block : found) processor.prefetch(block);
  return found;
}

void Writer::prefetch(std::span<const Edit> edits) const {
  static_assert(kEditsPrefetched == kMostPrefetched);
  std::array<Ref, kMostPrefetched> blocks;
  const Index index = table_.index();
  for (std::size_t first = 0; index && first < edits.size(); first += kMostPrefetched)
    prefetch_edits(index, processor_, edits.subspan(first, std::min(kMostPrefetched, edits.size() - first)),
                   blocks);
}

void Writer::prefetch(std::span<const std::uint32_t> numbers) const {
  std::array<Ref, kMostPrefetched> blocks;
  const Index index = table_.index();
  for (std::size_t first = 0; index && first < numbers.size(); first += kMostPrefetched) {
    const auto some = numbers.subspan(first, std::min(kMostPrefetched, numbers.size() - first));
    for (const Ref block : prefetch_numbered(index, some, blocks)) processor_.prefetch(block);
  }
}

}  // namespace gracetree::classifier
