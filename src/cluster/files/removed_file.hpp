// Removes a large file without holding up the log's flushes.
//
// A file system that discards what it frees keeps the disk busy for about 100 ms a gigabyte.
#pragma once

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

class RemovedFile {
 public:
  /// Comes before the name is removed or replaced, and keeps the blocks until the destructor.
  explicit RemovedFile(const fs::path& path);

  /// Frees them a few at a time, unless the file has another name or anyone has it open. `folders` are all
  /// that it had a name in. Throws Error.
  void free_in_steps(std::initializer_list<fs::path> folders) const;

 private:
  std::optional<File> file_;  // if it is large
};

}  // namespace gracetree::cluster
