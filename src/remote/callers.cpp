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
  const auto signed_it = [&](const auto& authority) { return x509::is_signed_by(*certificate, *authority); };
  if (x509::expiry(*certificate) < std::chrono::system_clock::now() ||
      std::ranges::none_of(x509::read_certificates(config_.credentials_of(host_).authority), signed_it))
    throw Stranger("the certificate has expired, or is of a former authority");
  return rights_.emplace(pem, *rights).first->second;
}

std::shared_ptr<service::HostService> Callers::connect(const classifier::RuleScope& scope,
                                                       std::chrono::milliseconds timeout) {
  constexpr std::size_t kMostKept = 64;
  const Key key{scope.table, scope.author, scope.session, timeout};
  std::unique_lock lock(mutex_);
  if (const auto known = services_.find(key); known != services_.end()) {
    const classifier::Table& table = known->second->table();
    if (table.exists() && table.domain().membership().admits_readers()) return known->second;
  }
  lock.unlock();
  std::shared_ptr<service::HostService> made = service::connect_to_host(config_, host_, timeout, scope);
  ask_for_revocations();  // The host may only now have come back.
  lock.lock();
  if (services_.size() < kMostKept) services_.emplace(key, made);
  return made;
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

void Callers::forget() {
  ask_for_revocations();
  decltype(services_) dropped;  // Their threads are joined after the lock is released.
  const std::lock_guard lock(mutex_);
  rights_.clear();
  services_.swap(dropped);
}

}  // namespace gracetree::remote
