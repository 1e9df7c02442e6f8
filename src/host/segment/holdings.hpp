// The records for the heap, the queues, shared cores and identity.
//
// Zeroed memory is a valid first state, also beside the heap of an older version. Any change here, or to the
// meaning of a word, needs a new kSegmentVersion.
#pragma once

#include "gracetree/identity.hpp"
#include "host/read/timetable.hpp"
#include "host/segment/home.hpp"
#include "host/segment/layout.hpp"

namespace gracetree::host {

inline constexpr std::size_t kOwnerRecords = 4096;
inline constexpr std::size_t kDeadThreadHints = 4093;

// What tells a file from its copies.
struct FileStamp {
  std::uint64_t device;
  std::uint64_t inode;
  std::uint64_t born_ns;  // 0 where the file system does not say

  bool operator==(const FileStamp&) const = default;
};

// Written once, before HoldingsHeader::owner names it.
struct OwnerRecord {
  Name cluster;
  Name application;
  Name history;
  Name member;
  DomainId domain;
};

struct alignas(64) StructureRecord {
  Word word;                // a StructureWord
  Racy<BlockVersion> root;  // as a draft. Written by the opener, while the word says so
  // A bit for each size class whose new blocks go to shared spans. Release 0.7.0 left zeros here.
  std::array<Word, 2> shared_classes;
  Word shared_spans;  // a bit for each such span that has had one of them, by its number modulo 64
};

// What a segment was made for.
enum class Purpose : std::uint64_t { ordinary, default_domain };

struct HoldingsHeader {
  // Written only by a process that has the file to itself.
  DomainId id;
  FileStamp stamp;

  Word owner;  // 0, or 1 more than the number of an OwnerRecord
  Word owner_records_used;

  // See copies.cpp.
  Word tripwire;
  Word tripwire_tests;

  Purpose purpose;  // set before the file has a name

  Word reserved_spans;  // advice: Heap::reserve() has committed spans up to here, and none has been given up

  // Since version 5.
  Home home;
  Word open_tripwire_tests;  // see copies.cpp
  Word old_awaited_until;

  alignas(128) Word structures_used;  // how many records have ever been opened
  std::atomic<Instant> next_sweep;    // advice: keeps all sweepers but one asleep
  std::uint32_t slack_spans;          // of Shape::spans; see heap.hpp. Fixed at creation, since version 5
  bool cores_share_records;           // see Segment::rank_cores()
  Word old_data_at_close;
  Word more_structures;       // 0, or the offset of further records; see Structures::allow_sharing()
  Word more_structures_used;  // as `structures_used`
  std::array<StructureRecord, kMaxStructures> structures;
};

static_assert(offsetof(HoldingsHeader, structures_used) == 128 &&
              offsetof(HoldingsHeader, structures) == 192);

struct Holdings {
  HoldingsHeader* header = nullptr;
  // By head; written by the holder of the head's draft. The first tail's is 1 if the extent is backed later.
  std::span<std::atomic<std::uint32_t>> extent_spans;
  std::span<Word> spare_spans;   // a bit for each span that may be empty
  std::span<Word> roomy_queues;  // a bit for each queue that may have entries and room; see Queues::offer()
  std::span<Word>
      builders;             // by processor: 0, or the structure that it builds; see Structures::add_builder()
  std::span<Word> writers;  // a bit for each actor that has ever built a structure or owned a queue
  std::span<CoreRecord> cores;  // in topology order
  std::span<std::atomic<std::int32_t>>
      dead_threads;               // advice: ids that were found dead, each at its remainder
  std::span<OwnerRecord> owners;  // committed as they come into use
};

}  // namespace gracetree::host
