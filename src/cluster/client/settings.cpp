#include "cluster/client/settings.hpp"

#include "cluster/config/settings.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRootPoll{50};
constexpr std::chrono::milliseconds kCommitPoll{10};

}  // namespace

Status confirmed_status(Session& session, Clock::time_point deadline) {
  for (;; host::sleep_for(kRootPoll)) {
    const auto answer = session.call({{"verb", "status"}, {"confirmed", true}});
    if (!answer.is_null()) return answer.get<Status>();
    if (Clock::now() > deadline) throw Error(std::string(describe(Outcome::kNoQuorum)));
  }
}

bool set_at_version(Session& session, std::string_view key, std::string_view value, std::uint64_t version,
                    Clock::time_point deadline) {
  const std::uint64_t wanted = parse_setting(key, value);
  for (;; host::sleep_for(kCommitPoll)) {
    const Status root = confirmed_status(session, deadline);
    protocol::Settings settings = settings_of({});
    for (auto& [name, number] : settings) number = parse_setting(name, root.settings.at(name));
    if (root.settings_version != version) return settings.at(std::string(key)) == wanted;
    if (Clock::now() > deadline) throw Error("the root has not committed that yet; try again");
    settings.at(std::string(key)) = wanted;
    session.call({{"verb", "set"}, {"key", key}, {"version", version}, {"settings", settings}});
  }
}

std::map<std::string, std::string> Client::settings() {
  return confirmed_status(*session_, Clock::now() + session_->options().timeout).settings;
}

void Client::set_setting(std::string_view key, std::string_view value) {
  const std::uint64_t wanted = parse_setting(key, value);
  for (const auto deadline = Clock::now() + session_->options().timeout;;) {
    const Status root = confirmed_status(*session_, deadline);
    if (parse_setting(key, root.settings.at(std::string(key))) == wanted) return;
    if (Clock::now() > deadline) throw Error("the root has not committed that yet; try again");
    if (set_at_version(*session_, key, value, root.settings_version, deadline)) return;
  }
}

}  // namespace gracetree::cluster
