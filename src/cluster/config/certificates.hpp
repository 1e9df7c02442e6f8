// A cluster's own certificate authority. A member's name is its certificate's common name.
//
// Running members read these files again whenever they change, and each file is replaced by a rename. A
// coordinator keeps its key, since etcd fails its handshakes while a key and a certificate do not match. A
// host gets a new key with each certificate, so that a revoked key never becomes good again. A lock on the
// folder orders the processes that issue.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <functional>
#include <optional>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// A certificate this close to its expiry is warned of, and is issued anew by `init` and `up`.
inline constexpr std::chrono::days kRenewalMargin{30};

/// Issues the certificate of `member` if it needs one and the cluster has no tls_directory. Returns its
/// files.
Credentials provide_credentials(const Config& config, MemberIndex member);

/// Gives `members` new certificates. Like Config::issue_certificates, it also prolongs an authority that
/// expires within kRenewalMargin or is not yet valid, which changes ca.crt.
void renew_certificates(const Config& config, std::span<const MemberIndex> members);

/// Whether some release of gracetree made the authority, and not the operator.
bool is_made_here(const X509& authority);

/// A name that only the coordinators' certificates bear, so that etcd can refuse a host's.
inline constexpr std::string_view kCoordinatorsName = "coordinator.gracetree.invalid";

/// Whether the certificate bears that name. Those of release 0.3.0 do not.
bool is_admitted_by_etcd(X509& certificate);

/// A name that only the certificates of this cluster's hosts bear, since release 0.6.0.
std::string hosts_name(const Config& config);

/// A new key and its certificate, as PEM, for a command that keeps neither. Throws Error without ca.key.
std::string issue_passing_credentials(const Config& config, const std::string& name);

inline bool runs_etcd(const Config& config, MemberIndex member) {
  return config.coordinator_count() > 1 && member < config.coordinator_count();
}

/// For a new cluster. Throws Error if its folder has the authority of another, whose keys it would admit.
void refuse_earlier_authority(const Config& config);

/// Each step must have reached every machine before the next is taken.
enum class AuthorityStep : std::uint8_t {
  kTrustBoth = 1,  ///< ca.crt holds the old authority and a new one.
  kReissue,        ///< The new one has signed every member's certificate.
  kDropOld,        ///< ca.crt holds the new one alone.
};

/// Takes the next step in replacing the authority, and says which. A step counts as taken only once
/// `announce` has returned; until then the next call finishes and announces the same one.
AuthorityStep advance_authority(const Config& config,
                                const std::function<void(AuthorityStep)>& announce = {});

/// Whether this machine has the key that issues for members elsewhere. `here` have their folders on it.
bool issues_for_others(const Config& config, std::span<const MemberIndex> here);

/// Removes the files of a folder of certificates, unless another cluster may be using them. Returns whether
/// that was the end of the authority, whose key was among them.
bool erase_certificates(const Config& config);

}  // namespace gracetree::cluster
