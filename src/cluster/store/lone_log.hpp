// The log of a cluster with one coordinator. It has no second copy, and SQLite keeps no checksums, so each
// batch is checked against the hash that the next one, or the head, has of it.
#pragma once

#include <filesystem>

namespace gracetree::cluster {

inline constexpr const char* kLoneLogFile = "log.sqlite";

/// Reads all of it. False also if it cannot be read, as while an agent has it open.
bool is_lone_log_sound(const std::filesystem::path& file);

}  // namespace gracetree::cluster
