#include "cluster/protocol/log/client_table.hpp"

#include <algorithm>

namespace gracetree::protocol {
namespace {

/// Of those that have written. The rest are forgotten, and their resent records are answered "unknown".
constexpr std::size_t kMaxHosts = 4096;
/// Queues are shortened well below the limit, so that it is seldom done.
constexpr std::size_t kSpansKept = ClientTable::kMaxSpans / 8 * 7;
static_assert(kMaxHosts < kSpansKept, "each host keeps a span");

Position end_of(const ClientSpan& span) { return {span.number + span.count - 1}; }

struct Format1Span {
  std::uint64_t sequence = 0, number = 0, count = 0;

  static void fields(auto& self, auto& visit) { visit(self.sequence, self.number, self.count); }
};

struct Format1Client {
  std::uint64_t forgotten_below = 0;
  std::vector<Format1Span> spans;

  static void fields(auto& self, auto& visit) { visit(self.forgotten_below, self.spans); }
};

}  // namespace

// Each span is stored as its difference from the end of the one before, which takes a few bytes.
void ClientTable::Queue::fields(const Queue& self, Encoder& encoder) {
  encoder(self.forgotten_through, self.spans.size());
  ClientSpan last;
  for (const ClientSpan& span : self.spans) {
    const std::uint64_t base = span.client == last.client ? last.sequence + last.count : 0;
    encoder(span.client ^ last.client, span.sequence - base, span.number - last.number - last.count,
            span.count);
    last = span;
  }
}

void ClientTable::Queue::fields(Queue& self, Decoder& decoder) {
  std::uint64_t size = 0;
  decoder(self.forgotten_through, size);
  for (ClientSpan last; self.spans.size() < size; last = self.spans.back()) {
    ClientSpan& span = self.spans.emplace_back();
    decoder(span.client, span.sequence, span.number, span.count);
    if (span.client == 0) span.sequence += last.sequence + last.count;
    span.client ^= last.client;
    span.number += last.number + last.count;
  }
}

void ClientTable::add(const std::string& host, const ClientSpan& span) {
  auto found = hosts_.find(host);
  if (found == hosts_.end()) {
    if (hosts_.size() >= kMaxHosts) drop_stalest_host();
    found = hosts_.emplace(host, Queue{forgotten_through_}).first;
  } else if (found->second.spans.back().extend(span)) {
    return;
  }
  found->second.spans.push_back(span);
  if (++spans_ > kMaxSpans) shorten_queues();
}

void ClientTable::shorten_queues() {
  const auto spans_within = [this](std::size_t length) {
    std::size_t total = 0;
    for (const auto& [host, queue] : hosts_) total += std::min(length, queue.spans.size());
    return total;
  };
  std::size_t length = kSpansKept;
  while (spans_within(length) > kSpansKept) length = length * 7 / 8;
  for (auto& [host, queue] : hosts_) {
    for (; queue.spans.size() > length; queue.spans.pop_front(), --spans_)
      queue.forgotten_through = end_of(queue.spans.front());
  }
}

void ClientTable::drop_stalest_host() {
  const auto stalest = std::min_element(hosts_.begin(), hosts_.end(), [](const auto& a, const auto& b) {
    return a.second.spans.back().number < b.second.spans.back().number;
  });
  forgotten_through_ = std::max(forgotten_through_, end_of(stalest->second.spans.back()));
  spans_ -= stalest->second.spans.size();
  hosts_.erase(stalest);
}

bool ClientTable::search(const std::string& host, Position after, ClientSearch& search) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) return forgotten_through_ <= after;
  const auto& [forgotten_through, spans] = found->second;
  for (auto span = spans.rbegin(); span != spans.rend() && end_of(*span) > after && !search.number; ++span)
    search.look_at(*span);
  return forgotten_through <= after;
}

void ClientTable::skip_format1(Decoder& decoder, Position end) {
  std::map<std::uint64_t, Format1Client> clients;
  bool dropped_any = false;
  decoder(clients, dropped_any);
  forgotten_through_ = end;
}

void ClientTable::after_decode() {
  require(hosts_.size() <= kMaxHosts, "too many hosts have records");
  for (const auto& [host, queue] : hosts_) {
    require(!queue.spans.empty(), "a host has no records");
    spans_ += queue.spans.size();
  }
}

}  // namespace gracetree::protocol
