#include "classifier/cluster/past/layout_restore.hpp"

#include "classifier/cluster/client/change_encoder.hpp"
#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"

namespace gracetree::classifier {
namespace {

using Kind = LayoutChange::Kind;

class Sender {
 public:
  Sender(const cluster::Config& config, cluster::MemberIndex host, const cluster::ClientOptions& options,
         std::string_view table)
      : scope_{.table = std::string(table), .author = "restore"},
        client_(config, host, options, scope_),
        encoder_(config, config.members[host], client_.cluster(), scope_, client_.table()) {}

  const Table& table() const { return client_.table(); }
  std::string encode(const LayoutChange& change) {
    Conditions conditions = encoder_.conditions_with_room();
    conditions.table = table().id();
    return change.in_record(conditions);
  }
  ChangeReceipt submit(const LayoutChange& change) {
    return RuleClient::interpret(
        client_.cluster().submit({.update = encode(change), .needs = cluster::FeatureLevel::k0_8}));
  }

 private:
  const RuleScope scope_;
  RuleClient client_;
  ChangeEncoder encoder_;
};

}  // namespace

ChangeReceipt LayoutRestore::restore_labels(const HostLabels& labels) const {
  ChangeReceipt receipt{.effect = Effect::kApplied};
  Sender sender(config_, host_, options_, kMainTableName);
  for (auto host = labels.begin(); host != labels.end() && receipt; ++host) {
    LayoutChange change{Kind::kLabel, host->first};
    for (const auto& [key, value] : host->second) change.labels.push_back({key, value});
    receipt = sender.submit(change);
  }
  return receipt;
}

// Rules expire meanwhile, so the table's revision does not tell which steps have been taken.
ChangeReceipt LayoutRestore::restore_rollout(const TableInfo& table, InspectableReplica& backup) const {
  ChangeReceipt receipt{.effect = Effect::kApplied};
  if (table.staged_on.empty()) return receipt;
  Sender sender(config_, host_, options_, table.name);
  const Layout layout = StoredLayout::read(sender.table().domain());
  const auto begun = layout.rollouts.find(sender.table().id());
  Rollout rollout = begun != layout.rollouts.end() ? begun->second : Rollout{};
  for (std::size_t step = rollout.selectors.size(); step < table.staged_on.size() && receipt; ++step) {
    const LayoutChange change{.kind = step == 0 ? Kind::kStage : Kind::kWiden,
                              .selector = Selector::parse(table.staged_on[step]),
                              .staged_at = rollout.staged_at};
    if (change.kind == Kind::kWiden) {
      receipt = sender.submit(change);
      continue;
    }
    const std::string header = sender.encode(change);
    receipt = interpret_load(
        cluster::Loader(config_, host_)
            .load([&](std::ostream& out) { backup.write_side(table.id, Side::kStaged, 0, out); },
                  {.header = header, .timeout = options_.timeout, .part = sender.table().id()}));
    rollout.staged_at = receipt.revision;
  }
  return receipt;
}

}  // namespace gracetree::classifier
