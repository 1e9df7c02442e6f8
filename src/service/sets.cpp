#include "service/sets.hpp"

namespace gracetree::service {
namespace {

using namespace classifier;

class HostSets final : public SetService {
 public:
  HostSets(RuleClient& client, RuleHistory history) : sets_(client), history_(std::move(history)) {}

  SyncReceipt change(SetChange change) override {
    switch (change.kind) {
      case SetChange::Kind::kEdit:
        return {sets_.submit(change.name, std::move(change.edit))};
      case SetChange::Kind::kSync:
        return sets_.sync(change.name, std::move(change.edit.add), change.sync);
      case SetChange::Kind::kCreate:
        return {sets_.create(change.name, change.quota_bytes)};
      case SetChange::Kind::kSetQuota:
        return {sets_.set_quota(change.name, change.quota_bytes)};
      case SetChange::Kind::kDelete:
        return {sets_.erase(change.name)};
    }
    throw InputError("that is no change of a set");
  }
  std::vector<SetInfo> list() override { return sets_.list(); }
  SetListing read(std::string_view name, const Moment& moment) override {
    return moment.revision || moment.time ? history_.set_at(name, moment) : sets_.read(name);
  }
  void history(std::string_view name, std::optional<LogTime> since,
               const std::function<bool(const PastSetChange&)>& visit) override {
    history_.set_changes(name, since, visit);
  }

 private:
  SetClient sets_;
  const RuleHistory history_;
};

}  // namespace

std::unique_ptr<SetService> sets_of_host(RuleClient& client, RuleHistory history) {
  return std::make_unique<HostSets>(client, std::move(history));
}

void write_prefixes(std::span<const IpPrefix> prefixes, const std::function<void(std::string_view)>& write) {
  constexpr std::size_t kBytesAtOnce = 1 << 19;
  std::string text;
  for (const IpPrefix& prefix : prefixes) {
    text.append(format_prefix(prefix)) += '\n';
    if (text.size() >= kBytesAtOnce) write(std::exchange(text, {}));
  }
  if (!text.empty()) write(text);
}

}  // namespace gracetree::service
