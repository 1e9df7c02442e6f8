// The stock replica, with a note of each record that changes a table or the list of tables.
#pragma once

#include <algorithm>
#include <gracetree/classifier/cluster.hpp>

#include "entry.hpp"

namespace history {

using namespace gracetree;
using namespace gracetree::classifier;
using cluster::Position;
using cluster::StagedFile;

// The tables of crowd.py are too many to note with each record, and would crowd out the others' readers.
inline std::vector<TableInfo> followed_tables(const Domain& domain) {
  std::vector<TableInfo> tables = list_tables(domain);
  std::erase_if(tables, [](const TableInfo& table) { return table.name.starts_with("crowd-"); });
  return tables;
}

class Witness final : public cluster::Replica {
 public:
  explicit Witness(const Domain& domain)
      : domain_(domain),
        stock_(make_replica(domain,
                            {.threads = 1, .before_edit = std::bind_front(&Witness::note_edit, this)})) {}

  // Each record is a batch of its own, so that the tables can be listed after it.
  cluster::Verdict decide(const cluster::Record& record) override {
    if (!summary_) tables_ = followed_tables(domain_);
    const Summary before = summary_ ? *summary_ : summary_of(tables_);
    summary_.reset();
    edits_ = 0;
    cluster::Verdict verdict;
    {
      stock_->begin_batch({&record, 1});
      const std::shared_ptr<void> ending(nullptr, [this](void*) { stock_->end_batch(); });
      verdict = stock_->decide(record);
    }
    update_tables();
    summary_ = summary_of(tables_);
    if (verdict.took_effect() && (edits_ != 0 || record.staged || record.interrupted || summary_ != before))
      note_record(record, tables_);
    return verdict;
  }
  void advance_to(std::istream& in, Position position) override {
    Entry("gap")("position", position);
    summary_.reset();
    stock_->advance_to(in, position);
  }

  std::string_view application() const override { return stock_->application(); }
  bool has_data() const override { return stock_->has_data(); }
  void release(Position through) override { stock_->release(through); }
  void snapshot(std::ostream& out) override { stock_->snapshot(out); }
  std::function<void(std::ostream&)> freeze() override { return stock_->freeze(); }
  void restore(std::istream& in) override {
    summary_.reset();
    stock_->restore(in);
  }
  bool has_private_blocks() const override { return stock_->has_private_blocks(); }
  cluster::Readiness stage(const StagedFile& file, std::istream& in, std::stop_token stop) override {
    return stock_->stage(file, in, stop);
  }
  std::uint64_t staged_bytes_on_a_host() const override { return stock_->staged_bytes_on_a_host(); }
  void prepare_switch(const StagedFile& file) override { stock_->prepare_switch(file); }
  void discard(cluster::LoadId load) override { stock_->discard(load); }
  void snapshot_part(cluster::Part part, std::ostream& out) override { stock_->snapshot_part(part, out); }
  bool has_part(cluster::Part part) const override { return stock_->has_part(part); }
  cluster::LogTime proposal_due() const override { return stock_->proposal_due(); }
  std::optional<cluster::Proposal> propose(cluster::LogTime time) override { return stock_->propose(time); }
  std::unique_ptr<cluster::Lookout> post_lookout(const StagedFile& file) override {
    return stock_->post_lookout(file);
  }
  std::vector<cluster::Tally> tallies(std::uint32_t subject) const override {
    return stock_->tallies(subject);
  }

 private:
  // Authors have a form that can be found without decoding the record.
  static std::string_view author_in(std::string_view update) {
    const std::size_t first = update.find("client-");
    return first == update.npos ? "" : update.substr(first, update.find('!', first) + 1 - first);
  }

  // Listing hundreds of tables after every edit would leave the witness behind, and with it every wait.
  // If an edit made another table, the next listing shows that.
  void update_tables() {
    const auto update = [this](TableInfo& info) {
      if (!info.is_held) return true;
      const std::optional<Table> table = Table::open(domain_, info.name);
      if (table) info.revision = table->revision();
      return table.has_value();
    };
    if (edits_ == 0 || !std::all_of(tables_.begin(), tables_.end(), update))
      tables_ = followed_tables(domain_);
  }

  // The count of tables, the labels, and the revision of each table that is in a rollout.
  using Summary = std::tuple<std::size_t, HostLabels, std::vector<std::uint64_t>>;
  Summary summary_of(const std::vector<TableInfo>& tables) const {
    std::vector<std::uint64_t> revisions;
    for (const TableInfo& table : tables) {
      if (!table.staged_on.empty()) revisions.push_back(table.revision);
    }
    return {tables.size(), host_labels(domain_), revisions};
  }

  void note_edit(Position position, const Rule& before, const Rule& after) {
    const Rule& rule = after.key.number != 0 ? after : before;
    Entry("edit")("position", position)("place", edits_++)(
        "rule", Numbers{rule.key.number, rule.action, rule.version, after.key.number == 0});
  }

  void note_record(const cluster::Record& record, const std::vector<TableInfo>& tables) const {
    std::vector<std::string> names;
    std::vector<Numbers> versions;
    std::uint64_t sum = 0;
    for (const TableInfo& table : tables) {
      names.push_back(table.name);
      versions.push_back({table.id, table.revision});
      if (record.staged && record.staged->part == table.id)
        Table::open(domain_, table.name)->for_each([&](const Rule& rule, Ref) { sum += mix(rule); });
    }
    Entry entry("record");
    const auto wall = std::chrono::ceil<std::chrono::milliseconds>(std::chrono::system_clock::now());
    entry("position", record.position)("ms", record.time.time_since_epoch().count());
    entry("wall", wall.time_since_epoch().count())("author", author_in(record.update));
    entry("names", names)("versions", versions)("interrupted", record.interrupted);
    if (!record.staged) return;
    entry("switch", record.staged->is_rollback ? "rollback" : "load")("sum", sum);
    entry("staged_ms", record.staged->time.time_since_epoch().count());
  }

  const Domain domain_;
  const std::unique_ptr<cluster::Replica> stock_;
  std::optional<Summary> summary_;  // after the last record
  std::vector<TableInfo> tables_;   // likewise, while there is a summary
  unsigned edits_ = 0;              // of the present record
};

}  // namespace history
