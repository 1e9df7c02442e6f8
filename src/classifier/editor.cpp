// Each change has one store at which it takes effect. The journal says which store that is before it is made,
// so the successor of a killed writer can tell whether it was, and then finishes the change or undoes it.
//  - A swap (one replacement in place, or a switch to another table) takes effect in its slot.
//  - A staged change takes effect in the phase. Each block is entered in the journal before it is linked or
//  marked.
//    To undo the change is to exchange the marks, so that the next epoch has the same versions as the last.
// The totals have two copies. A change writes the spare one beforehand, and turns to it afterwards.
#include "classifier/editor.hpp"

#include "classifier/placement.hpp"

namespace gracetree::classifier {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// Throughout, release keeps the journal and the table in program order, for a successor.
constexpr auto kRelease = std::memory_order_release;

}  // namespace

Status Editor::settle() {
  if ((header_.closed.load(kRelaxed) & TableHeader::kInterrupted) != 0) [[unlikely]]
    recover();
  rebuilder_.retire_spare();
  return journal_.kind.load(kRelaxed) == Journal::Kind::kStaged ? unlink_dead() : Status::ok;
}

void Editor::recover() {
  rebuilder_.cancel();
  std::byte* const heap = table_.domain().base();
  const Journal::Kind kind = journal_.kind.load();
  if (kind == Journal::Kind::kStaged) {
    index_ = header_.index_in(heap);
    if (header_.load_phase().epoch() < journal_.epoch) abandon();
    header_.totals_in_use.store(journal_.totals, kRelease);
  } else {
    if (kind != Journal::Kind::kNone &&
        reinterpret_cast<Slot*>(heap + journal_.slot)->load() != journal_.before)
      header_.totals_in_use.store(journal_.totals, kRelease);
    leap();  // a switch or a rebuild may have lacked its last epoch
    journal_.kind.store(Journal::Kind::kNone, kRelease);
  }
  ++header_.rebuild.wear;
  header_.closed.store(header_.closed.load() & ~TableHeader::kInterrupted, kRelease);
}

// Makes every lookup in flight start again.
void Editor::leap() { header_.set_phase({header_.load_phase().epoch() + Lifetime::kReach + 1, false}); }

// False if the table is at another revision than the terms ask for.
bool Editor::open(const Terms& terms) {
  before_ = after_ = table_.totals();
  after_.revision = terms.revision.value_or(before_.revision + 1);
  after_.mark = terms.mark.value_or(before_.mark);
  how_.disposal = terms.disposal;
  return terms.if_revision.value_or(before_.revision) == before_.revision;
}

void Editor::write_totals() {
  const std::uint64_t in_use = header_.totals_in_use.load(kRelaxed);
  const StoredTotals& old = header_.totals[in_use % 2];
  StoredTotals& next = header_.totals[(in_use + 1) % 2];
  // The differences leave the lanes' counts out. Release: pairs with the loads in Table::totals().
  next.revision.store(old.revision.load(kRelaxed) + after_.revision - before_.revision, kRelease);
  next.bytes.store(old.bytes.load(kRelaxed) + after_.bytes - before_.bytes, kRelease);
  next.rules.store(after_.rules, kRelease);
  next.mark.store(after_.mark, kRelease);
  journal_.totals = in_use + 1;
}

