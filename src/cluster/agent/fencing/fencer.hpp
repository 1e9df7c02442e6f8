// Runs the configured fencing program for hosts that stay silent, and fences those that it confirms are off.
//
// An incarnation that seems to have rebooted may instead have a clone. The program's word on it is only that
// at most one such machine runs. So it is fenced once that machine is accounted for too: a later incarnation
// still answers, or the program has since powered the host off.
//
// A second program confirms that a replaced machine is gone. It is a key of its own, because a program that
// goes by the host's name would power off the replacement, and report success.
//
// Where a program fails or is not run, a report says why, since a person is then needed.
#pragma once

#include <map>

#include "cluster/agent/context.hpp"
#include "cluster/agent/fencing/fence_policy.hpp"
#include "cluster/io/child.hpp"

namespace gracetree::cluster {

class Fencer {
 public:
  using Alerter = std::function<void(const protocol::Alert&)>;

  /// Throws Error if a program cannot be found.
  Fencer(Context& context, protocol::Coordinator& coordinator, Alerter alert);

  /// To be called a few times a second.
  void tick(const protocol::ClusterStatus& status);

 private:
  using Clock = std::chrono::steady_clock;

  struct Attempt {
    std::string host;
    std::string_view key;  // Of the program, in the cluster file.
    Clock::time_point started;
    std::optional<Child> program;
    bool returned = false;  // The host seems to have rebooted.
    bool confirmed = false;
    Clock::time_point ended;
    std::string failure;
  };

  /// Reports why the incarnation is not fenced, unless that is what its last report says.
  void explain(const protocol::Identity& host, const std::string& reason);
  void explain_shared_names(const protocol::ClusterStatus& status);
  void explain_holding_back(const protocol::ClusterStatus& status);
  void start(const protocol::MemberStatus& silent, const protocol::ClusterStatus& status);
  void ask_about_replaced(const protocol::Identity& host);
  /// Null while too many programs run.
  Attempt* begin_attempt(const protocol::Identity& host);
  void run(Attempt& attempt, std::vector<std::string> program, const std::vector<std::string>& arguments);
  void follow(Attempt& attempt, bool is_due);
  [[nodiscard]] bool is_confirmed(const protocol::MemberStatus& member) const;
  [[nodiscard]] bool is_gone(const protocol::MemberStatus& member,
                             const protocol::ClusterStatus& status) const;

  Context& context_;
  protocol::Coordinator& coordinator_;
  Alerter alert_;
  FencePolicy policy_;
  std::map<protocol::Incarnation, std::string> explained_;  // Only while they are silent.
  std::map<protocol::Incarnation, Attempt> attempts_;
};

}  // namespace gracetree::cluster
