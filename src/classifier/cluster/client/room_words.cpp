#include "classifier/cluster/client/room_words.hpp"

#include <fmt/format.h>

namespace gracetree::classifier {

std::string format_size(std::uint64_t bytes) {
  constexpr std::array kUnits = {"kB", "MB", "GB", "TB"};
  if (bytes < 1000) return fmt::format("{} bytes", bytes);
  std::size_t unit = 0;
  double amount = static_cast<double>(bytes) / 1000;
  for (; amount >= 1000 && unit + 1 < kUnits.size(); ++unit) amount /= 1000;
  return fmt::format("{:.4g} {}", amount, kUnits[unit]);
}

std::string name_holder_of_room(const HostFigures& host, Wanting wanting) {
  // A stream may be refused many times over, and a cluster may have thousands of tables.
  const std::lock_guard lock(host.largest.mutex);
  if (const std::uint64_t footprint = host.footprint();
      std::exchange(host.largest.footprint, footprint) != footprint) {
    const std::vector<TableInfo> tables = list_tables(host.main.domain());
    host.largest.table =
        tables.empty() ? std::nullopt : std::optional(std::ranges::max(tables, {}, &TableInfo::used_bytes));
  }
  const std::optional<TableInfo>& largest = host.largest.table;
  if (!largest || (wanting == Wanting::kOwnTable && largest->id == host.table.id())) return {};
  return fmt::format("the table {} takes {} of the {} that all the tables share", largest->name,
                     format_size(largest->used_bytes), format_size(host.limits.now().room));
}

std::string explain_no_room(const HostFigures& host, Wanting wanting) {
  const std::string holder = name_holder_of_room(host, wanting);
  if (const std::uint64_t held = host.held_bytes(); held != 0) {
    return fmt::format(
        "the table has no room while {} MB of old tables and rules wait to be freed{}{}; `gracetree status` "
        "says who holds frees",
        held / 1'000'000, holder.empty() ? "" : ", and ", holder);
  }
  if (holder.empty()) return "the table has no room; delete rules, or " + std::string(kRaiseTheHeap);
  return fmt::format("the table has no room, since {}; shrink that table, or {}", holder, kRaiseTheHeap);
}

std::string explain_quota(const HostFigures& host) {
  const std::optional<std::uint64_t> quota = host.shared.limits.quota.get();
  return fmt::format(
      "the table would pass its quota{}; delete rules, or raise the quota with `gracetree tables set`",
      quota ? " of " + format_size(*quota) : "");
}

std::string explain_low_quota(const HostFigures& host, std::string_view table) {
  const std::vector<TableInfo> tables = list_tables(host.main.domain());
  const auto found = std::ranges::find(tables, table, &TableInfo::name);
  return fmt::format("the table is already larger than that quota{}; delete rules first",
                     found != tables.end() ? fmt::format(", at {} bytes", found->size_bytes) : "");
}

}  // namespace gracetree::classifier
