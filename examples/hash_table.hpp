// A hash table in a domain, for any number of readers and writers in any processes, which grows as it fills.
// A writer may be killed or paused anywhere: no key is lost, no block leaks, and nobody waits for it.
//
// A bucket is one block that never changes, so each edit is one swap of one slot, and rivals simply conflict.
// The table is a structure. To grow it, a writer freezes every bucket by publishing a tagged copy, builds a
// larger structure, and swaps the root. Any writer that meets a frozen bucket does the same, and one wins.
#pragma once

#include <algorithm>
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

  static std::size_t hash(Key key) { return key * 0x9e3779b97f4a7c15 >> 24; }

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
    if ((old.tag() & kFrozen) != 0 || items.size() > kFullBucket) return grow(table);
    return publish(root, slot, old, items, 0);
  }

  Status publish(const Root& root, Slot& slot, Ref old, std::span<const Item> items, std::uint16_t flags) {
    gracetree::Draft draft = self_.allocate(std::max<std::size_t>(items.size_bytes(), 1), root.structure);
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
      const gracetree::Block bucket = builder.add(std::max<std::size_t>(items.size() * sizeof(Item), 1));
      if (!bucket) return bucket.status;
      std::ranges::copy(items, bucket.as<Item>());
      new (slot++) Slot(bucket.ref.with_tag(static_cast<std::uint16_t>(items.size())));
    }
    return Status::ok;
  }

  gracetree::Processor& self_;
  Slot& root_;
};
