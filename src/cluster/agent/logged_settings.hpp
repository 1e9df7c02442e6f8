// Follows the cluster's settings in the log, for the parts of an agent outside the protocol, and changes
// them.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/context.hpp"

namespace gracetree::cluster {

inline constexpr const char* kBlocksAreShared =
    "reclaim cannot be host: this kind of replica does not declare its blocks private";

class LoggedSettings {
 public:
  /// `host` gives the member's state machine, or null.
  LoggedSettings(Context& context, ResumeState& resume, std::function<protocol::Host*()> host);

  /// To be called after each poll of the host.
  void follow();

 private:
  void set(const nlohmann::json& request);
  [[nodiscard]] nlohmann::json recall(std::uint64_t version) const;

  Context& context_;
  ResumeState& resume_;
  std::function<protocol::Host*()> host_;
  protocol::Settings known_;
  std::uint64_t sets_ = 0;
  std::map<std::uint64_t, protocol::Settings> recent_;  // By version: the latest that follow() has seen.
};

}  // namespace gracetree::cluster
