#include "classifier/cluster/replica/expiry_lookout.hpp"

#include "classifier/details/details.hpp"

namespace gracetree::classifier {

void ExpiryLookout::add(TableId table, std::span<const DueKey> deadlines) {
  for (const DueKey& deadline : deadlines) queues_[table].push(deadline);
}

// An edit with no match names the only rule with its number, and so does an expiry whose key is absent.
void ExpiryLookout::foresee(const cluster::Record& record) {
  edits_.clear();
  const std::optional<Conditions> conditions = decode_change(record.update, edits_);
  if (!conditions) return;
  for (RuleEdit& edit : edits_) {
    const RuleKey key{edit.number, edit.match.value_or(Match{})};
    fix_deadline(key.match, edit.details, record.time);
    if (!expires(edit.details.get())) continue;
    const std::uint32_t kept = edit.operation == Operation::kReplace ? conditions->assumed_block : 0;
    const std::uint32_t bytes =
        block_bytes(edit.bytes.value_or(std::max(kept, kMinRuleBytes)), edit.details.get());
    queues_[conditions->table].push({edit.details->deadline(), key, bytes});
  }
}

// The tables take turns, as in the replica.
std::optional<cluster::Proposal> ExpiryLookout::propose(LogTime now) {
  if (const auto deadlines = loaded_ ? loaded_() : nullptr) {
    add(switching_, *deadlines);
    loaded_ = nullptr;
  }
  Expiry expiry;
  for (std::size_t tried = 0; expiry.empty() && tried < queues_.size(); ++tried) {
    auto next = queues_.upper_bound(last_asked_);
    if (next == queues_.end()) next = queues_.begin();
    last_asked_ = next->first;
    Queue& queue = next->second;
    for (; !expiry.is_full() && !queue.empty() && queue.top().due <= now; queue.pop())
      expiry.add(queue.top().key, queue.top().bytes);
  }
  return expiry.proposal(last_asked_);
}

}  // namespace gracetree::classifier
