// A compact table as it lies in shared memory: a list of leaves in order of key, with no index for lookups.
//
// - A leaf holds the rules from its `low` up to the next leaf's, in any order. Leaves are split and merged by
//   building new ones, which one Processor::replace() links.
// - A change first writes its steps and its totals beside the table. One store to the state then makes it
//   count, and the steps are made in the leaves. Each step puts or erases one key, whatever was there, so a
//   successor of a killed agent makes them all again.
// - A table is one heap structure. The next is built under the other root, and one store switches to it.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "classifier/cluster/replica/rule_store.hpp"
#include "host/heap/size_classes.hpp"

namespace gracetree::classifier::compact {

struct Leaf {
  static constexpr unsigned kRules = 61;

  struct Body {
    Match match;
    std::uint32_t action = 0;
    std::uint32_t version = 0;
  };

  // Bit i is set if entry i has the number. Free entries have 0.
  std::uint64_t entries_with(std::uint32_t number) const;
  std::uint64_t in_use() const { return entries_with(0) ^ ((std::uint64_t{1} << kRules) - 1); }
  unsigned size() const { return std::popcount(in_use()); }
  std::optional<unsigned> find(const RuleKey& key) const;
  RuleKey key(unsigned entry) const { return {numbers[entry], bodies[entry].match}; }
  Rule rule(unsigned entry) const { return {key(entry), bodies[entry].action, bodies[entry].version}; }
  // Of the rule's block on a host.
  std::uint32_t bytes(unsigned entry) const { return host::kClasses[size_classes[entry]].bytes; }
  void set_bytes(unsigned entry, std::uint32_t bytes) {
    size_classes[entry] = static_cast<std::uint8_t>(host::class_of(bytes));
  }
  NewRule copy(unsigned entry, const Domain& domain) const;
  ImageRule line(unsigned entry, const Domain& domain) const {
    const Body& body = bodies[entry];
    return {{key(entry), body.action, body.version, details_of(entry, domain)}, bytes(entry)};
  }
  Details details_of(unsigned entry, const Domain& domain) const;

  // The entries in use, in order of key.
  struct Order {
    std::array<std::uint8_t, kRules> entries;
    std::uint8_t count = 0;

    auto begin() const { return entries.begin(); }
    auto end() const { return entries.begin() + count; }
  };
  Order in_order() const;

  std::array<std::uint32_t, kRules> numbers{};
  std::uint32_t next_number = UINT32_MAX;  // that of the next leaf's `low`
  Slot next;
  std::array<std::uint8_t, kRules> size_classes{};
  RuleKey low;
  alignas(32) std::array<Body, kRules> bodies;  // so that none straddles two cache lines
  std::uint64_t lack_actions = 0;               // a bit for each staged line with no action
  std::array<Slot, kRules> details;             // null, or a block that holds the entry's PackedDetails
};
static_assert(sizeof(Leaf) <= 2816, "a size of the heap's");

// The least key with the number.
constexpr RuleKey first_key(std::uint32_t number) {
  return {number, {.source_ports = {0, 0}, .destination_ports = {0, 0}}};
}

// Few sizes, so that details take no more of the heap's spans than the rules' blocks do on a host.
inline std::size_t block_for(const PackedDetails& details, std::uint32_t rule_bytes) {
  constexpr std::uint32_t kUsual = 96;
  return details.size() <= kUsual ? kUsual : rule_bytes;
}

struct Root {
  struct StoredTotals {
    std::atomic<std::uint64_t> revision, rules, bytes, mark;

    void store(const Totals& totals);
  };

  // Any thread or process may ask.
  Totals totals() const;
  static bool has_steps_left(std::uint64_t state) { return state % 2 != 0; }
  static unsigned totals_of(std::uint64_t state) { return (state + 1) / 2 % 2; }
  // Makes the change count whose steps have been written, and later says that they are made.
  void begin_steps(const Totals& after);
  void end_steps() { state.store(state.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

  // Release 0.7.0 takes every root to have this much room for steps. So until no member can go back to it, a
  // root's block goes on past `few_steps`.
  static constexpr std::size_t kLongSteps = 16 << 10;
  static std::size_t long_bytes() { return offsetof(Root, few_steps) + kLongSteps; }
  // These two take the root's block.
  static std::size_t room_for_steps(const Domain& domain, Ref block) {
    return domain.block_bytes(block) >= long_bytes() ? kLongSteps : sizeof few_steps;
  }
  static std::span<std::byte> steps(const Domain& domain, Ref block) {
    const Root& root = *domain.get<Root>(block);
    return {root.step_bytes <= room_for_steps(domain, block)
                ? domain.get<std::byte>(block) + offsetof(Root, few_steps)
                : domain.get<std::byte>(root.many_steps.load()),
            root.step_bytes};
  }

  std::uint32_t zero = 0;  // where a rule has its number; see holds_rule()
  Structure structure{};
  std::atomic<std::uint64_t> state{0};  // rises as a change comes to count, and again when its steps are made
  std::array<StoredTotals, 2> stored_totals{};
  Slot first_leaf;
  std::uint64_t step_bytes = 0;
  Slot many_steps;
  alignas(8) std::array<std::byte, 1 << 10> few_steps;
};

std::size_t bytes_of(std::span<const Step> steps);
void write_steps(std::span<const Step> steps, std::span<std::byte> out);
struct StoredStep {
  RuleKey erased;  // number 0 for none
  Rule put;        // the same
  std::uint32_t bytes;
  std::uint32_t detail_bytes;  // that follow, padded

  const PackedDetails* details() const {
    return detail_bytes != 0 ? reinterpret_cast<const PackedDetails*>(this + 1) : nullptr;
  }
};
static_assert(sizeof(StoredStep) % alignof(PackedDetails) == 0);

template <typename Visit>
void for_each_step(std::span<const std::byte> steps, Visit visit) {
  while (!steps.empty()) {
    const auto& step = *reinterpret_cast<const StoredStep*>(steps.data());
    visit(step);
    steps = steps.subspan(sizeof step + step.detail_bytes);
  }
}

Details copy_details(const Match& match, const PackedDetails* stored);

// A region. All zero is an empty table.
struct Header {
  static constexpr std::string_view kRegion = "classifier.compact";

  static Header& of(const Domain& domain) {
    return *reinterpret_cast<Header*>(domain.region(kRegion, sizeof(Header)).data());
  }
  // Null unless the domain's table is a compact one.
  static Header* find(const Domain& domain) {
    return reinterpret_cast<Header*>(domain.find_region(kRegion).data());
  }

  Ref live_block() const { return roots[switches % 2].load(); }
  Root* live(const Domain& domain) const { return domain.get<Root>(live_block()); }
  Slot& spare() { return roots[(switches + 1) % 2]; }
  // Any thread or process may ask, outside sections too.
  Totals totals(const Domain& domain) const;

  std::atomic<std::uint64_t> switches;
  std::array<Slot, 2> roots;
  std::atomic<std::uint64_t> listing_beats;  // While this rises, the applier begins no batch.
};

}  // namespace gracetree::classifier::compact
