// The calls of etcd's v3 API that gracetree uses. They block, and throw Unavailable.
#pragma once

#include "cluster/protocol/log/store.hpp"
#include "cluster/store/etcd/grpc.hpp"
#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd {

struct OwnStatus {
  MemberId id{};
  MemberId leader{};          ///< Zero if it knows of none.
  std::uint64_t applied = 0;  ///< The index of its last applied entry.
  std::uint64_t term = 0;     ///< Of that entry.
  std::uint64_t revision = 0;
  std::uint64_t database_bytes = 0;
  std::uint64_t bytes_in_use = 0;
  std::string version;
};

class Client {
 public:
  /// Talks to coordinator `target`'s etcd, with the certificate of `self`.
  Client(const Config& config, MemberIndex self, MemberIndex target, ShouldCancel should_cancel = {},
         Allowance allowance = {})
      : Client(config, self, config.members.at(target), std::move(should_cancel), std::move(allowance)) {}
  Client(const Config& config, MemberIndex self, const Member& target, ShouldCancel should_cancel = {},
         Allowance allowance = {})
      : channel_(target, config.credentials_of(self), std::move(should_cancel), std::move(allowance)) {}

  /// The next call connects again.
  void disconnect() { channel_.disconnect(); }

  protocol::StoreReply transact(const protocol::StoreRequest& request);
  /// The same, for a request that encode_transaction() has encoded.
  protocol::StoreReply transact(std::string_view transaction, bool has_read);
  void erase(const protocol::KeyRange& range);
  /// Has every member drop the values that were deleted or replaced through that revision.
  void compact(std::uint64_t revision, std::chrono::milliseconds timeout);
  /// Shrinks this member's database, which serves nobody meanwhile.
  void defragment();
  /// Brings `bytes_in_use` up to date within a few seconds, on every member. etcd counts only when it writes.
  void recount_free_pages();
  /// Whether a linearizable read succeeds. Does not throw.
  bool has_quorum(std::chrono::milliseconds timeout = std::chrono::milliseconds(500));
  /// Throws unless one does.
  Doomed read(std::chrono::milliseconds timeout);
  /// Throws Refused unless the value was `before`.
  void doom(const Doomed& before, const Doomed& after);
  OwnStatus status(std::chrono::milliseconds timeout = std::chrono::milliseconds(1500));
  /// Whether the member takes itself for the leader. Unlike status(), it does not wait for the disk.
  bool leads(std::chrono::milliseconds timeout);
  /// For the leader only.
  void hand_leadership_to(MemberId member);

  /// See Voters::identify().
  Members members();
  /// Returns the members, the new one among them.
  Members add_learner(const std::string& peer_url);
  void add_voter(const std::string& peer_url);
  void promote(MemberId learner);
  void move(MemberId member, const std::string& peer_url);
  void remove(MemberId member);

 private:
  GrpcChannel channel_;
};

}  // namespace gracetree::cluster::etcd
