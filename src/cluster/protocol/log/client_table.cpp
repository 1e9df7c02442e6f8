#include "cluster/protocol/log/client_table.hpp"

#include <algorithm>

namespace gracetree::protocol {
namespace {

// Clients share a budget of spans, so that the ledger stays small.
constexpr std::size_t kSpanBudget = 16384;
constexpr std::size_t kFewestSpans = 8;
constexpr std::size_t kMostSpans = 1024;

}  // namespace

void ClientTable::add(std::uint64_t client, std::uint64_t sequence, std::uint64_t number) {
  History& history = clients_[client];
  if (!history.spans.empty()) {
    Span& last = history.spans.back();
    if (sequence < last.sequence + last.count) {
      history.forgotten_below = std::max(history.forgotten_below, sequence + 1);
      return;
    }
    if (sequence == last.sequence + last.count && number == last.number + last.count) {
      ++last.count;
      return;
    }
  }
  history.spans.push_back({sequence, number, 1});
  const std::size_t limit = std::clamp(kSpanBudget / clients_.size(), kFewestSpans, kMostSpans);
  while (history.spans.size() > limit) {
    const Span& oldest = history.spans.front();
    history.forgotten_below = std::max(history.forgotten_below, oldest.sequence + oldest.count);
    history.spans.pop_front();
  }
  if (clients_.size() > kMaxClients) drop_least_recent();
}

void ClientTable::drop_least_recent() {
  dropped_any_ = true;
  clients_.erase(std::min_element(clients_.begin(), clients_.end(), [](const auto& a, const auto& b) {
    return a.second.spans.back().number < b.second.spans.back().number;
  }));
}

ClientTable::Answer ClientTable::find(std::uint64_t client, std::uint64_t sequence) const {
  const auto found = clients_.find(client);
  if (found == clients_.end()) return {Fate::kNew};
  const auto& [forgotten_below, spans] = found->second;
  if (sequence >= spans.back().sequence + spans.back().count) return {Fate::kNew};
  if (sequence < forgotten_below) return {Fate::kForgotten};
  const auto span = std::partition_point(
      spans.begin(), spans.end(), [&](const Span& each) { return each.sequence + each.count <= sequence; });
  if (span == spans.end() || sequence < span->sequence) return {Fate::kSkipped};
  return {Fate::kFound, span->number + (sequence - span->sequence)};
}

}  // namespace gracetree::protocol
