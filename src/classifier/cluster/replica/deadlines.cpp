#include "classifier/cluster/replica/deadlines.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::chrono::milliseconds kRetryAfter{500};
constexpr std::size_t kSpareEntries = 4096;

}  // namespace

void Expiry::add(const RuleKey& key, std::uint32_t bytes) {
  keys_.push_back(key);
  bytes_ += static_cast<std::uint32_t>(Domain::rounded_bytes(bytes));
}

std::optional<cluster::Proposal> Expiry::proposal(TableId table) const {
  if (empty()) return std::nullopt;
  return cluster::Proposal{encode_expiry(table, keys_), bytes_, static_cast<std::uint16_t>(keys_.size() - 1)};
}

Deadlines::Deadlines(RuleStore& store, std::uint32_t deadlines) : store_(store) {
  if (deadlines == 0) return;
  store.read_in_order([this](const ImageRule& rule) {
    if (expires(rule.line.details.get()))
      heap_.push_back({rule.line.details->deadline(), rule.line.key, rule.bytes});
  });
  std::ranges::make_heap(heap_, std::greater());
}

Deadlines::Deadlines(const RuleStore& store, std::vector<DueKey> all) : store_(store), heap_(std::move(all)) {
  std::ranges::make_heap(heap_, std::greater());
}

DueKey Deadlines::look_up(const RuleKey& key) const {
  const std::optional<NewRule> rule = store_.find(key);
  return rule && rule->details ? DueKey{rule->details->deadline(), key, rule->bytes} : DueKey{kNever, key, 0};
}

void Deadlines::push(const DueKey& entry) {
  heap_.push_back(entry);
  std::ranges::push_heap(heap_, std::greater());
}

void Deadlines::note(std::span<const Step> steps, std::uint32_t deadlines) {
  for (const auto& [before, after] : steps) {
    if (expires(after.details.get())) push({after.details->deadline(), after.rule.key, after.bytes});
  }
  if (heap_.size() <= 2 * std::size_t{deadlines} + kSpareEntries) return;
  // Leaves one entry for each rule. An entry that waits for a retry keeps its time.
  std::ranges::sort(heap_, {}, [](const DueKey& entry) { return std::tie(entry.key, entry.due); });
  const auto same = [](const DueKey& a, const DueKey& b) { return a.key == b.key; };
  heap_.erase(std::unique(heap_.begin(), heap_.end(), same), heap_.end());
  for (DueKey& entry : heap_) entry.due = std::max(entry.due, look_up(entry.key).due);
  std::erase_if(heap_, [](const DueKey& entry) { return entry.due == kNever; });
  heap_.shrink_to_fit();
  std::ranges::make_heap(heap_, std::greater());
}

Expiry Deadlines::take_due(LogTime now) {
  Expiry expiry;
  while (!expiry.is_full() && next() <= now) {
    if (const DueKey rule = look_up(heap_.front().key); rule.due <= now) {
      expiry.add(rule.key, rule.bytes);
      push({now + kRetryAfter, rule.key, rule.bytes});
    }
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  }
  return expiry;
}

}  // namespace gracetree::classifier
