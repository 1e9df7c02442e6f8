#include "cluster/store/lone_log.hpp"

#include <fmt/format.h>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

using protocol::decode_stored;
using protocol::require;

constexpr std::uint64_t kPageBatches = 64;

class LoneLog : public Store {
 public:
  explicit LoneLog(std::filesystem::path file) : file_(std::move(file)), store_(open_local_store(file_)) {}

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    if (!request.read || request.read->begin == protocol::kLedgerKey) return store_->execute(request);
    auto wider = request;
    wider.read = {{request.read->begin, request.read->end + "~"}};  // With the batch after the last.
    auto reply = store_->execute(wider);
    try {
      check(reply, request.read->end);
    } catch (const protocol::Malformed& damage) {
      throw Error(fmt::format("{} is damaged: {}", file_.string(), damage.what()));
    }
    return reply;
  }

  [[nodiscard]] StoreHealth health() const override { return store_->health(); }

 private:
  /// Also drops the batch whose key is `end`.
  static void check(protocol::StoreReply& reply, const std::string& end) {
    std::optional<protocol::LogPoint> last;
    for (const auto& value : reply.values) {
      const auto batch = protocol::open_batch(value);
      require(!last || batch->previous.hash == last->hash, "a batch fails its hash");
      last = batch->point;
    }
    if (!last) return;
    if (protocol::batch_key(last->batches) == end) return reply.values.pop_back();
    require(decode_stored<protocol::Head>(reply.head).point.hash == last->hash, "a batch fails its hash");
  }

  std::filesystem::path file_;
  std::unique_ptr<Store> store_;
};

}  // namespace

std::unique_ptr<Store> open_lone_log(const std::filesystem::path& file) {
  return std::make_unique<LoneLog>(file);
}

bool is_lone_log_sound(const std::filesystem::path& file) {
  try {
    if (!std::filesystem::exists(file)) return false;
    LoneLog log(file);
    const auto reply =
        log.execute({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
    const auto head = decode_stored<protocol::Head>(reply.head);
    const auto ledger = decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
    if (reply.head.empty() || ledger.point().batches != head.saved) return false;
    for (auto after = head.erased; after < head.point.batches; after += kPageBatches) {
      const auto through = std::min(after + kPageBatches, head.point.batches);
      if (log.execute({.read = protocol::batches_between(after, through)}).values.size() != through - after)
        return false;
    }
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace gracetree::cluster
