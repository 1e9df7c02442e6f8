#include "classifier/cluster/past/set_history.hpp"

#include <fmt/format.h>

#include "cluster/history/coordinator_source.hpp"

namespace gracetree::classifier {

PastSetChange describe(const SetEvent& event, const MemberNames& names) {
  using Kind = PastSetChange::Kind;
  const SetOperation operation = event.header.operation;
  const cluster::Record record{.time = event.record.time, .origin = event.record.origin};
  return {.revision = event.revision,
          .kind = operation == SetOperation::kCreate     ? Kind::kCreation
                  : operation == SetOperation::kDelete   ? Kind::kDeletion
                  : operation == SetOperation::kSetQuota ? Kind::kQuota
                                                         : Kind::kEdit,
          .time = record.time,
          .author = describe({record, {.author = event.header.author}, {}, {}}, 0, names).author};
}

std::optional<ClusterEvent> as_cluster_event(const SetEvent& event, const MemberNames& names) {
  const SetHeader& header = event.header;
  if (header.operation <= SetOperation::kReplace) return std::nullopt;
  const bool creates = header.operation == SetOperation::kCreate;
  std::string text = fmt::format("address set {} was {}", header.name,
                                 creates                                     ? "created"
                                 : header.operation == SetOperation::kDelete ? "deleted"
                                                                             : "set");
  if (header.quota != kNoQuota && header.operation != SetOperation::kDelete)
    text += fmt::format(", with a quota of {} bytes", header.quota);
  if (header.quota == kNoQuota && header.operation == SetOperation::kSetQuota) text += ", with no quota";
  return ClusterEvent{event.record.position, event.record.time, describe(event, names).author,
                      std::move(text)};
}

void replay_set_changes(TableReplay& replay, const protocol::LogPoint& end, const MemberNames& names,
                        std::string_view name, std::optional<LogTime> since, cluster::Position& seen_through,
                        const std::function<bool(const PastSetChange&)>& visit) {
  if (seen_through != cluster::Position{} && cluster::Position{replay.start().position.value} > seen_through)
    throw cluster::Error("the history was given up faster than it was read");
  bool is_known = false, goes_on = true;
  std::vector<PastSetChange> found;
  const auto pass_on = [&] {
    for (const PastSetChange& change : std::exchange(found, {})) goes_on = goes_on && visit(change);
  };
  for (const SetInfo& set : list_sets(replay.domain())) is_known = is_known || set.name == name;
  // The visitor may throw, and the replica would take that for a failure of its own.
  replay.observe_sets([&](const SetEvent& event) {
    if (event.header.name != name) return;
    is_known = true;
    if (event.record.position <= seen_through || event.record.time < since.value_or(LogTime::min())) return;
    seen_through = event.record.position;
    found.push_back(describe(event, names));
    found.back().removed = event.lists.removed;
    found.back().added = event.lists.added;
  });
  try {
    replay.run(end, {.batch = [&](const protocol::Delivery&) { pass_on(); }});
  } catch (const cluster::history::Unavailable&) {
    pass_on();
    throw;
  }
  pass_on();
  if (!is_known && seen_through == cluster::Position{}) throw NoSet(name);
}

SetListing replay_set_to(TableReplay& replay, const protocol::LogPoint& end, std::string_view name,
                         const Moment& moment) {
  if (moment.time) {
    replay.run(end, {.until = moment.time});
    if (auto listing = read_set(replay.domain(), name)) return *std::move(listing);
    throw InputError(fmt::format("there was no set {} at that time", name));
  }
  const std::uint64_t revision = moment.revision.value_or(0);
  std::optional<SetListing> found = read_set(replay.domain(), name);
  std::optional<std::pair<std::uint64_t, std::uint64_t>> kept;
  if (found) kept = {found->set.revision, found->set.revision};
  if (found && found->set.revision != revision) found.reset();
  replay.observe_sets([&](const SetEvent& event) {
    if (event.header.name != name || event.header.operation > SetOperation::kCreate) return;
    if (event.header.operation == SetOperation::kCreate) found.reset();
    kept = {kept && event.header.operation != SetOperation::kCreate ? kept->first : event.revision,
            event.revision};
    if (event.revision == revision) found = read_set(replay.domain(), name);
  });
  replay.run(end, {});
  if (found) return *std::move(found);
  if (!kept) throw NoSet(name);
  throw InputError(
      fmt::format("the history does not have revision {} of the set {}; it has revisions {} to {}", revision,
                  name, kept->first, kept->second));
}

}  // namespace gracetree::classifier
