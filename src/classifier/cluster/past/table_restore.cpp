#include "classifier/cluster/past/table_restore.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <sstream>

#include "classifier/cluster/client/change_encoder.hpp"
#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/past/layout_restore.hpp"
#include "classifier/cluster/records/inline_load.hpp"
#include "classifier/cluster/records/layout.hpp"

namespace gracetree::classifier {
namespace {

// Tables go in groups, whose records are on their way together. Every host holds a group until it is placed,
// and builds it before it goes on with the log.
constexpr std::size_t kTablesInGroup = 256;
constexpr std::uint64_t kRulesInGroup = 4 * InlineLoad::kMostRules;

// The tables that fit however full the room is come last.
std::vector<std::vector<TableInfo>> groups_of(std::span<const TableInfo> wanted) {
  std::vector tables(wanted.begin(), wanted.end());
  std::stable_partition(tables.begin(), tables.end(),
                        [](const TableInfo& table) { return table.size_bytes > kOwnRoom; });
  std::vector<std::vector<TableInfo>> groups;
  std::uint64_t rules = 0;
  for (TableInfo& table : tables) {
    if (groups.empty() || groups.back().size() == kTablesInGroup || rules >= kRulesInGroup) {
      groups.emplace_back();
      rules = 0;
    }
    rules += table.rules;
    groups.back().push_back(std::move(table));
  }
  return groups;
}

class TableRestore {
 public:
  TableRestore(const cluster::Config& config, cluster::MemberIndex host,
               const cluster::ClientOptions& options, RuleClient& main, InspectableReplica& backup)
      : config_(config),
        host_(host),
        options_(options),
        main_(main),
        backup_(backup),
        encoder_(config, config.members[host], main.cluster(), scope_, main.table()) {}

  void restore(std::span<const TableInfo> group, const RuleCheck& check) {
    std::vector<const TableInfo*> unplaced;
    for (const TableInfo& table : group) {
      const auto own = found_.find(table.name);
      if (own == found_.end()) send(of_tables(TableOperation::kCreate, table), "create table " + table.name);
      if (own != found_.end() && !own->second.placed_on.empty()) continue;
      if (own != found_.end() && table.quota_bytes)
        send(of_tables(TableOperation::kSet, table), "set the quota of table " + table.name);
      unplaced.push_back(&table);
    }
    await_receipts();
    for (const TableInfo* table : unplaced) {
      const auto own = found_.find(table->name);
      if (first_restored_revision(*table) != 0 && (own == found_.end() || own->second.revision == 0))
        load(*table);
    }
    await_receipts();
    for (const TableInfo* table : unplaced) {
      require_applied(LayoutRestore(config_, host_, options_).restore_rollout(*table, backup_),
                      "restore the rollout of table " + table->name);
      // Another writer's edit from before the staging is on the stable side only, and a promotion would drop
      // it.
      if (!table->staged_on.empty()) check(table->name);
    }
    for (const TableInfo& table : group) place(table);
    await_receipts();
  }

 private:
  std::string of_tables(TableOperation operation, const TableInfo& table) {
    Conditions conditions = encoder_.conditions_with_room();
    conditions.operation = operation;
    conditions.table_name = table.name;
    conditions.quota = table.quota_bytes;
    return encode_change(conditions);
  }

  Conditions conditions_for(const TableInfo& table) {
    Conditions conditions = encoder_.conditions_with_room();
    const auto found = found_.find(table.name);
    conditions.table =
        found != found_.end() ? found->second.id : open_hosts_table(config_.members[host_], table.name).id();
    return conditions;
  }

  // An image that has a revision gives it to a table that is still at revision 0.
  void load(const TableInfo& table) {
    Conditions conditions = conditions_for(table);
    conditions.revision = 0;
    const auto write = [&](std::ostream& out) {
      backup_.write_side(table.id, Side::kStable, first_restored_revision(table), out);
    };
    const std::string what = "restore table " + table.name;
    if (table.rules <= InlineLoad::kMostRules) {
      std::ostringstream image;
      write(image);
      if (image.view().size() <= InlineLoad::kMostImageBytes)
        return send(InlineLoad::encode(conditions, image.view()), what);
    }
    const std::string header = encode_change(conditions);
    require_applied(
        interpret_load(
            cluster::Loader(config_, host_)
                .load(write, {.header = header, .timeout = options_.timeout, .part = conditions.table})),
        what);
  }

  // No selector is checked against the hosts, since a new cluster may get its hosts later.
  void place(const TableInfo& table) {
    if (table.placed_on.empty()) return;
    const Conditions conditions = conditions_for(table);
    for (std::size_t index = 0; index < table.placed_on.size(); ++index) {
      const LayoutChange change{.kind = LayoutChange::Kind::kPlace,
                                .selector = Selector::parse(table.placed_on[index]),
                                .keeps_hosts = index != 0};
      send(change.in_record(conditions), "place table " + table.name);
    }
  }

  void send(const std::string& record, std::string what) {
    const auto receipt = std::make_shared<std::promise<cluster::Receipt>>();
    awaited_.emplace_back(receipt->get_future(), std::move(what));
    main_.cluster().submit({.update = record, .needs = cluster::FeatureLevel::k0_8},
                           [receipt](const cluster::Receipt& given) { receipt->set_value(given); });
  }

  void await_receipts() {
    for (; !awaited_.empty(); awaited_.pop_front())
      require_applied(RuleClient::interpret(awaited_.front().first.get()), awaited_.front().second);
  }

  const cluster::Config& config_;
  const cluster::MemberIndex host_;
  const cluster::ClientOptions& options_;
  RuleClient& main_;
  InspectableReplica& backup_;
  const RuleScope scope_{.author = "restore"};
  ChangeEncoder encoder_;
  const TablesByName found_ = by_name(list_tables(main_.table().domain()));  // as an earlier run left them
  std::deque<std::pair<std::future<cluster::Receipt>, std::string>> awaited_;
};

}  // namespace

void require_applied(const ChangeReceipt& receipt, std::string_view what) {
  if (!receipt)
    throw cluster::Error(fmt::format("cannot {}: {}; run the restore again", what, receipt.reason));
}

TablesByName by_name(std::span<const TableInfo> tables) {
  TablesByName all;
  for (const TableInfo& table : tables) all.emplace(table.name, table);
  return all;
}

void restore_tables(const cluster::Config& config, cluster::MemberIndex host,
                    const cluster::ClientOptions& options, RuleClient& main,
                    std::span<const TableInfo> wanted, InspectableReplica& backup, const RuleCheck& check) {
  TableRestore restore(config, host, options, main, backup);
  for (const std::vector<TableInfo>& group : groups_of(wanted)) restore.restore(group, check);
}

// Small tables need no room for their rules, but once they have them, those take the room of later records.
std::uint64_t room_to_restore(std::span<const TableInfo> wanted) {
  const std::vector<std::vector<TableInfo>> groups = groups_of(wanted);
  const auto in_rollout = [](const TableInfo& table) { return !table.staged_on.empty(); };
  std::uint64_t room = 0;
  for (const std::vector<TableInfo>& group : groups) {
    const bool ends_with_loads = &group == &groups.back() && std::ranges::none_of(group, in_rollout);
    for (const TableInfo& table : group) {
      if (table.id != kMainTable) room += kBytesOfTable;
      if (in_rollout(table)) {
        room += kBytesOfTable + std::max(table.used_bytes, table.size_bytes);
      } else if (!ends_with_loads || table.size_bytes > kOwnRoom) {
        room += table.size_bytes;
      }
    }
  }
  return room;
}

}  // namespace gracetree::classifier
