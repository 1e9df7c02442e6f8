#include "classifier/cluster/replica/compact/leaf_editor.hpp"

#include <fmt/format.h>

#include <cstring>

#include "classifier/table/heap_full.hpp"

namespace gracetree::classifier::compact {
namespace {

// Neighbours with no more rules than this become one leaf, so leaves are over a third full on average.
constexpr unsigned kMergedRules = Leaf::kRules * 3 / 4;

// Returns the next free entry of `to`.
unsigned copy_entries(const Leaf& from, std::span<const std::uint8_t> entries, Leaf& to, unsigned free = 0) {
  for (const unsigned entry : entries) {
    to.numbers[free] = from.numbers[entry];
    to.bodies[free] = from.bodies[entry];
    to.size_classes[free] = from.size_classes[entry];
    new (&to.details[free++]) Slot(from.details[entry].load());
  }
  return free;
}

// The section keeps the old leaves readable until the directory has dropped them. The cap on retired bytes
// refuses a section at once, so the wait for frees comes between two tries.
template <typename Replace>
void relink(Processor& processor, Replace replace) {
  const auto attempt = [&] {
    const Guard section(processor);
    return replace();
  };
  Status status = attempt();
  if (status == Status::over_limit && processor.barrier(std::chrono::seconds(1)) == Status::ok)
    status = attempt();
  require(status);
}

}  // namespace

void require(Status status) {
  if (status == Status::ok) return;
  const std::string text = fmt::format("this member cannot hold its rules: {}", to_string(status));
  if (status == Status::heap_full) throw HeapFull(text);
  throw OutOfRoom(text);
}

Draft allocate(Processor& processor, std::size_t bytes, const Root& root) {
  const auto attempt = [&] {
    return bytes > kMaxBlockBytes ? processor.allocate_extent(bytes, root.structure)
                                  : processor.allocate(bytes, root.structure);
  };
  Draft draft = attempt();
  if (!draft && processor.barrier(std::chrono::seconds(1)) == Status::ok) draft = attempt();
  require(draft.status());
  return draft;
}

void LeafEditor::put(const Rule& rule, std::uint32_t bytes, const PackedDetails* details) {
  Leaf& leaf = directory_.leaf_for(rule.key);
  std::optional<unsigned> entry = leaf.find(rule.key);
  if (!entry) {
    const std::uint64_t free = leaf.entries_with(0);
    if (free == 0) {
      split(leaf, rule.key);
      return put(rule, bytes, details);
    }
    entry = std::countr_zero(free);
  }
  before_changing(leaf, std::uint64_t{1} << *entry);
  leaf.bodies[*entry] = {rule.key.match, rule.action, rule.version};
  leaf.set_bytes(*entry, bytes);
  // Keeps the match before the number, for a successor that finds this thread dead.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  leaf.numbers[*entry] = rule.key.number;
  set_details(leaf.details[*entry], details, bytes);
}

void LeafEditor::erase(const RuleKey& key) {
  Leaf& leaf = directory_.leaf_for(key);
  const std::optional<unsigned> entry = leaf.find(key);
  if (!entry) return;
  before_changing(leaf, std::uint64_t{1} << *entry);
  set_details(leaf.details[*entry], nullptr, 0);
  leaf.numbers[*entry] = 0;

  const unsigned size = leaf.size();
  if (size > kMergedRules) return;
  const auto suits = [&](const Leaf* other) {
    return other != nullptr && (size == 0 || size + other->size() <= kMergedRules);
  };
  if (Leaf* const next = processor_.domain().get<Leaf>(leaf.next.load()); suits(next)) {
    merge(leaf, *next);
  } else if (Leaf* const before = directory_.before(leaf); suits(before)) {
    merge(*before, leaf);
  }
}

void LeafEditor::move(Slot& link, const host::Tidying& plan) {
  const Domain& domain = processor_.domain();
  Leaf& leaf = *domain.get<Leaf>(link.load());
  for (std::uint64_t entries = leaf.in_use(); entries != 0; entries &= entries - 1) {
    const unsigned entry = std::countr_zero(entries);
    const Ref details = leaf.details[entry].load();
    if (!details || !plan.is_closed(details)) continue;
    before_changing(leaf, std::uint64_t{1} << entry);
    set_details(leaf.details[entry], domain.get<const PackedDetails>(details), leaf.bytes(entry));
  }
  if (!plan.is_closed(link.load())) return;
  before_changing(leaf);
  Draft draft = new_leaf(leaf.low, leaf.next_number, leaf.next.load());
  Leaf& copy = *draft.as<Leaf>();
  copy_entries(leaf, leaf.in_order(), copy);
  relink(processor_, [&] {
    const Status status = processor_.replace(link, link.load(), draft, {.moved = true});
    if (status == Status::ok) directory_.replace(copy);
    return status;
  });
}

void LeafEditor::set_details(Slot& slot, const PackedDetails* details, std::uint32_t rule_bytes) {
  const Ref old = slot.load();
  if (details == nullptr) {
    if (old) require(processor_.erase(slot, old, {.moved = true}));
    return;
  }
  Draft draft = allocate(processor_, block_for(*details, rule_bytes), root_);
  std::memcpy(draft.data(), details, details->size());
  require(processor_.replace(slot, old, draft, {.moved = true}));
}

void LeafEditor::split(Leaf& leaf, const RuleKey& coming) {
  before_changing(leaf);
  const Leaf::Order order = leaf.in_order();
  // Rules that are appended in order leave full leaves behind them.
  const bool appends = !leaf.next.load() && leaf.key(order.entries.back()) < coming;
  const unsigned kept = appends ? Leaf::kRules - 1 : Leaf::kRules / 2;
  Draft upper = new_leaf(leaf.key(order.entries[kept]), leaf.next_number, leaf.next.load());
  Leaf& right = *upper.as<Leaf>();
  Draft lower = new_leaf(leaf.low, right.low.number, upper.ref());
  Leaf& left = *lower.as<Leaf>();
  copy_entries(leaf, std::span(order.entries).first(kept), left);
  copy_entries(leaf, std::span(order.entries).subspan(kept), right);
  Slot& link = link_to(leaf);
  relink(processor_, [&] {
    const Status status =
        processor_.replace(link, link.load(), lower, {.also_publish = {&upper, 1}, .moved = true});
    if (status != Status::ok) return status;
    directory_.replace(left);
    directory_.insert(right);
    return status;
  });
}

void LeafEditor::merge(Leaf& left, Leaf& right) {
  before_changing(left);
  before_changing(right);
  Draft draft = new_leaf(left.low, right.next_number, right.next.load());
  Leaf& both = *draft.as<Leaf>();
  copy_entries(right, right.in_order(), both, copy_entries(left, left.in_order(), both));
  Slot& link = link_to(left);
  const Ref second = left.next.load();
  relink(processor_, [&] {
    const Status status =
        processor_.replace(link, link.load(), draft, {.also_retire = {&second, 1}, .moved = true});
    if (status != Status::ok) return status;
    directory_.erase(right);
    directory_.replace(both);
    return status;
  });
}

Draft LeafEditor::new_leaf(const RuleKey& low, std::uint32_t next_number, Ref next) {
  Draft draft = allocate(processor_, sizeof(Leaf), root_);
  new (draft.data()) Leaf{.next_number = next_number, .next = Slot(next), .low = low};
  return draft;
}

Slot& LeafEditor::link_to(const Leaf& leaf) const {
  Leaf* const before = directory_.before(leaf);
  return before != nullptr ? before->next : root_.first_leaf;
}

}  // namespace gracetree::classifier::compact
