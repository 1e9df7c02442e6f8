// Each change has one swap at which it takes effect. The journal says which before it is made, so a successor
// can tell whether it was, and then finishes the change or undoes it; see recovery.cpp.
//  - One replacement in place, or a switch to another table, takes effect in its slot. The first needs a firm
//  lock.
//  - A staged change takes effect in the phase. Each block is entered in the journal before it is linked or
//  marked.
// The totals have two copies. A change writes the spare one beforehand, and turns to it afterwards.
#include "classifier/write/editor.hpp"

#include "classifier/forest/compiler.hpp"
#include "classifier/forest/follower.hpp"
#include "classifier/index/placement.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// Throughout, release keeps the journal and the table in program order, for a successor.
constexpr auto kRelease = std::memory_order_release;

// An empty batch checks its disposal, and does nothing else.
bool has_known_kind(Processor& processor, const Disposal& disposal) {
  return disposal.kind == Kind::heap || processor.replace(std::span<Swap>{}, disposal).status == Status::ok;
}

bool brings_match(const Edit& edit) {
  return (edit.operation == Operation::kInsert || edit.may_change_match()) && edit.key.match.valid();
}

}  // namespace

// False if the table is at another revision than the terms ask for.
bool Editor::open(const Terms& terms) {
  protocol::ensure(is_settled(), "a table's change begins with an empty journal");
  before_ = after_ = table_.totals();
  after_.revision = terms.revision.value_or(before_.revision + 1);
  after_.mark = terms.mark.value_or(before_.mark);
  how_.disposal = terms.disposal;
  return terms.if_revision.value_or(before_.revision) == before_.revision;
}

void Editor::write_totals() {
  const std::uint64_t in_use = workspace_.totals_in_use.load(kRelaxed);
  const StoredTotals& old = workspace_.totals[in_use % 2];
  StoredTotals& next = workspace_.totals[(in_use + 1) % 2];
  // The differences leave the lanes' counts out. Release: pairs with the loads in Table::totals().
  next.revision.store(old.revision.load(kRelaxed) + after_.revision - before_.revision, kRelease);
  next.bytes.store(old.bytes.load(kRelaxed) + after_.bytes - before_.bytes, kRelease);
  next.rules.store(after_.rules, kRelease);
  next.mark.store(after_.mark, kRelease);
  journal_.totals.store(in_use + 1, kRelease);
}

Result Editor::change(std::span<const Edit> edits, const Terms& terms, bool keep_old, Ref expected) {
  scout_.finish();
  const bool is_lone = edits.size() == 1 && !in_run_ && index_;
  if (is_lone) prefetch_number(edits.front());
  Result result;
  how_.keep_old = keep_old;
  const bool firm = lock_.has(Workspace::kFirm);
  if (!open(terms)) {
    result.outcome = Outcome::kOtherRevision;
  } else if (edits.size() > (firm ? kMaxEditsOfSoleWriter : kMaxEditsInChange) ||
             !has_known_kind(processor_, terms.disposal)) {
    result = result_of(Status::invalid);
  } else if (!edits.empty()) {
    // A table whose index cannot grow still lets its rules go.
    const Status room = rebuilder_.before_change(before_.rules, edits.size(), !keep_old, terms.disposal.gate);
    const auto adds = [](const Edit& edit) { return edit.operation != Operation::kErase; };
    if (room != Status::ok && std::ranges::any_of(edits, adds)) result = result_of(room);
  }
  index_ = header_.index_in(table_.domain().base());
  epoch_ = header_.load_phase().epoch();
  if (is_lone && index_) prefetch_slots(edits.front());
  if (edits.size() > 1 && header_.wants_staging(epoch_)) postponed_.emplace();
  for (std::uint32_t i = 0; result && i < edits.size(); ++i) {
    if (index_ && edits.size() > 1 && i % kMostPrefetched == 0)
      prefetch_together(edits.subspan(i, std::min(kMostPrefetched, edits.size() - i)));
    result = make(edits[i], firm && edits.size() == 1 && !header_.wants_staging(epoch_), expected);
    result.edit = i;
  }
  if (postponed_) result = mark_postponed(result);
  if (result && edits.empty() && firm) {
    write_totals();
    workspace_.totals_in_use.store(journal_.totals, kRelease);
  } else if (result && edits.empty() && !begin()) {
    return result_of(Status::conflict);
  }
  if (journal_.kind.load(kRelaxed) == Journal::Kind::kStaged) {
    if (!conclude(static_cast<bool>(result))) return result_of(Status::conflict);
  } else if (!lock_.kept() && !firm) {
    return result_of(Status::conflict);  // the reason for the refusal may have been a successor's change
  }
  if (result && keep_old) table_.domain().set_apart(result.old_block);
  result.revision = result ? after_.revision : before_.revision;
  return result;
}

