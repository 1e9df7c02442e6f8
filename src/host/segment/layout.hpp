// The records in a segment. Zeroed memory is a valid first state for all but the mutexes and watermarks.
// Any change here, or to the meaning of a word, needs a new kSegmentVersion, and a step in upgrade.hpp.
#pragma once

#include <pthread.h>

#include "gracetree/snapshot.hpp"
#include "host/heap/size_classes.hpp"
#include "host/os/atomics.hpp"
#include "host/recovery/job_lease.hpp"

namespace gracetree::host {

inline constexpr std::array<char, 12> kSegmentMagic = {"gracetree\r\n"};
inline constexpr std::uint32_t kSegmentVersion = 5;
// The same records and those of pins. A program that knows only version 5 would free a pinned block.
inline constexpr std::uint32_t kPinningVersion = 6;

inline constexpr unsigned kServiceActors = 1024;  // housekeepers and handler threads, in all processes
inline constexpr unsigned kExtraHandles = 32768;  // that may be open, beside one for each processor
inline constexpr unsigned kCoreTableSize = 8192;
inline constexpr unsigned kQueueEntries = 512;
inline constexpr unsigned kQueuesPerActor = 4;  // that one can own at a time
inline constexpr unsigned kDirectoryEntries = 1024;
inline constexpr unsigned kMaxKinds = 127;
inline constexpr unsigned kActorBits = 17;
inline constexpr std::uint64_t kActorMask = bit(kActorBits) - 1;

// A thread that holds a place in the roster: a processor, a housekeeper or a handler thread.
enum class ActorId : std::uint32_t {};
constexpr std::uint32_t index_of(ActorId id) { return static_cast<std::uint32_t>(id); }

// A block's place in the side table: its span, and its index there.
class BlockId {
 public:
  static constexpr unsigned kBits = 35;  // enough for the largest heap

  constexpr BlockId() = default;
  constexpr explicit BlockId(std::uint64_t bits) : bits_(bits) {}
  constexpr BlockId(std::uint32_t span, std::uint32_t index)
      : bits_(std::uint64_t{span} * kMaxSpanBlocks + index) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr std::uint32_t span() const { return static_cast<std::uint32_t>(bits_ / kMaxSpanBlocks); }
  constexpr std::uint32_t index() const { return static_cast<std::uint32_t>(bits_ % kMaxSpanBlocks); }

 private:
  std::uint64_t bits_ = 0;
};

enum class Use : std::uint8_t { free, draft, live, freeing };

// A block's word in the side table: version 63..19, holder 18..2, use 1..0. Every change raises the
// version, so a compare-and-swap from a given state succeeds at most once, however late it is tried.
// In a span that structures share, the version's top 15 bits name the block's structure. A late swap there
// could succeed only after a multiple of a billion changes to that one block.
class BlockState {
 public:
  constexpr BlockState() = default;
  constexpr explicit BlockState(std::uint64_t bits) : bits_(bits) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Use use() const { return static_cast<Use>(bits_ & 3); }
  constexpr ActorId holder() const { return static_cast<ActorId>(bits_ >> 2 & kActorMask); }
  constexpr BlockState then(Use use, ActorId holder = {}) const {
    return BlockState{((bits_ >> kVersionShift) + 1) << kVersionShift | std::uint64_t{index_of(holder)} << 2 |
                      static_cast<std::uint64_t>(use)};
  }
  // For a new draft. Its count stays far enough from a carry for the few changes until it is free again.
  constexpr BlockState owned_by(std::uint32_t owner) const {
    constexpr std::uint64_t kLastCount = bit(kOwnerShift) - bit(kVersionShift + 16);
    const std::uint64_t rest = bits_ % bit(kOwnerShift);
    return BlockState{std::uint64_t{owner} << kOwnerShift | (rest < kLastCount ? rest : rest - kLastCount)};
  }
  constexpr std::uint32_t owner() const { return static_cast<std::uint32_t>(bits_ >> kOwnerShift); }
  // A live block has no holder, so that field can say that the sweep of its structure must leave it.
  static constexpr ActorId kSetApart{1};
  constexpr bool set_apart() const { return use() == Use::live && holder() == kSetApart; }
  constexpr bool operator==(const BlockState&) const = default;

 private:
  static constexpr unsigned kVersionShift = kActorBits + 2;
  static constexpr unsigned kOwnerShift = 49;

