// Keeps a placed table's allotment a little ahead of what the table uses; see table_set_placement.cpp.
//
// A request for more goes into the log just before the change that needs it, so no change waits for one.
#pragma once

#include "classifier/cluster/client/change_encoder.hpp"

namespace gracetree::classifier {

// Any thread may make any call. They do nothing for a table that is not placed.
class AllotmentKeeper {
 public:
  // What a change on its way may add to the table.
  struct Claim {
    std::uint64_t bytes = 0;
    std::uint32_t counters = 0;
  };

  // The references must outlast it.
  AllotmentKeeper(cluster::Client& client, ChangeEncoder& encoder) : client_(client), encoder_(encoder) {}

  // Comes before the change is submitted, and end() once it has been answered.
  Claim begin(std::span<const RuleEdit> edits, std::uint64_t new_blocks, bool emergency);
  void end(const Claim& claim);

  // The rest blocks.

  // For a load, which the table then has room for beside its present rules.
  ChangeReceipt require_for_load(const Allotment& next);
  // For a rollback, whose size no client knows. False if no more was to be had.
  bool double_it(Rejection for_lack_of);
  // Gives back what the table does not need, if that is worth two records.
  void trim();

 private:
  struct Request {
    Allotment wanted;
    std::atomic<bool> is_answered = false;
  };

  std::string encode(const LayoutChange& change, bool emergency = false);
  ChangeReceipt submit(const LayoutChange& change);
  // It also adds `lacking` bytes for the change in hand, and `ahead` for later ones.
  void ask_for(const Allotment& needed, std::uint64_t lacking, std::uint64_t ahead, bool emergency);

  cluster::Client& client_;
  ChangeEncoder& encoder_;
  std::mutex mutex_;  // Guards the rest.
  Claim claimed_;
  std::uint64_t credit_ =
      0;  // that this client has added to the allotment, and its insertions have not taken
  std::shared_ptr<Request> last_request_;
};

}  // namespace gracetree::classifier
