// The log of a cluster with one coordinator. It has no second copy, and SQLite keeps no checksums, so each
// batch is checked against the hash that the next one, or the head, has of it.
#pragma once

#include "cluster/store/store.hpp"

namespace gracetree::cluster {

inline constexpr const char* kLoneLogFile = "log.sqlite";

/// SQLite can neither read nor erase the rows of a damaged page. If only batches that the stored ledger
/// includes are lost, this store goes on in a copy, where each of those is a value that is no batch. The
/// damaged file is kept beside it.
std::unique_ptr<Store> open_lone_log(const std::filesystem::path& file, spdlog::logger& log);

/// Reads all of it. False also if it has fewer than `batches`, or cannot be read, as while an agent has it
/// open.
bool is_lone_log_sound(const std::filesystem::path& file, std::uint64_t batches);

}  // namespace gracetree::cluster
