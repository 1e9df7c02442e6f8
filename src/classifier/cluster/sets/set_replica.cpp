#include "classifier/cluster/sets/set_replica.hpp"

#include <istream>

#include "classifier/sets/feed.hpp"
#include "classifier/sets/room.hpp"
#include "classifier/table/heap_full.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;
using sets::RootDraft;
using sets::StoredSet;

// The size after a change.
SetInfo counts_after(const StoredSet& set, const SetLists& lists) {
  const auto of_ipv4 = [](const Prefixes& prefixes) {
    const auto is_ipv4 = [](const IpPrefix& prefix) { return prefix.family == Family::kIpv4; };
    return static_cast<std::size_t>(std::ranges::partition_point(prefixes, is_ipv4) - prefixes.begin());
  };
  const std::uint64_t ipv4 = of_ipv4(lists.added) - of_ipv4(lists.removed);  // modulo 2^64
  return {.ipv4_prefixes = set.prefixes[0] + ipv4,
          .ipv6_prefixes = set.prefixes[1] + lists.added.size() - lists.removed.size() - ipv4};
}

}  // namespace

sets::Arena& SetReplica::arena() { return arena_ ? *arena_ : arena_.emplace(domain_); }

cluster::Readiness SetReplica::stage(const cluster::StagedFile& file, std::istream& contents) {
  std::string bytes(file.bytes, '\0');
  if (!contents.read(bytes.data(), std::ssize(bytes))) throw Error("the prefixes of a set cannot be read");
  Staged staged{file.load, std::nullopt};
  try {
    Decoder in(bytes);
    staged.lists = decode_set_lists(in);
  } catch (const FormatError&) {  // NOLINT(bugprone-empty-catch): the switch is rejected
  }
  const std::lock_guard lock(staged_mutex_);
  staged_ = std::move(staged);
  return cluster::Readiness::kReady;
}

void SetReplica::discard() {
  const std::lock_guard lock(staged_mutex_);
  staged_.reset();
}

// A switch that throws is staged again.
SetLists SetReplica::lists_of(const cluster::Record& record, Decoder& rest) {
  if (record.staged == nullptr) return decode_set_lists(rest);
  const std::lock_guard lock(staged_mutex_);
  std::optional<Staged> staged = std::exchange(staged_, std::nullopt);
  if (!staged || staged->load != record.staged->load)
    throw Error("the prefixes of a set have not been staged");
  if (!staged->lists || !rest.done()) throw_format_error("the prefixes of a set are not valid");
  return *std::move(staged->lists);
}

Verdict SetReplica::decide(const cluster::Record& record) try {
  require_format(record.feature_level >= cluster::FeatureLevel::k0_8, "this level has no sets");
  Decoder in(record.update);
  SetHeader header = decode_set_header(in);
  SetLists lists = lists_of(record, in);
  require_format((header.operation == SetOperation::kEdit || lists.removed.empty()) &&
                     (header.operation <= SetOperation::kCreate || lists.added.empty()),
                 "the change takes no such prefixes");
  tables_.all();
  if (const sets::Moment sets = now();
      record.interrupted && sets && Position{sets.root().position} == record.position) {
    tables_.charge_sets(footprint(sets.root()));
    const StoredSet* const set = sets.named(header.name);
    if (header.operation == SetOperation::kDelete && set != nullptr) return {0, kDeletionIsPending};
    return {0, header.operation < SetOperation::kDelete ? set->revision : 0};
  }
  if (header.session != 0 && tables_.ended_sessions().has(header.author, header.session))
    return rejected(Rejection::kSessionEnded, 0);
  const sets::Moment before = now();
  const std::uint64_t position_before = before ? before.root().position : 0;
  const Verdict verdict = judge_and_make(record, header, lists);
  if (!verdict.took_effect() || now().root().position == position_before) return verdict;
  if (header.operation == SetOperation::kCreate || header.operation >= SetOperation::kDelete)
    placing.names_changed();
  const bool is_gone = header.operation >= SetOperation::kDelete && now().named(header.name) == nullptr;
  if (is_gone) header.operation = SetOperation::kDelete;
  if (observer && (is_gone || header.operation < SetOperation::kDelete))
    observer({record, header, lists, verdict.value});
  return verdict;
} catch (const FormatError&) {
  return rejected(Rejection::kMalformed, 0);
} catch (const HeapFull&) {
  tables_.main().make_room(record.position);
  throw;
} catch (const Error&) {
  tables_.main().free_memory(record.position);
  throw;
}

