// A concurrent hash map in a domain's heap, for any number of readers and writers in any processes.
//
//   const Map<FlowKey, Flow> flows(domain, "flows");   // in each process; its threads may share the handle
//   flows.put(self, key, flow);                        // `self` is the calling thread's processor
//   {
//     const Guard section(self);                       // or a busy processor's section
//     if (const Flow* found = flows.find(self, key)) use(*found);
//   }
//
// Each call on one key takes effect at one moment. Lookups never wait or write. A writer that is paused holds
// up no other, and one that is killed has made all of its change or none, and leaks nothing. The map grows
// and shrinks a few keys at a time.
//
// Limits: a key and a value take up to 16 KiB together. Keys are compared by their bytes, padding aside.
// Costs: a lookup reads three cache lines. A change copies about 14 entries, and one byte for every 14,000
// keys.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>

#include "gracetree/processor.hpp"

namespace gracetree {

// What a call of update() does with its key.
enum class MapEdit : std::uint8_t { keep, set, erase };

// The map for keys and values whose sizes are known only at run time. Map and the C interface are made of it.
//
// A key's hash picks one of kParts slots, then a leaf in that slot's directory, and then one of the leaf's 64
// positions. Directories and leaves never change once they are published, so each edit is one swap of one
// slot.
class RawMap {
 public:
  static constexpr std::size_t kParts = 16384;
  static constexpr std::size_t kMaxEntryBytes = 16384;

  // An entry holds the value, and then the key.
  struct Layout {
    std::size_t key_bytes;
    std::size_t value_bytes;
    std::size_t entry_bytes;

    // A value gets any alignment up to 8 that its size allows, so that C and C++ agree.
    static constexpr Layout of(std::size_t key_bytes, std::size_t value_bytes,
                               std::size_t value_alignment = 1) {
      const std::size_t unit = std::max(value_alignment, std::size_t{1} << std::countr_zero(value_bytes | 8));
      return {key_bytes, value_bytes, (key_bytes + value_bytes + unit - 1) / unit * unit};
    }
  };
  // Gets the key's value, or null, and room for a new one.
  using Editor = MapEdit (*)(const void* old_value, void* new_value, void* context);
  using Visitor = void (*)(const void* key, const void* value, void* context);

  // Opens the map, which is empty at first. Throws Error if it was made with another layout.
  RawMap(Domain domain, std::string_view name, Layout layout);

  const Layout& layout() const noexcept { return layout_; }
  // The rest are as in Map. The lookups take the layout again, so that a compiler can know it.
  [[gnu::always_inline]] const void* find(const Processor& self, const void* key,
                                          const Layout& layout) const noexcept {
    self.read<std::byte>(Slot{});  // for GRACETREE_CHECKED
    const std::uint64_t hash = hash_of(key, layout.key_bytes);
    return search(run_of(leaf_of(hash), hash, layout), key, layout);
  }
  // Each step starts the cache misses of the next for every key, so that they overlap.
  template <class Value>
  [[gnu::always_inline]] void find_burst(const Processor& self, const void* keys, std::size_t count,
                                         const Value** values, const Layout& layout) const noexcept {
    self.read<std::byte>(Slot{});
    for (std::size_t first = 0; first < count; first += kBurst) {
      const std::size_t size = std::min(kBurst, count - first);
      const std::byte* const own_keys = static_cast<const std::byte*>(keys) + first * layout.key_bytes;
      // NOLINTBEGIN(cppcoreguidelines-pro-type-member-init)
      std::array<std::uint64_t, kBurst> hashes;
      std::array<const Leaf*, kBurst> leaves;
      std::array<Run, kBurst> runs;
      // NOLINTEND(cppcoreguidelines-pro-type-member-init)
      for (std::size_t i = 0; i < size; ++i) {
        hashes[i] = hash_of(own_keys + i * layout.key_bytes, layout.key_bytes);
        leaves[i] = &leaf_of(hashes[i]);
        __builtin_prefetch(leaves[i]);
      }
      for (std::size_t i = 0; i < size; ++i) {
        runs[i] = run_of(*leaves[i], hashes[i], layout);
        __builtin_prefetch(runs[i].first + layout.value_bytes);
      }
      for (std::size_t i = 0; i < size; ++i)
        values[first + i] =
            static_cast<const Value*>(search(runs[i], own_keys + i * layout.key_bytes, layout));
    }
  }
  // Status::conflict if the editor keeps what there is, or erases what is not there.
  Status update(Processor& self, const void* key, Editor editor, void* context) const;
  Status put(Processor& self, const void* key, const void* value) const noexcept;
  Status insert(Processor& self, const void* key, const void* value) const noexcept;
  Status erase(Processor& self, const void* key) const noexcept;
  void for_each(Processor& self, std::size_t first_part, std::size_t end_part, Visitor visitor,
                void* context) const;
  std::size_t size(Processor& self) const noexcept;

 private:
  class Change;

  Status set(Processor& self, const void* key, const void* value, bool replaces) const noexcept;

