#include "cluster/client/coordinators.hpp"

#include <fmt/ranges.h>

#include <future>

#include "cluster/client/member_answers.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/config/host_list.hpp"
#include "cluster/config/newcomers.hpp"
#include "cluster/io/requests.hpp"

namespace gracetree::cluster {
namespace {

struct Obstacle {
  std::string text;
  bool needs_operator = false;
};

/// Why a learner that has copied everything does not vote.
Obstacle obstacle_to_learners(const CoordinatorList& list, const std::vector<NodeStatus>& answers) {
  const bool is_lone = std::ranges::count(list.listed, true, &ListedCoordinator::votes) == 1;
  if (is_lone && list.listed.size() == 2)
    return {"one coordinator grows to three in one step, so add another", true};
  Obstacle first;
  for (std::size_t place = 0; place < answers.size(); ++place) {
    const std::string& name = list.listed[place].name;
    if ((!list.listed[place].votes && !is_lone) || std::cmp_equal(answers[place].proven_for, list.version))
      continue;
    if (answers[place].state.empty())
      return {fmt::format("it waits for {0}. Start that, or run `gracetree coordinators remove {0}`", name),
              true};
    if (first.text.empty()) first.text = fmt::format("it waits until {} is ready", name);
  }
  return first;
}

/// Release 0.7.0 does not tell its state when it is asked, but it answers a survey.
void find_earlier_release(Session& session, const CoordinatorList& list, std::vector<NodeStatus>& all) try {
  std::vector<MemberId> unheard;
  for (std::size_t place = 0; place < all.size(); ++place) {
    if (all[place].state.empty()) unheard.push_back(list.listed[place].id);
  }
  if (unheard.empty()) return;
  const MemberAnswers answers = answers_in(survey(session, Survey::kMembers, unheard));
  for (std::size_t place = 0; place < all.size(); ++place) {
    const MemberAnswer* answer = answer_of(answers, list.listed[place].id, {});
    if (answer == nullptr || answer->newest_level >= FeatureLevel::k0_8) continue;
    all[place].state = "unknown";
    all[place].detail =
        fmt::format("it runs release {}, which does not tell its state", answer->release_text());
  }
} catch (const Error&) {
  // The survey has waited too long for one that is silent indeed.
}

}  // namespace

std::vector<NodeStatus> ask_coordinators(Session& session, const CoordinatorList& list) {
  const auto ask = [&](const ListedCoordinator& each) {
    const auto answer = session.call({{"verb", "ask"},
                                      {"to", each.id},
                                      {"service", Service::kNodeStatus},
                                      {"request", nullptr},
                                      {"timeout_ms", session.options().timeout.count() / 2}});
    return answer.is_null() ? NodeStatus{.name = each.name} : answer.get<NodeStatus>();
  };
  std::vector<std::future<NodeStatus>> asked(list.listed.size());
  std::ranges::transform(list.listed, asked.begin(), [&](const auto& each) { return std::async(ask, each); });
  std::vector<NodeStatus> all(asked.size());
  std::ranges::transform(asked, all.begin(), [](auto& answer) { return answer.get(); });
  if (session.view().feature_level < FeatureLevel::k0_8) find_earlier_release(session, list, all);
  return all;
}

std::vector<CoordinatorInfo> list_coordinators(Session& session) {
  const CoordinatorList list = session.coordinators();
  const std::vector<NodeStatus> answers = ask_coordinators(session, list);
  const Obstacle obstacle = obstacle_to_learners(list, answers);
  std::vector<CoordinatorInfo> all;
  for (const ListedCoordinator& each : list.listed) {
    const NodeStatus& said = answers[all.size()];
    const bool is_blocked = !each.votes && !obstacle.text.empty() &&
                            (said.proven_for >= 0 ||
                             (list.listed.size() <= 3 && (obstacle.needs_operator || said.detail.empty())));
    all.push_back({each.name, each.location, each.port, each.site, said.state.empty() ? "silent" : said.state,
                   each.votes && said.state != "learner" && said.state != "starting",
                   is_blocked && !said.state.empty() ? obstacle.text : said.detail});
  }
  return all;
}

Member add_coordinator(const std::filesystem::path& cluster_file, Member newcomer,
                       const std::filesystem::path& out, std::chrono::milliseconds timeout,
                       const std::function<void()>& before_asking) {
  Config config = Config::load(cluster_file);
  const std::uint16_t asked_port = newcomer.port;
  const std::string asked_site = newcomer.site;
  complete_coordinator(config, newcomer);
  RosterClient root(config, timeout);
  prepare_folder(config, out);
  const std::vector<Member> first_hosts = root.first_hosts();
  root.add_coordinator(newcomer, before_asking);
  if (asked_port != 0 && asked_port != newcomer.port)
    throw Error(describe_rival(newcomer.name, newcomer.address, newcomer.port));
  if (!asked_site.empty() && asked_site != newcomer.site) {
    throw Error(
        fmt::format("the cluster already has {}, in the site {:?}; to change that, remove it and add another",
                    newcomer.name, newcomer.site));
  }
  // An earlier run of the command may have got as far as to edit the file.
  std::erase_if(config.members, [&](const Member& each) { return each.name == newcomer.name; });
  write_newcomers(config, root.coordinators(), cluster_file, std::span(&newcomer, 1), out);
  add_first_hosts(out / "cluster.toml", config, first_hosts);
  try {
    edit_coordinators(cluster_file, {}, std::span(&newcomer, 1));
  } catch (const std::runtime_error& error) {
    throw Unconfirmed(fmt::format("that is done, but {} could not be changed to match: {}",
                                  cluster_file.string(), error.what()));
  }
  return newcomer;
}

Member add_coordinator(const std::filesystem::path& cluster_file, const Member& newcomer,
                       const std::filesystem::path& out, std::chrono::milliseconds timeout) {
  return add_coordinator(cluster_file, newcomer, out, timeout, {});
}

std::vector<NodeStatus> Client::coordinators() {
  return ask_coordinators(*session_, session_->coordinators());
}

std::vector<CoordinatorInfo> Client::list_coordinators() { return cluster::list_coordinators(*session_); }

void Client::remove_coordinators(const std::vector<std::string>& names) {
  RosterClient(*session_).remove_coordinators(names);
}

}  // namespace gracetree::cluster
