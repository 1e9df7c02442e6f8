#include "cluster/agent/upgrader.hpp"

#include <set>

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/coordinator/feature_gate.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A coordinator's restart leaves no trace in the log. So coordinators are asked last, and a root that was
/// paused for longer than this drops their answers.
constexpr auto kAnswersLast = 2s;

}  // namespace

Upgrader::Upgrader(Context& context, Folder& folder, const ResumeState& resume, Surveyor& surveyor,
                   protocol::Coordinator* coordinator)
    : context_(context), folder_(folder), resume_(resume), surveyor_(surveyor), coordinator_(coordinator) {
  surveyor.describe_self = [this] { return own_answer().tallies(context_.id()); };
  if (coordinator == nullptr) return;
  context.requests.serve(Service::kFinishUpgrade, [this](std::string_view, const Requests::Respond& respond) {
    ask_hosts();
    respond("null");
  });
}

void Upgrader::poll() {
  if (coordinator_ == nullptr || folder_.identity().feature_level() == kNewestFeatureLevel) return;
  const protocol::Ledger* ledger = context_.current_ledger();
  if (ledger == nullptr || ledger->feature_level() != kNewestFeatureLevel || now() < mark_from_) return;
  try {
    folder_.note_newest_feature_level();
  } catch (const Error&) {
    mark_pause_ = std::min<protocol::Duration>(2 * mark_pause_, 2s);
    mark_from_ = now() + mark_pause_;
  }
}

MemberAnswer Upgrader::own_answer() const {
  MemberAnswer answer{.release = {GRACETREE_RELEASE_NUMBERS},
                      .newest_level = kNewestFeatureLevel,
                      .level = resume_.feature_level,
                      .incarnation = Incarnation{context_.is_coordinator() ? 0 : resume_.incarnation.load()},
                      .session = resume_.session};
  if (context_.is_coordinator()) answer.level = std::min(answer.level, folder_.identity().feature_level());
  if (const protocol::Duration current_at(resume_.current_at.load()); current_at != 0us)
    answer.staleness = std::max(now() - protocol::Time(current_at), 0us);
  return answer;
}

void Upgrader::ask_hosts() {
  const protocol::Ledger* ledger = coordinator_->ledger();
  if (ledger == nullptr || ledger->feature_level() == kNewestFeatureLevel || std::exchange(asking_, true))
    return;
  std::set<MemberId> hosts;
  for (const protocol::Member& member : ledger->members()) hosts.insert(member.identity.address);
  surveyor_.ask(Survey::kMembers, std::vector(hosts.begin(), hosts.end()), {},
                [this](const Survey& answered) { ask_coordinators(answered); });
}

void Upgrader::ask_coordinators(const Survey& hosts) {
  const std::vector<MemberId> coordinators = context_.coordinators().all();
  surveyor_.ask(Survey::kMembers, coordinators, hosts, [this, asked_at = now()](const Survey& all) {
    asking_ = false;
    const protocol::Ledger* ledger = coordinator_->ledger();
    if (ledger == nullptr || now() - asked_at > kAnswersLast) return;
    protocol::RollCall roll;
    for (const auto& [id, answer] : answers_in(all)) {
      if (answer.newest_level >= kNewestFeatureLevel && answer.incarnation)
        roll[id] = {{static_cast<std::uint64_t>(*answer.incarnation)}, {answer.session}};
    }
    const auto raise = protocol::raise_after(roll, *ledger, context_.coordinators());
    if (!raise) return;
    context_.log.info("every member runs this release, so it proposes feature level {}",
                      to_string(raise->level));
    coordinator_->propose(*raise);
    context_.poll_soon();
  });
}

}  // namespace gracetree::cluster
