// A restore is a load of each table, so the log judges its room as it does any other's. The log has a
// RestoreMark from before the first load until after the last.
#include "gracetree/classifier/backup.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/past/backup_reader.hpp"
#include "classifier/cluster/past/layout_restore.hpp"
#include "classifier/cluster/past/table_restore.hpp"
#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "classifier/cluster/replica/restore_mark.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/cluster/replica/stored_tables.hpp"
#include "classifier/details/details.hpp"
#include "classifier/sets/moment.hpp"
#include "classifier/sets/room.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/history/backup_writer.hpp"
#include "host/os/bulk_work.hpp"

namespace gracetree::classifier {
namespace {

namespace fs = std::filesystem;

class Restore {
 public:
  Restore(const cluster::Config& config, cluster::MemberIndex host, std::chrono::milliseconds timeout)
      : config_(config),
        host_(host),
        options_{.timeout = timeout, .wait_for_room = true},
        main_(config, host, options_, {.author = "restore"}) {}

  // Cheap, so that a cluster with data is refused before the backup is read.
  void refuse_data() {
    const std::vector<TableInfo> tables = current_tables();
    if ((tables.size() > 1 || tables.front().revision != 0 || !list_sets(main_.table().domain()).empty()) &&
        !tables.front().unfinished_restore)
      throw InputError(kHasData);
    if (cluster::applied_feature_level(main_.table().domain()) < cluster::FeatureLevel::k0_8)
      throw InputError(std::string(cluster::describe(cluster::Outcome::kNeedsUpgrade)));
  }

  void run(const BackedUpState& state) {
    const std::vector<TableInfo> wanted = list_tables(state.tables->domain());
    const std::uint64_t mark = (state.cluster ^ state.point.hash) | 1;
    const std::vector<TableInfo> found = current_tables();
    refuse_other_data(found, by_name(wanted), mark, state.tables->domain());
    for (const TableInfo& table : found) {
      if (table.revision != 0 && table.placed_on.empty())
        refuse_other_rules(table.name, state.tables->domain());
    }
    const std::vector<SetInfo> missing_sets =
        sets_to_restore(state.tables->domain(), found.front().unfinished_restore);
    refuse_shortage(state.tables->domain());
    const protocol::Settings settings = fitted(state.settings);

    log(RestoreMark::Step::kBegin, mark);
    set(settings);
    const LayoutRestore layout(config_, host_, options_);
    require_applied(layout.restore_labels(host_labels(state.tables->domain())), "restore the labels");
    for (const SetInfo& set : missing_sets) restore_set(set.name, state.tables->domain());
    restore_tables(config_, host_, options_, main_, wanted, state.tables->replica(),
                   [&](const std::string& name) { refuse_other_rules(name, state.tables->domain()); });
    log(RestoreMark::Step::kEnd, mark);
  }

 private:
  static constexpr const char* kHasData =
      "the cluster already has data; restore into a new one, made by `gracetree up` or `gracetree init`";
  static constexpr const char* kOtherRestore =
      "the cluster already has data, from an unfinished restore of another backup or time; run that one "
      "again, "
      "or restore into a new cluster";

  std::vector<TableInfo> current_tables() {
    require_applied(main_.catch_up(), "learn the cluster's tables");
    return list_tables(main_.table().domain());
  }

  void refuse_other_data(std::span<const TableInfo> found, const TablesByName& wanted, std::uint64_t mark,
                         const Domain& backup) const {
    const bool goes_on = SharedState::of(main_.table()).restore_mark == mark;
    if (found.front().unfinished_restore && !goes_on) throw InputError(kOtherRestore);
    for (const TableInfo& table : found) {
      if (table.name == kMainTableName && table.revision == 0) continue;
      const auto own = wanted.find(table.name);
      if (!goes_on || own == wanted.end() ||
          (table.revision != 0 && !is_on_way_to(own->second, table, backup)))
        throw InputError(kHasData);
    }
  }

  // Whether an earlier run, and the expiries since, can have left the table as it was found.
  bool is_on_way_to(const TableInfo& wanted, const TableInfo& found, const Domain& backup) const {
    if (std::ranges::mismatch(found.staged_on, wanted.staged_on).in1 != found.staged_on.end()) return false;
    const std::uint64_t restored = first_restored_revision(wanted) + found.staged_on.size();
    if (found.revision <= restored) return found.revision == restored;
    if (found.placed_on.empty() && last_abort_of(found.name) > first_restored_revision(wanted)) return false;
    return has_deadlines(backup, wanted.id) ||
           (!found.staged_on.empty() &&
            has_deadlines(backup, StoredLayout::read(backup).rollouts.at(wanted.id).second));
  }

  std::uint64_t last_abort_of(const std::string& name) const {
    return SharedState::of(open_hosts_table(config_.members[host_], name))
        .limits.last_abort.get()
        .value_or(0);
  }

  bool has_deadlines(const Domain& backup, TableId table) const {
    const RuleClient::Listing listing =
        compact::list_rules(backup, *find_compact_table(backup, table), options_.timeout);
    return std::ranges::any_of(listing.details,
                               [](const Details& each) { return each && each->deadline() != kNever; });
  }