Scout& Editor::new_scout() {
  scout_.start(Follower(table_, processor_).first_seen());
  return scout_;
}

// The erasures come after the whole change, and are left to prefetch_unlinks().
void Editor::prefetch_together(std::span<const Edit> edits) {
  new_scout();
  for (const Edit& edit : edits) {
    if (brings_match(edit)) scout_.expect_link(edit.key.match);
  }
  std::array<Ref, kMostPrefetched> blocks;
  const std::span<const Ref> found = prefetch_edits(index_, processor_, edits, blocks);
  const auto keeps_match = [](const Edit& edit) { return edit.replaces() && !brings_match(edit); };
  if (std::ranges::any_of(edits, keeps_match)) {
    for (const Ref block : found) {
      if (is_block(block)) scout_.expect_link(index_.rule(block)->key.match);
    }
  }
  scout_.finish();
}

// A lone edit waits in turn for its number's bucket, its slot and its rule. The change is opened during the
// first wait, and the new match's bucket is found during the second.
void Editor::prefetch_number(const Edit& edit) {
  prefetch_to_write(&index_.numbers().home(edit.key.number));
  new_scout();
  if (brings_match(edit)) scout_.expect_link(edit.key.match);
}

void Editor::prefetch_slots(const Edit& edit) {
  if (const auto position = index_.numbers().guess(edit.key.number))
    prefetch_to_write(&index_.slot(*position));
  if (!brings_match(edit)) return;
  if (const auto home = likely_home(index_, edit.key.match)) prefetch_to_write(&index_.buckets[home->bucket]);
  scout_.step();
}

// Commits the staged change, or undoes it. False if the lock is lost.
bool Editor::conclude(bool commit) {
  if (commit) write_totals();
  if (commit ? !lock_.set_phase(journal_.epoch.load(), true) : !abandon()) return false;
  workspace_.totals_in_use.store(journal_.totals, kRelease);
  // This processor's frees may wait behind a gate that opens only once the change is made. So the blocks of a
  // try that failed are left to the next settle(), which another processor can call.
  if (commit || how_.disposal.gate == 0) unlink_dead();
  Follower(table_, processor_).after_change(after_);
  return true;
}

// Every lookup reads the phase. So a run leaves it mixed from change to change, and writes it once for each.
Editor::~Editor() {
  if (in_run_ && journal_.kind.load(kRelaxed) == Journal::Kind::kNone)
    lock_.set_phase(header_.load_phase().epoch(), false);
}

bool Editor::begin_run() {
  protocol::ensure(lock_.has(Workspace::kFirm), "a run of changes has a lock that cannot be taken");
  if (settle({}) != Status::ok) return false;
  in_run_ = true;
  after_ = table_.totals();
  epoch_ = header_.load_phase().epoch();
  return static_cast<bool>(index_);
}

bool Editor::prepare_index(std::uint64_t gate) {
  if (rebuilder_.before_change(after_.rules, 1, true, gate) != Status::ok) return false;
  index_ = header_.index_in(index_.heap);
  epoch_ = header_.load_phase().epoch();
  return true;
}

void Editor::open_in_run(const Stamp& stamp) {
  before_.revision = after_.revision++;
  before_.bytes = after_.bytes;
  after_.mark = stamp.mark;
  how_.disposal = {.note = {stamp.note}, .gate = stamp.gate};
}

