// The calls of etcd's v3 API that gracetree uses. They block, and throw Unavailable.
#pragma once

#include "cluster/protocol/log/store.hpp"
#include "cluster/store/etcd/grpc.hpp"

namespace gracetree::cluster::etcd {

enum class MemberId : std::uint64_t {};

struct ListedMember {
  MemberId id{};
  std::string peer_url;
  bool learner = false;
};

struct OwnStatus {
  MemberId id{};
  std::uint64_t database_bytes = 0;
  std::uint64_t bytes_in_use = 0;
};

class Client {
 public:
  /// Talks to coordinator `target`'s etcd, with the certificate of `self`.
  Client(const Config& config, MemberIndex self, MemberIndex target, ShouldCancel should_cancel = {})
      : channel_(config.members.at(target), config.credentials_of(self), std::move(should_cancel)) {}

  protocol::StoreReply transact(const protocol::StoreRequest& request);
  void erase(const protocol::KeyRange& range);
  /// Shrinks this member's database, which serves nobody meanwhile.
  void defragment();
  /// Whether a linearizable read succeeds. Does not throw.
  bool has_quorum(std::chrono::milliseconds timeout = std::chrono::milliseconds(500));
  OwnStatus status();

  std::vector<ListedMember> members();
  /// Returns the members, the new one among them.
  std::vector<ListedMember> add_learner(const std::string& peer_url);
  void promote(MemberId learner);
  void move(MemberId member, const std::string& peer_url);
  void remove(MemberId member);

 private:
  GrpcChannel channel_;
};

}  // namespace gracetree::cluster::etcd
