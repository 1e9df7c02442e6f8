// The log of a cluster with one coordinator. It has no second copy, and SQLite keeps no checksums, so each
// batch is checked against the hash that the next one, or the head, has of it.
#pragma once

#include "cluster/store/store.hpp"

namespace gracetree::cluster {

inline constexpr const char* kLoneLogFile = "log.sqlite";

/// A read that meets a damaged batch throws Error, so that no replica applies it.
std::unique_ptr<Store> open_lone_log(const std::filesystem::path& file);

/// Reads all of it. False also if it cannot be read, as while an agent has it open.
bool is_lone_log_sound(const std::filesystem::path& file);

}  // namespace gracetree::cluster
