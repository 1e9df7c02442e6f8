// The log of a cluster with one coordinator. No other disk has it, so it is kept twice on this one, and it is
// refused wherever its end is in doubt. journal/lone-log.md has the reasons for the format.
#pragma once

#include "cluster/store/store.hpp"

namespace gracetree::cluster {

/// Whether a coordinator's folder holds such a log, of this release or an earlier one.
bool has_lone_log(const std::filesystem::path& folder);

/// If the coordinator of release 0.5.0 or earlier is running here, asks it where its log ends, and keeps the
/// answer for the conversion.
void note_end_of_old_log(const Config& config);

/// For a stopped coordinator. Throws Error, and says what to do, if its folder has the log of release 0.5.0
/// or earlier and that would not be converted.
void require_convertible_log(const std::filesystem::path& folder);

/// Converts the log of an earlier release, and mends a damaged copy. While the log is missing or damaged past
/// mending, each request fails with the reason.
std::unique_ptr<Store> open_lone_log(const Config& config, spdlog::logger& log);

/// Names a file that has gone from under the open log. Empty if none has.
std::string find_vanished_segment(const std::filesystem::path& folder);

/// Reads the whole log of a stopped coordinator. False also if it has fewer than `batches`, or cannot be
/// read.
bool is_lone_log_sound(const Config& config, std::uint64_t batches);

}  // namespace gracetree::cluster
