// Field numbers are those of etcd's rpc.proto and kv.proto.
#include "cluster/store/etcd/client.hpp"

#include "cluster/store/etcd/command_line.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kTransactionTimeout = 3s;
constexpr auto kTimeout = 1500ms;

// The messages, each with the fields that are used.
struct Pair {  // Of RangeRequest, PutRequest and DeleteRangeRequest.
  enum : std::uint32_t { kKey = 1, kRangeEndOrValue = 2 };
};
struct Operation {  // RequestOp and ResponseOp.
  enum : std::uint32_t { kRange = 1, kPut = 2, kDelete = 3 };
};
struct Compare {
  enum : std::uint32_t { kTarget = 2, kKey = 3, kVersion = 4, kValue = 7 };
  static constexpr std::uint64_t kTargetValue = 3;
};
struct Txn {
  enum : std::uint32_t { kCompare = 1, kSuccess = 2, kFailure = 3, kResponses = 3 };
};
struct Found {  // RangeResponse, then KeyValue.
  enum : std::uint32_t { kPairs = 2, kValue = 5 };
};
struct Listed {
  enum : std::uint32_t { kId = 1, kPeerUrls = 3, kIsLearner = 5 };
};
struct Membership {  // The requests and responses of the Cluster service.
  enum : std::uint32_t {
    kId = 1,
    kPeerUrls = 1,
    kIsLearner = 2,
    kNewPeerUrls = 2,
    kListed = 2,
    kListedAfterAdd = 3
  };
};
struct Status {
  enum : std::uint32_t {
    kHeader = 1,
    kMemberInHeader = 2,
    kSize = 3,
    kLeader = 4,
    kApplied = 7,
    kSizeInUse = 9
  };
};

std::string operation(std::uint32_t kind, std::string_view key, std::string_view range_end_or_value) {
  return field(kind, field(Pair::kKey, key) + field(Pair::kRangeEndOrValue, range_end_or_value));
}

std::string reads(std::uint32_t branch, const protocol::StoreRequest& request) {
  auto out = field(branch, field(Operation::kRange, field(Pair::kKey, protocol::kHeadKey)));
  if (request.read)
    out += field(branch, operation(Operation::kRange, request.read->begin, request.read->end));
  return out;
}

std::string transaction(const protocol::StoreRequest& request) {
  if (!request.if_head) return reads(Txn::kSuccess, request);
  const auto expected = request.if_head->empty() ? field(Compare::kVersion, std::uint64_t{0})
                                                 : field(Compare::kTarget, Compare::kTargetValue) +
                                                       field(Compare::kValue, *request.if_head);
  auto out = field(Txn::kCompare, field(Compare::kKey, protocol::kHeadKey) + expected);
  for (const auto& [key, value] : request.puts)
    out += field(Txn::kSuccess, operation(Operation::kPut, key, *value));
  if (request.erase)
    out += field(Txn::kSuccess, operation(Operation::kDelete, request.erase->begin, request.erase->end));
  return std::move(out) + reads(Txn::kSuccess, request) + reads(Txn::kFailure, request);
}

}  // namespace

Members Client::members_at(std::string_view response, std::uint32_t tag) const {
  Members members;
  for (const auto listed : each_at(response, tag)) {
    auto& member = members.emplace_back(ListedMember{
        MemberId{number_at(listed, Listed::kId)}, {}, number_at(listed, Listed::kIsLearner) != 0});
    for (Coordinator each = 0; each < kCoordinators; ++each) {
      if (bytes_at(listed, Listed::kPeerUrls) == peer_url(config_, each)) member.coordinator = each;
    }
  }
  return members;
}

protocol::StoreReply Client::transact(const protocol::StoreRequest& request) {
  const auto response = channel_.call("KV/Txn", transaction(request), kTransactionTimeout);
  std::vector<std::string_view> ranges;
  for (const auto step : each_at(response, Txn::kResponses)) {
    for (const auto range : each_at(step, Operation::kRange)) ranges.push_back(range);
  }
  if (ranges.size() != (request.read ? 2 : 1)) throw Unavailable("etcd left a read out of its answer");
  protocol::StoreReply reply{
      .head = std::string(bytes_at(bytes_at(ranges.front(), Found::kPairs), Found::kValue))};
  if (!request.read) return reply;
  for (const auto pair : each_at(ranges.back(), Found::kPairs)) {
    reply.values.push_back(std::make_shared<const std::string>(bytes_at(pair, Found::kValue)));
  }
  return reply;
}

void Client::erase(const protocol::KeyRange& range) {
  channel_.call("KV/DeleteRange", field(Pair::kKey, range.begin) + field(Pair::kRangeEndOrValue, range.end),
                kTransactionTimeout);
}

void Client::defragment() { channel_.call("Maintenance/Defragment", {}, kTransactionTimeout); }

bool Client::has_quorum(std::chrono::milliseconds timeout) {
  try {
    // With no leader the read would only time out.
    if (status(timeout).leader == MemberId{}) return false;
    read(timeout);
    return true;
  } catch (const Unavailable&) {
    return false;
  }
}

void Client::read(std::chrono::milliseconds timeout) {
  channel_.call("KV/Range", field(Pair::kKey, "probe"), timeout);
}

void Client::hand_leadership_to(MemberId member) {
  channel_.call("Maintenance/MoveLeader", field(Membership::kId, static_cast<std::uint64_t>(member)), 500ms);
}

OwnStatus Client::status(std::chrono::milliseconds timeout) {
  const auto response = channel_.call("Maintenance/Status", {}, timeout);
  return {.id = MemberId{number_at(bytes_at(response, Status::kHeader), Status::kMemberInHeader)},
          .leader = MemberId{number_at(response, Status::kLeader)},
          .applied = number_at(response, Status::kApplied),
          .database_bytes = number_at(response, Status::kSize),
          .bytes_in_use = number_at(response, Status::kSizeInUse)};
}

Members Client::members() {
  return members_at(channel_.call("Cluster/MemberList", {}, kTimeout), Membership::kListed);
}

Members Client::add_learner(const std::string& peer_url) {
  const auto request =
      field(Membership::kPeerUrls, peer_url) + field(Membership::kIsLearner, std::uint64_t{1});
  return members_at(channel_.call("Cluster/MemberAdd", request, kTimeout), Membership::kListedAfterAdd);
}

void Client::promote(MemberId learner) {
  channel_.call("Cluster/MemberPromote", field(Membership::kId, static_cast<std::uint64_t>(learner)),
                kTimeout);
}

void Client::move(MemberId member, const std::string& peer_url) {
  channel_.call(
      "Cluster/MemberUpdate",
      field(Membership::kId, static_cast<std::uint64_t>(member)) + field(Membership::kNewPeerUrls, peer_url),
      kTimeout);
}

void Client::remove(MemberId member) {
  channel_.call("Cluster/MemberRemove", field(Membership::kId, static_cast<std::uint64_t>(member)), kTimeout);
}

}  // namespace gracetree::cluster::etcd
