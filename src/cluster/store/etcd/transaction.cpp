#include "cluster/store/etcd/transaction.hpp"

#include "cluster/protocol/log/pieces.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/grpc_session.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace etcdserverpb;
using Writer = protozero::pbf_writer;

/// More than a usual transaction takes besides its values.
constexpr std::size_t kRoomForSteps = 1024;

}  // namespace

void add_step(Writer& transaction, std::uint32_t branch, std::uint32_t kind, const std::string& key,
              const std::string& second) {
  static_assert(+RangeRequest::kKey == +PutRequest::kKey && +DeleteRangeRequest::kKey == +PutRequest::kKey &&
                +RangeRequest::kRangeEnd == +PutRequest::kValue &&
                +DeleteRangeRequest::kRangeEnd == +PutRequest::kValue);
  Writer step(transaction, branch);
  Writer request(step, kind);
  request.add_bytes(PutRequest::kKey, key);
  // etcd takes a range's end that is present but empty to mean every later key.
  if (!second.empty()) request.add_bytes(PutRequest::kValue, second);
}

std::string encode_transaction(const protocol::StoreRequest& request) {
  std::string out;
  out.reserve(kRoomForSteps + request.bytes());
  Writer writer(out);
  const auto add_reads = [&](std::uint32_t branch) {
    add_step(writer, branch, RequestOp::kRequestRange, protocol::kHeadKey, {});
    if (request.read)
      add_step(writer, branch, RequestOp::kRequestRange, request.read->begin, request.read->end);
  };
  if (request.if_head) {
    const auto expected = request.if_head->empty() ? field(Compare::kVersion, std::uint64_t{0})
                                                   : field(Compare::kTarget, CompareTarget::kValue) +
                                                         field(Compare::kValue, *request.if_head);
    writer.add_message(TxnRequest::kCompare, field(Compare::kKey, protocol::kHeadKey) + expected);
    for (const auto& [key, value] : request.puts)
      add_step(writer, TxnRequest::kSuccess, RequestOp::kRequestPut, key, *value);
    if (request.erase)
      add_step(writer, TxnRequest::kSuccess, RequestOp::kRequestDeleteRange, request.erase->begin,
               request.erase->end);
    add_reads(TxnRequest::kFailure);
  }
  // etcd logs a transaction that has any step but reads. No key has this name.
  if (request.ordered) add_step(writer, TxnRequest::kSuccess, RequestOp::kRequestDeleteRange, "-", {});
  add_reads(TxnRequest::kSuccess);
  return out;
}

protocol::StoreReply decode_reply(std::string_view response, bool has_read) {
  std::vector<std::string_view> ranges;
  for (const auto step : each_at(response, TxnResponse::kResponses)) {
    for (const auto range : each_at(step, ResponseOp::kResponseRange)) ranges.push_back(range);
  }
  if (ranges.size() != (has_read ? 2 : 1)) throw Unavailable("etcd left a read out of its answer");
  if (number_at(ranges.front(), RangeResponse::kCount) > 1)
    throw Unavailable("etcd gave other keys with the head");
  protocol::StoreReply reply{
      .head = std::string(bytes_at(bytes_at(ranges.front(), RangeResponse::kKvs), mvccpb::KeyValue::kValue))};
  if (!has_read) return reply;
  std::vector<std::string_view> values;
  for (const auto pair : each_at(ranges.back(), RangeResponse::kKvs))
    values.push_back(bytes_at(pair, mvccpb::KeyValue::kValue));
  reply.values = protocol::join_pieces(values);
  return reply;
}

}  // namespace gracetree::cluster::etcd
