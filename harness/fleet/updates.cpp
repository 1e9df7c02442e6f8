#include "harness/fleet/updates.hpp"

#include "classifier/input.hpp"
#include "cluster/io/bytes.hpp"

namespace gracetree::fleet {

Updates::Updates(const workload::Workload& workload) : source_(workload) {
  if (!workload.table.generated()) matches_ = classifier::read_rules(workload.table.rules);
}

std::string Updates::encode(std::uint64_t serial, std::uint32_t rule, std::uint32_t bytes) const {
  if (matches_.empty()) {
    const bool one_size = rule_bytes().min == rule_bytes().max;
    return cluster::pack(serial) +
           classifier::encode_reissue(rule, one_size ? std::nullopt : std::optional(bytes));
  }
  const classifier::Edit edit{classifier::Operation::kReissue, {rule + 1, matches_[rule]}, 0, bytes};
  return cluster::pack(serial) + classifier::encode_edits({&edit, 1});
}

std::unique_ptr<cluster::Replica> Updates::make_replica(const Domain& domain,
                                                        classifier::ReplicaOptions options) const {
  if (matches_.empty()) {
    options.base = source_.spec();
  } else {
    if (!classifier::Table::create(domain).index()) source_.fill(domain, {.threads = 1});
  }
  return classifier::make_replica(domain, std::move(options));
}

std::uint64_t take_serial(std::string_view& update) {
  return update.size() < sizeof(std::uint64_t) ? 0 : cluster::take<std::uint64_t>(update);
}

}  // namespace gracetree::fleet
