#include "cluster/store/log_extent.hpp"

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/store/archive.hpp"
#include "cluster/store/etcd/client.hpp"
#include "cluster/store/etcd/database_file.hpp"
#include "cluster/store/etcd/folder_names.hpp"
#include "cluster/store/etcd/wal.hpp"
#include "cluster/store/log_check.hpp"

namespace gracetree::cluster {
namespace {

bool has_batches(const fs::path& folder, std::uint64_t after, protocol::LogPoint through) {
  if (through.batches <= after) return true;
  if (!fs::exists(folder)) return false;
  const Archive archive(folder);
  return archive.span().through >= through.batches &&
         archive.leads_to(through, std::max(after, archive.span().erased));
}

bool has_entries(const fs::path& home, std::uint64_t entries) {
  return std::ranges::any_of(etcd::member_folders(home), [&](const fs::path& folder) {
    return etcd::Wal(folder).summary().end.index >= entries &&
           etcd::find_damage_in_database_file(folder).empty();
  });
}

}  // namespace

std::optional<LogExtent> LogExtent::ask(const Config& config, MemberIndex coordinator) try {
  etcd::Client client(config, coordinator, coordinator);
  const auto head = protocol::decode_stored<protocol::Head>(client.transact({.ordered = true}).head);
  return LogExtent{head.erased, last_evicted(client, head.point), head.point.batches,
                   client.status().applied};
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool LogExtent::is_on_disk(const fs::path& folder) const try {
  return has_entries(folder / "etcd", entries) && has_batches(folder / "archive", erased, evicted);
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace gracetree::cluster
