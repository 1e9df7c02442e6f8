// What a SetClient and its RuleClient need of each other.
#pragma once

#include "classifier/cluster/client/change_encoder.hpp"
#include "classifier/cluster/client/host_tables.hpp"

namespace gracetree::classifier {

struct RuleClient::Parts {
  ChangeEncoder& encoder;
  const cluster::Loader& loader;
  std::chrono::milliseconds timeout;
};

// For a change whose host could not catch up first.
ChangeReceipt not_begun(const ChangeReceipt& catching_up);

// The refusal of a load that names a set which the host lacks, or that the feature level does not allow.
std::optional<ChangeReceipt> check_address_terms(const Domain& domain, std::span<const RuleLine> lines,
                                                 std::uint64_t revision);
// Gives the refusal of a rollback the name of the set that it lacks.
void explain_missing_set(const Domain& domain, ChangeReceipt& receipt);

}  // namespace gracetree::classifier
