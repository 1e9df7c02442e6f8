// The size of each record in shared memory, the offset of each field, and the value of each stored
// enumerator.
//
// Processes of different releases share a segment, and a member may go back to the release before. So no
// number here may change. A new field goes where the earlier releases left zeros, and is added here.
#include "classifier/cluster/replica/compact/layout.hpp"

#include <gtest/gtest.h>

#include <cstddef>
#include <initializer_list>

#include "classifier/cluster/replica/history.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/counters/layout.hpp"
#include "classifier/forest/link_log.hpp"
#include "classifier/sets/layout.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "host/segment/tracker.hpp"

namespace {

struct Fact {
  const char* name;
  std::size_t found, fixed;
};

void expect_fixed(const char* type, std::initializer_list<Fact> facts) {
  for (const Fact& fact : facts) EXPECT_EQ(fact.found, fact.fixed) << type << ": " << fact.name;
}

}  // namespace

#define AT(field, offset) (Fact{#field, offsetof(Type, field), offset})
#define VALUE(name, value) (Fact{#name, static_cast<std::size_t>(Type::name), value})
#define LAYOUT(type, bytes, ...)                                               \
  []<class Type>(Type*) {                                                      \
    expect_fixed(#type, {Fact{"its size", sizeof(Type), bytes}, __VA_ARGS__}); \
  }(static_cast<type*>(nullptr))

namespace gracetree::host {

TEST(SharedLayout, OfTheSegment) {
  LAYOUT(Disposal, 32, AT(kind, 0), AT(note, 8), AT(gate, 24));
  LAYOUT(Mode, 1, VALUE(idle, 0), VALUE(busy, 1), VALUE(offline, 2));
  LAYOUT(Actor, 1664, AT(identity, 0), AT(mode, 80), AT(has_queues, 81), AT(manual_depth, 84),
         AT(housekeeper_cpu, 88), AT(kinds, 96), AT(operations, 112), AT(cached_bytes, 120),
         AT(intent_word, 128), AT(terms, 136), AT(intent, 168), AT(retiring, 208), AT(drafts, 464),
         AT(freeing, 1488), AT(in_hand, 1496), AT(logged_freeing, 1560), AT(pending_callbacks, 1568));
  LAYOUT(Back, 16, AT(openings, 0), AT(domain, 8));
  LAYOUT(Binding, 128, AT(root, 0), AT(key, 8), AT(ready, 16), AT(name, 24));
  LAYOUT(BlockVersion, 16, AT(block, 0), AT(state, 8));
  LAYOUT(Cause, 4, VALUE(crash, 0), VALUE(unmatched_exit, 1), VALUE(lost_exit, 2));
  LAYOUT(Copy, 128, AT(started, 0), AT(asks_for_samples, 8));
  LAYOUT(CoreRecord, 1152, AT(runner, 0), AT(late, 4), AT(hurried, 8), AT(booker, 16),
         AT(real_time_until, 20), AT(crowded_until, 24), AT(wanted_until, 32), AT(contention, 40),
         AT(timetable, 48));
  LAYOUT(Entry, 64, AT(target, 0), AT(state, 8), AT(ticket, 16), AT(gate, 24), AT(queued_bytes, 32),
         AT(id, 40), AT(note, 48));
  LAYOUT(Event, 88, AT(who, 0), AT(cause, 80), AT(depth, 84));
  LAYOUT(EventRecord, 128, AT(number, 0), AT(logged, 8), AT(claim, 16), AT(event, 24));
  LAYOUT(EventRing, 128, AT(count, 0), AT(delivered, 8));
  LAYOUT(FileId, 16, AT(device, 0), AT(inode, 8));
  LAYOUT(FileStamp, 24, AT(device, 0), AT(inode, 8), AT(born_ns, 16));
  LAYOUT(FreeParams, 32, AT(target, 0), AT(gate, 8), AT(note, 16));
  LAYOUT(Front, 112, AT(shape, 0), AT(openings, 80), AT(old_finished_opening, 88), AT(domain, 96),
         AT(old_closed_after, 104));
  LAYOUT(Frontier, 8, AT(spans, 0), AT(region_units, 4));
  LAYOUT(Header, 166400, AT(shape, 0), AT(old_started, 128), AT(normal_starts, 136),
         AT(expedited_starts, 144), AT(reaping, 256), AT(old_hurried, 384), AT(cap_epoch, 392), AT(gate, 400),
         AT(queues_used, 408), AT(frontier, 512), AT(reclaim_cursor, 520), AT(newest_span, 528),
         AT(unhinted_bytes, 976), AT(join_cursor, 1024), AT(next_roll_call, 1032), AT(roll_calls, 1040),
         AT(handler_call, 1048), AT(old_events, 1056), AT(redone_frees, 1064), AT(old_uses, 1072),
         AT(tracking_call, 1080), AT(refused_retirements, 1152), AT(refused_expedited, 1160),
         AT(crashes, 1168), AT(nesting_errors, 1176), AT(stalls, 1184), AT(hurry_count, 1192),
         AT(housekeeper_cpu_ns, 1200), AT(unused_since, 1208), AT(latency_buckets, 1280),
         AT(core_ranks, 1600), AT(directory, 18048), AT(kinds, 149120), AT(unhandled_logged, 165376));
  LAYOUT(HoldingsHeader, 65664, AT(id, 0), AT(stamp, 16), AT(owner, 40), AT(owner_records_used, 48),
         AT(tripwire, 56), AT(tripwire_tests, 64), AT(purpose, 72), AT(reserved_spans, 80), AT(home, 88),
         AT(open_tripwire_tests, 112), AT(old_awaited_until, 120), AT(structures_used, 128),
         AT(next_sweep, 136), AT(slack_spans, 144), AT(cores_share_records, 148), AT(old_data_at_close, 152),
         AT(more_structures, 160), AT(more_structures_used, 168), AT(structures, 192));
  LAYOUT(Home, 24, AT(directory_, 0), AT(proof_, 16));
  LAYOUT(Home::Proof, 8, VALUE(none, 0), VALUE(possible, 1), VALUE(relied_on, 2));
  LAYOUT(Identity, 80, AT(name, 0), AT(process, 64), AT(thread, 68), AT(id_space, 72));
  LAYOUT(Intent, 40, AT(slot_offset, 0), AT(desired, 8), AT(drafts, 16), AT(slot_draft, 24), AT(retired, 32));
  LAYOUT(JobLease, 16, AT(lease_, 0), AT(standby_, 8), AT(pause_, 12));
  LAYOUT(Node, 128, AT(children, 0), AT(above_offset, 64));
  LAYOUT(OwnerRecord, 272, AT(cluster, 0), AT(application, 64), AT(history, 128), AT(member, 192),
         AT(domain, 256));
  LAYOUT(PinGroup, 640, AT(words, 0), AT(user, 128), AT(filled_in, 136), AT(notes, 144));
  LAYOUT(PinHeader, 8448, AT(extent, 0), AT(committed, 8), AT(moves, 128), AT(awaited, 136),
         AT(moves_in_pool, 144), AT(copies, 8336));
  LAYOUT(PinNote, 24, AT(taker, 0), AT(since, 8), AT(process, 16));
  LAYOUT(PlaceRecord, 128, AT(section, 0), AT(core, 8), AT(admission, 12), AT(process, 16),
         AT(miscount_buckets, 24), AT(logged_crash, 40), AT(joiner_process, 48), AT(late_key, 64),
         AT(late_since, 72), AT(next_hurry, 80), AT(counted_key, 88), AT(logged_key, 96));
  LAYOUT(Pool, 4, VALUE(common, 0), VALUE(shared, 32767), VALUE(orphaned, 0x3fffe), VALUE(ceded, 0x3ffff));
#ifdef __x86_64__  // A mutex has another size elsewhere.
  LAYOUT(Presence, 64, AT(mutex, 0), AT(life, 40), AT(thread, 48), AT(turnstile, 56));
#endif
  LAYOUT(Purpose, 8, VALUE(ordinary, 0), VALUE(default_domain, 1));
  LAYOUT(Queue, 32896, AT(owner, 0), AT(tail, 8), AT(promised_bytes, 16), AT(allowance, 24),
         AT(allowance_epoch, 32), AT(kept_for, 40), AT(head, 64), AT(freed_bytes, 72),
         AT(sample_position, 80), AT(sample_start, 88), AT(entries, 128));
  LAYOUT(QueueUse, 1, VALUE(owning, 0), VALUE(passing, 1), VALUE(adopting, 2));
  LAYOUT(SectionState, 8, VALUE(kOut, 0), VALUE(kReady, 1), VALUE(kChanging, 2), VALUE(kBorrowed, 3),
         VALUE(kIn, 4));
  LAYOUT(Shape, 80, AT(magic, 0), AT(version, 12), AT(retired_limit, 16), AT(spans, 24), AT(processors, 28),
         AT(cores, 32), AT(fanout, 36), AT(cap_may_rise, 38), AT(boot, 40));
  LAYOUT(Span, 16, AT(word, 0), AT(hints, 8));
  LAYOUT(StructureRecord, 64, AT(word, 0), AT(root, 8), AT(shared_classes, 24), AT(shared_spans, 40));
  LAYOUT(Timetable, 1072, AT(bookings_, 0), AT(futexes_, 8), AT(booked_, 1032), AT(woken_, 1040),
         AT(following_, 1048), AT(origin_, 1056), AT(attended_, 1064));
  LAYOUT(TrackingHeader, 1024, AT(membership, 128), AT(membership_changed, 136), AT(completed, 256),
         AT(polled_until, 384), AT(processes, 512), AT(used_processors, 520), AT(granted_bytes, 640),
         AT(grantable_bytes, 648), AT(crashes, 768), AT(miscounts, 896));
  LAYOUT(Use, 1, VALUE(free, 0), VALUE(draft, 1), VALUE(live, 2), VALUE(freeing, 3));
}

}  // namespace gracetree::host

namespace gracetree::classifier {

TEST(SharedLayout, OfTheTables) {
  LAYOUT(Address, 16, AT(high, 0), AT(low, 8));
  LAYOUT(BlockSizes::Size, 12, AT(bytes, 0), AT(rules, 4), AT(peak, 8));
  LAYOUT(Bucket, 64, AT(slots, 0), AT(overflows, 56));
  LAYOUT(ChangeKind, 4, VALUE(kEdits, 0), VALUE(kExpiry, 1), VALUE(kLoad, 2), VALUE(kRollback, 3));
  LAYOUT(CounterCell, 16, AT(packets, 0), AT(bytes, 8));
  LAYOUT(CounterHome, 80, AT(cell, 0), AT(owner, 16), AT(stamp, 24), AT(rest, 32), AT(name, 48));
  LAYOUT(CounterIndex::Line, 64, AT(places, 0), AT(hints, 56));
  LAYOUT(CounterName, 32, AT(table, 0), AT(key, 4));
  LAYOUT(CounterSet, 1605760, AT(cores, 0), AT(columns, 4), AT(per_column, 8), AT(home_pages, 16),
         AT(column_pages, 64), AT(homes_used, 32832), AT(index, 32896));
  LAYOUT(DetailsNode, 32, AT(handles, 0), AT(name, 8));
  LAYOUT(Division, 72, AT(sieve_, 0), AT(had_crowd_, 3), AT(count_, 4), AT(hashed_, 8));
  LAYOUT(EditCounts, 16, AT(begun, 0), AT(ended, 8));
  LAYOUT(EditedMatches::Entry, 56, AT(place_after, 0), AT(before, 8), AT(after, 32));
  LAYOUT(EditedNumbers, 262160, AT(counts, 0), AT(numbers, 16));
  LAYOUT(Family, 1, VALUE(kIpv4, 1), VALUE(kIpv6, 2), VALUE(kAny, 3));
  LAYOUT(Forest, 576, AT(zero, 0), AT(scoring, 4), AT(log, 8), AT(index_id, 16), AT(lists_ipv6_sources, 25),
         AT(asks_sets_first, 26), AT(missing, 32), AT(division, 40), AT(roots, 128), AT(applied, 384),
         AT(used_bytes, 392), AT(insertions, 400), AT(has_strays, 408), AT(capacity, 416),
         AT(planned_bytes, 424), AT(planned_rules, 432), AT(open_leaves, 440), AT(debt, 568));
  LAYOUT(Fragment, 1, VALUE(kNo, 1), VALUE(kFirst, 2), VALUE(kLater, 4), VALUE(kYes, 6), VALUE(kAny, 7));
  LAYOUT(HashedTuple, 8, AT(tuple, 0), AT(floor, 4));
  LAYOUT(HeldSpans, 16, AT(until, 0), AT(spans, 8), AT(block_bytes, 12));
  LAYOUT(History::Head, 32, AT(revision, 0), AT(time_ms, 8), AT(table, 16), AT(origin, 20), AT(bytes, 24),
         AT(kind, 28));
  LAYOUT(IndexHeader, 29056, AT(zero, 0), AT(seed, 4), AT(bucket_count, 8), AT(number_bucket_count, 12),
         AT(number_costs, 16), AT(wide, 24), AT(more_crowds, 60), AT(has_crowd, 64), AT(doomed_fork, 68),
         AT(crowds, 128), AT(tuples, 256), AT(sieve, 2304));
  LAYOUT(Journal, 262232, AT(kind, 0), AT(totals, 8), AT(swap, 16), AT(epoch, 32), AT(retirement, 40),
         AT(touched, 80), AT(overflowed, 84), AT(touches, 88));
  LAYOUT(Journal::Kind, 8, VALUE(kNone, 0), VALUE(kSwap, 1), VALUE(kStaged, 2));
  LAYOUT(Journal::Retirement, 40, AT(disposal, 0), AT(keep_old, 32));
  LAYOUT(Journal::Swap, 16, AT(slot, 0), AT(before, 8));
  LAYOUT(Journal::Touch, 16, AT(position, 0), AT(block, 8));
  LAYOUT(Lane, 64, AT(block, 0), AT(position, 8), AT(gate_low, 12), AT(epoch, 16), AT(keeps_old, 24),
         AT(gate_high, 28), AT(changes, 32), AT(bytes, 40), AT(fresh, 48), AT(odd_bytes, 56));
  LAYOUT(Leaf<2>, 256, AT(addresses, 0), AT(first_ports, 64), AT(port_widths, 96), AT(forbidden_signs, 128),
         AT(scores, 160), AT(positions, 192), AT(free_bits, 224), AT(next, 240), AT(run_length, 248),
         AT(first_score, 252));
  LAYOUT(Leaf<5>, 512, AT(addresses, 0), AT(first_ports, 256), AT(port_widths, 288), AT(forbidden_signs, 320),
         AT(scores, 352), AT(positions, 384), AT(free_bits, 416), AT(next, 480), AT(run_length, 488),
         AT(first_score, 492));
  LAYOUT(Leftover, 24, AT(waits, 0), AT(gate, 8), AT(ticket, 16));
  LAYOUT(LinkLog, 256640, AT(placeholder, 0), AT(id, 576), AT(count_, 584), AT(first_of_index_, 592),
         AT(read_until_, 600), AT(records_, 640));
  LAYOUT(LockQueue, 16, AT(booked_until_, 0), AT(standing_, 8));
  LAYOUT(Match, 24, AT(source, 0), AT(destination, 4), AT(source_ports, 8), AT(destination_ports, 12),
         AT(source_length, 16), AT(destination_length, 17), AT(protocol, 18), AT(protocol_mask, 19),
         AT(tcp_flags, 20), AT(tcp_flags_mask, 21), AT(icmp_code, 22), AT(icmp_code_mask, 23));
  LAYOUT(NoteCounts, 8, AT(deadlines, 0), AT(counters, 4));
  LAYOUT(NumberBucket, 64, AT(entries, 0), AT(tags, 48), AT(overflows, 60));
  LAYOUT(OldTables, 32, AT(bytes, 0), AT(last, 8));
  LAYOUT(PackedDetails, 64, AT(source, 0), AT(destination, 16), AT(bounds, 32), AT(source_length, 44),
         AT(destination_length, 45), AT(tcp_flags, 46), AT(tcp_flags_mask, 47), AT(family, 48),
         AT(fragment, 49), AT(list_entries, 50), AT(expiry, 52), AT(counter, 53), AT(states_comment, 54),
         AT(comment_bytes, 55), AT(expiry_ms, 56));
  LAYOUT(PackedDetails::Counter, 1, VALUE(kUnstated, 0), VALUE(kOff, 1), VALUE(kOn, 2));
  LAYOUT(PackedDetails::Expiry, 1, VALUE(kUnstated, 0), VALUE(kNone, 1), VALUE(kUntil, 2),
         VALUE(kExpiresIn, 3));
  LAYOUT(PackedSizes, 3176, AT(copy, 0), AT(notes, 1368), AT(held, 1376));
  LAYOUT(PortRange, 4, AT(low, 0), AT(high, 2));
  LAYOUT(PrefixSieve::Shape, 3, AT(bits, 0), AT(by_source, 1), AT(by_destination, 2));
  LAYOUT(Rule, 36, AT(key, 0), AT(action, 28), AT(version, 32));
  LAYOUT(RuleKey, 28, AT(number, 0), AT(match, 4));
  LAYOUT(SharedEdits, 450576, AT(edited, 0), AT(matches, 262160), AT(tags, 319504));
  LAYOUT(SharedState, 5312, AT(end_of_full_start, 0), AT(old_tables, 32), AT(note_counts, 64),
         AT(recorded_revision, 80), AT(bytes_beside, 88), AT(named_bytes, 128), AT(held_room, 136),
         AT(caught_up_at, 448), AT(held_spans, 456), AT(last_edits, 4056), AT(limits, 5096),
         AT(restore_mark, 5136), AT(hidden_side, 5184), AT(side, 5188), AT(sides_taken, 5192),
         AT(side_counts, 5200), AT(has_named_sets, 5216), AT(allotment, 5248), AT(size, 5288),
         AT(has_small_slot, 5296));
  LAYOUT(SharedState::Blocks, 2768, AT(sizes, 0), AT(largest_staged_block, 2752), AT(last_filler, 2760));
  LAYOUT(SharedState::FullStart, 322368, AT(head, 0), AT(edited, 64), AT(blocks, 262224),
         AT(matches, 264992));
  LAYOUT(SharedState::Head, 40, AT(switching_load, 0), AT(switching_position, 8), AT(superseded, 16),
         AT(last_switch, 24), AT(largest_block, 32));
  LAYOUT(SharedState::SmallStart, 2824, AT(head, 0), AT(blocks, 40), AT(switches, 2808));
  LAYOUT(SharedUnlinkLog, 327744, AT(tags, 262208));
  LAYOUT(Side, 1, VALUE(kStable, 0), VALUE(kStaged, 1));
  LAYOUT(Sieve, 26728, AT(sets_, 0), AT(whole_, 26624));
  LAYOUT(SlotBlock, 2123584, AT(replica, 0), AT(compact, 5376), AT(locks, 5440), AT(header, 10240));
  LAYOUT(StoredAllotment, 40, AT(is_placed, 0), AT(ceiling, 8), AT(used, 24));
  LAYOUT(StoredAllotment::Amounts, 16, AT(bytes, 0), AT(counters, 8), AT(second_side, 12));
  LAYOUT(StoredExchange, 6536, AT(is_due, 0), AT(baggage, 8));
  LAYOUT(StoredExchange::Baggage, 3264, AT(receiver, 0), AT(side, 4), AT(rules, 8), AT(largest_block, 72),
         AT(within_room, 80), AT(sizes, 88));
  LAYOUT(StoredHeldRoom, 296, AT(bytes, 0), AT(until, 8), AT(current, 16), AT(old_tables, 24));
  LAYOUT(StoredLastEdits, 1040, AT(horizon, 0), AT(pages, 8), AT(waiting_count, 520), AT(waiting, 528));
  LAYOUT(StoredLastEdits::Page, 32, AT(cells, 0), AT(base, 8), AT(last, 16), AT(seed, 24));
  LAYOUT(StoredLimits, 40, AT(quota, 0), AT(within_room, 8), AT(last_rollout, 16), AT(last_abort, 24),
         AT(rollout_steps, 32));
  LAYOUT(StoredRule, 64, AT(rule, 0), AT(forbidden, 36), AT(widths, 40), AT(life, 56));
  LAYOUT(StoredSideCounts, 16, AT(at_start, 0), AT(side_plus_1, 8));
  LAYOUT(StoredSizes, 2752, AT(footprint, 0), AT(state, 8), AT(copies, 16));
  LAYOUT(StoredSizes::Copy, 1368, AT(revision, 0), AT(undeclared_allowance, 8), AT(counting, 16),
         AT(count, 20), AT(sizes, 24));
  LAYOUT(StoredTotals, 32, AT(revision, 0), AT(rules, 8), AT(bytes, 16), AT(mark, 24));
  LAYOUT(TableDirectory, 108984, AT(last_id, 0), AT(peak, 4), AT(decided_at, 8), AT(full_slots, 16),
         AT(unfinished, 22632), AT(may_have_placements, 22636), AT(first_small_id, 22640),
         AT(forest_bytes_at_most, 22648), AT(small, 22656));
  LAYOUT(TableDirectory::SmallSlots, 86328, AT(count, 0), AT(own_offset, 8), AT(rings, 16), AT(pages, 24),
         AT(name_hashes, 376), AT(number_hints, 20792));
  LAYOUT(TableHeader, 2113344, AT(identity, 0), AT(lanes_taken, 8), AT(unlink_log, 16), AT(staging_until, 24),
         AT(lock_queue, 32), AT(phase, 64), AT(root, 72), AT(occupant, 80), AT(workspaces_left_out, 84),
         AT(ring_tag, 86), AT(counters, 88), AT(sets, 96), AT(earlier_sets_for, 104), AT(earlier_sets, 112),
         AT(lanes, 128), AT(workspaces, 4736), AT(tail_after_all_workspaces, 2113152));
  LAYOUT(TableHeader::Tail, 160, AT(old_index, 0), AT(old_forest, 24), AT(bindings, 48), AT(logs_made, 112),
         AT(wants_compiling, 120), AT(huge_pages, 128), AT(claimed_forest_bytes, 144),
         AT(old_forest_bytes, 152));
  LAYOUT(TableLocks, 4800, AT(upgrade, 0), AT(lanes, 64), AT(forest, 4672), AT(pruning, 4736));
  LAYOUT(TableRoot, 48, AT(zero, 0), AT(structure, 8), AT(current, 16), AT(indexes, 24), AT(forest, 40));
  LAYOUT(TableSlot, 88, AT(listed_id_, 0), AT(unlisted_id_, 4), AT(name_, 8), AT(block_, 72),
         AT(unlink_log_, 80));
  LAYOUT(Totals, 32, AT(revision, 0), AT(rules, 8), AT(bytes, 16), AT(mark, 24));
  LAYOUT(TupleEntry, 32, AT(packed, 0), AT(mask, 8), AT(inverted_bound, 24), AT(age_rank, 28));
  LAYOUT(UnlinkLog, 262208, AT(count, 0), AT(entries, 64));
  LAYOUT(UnlinkRing, 1032, AT(count, 0), AT(entries, 8));
  LAYOUT(UnlinkRing::Entry, 16, AT(death, 0), AT(block, 8));
  LAYOUT(WideShapes, 36, AT(shapes_, 0), AT(inverted_bound_, 32));
  LAYOUT(Workspace, 263552, AT(closed, 0), AT(beats, 64), AT(totals_in_use, 72), AT(totals, 80),
         AT(wear, 144), AT(debris, 152), AT(rebuild, 160), AT(unlinked, 192), AT(journal, 1280));
  LAYOUT(Workspace::Rebuild, 32, AT(credit, 0), AT(index, 8), AT(backed, 16), AT(cursor, 24));
  LAYOUT(compact::Header, 32, AT(switches, 0), AT(roots, 8), AT(listing_beats, 24));
  LAYOUT(compact::Leaf, 2816, AT(numbers, 0), AT(next_number, 244), AT(next, 248), AT(size_classes, 256),
         AT(low, 320), AT(bodies, 352), AT(lack_actions, 2304), AT(details, 2312));
  LAYOUT(compact::Leaf::Body, 32, AT(match, 0), AT(action, 24), AT(version, 28));
  LAYOUT(compact::Root, 1136, AT(zero, 0), AT(structure, 8), AT(state, 16), AT(stored_totals, 24),
         AT(first_leaf, 88), AT(step_bytes, 96), AT(many_steps, 104), AT(few_steps, 112));
  LAYOUT(compact::Root::StoredTotals, 32, AT(revision, 0), AT(rules, 8), AT(bytes, 16), AT(mark, 24));
  LAYOUT(compact::StoredStep, 72, AT(erased, 0), AT(put, 28), AT(bytes, 64), AT(detail_bytes, 68));
  LAYOUT(sets::SetStore, 262272, AT(zero, 0), AT(root, 4), AT(keeps_earlier_roots, 8), AT(missed_at, 16),
         AT(missed_name, 24), AT(distances, 128), AT(chunks, 131200));
  EXPECT_EQ(SlotBlock::kBytesBeforeFull, 322304);
  EXPECT_EQ(SlotBlock::kBytesBeforeSmall, 2880);
}

}  // namespace gracetree::classifier

namespace gracetree::cluster {

TEST(SharedLayout, OfTheAgent) {
  LAYOUT(FeatureLevel, 4, VALUE(k0_7, 0), VALUE(k0_8, 1), VALUE(kLast, 1));
  LAYOUT(ResumeState, 320, AT(version, 0), AT(member, 4), AT(cluster, 8), AT(tenure_of_0_3, 16),
         AT(incarnation, 24), AT(session, 32), AT(started, 40), AT(finished, 48), AT(restoring, 56),
         AT(current, 60), AT(points, 64), AT(heap_bytes, 128), AT(retired_limit, 136), AT(current_at, 144),
         AT(cache_bytes, 152), AT(configured_heap, 160), AT(heap_lowered_at, 168), AT(lists_checkpoints, 176),
         AT(checkpoint_hashes, 184), AT(feature_level, 248), AT(site, 252), AT(checkpoint_level, 316));
  LAYOUT(protocol::LogPoint, 32, AT(batches, 0), AT(position, 8), AT(hash, 16), AT(offset, 24));
}

}  // namespace gracetree::cluster
