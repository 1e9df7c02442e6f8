// Certificates that members refuse though their authority is trusted.
//
// A revocation names a member and a time, and covers every certificate of that member issued by then. Each is
// an empty file, revoked/NAME@TIME, in a member's folder. Members pass them to each other, and never forget
// one. The command that revokes, and each member that may write there, also leaves that file beside the
// certificates, which may outlive every folder.
#pragma once

#include <map>
#include <set>

#include "cluster/io/timed_write.hpp"
#include "cluster/io/x509.hpp"

namespace gracetree::cluster {

/// A name from the network becomes that of a file, and a coordinator's certificate cannot be revoked.
bool may_name_a_host(const Config& config, std::string_view name);
/// The same, or the common name of a remote client.
bool may_be_revoked(const Config& config, std::string_view name);

/// Leaves a revocation in the folder of certificates, where each member that starts from there finds it.
/// The revocation is in force already, so a folder that cannot be written is only reported on standard error.
void keep_with_certificates(const Config& config, const std::string& name, std::chrono::sys_seconds time);

class Revocations {
 public:
  using Times = std::map<std::string, std::chrono::sys_seconds, std::less<>>;

  static constexpr const char* kFolder = "revoked";

  Revocations(const Config& config, MemberIndex self);

  /// Takes in what is in the folder. Returns whether any was news.
  bool refresh();
  /// Returns whether it is news. It is in force at once, and on disk once it has been written.
  bool add(const std::string& member, std::chrono::sys_seconds time);
  /// These throw Error if the disk fails or hangs, and may be called again.
  void write(const std::string& member);
  void write_unwritten();
  [[nodiscard]] bool covers(const X509& certificate) const;
  [[nodiscard]] const Times& times() const { return times_; }

 private:
  bool raise(const std::string& member, std::chrono::sys_seconds time);

  std::filesystem::path folder_;
  std::filesystem::path beside_certificates_;
  Times times_;
  std::set<std::string> unwritten_;
  TimedWrite timed_write_;
};

}  // namespace gracetree::cluster
