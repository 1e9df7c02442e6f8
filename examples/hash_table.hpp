// A hash table in a domain, for any number of readers and writers in any processes, which grows as it fills.
// A writer may be killed or paused anywhere: no key is lost, no block leaks, and nobody waits for it.
//
// A bucket is one block that never changes, so each edit is one swap of one slot, and rivals simply conflict.
// The table is a structure. To grow it, a writer freezes every bucket by publishing a tagged copy, builds a
// larger structure, and swaps the root. Any writer that meets a frozen bucket does the same, and one wins.
// A table that there is no room to build again is not frozen, and its buckets grow longer instead.
#pragma once

#include <algorithm>
#include <bit>
#include <gracetree/gracetree.hpp>
#include <optional>
#include <vector>

class HashTable {
 public:
  using Key = std::uint64_t;
  using Value = std::uint64_t;

  // One for each thread.
  HashTable(gracetree::Processor& self, std::string_view name)
      : self_(self), root_(self.domain().root(name)) {}

  std::optional<Value> find(Key key) const {
    const gracetree::Guard guard(self_);
    const Root* root = self_.read<Root>(root_);
    if (root == nullptr) return std::nullopt;
    for (const Item& item : items_of(bucket_of(*root, key).load())) {
      if (item.key == key) return item.value;
    }
    return std::nullopt;
  }

  // With no value, erases the key.
  gracetree::Status put(Key key, std::optional<Value> value) {
    for (;;) {
      const Status status = try_put(key, value);
      if (status == Status::over_limit) self_.synchronize();  // outside the section, so that frees can run
      if (status != Status::conflict && status != Status::over_limit) return status;
    }
  }

 private:
  using Ref = gracetree::Ref;
  using Slot = gracetree::Slot;
  using Status = gracetree::Status;

  static constexpr std::size_t kFullBucket = 24;
  static constexpr std::size_t kLeastLoad = 4;  // items for each bucket, before the table grows
  static constexpr std::size_t kSlackBytes =
      8 * gracetree::kExtentUnitBytes;              // a span for each size of bucket
  static constexpr std::uint16_t kFrozen = 0x8000;  // in a bucket's tag, whose other bits count its items

  struct Item {
    Key key;
    Value value;
  };

  struct Root {
    gracetree::Structure structure;
    Ref buckets;  // an array of slots
    std::size_t size;
  };

  // Every bit of the key reaches the low bits, which choose the bucket.
  static std::size_t hash(Key key) {
    for (int round = 0; round < 3; ++round) key = (key ^ key >> 32) * 0x9e3779b97f4a7c15;
    return key ^ key >> 32;
  }

  // A structure takes a span of the heap for each size of block, so buckets come in few sizes.
  static std::size_t bytes_for(std::size_t items) {
    return std::max<std::size_t>(std::bit_ceil(items), 16) * sizeof(Item);
  }

  std::span<Slot> buckets_of(const Root& root) const {
    return {self_.domain().get<Slot>(root.buckets), root.size};
  }
  Slot& bucket_of(const Root& root, Key key) const { return buckets_of(root)[hash(key) % root.size]; }
  std::span<const Item> items_of(Ref bucket) const {
    return {self_.domain().get<Item>(bucket), static_cast<std::size_t>(bucket.tag() & ~kFrozen)};
  }

  Status try_put(Key key, std::optional<Value> value) {
    const gracetree::Guard guard(self_);  // keeps the root, and so the whole structure, from being freed
    const Ref table = root_.load();
    if (!table) return grow(table);
    const Root& root = *self_.domain().get<Root>(table);
    Slot& slot = bucket_of(root, key);
    const Ref old = slot.load();
    std::vector<Item> items;
    std::ranges::copy_if(items_of(old), std::back_inserter(items),
                         [&](const Item& item) { return item.key != key; });
    if (value) items.push_back({key, *value});
    const bool filled = items.size() > items_of(old).size() && items.size() % kFullBucket == 0;
    if ((old.tag() & kFrozen) != 0 || (filled && should_grow(root))) return grow(table);
    return items.size() < kFrozen ? publish(root, slot, old, items, 0) : Status::heap_full;
  }

