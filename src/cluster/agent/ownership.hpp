// Whose a domain is. An agent changes nothing in a domain until it knows it to be its own.
#pragma once

#include "cluster/agent/folder.hpp"
#include "cluster/agent/resume_state.hpp"

namespace gracetree::cluster {

/// Says whose the domain is, if it is not this member's: it may be another cluster's or member's, the domain
/// of the folder that the member's was copied from, or a copy itself. A domain that no agent has used is
/// anybody's.
std::optional<std::string> other_owner(const Domain& domain, const Config& config, MemberIndex member);

/// Throws Error, naming the owner, unless an agent of this application may use the domain for this member.
void check_domain(const Domain& domain, const Config& config, MemberIndex member,
                  std::string_view application);

/// Checks the domain, and makes it this member's. If the folder was last used with another domain, that one
/// stops admitting readers.
ResumeState& claim_domain(const Domain& domain, const Config& config, MemberIndex member,
                          std::string_view application, Folder& folder);

}  // namespace gracetree::cluster
