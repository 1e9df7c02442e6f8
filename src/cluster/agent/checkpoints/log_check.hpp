// Asks the root whether the log has what a replica or a checkpoint holds.
//
// The root answers only after the store has confirmed its seat since the question came. So a yes is about the
// coordinators' disks as they are, and a no is not a replaced root's.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <vector>

#include "cluster/io/requests.hpp"
#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {
class Coordinator;
}

namespace gracetree::cluster {

struct Context;

/// Responds with `answer()` once the store has confirmed this root since the call, or else with nothing.
void answer_when_confirmed(Context& context, protocol::Coordinator& coordinator,
                           const Requests::Respond& respond, std::function<Requests::Reply()> answer);

/// A coordinator's side: Service::kHasLogged.
void serve_log_checks(Context& context, protocol::Coordinator& coordinator);

nlohmann::json log_question(std::span<const protocol::LogPoint> points);

/// For each point, whether the log extends it; nothing for one that is too old to tell. Empty if `answer` is
/// not a root's.
std::vector<std::optional<bool>> log_verdicts(const nlohmann::json& answer);

}  // namespace gracetree::cluster
