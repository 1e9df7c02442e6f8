#include "classifier/index/number_index.hpp"

#include <algorithm>

#include "classifier/index/tuple.hpp"

namespace gracetree::classifier {
namespace {

constexpr auto kCountOnly = [](SlotPosition) { return false; };

}  // namespace

std::uint64_t hash_of(const RuleKey& key) {
  std::uint64_t hash = mix(
      key.number | std::uint64_t{key.match.tcp_flags} << 32 | std::uint64_t{key.match.tcp_flags_mask} << 40 |
      std::uint64_t{key.match.icmp_code} << 48 | std::uint64_t{key.match.icmp_code_mask} << 56);
  for (const Packet& corner : {key.match.first_packet(), key.match.last_packet()}) {
    const PacketWords words = words_of(corner);
    hash =
        mix(mix(hash ^ words[0] ^ std::uint64_t{words[1]} << 32) ^ words[2] ^ std::uint64_t{words[3]} << 32);
  }
  return hash;
}

NumberIndex::Group NumberIndex::child_for(const Group& parent, const RuleKey& key) const {
  return child_of(parent, mix(hash_of(key) + seed_) >> parent.depth & 1);
}

std::uint32_t NumberIndex::bucket_after(std::uint32_t bucket, const Group& group) const {
  return (bucket + 1 + multiply_high(static_cast<std::uint32_t>(group.hash), count_ - 1)) % count_;
}

void NumberIndex::add(const RuleKey& key, SlotPosition position) const {
  const std::uint32_t doomed = doomed_fork_.load();  // before any fork is counted
  for (Group group = root_of(key.number);; group = child_for(group, key)) {
    const Census census = search(group, kCountOnly);
    if (census.forks > (group.fork() == doomed ? 1U : 0U)) continue;
    if (census.forks == 0 && (census.rules < kRulesInGroup || group.depth == kMostDepth))
      return put(group, static_cast<std::uint32_t>(position) + 1);
    ++costs_.forks;
    put(group, group.fork());
  }
}

bool NumberIndex::remove(const RuleKey& key, SlotPosition position) const {
  Group group = root_of(key.number);
  while (!take(group, static_cast<std::uint32_t>(position) + 1) && search(group, kCountOnly).forks != 0)
    group = child_for(group, key);
  return group.depth != 0;
}

void NumberIndex::prune(const RuleKey& key, const KeyAt& key_at,
                        const std::function<bool()>& is_only_adder) const {
  std::array<Group, kMostDepth + 1> way{root_of(key.number)};
  std::size_t depth = 0;
  for (; search(way[depth], kCountOnly).forks != 0; ++depth) way[depth + 1] = child_for(way[depth], key);
  while (depth-- > 0 && is_empty(child_of(way[depth], 0), key_at) &&
         is_empty(child_of(way[depth], 1), key_at)) {
    doomed_fork_ = way[depth].fork();
    // Threads that added at once may each have made one.
    while (is_only_adder() && take(way[depth], way[depth].fork())) --costs_.forks;
    doomed_fork_ = 0;
  }
}

// One or two entries with the group's tag may be those of other groups, which their keys tell.
bool NumberIndex::is_empty(const Group& group, const KeyAt& key_at) const {
  if (const Census census = search(group, kCountOnly); census.forks != 0 || census.rules > 2) return false;
  const auto belongs = [&](SlotPosition position) {
    const RuleKey* const key = key_at(position);
    if (key == nullptr) return false;
    Group passed = root_of(key->number);
    while (passed.hash != group.hash && search(passed, kCountOnly).forks != 0)
      passed = child_for(passed, *key);
    return passed.hash == group.hash;
  };
  return !search(group, belongs).stopped;
}

// The index has more entries than rules and forks, so the walk ends.
void NumberIndex::put(const Group& group, std::uint32_t entry) const {
  for (std::uint32_t at = group.bucket;; at = bucket_after(at, group)) {
    NumberBucket& bucket = buckets_[at];
    for (std::uint32_t untagged = bucket.entries_with(0); untagged != 0; untagged &= untagged - 1) {
      const int i = std::countr_zero(untagged);
      std::uint32_t empty = 0;
      if (bucket.entries[i].load(std::memory_order_relaxed) != 0 ||
          !bucket.entries[i].compare_exchange_strong(empty, entry))
        continue;
      bucket.tags[i].store(group.tag());
      return;
    }
    add_to(bucket.overflow(group.tag()), 1);
  }
}

// False if the group does not have the entry.
bool NumberIndex::take(const Group& group, std::uint32_t entry) const {
  const std::uint8_t tag = group.tag();
  const auto take_from = [&](NumberBucket& bucket) {
    for (std::uint32_t hits = bucket.entries_with(tag); hits != 0; hits &= hits - 1) {
      const int i = std::countr_zero(hits);
      // The tag is read again: the entry may by now be a paused writer's, whose tag would hit the next one
      // here.
      if (bucket.entries[i] != entry || bucket.tags[i] != tag) continue;
      bucket.tags[i].store(0, std::memory_order_release);
      bucket.entries[i].store(0, std::memory_order_release);
      return true;
    }
    return false;
  };
  std::uint32_t at = group.bucket;
  for (std::uint32_t steps = 1; !take_from(buckets_[at]); at = bucket_after(at, group), ++steps) {
    if (buckets_[at].overflow(tag) == 0 || steps == count_) return false;
  }
  for (std::uint32_t passed = group.bucket; passed != at; passed = bucket_after(passed, group))
    add_to(buckets_[passed].overflow(tag), -1);
  return true;
}

}  // namespace gracetree::classifier
