// One table as a cluster's replicated state: judges records and loads, and has a RuleStore make them.
//
// Invariants:
//  - A verdict follows from the log alone. Whatever is this member's own, such as a shortage, is thrown.
//  - The store keeps a record's position in the same step as its change. So an interrupted record has taken
//    effect if and only if the table's mark has its position, and otherwise is judged again as if new.
//  - What a record unlinks is gated by its position, unless that may be of a lost history.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/judge.hpp"
#include "classifier/cluster/replica/kept_sizes.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

class TableReplica final : public cluster::Replica {
 public:
  TableReplica(Domain domain, std::unique_ptr<RuleStore> store, SharedState& shared, ReplicaOptions options);

  std::string_view application() const override;
  bool has_data() const override;
  void begin_batch(std::span<const cluster::Record> records) override;
  cluster::Verdict decide(const cluster::Record& record) override;
  void apply(const cluster::Record& record) override;
  void end_batch() override;
  void release(cluster::Position through) override;

  void snapshot(std::ostream& out) override;
  void restore(std::istream& in) override;
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents,
                           std::stop_token stop) override;
  std::uint64_t staged_bytes_on_a_host() const override;
  void prepare_switch(const cluster::StagedFile& file) override;
  void discard(cluster::LoadId load) override;

 private:
  // A record of the batch, and its part of edits_.
  struct Decoded {
    cluster::Position position;
    std::size_t first;
    std::size_t count;
    bool is_change;  // and a sound one
    Conditions conditions;
  };
  // A file that is being staged, or has been.
  struct Stage {
    cluster::LoadId load;
    bool is_rollback;
    std::shared_ptr<StagedRules> rules;
    // stage() sets these before it returns.
    std::optional<Totals> totals = {};  // from the file's header, unless that is malformed
    std::uint64_t footprint = 0;
    bool malformed = false;
  };

  // An unconfirmed record is never repeated, so the mark can be its gate, which a restore may open.
  static Terms terms_at(cluster::Position position, cluster::Position gate);
  bool has_taken_effect(const cluster::Record& record) const;
  void raise_largest_block(std::uint32_t bytes);
  cluster::Verdict decide_change(const cluster::Record& record, const Decoded& decoded);
  void prefetch(std::size_t through);
  cluster::Verdict conclude(cluster::Position position, std::uint64_t revision) const;
  cluster::Verdict decide_legacy(const cluster::Record& record);

  // In replica_switch.cpp.

  // A load is judged by its header and by the file's, so one that fails need not be built.
  Rejection judge_load(const std::optional<Conditions>& conditions, const Totals& live,
                       const Stage& next) const;
  cluster::Verdict decide_switch(const cluster::Record& record);
  void switch_to(Stage& stage, const Conditions& conditions, cluster::Position position);
  void publish(StagedRules& rules, const Terms& terms);
  std::shared_ptr<Stage> current_stage() const;
  void set_stage(std::shared_ptr<Stage> stage);
  // The agent stages the file again when the switch finds no table.
  void abandon_stage();

  const Domain domain_;
  const ReplicaOptions options_;
  const std::unique_ptr<RuleStore> store_;
  SharedState& shared_;
  KeptSizes sizes_{*store_, shared_};
  Judge judge_{*store_};

  mutable std::mutex stage_mutex_;  // Guards stage_ itself.
  std::shared_ptr<Stage> stage_;

  // The batch in hand.
  bool in_batch_ = false;
  std::vector<RuleEdit> edits_;
  std::vector<Decoded> decoded_;
  std::size_t next_record_ = 0;
  std::size_t fetched_ = 0;  // edits whose memory has been asked for
};

}  // namespace gracetree::classifier