  std::uint64_t bits_ = 0;
};

// A block in one particular state. It means nothing once the block has moved on.
struct BlockVersion {
  BlockId block;
  BlockState state;
};

// What a free is of: kind 63..57, bytes of payload 56..36, parked 35, block 34..0. The write path's records
// hold whole words only, since reading a word that was stored in parts waits for every earlier store.
class FreeTarget {
 public:
  static constexpr std::uint64_t kWholeBlock = bit(21) - 1;
  static constexpr std::uint64_t kMovedBlock = kWholeBlock - 1;  // all of it too; see Change::moved

  static constexpr Kind kParkedKind{kMaxKinds + 1};

  constexpr FreeTarget() = default;
  constexpr FreeTarget(Kind kind, std::uint64_t bytes)
      : bits_(static_cast<std::uint64_t>(kind) << kKindShift | bytes << kBytesShift) {}
  constexpr Kind kind() const { return static_cast<Kind>(bits_ >> kKindShift); }
  constexpr std::uint64_t bytes() const { return bits_ >> kBytesShift & kWholeBlock; }
  constexpr BlockId block() const { return BlockId{bits_ & kBlockMask}; }
  constexpr FreeTarget of(BlockId block) const { return FreeTarget{(bits_ & ~kBlockMask) | block.bits()}; }
  // Whether the free waits for pins; see parking.hpp. Such frees share queues, whatever their kinds.
  constexpr bool parked() const { return (bits_ & kParked) != 0; }
  constexpr FreeTarget parked(bool is) const { return FreeTarget{(bits_ & ~kParked) | (is ? kParked : 0)}; }
  constexpr Kind queue_kind() const { return parked() ? kParkedKind : kind(); }

 private:
  static constexpr unsigned kKindShift = 57;
  static constexpr unsigned kBytesShift = 36;
  static constexpr std::uint64_t kParked = bit(BlockId::kBits);
  static constexpr std::uint64_t kBlockMask = kParked - 1;
  constexpr explicit FreeTarget(std::uint64_t bits) : bits_(bits) {}
  std::uint64_t bits_ = 0;
};

// What all the frees of one call have in common.
struct FreeParams {
  FreeTarget target;  // but for its block
  std::uint64_t gate;
  Note note;
};

// A deferred free. A queue may hold the same one twice, since only one can change the block's state.
struct Entry {
  FreeTarget target;
  BlockState state;  // live; or freeing, if its claimant died
  Ticket ticket;
  std::uint64_t gate;
  std::uint64_t queued_bytes;  // the queue's running total, with this entry
  FreeId id;
  Note note;

  BlockVersion claim() const { return {target.block(), state}; }
  Kind free_kind() const { return target.kind(); }
};
static_assert(sizeof(Entry) == 64);

using Name = std::array<char, kMaxNameBytes + 1>;

struct Identity {
  Name name;
  std::int32_t process;
  std::int32_t thread;
  std::uint64_t id_space;  // the namespace in which those two mean something
};

// The part of an actor that a roll call reads.
struct alignas(64) Presence {
  pthread_mutex_t mutex;             // robust, and held by the actor for its whole life
  Word life;                         // a Life
  std::atomic<std::int32_t> thread;  // that took the place
  Word turnstile;                    // see turnstile.hpp
};

// A swap in progress. Written by its actor, but for the verdict in Actor::intent_word.
struct Intent {
  std::uint64_t slot_offset;
  std::uint64_t desired;
  std::uint64_t drafts;      // a bit for each of Actor::drafts that it publishes
  std::uint64_t slot_draft;  // the draft that goes into the slot, or kMaxDrafts for an erase
  std::uint64_t retired;     // how many of Actor::retiring
};

// Written only by the actor, except as noted. Adopters read it.
struct alignas(128) Actor {
  Racy<Identity> identity;
  std::atomic<Mode> mode;
  std::atomic<bool> has_queues;
  std::atomic<std::uint32_t> manual_depth;
  std::atomic<Duration> housekeeper_cpu;  // not 0 in a process's housekeeper
  std::array<Word, 2> kinds;              // in a handler thread: a bit for each kind that it runs
  Word operations;                        // numbers intents and frees; never reset
  Word cached_bytes;                      // roughly, in the free blocks that only its BlockCache knows of

  Word intent_word;  // an IntentWord. Others may swap it from `prepared` to a verdict
  Racy<FreeParams> terms;
  Racy<Intent> intent;
  std::array<Racy<BlockVersion>, kMaxAlsoRetired + 1> retiring;
  std::array<Racy<BlockVersion>, kMaxDrafts> drafts;  // written before the block is claimed

  Word freeing;  // odd while `in_hand` is being claimed or run
  Racy<Entry> in_hand;
  Word logged_freeing;  // by stall detectors, to log a stuck handler once

