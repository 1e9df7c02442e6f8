// The classifier's log records and verdicts. docs/internals/formats.md gives the layouts.
#pragma once

#include <vector>

#include "classifier/cluster/records/wire.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// The numbers are stored.
enum class TableOperation : std::uint8_t { kEdit, kCreate, kDelete, kExpire, kSet, kArrange };

// How a record is judged by the room that waits for frees; see held_room.hpp. The numbers are stored.
enum class HeldRule : std::uint8_t { kIgnored, kOrdinary, kEmergency };

// What a record starts with. A load's header is just this.
struct Conditions {
  std::optional<std::uint64_t> revision;
  std::uint64_t room = 0;  // in bytes, a multiple of kRoomUnit; with none, the table may not grow
  // Either of these gives the record format 4.
  // What the heap has for old versions, in the same units. With it the table's size is as BlockSizes counts
  // it.
  std::optional<std::uint64_t> retired_reserve = {};
  // The block, as Domain::rounded_bytes() gives it, that the writer counted against the cap on retired bytes
  // for each replacement that keeps its size. With 0 they are not checked.
  std::uint32_t assumed_block = 0;
  // Any of these gives the record format 5, as does an edit with details or an ICMP code. Decoded text lies
  // in the record.
  TableId table = kMainTable;
  TableOperation operation = TableOperation::kEdit;  // see changes_tables()
  std::string_view table_name = {};
  std::string_view author = {};
  std::uint64_t session = 0;
  bool ends_session = false;  // and does nothing else
  HeldRule held_rule = HeldRule::kIgnored;
  // This gives the record format 6: what the writer counted for those replacements beyond `assumed_block`
  // each.
  std::uint32_t counted_beyond = 0;
  // This gives the record format 7, as does kSet. It is for kCreate and kSet.
  std::optional<std::uint64_t> quota = {};
  // So does this, which is a LayoutChange. It is for kArrange, which begins a rollout in a load's header, and
  // for kCreate.
  std::string_view layout = {};

  // Such a record has a name, which is empty for kArrange, and no edits.
  bool changes_tables() const {
    return operation != TableOperation::kEdit && operation != TableOperation::kExpire;
  }
  // A rollback replaces no single rule, so its header uses `assumed_block` to say that it must leave a rule.
  // No verdict reads that field of a header, in any release. See TableReplica::stage().
  static constexpr std::uint32_t kMustLeaveARule = 16;
  bool must_leave_a_rule() const { return assumed_block == kMustLeaveARule; }
  bool allows(std::size_t block) const { return assumed_block == 0 || block <= assumed_block; }

  bool operator==(const Conditions&) const = default;
};

bool is_valid(const RuleEdit& edit);
// Such an edit gives its record format 7, which needs FeatureLevel::k0_8.
inline bool is_conditional(const RuleEdit& edit) { return edit.if_unchanged_since.has_value(); }
// Whether the change can make the table larger or needs many blocks at once, so that it must carry the room.
inline bool needs_room(std::span<const RuleEdit> edits) {
  return edits.size() > 1 ||
         (!edits.empty() && (edits[0].operation == Operation::kInsert || edits[0].bytes || edits[0].details));
}

// A change with an edit that is not valid gives a record that is malformed.
std::string encode_change(const Conditions& conditions, std::span<const RuleEdit> edits = {});
// Deletes those of these rules whose deadlines have come by the record's logged time. An absent key stands
// for the only rule with its number. The record decodes as erasures, whose wide matches have no terms.
std::string encode_expiry(TableId table, std::span<const RuleKey> keys);
// Appends the record's edits. If the record is malformed, it gives nothing and appends nothing.
std::optional<Conditions> decode_change(std::string_view record, std::vector<RuleEdit>& edits);
// The same, into `conditions`, which must be as new. Copying an optional that has just been written costs the
// applier more than the decoding.
bool decode_change(std::string_view record, Conditions& conditions, std::vector<RuleEdit>& edits);

// The table whose rules the record would change, if it does nothing else. It reads no edit.
std::optional<TableId> table_of_edits(std::string_view record);

// A verdict's cause holds the rejection, the edit that failed, and any side that failed alone. Its value is
// the table's revision.
inline constexpr unsigned kSideShift = 28;
inline cluster::Verdict rejected(Rejection rejection, std::uint64_t revision, std::uint32_t edit = 0) {
  return {edit << 8 | static_cast<std::uint8_t>(rejection), revision};
}
inline Rejection rejection_of(const cluster::Verdict& verdict) {
  if (verdict.cause == cluster::Verdict::kOvertaken) return Rejection::kOvertaken;
  return static_cast<Rejection>(verdict.cause & 0xFF);
}
inline std::uint32_t failed_edit_of(const cluster::Verdict& verdict) {
  return verdict.cause == cluster::Verdict::kOvertaken ? 0 : verdict.cause % (1U << kSideShift) >> 8;
}
inline cluster::Verdict on_side(const cluster::Verdict& refusal, Side side) {
  return {refusal.cause | (1U + static_cast<unsigned>(side)) << kSideShift, refusal.value};
}
inline std::optional<Side> failed_side_of(const cluster::Verdict& verdict) {
  const unsigned side_plus_1 =
      verdict.cause == cluster::Verdict::kOvertaken ? 0 : verdict.cause >> kSideShift;
  return side_plus_1 != 0 ? std::optional(static_cast<Side>(side_plus_1 - 1)) : std::nullopt;
}

// What members say when they will not build such a rollback. The loader's reason ends with it.
inline constexpr std::string_view kRollbackLeavesNoRule = "the rollback would leave no rule";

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
