// Opens the domain of the member that a part of a run serves.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"
#include "harness/fleet/observer.hpp"

namespace gracetree::fleet {

/// A run that builds its table locally needs an open domain for that, and a baseline has no agent that would
/// ever open it. An agent closes it again as it starts.
inline Domain open_member_domain(const Part& part, const Options& options) {
  Domain domain = part.config.open_domain(part.member, options);
  if (part.launch.local_table && cluster::ResumeState::find(domain) == nullptr)
    domain.change_membership({Membership::State::joining}, {});
  return domain;
}

}  // namespace gracetree::fleet
