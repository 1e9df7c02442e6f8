#include "harness/fleet/stored_table.hpp"

#include "classifier/cluster/replica/compact/layout.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "classifier/table/digest.hpp"

namespace gracetree::fleet {

using classifier::compact::Header;
using classifier::compact::Leaf;

classifier::Totals stored_totals(const Domain& domain) {
  const Header* compact = Header::find(domain);
  return compact != nullptr ? compact->totals(domain) : classifier::Table::open(domain).value().totals();
}

classifier::TableSummary stored_summary(const Domain& domain) {
  const Header* compact = Header::find(domain);
  if (compact == nullptr) return classifier::Table::open(domain).value().summary();
  classifier::TableSummary summary{.blocks = classifier::SharedState::of(domain).last_edits.blocks()};
  const auto* root = compact->live(domain);
  if (root == nullptr) return summary;
  summary.blocks += root->many_steps.load() ? 2 : 1;
  for (const Leaf* leaf = domain.get<Leaf>(root->first_leaf.load()); leaf != nullptr;
       leaf = domain.get<Leaf>(leaf->next.load())) {
    ++summary.blocks;
    for (const unsigned entry : leaf->in_order()) {
      const auto* details = domain.get<classifier::PackedDetails>(leaf->details[entry].load());
      ++summary.rules;
      summary.blocks += details != nullptr ? 1 : 0;
      summary.digest += digest_of(leaf->rule(entry), details);
    }
  }
  return summary;
}

}  // namespace gracetree::fleet