Result Editor::change(std::span<const Edit> edits, const Terms& terms, bool keep_old, Ref expected) {
  Result result;
  how_.keep_old = keep_old;
  if (!open(terms)) {
    result.outcome = Outcome::kOtherRevision;
  } else if (edits.size() > kMaxEditsInChange) {
    result = result_of(Status::invalid);
  } else if (!edits.empty()) {
    // A table whose index cannot grow still lets its rules go.
    const Status room = rebuilder_.before_change(before_.rules, edits.size(), !keep_old);
    const bool adds =
        std::ranges::any_of(edits, [&](const Edit& edit) { return edit.operation != Operation::kErase; });
    if (room != Status::ok && adds) result = result_of(room);
  }
  index_ = header_.index_in(table_.domain().base());
  epoch_ = header_.load_phase().epoch();
  for (std::uint32_t i = 0; result && i < edits.size(); ++i) {
    result = make(edits[i], edits.size() == 1, expected);
    result.edit = i;
  }
  if (journal_.kind.load(kRelaxed) == Journal::Kind::kStaged) {
    if (result) {
      write_totals();
      header_.set_phase({journal_.epoch, true});
    } else {
      abandon();
    }
    header_.totals_in_use.store(journal_.totals, kRelease);
    unlink_dead();
  } else if (result && edits.empty()) {
    write_totals();
    header_.totals_in_use.store(journal_.totals, kRelease);
  }
  result.revision = result ? after_.revision : before_.revision;
  return result;
}

// Stages the edit, or makes it in place if it is all of its change and keeps its rule's match.
Result Editor::make(const Edit& edit, bool alone, Ref expected) {
  if (!edit.valid()) return result_of(Status::invalid);
  Place place;
  const auto in_next_epoch = [this](const StoredRule& version) {
    return version.lifetime().includes(epoch_ + 1);
  };
  const Outcome found = find_target(index_, edit, in_next_epoch, place);
  if (expected && place.held.offset() != expected.offset()) return result_of(Status::conflict);
  Result result;
  if (edit.operation == Operation::kInsert) {
    if (found == Outcome::kDone) return {.outcome = Outcome::kExists};
    if (after_.rules >= Table::kMaxCapacity) return {.outcome = Outcome::kTableFull};
  } else {
    if (found != Outcome::kDone) return {.outcome = found};
    result.before = *index_.rule(place.held);
    result.old_block = place.held;
    after_.bytes -= table_.domain().block_bytes(place.held);
    --after_.rules;
  }
  if (edit.operation != Operation::kErase) {
    result.after = next_version(edit, result.before);
    after_.bytes += Domain::rounded_bytes(edit.bytes);
    ++after_.rules;
    const bool in_place = alone && result.after.key == result.before.key;
    Status status = Status::ok;
    if (in_place) {
      Draft draft = processor_.allocate(edit.bytes, header_.root_in(index_.heap)->structure);
      if (!draft) return result_of(draft.status());
      StoredRule::write(draft.data(), edit.bytes, result.after, Lifetime::in_place(epoch_));
      draft.set_tag(place.held.tag());
      const Ref next = draft.ref();
      status = swap(index_.slot(place.position), place.held, draft);
      if (status == Status::ok) rebuilder_.mirror(place.position, place.held, next);
    } else {
      status = link(result.after, edit.bytes);
    }
    if (status != Status::ok) return result_of(status);
    if (in_place) return result;
  }
  if (place.held) {
    touch(place.position, place.held);
    StoredRule& old = index_.stored(place.held);
    old.set_lifetime(old.lifetime().until(epoch_ + 1));
    header_.rebuild.wear += result.after.key != result.before.key ? 1 : 0;
  }
  return result;
}

Status Editor::link(const Rule& rule, std::uint32_t bytes) {
  Draft draft = processor_.allocate(bytes, header_.root_in(index_.heap)->structure);
  if (!draft) return draft.status();
  StoredRule::write(draft.data(), bytes, rule, Lifetime::from(epoch_ + 1));
  const Vacancy vacancy = reserve_slot(index_, rule.key);
  draft.set_tag(static_cast<std::uint16_t>(vacancy.fingerprint));
  const Ref block = draft.ref();
  touch(vacancy.position, block);
  const Status status = processor_.replace(index_.slot(vacancy.position), {}, draft);
  status == Status::ok ? rebuilder_.mirror(vacancy.position, {}, block)
                       : release_slot(index_, rule.key, vacancy);
  return status;
}

