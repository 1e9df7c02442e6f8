// What a backup or a coordinator's history holds: checkpoints, and the log after them. The data at any
// moment that it covers is a replay. See journal/history-and-backups.md.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/files.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::cluster::history {

using protocol::FileId;
using protocol::LogPoint;

inline LogTime time_of(std::uint64_t ms) { return LogTime(std::chrono::milliseconds(ms)); }
inline std::uint64_t ms_of(std::chrono::system_clock::time_point time) {
  return std::chrono::floor<std::chrono::milliseconds>(time).time_since_epoch().count();
}

/// Where a replay can start.
struct Base {
  protocol::CheckpointFile checkpoint;  ///< It has no file if the log is empty there.
  std::uint64_t time_ms = 0;            ///< Every change in it was logged by then.
  protocol::Settings settings;          ///< Only in a backup.
  std::uint64_t sets = 0;               ///< Ledger::sets() for those settings.

  [[nodiscard]] bool has_file() const { return checkpoint.file.bytes != 0; }
  static void fields(auto& self, auto& visit) {
    visit(self.checkpoint, self.time_ms, self.settings, self.sets);
  }
};

/// Consecutive batches in one file.
struct Stretch {
  std::uint64_t number = 0;  ///< Names the file.
  LogPoint from, to;
  std::uint64_t bytes = 0;
  std::vector<FileId> loaded;  ///< The files that its batches switch to.

  [[nodiscard]] std::uint64_t loaded_bytes() const {
    std::uint64_t sum = 0;
    for (const FileId& file : loaded) sum += file.bytes;
    return sum;
  }
  static void fields(auto& self, auto& visit) {
    visit(self.number, self.from, self.to, self.bytes, self.loaded);
  }
};

/// An unbroken part of the log. Each batch bears the hash of all before it, so `end` vouches for the whole.
struct Span {
  std::vector<Base> bases;  ///< Oldest first, as is the log.
  std::vector<Stretch> log;
  LogPoint end;
  std::uint64_t end_time_ms = 0;  ///< It has every change that was accepted before then.

  static void fields(auto& self, auto& visit) { visit(self.bases, self.log, self.end, self.end_time_ms); }
};

inline LogPoint first_point_of(const Span& span) {
  return span.log.empty() ? span.end : span.log.front().from;
}

/// What its files take on a disk.
inline std::uint64_t bytes_of(const Span& span) {
  std::uint64_t bytes = 0;
  for (const Base& base : span.bases) bytes += base.checkpoint.file.bytes;
  for (const Stretch& stretch : span.log) bytes += stretch.bytes + stretch.loaded_bytes();
  return bytes;
}

struct Index {
  std::uint64_t id = 0;  ///< Random. It begins the name of each file, so that another folder's stand out.
  std::uint64_t cluster = 0;
  std::uint64_t heap_bytes = 0;  ///< The cluster's, which is enough for a replay.
  std::uint64_t stretches_made = 0;
  std::vector<Span> spans;  ///< In the order in which they were made.

  static void fields(auto& self, auto& visit) {
    visit(self.id, self.cluster, self.heap_bytes, self.stretches_made, self.spans);
  }
};

}  // namespace gracetree::cluster::history
