// The classifier's log records and verdicts. docs/rules.md gives the layouts.
#pragma once

#include <vector>

#include "classifier/cluster/wire.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// What a record starts with. A load's header is just this.
struct Conditions {
  std::optional<std::uint64_t> revision;
  std::uint64_t room = 0;  // in bytes, a multiple of kRoomUnit; with none, the table may not grow

  bool operator==(const Conditions&) const = default;
};

bool is_valid(const RuleEdit& edit);
// Whether the edit can make the table larger, so that its record must carry the room.
inline bool may_grow(const RuleEdit& edit) { return edit.operation == Operation::kInsert || edit.bytes; }

// A change with an edit that is not valid gives a record that is malformed.
std::string encode_change(const Conditions& conditions, std::span<const RuleEdit> edits = {});
// Appends the record's edits. If the record is malformed, it gives nothing and appends nothing.
std::optional<Conditions> decode_change(std::string_view record, std::vector<RuleEdit>& edits);
// The same, into `conditions`, which must be as new. Copying an optional that has just been written costs the
// applier more than the decoding.
bool decode_change(std::string_view record, Conditions& conditions, std::vector<RuleEdit>& edits);

// A verdict's cause holds the rejection and the edit that failed. Its value is the table's revision.
inline cluster::Verdict rejected(Rejection rejection, std::uint64_t revision, std::uint32_t edit = 0) {
  return {edit << 8 | static_cast<std::uint8_t>(rejection), revision};
}
inline Rejection rejection_of(const cluster::Verdict& verdict) {
  if (verdict.cause == cluster::Verdict::kOvertaken) return Rejection::kOvertaken;
  return static_cast<Rejection>(verdict.cause & 0xFF);
}
inline std::uint32_t failed_edit_of(const cluster::Verdict& verdict) {
  return verdict.cause == cluster::Verdict::kOvertaken ? 0 : verdict.cause >> 8;
}

// A rollback that took effect has two numbers to tell. The writer's own table gives the revision's high half.
struct RollbackValue {
  std::uint32_t revision_low = 0;
  std::uint32_t discarded = 0;

  std::uint64_t pack() const { return std::uint64_t{discarded} << 32 | revision_low; }
  static RollbackValue unpack(std::uint64_t value) {
    return {static_cast<std::uint32_t>(value), static_cast<std::uint32_t>(value >> 32)};
  }
  // `near` is any revision within 2^31 of this one.
  std::uint64_t revision(std::uint64_t near) const {
    return near + static_cast<std::int32_t>(revision_low - static_cast<std::uint32_t>(near));
  }
};

}  // namespace gracetree::classifier
