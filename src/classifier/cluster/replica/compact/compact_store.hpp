// A coordinator's store. It judges records and writes checkpoints, so it needs no blocks and no lookups.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/compact/directory.hpp"
#include "classifier/cluster/replica/compact/frozen_leaves.hpp"

namespace gracetree::classifier::compact {

class Store final : public RuleStore {
 public:
  Store(Domain domain, Header& header, const ReplicaOptions& options)
      : domain_(std::move(domain)),
        header_(header),
        threads_(options.threads),
        is_observed_(options.before_edit) {}
  ~Store() override;
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  Totals totals() const override { return header_.totals(domain_); }
  bool is_counted(const RuleKey& key) override;
  void read_in_order(const RuleVisitor& visit) override;
  RuleSource freeze() override;
  std::shared_ptr<StagedRules> stage() override;
  bool make_room_for_snapshot(std::uint64_t footprint) override;
  void release(cluster::Position /*through*/) override {}
  void drop_leftovers() override;
  void erase_table(const Disposal& disposal) override;
  void pair_with(RuleStore& hidden) override;
  HeldRules lend() override;
  void adopt(const HeldRules& rules) override;

  void begin_batch(const std::function<void()>& before_waiting) override;
  void end_batch() override;
  Structure structure() const override;
  void move_some(Move& move) override;

  void prefetch(std::span<const RuleEdit> edits) override;
  std::optional<NewRule> find(const RuleKey& key) const override;
  void for_each_numbered(std::uint32_t number, const std::function<bool(NewRule)>& visit) const override;
  BlockSizes count_sizes() const override;
  void apply(const JudgedChange& change, const Terms& terms) override;
  std::uint64_t replace(const Conditions& conditions, const RuleEdit& edit,
                        const cluster::Record& record) override;

 private:
  class Staged;

  // The calling thread's.
  Processor& processor();
  Slot& live_slot() const { return header_.roots[header_.switches % 2]; }
  Leaf* first_leaf() const;
  Leaf* after(const Leaf& leaf) const { return domain_.get<Leaf>(leaf.next.load()); }
  // Finishes what a killed agent or a shortage has left undone.
  void settle();
  void make_steps(Root& root);
  void drop_many_steps(Root& root);
  void erase_live_root();
  // Null once their reader has let the frozen rules go.
  FrozenLeaves* wanted_frozen();
  // Leaves the frozen rules, if any are still wanted, with no need of the live table.
  void thaw();
  // Puts an empty table in the slot, and retires what was there.
  Root& plant_root(Slot& slot, Processor& processor);
  // Runs `work`. A staged table is only a head start, so it gives way if the live one is short of memory.
  template <typename Work>
  void editing(Work work);
  std::shared_ptr<StagedRules> staged();

  static inline std::atomic<std::uint64_t> stores_made = 0;
  const std::uint64_t id_ = ++stores_made;
  const Domain domain_;
  Header& header_;
  const unsigned threads_;
  const bool is_observed_;  // and so every edit is judged
  Directory directory_;     // empty until settle() has found a table
  std::shared_ptr<FrozenLeaves> frozen_;
  std::uint64_t listing_beats_ = 0;
  bool snapshot_was_short_ = false;

  std::mutex staged_mutex_;  // Guards staged_ itself. While that is expired, it also guards the spare root.
  std::weak_ptr<StagedRules> staged_;
};

// For any process, also if the agent has died. Throws cluster::Error if changes keep it from finishing.
RuleClient::Listing list_rules(const Domain& domain, Header& header, std::chrono::milliseconds timeout);

}  // namespace gracetree::classifier::compact
