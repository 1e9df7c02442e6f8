// Finds or makes the replica of a domain, whichever store it has.
#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "classifier/cluster/replica/lookup/lookup_store.hpp"
#include "classifier/cluster/replica/replica.hpp"
#include "classifier/cluster/replica/room.hpp"

namespace gracetree::classifier {
namespace {

std::unique_ptr<RuleStore> open_store(const Domain& domain, const ReplicaOptions& options) {
  if (compact::Header::find(domain) != nullptr || (options.compact && !Table::open(domain)))
    return std::make_unique<compact::Store>(domain, compact::Header::of(domain), options.threads);
  Table table = TableAccess::create(domain);
  return std::make_unique<LookupStore>(std::move(table), SharedState::of(domain), options);
}

std::optional<Totals> totals_in(const Domain& domain) {
  if (const compact::Header* header = compact::Header::find(domain)) return header->totals(domain);
  const auto table = Table::open(domain);
  return table ? std::optional(table->totals()) : std::nullopt;
}

}  // namespace

std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options) {
  auto store = open_store(domain, options);
  return std::make_unique<TableReplica>(domain, std::move(store), SharedState::of(domain),
                                        std::move(options));
}

std::optional<TableStatus> table_status(const Domain& domain, const cluster::Config& config) {
  const std::optional<Totals> totals = totals_in(domain);
  if (!totals) return std::nullopt;
  const SharedState* const shared = SharedState::find(domain);
  return TableStatus{totals->revision, totals->rules,
                     shared != nullptr ? shared->footprint(*totals) : BlockSizes::of(*totals).footprint(),
                     room_for(domain, config).room};
}

}  // namespace gracetree::classifier
