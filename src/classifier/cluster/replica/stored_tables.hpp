// Finds the tables in a member's domain, whichever kind of store it has.
#pragma once

#include "classifier/cluster/replica/compact/layout.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// Where a table lies in the domain.
struct StoredTable {
  TableId id;
  std::unique_ptr<RuleStore> store;
  SharedState& shared;
  std::optional<Table> for_lookups;  // nothing if the store is compact, and so has no counts or history
  TableId shown_as = id;             // another only for a rollout's hidden table
};

// For the agent. The first call makes `main` if the domain has none.
StoredTable open_main_table(const Domain& domain, const ReplicaOptions& options);
StoredTable open_named_table(const Domain& domain, const TableSlot& slot, const ReplicaOptions& options);
// Makes a slot hold an empty table. It may be repeated until its last step, which gives the slot the id. With
// `stays_vacant`, no handle sees the table until reveal(), and the slot may be one that it has left.
TableSlot& make_named_table(const Domain& domain, TableId id, std::string_view name,
                            bool stays_vacant = false);
bool is_vacant(const Domain& domain, const TableSlot& slot);
void reveal(const Domain& domain, TableSlot& slot);

// The hidden table of a rollout, as a host has it. Nothing if the table is in none.
std::optional<Table> open_hidden_side(const Table& table);
// Null unless the domain is a coordinator's, and has that table.
compact::Header* find_compact_table(const Domain& domain, TableId id);
// Null unless the domain has a compact table with the name.
compact::Header* find_compact_table(const Domain& domain, std::string_view name);

}  // namespace gracetree::classifier