  // Growing takes room for the frozen copies and for the new table, beside the old.
  bool should_grow(const Root& root) const {
    std::size_t items = 0;
    std::size_t bytes = 0;
    for (const Slot& slot : buckets_of(root)) {
      const std::size_t count = items_of(slot.load()).size();
      items += count;
      bytes += bytes_for(count);
    }
    if (items < kLeastLoad * root.size) return false;
    const gracetree::HeapUsage heap = self_.domain().heap_usage();
    const std::size_t needed = 3 * (bytes + root.size * sizeof(Slot)) + kSlackBytes;
    if (heap.region_bytes + heap.block_bytes + heap.fragmented_bytes + needed > heap.capacity_bytes)
      return false;
    // The domain's records of the blocks need memory too, so reserve() must not take the last. This extent
    // only asks whether there is more, and is dropped at once.
    const std::size_t with_records = needed + needed / 16 + gracetree::kExtentUnitBytes;
    if (self_.allocate_extent(with_records, gracetree::Structure::none, gracetree::Backing::later).status() ==
        Status::memory_full)
      return false;
    try {
      self_.domain().reserve(needed);
      return true;
    } catch (const gracetree::Error&) {
      return false;  // the file system is smaller than the heap
    }
  }

  Status publish(const Root& root, Slot& slot, Ref old, std::span<const Item> items, std::uint16_t flags) {
    gracetree::Draft draft = self_.allocate(bytes_for(items.size()), root.structure);
    if (!draft) return draft.status();
    std::ranges::copy(items, draft.as<Item>());
    draft.set_tag(static_cast<std::uint16_t>(flags | items.size()));
    return self_.replace(slot, old, draft);
  }

  // Status::conflict if the caller should try again.
  Status grow(Ref table) {
    const Root* old = self_.domain().get<Root>(table);
    std::vector<std::vector<Item>> lists(old != nullptr ? 2 * old->size : 8);
    for (Slot& slot : old != nullptr ? buckets_of(*old) : std::span<Slot>{}) {
      for (Ref bucket = slot.load(); (bucket.tag() & kFrozen) == 0; bucket = slot.load()) {
        const Status status = publish(*old, slot, bucket, items_of(bucket), kFrozen);
        if (status != Status::ok && status != Status::conflict) return status;
      }
      for (const Item& item : items_of(slot.load())) lists[hash(item.key) % lists.size()].push_back(item);
    }
    // Until the swap, all that is built goes back to the heap with this draft.
    gracetree::Draft draft = self_.make<Root>();
    Status status = draft ? self_.begin_structure(draft, draft.as<Root>()->structure) : draft.status();
    if (status == Status::ok) status = build(*draft.as<Root>(), lists);
    if (status == Status::ok) status = self_.replace(root_, table, draft);
    return status == Status::ok ? Status::conflict : status;
  }

  Status build(Root& root, const std::vector<std::vector<Item>>& lists) {
    gracetree::Builder builder(self_, root.structure);
    const std::size_t bytes = lists.size() * sizeof(Slot);
    const gracetree::Block array =
        bytes > gracetree::kMaxBlockBytes ? builder.add_extent(bytes) : builder.add(bytes);
    if (!array) return array.status;
    root.buckets = array.ref;
    root.size = lists.size();
    Slot* slot = array.as<Slot>();
    for (const std::vector<Item>& items : lists) {
      const gracetree::Block bucket = builder.add(bytes_for(items.size()));
      if (!bucket) return bucket.status;
      std::ranges::copy(items, bucket.as<Item>());
      new (slot++) Slot(bucket.ref.with_tag(static_cast<std::uint16_t>(items.size())));
    }
    return Status::ok;
  }

  gracetree::Processor& self_;
  Slot& root_;
};