[[gnu::flatten]] Status Editor::insert(const Rule& rule, std::uint32_t bytes, const Stamp& stamp) {
  scout_.finish();
  open_in_run(stamp);
  after_.bytes += Domain::rounded_bytes(bytes);
  ++after_.rules;
  return conclude_in_run(link(rule, bytes, nullptr));
}

[[gnu::flatten]] Status Editor::erase(const IndexEntry& entry, const Stamp& stamp) {
  scout_.finish();
  open_in_run(stamp);
  after_.bytes -= table_.domain().block_bytes(entry.held);
  --after_.rules;
  return conclude_in_run(mark_dead(entry));
}

// `staged` is how the staging went.
Status Editor::conclude_in_run(Status staged) {
  return !is_settled() && conclude(staged == Status::ok) ? staged : Status::conflict;
}

[[gnu::flatten]] Status Editor::replace(const IndexEntry& entry, Draft& draft, const Stamp& stamp) {
  open_in_run(stamp);
  StoredRule& next = *draft.as<StoredRule>();
  const bool same_match =
      std::memcmp(&next.rule.key.match, &index_.rule(entry.held)->key.match, sizeof(Match)) == 0;
  if (!same_match || staging_) return replace_staged(entry, draft, same_match);
  next.renew(Lifetime::in_place(epoch_), true);
  return put_in_place(entry, draft);
}

[[gnu::noinline]] Status Editor::replace_staged(const IndexEntry& entry, Draft& draft, bool same_match) {
  StoredRule& next = *draft.as<StoredRule>();
  scout_.finish();
  next.renew(Lifetime::from(epoch_ + 1), same_match);
  if (!begin()) return Status::conflict;
  Status status = link(draft);
  if (status == Status::ok) status = mark_dead(entry);
  return conclude_in_run(status);
}

// Stages the edit, or makes it in place if it may and the edit keeps its rule's match.
Result Editor::make(const Edit& edit, bool may_swap, Ref expected) {
  if (!edit.valid()) return result_of(Status::invalid);
  IndexEntry entry;
  const auto in_next_epoch = [this](const StoredRule& version) {
    return version.lifetime().includes(epoch_ + 1) && !(postponed_ && postponed_->contains(&version));
  };
  const auto fetch = [this](const IndexEntry& candidate) {
    prefetch_to_write(index_.rule(candidate.held));
    processor_.prefetch(candidate.held);
    scout_.step();
  };
  const Outcome found = find_target(index_, edit, in_next_epoch, entry, fetch);
  if (expected && entry.held.offset() != expected.offset()) return result_of(Status::conflict);
  Result result;
  if (edit.operation == Operation::kInsert) {
    if (found == Outcome::kDone) return {.outcome = Outcome::kExists};
    if (after_.rules >= Table::kMaxCapacity) return {.outcome = Outcome::kTableFull};
  } else {
    if (found != Outcome::kDone) return {.outcome = found};
    result.before = *index_.rule(entry.held);
    result.old_block = entry.held;
    if (!may_swap || !edit.replaces() || edit.may_change_match()) {
      scout_.step();
      scout_.expect_erasure(result.before.key);
    }
    const std::size_t old_bytes = table_.domain().block_bytes(entry.held);
    // A version that could never be retired would hold up every later change.
    if (old_bytes > TableAccess::retired_limit(table_) && how_.disposal.gate == 0 && !how_.keep_old)
      return result_of(Status::over_limit);
    after_.bytes -= old_bytes;
    --after_.rules;
  }
  Details details;
  std::uint32_t bytes = 0;
  if (edit.operation != Operation::kErase) {
    result.after = next_version(edit, result.before);
    details = merged(entry.held ? index_.stored(entry.held).details() : nullptr, result.after.key.match,
                     edit.details.get());
    bytes = block_bytes(edit.bytes, details.get());
    after_.bytes += Domain::rounded_bytes(bytes);
    ++after_.rules;
  }
  const bool same_key = result.after.key == result.before.key;
  Status status = Status::ok;
  if (may_swap && same_key) {
    status = replace_in_place(entry, result.after, bytes, details.get());
  } else {
    if (edit.operation != Operation::kErase) status = link(result.after, bytes, details.get());
    scout_.step();
    if (status == Status::ok && entry.held) status = end_version(entry);
  }
  return status == Status::ok ? result : result_of(status);
}

