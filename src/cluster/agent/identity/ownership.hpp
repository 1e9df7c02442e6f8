// Whose a domain is. An agent changes nothing in a domain until it knows it to be its own.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/fencing/mappings.hpp"
#include "cluster/agent/identity/folder.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::cluster {

/// Says whose the domain is, if it is not this member's to remove. It may be another cluster's or member's, a
/// program's own, the domain of the folder that the member's was copied from, or a copy itself.
std::optional<std::string> other_owner(const Domain& domain, const Config& config, MemberIndex member);

/// Throws Error, naming the owner, unless an agent of this application may use the domain for this member.
/// `has_data` says whether the domain holds data of that application's kind, whoever put it there.
void check_domain(const Domain& domain, const Config& config, MemberIndex member,
                  std::string_view application, bool has_data);

/// The folder of the member whose agent last used the domain, if any has.
std::optional<fs::path> folder_of(const Domain& domain);

/// Stops a domain that this member has used from admitting readers. If it may not, says whose the domain is.
std::optional<std::string> close_earlier_domain(const Domain& domain, const Config& config,
                                                MemberIndex member);

/// A domain that one agent has to itself.
struct DomainClaim {
  AgentLock lock;
  ResumeState& resume;
};

/// Checks the domain, and makes it this member's. If the folder was last used with another domain, that one
/// stops admitting readers.
DomainClaim claim_domain(const Domain& domain, const Config& config, MemberIndex member,
                         const Replica& replica, Folder& folder);

}  // namespace gracetree::cluster
