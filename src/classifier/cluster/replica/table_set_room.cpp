// What all the tables take of the room beside their sizes, and the allotments of placed tables.
#include "classifier/cluster/replica/table_set.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::classifier {

std::uint64_t bytes_of_slots(bool by_size, std::uint32_t tables) {
  return by_size ? tables * kBytesOfTable : TableDirectory::footprint(tables);
}

// A checkpoint's level is known to the agent alone, unless its tables show it.
void TableSet::follow_checkpoint(const TableList& list) {
  const cluster::ResumeState* const agent = cluster::ResumeState::find(domain());
  if (agent != nullptr) follow(agent->checkpoint_level);
  if (list.first_small_id != kMainTable || list.layout) follow(cluster::FeatureLevel::k0_8);
}

// Once the level has risen, no agent of release 0.7.0 can come back to the domain, so tables may share spans.
void TableSet::change_rule(bool by_size) {
  if (by_size) host::SharedSpans::allow(domain());
  all();
  commons_.by_size = by_size;
  for (const auto& [id, table] : tables_) table->account();
  const TableDirectory* const directory = TableDirectory::find(domain());
  charge_directory(directory != nullptr ? directory->peak.load() : 0);
}

void TableSet::charge_directory(std::uint32_t peak) {
  const std::uint64_t bytes = bytes_of_slots(commons_.by_size, peak);
  commons_.charge(bytes - std::exchange(directory_bytes_, bytes));
}

void TableSet::charge_sets(std::uint64_t bytes) {
  if (bytes != set_bytes_) commons_.charge(bytes - std::exchange(set_bytes_, bytes));
}

std::uint64_t TableSet::more_to_allot(const cluster::Record& record, const Conditions& conditions,
                                      std::uint64_t wanted, std::uint64_t beside,
                                      std::uint64_t& borrowed) const {
  const std::uint64_t used = commons_.bytes_used + beside;
  borrowed = std::min(borrowed, left_of(used, conditions.room));
  if (conditions.held_rule != HeldRule::kEmergency)
    return std::min(wanted, left_of(conditions.room, used + commons_.held.bytes(record.reclaimed)));
  const std::uint64_t in_room = std::min(wanted, left_of(conditions.room, used));
  const std::uint64_t most = most_borrowed(conditions, left_of(used - borrowed, conditions.room));
  const std::uint64_t lent = std::min(wanted - in_room, left_of(most, borrowed));
  borrowed += lent;
  return in_room + lent;
}

}  // namespace gracetree::classifier
