#include "cluster/client/settings.hpp"

#include "cluster/config/settings.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRootPoll{50};
constexpr std::chrono::milliseconds kCommitPoll{10};

// A request for `version` can only have made the next one, so that tells whether it was logged.
SetOutcome recall_outcome(Session& session, std::string_view key, std::uint64_t wanted, std::uint64_t version,
                          Clock::time_point deadline) {
  for (; Clock::now() <= deadline; host::sleep_for(kCommitPoll)) {
    const nlohmann::json next = session.call({{"verb", "recall-settings"}, {"version", version + 1}});
    if (next.is_null()) continue;
    if (next.empty()) break;
    return next.at(std::string(key)) == wanted ? SetOutcome::kSet : SetOutcome::kOtherVersion;
  }
  return SetOutcome::kUnknown;
}

}  // namespace

Status confirmed_status(Session& session, Clock::time_point deadline) {
  for (;; host::sleep_for(kRootPoll)) {
    const auto answer = session.call({{"verb", "status"}, {"confirmed", true}});
    if (!answer.is_null()) return answer.get<Status>();
    if (Clock::now() > deadline) throw Error(std::string(describe(Outcome::kNoQuorum)));
  }
}

SetOutcome set_at_version(Session& session, std::string_view key, std::string_view value,
                          std::uint64_t version, Clock::time_point deadline) {
  const std::uint64_t wanted = parse_setting(key, value);
  for (bool sent = false;; sent = true, host::sleep_for(kCommitPoll)) {
    const Status root = confirmed_status(session, deadline);
    if (!root.log_lost.empty()) {
      throw Error(std::string(sent ? "the setting may have been made" : "no setting can be changed") +
                  ": the log has lost changes; `gracetree status` says who has them");
    }
    protocol::Settings settings = settings_of({});
    for (auto& [name, number] : settings) number = parse_setting(name, root.settings.at(name));
    if (root.settings_version != version) {
      if (settings.at(std::string(key)) == wanted) return SetOutcome::kSet;
      if (!sent || root.settings_version == version + 1) return SetOutcome::kOtherVersion;
      return recall_outcome(session, key, wanted, version, deadline);
    }
    if (Clock::now() > deadline) throw Error("the root has not committed that yet; try again");
    settings.at(std::string(key)) = wanted;
    session.call({{"verb", "set"}, {"key", key}, {"version", version}, {"settings", settings}});
  }
}

std::map<std::string, std::string> Client::settings() {
  return confirmed_status(*session_, Clock::now() + session_->options().timeout).settings;
}

void Client::set_setting(std::string_view key, std::string_view value) {
  parse_setting(key, value);  // A mistake is named without a root.
  for (const auto deadline = Clock::now() + session_->options().timeout;;) {
    const Status root = confirmed_status(*session_, deadline);
    if (Clock::now() > deadline) throw Error("the root has not committed that yet; try again");
    const SetOutcome outcome = set_at_version(*session_, key, value, root.settings_version, deadline);
    if (outcome == SetOutcome::kSet) return;
    if (outcome == SetOutcome::kUnknown) throw Error(kSettingIsUnknown);
  }
}

}  // namespace gracetree::cluster
