// Keeps hosts out of etcd under an authority whose coordinators' certificates may lack kCoordinatorsName.
//
// etcd can demand only one name, but it obeys the name constraints of an authority, and does not check who
// signed one that it is told to trust. So it is given copies that vouch only for the coordinators' addresses.
// A renewal keeps a certificate's names, and so changes nothing here.
#pragma once

#include <set>

#include "cluster/io/x509.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

class Admission {
 public:
  /// Begins with the addresses in the cluster file.
  explicit Admission(const Config& config);

  /// Adds the names in a coordinator's certificate, which may be ahead of this cluster file or behind it.
  void learn(const std::vector<std::string>& names);
  /// For an etcd that is about to start: the authorities of `file` as PEM, narrowed to the names so far.
  [[nodiscard]] std::string narrow(const std::filesystem::path& file);
  /// For one that is started without them.
  void lift() { admitted_.clear(); }
  /// Whether that etcd refuses a certificate with these names.
  [[nodiscard]] bool refuses(const std::vector<std::string>& names) const;
  /// Whether it refuses a name that has been learned since.
  [[nodiscard]] bool is_stale() const { return !admitted_.empty() && admitted_ != names_; }

 private:
  [[nodiscard]] std::string constraints() const;

  std::set<std::string> names_;     // As x509::alternative_name() gives them. They only grow.
  std::set<std::string> admitted_;  // Empty if no authority is narrowed.
};

}  // namespace gracetree::cluster::etcd