Verdict SetReplica::judge_and_make(const cluster::Record& record, const SetHeader& header, SetLists& lists) {
  if (header.operation == SetOperation::kCreate) return create(record, header, lists);
  const StoredSet* const found = now().named(header.name);
  if (found == nullptr || (header.id != 0 && header.id != found->id)) return rejected(Rejection::kNoSet, 0);
  StoredSet set = *found;
  if (header.operation == SetOperation::kEndDeletion) return end_deletion(record, header, set);
  if (header.revision.value_or(set.revision) != set.revision)
    return rejected(Rejection::kOtherRevision, set.revision);
  if (header.operation == SetOperation::kDelete) return erase(record, header, set);
  if (header.operation != SetOperation::kSetQuota) return edit(record, header, set, lists);
  set.quota = header.quota;
  return make(record, header, set, lists);
}

Verdict SetReplica::create(const cluster::Record& record, const SetHeader& header, SetLists& lists) {
  const sets::Moment sets = now();
  // Two names with one key are as unlikely as two rules with one digest, and would be refused here.
  if (sets.find(key_of_set(header.name)) != nullptr) return rejected(Rejection::kSetExists, 0);
  if (sets && (sets.root().sets == kMaxSets || sets.root().last_id == UINT32_MAX))
    return rejected(Rejection::kTooManySets, 0);
  StoredSet set = StoredSet::empty(header.name, (sets ? sets.root().last_id : 0) + 1);
  set.revision = header.revision.value_or(0);
  set.quota = header.quota;
  return make(record, header, set, lists);
}

// Members keep the sides of a rollout in different tables, so it takes the first user of all.
std::uint64_t SetReplica::find_user(const StoredSet& set, bool of_placed) {
  std::uint64_t user = kNoUser;
  for (const auto& [id, table] : tables_.all()) {
    if (placing.is_placed(*table) != of_placed) continue;
    if (const std::uint32_t number = table->first_rule_with_set(set.name()))
      user = std::min(user, std::uint64_t{table->shown_as()} << 32 | number);
  }
  return user;
}

// A host may lack a placed table, so no verdict may depend on the rules of one. With such tables, a deletion
// only closes the set, after which no new rule can name it. A member that has every table then proposes the
// outcome.
Verdict SetReplica::erase(const cluster::Record& record, const SetHeader& header, StoredSet set) {
  if (set.closed_at != 0) return {0, kDeletionIsPending};
  if (const std::uint64_t user = find_user(set, false); user != kNoUser)
    return rejected(Rejection::kSetInUse, user);
  RootDraft draft(arena());
  if (!placing.has_placed_tables()) {
    draft.erase(set);
    publish(draft, record.position);
    return {};
  }
  set.closed_at = static_cast<std::uint64_t>(record.position);
  set.closed_by = {};
  header.author.copy(set.closed_by.data(), kMaxNameBytes);
  draft.put(set);
  publish(draft, record.position);
  next_proposal_ = {};
  return {0, kDeletionIsPending};
}

Verdict SetReplica::end_deletion(const cluster::Record& record, const SetHeader& header, StoredSet set) {
  if (set.closed_at == 0 || header.revision != set.closed_at) return rejected(Rejection::kOtherRevision, 0);
  RootDraft draft(arena());
  if (header.quota == kNoUser) {
    draft.erase(set);
  } else {
    std::tie(set.closed_at, set.last_user) = std::pair(0, header.quota);
    draft.put(set);
  }
  publish(draft, record.position);
  return {};
}

LogTime SetReplica::proposal_due() const {
  const sets::Moment sets = now();
  return sets && sets.root().closed_sets != 0 ? next_proposal_ : LogTime::max();
}

