// The part of a segment that tracks readers: the membership word, the tree and the reports.
//
// It is one range of bytes, committed from the start, and means something only while processes have the
// domain open. So a migration, which runs while nobody else has, makes it afresh. Any change here, or to the
// meaning of a word, needs a new kSegmentVersion.
#pragma once

#include <span>
#include <vector>

#include "gracetree/membership.hpp"
#include "host/read/section_state.hpp"
#include "host/segment/layout.hpp"
#include "host/tree/child_word.hpp"

namespace gracetree::host {

inline constexpr unsigned kMaxFanout = 8;  // the words in one cache line

// One line of words, and beside it a line that never changes. A child that does not exist stays idle.
struct alignas(128) Node {
  std::array<Word, kMaxFanout> children;  // each a ChildWord
  std::int64_t above_offset;              // from this node to its own word; 0 at the top

  Word* above() noexcept {
    return above_offset == 0 ? nullptr
                             : reinterpret_cast<Word*>(reinterpret_cast<std::byte*>(this) + above_offset);
  }
  void set_above(Word& word) noexcept {
    above_offset = reinterpret_cast<std::byte*>(&word) - reinterpret_cast<std::byte*>(this);
  }
};

// The newest number, for the processors of one range of places.
struct alignas(128) Copy {
  Watermark started;
  Watermark asks_for_samples;  // advice: a processor that reports this number samples its neighbours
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

// Its own Copy is the original, which no other is ever ahead of.
struct TrackingHeader : Copy {
  alignas(128) Word membership;  // see Door
  Futex membership_changed;
  alignas(128) Watermark completed;  // by whoever reads the top, so that it never seems to go back
  alignas(128) std::atomic<Instant> polled_until;  // some writer lately saw its own frees through
  alignas(128) Word processes;                     // that have ever taken a ProcessLock
  Word used_processors;             // advice: how many of Tracking::used_places are processors'
  alignas(128) Word granted_bytes;  // the sum of all allowances ever asked for; see Queues
  Word grantable_bytes;             // how far that sum may go with no queue looked at
  EventRing crashes;
  EventRing miscounts;
};

// A place's part in tracking. Written by its actor, except as noted.
struct alignas(128) PlaceRecord {
  std::atomic<SectionState> section;  // and by samplers
  std::atomic<std::uint32_t> core;    // where it last ran
  std::atomic<Admission> admission;
  Word process;                            // a ProcessToken
  std::array<Bucket, 2> miscount_buckets;  // for unmatched exits, and for lost ones
  Word logged_crash;    // by anyone: the token of the last incarnation whose crash is in the log
  Word joiner_process;  // by joiners; see turnstile.cpp

  // By anyone who finds the processor late. Advice only: for pacing hurries, and for logging a stall once.
  alignas(64) Word late_key;
  std::atomic<Instant> late_since;
  std::atomic<Instant> next_hurry;
  Word counted_key;
  Word logged_key;
};

constexpr unsigned tree_fanout(const Shape& shape) {
  return shape.fanout < kMaxFanout ? shape.fanout : kMaxFanout;
}
// The number of nodes at each level of the tree, leaves first.
std::vector<std::uint32_t> tree_widths(const Shape& shape);

struct Tracking {
  // Points the arrays into the range that starts at `base`, unless that is null. Returns the range's size.
  std::size_t lay_out(std::byte* base, const Shape& shape);
  // The range must be zeroed. Every grace period up to `newest` counts as over, so a migration
  // passes a number that no queued free's ticket is ahead of by more than one.
  void initialise(Ticket newest, Membership membership) const;

  std::span<std::byte> bytes;
  TrackingHeader* header = nullptr;
  std::span<Copy> copies;
  std::span<Node> nodes;
  std::span<PlaceRecord> places;
  std::span<Word> used_places;  // a bit for each that anybody has ever tried to take
  std::span<EventRecord> crashes;
  std::span<EventRecord> miscounts;

 private:
  Shape shape_{};
};

}  // namespace gracetree::host
