// A request of the store as a transaction of etcd.
#pragma once

#include <protozero/pbf_writer.hpp>

#include "cluster/protocol/log/store.hpp"

namespace gracetree::cluster::etcd {

inline constexpr std::string_view kTransactionMethod = "KV/Txn";
inline constexpr std::chrono::seconds kTransactionTimeout{3};

/// Adds one step to a branch of a transaction. All three kinds have a key, and then a range's end or a value.
void add_step(protozero::pbf_writer& transaction, std::uint32_t branch, std::uint32_t kind,
              const std::string& key, const std::string& second);
std::string encode_transaction(const protocol::StoreRequest& request);
/// `has_read` says whether the request read a range. Throws if the response does not fit it.
protocol::StoreReply decode_reply(std::string_view response, bool has_read);

}  // namespace gracetree::cluster::etcd
