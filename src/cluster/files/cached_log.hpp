// Stretches of the log on a host's disk, a file for each.
//
// A file's name says which batches it holds and at which point they end, so a listing shows how far the log
// reaches. That point's hash covers every byte of the file, and no batch is given out before that is checked,
// and that each later file starts where the one before it ends.
#pragma once

#include <functional>
#include <map>

#include "cluster/io/files.hpp"
#include "cluster/protocol/log/record.hpp"

namespace gracetree::cluster {

/// For one thread at a time. Failures throw.
class CachedLog {
 public:
  /// Its name in a host's folder.
  static constexpr const char* kFolder = "cached-log";

  /// Consecutive batches.
  struct Stretch {
    std::uint64_t after = 0;  ///< How many batches come before them.
    std::vector<protocol::Delivery> batches;
  };

  /// The log that the host followed had this history at this position.
  struct Seen {
    protocol::History history;
    protocol::Position position;
  };

  /// Lists the folder.
  explicit CachedLog(fs::path folder);

  void add(const Stretch& stretch);
  /// Where the log ends that follows `start` without a gap.
  [[nodiscard]] protocol::LogPoint reach(const protocol::LogPoint& start) const;
  /// Visits each batch from after `start` through `end`.
  void read(protocol::LogPoint start, const protocol::LogPoint& end,
            const std::function<void(const protocol::Delivery&)>& visit) const;
  /// Removes the files that hold nothing after that many batches.
  void drop_through(std::uint64_t batches);

  /// Lets a root judge a cache whose batches it has trimmed. It is kept in the name of an empty file.
  [[nodiscard]] const Seen& seen() const { return seen_; }
  void set_seen(const Seen& seen);

 private:
  struct Bounds {
    std::uint64_t after = 0;
    protocol::LogPoint end;
  };

  [[nodiscard]] fs::path path_of(const Bounds& bounds) const;
  [[nodiscard]] fs::path path_of(const Seen& seen) const;
  [[nodiscard]] const Bounds* following(const protocol::LogPoint& point) const;
  /// Up to `most` batches of the file that follows `start`. Throws unless each extends the one before.
  std::vector<protocol::Delivery> read_after(protocol::LogPoint start, std::size_t most) const;

  fs::path folder_;
  Seen seen_;
  std::multimap<std::uint64_t, Bounds> files_;  // By the number of batches at their end.
};

}  // namespace gracetree::cluster