// A proposal may be lost, so it is made again while the set stays closed.
std::optional<cluster::Proposal> SetReplica::propose(LogTime time) {
  constexpr std::chrono::milliseconds kRepeatAfter{100};
  if (time < proposal_due() && proposal_due() - time <= kRepeatAfter) return std::nullopt;
  if (proposal_due() == LogTime::max()) return std::nullopt;
  next_proposal_ = time + kRepeatAfter;
  if (!placing.holds_all()) return std::nullopt;
  const std::vector<const StoredSet*> all = now().all();
  const StoredSet& set =
      **std::ranges::find_if(all, [](const StoredSet* each) { return each->closed_at != 0; });
  cluster::Proposal proposal;
  Encoder out(proposal.update);
  encode(out, {.operation = SetOperation::kEndDeletion,
               .name = set.name(),
               .author = set.closed_by.data(),
               .id = set.id,
               .revision = set.closed_at,
               .quota = find_user(set, true)});
  encode(out, SetLists{});
  return proposal;
}

Verdict SetReplica::edit(const cluster::Record& record, const SetHeader& header, StoredSet set,
                         SetLists& lists) {
  const sets::Moment sets = now();
  const auto has = [&](const IpPrefix& prefix) { return sets.has(set, prefix); };
  if (header.operation == SetOperation::kReplace) {
    Prefixes present = sets.prefixes(set);
    keep_difference(present, lists.added);
    lists.removed = std::move(present);
  } else {
    if (const auto absent = std::ranges::find_if_not(lists.removed, has); absent != lists.removed.end()) {
      const auto place = std::min<std::ptrdiff_t>(absent - lists.removed.begin(), kLastNamedEdit);
      return rejected(Rejection::kAbsent, set.revision, static_cast<std::uint32_t>(place));
    }
    std::erase_if(lists.added, has);
  }
  if (lists.removed.empty() && lists.added.empty()) return {0, set.revision};
  ++set.revision;
  Verdict verdict = make(record, header, set, lists);
  if (!verdict.took_effect()) verdict.value = set.revision - 1;
  return verdict;
}

// Only the build tells how many blocks the prefixes take. It stops once they cannot fit, so it needs no more
// of the heap than a change that is accepted.
Verdict SetReplica::make(const cluster::Record& record, const SetHeader& header, StoredSet& set,
                         const SetLists& lists) try {
  const SetInfo after = counts_after(set, lists);
  if (after.size_bytes() > set.quota) return rejected(Rejection::kOverQuota, set.revision);
  if (after.prefixes() > kMaxPrefixesInSet) return rejected(Rejection::kNoRoom, set.revision);
  const Commons& commons = tables_.commons();
  const sets::Moment sets = now();
  const std::uint64_t had = sets ? footprint(sets.root()) : 0;
  const std::uint64_t of_tables = commons.bytes_used - had + commons.held.bytes(record.reclaimed);
  const std::uint64_t most =
      std::clamp(header.room - std::min(header.room, of_tables), had, std::max(had, sets::kLargestFootprint));
  if (most < footprint(sets::Root{.last_id = 1})) return rejected(Rejection::kNoRoom, set.revision);
  RootDraft draft(arena());
  const auto most_growth = static_cast<std::int64_t>((most - had + kExtentUnitBytes) / 2);
  draft.edit(set, lists.removed, lists.added, lists.added.empty() ? INT64_MAX : most_growth);
  draft.put(set);
  draft.root().last_id = std::max(draft.root().last_id, set.id);
  if (footprint(draft.root()) > most) return rejected(Rejection::kNoRoom, set.revision);
  publish(draft, record.position);
  return {0, set.revision};
} catch (const RootDraft::TooLarge&) {
  return rejected(Rejection::kNoRoom, set.revision);
}

void SetReplica::publish(RootDraft& draft, Position position) {
  draft.root().position = static_cast<std::uint64_t>(position);
  draft.publish();
  tables_.charge_sets(footprint(draft.root()));
}

