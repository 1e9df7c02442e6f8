// Brings a host the placed tables that it lacks, while it goes on with the log.
//
// From the start of an attempt it keeps the records of those tables. It builds each table from a later
// checkpoint where no reader sees it, makes the kept changes that follow the checkpoint, and then reveals it.
// A record that cannot be made later, such as a load, means that the table waits for the next attempt.
#pragma once

#include <deque>

#include "classifier/cluster/replica/table_set.hpp"

namespace gracetree::classifier {

class Arrivals final : public cluster::PartialReplica {
 public:
  // `gained` is called after each table.
  Arrivals(TableSet& tables, std::function<void()> gained) : tables_(tables), gained_(std::move(gained)) {}

  bool is_divided() const override { return tables_.is_divided(); }
  bool holds_all() const override { return tables_.holds_all(); }
  bool begin_gaining() override;
  void gain(std::istream& snapshot, const Gain& gain) override;
  void end_gaining() override;

  // The rest is for the applier's thread. A record may be repeated.

  bool expects(TableId id) const { return !arrivals_.empty() && arrivals_.contains(id); }
  // For a change or an expiry of an expected table, whose session has not ended.
  void keep(TableId id, const cluster::Record& record);
  // For a switch of that table.
  void spoil(TableId id, cluster::Position position);
  // For a record that changes how the changes of any table are judged.
  void spoil_all(cluster::Position position);
  // These two come before and after a record that Conditions::changes_tables(), outside a batch.
  void foresee(const cluster::Record& record, const Conditions& conditions);
  void drop_unwanted();

 private:
  struct Kept {
    cluster::Record record;  // but for its update
    std::string update;
    Allotment ceiling;
  };
  struct Arrival {
    std::deque<Kept> records;
    cluster::Position last_kept{};
    cluster::Position spoiled_at{};
    std::size_t left_after_last_slice = SIZE_MAX;
    UnseenTable table;
  };

  void gain_table(std::istream& in, TableId id, TableList& section, const Gain& gain);
  // Null if the table cannot come from a checkpoint of that position.
  Arrival* find(TableId id, cluster::Position checkpoint);
  // Makes some of the kept changes, and says whether that was the rest.
  bool catch_up(Arrival& arrival, cluster::Position checkpoint);
  void drop(TableId id);

  TableSet& tables_;
  const std::function<void()> gained_;
  std::map<TableId, Arrival> arrivals_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace gracetree::classifier
