// The parts of one member that keep, fetch and send files.
#pragma once

#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/files/file_server.hpp"
#include "cluster/protocol/host/checkpoint_policy.hpp"

namespace gracetree::cluster {

struct CheckpointOffer {
  CheckpointFile checkpoint;
  bool with_image = false;  ///< The coordinator has every rollback image that it names.

  static void fields(auto& self, auto& visit) { visit(self.checkpoint, self.with_image); }
};

/// A coordinator's answer to FileQuestion::kCheckpointerState.
struct CheckpointerState {
  protocol::CheckpointerNews news;
  protocol::Position applied;
  /// Each with an image only if the coordinator has a copy. If there are more than kFewParts, this and
  /// `images` cover only the parts that the question names.
  LastLoads last_loads;
  std::optional<CheckpointOffer> offer;
  bool settled = false;                     ///< It knows its disk and the log well enough for the next two.
  std::vector<protocol::Position> images;   ///< The loads whose rollback images it may have whole.
  std::vector<protocol::Position> lacking;  ///< The switches in the log of whose files it has no whole copy.
  bool failing = false;  ///< Its replica threw at the last try, so `applied` may never move.
  bool divided = false;  ///< As PartialReplica::is_divided().

  /// The offer is to be for a member that needs a checkpoint from that position on.
  static std::string question(protocol::Position needed = {}, std::span<const Part> parts = {});
  /// Empty unless the reply is one.
  static std::optional<CheckpointerState> from(const Requests::Reply& reply);
  static void fields(auto& self, auto& visit) {
    visit(self.news, self.applied, self.last_loads, self.offer, self.settled, self.images, self.lacking,
          self.failing);
    if (visit.version() >= protocol::kFormatVersion) visit(self.divided);
  }
};

class MemberFiles {
 public:
  MemberFiles(Context& context, const fs::path& folder, std::string_view application);
  ~MemberFiles() { fetcher.stop(); }

  /// Removes, in the background, the files that are not pinned, and the damaged ones that were replaced.
  void collect(FileStore::Scope scope = FileStore::Scope::kAll);

  FileStore store;
  FileFetcher fetcher;
  CheckpointShelf shelf;
  /// Answers FileQuestion::kCheckpointerState, on a coordinator.
  std::function<CheckpointerState(protocol::Position needed, std::span<const Part> parts)> checkpointer_state;
  /// Hears FileQuestion::kWritten there.
  std::function<void()> on_written;
  /// The member that sends this host the log. Any thread may read it.
  std::atomic<MemberId> parent = 0;

 private:
  Requests::Reply answer(std::string_view question);
  /// Gets a coordinator's offer for a child that reaches none, and fetches that checkpoint for the child.
  void relay_offer(std::string_view question, const Requests::Respond& respond);

  struct Relayed {
    Pin checkpoint;
    FileFetcher::Clock::time_point asked_at;
  };

  Context& context_;
  std::shared_ptr<Relayed> relayed_ = std::make_shared<Relayed>();  // A call may outlast this object.
  FileServer server_;
  std::uint64_t repairs_seen_ = 0;
  Workers collector_{1};
};

}  // namespace gracetree::cluster
