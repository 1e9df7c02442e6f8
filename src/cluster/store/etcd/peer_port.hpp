// Calls to the port at which an etcd member hears its peers, made as etcd's rafthttp makes them. Unlike the
// port for clients, it answers before there is a leader.
#pragma once

#include "cluster/io/stream.hpp"
#include "cluster/store/etcd/types.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// The membership that one member has applied.
struct Electorate {
  std::string cluster;  ///< The header that names it.
  std::vector<MemberId> voters;

  bool operator==(const Electorate&) const = default;
};

/// One connection. Every call blocks, and throws std::exception.
class PeerPort {
 public:
  /// Connects to coordinator `target`'s member with the certificate of `self`, and asks for its membership.
  /// `deadline` holds for all later calls too.
  PeerPort(const Config& config, MemberIndex self, MemberIndex target, Deadline deadline,
           ShouldCancel should_cancel = {})
      : PeerPort(config, self, config.members.at(target), deadline, std::move(should_cancel)) {}
  PeerPort(const Config& config, MemberIndex self, const Member& target, Deadline deadline,
           ShouldCancel should_cancel = {});

  [[nodiscard]] const Electorate& electorate() const { return electorate_; }
  /// Zero unless it is among its own voters.
  [[nodiscard]] MemberId voter() const { return voter_; }

  /// Gives the member a Raft message of that type. `more` has any further fields.
  void deliver(std::uint64_t type, MemberId from, MemberId to, std::string_view more = {});

 private:
  std::string exchange(std::string_view request, std::string_view ending);

  Deadline deadline_;
  TlsSource tls_;
  Stream stream_;
  Electorate electorate_;
  MemberId voter_{};
};

}  // namespace gracetree::cluster::etcd
