#include "cluster/store/etcd/client.hpp"

#include "cluster/io/bytes.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"
#include "cluster/store/etcd/transaction.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using namespace etcdserverpb;

constexpr auto kTimeout = 1500ms;
constexpr const char* kDoomedKey = "probe";

Members members_at(std::string_view response, std::uint32_t tag) {
  Members members;
  for (const auto listed : each_at(response, tag)) {
    members.push_back({.id = MemberId{number_at(listed, etcdserverpb::Member::kId)},
                       .learner = number_at(listed, etcdserverpb::Member::kIsLearner) != 0,
                       .peer_url = std::string(bytes_at(listed, etcdserverpb::Member::kPeerURLs)),
                       .name = std::string(bytes_at(listed, etcdserverpb::Member::kName))});
  }
  return members;
}

std::string encode(const Doomed& doomed) {
  std::string value = pack(doomed.stamp, doomed.evictions);
  for (const MemberId member : doomed.members) put(value, member);
  return value;
}

}  // namespace

protocol::StoreReply Client::transact(const protocol::StoreRequest& request) {
  return transact(encode_transaction(request), request.read.has_value());
}

protocol::StoreReply Client::transact(std::string_view transaction, bool has_read) {
  std::optional<protocol::StoreReply> reply;
  channel_.stream(kTransactionMethod, transaction, kTransactionTimeout,
                  [&](std::string_view response) { reply = decode_reply(response, has_read); });
  if (!reply) throw Unavailable("etcd gave an empty answer");
  return std::move(*reply);
}

void Client::erase(const protocol::KeyRange& range) {
  channel_.call(
      "KV/DeleteRange",
      field(DeleteRangeRequest::kKey, range.begin) + field(DeleteRangeRequest::kRangeEnd, range.end),
      kTransactionTimeout);
}

void Client::compact(std::uint64_t revision, std::chrono::milliseconds timeout) {
  channel_.call("KV/Compact", field(CompactionRequest::kRevision, revision), timeout);
}

// A lease of the least length is written twice, as it begins and as it ends, and changes no key.
void Client::recount_free_pages() { channel_.call("Lease/LeaseGrant", {}, kTimeout); }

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

Doomed Client::read(std::chrono::milliseconds timeout) {
  const auto response = channel_.call("KV/Range", field(RangeRequest::kKey, kDoomedKey), timeout);
  std::string_view value = bytes_at(bytes_at(response, RangeResponse::kKvs), mvccpb::KeyValue::kValue);
  if (value.empty()) return {};
  Doomed doomed{.stamp = take<std::uint64_t>(value), .evictions = take<std::uint8_t>(value)};
  while (!value.empty()) doomed.members.push_back(take<MemberId>(value));
  return doomed;
}

void Client::doom(const Doomed& before, const Doomed& after) {
  const auto expected = before.stamp == 0 ? field(Compare::kVersion, std::uint64_t{0})
                                          : field(Compare::kTarget, CompareTarget::kValue) +
                                                field(Compare::kValue, encode(before));
  std::string request;
  protozero::pbf_writer writer(request);
  writer.add_message(TxnRequest::kCompare, field(Compare::kKey, kDoomedKey) + expected);
  add_step(writer, TxnRequest::kSuccess, RequestOp::kRequestPut, kDoomedKey, encode(after));
  if (each_at(channel_.call("KV/Txn", request, kTimeout), TxnResponse::kResponses).empty())
    throw Refused("another coordinator is changing etcd's members");
}

void Client::hand_leadership_to(MemberId member) {
  channel_.call("Maintenance/MoveLeader",
                field(MoveLeaderRequest::kTargetID, static_cast<std::uint64_t>(member)), 500ms);
}

// No member has the id zero. Only a leader gets as far as to say so.
bool Client::leads(std::chrono::milliseconds timeout) {
  try {
    channel_.call("Maintenance/MoveLeader", {}, timeout);
  } catch (const Refused& refusal) {
    return std::string_view(refusal.what()).ends_with("transferee");
  }
  return true;
}

OwnStatus Client::status(std::chrono::milliseconds timeout) {
  const auto response = channel_.call("Maintenance/Status", {}, timeout);
  const auto header = bytes_at(response, StatusResponse::kHeader);
  return {.id = MemberId{number_at(header, ResponseHeader::kMemberId)},
          .leader = MemberId{number_at(response, StatusResponse::kLeader)},
          .applied = number_at(response, StatusResponse::kRaftAppliedIndex),
          .term = number_at(response, StatusResponse::kRaftTerm),
          .revision = number_at(header, ResponseHeader::kRevision),
          .database_bytes = number_at(response, StatusResponse::kDbSize),
          .bytes_in_use = number_at(response, StatusResponse::kDbSizeInUse),
          .version = std::string(bytes_at(response, StatusResponse::kVersion))};
}

Members Client::members() {
  return members_at(channel_.call("Cluster/MemberList", {}, kTimeout), MemberListResponse::kMembers);
}

Members Client::add_learner(const std::string& peer_url) {
  const auto request =
      field(MemberAddRequest::kPeerURLs, peer_url) + field(MemberAddRequest::kIsLearner, std::uint64_t{1});
  return members_at(channel_.call("Cluster/MemberAdd", request, kTimeout), MemberAddResponse::kMembers);
}

void Client::add_voter(const std::string& peer_url) {
  channel_.call("Cluster/MemberAdd", field(MemberAddRequest::kPeerURLs, peer_url), kTimeout);
}

void Client::promote(MemberId learner) {
  channel_.call("Cluster/MemberPromote",
                field(MemberPromoteRequest::kId, static_cast<std::uint64_t>(learner)), kTimeout);
}

void Client::move(MemberId member, const std::string& peer_url) {
  channel_.call("Cluster/MemberUpdate",
                field(MemberUpdateRequest::kId, static_cast<std::uint64_t>(member)) +
                    field(MemberUpdateRequest::kPeerURLs, peer_url),
                kTimeout);
}

void Client::remove(MemberId member) {
  channel_.call("Cluster/MemberRemove", field(MemberRemoveRequest::kId, static_cast<std::uint64_t>(member)),
                kTimeout);
}

}  // namespace gracetree::cluster::etcd
