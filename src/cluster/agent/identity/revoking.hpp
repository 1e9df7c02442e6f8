// Revoking a host's certificates. A command asks an agent, which asks every coordinator to store the
// revocation. It is confirmed once most of them have, and so outlives any one disk.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "gracetree/cluster_config.hpp"

namespace gracetree::protocol {
class Coordinator;
}

namespace gracetree::cluster {

struct Context;

/// The agent's side.
void serve_revocations(Context& context);

/// The root's answer to a message from a revoked host: only that it has left, or that its incarnation is
/// fenced. The root then reports the breach.
std::optional<std::string> answer_revoked(Context& context, protocol::Coordinator& coordinator, MemberId from,
                                          const std::string& name, std::string_view message);

/// Has the agent of `through`, on this machine, revoke every certificate that the host `name` has been given
/// so far. Returns why that is not confirmed after `timeout`, or nothing if it is. Throws Error if it cannot
/// be asked.
std::optional<std::string> revoke_certificates(const Config& config, MemberIndex through,
                                               const std::string& name, std::chrono::milliseconds timeout);

}  // namespace gracetree::cluster