  static constexpr std::size_t kBurst = 64;
  static constexpr unsigned kPositions = 64;

  // An element of a directory. The entries lie in the order of their positions, with no gaps. An entry has
  // the first free position from its own on, and those that find none follow the rest.
  struct Leaf {
    std::uint64_t taken;  // a bit for each position
    std::uint64_t offset : 48;
    std::uint64_t count : 16;
  };
  static constexpr Leaf kEmptyLeaf{};

  // The entries among which a key must be.
  struct Run {
    const std::byte* first;
    std::size_t count;
  };

  static std::uint64_t fold(std::uint64_t a, std::uint64_t b) noexcept {
    __extension__ const auto product = static_cast<unsigned __int128>(a) * b;
    return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
  }
  // Without -mpopcnt the compiler would call a function.
  static unsigned count_bits(std::uint64_t bits) noexcept {
#if defined(__x86_64__) && !defined(__POPCNT__)
    asm("popcnt %0, %0" : "+r"(bits) : : "cc");
    return static_cast<unsigned>(bits);
#else
    return static_cast<unsigned>(std::popcount(bits));
#endif
  }
  static std::size_t part_of(std::uint64_t hash) noexcept { return hash >> 50; }
  static unsigned position_of(std::uint64_t hash) noexcept { return hash >> 44 & (kPositions - 1); }
  // Linear hashing: each new leaf takes half the keys of one old leaf.
  static std::size_t index_of(std::uint64_t hash, std::size_t leaves) noexcept {
    const std::size_t mask = ~std::size_t{0} >> std::countl_zero(leaves | 1);
    return hash & mask >> ((hash & mask) >= leaves ? 1 : 0);
  }

  // The seeds are random, so that nobody can choose keys that collide.
  [[gnu::always_inline]] std::uint64_t hash_of(const void* key, std::size_t bytes) const noexcept {
    std::uint64_t hash = seeds_[0];
    for (std::size_t done = 0; done < bytes; done += 16) {
      const std::byte* const rest = static_cast<const std::byte*>(key) + done;
      std::uint64_t low = 0;
      std::uint64_t high = 0;
      std::memcpy(&low, rest, std::min<std::size_t>(bytes - done, 8));
      if (bytes - done > 8) std::memcpy(&high, rest + 8, std::min<std::size_t>(bytes - done - 8, 8));
      hash = fold(low ^ seeds_[1], high ^ hash);
    }
    return fold(hash, 0x9E37'79B9'7F4A'7C15);
  }
  // A directory's tag is its number of leaves.
  const Leaf& leaf_of(std::uint64_t hash) const noexcept {
    const Ref directory = parts_[part_of(hash)].load();
    const auto* const leaves = reinterpret_cast<const Leaf*>(base_ + directory.offset());
    return directory ? leaves[index_of(hash, directory.tag())] : kEmptyLeaf;
  }
  [[gnu::always_inline]] Run run_of(const Leaf& leaf, std::uint64_t hash,
                                    const Layout& layout) const noexcept {
    const unsigned position = position_of(hash);
    const unsigned before = count_bits(leaf.taken & ~(~std::uint64_t{0} << position));
    const auto taken = static_cast<unsigned>(std::countr_one(leaf.taken >> position));
    return {base_ + leaf.offset + before * layout.entry_bytes,
            position + taken == kPositions ? static_cast<unsigned>(leaf.count) - before : taken};
  }
  // Unlike memcmp(), this is no call for any size, and ThreadSanitizer does not intercept it.
  [[gnu::always_inline]] static bool is_same(const std::byte* a, const std::byte* b,
                                             std::size_t bytes) noexcept {
    const auto differences = [&](auto word, std::size_t at) {
      auto other = word;
      std::memcpy(&word, a + at, sizeof word);
      std::memcpy(&other, b + at, sizeof word);
      return word ^ other;
    };
    if (bytes < 4) return a[0] == b[0] && a[bytes / 2] == b[bytes / 2] && a[bytes - 1] == b[bytes - 1];
    if (bytes < 8) return (differences(std::uint32_t{}, 0) | differences(std::uint32_t{}, bytes - 4)) == 0;
    std::uint64_t all = differences(std::uint64_t{}, bytes - 8);
    for (std::size_t at = 0; at + 8 < bytes; at += 8) all |= differences(std::uint64_t{}, at);
    return all == 0;
  }
  [[gnu::always_inline]] static const void* search(Run run, const void* key, const Layout& layout) noexcept {
    for (; run.count != 0; --run.count, run.first += layout.entry_bytes) {
      if (is_same(run.first + layout.value_bytes, static_cast<const std::byte*>(key), layout.key_bytes))
          [[likely]]
        return run.first;
    }
    return nullptr;
  }

  Domain domain_;
  const std::byte* base_;
  Layout layout_;
  Slot* parts_ = nullptr;
  std::array<std::uint64_t, 2> seeds_{};
};

// A handle to a named map. All calls are thread-safe. Those that change the map return the statuses of
// Processor::replace(), and with any but Status::ok they have changed nothing.
template <class Key, class Value>
class Map {
  static_assert(std::is_trivially_copyable_v<Key> && std::is_trivially_copyable_v<Value>);
  static_assert(sizeof(Key) + sizeof(Value) <= RawMap::kMaxEntryBytes && alignof(Value) <= 64);

