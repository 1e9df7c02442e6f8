// What an operator or a controller can ask about address sets, through a host on this machine or through a
// server.
#pragma once

#include "gracetree/classifier/history.hpp"
#include "gracetree/classifier/sets.hpp"

namespace gracetree::service {

struct SetChange {
  enum class Kind : std::uint8_t { kEdit, kSync, kCreate, kSetQuota, kDelete };

  Kind kind = Kind::kEdit;
  std::string name;
  classifier::SetEdit edit = {};  // For kSync, it adds all that the set is to have.
  std::uint64_t quota_bytes = classifier::kNoQuota;
  classifier::SyncOptions sync = {};
};

// The calls are as in SetClient and RuleHistory, and throw as those of Service do.
class SetService {
 public:
  virtual ~SetService() = default;

  virtual classifier::SyncReceipt change(SetChange change) = 0;
  virtual std::vector<classifier::SetInfo> list() = 0;
  // By default as it is now.
  virtual classifier::SetListing read(std::string_view name, const classifier::Moment& moment) = 0;
  virtual void history(std::string_view name, std::optional<classifier::LogTime> since,
                       const std::function<bool(const classifier::PastSetChange&)>& visit) = 0;
};

// `client` must outlive the result.
std::unique_ptr<SetService> sets_of_host(classifier::RuleClient& client, classifier::RuleHistory history);

// Writes the prefixes in pieces, one on a line.
void write_prefixes(std::span<const classifier::IpPrefix> prefixes,
                    const std::function<void(std::string_view)>& write);

}  // namespace gracetree::service
