// Checkpoints as stored files, and the names in a member's folder that say which files those are.
//
// A checkpoint's contents are a heading line, the header's size (32 bits), the header, and the replica's
// snapshot. `N.checkpoint` is a second name for the stored file of the checkpoint at position N.
//
// - A name is removed only once two later checkpoints are whole and flushed; on a host, one. A coordinator
//   also keeps the newest whose rollback images are flushed.
// - A name that cannot be read, or is another cluster's, is left as it is.
#pragma once

#include <iosfwd>
#include <set>

#include "cluster/files/file_store.hpp"
#include "cluster/files/last_loads.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

using protocol::CheckpointFile;

struct CheckpointHeader {
  std::uint64_t cluster = 0;
  std::string application;   ///< Empty in one that was written before the cluster's application had a name.
  protocol::LogPoint point;  ///< Its hash names the history.
  LastLoads last_loads;
  protocol::Blob verdicts;
  protocol::FeatureLevel feature_level{};  ///< At `point`.

  void write(std::ostream& out) const;
  /// Leaves `in` at the snapshot. Throws Error.
  static CheckpointHeader read(std::istream& in);
  static CheckpointHeader read(const fs::path& path);
  static void fields(auto& self, auto& visit) {
    visit(self.cluster, self.application, self.point, self.last_loads, self.verdicts);
    protocol::visit_vital(visit, self.feature_level);
  }
};

/// Whether the store has flushed the rollback image that the load names, if it names any.
inline bool has_image(const FileStore& store, const LastLoad& load) {
  return !load.image || store.is_flushed(*load.image);
}
inline bool has_images(const FileStore& store, const LastLoads& loads) {
  return std::ranges::all_of(loads, [&](const LastLoad& load) { return has_image(store, load); });
}
std::vector<Pin> pin_images(FileStore& store, const LastLoads& loads);

/// Whose checkpoints a member may use.
struct CheckpointOwner {
  std::uint64_t cluster = 0;
  std::string application;

  /// Throws ForeignCheckpoint, naming the difference.
  void check(const CheckpointHeader& header) const;
};

class ForeignCheckpoint : public Error {
 public:
  using Error::Error;
};

/// Thread-safe. Only held() and is_known() keep off the disk.
class CheckpointShelf {
 public:
  struct Held {
    CheckpointFile checkpoint;
    LastLoads last_loads;
    std::shared_ptr<const std::vector<Pin>> pins;  ///< Of its file and of the images that it names.
    bool found = false;                            ///< By open(), and not added since.
  };

  CheckpointShelf(fs::path folder, FileStore& store, CheckpointOwner owner, FileStore::Warn warn,
                  std::size_t kept = 2);

  /// Reads the names that have not been read yet, and converts the newest checkpoint of release 0.3.0 or
  /// before. Throws ForeignCheckpoint, having changed nothing, if one is of another application.
  void open();
  /// The points of this cluster's checkpoints that can be read. It changes nothing, and holds none of them.
  [[nodiscard]] std::vector<protocol::LogPoint> peek();
  /// Before open(): gives a checkpoint of a history that was given up a name that is never read. Throws
  /// Error.
  void abandon(protocol::Position position);
  void abandon_all();
  /// Gives a flushed checkpoint its name, and drops those that are no longer needed. Throws Error.
  void add(const CheckpointFile& checkpoint, const LastLoads& last_loads);
  /// Keeps these rollback images, and what arrives of them, until the next add() or the next such call.
  void expect_images(const LastLoads& loads);
  /// Points the names at the store's present copies, after a repair. Throws Error.
  void link_again();
  /// Removes every name. For a host, whose checkpoints are a cache.
  void clear();

  /// Newest first. Their files may be damaged.
  [[nodiscard]] std::vector<Held> held() const;
  [[nodiscard]] fs::path path_of(protocol::Position position) const;
  /// False while a checkpoint that may be the newest has not been read, so that it is not known what it pins.
  [[nodiscard]] bool is_known() const;
  [[nodiscard]] const CheckpointOwner& owner() const { return owner_; }

 private:
  [[nodiscard]] std::vector<protocol::Position> list() const;
  void open_one(protocol::Position position);
  void convert(protocol::Position position);
  void hold(Held held);

  const fs::path folder_;
  FileStore& store_;
  const CheckpointOwner owner_;
  const FileStore::Warn warn_;
  const std::size_t kept_;
  std::mutex names_mutex_;  // Held while names are read or changed. Guards the next two.
  std::set<protocol::Position> foreign_;
  std::set<protocol::Position> warned_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<protocol::Position, Held, std::greater<>> held_;
  std::vector<Pin> expected_images_;
  std::optional<protocol::Position> unread_ = protocol::Position{UINT64_MAX};  // The newest such name.
};

}  // namespace gracetree::cluster
