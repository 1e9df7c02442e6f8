// Who calls a server. Any thread may call.
#pragma once

#include <mutex>

#include "cluster/client/session.hpp"
#include "cluster/config/client_rights.hpp"
#include "cluster/config/revocations.hpp"

namespace gracetree::remote {

// The certificate is no client's, or is no longer good.
class Stranger : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Callers {
 public:
  Callers(cluster::Config config, cluster::MemberIndex host) : config_(std::move(config)), host_(host) {}

  // For a certificate that a handshake has verified. Throws Stranger.
  cluster::ClientRights rights_of(std::string_view pem);
  // Looks again at revocations and the authority. To be called a few times a second.
  void refresh();

 private:
  // The agent knows of a revocation before its disk does, and the disk may fail.
  void ask_for_revocations();

  const cluster::Config config_;
  const cluster::MemberIndex host_;
  cluster::Session agent_{config_, host_, {.timeout = std::chrono::milliseconds(500)}};
  std::mutex mutex_;  // Guards the rest.
  cluster::Revocations revocations_{config_, host_};
  std::map<std::string, cluster::ClientRights, std::less<>> rights_;
  std::chrono::steady_clock::time_point rights_known_since_;
};

}  // namespace gracetree::remote
