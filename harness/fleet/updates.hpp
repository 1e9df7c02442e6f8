// A run's rule table, and the records that change it. A record is a serial, then the classifier's update.
#pragma once

#include <string>

#include "gracetree/classifier/cluster.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::fleet {

class Updates {
 public:
  explicit Updates(const workload::Workload& workload);

  [[nodiscard]] const workload::TableSource& source() const { return source_; }
  [[nodiscard]] std::uint32_t rules() const { return source_.spec().rules; }
  [[nodiscard]] classifier::RuleBytes rule_bytes() const { return source_.spec().rule_bytes; }
  [[nodiscard]] std::string encode(std::uint64_t serial, std::uint32_t rule, std::uint32_t bytes) const;
  // Fills the domain's table, or takes over the one that an earlier agent left.
  [[nodiscard]] std::unique_ptr<cluster::Replica> make_replica(const Domain& domain,
                                                               classifier::ReplicaOptions options) const;

 private:
  workload::TableSource source_;
  std::uint64_t writers_;
};

// Removes the serial from the front of a record's update. Gives 0 for one that has none.
std::uint64_t take_serial(std::string_view& update);

}  // namespace gracetree::fleet
