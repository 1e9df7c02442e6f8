// Moves tables between hosts, and refuses a move that would leave a table nowhere or a host short of memory.
#include <fmt/format.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/client/layout_client.hpp"
#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/client/room_words.hpp"
#include "classifier/cluster/replica/holdings.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/text/fields.hpp"
#include "cluster/client/session.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

bool holds(const Layout& layout, const HostProfile& host, TableId table) {
  const auto placed = layout.placements.find(table);
  return placed == layout.placements.end() || placed->second.selects(layout.profile_of(host.name, host.site));
}

struct Gain {
  std::string host;
  TableId table;
};

std::vector<Gain> gains_of(std::span<const HostProfile> hosts, const Layout& before, const Layout& after) {
  std::vector<Gain> gains;
  for (const HostProfile& host : hosts) {
    const HostProfile then = before.profile_of(host.name, host.site),
                      now = after.profile_of(host.name, host.site);
    for (const auto& [id, placement] : before.placements) {
      if (!placement.selects(then) && after.placements.at(id).selects(now)) gains.push_back({host.name, id});
    }
  }
  return gains;
}

}  // namespace

std::optional<std::vector<std::string>> holders_of(const cluster::Config& config, cluster::MemberIndex host,
                                                   const Domain& domain, std::string_view table) {
  const Layout layout = StoredLayout::read_placed(domain, table);
  const TableId id = layout.id_of_placed(table);
  if (id == kMainTable) return std::nullopt;
  std::vector<std::string> names;
  for (const auto& known : cluster::Session(config, host, {}).call({{"verb", "known-hosts"}})) {
    if (holds(layout, {known.at("name"), known.at("site")}, id)) names.push_back(known.at("name"));
  }
  return names;
}

std::string warn_of_stranded_tables(const cluster::Config& config, std::string_view leaving) try {
  constexpr std::size_t kMostNamed = 10;
  std::vector<cluster::MemberIndex> running = cluster::running_members(config);
  std::erase_if(running, [&](cluster::MemberIndex member) { return config.members[member].name == leaving; });
  const cluster::MemberIndex asked =
      !running.empty() ? running.front() : config.index_of(std::string(leaving));
  const Layout layout = StoredLayout::read(open_local_replica(config, config.members[asked]));
  if (layout.placements.empty()) return {};
  std::vector<HostProfile> hosts;
  for (const auto& known : cluster::Session(config, asked, {}).call({{"verb", "known-hosts"}})) {
    if (known.at("name") != leaving) hosts.push_back(layout.profile_of(known.at("name"), known.at("site")));
  }
  std::vector<std::string_view> names;
  for (const auto& [id, placement] : layout.placements) {
    if (std::ranges::none_of(hosts, std::bind_front(&Placement::selects, &placement)))
      names.push_back(placement.name);
  }
  if (names.empty()) return {};
  const std::size_t more = names.size() - std::min(names.size(), kMostNamed);
  return fmt::format(
      "gracetree: no host holds the placed {} {}{}; the coordinators keep the rules, and `gracetree tables "
      "set "
      "NAME --on SELECTOR` brings them to a host\n",
      names.size() == 1 ? "table" : "tables", fmt::join(std::span(names).first(names.size() - more), ", "),
      more != 0 ? fmt::format(" and {} more", more) : "");
} catch (const std::exception&) {
  return {};
}

std::optional<ChangeReceipt> LayoutClient::check_moves(const Table& table, const Layout& before,
                                                       const Layout& after) {
  if (after.placements.empty()) return std::nullopt;
  const std::vector<HostProfile> hosts = known_hosts(table.domain());
  const Holdings holdings(client_.add_up(Holdings::kSubject));
  for (const auto& placed : after.placements) {
    const TableId id = placed.first;
    const auto loses = [&](const HostProfile& host) {
      return holds(before, host, id) && !holds(after, host, id);
    };
    const auto keeps = [&](const HostProfile& host) {
      return holds(before, host, id) && holds(after, host, id) && holdings.is_current(before, host) &&
             !holdings.awaits(host.name, id);
    };
    if (std::ranges::none_of(hosts, loses) || std::ranges::any_of(hosts, keeps)) continue;
    return refusal_for(table, Rejection::kNoHost,
                       fmt::format("no host would be left to hold the table {}, since no other on {} is "
                                   "running and has it; see `gracetree host list`",
                                   placed.second.name, fmt::join(placed.second.selector_texts(), " or ")));
  }
  const std::vector<Gain> gains = gains_of(hosts, before, after);
  std::map<std::string, std::uint64_t> needed;
  for (const auto& [host, id] : gains) {
    const Placement& placement = after.placements.at(id);
    const std::uint64_t free = holdings.free_bytes(host).value_or(UINT64_MAX);
    if ((needed[host] += placement.allotted.bytes) <= free) continue;
    return refusal_for(
        table, Rejection::kNoHost,
        fmt::format("{} cannot hold the table {}: it would need {} more, and has {} of memory free", host,
                    placement.name, format_size(needed[host]), format_size(free)));
  }
  return std::nullopt;
}

