#include "cluster/store/log_check.hpp"

#include <numeric>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/store/batch_files.hpp"

namespace gracetree::cluster {
namespace {

using protocol::batches_between;
using protocol::require;

constexpr std::uint64_t kPageBatches = 8;

protocol::Head check_head_and_ledger(std::uint64_t cluster_id, etcd::Client& client) {
  const auto reply =
      client.transact({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
  auto head = protocol::decode_stored<protocol::Head>(reply.head);
  require(reply.head.empty() ? reply.values.empty() : head.cluster_id == cluster_id,
          "its head is missing, or is another cluster's");
  const auto ledger = protocol::decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
  require(ledger.point().batches == head.saved, "its ledger is missing");
  return head;
}

// etcd holds an unbroken run of the last batches, and each names the hash of the one before.
void check_batches(etcd::Client& client, protocol::LogPoint point) {
  const auto read = [&](std::uint64_t after, std::uint64_t through) {
    return client.transact({.read = batches_between(after, through)}).values;
  };
  require(read(point.batches, UINT64_MAX - 1).empty(), "it has batches after its head");
  while (point.batches > 0) {
    auto page = read(point.batches - std::min(point.batches, kPageBatches), point.batches);
    if (page.empty()) return require(read(0, point.batches).empty(), "a batch is missing");
    std::ranges::reverse(page);
    for (const auto& value : page) {
      const auto batch = BatchReference::to(value);
      require(batch.point == point, "a batch is missing or damaged");
      point = batch.previous;
    }
  }
}

}  // namespace

std::string find_damage(std::uint64_t cluster_id, etcd::Client& client, bool is_alone) {
  try {
    const protocol::Head head = check_head_and_ledger(cluster_id, client);
    if (is_alone) check_batches(client, head.point);
    return {};
  } catch (const protocol::Malformed& damage) {
    return std::string("etcd's database is damaged: ") + damage.what();
  }
}

// It bisects, since etcd may hold a large backlog.
protocol::LogPoint last_evicted(etcd::Client& client, const protocol::LogPoint& head) {
  protocol::LogPoint end = head;
  for (std::uint64_t gone = 0; gone < end.batches;) {
    const std::uint64_t middle = std::midpoint(gone, end.batches);
    const auto held = client.transact({.read = batches_between(middle, middle + 1)}).values;
    if (held.empty()) {
      gone = middle + 1;
    } else {
      end = BatchReference::to(held.front()).previous;
      if (end.batches != middle) throw Error("etcd holds a batch under another's key");
    }
  }
  return end;
}

bool is_log_lost(etcd::Client& client) {
  return !protocol::decode_stored<protocol::Head>(client.transact({}).head).losses.copies.empty();
}

}  // namespace gracetree::cluster
