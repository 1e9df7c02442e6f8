#include "harness/fleet/updates.hpp"

#include "classifier/cluster/record.hpp"
#include "cluster/io/bytes.hpp"
#include "harness/fleet/ledger.hpp"

namespace gracetree::fleet {

Updates::Updates(const workload::Workload& workload)
    : source_(workload), writers_(workload.machine.writers) {}

// The version follows from the serial, so that the writer can give the action that readers check.
std::string Updates::encode(std::uint64_t serial, std::uint32_t rule, std::uint32_t bytes) const {
  const std::uint64_t count = serial % (std::uint64_t{1} << kSerialCountBits);
  const auto version =
      static_cast<std::uint32_t>((count * writers_ + (serial >> kSerialCountBits)) % (UINT32_MAX - 1) + 2);
  classifier::RuleEdit edit{
      .number = rule + 1, .action = classifier::seal(rule + 1, version), .version = version};
  if (rule_bytes().min != rule_bytes().max) edit.bytes = bytes;
  const classifier::Conditions conditions{.room = edit.bytes ? std::uint64_t{1} << 40 : 0};
  return cluster::pack(serial) + classifier::encode_change(conditions, {&edit, 1});
}

std::unique_ptr<cluster::Replica> Updates::make_replica(const Domain& domain,
                                                        classifier::ReplicaOptions options) const {
  if (!classifier::Table::create(domain).index()) source_.fill(domain, {.threads = options.threads});
  return classifier::make_replica(domain, std::move(options));
}

std::uint64_t take_serial(std::string_view& update) {
  return update.size() < sizeof(std::uint64_t) ? 0 : cluster::take<std::uint64_t>(update);
}

}  // namespace gracetree::fleet