// A host may not have applied the change when it is first asked.
std::optional<std::string> LayoutClient::await_moves(const Domain& domain, const Layout& before,
                                                     const Layout& after) {
  if (before.placements.empty()) return std::nullopt;
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  std::vector<Gain> gains = gains_of(known_hosts(domain), before, after);
  if (!gains.empty()) (void)client_.wait_healthy(client_.submit({}).position, timeout_);
  for (auto pause = std::chrono::milliseconds(5); !gains.empty();
       pause = std::min(2 * pause, std::chrono::milliseconds(100))) {
    const Holdings holdings(client_.add_up(Holdings::kSubject));
    std::erase_if(gains, [&](const Gain& gain) { return !holdings.awaits(gain.host, gain.table); });
    if (gains.empty()) break;
    if (std::chrono::steady_clock::now() > deadline)
      return fmt::format("the table {} is still on its way to {}",
                         after.placements.at(gains.front().table).name, gains.front().host);
    host::sleep_for(pause);
  }
  return std::nullopt;
}

// The table first goes to its new hosts, and only then leaves the old. So some host takes its changes
// throughout.
ChangeReceipt LayoutClient::place(const Table& table, std::string_view name, std::string_view selector) {
  const std::vector<TableInfo> tables = list_tables(table.domain());
  const auto own = std::ranges::find(tables, name, &TableInfo::name);
  if (own == tables.end()) return refusal_for(table, Rejection::kNoTable);
  if (auto refused = check_selector(table, selector)) return *std::move(refused);
  LayoutChange change{.kind = LayoutChange::Kind::kPlace, .selector = Selector::parse(selector)};
  Layout before = StoredLayout::read(table.domain());
  if (before.placements.contains(own->id)) {
    before.placements.at(own->id).selectors.resize(1);  // An earlier move may have ended half way.
    Layout after = before;
    after.placements.at(own->id).selectors.push_back(change.selector);
    if (auto refused = check_moves(table, StoredLayout::read(table.domain()), after))
      return *std::move(refused);
    if (!gains_of(known_hosts(table.domain()), before, after).empty()) {
      change.keeps_hosts = true;
      if (ChangeReceipt receipt = submit(own->id, change, std::nullopt); !receipt) return receipt;
      if (const auto problem = await_moves(table.domain(), before, after))
        return {.reason = *problem + ", and stays on its earlier hosts too; repeat this to finish the move"};
      change.keeps_hosts = false;
    }
  }
  before = StoredLayout::read(table.domain());
  Layout after = before;
  after.placements[own->id] = {own->name, {change.selector}};
  std::optional<ChangeReceipt> refused = check_moves(table, before, after);
  if (!refused) return submit(own->id, change, std::nullopt);
  // The table goes back to where it was.
  if (const auto half = before.placements.find(own->id);
      half != before.placements.end() && half->second.selectors.size() == 2 && own->placed_on.size() == 1) {
    change.selector = half->second.selectors.front();
    submit(own->id, change, std::nullopt);
  }
  return *std::move(refused);
}

std::vector<TableInfo> LayoutClient::tables(const Domain& domain) {
  std::vector<TableInfo> tables = list_tables(domain);
  if (std::ranges::all_of(tables, &TableInfo::is_held)) return tables;
  const Holdings holdings(client_.add_up(Holdings::kSubject));
  for (TableInfo& table : tables) {
    if (!table.is_held) holdings.fill_in(table);
  }
  return tables;
}

}  // namespace gracetree::classifier
