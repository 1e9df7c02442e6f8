// What other commands share with `gracetree certificates`.
#pragma once

#include "cli/cluster_options.hpp"

namespace gracetree::cli {

/// Made before certificates are issued, to tell the operator afterwards if ca.crt has to be copied as well.
class AuthorityWatch {
 public:
  explicit AuthorityWatch(const cluster::Config& config);
  void tell_if_prolonged() const;

 private:
  std::filesystem::path file_;
  std::string before_;
};

/// Throws Broken unless the coordinators have stored the revocation in time.
void revoke_host(const cluster::Config& config, const ClusterOptions& options, const std::string& name,
                 std::chrono::seconds timeout);

}  // namespace gracetree::cli
