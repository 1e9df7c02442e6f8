// A key is a topic and a table, and then a host's hash or a revision. So holders that agree share their
// tallies, and a count tells how many there were.
#include "classifier/cluster/replica/holdings.hpp"

#include <sys/statvfs.h>

#include "classifier/cluster/replica/stored_layout.hpp"
#include "host/os/memory_limits.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Tally;

enum class Topic : std::uint8_t { kMemory, kAwaited, kRules, kSize, kQuota };

constexpr std::uint64_t about(Topic topic, TableId table = kMainTable) {
  return static_cast<std::uint64_t>(topic) << 32 | table;
}

std::uint64_t digest_of_selection(const Layout& layout, const HostProfile& host) {
  std::uint64_t digest = 1;
  for (const auto& [id, placement] : layout.placements)
    digest += placement.selects(host) ? hash_of_host(std::to_string(id)) : 0;
  return digest;
}

std::uint64_t free_memory(const Domain& domain) {
  struct statvfs backing {};
  const bool is_known = ::statvfs(domain.directory().c_str(), &backing) == 0 && backing.f_blocks != 0;
  return std::min<std::uint64_t>(host::MemoryLimits().room(),
                                 is_known ? backing.f_bavail * backing.f_frsize : UINT64_MAX);
}

}  // namespace

std::vector<Tally> Holdings::tallies(const Domain& domain, const std::string& host) {
  if (!domain.membership().admits_readers()) return {};  // Its tables may be stale.
  const Layout layout = StoredLayout::read(domain);
  const HostProfile profile = own_profile(domain, layout, host);
  std::vector<Tally> tallies{{{about(Topic::kMemory), hash_of_host(host)},
                              {free_memory(domain), digest_of_selection(layout, profile)}}};
  for (const TableInfo& table : list_tables(domain)) {
    const auto placed = layout.placements.find(table.id);
    if (placed == layout.placements.end()) continue;
    if (table.is_held) {
      tallies.push_back({{about(Topic::kRules, table.id), table.revision}, {1, table.rules}});
      tallies.push_back({{about(Topic::kSize, table.id), table.revision}, {1, table.size_bytes}});
      if (table.quota_bytes) tallies.push_back({{about(Topic::kQuota, table.id), *table.quota_bytes}, {1}});
    } else if (placed->second.selects(profile)) {
      tallies.push_back({{about(Topic::kAwaited, table.id), hash_of_host(host)}, {1}});
    }
  }
  std::ranges::sort(tallies, {}, &Tally::key);
  return tallies;
}

const Tally* Holdings::find(std::uint64_t topic, std::uint64_t detail) const {
  const std::array key{topic, detail};
  const auto found = std::ranges::lower_bound(sums_, key, {}, &Tally::key);
  return found != sums_.end() && found->key == key ? &*found : nullptr;
}

std::optional<std::uint64_t> Holdings::free_bytes(std::string_view host) const {
  const Tally* const own = find(about(Topic::kMemory), hash_of_host(host));
  return own != nullptr ? std::optional(own->amounts[0]) : std::nullopt;
}

bool Holdings::is_current(const Layout& layout, const HostProfile& host) const {
  const Tally* const own = find(about(Topic::kMemory), hash_of_host(host.name));
  return own != nullptr &&
         own->amounts[1] == digest_of_selection(layout, layout.profile_of(host.name, host.site));
}

bool Holdings::awaits(std::string_view host, TableId table) const {
  return find(about(Topic::kAwaited, table), hash_of_host(host)) != nullptr;
}

void Holdings::fill_in(TableInfo& table) const {
  const auto last_about = [&](Topic topic) {
    const std::array beyond{about(topic, table.id), UINT64_MAX};
    const auto next = std::ranges::upper_bound(sums_, beyond, {}, &Tally::key);
    const Tally* const last = next != sums_.begin() ? &*std::prev(next) : nullptr;
    return last != nullptr && last->key[0] == beyond[0] && last->amounts[0] != 0 ? last : nullptr;
  };
  if (const Tally* const size = last_about(Topic::kSize))
    table.size_bytes = size->amounts[1] / size->amounts[0];
  if (const Tally* const quota = last_about(Topic::kQuota)) table.quota_bytes = quota->key[1];
  if (const Tally* const rules = last_about(Topic::kRules)) {
    table.revision = rules->key[1];
    table.rules = rules->amounts[1] / rules->amounts[0];
  }
}

}  // namespace gracetree::classifier
