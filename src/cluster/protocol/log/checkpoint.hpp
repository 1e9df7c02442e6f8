// The checkpoint file of release 0.3.0 and before: a replica's content at one point of the log, as a stream
// of blocks. A coordinator reads one to convert it (files/checkpoint_shelf.hpp). Only tests still write one.
#pragma once

#include <iosfwd>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

inline constexpr std::string_view kOldCheckpointHeading = "gracetree checkpoint\n";
inline constexpr std::size_t kMaxCheckpointBlockBytes = std::size_t{16} << 20;

/// The file is damaged, cut short, of another cluster or a newer version, or could not be written.
class CheckpointError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class CheckpointWriter {
 public:
  CheckpointWriter(std::ostream& out, std::uint64_t cluster_id, const LogPoint& point);
  /// Adds one block of the application's snapshot. The reader returns the same blocks.
  void write(std::string_view block);
  /// Ends and flushes the file, and returns its size. Syncing is the caller's job.
  std::uint64_t finish();

 private:
  void put(std::uint32_t tag, std::string_view bytes);

  std::ostream& out_;
  std::uint64_t hash_ = 0;
  std::uint64_t size_ = 0;
};

class CheckpointReader {
 public:
  explicit CheckpointReader(std::istream& in);
  CheckpointReader(std::istream& in, std::uint64_t cluster_id);
  [[nodiscard]] std::uint64_t cluster_id() const { return cluster_id_; }
  [[nodiscard]] const LogPoint& point() const { return point_; }
  /// The next block, verified and valid until the next call; nothing once the file has ended properly.
  std::optional<std::string_view> next();

 private:
  std::istream& in_;
  std::uint64_t cluster_id_ = 0;
  LogPoint point_;
  std::string block_;
  std::uint64_t hash_ = 0;
  bool ended_ = false;
};

}  // namespace gracetree::protocol
