#include "cluster/client/hand_over.hpp"

#include <fmt/format.h>

#include "cluster/client/settings.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPoll{20};
/// A standby that has just started, or that is under a new root, says within this time that it is ready.
constexpr std::chrono::seconds kPatience{2};

}  // namespace

std::optional<MemberId> find_successor(const CoordinatorList& list, std::string_view name) {
  if (list.listed.size() == 1) throw Error("a single coordinator has nobody to hand over to");
  if (name.empty()) return std::nullopt;
  if (const ListedCoordinator* found = list.find(name)) return found->id;
  throw Error(fmt::format("{:?} is not a coordinator", name));
}

// Each request names the root's epoch, so one that is delayed cannot move a later root.
std::string hand_over(Session& session, std::string_view successor, Clock::time_point deadline) {
  Status root = confirmed_status(session, deadline);
  const std::string first = root.local.name;
  for (auto begun_at = Clock::now();; root = confirmed_status(session, deadline)) {
    if (successor.empty() ? root.local.name != first : root.local.name == successor) return root.local.name;
    if (Clock::now() > deadline)
      throw Error("the root has not moved yet, but may still; see `gracetree status`");
    if (Clock::now() - begun_at > kPatience) {
      throw Error(fmt::format(
          "{} is still the root, since {} ready to take over. Both must run release 0.8.0 or later, and "
          "`gracetree status` must show the successor as a standby",
          root.local.name, successor.empty() ? "no coordinator is" : fmt::format("{} is not", successor)));
    }
    if (session.call({{"verb", "hand-over"}, {"epoch", root.epoch}, {"successor", successor}}) == true)
      begun_at = Clock::now();
    host::sleep_for(kPoll);
  }
}

std::string Client::hand_over(std::string_view successor) {
  return cluster::hand_over(*session_, successor, Clock::now() + session_->options().timeout);
}

}  // namespace gracetree::cluster