Status Editor::replace_in_place(const IndexEntry& entry, const Rule& rule, std::uint32_t bytes,
                                const PackedDetails* details) {
  Draft draft = processor_.allocate(bytes, structure());
  if (!draft) return draft.status();
  StoredRule::write(draft.data(), bytes, rule, Lifetime::in_place(epoch_), details);
  return put_in_place(entry, draft);
}

Status Editor::put_in_place(const IndexEntry& entry, Draft& draft) {
  draft.set_tag(entry.held.tag());
  const Ref next = draft.ref();
  index_.stored(entry.held).doom();
  const Status status = swap(index_.slot(entry.position), entry.held, draft);
  if (status == Status::ok) rebuilder_.mirror(entry.position, entry.held, next);
  return status;
}

Status Editor::link(const Rule& rule, std::uint32_t bytes, const PackedDetails* details) {
  if (!begin()) return Status::conflict;
  Draft draft = processor_.allocate(bytes, structure());
  if (!draft) return draft.status();
  StoredRule::write(draft.data(), bytes, rule, Lifetime::from(epoch_ + 1), details);
  return link(draft);
}

Status Editor::link(Draft& draft) {
  const Vacancy vacancy = reserve_slot(index_, draft.as<StoredRule>()->rule.key);
  draft.set_tag(static_cast<std::uint16_t>(vacancy.fingerprint));
  const Ref block = draft.ref();
  if (!touch(vacancy.position, block)) return Status::conflict;
  Slot& slot = index_.slot(vacancy.position);
  const Status status =
      in_series(how_) ? series_.replace(slot, {}, draft, how_.disposal) : processor_.replace(slot, {}, draft);
  if (status != Status::ok) return status;
  rebuilder_.mirror(vacancy.position, {}, block);
  scout_.step();
  Follower(table_, processor_).linked(vacancy.position);
  return Status::ok;
}

// A version that this change has linked is in the journal already.
Status Editor::mark_dead(const IndexEntry& entry) {
  StoredRule& version = index_.stored(entry.held);
  const Lifetime life = version.lifetime();
  const bool own = life.birth() == epoch_ + 1;
  const bool entered = begin() && (own ? lock_.kept() : touch(entry.position, entry.held));
  if (!entered || !version.change_lifetime(life, life.until(epoch_ + 1))) return Status::conflict;
  // No lookup can see such a version, and each later edit of its rule would pass it. A replica's frees may
  // wait behind the change's own gate, though, and its judge merges such edits.
  if (!own || (how_.disposal.gate != 0 && lock_.has(Workspace::kFirm))) return Status::ok;
  if (!touch(entry.position, entry.held)) return Status::conflict;
  has_vacated_ = true;
  return vacate({entry.position, entry.held}) == Status::conflict ? Status::conflict : Status::ok;
}

// Undoing a mark upsets the lookups that meet it. So while they ask for staging, a change marks nothing until
// all its edits have passed.
Status Editor::end_version(const IndexEntry& entry) {
  if (!postponed_ || index_.stored(entry.held).lifetime().birth() == epoch_ + 1) return mark_dead(entry);
  postponed_->emplace(&index_.stored(entry.held), entry);
  return Status::ok;
}

Result Editor::mark_postponed(Result result) {
  for (const auto& [version, entry] : *postponed_) {
    if (result && mark_dead(entry) != Status::ok) result = result_of(Status::conflict);
  }
  postponed_.reset();
  return result;
}

// These two return false if the lock is lost.
bool Editor::begin() {
  if (journal_.kind.load(kRelaxed) == Journal::Kind::kStaged) return true;
  journal_.touched.store(0, kRelaxed);
  journal_.overflowed.store(false, kRelaxed);
  journal_.totals.store(workspace_.totals_in_use.load(kRelaxed), kRelaxed);
  journal_.epoch.store(epoch_ + 1);
  journal_.retirement.store({how_.disposal, how_.keep_old});
  if (!lock_.kept()) return false;  // and so the epoch may not be the table's
  journal_.kind.store(Journal::Kind::kStaged, kRelease);
  return lock_.set_phase(epoch_, true);
}

