#include "classifier/cluster/past/backup_reader.hpp"

#include <fmt/format.h>

#include "classifier/cluster/records/wire.hpp"
#include "classifier/text/times.hpp"
#include "cluster/history/recording.hpp"
#include "cluster/history/replay.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::classifier {
namespace {

using namespace cluster::history;
namespace fs = std::filesystem;

// The first base's time is after the span's end if nobody could tell just when its checkpoint was taken.
std::pair<LogTime, LogTime> times_of(const Span& span) {
  const std::uint64_t first = span.bases.front().time_ms;
  return {time_of(first), time_of(std::max(first, span.end_time_ms))};
}

const Span& span_at(const cluster::history::Index& index, std::optional<LogTime> time) {
  std::vector<std::string> ranges;
  for (std::size_t place = index.spans.size(); place-- > 0;) {
    const Span& span = index.spans[place];
    const auto [first, last] = times_of(span);
    if (!time || (first <= *time && *time <= last)) return span;
    ranges.insert(ranges.begin(), fmt::format("from {} to {}", format_time(first), format_time(last)));
  }
  throw InputError(
      fmt::format("the backup does not have that time; it goes {}", fmt::join(ranges, ", and ")));
}

}  // namespace

BackedUpState read_backup(const fs::path& folder, std::optional<LogTime> at_time) try {
  const auto index = read_index(folder);
  if (!index)
    throw InputError(fmt::format("{} is missing, so this is no whole backup", (folder / "index").string()));
  if (index->spans.empty() ||
      std::ranges::any_of(index->spans, [](const Span& span) { return span.bases.empty(); }))
    throw InputError(fmt::format("{} names no checkpoint", (folder / "index").string()));
  const Span& span = span_at(*index, at_time);
  const Base* base = &span.bases.front();
  for (const Base& later : span.bases) base = !at_time || time_of(later.time_ms) <= *at_time ? &later : base;
  check_files(folder, *index, base);

  BackedUpState state{std::make_unique<ScratchReplica>(index->heap_bytes), base->settings, index->cluster,
                      base->checkpoint.point,
                      std::min(at_time.value_or(LogTime::max()), time_of(span.end_time_ms))};
  std::uint64_t sets = base->sets;
  const auto before_batch = [&](const protocol::Delivery& batch) {
    if (at_time && batch.time() > *at_time) return false;
    state.point = batch.point();
    for (const protocol::Control& control : batch.batch()->controls) {
      // Of two rivals, the log has both and the ledger takes the first.
      const auto* set = std::get_if<protocol::Set>(&control);
      if (set == nullptr || set->sets_before != sets) continue;
      ++sets;
      for (const auto& [key, value] : set->settings) state.settings[key] = value;
    }
    return true;
  };
  FolderSource source(folder, index->id, span);
  restore_base(source, *base, state.tables->replica());
  replay_log(source, base->checkpoint.point, span.end, state.tables->replica(), {before_batch});
  return state;
} catch (const cluster::Error& error) {
  throw InputError(error.what());
} catch (const FormatError& error) {
  throw InputError(fmt::format("the checkpoint in {} cannot be read: {}", folder.string(), error.what()));
}

}  // namespace gracetree::classifier
