// Batches that hold a large record, each in a file of its own. etcd and the archive keep only a reference.
//
// A file's name has its batch's number and hash, so one whose batch was never committed misleads nobody. It
// goes when the log is trimmed past that number.
#pragma once

#include <functional>

#include "cluster/io/files.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::cluster {

/// Stands for a batch among stored values.
struct BatchReference {
  protocol::LogPoint previous;
  protocol::LogPoint point;

  /// Empty if the value is of another kind. Throws protocol::Malformed if it is a damaged reference.
  static std::optional<BatchReference> parse(std::string_view value);
  /// For a value that is a reference or a batch. Throws protocol::Malformed.
  static BatchReference to(const protocol::Frame& value);
  [[nodiscard]] std::string value() const;

  static void fields(auto& self, auto& visit) { visit(self.previous, self.point); }
};

/// Thread-safe. A failed call throws Error.
class BatchFiles {
 public:
  /// Gives the next bytes of a batch, and none at its end.
  using Source = std::function<std::string_view()>;

  explicit BatchFiles(const fs::path& archive) : folder_(archive / "large") {}

  /// Makes the folder, and removes what interrupted writes have left in it.
  void prepare() const;

  /// The batch that ends at `point` is on disk when these return.
  void write(const protocol::LogPoint& point, const Source& source) const;
  void write(const protocol::LogPoint& point, std::string_view frame) const;
  void write_if_absent(const protocol::Batch& batch) const;
  [[nodiscard]] bool has(const protocol::LogPoint& point) const { return fs::exists(path_of(point)); }
  /// Null if the file is absent or damaged.
  [[nodiscard]] protocol::Frame read(const protocol::LogPoint& point) const;

  void remove_through(std::uint64_t batches) const;
  [[nodiscard]] std::uint64_t bytes() const;
  [[nodiscard]] fs::path path_of(const protocol::LogPoint& point) const;

 private:
  fs::path folder_;
};

}  // namespace gracetree::cluster