bool Editor::touch(SlotPosition position, Ref block) {
  if (journal_.touched.load(kRelaxed) == header_.touches_in_journal()) [[unlikely]]
    empty_journal();
  const std::uint32_t count = journal_.touched.load(kRelaxed);
  journal_.touches[count].store({position, block});
  // Sequentially consistent, as is the load in kept(): pairs with the swap in WriterLock::take() and the
  // loads after it.
  journal_.touched.store(count + 1);
  return lock_.kept();
}

Status Editor::swap(Slot& slot, Ref before, Draft& draft) {
  write_totals();
  journal_.swap.store(
      {static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(&slot) - table_.domain().base()), before});
  journal_.kind.store(Journal::Kind::kSwap, kRelease);
  const bool firm = lock_.has(Workspace::kFirm);
  if (!firm) journal_.kind.store(Journal::Kind::kSwap);  // sequentially consistent, for the reason in touch()
  const Status status = in_series(how_)        ? series_.replace(slot, before, draft, how_.disposal)
                        : firm || lock_.kept() ? processor_.replace(slot, before, draft, how_)
                                               : Status::conflict;
  if (status == Status::ok) workspace_.totals_in_use.store(journal_.totals.load(kRelaxed), kRelease);
  journal_.kind.store(Journal::Kind::kNone, kRelease);
  return status;
}

Status Editor::unlink_dead() {
  do {
    if (const Status status = unlink_listed(); status != Status::ok) return status;
  } while (journal_.overflowed.load(kRelaxed) && refill_journal());
  if (!lock_.set_phase(journal_.epoch.load(), in_run_)) return Status::conflict;
  journal_.kind.store(Journal::Kind::kNone, kRelease);
  return Status::ok;
}

// For the journal's entries from `first` to `end`.
void Editor::prefetch_unlinks(std::uint32_t first, std::uint32_t end) {
  const auto touches = std::span(journal_.touches).first(end).subspan(first);
  for (const auto& entered : touches) {
    const Journal::Touch touch = entered.load();
    prefetch_to_write(&index_.slot(touch.position));
    prefetch_line(index_.rule(touch.block));
  }
  new_scout();
  for (const auto& entered : touches) {
    const Ref held = index_.slot(entered.load().position).load();
    if (!is_block(held) || !index_.stored(held).lifetime().dead()) continue;
    const RuleKey& key = index_.rule(held)->key;
    processor_.prefetch(held);
    prefetch_to_write(&index_.numbers().home(key.number));
    scout_.expect_erasure(key);
  }
  scout_.finish();
}

// An entry stays in the journal until all its work is done. A call after a refusal repeats nothing.
Status Editor::unlink_listed() {
  constexpr std::uint32_t kTouchesOfEdit = 2, kTogether = kTouchesOfEdit * kMostPrefetched;
  std::uint32_t unfetched = journal_.touched.load(kRelaxed);
  for (std::uint32_t left = journal_.touched.load(kRelaxed); left-- > 0;
       journal_.touched.store(left, kRelease)) {
    if (left < unfetched && left >= kTouchesOfEdit) {
      unfetched -= std::min(unfetched, kTogether);
      prefetch_unlinks(unfetched, left + 1);
    }
    const Journal::Touch touch = journal_.touches[left].load();
    Slot& slot = index_.slot(touch.position);
    Status status = slot.load() == touch.block ? Status::ok : Status::conflict;
    const bool dead = status == Status::ok && index_.stored(touch.block).lifetime().dead();
    if (!lock_.kept()) return Status::conflict;  // the mark may be a successor's
    if (dead) status = unlink(touch);
    if (status == Status::conflict) {
      if (!has_vacated_) plug(slot);
      if (!lock_.kept()) return Status::conflict;
    } else if (status != Status::ok) {
      return status;
    }
  }
  return Status::ok;
}

