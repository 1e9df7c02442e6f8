// The rule by which records from before FeatureLevel::k0_8 are refused for lack of room. It is frozen: stored
// records must keep their verdicts, and release 0.7.0 must give the same ones. capacity.hpp has today's rule.
//
// A span of the heap held blocks of one size and one table. So a size counts for as many spans as it has ever
// needed since the table was built, but no more than it has rules. Spans that a table has given up count
// until their frees have run.
#pragma once

#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/block_sizes.hpp"

namespace gracetree::classifier::span_rule {

inline constexpr std::uint64_t kSmallestTable = 8 << 20;

// The most heap that the table takes, even while its index grows.
std::uint64_t footprint(const BlockSizes& sizes);
// What a table with so many counters counts for them.
std::uint64_t footprint_of_counters(std::uint32_t counters);

// A table before and after a change, and with all the blocks that the change makes. The three sizes are
// absent until counting has begun.
struct Change {
  Totals totals_before, totals_after;
  const std::optional<BlockSizes>&before, &after, &with_old;
};
// `share` has the room that the other tables leave.
bool fits(const Conditions& share, const Change& change);
// Notes in `after` the spans that the change leaves to old versions.
void hold_spans(const BlockSizes& before, const BlockSizes& with_old, BlockSizes& after,
                const cluster::Record& record);
// Whether a record may take `more` bytes, beside live tables of `used` and held spans.
bool fits_beside_held(const Conditions& conditions, std::uint64_t used, std::uint64_t held,
                      std::uint64_t more);

// These two take footprints.
std::uint64_t needed_for_load(std::uint64_t live, std::uint64_t next);
inline bool has_room_for_load(std::uint64_t room, std::uint64_t live, std::uint64_t next) {
  return needed_for_load(live, next) <= std::max(room, live);
}
// For a load of format 3, which counts only the rules' own bytes.
std::uint64_t footprint_of_load(const Totals& live, const Totals& next);

}  // namespace gracetree::classifier::span_rule