// The first touch begins the staged change.
void Editor::touch(SlotPosition position, Ref block) {
  if (journal_.kind.load(kRelaxed) != Journal::Kind::kStaged) {
    journal_.touched.store(0, kRelaxed);
    journal_.totals = header_.totals_in_use.load(kRelaxed);
    journal_.epoch = epoch_ + 1;
    journal_.disposal = how_.disposal;
    journal_.keep_old = how_.keep_old;
    journal_.kind.store(Journal::Kind::kStaged, kRelease);
    header_.set_phase({epoch_, true});
  }
  const std::uint32_t count = journal_.touched.load(kRelaxed);
  journal_.touches[count] = {position, block};
  journal_.touched.store(count + 1, kRelease);
}

Status Editor::swap(Slot& slot, Ref before, Draft& draft) {
  write_totals();
  journal_.slot = static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(&slot) - table_.domain().base());
  journal_.before = before;
  journal_.kind.store(Journal::Kind::kSwap, kRelease);
  const Status status = processor_.replace(slot, before, draft, how_);
  if (status == Status::ok) header_.totals_in_use.store(journal_.totals, kRelease);
  journal_.kind.store(Journal::Kind::kNone, kRelease);
  return status;
}

void Editor::abandon() {
  journal_.totals = header_.totals_in_use.load(kRelaxed);
  for (const Journal::Touch& touch : std::span(journal_.touches).first(journal_.touched.load(kRelaxed))) {
    if (index_.slot(touch.position).load() != touch.block) continue;
    StoredRule& version = index_.stored(touch.block);
    const Lifetime life = version.lifetime();
    version.set_lifetime(life.birth() == journal_.epoch ? life.until(journal_.epoch) : life.revived());
  }
  header_.set_phase({journal_.epoch, true});
}

// The journal shrinks as this goes, so that a call after a refusal repeats nothing.
Status Editor::unlink_dead() {
  index_ = header_.index_in(table_.domain().base());
  for (std::uint32_t left = journal_.touched.load(kRelaxed); left-- > 0;
       journal_.touched.store(left, kRelease)) {
    const Journal::Touch& touch = journal_.touches[left];
    if (index_.slot(touch.position).load() != touch.block || !index_.stored(touch.block).lifetime().dead())
      continue;
    if (const Status status = unlink(touch); status != Status::ok) return status;
  }
  header_.set_phase({journal_.epoch, false});
  journal_.kind.store(Journal::Kind::kNone, kRelease);
  return Status::ok;
}

Status Editor::unlink(const Journal::Touch& touch) {
  UnlinkRing& ring = header_.unlinked;
  const std::uint64_t count = ring.count.load(kRelaxed);
  // Release: pairs with View::complete(). A reader that finds the slot empty finds the entry too.
  ring.entries[count % UnlinkRing::kSize].death.store(journal_.epoch, kRelease);
  ring.entries[count % UnlinkRing::kSize].block.store(touch.block.bits(), kRelease);
  ring.count.store(count + 1, kRelease);
  const StoredRule& version = index_.stored(touch.block);
  const Change how = version.lifetime().abandoned()
                         ? Change{}
                         : Change{.disposal = journal_.disposal, .keep_old = journal_.keep_old};
  const Status status = processor_.erase(index_.slot(touch.position), touch.block, how);
  if (status != Status::ok) return status;
  release_slot(index_, version.rule.key, {touch.position, touch.block.tag()});
  rebuilder_.mirror(touch.position, touch.block, {});
  return Status::ok;
}

// The first leap is for readers with an epoch of the old table, and the second for those with its index.
Result Editor::switch_to(Draft& root, const Totals& contents, const Terms& terms) {
  if (!open(terms)) return {.outcome = Outcome::kOtherRevision, .revision = before_.revision};
  after_.rules = contents.rules;
  after_.bytes = contents.bytes;
  rebuilder_.cancel();
  leap();
  Result result = result_of(swap(header_.root, header_.root.load(), root));
  leap();
  if (result) header_.rebuild = {};
  result.revision = result ? after_.revision : before_.revision;
  return result;
}

}  // namespace gracetree::classifier
