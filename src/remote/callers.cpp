#include "remote/callers.hpp"

#include <nlohmann/json.hpp>

namespace gracetree::remote {

cluster::ClientRights Callers::rights_of(std::string_view pem) {
  namespace x509 = cluster::x509;
  const std::lock_guard lock(mutex_);
  if (const auto known = rights_.find(pem); known != rights_.end()) return known->second;
  const x509::Certificate certificate = x509::from_pem(pem);
  const auto rights = certificate ? cluster::ClientRights::of(*certificate) : std::nullopt;
  if (!rights)
    throw Stranger("the certificate is not a client's; make one with `gracetree certificates client`");
  revocations_.refresh();
  if (revocations_.covers(*certificate))
    throw Stranger("the certificate of client " + rights->name + " is revoked");
  // A shortage of descriptors says nothing about the client.
  const auto authorities = x509::read_certificates(config_.credentials_of(host_).authority);
  if (authorities.empty()) throw cluster::Error("the server cannot read its ca.crt");
  const auto signed_it = [&](const auto& authority) { return x509::is_signed_by(*certificate, *authority); };
  if (x509::expiry(*certificate) < std::chrono::system_clock::now() ||
      std::ranges::none_of(authorities, signed_it))
    throw Stranger("the certificate has expired, or is of a former authority");
  return rights_.emplace(pem, *rights).first->second;
}

void Callers::ask_for_revocations() try {
  const nlohmann::json times = agent_.call({{"verb", "revoked-clients"}});
  const std::lock_guard lock(mutex_);
  for (const auto& [name, time] : times.items()) {
    if (revocations_.add(name, std::chrono::sys_seconds(std::chrono::seconds(time.get<std::int64_t>()))))
      rights_.clear();
  }
} catch (const cluster::Error&) {  // NOLINT(bugprone-empty-catch): a silent agent passes on no change
}

void Callers::refresh() {
  constexpr std::chrono::milliseconds kRightsLast{500};
  ask_for_revocations();
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (now - rights_known_since_ < kRightsLast) return;
  rights_.clear();
  rights_known_since_ = now;
}

}  // namespace gracetree::remote
