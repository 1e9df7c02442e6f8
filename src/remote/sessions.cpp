#include "remote/sessions.hpp"

namespace gracetree::remote {

using namespace classifier;

void Sessions::note_answer(std::uint64_t session, service::HostService& service) {
  constexpr std::size_t kMostSessions = 8192;
  if (session == 0) return;
  std::vector<TableVersion> versions;
  for (const TableInfo& table : list_tables(service.table().domain()))
    versions.push_back({table.id, table.revision});
  const std::lock_guard lock(mutex_);
  told_.erase(session);
  if (told_.size() == kMostSessions) told_.erase(told_.begin());
  told_.emplace(session, std::move(versions));
}

std::optional<std::uint64_t> Sessions::revision_at_last_answer(std::uint64_t session, TableId table) const {
  const std::lock_guard lock(mutex_);
  const auto told = told_.find(session);
  if (told == told_.end()) return std::nullopt;
  const auto version = std::ranges::find(told->second, table, &TableVersion::id);
  return version != told->second.end() ? std::optional(version->revision) : std::nullopt;
}

std::optional<ChangeKind> Sessions::first_later_change(std::uint64_t session,
                                                       service::HostService& service) const try {
  const std::optional<std::uint64_t> told = revision_at_last_answer(session, service.table().id());
  if (!told) return ChangeKind::kLoad;
  const std::uint64_t latest = service.table().revision();
  if (*told >= latest) return std::nullopt;
  const std::unique_ptr<RuleWatch> changes = service.client().watch(*told);
  for (std::uint64_t seen = *told; seen < latest; ++seen) {
    const std::optional<WatchedChange> change = changes->next(std::chrono::seconds(1));
    if (!change) return ChangeKind::kLoad;
    if (change->kind != ChangeKind::kExpiry) return change->kind;
  }
  return std::nullopt;
} catch (const WatchEnded&) {
  return ChangeKind::kLoad;
}

}  // namespace gracetree::remote
