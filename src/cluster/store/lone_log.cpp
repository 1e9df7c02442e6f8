#include "cluster/store/lone_log.hpp"

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {
namespace {

using protocol::decode_stored;

constexpr std::uint64_t kPageBatches = 64;

}  // namespace

bool is_lone_log_sound(const std::filesystem::path& file) {
  try {
    if (!std::filesystem::exists(file)) return false;
    const auto log = open_local_store(file);
    const auto reply =
        log->execute({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
    const auto head = decode_stored<protocol::Head>(reply.head);
    const auto ledger = decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
    if (reply.head.empty() || ledger.point().batches != head.saved) return false;
    std::optional<protocol::LogPoint> last;
    for (auto after = head.erased; after < head.point.batches; after += kPageBatches) {
      const auto through = std::min(after + kPageBatches, head.point.batches);
      const auto values = log->execute({.read = protocol::batches_between(after, through)}).values;
      if (values.size() != through - after) return false;
      for (const auto& value : values) {
        const auto batch = protocol::open_batch(value);
        if (last && batch->previous.hash != last->hash) return false;
        last = batch->point;
      }
    }
    return !last || last->hash == head.point.hash;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace gracetree::cluster
