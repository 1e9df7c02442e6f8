#include "cluster/agent/logged_settings.hpp"

#include <nlohmann/json.hpp>

#include "cluster/config/settings.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

LoggedSettings::LoggedSettings(Context& context, ResumeState& resume, std::function<protocol::Host*()> host)
    : context_(context), resume_(resume), host_(std::move(host)), known_(settings_of(context.config)) {
  context.verbs["set"] = [this](const nlohmann::json& request, const GiveResult& answer) {
    set(request);
    answer(nullptr);
  };
  context.verbs["recall-settings"] = [this](const nlohmann::json& request, const GiveResult& answer) {
    answer(recall(request.at("version")));
  };
}

// Null until this member has come so far, and empty if it has not seen that version.
nlohmann::json LoggedSettings::recall(std::uint64_t version) const {
  if (sets_ < version) return nullptr;
  const auto found = recent_.find(version);
  return found != recent_.end() ? found->second : protocol::Settings{};
}

void LoggedSettings::follow() {
  const protocol::Host* host = host_();
  const protocol::Ledger* ledger = host != nullptr ? host->ledger() : nullptr;
  if (ledger == nullptr || ledger->sets() == sets_) return;
  sets_ = ledger->sets();
  for (const auto& [key, in_file] : settings_of(context_.config)) {
    const auto logged = ledger->settings().find(key);
    if (logged == ledger->settings().end() || known_[key] == logged->second) continue;
    known_[key] = logged->second;
    if (logged->second == in_file) continue;
    context_.log.warn(
        "the cluster's {} is {}, so {} in the cluster file is not used; `gracetree settings set` changes it",
        key, spell_setting(key, logged->second), spell_setting(key, in_file));
  }
  constexpr std::size_t kVersionsKept = 256;
  recent_.erase(recent_.lower_bound(sets_), recent_.end());  // The log may have been put back.
  recent_.emplace(sets_, known_);
  if (recent_.size() > kVersionsKept) recent_.erase(recent_.begin());
  Config next;
  assign(next, known_);
  context_.logged.take(next);
  resume_.retired_limit = next.retired_limit_bytes;
}

// The request has all the settings, as they would be if the version that it read is still the log's.
void LoggedSettings::set(const nlohmann::json& request) {
  const auto settings = request.at("settings").get<protocol::Settings>();
  const auto key = request.at("key").get<std::string>();
  Config next = context_.config;
  assign(next, settings);
  next.validate();
  if (next.reclaim == Reclaim::kHost && !context_.private_blocks) throw Error(kBlocksAreShared);
  if (const auto most = resume_.heap_bytes / 4;
      key == "retired_limit_bytes" && next.retired_limit_bytes > most)
    throw Error(fmt::format("{} must be at most {}, a quarter of heap_bytes on the member that has least",
                            key, most));
  protocol::Host* host = host_();
  if (host == nullptr) throw Error(context_.member().name + " does not follow the log; ask another member");
  host->request(protocol::Set{request.at("version"), settings});
  context_.poll_soon();
}

}  // namespace gracetree::cluster
