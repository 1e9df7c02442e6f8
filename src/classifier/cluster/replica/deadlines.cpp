#include "classifier/cluster/replica/deadlines.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::chrono::milliseconds kRetryAfter{500};
constexpr std::size_t kSpareEntries = 4096;

}  // namespace

std::optional<cluster::Proposal> propose_expiry(TableId table, std::span<const RuleKey> keys) {
  if (keys.empty()) return std::nullopt;
  return cluster::Proposal{encode_expiry(table, keys),
                           static_cast<std::uint32_t>(keys.size() * kMinRuleBytes),
                           static_cast<std::uint16_t>(keys.size() - 1)};
}

Deadlines::Deadlines(RuleStore& store, std::uint32_t deadlines) : store_(store) {
  if (deadlines == 0) return;
  store.read_in_order([this](const ImageRule& rule) {
    if (expires(rule.line.details.get())) heap_.push_back({rule.line.details->deadline(), rule.line.key});
  });
  std::ranges::make_heap(heap_, std::greater());
}

Deadlines::Deadlines(const RuleStore& store, std::vector<DueKey> all) : store_(store), heap_(std::move(all)) {
  std::ranges::make_heap(heap_, std::greater());
}

Deadline Deadlines::deadline_of(const RuleKey& key) const {
  const std::optional<NewRule> rule = store_.find(key);
  return rule && rule->details ? rule->details->deadline() : kNever;
}

void Deadlines::push(const DueKey& entry) {
  heap_.push_back(entry);
  std::ranges::push_heap(heap_, std::greater());
}

void Deadlines::note(std::span<const Step> steps, std::uint32_t deadlines) {
  for (const auto& [before, after] : steps) {
    if (expires(after.details.get())) push({after.details->deadline(), after.rule.key});
  }
  if (heap_.size() <= 2 * std::size_t{deadlines} + kSpareEntries) return;
  // Leaves one entry for each rule. An entry that waits for a retry keeps its time.
  std::ranges::sort(heap_, {}, [](const DueKey& entry) { return std::tie(entry.key, entry.due); });
  const auto same = [](const DueKey& a, const DueKey& b) { return a.key == b.key; };
  heap_.erase(std::unique(heap_.begin(), heap_.end(), same), heap_.end());
  for (DueKey& entry : heap_) entry.due = std::max(entry.due, deadline_of(entry.key));
  std::erase_if(heap_, [](const DueKey& entry) { return entry.due == kNever; });
  heap_.shrink_to_fit();
  std::ranges::make_heap(heap_, std::greater());
}

std::vector<RuleKey> Deadlines::take_due(LogTime now, std::size_t most) {
  std::vector<RuleKey> keys;
  while (keys.size() < most && next() <= now) {
    const RuleKey key = heap_.front().key;
    if (deadline_of(key) <= now) {
      keys.push_back(key);
      push({now + kRetryAfter, key});
    }
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  }
  return keys;
}

}  // namespace gracetree::classifier
