// The parts of one member that keep, fetch and send files.
#pragma once

#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/files/file_server.hpp"
#include "cluster/protocol/host/checkpoint_policy.hpp"

namespace gracetree::cluster {

/// A coordinator's answer to FileQuestion::kKeeperState.
struct KeeperState {
  protocol::KeeperNews news;
  protocol::Position applied;
  LastLoad last_load;  ///< With an image only if the coordinator has a copy.

  /// Empty unless the reply is one.
  static std::optional<KeeperState> from(const Requests::Reply& reply);
  static void fields(auto& self, auto& visit) { visit(self.news, self.applied, self.last_load); }
};

class MemberFiles {
 public:
  MemberFiles(Context& context, const fs::path& folder, std::string_view application);
  ~MemberFiles() { fetcher.stop(); }

  /// Removes, in the background, the files that are not pinned.
  void collect();

  FileStore store;
  FileFetcher fetcher;
  CheckpointShelf shelf;
  /// Answers FileQuestion::kKeeperState, on a coordinator.
  std::function<KeeperState(protocol::Position needed)> keeper_state;

 private:
  Requests::Reply answer(std::string_view question);

  Context& context_;
  FileServer server_;
  Workers collector_{1};
};

}  // namespace gracetree::cluster
