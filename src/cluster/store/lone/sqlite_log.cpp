#include "cluster/store/lone/sqlite_log.hpp"

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/local_store.hpp"

namespace gracetree::cluster::lone {
namespace {

using protocol::decode_stored;

/// The head, and the ledger as its value if there is one. Throws Malformed unless the two agree.
protocol::StoreReply read_head_and_ledger(Store& log, const fs::path& file) {
  auto reply = log.execute({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
  try {
    const auto ledger = decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
    protocol::require(ledger.point().batches == decode_stored<protocol::Head>(reply.head).saved,
                      "its head or its ledger is missing");
  } catch (const protocol::Malformed& damage) {
    throw Malformed(file.string() + " is damaged: " + damage.what());
  }
  return reply;
}

}  // namespace

// The damage is in SQLite's index, or else the index leads around it.
SqliteLog::SqliteLog(fs::path file) : file_(std::move(file)), indexed_(peek_at_local_store(file_)) {
  try {
    unindexed_ = view_without_index(*indexed_);
    start_ = read_head_and_ledger(*unindexed_, file_);
  } catch (const Malformed&) {
    unindexed_.reset();
  }
  if (start_.head.empty()) start_ = read_head_and_ledger(*indexed_, file_);
}

protocol::Frame SqliteLog::batch(std::uint64_t number) const {
  for (Store* source : {unindexed_.get(), indexed_.get()}) {
    if (source == nullptr) continue;
    try {
      const auto values = source->execute({.read = protocol::batches_between(number - 1, number)}).values;
      if (values.size() == 1) return values.front();
    } catch (const Malformed&) {
      // The other source may have the batch.
    }
  }
  return nullptr;
}

void SqliteLog::copy_to(const fs::path& folder) const {
  BatchStore copy(folder);
  copy.resume();
  const auto head = decode_stored<protocol::Head>(start_.head);
  copy.write({.erase = protocol::batches_between(0, head.erased)});
  for (auto number = head.erased + 1; number <= head.point.batches; ++number) {
    auto value = batch(number);
    if (!value) {
      if (number > head.saved)
        throw Malformed(file_.string() + " is damaged: a batch after its ledger is lost");
      value = protocol::share(std::string());
    }
    copy.write({.puts = {{protocol::batch_key(number), std::move(value)}}});
  }
  if (!start_.values.empty()) copy.write({.puts = {{protocol::kLedgerKey, start_.values.front()}}});
  copy.write({.puts = {{protocol::kHeadKey, protocol::share(std::string(start_.head))}}});
  copy.flush();
}

}  // namespace gracetree::cluster::lone
