#include "cluster/agent/voter_changes.hpp"

#include <fmt/ranges.h>

#include "cluster/agent/checkpoints/log_check.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/client/wire.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::cluster {
namespace {

using nlohmann::json;

/// Less than a client waits for the root's answer.
constexpr std::chrono::milliseconds kSurveyTimeout{600};
constexpr std::size_t kFewestToSpareOne = 3;

/// Null means that the client is to ask again.
json result(const json& value) { return {{"result", value}}; }
json waiting(const std::string& why) { return {{"result", nullptr}, {"waits", why}}; }

Requests::Reply reply_with(const std::function<json()>& answer) try {
  return to_text(answer());
} catch (const json::exception&) {
  return to_text(json{{"error", "the root does not know this request; is it of another release?"}});
} catch (const Unconfirmed& refusal) {
  return to_text(json{{"refused", refusal.what()}});
} catch (const Error& error) {
  return to_text(json{{"error", error.what()}});
}

bool is_proven(const ListedCoordinator& each, const CoordinatorList& list,
               const std::map<MemberId, NodeStatus>& answers) {
  return answers.contains(each.id) && std::cmp_equal(answers.at(each.id).proven_for, list.version);
}

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) != 0;
}

void drop(CoordinatorList& list, const std::vector<std::string>& names) {
  const auto is_named = [&](const ListedCoordinator& each) { return has(names, each.name); };
  std::ranges::copy_if(list.listed, std::back_inserter(list.removed), is_named);
  std::erase_if(list.listed, is_named);
}

}  // namespace

bool VoterChanges::serve(std::string_view text, const Requests::Respond& respond) {
  const json whole = json::parse(text, nullptr, false);
  if (!whole.is_object() || !whole.contains("coordinators")) return false;
  const json& request = whole.at("coordinators");
  if (request.contains("add")) {
    answer_when_confirmed(context_, coordinator_, respond, [this, request]() -> Requests::Reply {
      if (!current()) return std::nullopt;
      return reply_with([&] { return add(request.at("add")); });
    });
  } else if (request.contains("remove")) {
    survey([this, request, respond](const Answers* answers) {
      if (answers == nullptr) return respond(std::nullopt);
      respond(
          reply_with([&] { return remove(request.at("remove").get<std::vector<std::string>>(), *answers); }));
    });
  } else {
    const std::string list = protocol::encode(context_.directory().coordinator_list());
    respond(to_text(result({{"list", std::vector<std::uint8_t>(list.begin(), list.end())}})));
  }
  return true;
}

std::optional<CoordinatorList> VoterChanges::current() const {
  const protocol::Ledger* ledger = coordinator_.ledger();
  if (ledger == nullptr) return std::nullopt;
  context_.transport.learn_coordinators(ledger->roster().coordinators());
  CoordinatorList list = context_.directory().stored_coordinators();
  if (list.listed.empty() || list.version != ledger->roster().coordinators().version) return std::nullopt;
  return list;
}

bool VoterChanges::is_removed() const {
  return !context_.transport.coordinators().lists(context_.id()) && coordinator_.ledger() == nullptr &&
         store_.health().pid == 0 &&
         context_.directory().coordinator_list().has_removed(context_.member().name);
}

void VoterChanges::survey(const std::function<void(const Answers*)>& then) {
  const auto list = current();
  if (!list) return then(nullptr);
  const auto answers = std::make_shared<Answers>();
  const auto awaited = std::make_shared<std::size_t>(list->listed.size());
  for (const ListedCoordinator& each : list->listed) {
    context_.requests.call(each.id, Service::kNodeStatus, {}, kSurveyTimeout,
                           [this, list, answers, awaited, then, id = each.id](const Requests::Reply& reply) {
                             const json status = json::parse(reply.value_or(""), nullptr, false);
                             if (status.is_object()) answers->emplace(id, status.get<NodeStatus>());
                             if (--*awaited == 0) then(current() == list ? answers.get() : nullptr);
                           });
  }
}

// Members that have heard of a list keep it, even if the coordinators' disks are all put back. The clock
// keeps a later list from having the same version.
void VoterChanges::propose(CoordinatorList list) {
  const std::uint64_t after = list.version;
  list.version = std::max<std::uint64_t>(
      after + 1, std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1));
  coordinator_.propose(protocol::Relist{after, std::move(list)});
  context_.poll_soon();
}

void VoterChanges::tick() {
  const protocol::Ledger* ledger = coordinator_.ledger();
  if (ledger == nullptr || surveying_) return;
  const std::uint64_t logged = ledger->roster().coordinators().version;
  CoordinatorList list = context_.directory().coordinator_list();
  if (list.version > logged) return coordinator_.propose(protocol::Relist{logged, std::move(list)});
  if (std::ranges::all_of(list.listed, &ListedCoordinator::votes) || !current()) return;
  if (context_.transport.coordinators().is_lone() && store_.has_moved()) {
    for (ListedCoordinator& each : list.listed) each.votes = true;
    return propose(std::move(list));
  }
  surveying_ = true;
  survey([this](const Answers* answers) {
    surveying_ = false;
    if (answers != nullptr) promote(*answers);
  });
}

void VoterChanges::promote(const Answers& answers) {
  CoordinatorList list = current().value();
  const auto is_ready = [&](const ListedCoordinator& each) { return is_proven(each, list, answers); };
  if (context_.transport.coordinators().is_lone()) {
    store_.allow_move(list.listed.size() == kFewestToSpareOne && std::ranges::all_of(list.listed, is_ready));
    return;
  }
  if (!std::ranges::all_of(list.listed, [&](const auto& each) { return !each.votes || is_ready(each); }))
    return;
  const auto next =
      std::ranges::find_if(list.listed, [&](const auto& each) { return !each.votes && is_ready(each); });
  if (next == list.listed.end()) return;
  next->votes = true;
  propose(std::move(list));
}

