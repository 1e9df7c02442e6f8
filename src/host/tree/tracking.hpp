// The part of a segment that tracks readers: the membership word, the tree and the reports.
//
// It is one range of bytes, committed from the start, and means something only while processes have the
// domain open. So a migration, which runs while nobody else has, makes it afresh. Any change here, or to the
// meaning of a word, needs a new kSegmentVersion.
#pragma once

#include <span>
#include <vector>

#include "gracetree/membership.hpp"
#include "host/segment/layout.hpp"

namespace gracetree::host {

// Where a thread in a section shows itself to scanners.
struct alignas(128) Seat {
  Word word;         // a SeatWord. Written by the occupant; by anyone, with a swap, if vacant or dead
  Watermark passed;  // by the occupant
  std::atomic<std::uint32_t> core;  // by the occupant: where it last ran

  // By anyone who finds the seat late. Advice only: for pacing hurries, and for logging a stall once.
  alignas(64) Word late_key;
  std::atomic<Instant> late_since;
  std::atomic<Instant> next_hurry;
  Word counted_key;
  Word logged_key;
  Word vacant_word;  // as the last parking pass saw it
};

struct alignas(256) Node {
  Word members;                   // generation, a bit for each child that is not parked, and `enlisted`
  alignas(64) Watermark started;  // a copy of the root's, in leaves and delegated subtrees
  alignas(64) Watermark passed;
  alignas(64) Duty scanning;
};

enum class Cause : std::uint32_t { crash, unmatched_exit, lost_exit };

struct Event {
  Identity who;
  Cause cause;
  std::uint32_t depth;
};

struct alignas(128) EventRecord {
  Word number;  // 1 more than its position in the log, once written
  Word logged;  // the same, once some process has logged it
  Word claim;   // in the ring of crashes; see EventLog
  Racy<Event> event;
};

struct alignas(128) EventRing {
  Word count;
  Word delivered;  // as far as some process has passed events on to its callbacks and its log
};

struct TrackingHeader {
  alignas(128) Word membership;  // see Door
  Futex membership_changed;
  alignas(128) Watermark started;  // the newest grace period
  alignas(128) Word processes;     // that have ever taken a ProcessLock
  EventRing crashes;
  EventRing miscounts;
};

// A place's part in tracking. Written by its actor.
struct alignas(64) PlaceRecord {
  std::atomic<Admission> admission;
  Word process;                            // a ProcessToken
  std::array<Bucket, 2> miscount_buckets;  // for unmatched exits, and for lost ones
  Word logged_crash;  // by anyone: the token of the last incarnation whose crash is in the log
};

// The number of nodes at each height of the tree. Height 0 is the seats.
std::vector<std::uint32_t> tree_widths(const Shape& shape);

struct Tracking {
  // Points the arrays into the range that starts at `base`, unless that is null. Returns the range's size.
  std::size_t lay_out(std::byte* base, const Shape& shape);
  // Overwrites whatever the range held. Every grace period up to `newest` counts as over, so a migration
  // passes a number that no queued free's ticket is ahead of by more than one.
  void initialise(Ticket newest, Membership membership) const;

  std::span<std::byte> bytes;
  TrackingHeader* header = nullptr;
  std::span<Seat> seats;
  std::span<Node> nodes;
  std::span<PlaceRecord> places;
  std::span<EventRecord> crashes;
  std::span<EventRecord> miscounts;
};

}  // namespace gracetree::host
