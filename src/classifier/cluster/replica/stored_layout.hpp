// A member's copy of the Layout, as a list of entries in pages of its heap.
//
// A record that changes the layout appends an entry, and takes effect at the one store that raises the list's
// length. With it come the steps that the tables must take, each of which may be repeated. So a successor of
// a killed agent either judges the record again, or finishes the steps. Once the list has grown by half, it
// is written anew in a second copy.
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

  bool operator==(const RolloutStep&) const = default;
};

struct LayoutDecision {
  cluster::Position position{};
  std::vector<RolloutStep> steps = {};

  bool operator==(const LayoutDecision&) const = default;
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

// For the applier's thread, but for the static calls.
class StoredLayout {
 public:
  // For any thread or process. It is empty if the cluster has never had a label or a rollout.
  static Layout read(const Domain& domain);
  // These two are much quicker among many tables. They give the labels, and what there is of one table.
  static Layout read(const Domain& domain, TableId table);
  static Layout read_placed(const Domain& domain, std::string_view name);  // with no rollout

  // To all the placed tables together. A rollout's place counts as a table.
  struct Allotted {
    std::uint64_t bytes = 0, counters = 0, tables = 0;
  };

  explicit StoredLayout(Domain domain) : domain_(std::move(domain)) {}

  // Nothing if the cluster has never had a label or a rollout.
  const std::optional<Layout>& get();
  const LayoutDecision& last_decision();
  // kMainTable if no placed table has the name.
  TableId id_of_placed(std::string_view name);
  const Allotted& allotted();
  // These four throw Error if memory is short, and then change nothing.
  void set(std::optional<Layout> layout, LayoutDecision decision);
  void set_labels(const std::string& host, const Labels& labels, LayoutDecision decision);
  void set_rollout(TableId table, std::optional<Rollout> rollout, LayoutDecision decision);
  void set_placement(TableId table, std::optional<Placement> placement, LayoutDecision decision);
  // Null until set() has had a layout.
  StoredExchange* exchange() const;

 private:
  struct Block;

  static Block* find(const Domain& domain);
  static std::string read_entries(const Domain& domain);
  void load();
  void index_placements();
  void count(TableId id, const Placement& placement, int times);
  void write_anew(std::string_view entries);
  // Gives the layout, which the caller then changes as the entries say.
  Layout& append(std::string entries, LayoutDecision decision);

  const Domain domain_;
  bool is_loaded_ = false;
  std::optional<Layout> layout_;
  LayoutDecision decision_;
  std::map<std::string, TableId, std::less<>> placed_ids_;
  Allotted allotted_;
  std::size_t bytes_when_new_ = 0;  // of the list, if this process wrote it
};

}  // namespace gracetree::classifier
