// The log of a cluster with one coordinator. No other disk has it, so it is kept twice on this one, and it is
// refused wherever its end is in doubt. journal/lone-log.md has the reasons for the format.
#pragma once

#include "cluster/store/store.hpp"

namespace gracetree::cluster {

/// Whether a coordinator's folder holds such a log, of this release or an earlier one.
bool has_lone_log(const std::filesystem::path& folder);

/// Says so, and what to do, if the only coordinator has no log though a folder on this machine shows that the
/// cluster has run. Only a first start may begin an empty log.
std::optional<std::string> missing_lone_log(const Config& config);

/// Converts the log of an earlier release, and mends a damaged copy. While the log is missing or damaged past
/// mending, each request fails with the reason.
std::unique_ptr<Store> open_lone_log(const Config& config, spdlog::logger& log);

/// Names a file that has gone from under the open log. Empty if none has.
std::string find_vanished_segment(const std::filesystem::path& folder);

/// Reads the whole log of a stopped coordinator. False also if it has fewer than `batches`, or cannot be
/// read.
bool is_lone_log_sound(const Config& config, std::uint64_t batches);

}  // namespace gracetree::cluster