  Word pending_callbacks;  // in a housekeeper: its process's, at its last patrol
};

// Who needs a queue. A few are kept for the later two, so that a full file system stops no free.
enum class QueueUse : std::uint8_t {
  owning,    // a writer, for as long as it likes
  passing,   // a writer that can own none, for one call
  adopting,  // an adopter, for one dead actor
};
// How many queues past those in use each leaves committed, for those whose need is greater.
constexpr std::size_t spare_queues(QueueUse use) {
  return use == QueueUse::owning ? 8 : (use == QueueUse::passing ? 4 : 0);
}

// A ring of deferred frees. One owner appends; anyone consumes.
struct alignas(128) Queue {
  Word owner;  // 0, or an actor's Life::token(). Claimed by swap; the fields on this line are the owner's
  Word tail;
  Word promised_bytes;             // running total, with the retirement being admitted
  Word allowance;                  // pending bytes that the cap has set aside for this queue ...
  Word allowance_epoch;            // ... for as long as Header::cap_epoch has this value
  std::atomic<QueueUse> kept_for;  // by anyone. Those whose need is less pass it over

  alignas(64) Word head;  // raised by any consumer, after freed_bytes
  Word freed_bytes;
  Word sample_position;  // one entry at a time is timed, by the owner and its consumer
  std::atomic<Instant> sample_start;

  alignas(64) std::array<Racy<Entry>, kQueueEntries> entries;
};

struct Span {
  Word word;   // a SpanWord
  Word hints;  // a bit for each group of blocks that may have a free one
};

// A name, bound for good by the swap that sets `key`.
struct alignas(128) Binding {
  Slot root;
  Word key;  // the name's hash, and its region's size
  std::atomic<bool> ready;
  Racy<Name> name;
};

// A token bucket, as the time at which it will be full again.
using Bucket = std::atomic<Instant>;

// Fixed at creation.
struct Shape {
  std::array<char, 12> magic;
  std::uint32_t version;
  std::uint64_t retired_limit;
  std::uint32_t spans;
  std::uint32_t processors;
  std::uint32_t cores;
  std::uint16_t fanout;
  // 1 if the domain was made for a cluster's member, whose cap can rise to a quarter of its heap, and 1
  // more for each whole quarter that `spans` has as slack. Since version 5.
  std::uint16_t cap_may_rise;
  BootId boot;  // its times, thread ids and death marks mean nothing after a reboot
};

// The start of the file. The sentinels follow, before anything else that changes; see copies.cpp.
struct Front {
  Shape shape;
  Word openings;  // 0 until the segment is made, or upgraded, in full

  // Since version 5. Each is 0 if it says nothing, and only release 0.7.0 uses the old ones.
  Word old_finished_opening;
  Word domain;  // stored after Back::domain
  Word old_closed_after;
};
static_assert(sizeof(Front) <= 128);  // where an upgraded segment's old header had only padding

// The end of the mapping.
struct Back {
  Word openings;
  Word domain;  // a word of the id. Since version 5
};

struct Header {
  Shape shape;  // as the segment was made: only Front has its present version

  alignas(128) Watermark old_started;  // the newest grace period, before version 3
  Bucket normal_starts;
  Bucket expedited_starts;

  alignas(128) JobLease reaping;  // moving grace periods along and running frees
  alignas(128) Word old_hurried;  // before version 3
  Word cap_epoch;
  Word gate;
  Word queues_used;

  alignas(128) Word frontier;  // a Frontier
  Word reclaim_cursor;
  std::array<std::atomic<std::uint32_t>, kSizeClasses> newest_span;
  Word unhinted_bytes;  // that dead actors had cached, since the hints were last restored

  alignas(128) Word join_cursor;
  std::atomic<Instant> next_roll_call;
  Word roll_calls;
  Futex handler_call;
  Word old_events;
  Word redone_frees;
  Word old_uses;
  Futex tracking_call;  // for housekeepers that run no frees, when a writer leaves them a grace period

  // Statistics.
  alignas(128) Word refused_retirements;
  Word refused_expedited;
  Word crashes;
  Word nesting_errors;
  Word stalls;
  Word hurry_count;
  Word housekeeper_cpu_ns;
  std::atomic<Instant> unused_since;  // for a DPDK variable that has no reader's id left, or else zero
  alignas(128) std::array<Word, std::tuple_size_v<decltype(Counters::latency_buckets)>> latency_buckets;

  std::array<std::uint16_t, kCoreTableSize> core_ranks;  // fixed: from the system's number to topology order
  std::array<Binding, kDirectoryEntries> directory;
  std::array<Binding, kMaxKinds> kinds;
  std::array<Word, kMaxKinds + 1> unhandled_logged;
};

}  // namespace gracetree::host
