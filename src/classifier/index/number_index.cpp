#include "classifier/index/number_index.hpp"

#include <algorithm>

#include "classifier/index/tuple.hpp"

namespace gracetree::classifier {

std::uint64_t hash_of(const RuleKey& key) {
  std::uint64_t hash = mix(key.number | std::uint64_t{key.match.tcp_flags} << 32 |
                           std::uint64_t{key.match.tcp_flags_mask} << 40);
  for (const Packet& corner : {key.match.first_packet(), key.match.last_packet()}) {
    const PacketWords words = words_of(corner);
    hash =
        mix(mix(hash ^ words[0] ^ std::uint64_t{words[1]} << 32) ^ words[2] ^ std::uint64_t{words[3]} << 32);
  }
  return hash;
}

void NumberIndex::advance(Path& path, const RuleKey& key) const {
  path.bucket = successor(path.bucket, path.tag, (mix(hash_of(key) + path.steps++) & 1) != 0);
}

// The index has more entries than its table has rules, so the walk ends.
void NumberIndex::add(const RuleKey& key, SlotPosition position) const {
  for (Path path = path_of(key.number);; advance(path, key)) {
    NumberBucket& bucket = buckets_[path.bucket];
    for (std::uint32_t untagged = bucket.entries_with(0); untagged != 0; untagged &= untagged - 1) {
      const int i = std::countr_zero(untagged);
      std::uint32_t empty = 0;
      if (bucket.entries[i].load(std::memory_order_relaxed) != 0 ||
          !bucket.entries[i].compare_exchange_strong(empty, static_cast<std::uint32_t>(position) + 1))
        continue;
      bucket.tags[i].store(path.tag);
      return;
    }
    add_to(bucket.overflow(path.tag), 1);
  }
}

void NumberIndex::remove(const RuleKey& key, SlotPosition position) const {
  Path path = path_of(key.number);
  const auto remove_here = [&] {
    NumberBucket& bucket = buckets_[path.bucket];
    for (std::uint32_t hits = bucket.entries_with(path.tag); hits != 0; hits &= hits - 1) {
      const int i = std::countr_zero(hits);
      // The tag is read again: the entry may by now be a paused writer's, whose tag would hit the next one
      // here.
      if (bucket.entries[i] != static_cast<std::uint32_t>(position) + 1 || bucket.tags[i] != path.tag)
        continue;
      bucket.tags[i].store(0, std::memory_order_release);
      bucket.entries[i].store(0, std::memory_order_release);
      return true;
    }
    return false;
  };
  for (; !remove_here(); advance(path, key)) {
    if (buckets_[path.bucket].overflow(path.tag) == 0 || path.steps / 64 > count_) return;
  }
  for (Path passed = path_of(key.number); passed.steps < path.steps; advance(passed, key))
    add_to(buckets_[passed.bucket].overflow(passed.tag), -1);
}

}  // namespace gracetree::classifier