 public:
  // A map is divided into this many parts by its keys' hashes.
  static constexpr std::size_t kParts = RawMap::kParts;

  // Opens the map, which is empty at first and lasts as long as the domain. Its name is that of a region.
  // Throws Error if it was made for keys or values of other sizes.
  Map(Domain domain, std::string_view name) : raw_(std::move(domain), name, kLayout) {}

  // The key's value, or null. It needs a section, and the value stays as it is until that ends.
  const Value* find(const Processor& self, const Key& key) const noexcept {
    return static_cast<const Value*>(raw_.find(self, KeyBytes(key).bytes.data(), kLayout));
  }
  // The same for many keys, and several times as fast. `values` has room for them all.
  void find(const Processor& self, std::span<const Key> keys, std::span<const Value*> values) const noexcept {
    if constexpr (std::has_unique_object_representations_v<Key>) {
      raw_.find_burst(self, keys.data(), keys.size(), values.data(), kLayout);
    } else {
      std::array<KeyBytes, 32> cleared;
      for (std::size_t first = 0; first < keys.size(); first += cleared.size()) {
        const std::size_t count = std::min(cleared.size(), keys.size() - first);
        for (std::size_t i = 0; i < count; ++i) cleared[i] = KeyBytes(keys[first + i]);
        raw_.find_burst(self, cleared.data(), count, &values[first], kLayout);
      }
    }
  }
  // A copy of the key's value. It needs no section.
  std::optional<Value> get(Processor& self, const Key& key) const noexcept {
    const Guard section(self);
    const Value* const value = find(self, key);
    return value != nullptr ? std::optional<Value>(*value) : std::nullopt;
  }

  // Adds the key, or replaces its value.
  [[nodiscard]] Status put(Processor& self, const Key& key, const Value& value) const noexcept {
    return raw_.put(self, KeyBytes(key).bytes.data(), &value);
  }
  // Status::conflict if the key is there already.
  [[nodiscard]] Status insert(Processor& self, const Key& key, const Value& value) const noexcept {
    return raw_.insert(self, KeyBytes(key).bytes.data(), &value);
  }
  // Status::conflict if the key is not there.
  [[nodiscard]] Status erase(Processor& self, const Key& key) const noexcept {
    return raw_.erase(self, KeyBytes(key).bytes.data());
  }
  // Reads and changes the key in one step. `edit(const Value* old, Value& fresh)` returns a MapEdit, and
  // `old` is null if the key is not there. It runs in a section, and runs again if a rival comes first.
  // Status::conflict if it keeps what there is, or erases what is not there.
  template <class Edit>
  [[nodiscard]] Status update(Processor& self, const Key& key, Edit edit) const {
    const auto call = [](const void* old, void* fresh, void* context) -> MapEdit {
      return (*static_cast<Edit*>(context))(static_cast<const Value*>(old), *static_cast<Value*>(fresh));
    };
    return raw_.update(self, KeyBytes(key).bytes.data(), call, &edit);
  }

  // Calls `visit(const Key&, const Value&)` for the entries in a range of parts, with a section for each
  // part. A key that is in the map throughout is visited once, and no key twice. `visit` may change the map.
  template <class Visit>
  void for_each(Processor& self, Visit visit, std::size_t first_part = 0,
                std::size_t end_part = kParts) const {
    const auto call = [](const void* key, const void* value, void* context) {
      KeyBytes aligned;
      std::memcpy(aligned.bytes.data(), key, sizeof(Key));
      (*static_cast<Visit*>(context))(std::bit_cast<Key>(aligned.bytes), *static_cast<const Value*>(value));
    };
    raw_.for_each(self, first_part, end_part, call, &visit);
  }
  // Counts the keys, part by part. It reads about a byte for each.
  std::size_t size(Processor& self) const noexcept { return raw_.size(self); }

 private:
  // Only a block whose size is a multiple of 64 is aligned to more than 16.
  static constexpr RawMap::Layout kLayout =
      RawMap::Layout::of(sizeof(Key), sizeof(Value), alignof(Value) > 16 ? 64 : alignof(Value));

  // A key with zeros for its padding.
  struct KeyBytes {
    KeyBytes() = default;
    explicit KeyBytes(const Key& key) noexcept {
      std::memcpy(bytes.data(), &key, sizeof key);
#if __has_builtin(__builtin_clear_padding)
      __builtin_clear_padding(reinterpret_cast<Key*>(bytes.data()));
#else
      static_assert(std::has_unique_object_representations_v<Key> || std::is_same_v<Key, double> ||
                        std::is_same_v<Key, float>,
                    "this compiler cannot clear a key's padding, so fill it with fields of your own");
#endif
    }

    alignas(Key) std::array<std::byte, sizeof(Key)> bytes;
  };

  RawMap raw_;
};

}  // namespace gracetree