void VoterChanges::require_changeable() const {
  if (coordinator_.ledger()->feature_level() < FeatureLevel::k0_8)
    throw Error(std::string(describe(Outcome::kNeedsUpgrade)));
  if (!coordinator_.status(now()).lost_copies.empty())
    throw Unconfirmed("the log has lost changes; `gracetree status` says who has them");
}

json VoterChanges::add(const json& request) {
  require_changeable();
  const Member asked{.name = request.at("name"),
                     .address = request.at("address"),
                     .port = request.at("port"),
                     .etcd_client_port = request.at("etcd_client_port"),
                     .etcd_peer_port = request.at("etcd_peer_port"),
                     .site = request.at("site")};
  validate_address(asked);
  CoordinatorList list = current().value();
  if (list.has_removed(asked.name))
    throw Error(asked.name + " was the name of a coordinator that has been removed; choose another");
  if (const ListedCoordinator* same = list.find(asked.name)) {
    if (!protocol::is_added_coordinator(same->id) || same->location != asked.address)
      throw Error(describe_rival(same->name, same->location, same->port));
    return result({{"id", same->id}, {"port", same->port}, {"site", same->site}});
  }
  std::vector<Member> others = context_.directory().hosts();
  for (const ListedCoordinator& each : list.listed) others.push_back(member_of(each));
  for (const Member& other : others) {
    const auto is_asked = [&](std::uint16_t port) {
      return asked.port <= port && port <= asked.etcd_peer_port;
    };
    if (other.name == asked.name ||
        (other.address == asked.address && (is_asked(other.port) || is_asked(other.etcd_peer_port))))
      throw Error(describe_rival(other.name, other.address, other.port));
    if (other.role == Role::kCoordinator && other.etcd_peer_port == 0)
      throw Error(other.name +
                  " needs etcd_client_port and etcd_peer_port in its cluster file, and then a restart");
  }
  if (list.listed.size() == protocol::kMostCoordinators)
    throw Error("a cluster has at most five coordinators, and one more that is to replace another");
  if (context_.transport.coordinators().is_lone() && list.listed.size() == kFewestToSpareOne)
    return waiting("one coordinator grows to three first, so start the two that have been added");
  MemberId id = protocol::kFirstAddedCoordinator;
  for (const auto* part : {&list.listed, &list.removed}) {
    for (const ListedCoordinator& each : *part) id = std::max(id, each.id + 1);
  }
  list.listed.push_back(listing_of(asked, id, false));
  propose(std::move(list));
  return result(nullptr);
}

json VoterChanges::remove(const std::vector<std::string>& names, const Answers& answers) {
  require_changeable();
  CoordinatorList list = current().value();
  std::vector<std::string> learners;
  std::vector<std::string> silent;
  std::vector<std::string> answering;
  std::size_t staying = 0;
  bool loses_a_sound_one = false;
  for (const std::string& name : names) {
    if (list.find(name) == nullptr && !list.has_removed(name))
      throw Error(fmt::format("the cluster has no coordinator named {:?}", name));
  }
  for (const ListedCoordinator& each : list.listed) {
    staying += each.votes && !has(names, each.name) ? 1 : 0;
    if (!has(names, each.name)) continue;
    (!each.votes ? learners : answers.contains(each.id) ? answering : silent).push_back(each.name);
    loses_a_sound_one |= each.votes && answers.contains(each.id) && answers.at(each.id).state != "starting";
  }
  if (learners.empty() && silent.empty() && answering.empty()) return result(true);
  if ((loses_a_sound_one && staying < kFewestToSpareOne) ||
      (silent.size() + answering.size() > 0 && staying < 2)) {
    throw Unconfirmed(
        fmt::format("that would leave {} of the voters, which could not spare one; add a coordinator first, "
                    "and wait until "
                    "it votes",
                    staying));
  }
  if (!learners.empty()) {
    if (context_.transport.coordinators().is_lone() && !store_.allow_move(false))
      return waiting("it is about to vote");
    drop(list, learners);
    propose(std::move(list));
    return result(nullptr);
  }

  const std::vector<std::string> leaving = silent.empty() ? std::vector{answering.front()} : silent;
  for (const ListedCoordinator& each : list.listed) {
    if (!each.votes || has(leaving, each.name) || is_proven(each, list, answers)) continue;
    if (answers.contains(each.id))
      return waiting(fmt::format("{} is not ready: {}", each.name, answers.at(each.id).detail));
    throw Unconfirmed(
        fmt::format("{0} does not answer, so removing {1} could lose the quorum or the last copy. Start {0}; "
                    "or, if it is "
                    "gone for good, remove it in the same command",
                    each.name, fmt::join(leaving, " and ")));
  }
  if (has(leaving, context_.member().name)) {
    const protocol::Epoch epoch = coordinator_.status(now()).epoch;
    for (const ListedCoordinator& each : list.listed) {
      if (!has(names, each.name) && coordinator_.hand_over(epoch, each.id, now())) break;
    }
    context_.poll_soon();
    return waiting("the root has yet to hand over");
  }
  drop(list, leaving);
  propose(std::move(list));
  return result(nullptr);
}

}  // namespace gracetree::cluster
