// Adds and removes coordinators while this one is the root. Each step is one entry of the log, so a kill at
// any point leaves a state from which the next root, or the same command, goes on.
//
// - The voters change only while every one that remains has just said that it is proven: it votes, has a
// quorum,
//   holds all of the data, and knows the current list, whose removals etcd has carried out.
// - A learner becomes a voter once it holds the data too, one at a time. It then joins etcd like any member
// with
//   an empty disk.
// - A lone coordinator's two learners become voters together, once etcd has taken over its log.
// - One voter that answers is removed at a time. Several silent ones may go together, or else each would keep
// the
//   other from being removed.
#pragma once

#include "cluster/agent/context.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {

class VoterChanges {
 public:
  VoterChanges(Context& context, protocol::Coordinator& coordinator, Store& store)
      : context_(context), coordinator_(coordinator), store_(store) {}

  /// Answers a request of Service::kRoster if it is about coordinators, and returns whether it was.
  bool serve(std::string_view request, const Requests::Respond& respond);
  /// To be called a few times a second.
  void tick();
  /// This coordinator has been removed, and its etcd has stopped.
  [[nodiscard]] bool is_removed() const;

 private:
  /// By id. The silent are left out.
  using Answers = std::map<MemberId, NodeStatus>;

  /// Empty unless this is the root, and its log and its disk have the same list.
  [[nodiscard]] std::optional<CoordinatorList> current() const;
  /// Calls `then` with each coordinator's answer, unless the list or the root changes first.
  void survey(const std::function<void(const Answers*)>& then);
  void propose(CoordinatorList list);
  void promote(const Answers& answers);
  nlohmann::json add(const nlohmann::json& request);
  nlohmann::json remove(const std::vector<std::string>& names, const Answers& answers);
  void require_changeable() const;

  Context& context_;
  protocol::Coordinator& coordinator_;
  Store& store_;
  bool surveying_ = false;
};

}  // namespace gracetree::cluster
