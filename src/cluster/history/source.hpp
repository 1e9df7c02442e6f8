// Where a replay gets its files and batches: from a folder, or from a coordinator.
#pragma once

#include "cluster/files/block_stream.hpp"
#include "cluster/files/manifest.hpp"
#include "cluster/history/index.hpp"
#include "cluster/protocol/log/record.hpp"

namespace gracetree::cluster::history {

/// A stored file that is being read.
struct FileReader {
  Manifest manifest;
  /// Takes each index in turn. Throws Error unless the bytes are those that the manifest names.
  std::function<std::string(std::size_t index)> read_chunk;

  [[nodiscard]] BlockInput contents() const {
    return BlockInput([this, index = std::size_t{0}]() mutable {
      return index < manifest.chunks().size() ? read_chunk(index++) : std::string();
    });
  }
};

/// Failures throw Error, which names the file or the coordinator.
class Source {
 public:
  /// Returns whether to go on.
  using Visit = std::function<bool(const protocol::Delivery&)>;

  virtual ~Source() = default;
  virtual FileReader open(const FileId& file) = 0;
  /// Visits the batches from `after` through `end`. Each has been checked to extend the one before.
  virtual void read_log(const LogPoint& after, const LogPoint& end, const Visit& visit) = 0;
};

/// A time at which the log ended at that point, if the source's span has the point.
inline std::optional<std::uint64_t> time_at(Source& source, const Span& span, const LogPoint& point) {
  if (point.batches >= span.end.batches)
    return point == span.end ? std::optional(span.end_time_ms) : std::nullopt;
  std::uint64_t time_ms = 0;
  source.read_log(point, span.end, [&](const protocol::Delivery& next) {
    time_ms = ms_of(next.time());
    return false;
  });
  return time_ms;
}

}  // namespace gracetree::cluster::history
