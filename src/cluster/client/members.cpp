#include "cluster/client/members.hpp"

#include <fmt/ranges.h>

#include <future>
#include <set>

#include "cluster/client/member_answers.hpp"
#include "cluster/client/settings.hpp"
#include "cluster/io/requests.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;
using Names = std::vector<std::string>;

constexpr std::chrono::milliseconds kPoll{50};

/// The members as the root has them, and what they have answered since.
struct Roll {
  Status root;
  MemberAnswers answers;
};

Clock::time_point deadline_of(const Session& session) { return Clock::now() + session.options().timeout; }

Roll call_roll(Session& session, Clock::time_point deadline) {
  Status root = confirmed_status(session, deadline);
  std::vector<MemberId> members;
  for (const ListedCoordinator& each : session.coordinators().listed) members.push_back(each.id);
  for (const HostStatus& host : root.hosts) members.push_back(host.id);
  return {std::move(root), answers_in(survey(session, Survey::kMembers, members))};
}

std::string some_of(const Names& names) {
  constexpr std::size_t kNamed = 5;
  const std::string first =
      fmt::format("{}", fmt::join(std::span(names).first(std::min(names.size(), kNamed)), ", "));
  return names.size() <= kNamed ? first : fmt::format("{} and {} more", first, names.size() - kNamed);
}

/// Who stands between the cluster and the end of its upgrade.
struct Obstacles {
  Names earlier;  ///< They run an earlier release.
  Names silent;
  Names behind;  ///< They have yet to apply the cluster's level.

  [[nodiscard]] std::string advice(bool is_raised) const {
    if (!earlier.empty() && is_raised) {
      return fmt::format(
          "the feature level has been raised, but an earlier release runs on {}. It cannot follow "
          "the log any more, so install this release there",
          some_of(earlier));
    }
    if (!earlier.empty()) {
      return fmt::format(
          "an earlier release runs on {}. Upgrade every member, and then run `gracetree upgrade finish`",
          some_of(earlier));
    }
    if (!silent.empty()) {
      return fmt::format(
          "{}no answer came from {}. Start each member with this release, or run `gracetree host fence "
          "NAME` for a host whose power is off",
          is_raised ? "the feature level has been raised, but " : "", some_of(silent));
    }
    if (!is_raised)
      return "every member runs this release. Run `gracetree upgrade finish`, after which none can go back";
    if (!behind.empty())
      return fmt::format("the feature level has been raised, but has yet to reach {}", some_of(behind));
    return {};
  }
};

std::pair<UpgradeStatus, Obstacles> judge(const Session& session, const Roll& roll) {
  const FeatureLevel level = roll.root.feature_level;
  UpgradeStatus status{.level = to_string(level)};
  Obstacles obstacles;
  const auto add = [&](const std::string& name, MemberId id, Incarnation incarnation) {
    MemberRelease& member = status.members.emplace_back(MemberRelease{.name = name});
    const MemberAnswer* answer = answer_of(roll.answers, id, incarnation);
    if (answer == nullptr) return obstacles.silent.push_back(name);
    member.release = answer->release_text();
    member.level = to_string(answer->level);
    if (answer->newest_level < kNewestFeatureLevel) obstacles.earlier.push_back(name);
    if (answer->level < level) obstacles.behind.push_back(name);
  };
  for (const ListedCoordinator& each : session.coordinators().listed) add(each.name, each.id, {});
  std::vector<HostStatus> hosts = roll.root.hosts;
  std::ranges::stable_sort(hosts, {}, &HostStatus::id);
  for (const HostStatus& host : hosts) add(host.name, host.id, host.incarnation);
  status.advice = obstacles.advice(level >= kNewestFeatureLevel);
  status.finished = status.advice.empty();
  return {std::move(status), std::move(obstacles)};
}

const char* state_of(const HostStatus& host) {
  if (host.silent) return "silent";
  if (host.slow) return "slow";
  return host.behind ? "behind" : "joined";
}

}  // namespace

std::string to_string(FeatureLevel level) {
  constexpr std::uint32_t kFirstMinorRelease = 7;
  return fmt::format("0.{}", kFirstMinorRelease + static_cast<std::uint32_t>(level));
}

UpgradeStatus upgrade_status(Session& session) {
  return judge(session, call_roll(session, deadline_of(session))).first;
}

// The root asks the members again by itself, so nothing here decides whether the level may rise.
UpgradeStatus finish_upgrade(Session& session) {
  for (const auto deadline = deadline_of(session);; host::sleep_for(kPoll)) {
    const Roll roll = call_roll(session, deadline);
    auto [status, obstacles] = judge(session, roll);
    if (status.finished || !obstacles.earlier.empty()) return std::move(status);
    const bool is_due = roll.root.feature_level < kNewestFeatureLevel && obstacles.silent.empty();
    if (Clock::now() > deadline) {
      if (is_due) {
        status.advice =
            "the root has not raised the feature level yet. It waits while a load is under way, while hosts "
            "join, and until it can reach every member itself. Run `gracetree upgrade finish` again";
      }
      return std::move(status);
    }
    if (!is_due) continue;
    for (const ListedCoordinator& to : session.coordinators().listed)
      session.call(
          {{"verb", "ask"}, {"to", to.id}, {"service", Service::kFinishUpgrade}, {"request", nullptr}});
  }
}

std::vector<ListedHost> list_hosts(Session& session) {
  const Roll roll = call_roll(session, deadline_of(session));
  std::map<MemberId, ListedHost> hosts;
  for (const auto& known : session.call({{"verb", "known-hosts"}})) {
    hosts[known.at("id")] = {.name = known.at("name"),
                             .address = known.at("address"),
                             .port = known.at("port"),
                             .site = known.at("site"),
                             .state = known.at("has_joined") ? "left" : "new"};
  }
  // A host with several incarnations is shown as the one that answers.
  std::set<MemberId> answering;
  for (const HostStatus& member : roll.root.hosts) {
    if (answering.contains(member.id)) continue;
    ListedHost& host = hosts[member.id];
    host.name = member.name;
    host.site = member.site;
    host.state = state_of(member);
    const MemberAnswer* answer = answer_of(roll.answers, member.id, member.incarnation);
    if (answer == nullptr) continue;
    if (!member.silent) answering.insert(member.id);
    host.release = answer->release_text();
    host.staleness = answer->staleness;
  }
  std::vector<ListedHost> list;
  list.reserve(hosts.size());
  for (auto& [id, host] : hosts) list.push_back(std::move(host));
  return list;
}

UpgradeStatus Client::upgrade_status() { return cluster::upgrade_status(*session_); }

UpgradeStatus Client::finish_upgrade() { return cluster::finish_upgrade(*session_); }

std::vector<ListedHost> Client::list_hosts() { return cluster::list_hosts(*session_); }

}  // namespace gracetree::cluster
