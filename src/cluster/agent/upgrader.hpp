// A member's part in an upgrade. protocol/coordinator/feature_gate.hpp has the rules for raising the level.
//
// - It says which release it runs, in answer to a survey.
// - As the root, it asks every member when an operator wants the upgrade finished, and then proposes the
// level.
// - Once the log has the newest level, a coordinator marks its folder, so that an earlier release refuses to
// start
//   there. Release 0.7.0 would take the later formats in the log for damage, and set that log aside. A host's
//   folder has no mark, since it would shut out the programs of that release too.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/identity/folder.hpp"
#include "cluster/agent/survey.hpp"
#include "cluster/client/member_answers.hpp"

namespace gracetree::protocol {
class Coordinator;
}

namespace gracetree::cluster {

class Upgrader {
 public:
  /// `coordinator` is null on a host.
  Upgrader(Context& context, Folder& folder, const ResumeState& resume, Surveyor& surveyor,
           protocol::Coordinator* coordinator);

  void poll();

 private:
  [[nodiscard]] MemberAnswer own_answer() const;
  void ask_hosts();
  void ask_coordinators(const Survey& hosts);

  Context& context_;
  Folder& folder_;
  const ResumeState& resume_;
  Surveyor& surveyor_;
  protocol::Coordinator* const coordinator_;
  bool asking_ = false;
  protocol::Time mark_from_;  // While the write is under way, or after it has failed.
  protocol::Duration mark_pause_ = std::chrono::milliseconds(5);
};

}  // namespace gracetree::cluster
