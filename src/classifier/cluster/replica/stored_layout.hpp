// A member's copy of the Layout, in one extent of its heap.
//
// A record that changes the layout takes effect at the one store that turns to the new copy. That copy also
// lists the steps that the tables must take, each of which may be repeated. So a successor of a killed agent
// either judges the record again, or finishes the steps.
#pragma once

#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// What a record does to a table that is in a rollout.
struct RolloutStep {
  TableId table = kMainTable;
  std::uint64_t revision = 0;  // that the step gives both sides
  std::optional<Side> winner;  // if it ends the rollout
};

struct LayoutDecision {
  cluster::Position position{};
  std::vector<RolloutStep> steps = {};
};

// Two tables are trading their rules. Once this is due, only it knows both roots.
struct StoredExchange {
  // All that goes with a side.
  struct Baggage {
    TableId receiver;
    Side side;
    HeldRules rules;
    std::uint32_t largest_block;
    StoredLimit within_room;
    PackedSizes sizes;
  };

  std::atomic<bool> is_due;
  std::array<Baggage, 2> baggage;
};

// These two are for any thread or process. `name` stands in for the domain's owner, unless it is empty.
bool may_have_placements(const Domain& domain);
HostProfile own_profile(const Domain& domain, const Layout& layout, const std::string& name = {});

// For the applier's thread, but for read().
class StoredLayout {
 public:
  // What a layout counts for in the room. Stored records are judged by it, so it must never change.
  static constexpr std::uint64_t kFootprint = kExtentUnitBytes;

  // For any thread or process. It is empty if the cluster has never had a label or a rollout.
  static Layout read(const Domain& domain);

  explicit StoredLayout(Domain domain) : domain_(std::move(domain)) {}

  // Nothing if the cluster has never had a label or a rollout.
  const std::optional<Layout>& get();
  const LayoutDecision& last_decision();
  // Throws Error if memory is short.
  void set(std::optional<Layout> layout, LayoutDecision decision);
  // Null until set() has had a layout.
  StoredExchange* exchange() const;

 private:
  struct Block;

  static Block* find(const Domain& domain);
  void load();

  const Domain domain_;
  bool is_loaded_ = false;
  std::optional<Layout> layout_;
  LayoutDecision decision_;
};

}  // namespace gracetree::classifier
