// The rule by which a change is refused for lack of room, from FeatureLevel::k0_8 on.
//
// A table has a size, which follows from its present rules alone. It may grow while its size stays within its
// quota, and all the sizes together, with those of unfreed tables, within the room.
//
// Where the blocks lie is no part of the rule. Each member has slack beyond its heap for the spans that are
// partly empty, and its Tidier keeps those few. journal/capacity.md has the reasons, and span_rule.hpp the
// rule for earlier records. Stored records are judged by these figures, so they must never change.
#pragma once

#include <algorithm>

#include "classifier/cluster/records/record.hpp"

namespace gracetree::classifier {

inline constexpr std::uint64_t kRoomUnit = 1 << 20;
inline constexpr std::uint64_t kBytesOfCounter = 2 << 10;
// Each named table takes this much beside its size. It pays for the table's fixed parts, and twice for the
// next.
inline constexpr std::uint64_t kBytesOfTable = 128 << 10;
// However full the room is, a table may grow to this size, and emergencies may add this much to it.
inline constexpr std::uint64_t kOwnRoom = 32 << 10;
// While a load replaces a table, this much of the smaller one lies in what is set aside for old versions.
inline constexpr std::uint64_t kSmallLoad = 8 * kRoomUnit;

constexpr bool judges_by_size(cluster::FeatureLevel level) { return level >= cluster::FeatureLevel::k0_8; }

constexpr std::uint64_t size_of(const Totals& table, std::uint32_t counters) {
  return table.bytes + table.rules * kIndexBytesOfRule + counters * kBytesOfCounter;
}

// What is left of `whole`, or 0.
constexpr std::uint64_t left_of(std::uint64_t whole, std::uint64_t taken) {
  return whole - std::min(whole, taken);
}

// `room` is what the other tables leave.
constexpr bool may_take(std::uint64_t room, std::uint64_t before, std::uint64_t after) {
  return after <= std::max({room, before, kOwnRoom});
}

// From the two sizes, since both tables exist at the switch.
constexpr std::uint64_t needed_for_load(std::uint64_t live, std::uint64_t next) {
  return live + next - std::min({live, next, kSmallLoad});
}

// A table that an earlier release let grow past the room can still be returned to, with half of what is set
// aside.
inline std::uint64_t room_for_rollback(const Conditions& rollback, std::uint64_t next) {
  return rollback.room + (next > rollback.room ? rollback.retired_reserve.value_or(0) / 2 : 0);
}

// How far emergencies may take a table past the room, while they have taken the others so far past it. The
// reserve is lent by what is set aside for old versions, which keeps a quarter, and enough for a small load.
inline std::uint64_t most_borrowed(const Conditions& emergency, std::uint64_t by_others) {
  constexpr std::uint64_t kLargestReserve = 32 << 20;
  const std::uint64_t set_aside = emergency.retired_reserve.value_or(0);
  const std::uint64_t reserve =
      std::min(left_of(set_aside, std::max(set_aside / 4, kSmallLoad)), kLargestReserve);
  return std::max(left_of(reserve, by_others) / 2, kOwnRoom);
}

}  // namespace gracetree::classifier