Status Editor::unlink(const Journal::Touch& touch) {
  if (!add_to_unlink_log(touch.block)) return Status::conflict;
  UnlinkRing& ring = workspace_.unlinked;
  const std::uint64_t count = ring.count.load(kRelaxed);
  // Release: pairs with View::complete(). A reader that finds the slot empty finds the entry too.
  ring.entries[count % UnlinkRing::kSize].death.store(journal_.epoch.load(), kRelease);
  ring.entries[count % UnlinkRing::kSize].block.store(touch.block.bits(), kRelease);
  ring.count.store(count + 1, kRelease);
  scout_.step();
  return vacate(touch);
}

// Takes a dead version out of the index, and retires it.
Status Editor::vacate(const Journal::Touch& touch) {
  const StoredRule& version = index_.stored(touch.block);
  const auto [disposal, keep_old] = journal_.retirement.load();
  Change how{.disposal = disposal, .keep_old = keep_old};
  if (!has_known_kind(processor_, disposal)) how.disposal.kind = Kind::heap;  // 0.4.0 let such a change in
  if (version.lifetime().unobserved()) {
    how = local_retirement(table_.domain());
    // Its free ends no version. Saying so lets a block of any size pass the cap; see Heap::charge().
    how.moved = table_.domain().block_bytes(touch.block) > TableAccess::retired_limit(table_);
  }
  Slot& slot = index_.slot(touch.position);
  const Status status = in_series(how) ? series_.erase(slot, touch.block, how.disposal)
                                       : processor_.erase(slot, touch.block, how);
  if (status != Status::ok) return status;
  rebuilder_.release(index_, {touch.position, touch.block});
  rebuilder_.mirror(touch.position, touch.block, {});
  Follower(table_, processor_).erased(lock_, index_, {touch.position, touch.block});
  return Status::ok;
}

// False if the lock is lost. A swap that comes late succeeds only if no successor has made its own, and so
// adds a dead version that is still linked. Sequentially consistent: pairs with the loads in LongView.
bool Editor::add_to_unlink_log(Ref block) const {
  if (header_.has_small_slot()) {
    static_cast<SharedUnlinkLog*>(header_.unlink_log_in(index_.heap))
        ->add({block, journal_.epoch.load()}, header_.ring_tag);
    return true;
  }
  for (UnlinkLog* const unlink_log = header_.unlink_log_in(index_.heap); unlink_log != nullptr;) {
    std::uint64_t count = unlink_log->count.load();
    std::atomic<UnlinkLog::Entry>& entry = unlink_log->entries[count % UnlinkLog::kSize];
    UnlinkLog::Entry old = entry.load();
    if (!lock_.kept()) return false;
    if (entry.compare_exchange_strong(old, {block, journal_.epoch.load()}) &&
        unlink_log->count.compare_exchange_strong(count, count + 1))
      break;
  }
  return true;
}

// The first leap is for readers with an epoch of the old table, and the second for those with its index.
Result Editor::switch_to(Draft& root, const Totals& contents, const Terms& terms) {
  if (!open(terms)) return {.outcome = Outcome::kOtherRevision, .revision = before_.revision};
  after_.rules = contents.rules;
  after_.bytes = contents.bytes;
  rebuilder_.cancel();
  if (!leap()) return result_of(Status::conflict);
  // A gate may hold the old table for long, and its forest is no part of its room.
  if (terms.disposal.gate != 0) drop_compiled_form(table_, processor_);
  Result result = result_of(swap(header_.root, header_.root.load(), root));
  leap();  // or else whoever has taken the lock does
  if (result) workspace_.wear = workspace_.debris = 0;
  if (result) header_.tail().huge_pages.note_loaded(after_.bytes);
  Follower(table_, processor_).after_change(after_);
  result.revision = result ? after_.revision : before_.revision;
  return result;
}

Status Editor::clear(const Disposal& disposal) {
  rebuilder_.cancel();
  leap();
  if (const Ref root = header_.root.load()) {
    if (const Status status = processor_.erase(header_.root, root, {.disposal = disposal});
        status != Status::ok)
      return status;
  }
  leap();
  before_ = table_.totals();
  after_ = {};
  write_totals();
  workspace_.totals_in_use.store(journal_.totals, kRelease);
  workspace_.wear = workspace_.debris = 0;
  return Status::ok;
}

}  // namespace gracetree::classifier
