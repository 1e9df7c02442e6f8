#include "classifier/cluster/past/cluster_events.hpp"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "classifier/cluster/past/set_history.hpp"
#include "classifier/table/directory.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::classifier {
namespace {

// Gives nothing for the log's own upkeep, or for a repeat or a rival that the ledger has ignored.
class ControlText {
 public:
  explicit ControlText(const MemberNames& members) : members_(members) {}

  std::string operator()(const protocol::Join& join) {
    const protocol::Identity& host = join.identity;
    if (!names_.try_emplace(host.incarnation, host.name).second) return {};
    return name_of(host.incarnation) + " joined, or its agent restarted";
  }
  std::string operator()(const protocol::Remove& remove) {
    if (!removed_.insert(remove.incarnation).second) return {};
    const std::string name = name_of(remove.incarnation);
    if (remove.why == protocol::Departure::kLeft) return name + " left";
    if (remove.why == protocol::Departure::kProvenGone) return name + " was proved gone by its successor";
    return name + (remove.powered_off ? " was fenced by a fencing program" : " was fenced by an operator");
  }
  std::string operator()(const protocol::Breach& breach) const {
    return name_of(breach.incarnation) + " was heard after its fence";
  }
  std::string operator()(const protocol::Enlist& enlist) const {
    return fmt::format("host {} was listed", enlist.host.name);
  }
  std::string operator()(const protocol::Unlist& unlist) const {
    return fmt::format("host {} was removed", unlist.name);
  }
  std::string operator()(const protocol::Readdress& move) const {
    const auto host = members_.find(move.id);
    return fmt::format("host {} was given the address {}",
                       host != members_.end() ? host->second : fmt::format("member-{}", move.id),
                       move.location);
  }
  std::string operator()(const protocol::Relist& change) const {
    std::vector<std::string> names;
    for (const auto& each : change.list.listed)
      names.push_back(each.name + (each.votes ? "" : " (a learner)"));
    return fmt::format("the coordinators became {}", fmt::join(names, ", "));
  }
  std::string operator()(const protocol::Set& set) {
    if (set.sets_before < sets_) return {};
    sets_ = set.sets_before + 1;
    std::vector<std::string> values;
    // The record repeats the settings that stay as they are.
    for (const auto& [key, value] : set.settings) {
      const auto [known, is_new] = settings_.try_emplace(key, value);
      if (std::exchange(known->second, value) != value || is_new)
        values.push_back(key + " = " + cluster::spell_setting(key, value));
    }
    return values.empty() ? "" : fmt::format("set {}", fmt::join(values, ", "));
  }
  std::string operator()(const protocol::Raise& /*raise*/) const { return "the feature level was raised"; }
  std::string operator()(const auto& /*upkeep*/) const { return {}; }

 private:
  // The host's join may be older than the history.
  std::string name_of(protocol::Incarnation incarnation) const {
    const auto name = names_.find(incarnation);
    return fmt::format("incarnation {:016x}{}", incarnation.value,
                       name != names_.end() ? " of " + name->second : "");
  }

  const MemberNames& members_;
  std::map<protocol::Incarnation, std::string> names_;
  std::set<protocol::Incarnation> removed_;
  std::uint64_t sets_ = 0;
  protocol::Settings settings_;
};

std::string text_of(const Conditions& change) {
  std::string text = fmt::format("table {} was {}", change.table_name,
                                 change.operation == TableOperation::kCreate   ? "created"
                                 : change.operation == TableOperation::kDelete ? "deleted"
                                                                               : "set");
  if (!change.quota) return text;
  return text + (*change.quota == kNoQuota ? ", with no quota"
                                           : fmt::format(", with a quota of {} bytes", *change.quota));
}

std::string name_of_table(const Domain& domain, TableId id) {
  if (id == kMainTable) return std::string(kMainTableName);
  return std::string(TableDirectory::find(domain)->slot_of(id)->occupant().name.view());
}

std::string text_of(const TableReplay::Candidate& change, const Domain& domain) {
  if (!change.layout) return text_of(change.conditions);
  if (change.conditions.operation == TableOperation::kCreate)
    return fmt::format("{}, and {}", text_of(change.conditions), change.layout->describe());
  if (change.layout->kind == LayoutChange::Kind::kLabel) return change.layout->describe();
  const TableId id = change.record.staged != nullptr ? change.record.staged->part : change.conditions.table;
  return fmt::format("{}table {} was {}", change.layout->is_of_placement() ? "" : "a rollout of ",
                     name_of_table(domain, id), change.layout->describe());
}

}  // namespace

std::vector<ClusterEvent> replay_events(TableReplay& replay, const protocol::LogPoint& end,
                                        const MemberNames& names) {
  std::vector<ClusterEvent> events;
  ControlText words(names);
  const auto batch = [&](const protocol::Delivery& delivery) {
    for (const protocol::Control& control : delivery.batch()->controls) {
      if (std::string text = std::visit(words, control); !text.empty())
        events.push_back(
            {cluster::Position{delivery.point().position.value}, delivery.time(), {}, std::move(text)});
    }
  };
  const auto changed_tables = [&](const TableReplay::Candidate& change) {
    if (change.layout && change.layout->kind > LayoutChange::Kind::kPlace) return;
    events.push_back({change.record.position, change.record.time, describe(change, 0, names).author,
                      text_of(change, replay.domain())});
  };
  replay.observe_sets([&](const SetEvent& change) {
    if (auto event = as_cluster_event(change, names)) events.push_back(*std::move(event));
  });
  replay.run(end, {.batch = batch, .changed_tables = changed_tables});
  std::ranges::stable_sort(events, {}, &ClusterEvent::position);
  return events;
}

}  // namespace gracetree::classifier