  // Somebody else may have brought a table to the backup's revision since an earlier run was killed.
  void refuse_other_rules(const std::string& name, const Domain& backup) const {
    const RuleClient::Listing has = RuleClient(config_, host_, options_, {.table = name}).list(Side::kStable);
    const RuleClient::Listing wanted =
        compact::list_rules(backup, *find_compact_table(backup, name), options_.timeout);
    const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
    std::size_t matched = 0;
    for (std::size_t index = 0; index < wanted.rules.size(); ++index) {
      const RuleLine line = wanted.line(index);
      if (matched < has.rules.size() && has.line(matched) == line) {
        ++matched;
      } else if (!has_expired(line.details.get(), now)) {
        throw InputError(kHasData);
      }
    }
    if (matched != has.rules.size()) throw InputError(kHasData);
  }

  // Each set is restored by one change, so one that is there must be whole.
  std::vector<SetInfo> sets_to_restore(const Domain& backup, bool goes_on) const {
    std::vector<SetInfo> wanted = list_sets(backup);
    for (const SetInfo& set : list_sets(main_.table().domain())) {
      const auto has = read_set(main_.table().domain(), set.name), own = read_set(backup, set.name);
      if (!goes_on || !has || !own || has->set.revision != own->set.revision ||
          has->prefixes != own->prefixes)
        throw InputError(kHasData);
      std::erase_if(wanted, [&](const SetInfo& each) { return each.name == set.name; });
    }
    return wanted;
  }

  void restore_set(const std::string& name, const Domain& backup) {
    if (const auto listing = read_set(backup, name))
      require_applied(SetClient(main_).restore(*listing), "restore set " + name);
  }

  void refuse_shortage(const Domain& backup) const {
    const sets::Moment sets(sets::SetStore::find(backup));
    std::uint64_t needed = sets && sets.root().sets != 0 ? footprint(sets.root()) : 0;
    std::vector<TableInfo> tables = list_tables(backup);
    // A checkpoint does not say its level, and sizes count counters only once the replica has met that.
    if (const SharedState* const main = SharedState::find(backup); main != nullptr && !main->size.get()) {
      for (TableInfo& table : tables)
        table.size_bytes += local_counts(backup, table.id).size() * kBytesOfCounter;
    }
    needed += room_to_restore(tables);
    const std::uint64_t room =
        table_status(main_.table().domain(), config_).value_or(TableStatus{}).room_bytes;
    if (needed <= room) return;
    throw InputError(
        fmt::format("the backup's tables need {} MB, and this cluster has room for {} MB; raise heap_bytes "
                    "in the cluster file",
                    needed / 1'000'000 + 1, room / 1'000'000));
  }

  // The cap on retired bytes follows a smaller heap, as it does in a cluster file.
  protocol::Settings fitted(const protocol::Settings& settings) const {
    cluster::Config restored = config_;
    cluster::assign(restored, settings);
    restored.retired_limit_bytes = std::min(restored.retired_limit_bytes, config_.heap_bytes / 4);
    return cluster::settings_of(restored);
  }

  // Some settings bound others, so one that is refused at first gets a second turn.
  void set(const protocol::Settings& settings) {
    for (const bool is_last_turn : {false, true}) {
      const auto current = main_.cluster().settings();
      for (const auto& [key, value] : settings) {
        try {
          if (const auto text = cluster::spell_setting(key, value); text != current.at(key))
            main_.cluster().set_setting(key, text);
        } catch (const cluster::Error&) {
          if (is_last_turn) throw;
        }
      }
    }
  }

  void log(RestoreMark::Step step, std::uint64_t mark) {
    const ChangeReceipt receipt = RuleClient::interpret(main_.cluster().submit(
        {.update = RestoreMark::encode(step, mark), .needs = cluster::FeatureLevel::k0_8}));
    if (receipt.rejection == Rejection::kOvertaken) throw InputError(kOtherRestore);
    require_applied(receipt, step == RestoreMark::Step::kBegin ? "begin the restore" : "finish the restore");
  }

  const cluster::Config& config_;
  const cluster::MemberIndex host_;
  const cluster::ClientOptions options_;
  RuleClient main_;
};

}  // namespace

BackupEnd create_backup(const cluster::Config& config, cluster::MemberIndex member, const fs::path& folder,
                        const BackupOptions& options) {
  const host::BulkWork bulk;
  cluster::history::BackupWriter writer(config, member, folder, options.timeout);
  const auto end = [&] {
    return BackupEnd{cluster::Position{writer.span().end.position.value},
                     cluster::history::time_of(writer.span().end_time_ms)};
  };
  const auto saved = [&] {
    if (options.saved) options.saved(end());
  };
  const auto stalled = [&](const std::string& why) {
    if (options.stalled) options.stalled(why);
  };
  const auto skipped = [&](LogTime after) {
    if (options.skipped)
      options.skipped(after, cluster::history::time_of(writer.span().bases.front().time_ms));
  };
  if (!options.follow || writer.is_empty()) writer.add_checkpoint();
  if (options.follow) saved();
  if (options.follow) writer.follow(options.stop, {saved, stalled, skipped});
  return end();
}

BackupContents verify_backup(const fs::path& folder) {
  const host::BulkWork bulk;
  return read_backup(folder, std::nullopt).contents();
}

BackupContents restore_backup(const cluster::Config& config, cluster::MemberIndex host,
                              const fs::path& folder, const RestoreOptions& options) {
  const host::BulkWork bulk;
  Restore restore(config, host, options.timeout);
  restore.refuse_data();
  const BackedUpState state = read_backup(folder, options.at_time);
  restore.run(state);
  return state.contents();
}

}  // namespace gracetree::classifier