void SetReplica::end_batch() {
  if (arena_) arena_->collect();
}

// A new agent has frees to make even if no set changes again.
void SetReplica::release() {
  if (!arena_ && std::exchange(has_looked_for_store_, true)) return;
  if (!arena_ && sets::SetStore::find(domain_) == nullptr) return;
  arena().shrink();
  if (arena().store().keeps_earlier_roots || !arena().begin_packing()) return;
  try {
    RootDraft draft(arena());
    draft.pack();
    draft.publish();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): packing only saves memory
  }
  arena().shrink();
}

SetsImage SetReplica::image() const {
  const sets::Moment sets = now();
  SetsImage image{sets ? sets.root().last_id : 0};
  for (const StoredSet* set : sets.all()) {
    image.sets.push_back({std::string(set->name()),
                          set->id,
                          set->revision,
                          set->quota,
                          {},
                          set->closed_at,
                          set->closed_by.data(),
                          set->last_user});
    Encoder out(image.sets.back().lists);
    encode(out, SetLists{.added = sets.prefixes(*set)});
  }
  return image;
}

void SetReplica::restore(std::istream& in, bool has_readers, const std::function<void()>& restore_tables) {
  discard();
  const SetsImage image = SetsImage::read(in);
  if (image.last_id == 0 && !now()) return restore_tables();
  tables_.all();
  try {
    hold_earlier_sets(has_readers);
    become(image);
  } catch (const HeapFull&) {
    // The tables that the sets must fit beside may have shrunk.
    if (!has_readers) {
      for (const auto& [id, table] : tables_.all()) table->give_way();
    }
    tables_.main().drop_uncounted();
    if (arena_) arena_->shrink();
    throw;
  }
  placing.names_changed();
  restore_tables();
  hold_earlier_sets(false);
  arena().shrink();
}

// Each step is a root of its own, so that a set's old blocks can make room for the next.
void SetReplica::become(const SetsImage& image) {
  const auto finish = [&](RootDraft& draft) {
    draft.root().last_id = image.last_id;
    publish(draft, {});
    arena().collect();
  };
  {
    RootDraft draft(arena());
    for (const StoredSet* set : now().all()) {
      if (std::ranges::count(image.sets, set->name(), &SetsImage::Set::name) == 0)
        draft.erase(StoredSet(*set));
    }
    finish(draft);
  }
  for (const SetsImage::Set& wanted : image.sets) {
    Decoder in(wanted.lists);
    SetLists lists = decode_set_lists(in);
    const StoredSet* const found = now().named(wanted.name);
    StoredSet set = found != nullptr ? *found : StoredSet::empty(wanted.name, wanted.id);
    lists.removed = now().prefixes(set);
    keep_difference(lists.removed, lists.added);
    std::tie(set.id, set.revision, set.quota) = std::tie(wanted.id, wanted.revision, wanted.quota);
    std::tie(set.closed_at, set.last_user) = std::tie(wanted.closed_at, wanted.last_user);
    set.closed_by = {};
    wanted.closed_by.copy(set.closed_by.data(), kMaxNameBytes);
    RootDraft draft(arena());
    draft.edit(set, lists.removed, lists.added);
    draft.put(set);
    finish(draft);
  }
}

// A table that still has its hold from an attempt that failed keeps it. One that has switched since then has
// the present sets, since they were whole before any table switched.
void SetReplica::hold_earlier_sets(bool hold) {
  sets::SetStore& store = arena().store();
  if (hold) store.keeps_earlier_roots = true;
  for (const auto& [id, table] : tables_.all()) {
    if (!table->for_lookups()) continue;
    TableHeader& header = TableAccess::header(*table->for_lookups());
    const std::uint64_t rules = header.root.load().offset();
    if (hold && header.earlier_sets_for == rules) continue;
    header.earlier_sets_for = 0;
    if (!hold || header.sets == 0) continue;
    header.earlier_sets = store.root.load().bits;
    header.earlier_sets_for = rules;
  }
  store.keeps_earlier_roots = hold;
}

}  // namespace gracetree::classifier
