#include "cluster/config/certificates.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/client_rights.hpp"
#include "cluster/config/founding.hpp"
#include "cluster/config/revocations.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/lock.hpp"
#include "cluster/io/x509.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kAuthorityWord = "authority";

std::string authority_prefix(const Config& config) { return fmt::format("gracetree {:016x} ", config.id); }

/// Two cluster files may name one folder, whose authority bears the id of the one that made it.
bool owns_authority(const Config& config) {
  const auto trusted = x509::read_certificates(config.certificate_directory() / "ca.crt");
  return !trusted.empty() && x509::common_name(*trusted.back()).starts_with(authority_prefix(config));
}

bool needs_new_dates(const X509& certificate) {
  const auto now = std::chrono::system_clock::now();
  return now < x509::valid_from(certificate) || x509::expiry(certificate) < now + kRenewalMargin;
}

std::string certify(const std::string& name, EVP_PKEY& key, const std::string& other_names,
                    const x509::Signer& authority) {
  return x509::to_pem(*x509::sign(name, key,
                                  {{NID_basic_constraints, "critical,CA:FALSE"},
                                   {NID_key_usage, "critical,digitalSignature"},
                                   {NID_ext_key_usage, "serverAuth,clientAuth"},
                                   {NID_subject_alt_name, other_names}},
                                  &authority));
}

/// The folder of certificates, locked.
class Authority {
 public:
  enum class IfMissing : std::uint8_t { kFound, kRefuse };

  Authority(const Config& config, IfMissing if_missing)
      : config_(config), folder_(config.certificate_directory()) {
    (is_self_issued() ? make_private_directory : make_directory)(folder_);
    lock_ = wait_for_lock(folder_);
    trusted_ = x509::read_certificates(trusted_file());
    if (trusted_.empty()) found(if_missing);
  }

  /// A member's certificate is good only as long as its authority's, however lately it was issued.
  void prolong_if_needed() {
    const auto is_due = [](const auto& each) { return needs_new_dates(*each) && is_made_here(*each); };
    if (std::ranges::none_of(trusted_, is_due)) return;
    auto key = x509::read_key(key_file());
    const auto own = std::ranges::find_if(
        trusted_, [&](const auto& each) { return key && is_due(each) && x509::has_key(*each, *key); });
    if (own == trusted_.end()) return;
    *own = x509::prolong({std::move(key), std::move(*own)});
    save_trusted();
  }

  void issue_if_needed(MemberIndex member) {
    if (needs_certificate(member)) issue(member);
  }

  void issue(MemberIndex index) {
    const auto& authority = signer();
    const auto& member = config_.members.at(index);
    const auto files = config_.credentials_of(index);
    const bool is_host = member.role == Role::kHost;
    auto key = is_host ? nullptr : x509::read_key(files.key);
    if (!key) {
      key = x509::make_key();
      replace_file(files.key, x509::to_pem(*key));
    }
    const auto names = fmt::format("{},DNS:{}", x509::alternative_name(member.address),
                                   is_host ? hosts_name(config_) : std::string(kCoordinatorsName));
    replace_file(files.certificate, certify(member.name, *key, names, authority), 0644);
  }

  std::string issue_passing(const std::string& name) {
    const auto key = x509::make_key();
    return certify(name, *key, "DNS:operator.gracetree.invalid", signer()) + x509::to_pem(*key);
  }

  ClientCredentials issue_client(const ClientRights& rights) {
    const auto key = x509::make_key();
    const auto certificate =
        x509::to_pem(*x509::sign(common_name_of_client(rights.name), *key, rights.extensions(), &signer()));
    replace_file(kept_certificate(config_, rights.name), certificate, 0644);
    return {x509::read_all_as_pem(trusted_file()), certificate, x509::to_pem(*key), hosts_name(config_)};
  }

  AuthorityStep advance(const std::function<void(AuthorityStep)>& announce) {
    const auto step = next_step();
    replace_file(step_file(), std::to_string(static_cast<int>(step)));
    if (step == AuthorityStep::kTrustBoth && (trusted_.size() == 1 || !is_newest_key(next_key_file()))) {
      auto next = make_authority();
      replace_file(next_key_file(), x509::to_pem(*next.key));
      trusted_.push_back(std::move(next.certificate));
    } else if (step == AuthorityStep::kReissue) {
      if (fs::exists(next_key_file())) rename_durably(next_key_file(), key_file());
      for (MemberIndex member = 0; member < config_.members.size(); ++member) {
        const auto chain = x509::read_certificates(config_.credentials_of(member).certificate);
        if (chain.empty() || is_of_old_authority(member)) issue(member);
      }
    } else if (step == AuthorityStep::kDropOld) {
      trusted_.erase(trusted_.begin(), trusted_.end() - 1);
    }
    if (step == AuthorityStep::kReissue) {
      sync_directory(folder_);
    } else {
      save_trusted();
    }
    if (announce) announce(step);
    remove_file(step_file());  // Not flushed: to repeat a step is harmless, and to fail after this is not.
    return step;
  }

 private:
  [[nodiscard]] fs::path trusted_file() const { return folder_ / "ca.crt"; }
  [[nodiscard]] fs::path key_file() const { return folder_ / "ca.key"; }
  [[nodiscard]] fs::path next_key_file() const { return folder_ / "ca.key.next"; }
  /// The number of the step of a rotation that has been begun, and not yet announced.
  [[nodiscard]] fs::path step_file() const { return folder_ / "ca.step"; }
  /// Nobody keeps a copy of such a folder, so whatever is wrong in it can be made anew.
  [[nodiscard]] bool is_self_issued() const { return config_.tls_directory.empty(); }

  void save_trusted() const {
    std::string text;
    for (const auto& each : trusted_) text += x509::to_pem(*each);
    replace_file(trusted_file(), text, 0644);
  }

  [[nodiscard]] bool is_of_old_authority(MemberIndex member) const {
    const auto chain = x509::read_certificates(config_.credentials_of(member).certificate);
    return !chain.empty() && !x509::is_signed_by(*chain.front(), *trusted_.back());
  }

  [[nodiscard]] bool is_newest_key(const fs::path& file) const {
    const auto key = x509::read_key(file);
    return key && x509::has_key(*trusted_.back(), *key);
  }

  /// In a rotation. What an older key signs would be refused after step 3.
  void require_newest_key() const {
    if (is_newest_key(fs::exists(next_key_file()) ? next_key_file() : key_file())) return;
    throw Error(fmt::format(
        "the key of the new authority in {} is not here: step 1 of `certificates rotate` writes it as "
        "ca.key.next, and step 2 renames that to ca.key. If it is lost, remove ca.key.next, make ca.key an "
        "empty file, and rotate from step 1 again",
        trusted_file().string()));
  }

  /// Throws Error if the keys that it needs are not here.
  [[nodiscard]] AuthorityStep next_step() const {
    const auto begun = fs::exists(step_file()) ? read_file(step_file()) : std::string();
    if (trusted_.size() == 1) {
      if (begun == "3") return AuthorityStep::kDropOld;
      if (fs::exists(key_file())) return AuthorityStep::kTrustBoth;
      throw Error(
          fmt::format("{} is missing; run this where the certificates were issued, or if the key is lost, "
                      "make an empty file of that name",
                      key_file().string()));
    }
    const bool is_waiting = fs::exists(next_key_file());
    const bool is_lost = !is_waiting && fs::exists(key_file()) && fs::is_empty(key_file());
    if (begun == "1" || is_lost) return AuthorityStep::kTrustBoth;
    require_newest_key();
    if (begun == "2" || is_waiting) return AuthorityStep::kReissue;
    for (MemberIndex member = 0; member < config_.members.size(); ++member) {
      if (is_of_old_authority(member)) return AuthorityStep::kReissue;
    }
    return AuthorityStep::kDropOld;
  }

  [[nodiscard]] x509::Signer make_authority() const {
    x509::Signer made{x509::make_key(), nullptr};
    made.certificate = x509::sign(
        fmt::format("{}{} {:08x}", authority_prefix(config_), kAuthorityWord, random_id() >> 32), *made.key,
        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
         {NID_key_usage, "critical,keyCertSign"},
         {NID_subject_alt_name, name_of_issuing_folder(config_)},
         {NID_subject_key_identifier, "hash"}},
        nullptr);
    return made;
  }

  /// The certificate is written first, under another name. So a key without one is never this call's own
  /// leftover, but an authority's that may have no other copy.
  void found(IfMissing if_missing) {
    const auto first_file = folder_ / "ca.crt.first";
    trusted_ = x509::read_certificates(first_file);
    const auto key = x509::read_key(key_file());
    if (trusted_.empty() || !key || !x509::has_key(*trusted_.front(), *key)) {
      if (!is_self_issued()) require_no_authority(if_missing);
      auto made = make_authority();
      replace_file(first_file, x509::to_pem(*made.certificate), 0644);
      replace_file(key_file(), x509::to_pem(*made.key));
      trusted_.clear();
      trusted_.push_back(std::move(made.certificate));
    }
    rename_durably(first_file, trusted_file());
  }

  void require_no_authority(IfMissing if_missing) const {
    const auto missing = trusted_file().string() + " is missing or holds no certificate";
    std::vector files{key_file(), next_key_file()};
    for (MemberIndex member = 0; member < config_.members.size(); ++member)
      files.push_back(config_.credentials_of(member).certificate);
    for (const auto& file : files) {
      if (fs::exists(file))
        throw Error(fmt::format("{}, though {} exists; copy it from a member", missing, file.string()));
    }
    if (if_missing == IfMissing::kRefuse)
      throw Error(missing + "; run this where the certificates were issued");
  }

  const x509::Signer& signer() {
    if (signer_) return *signer_;
    if (trusted_.size() > 1 && is_made_here(*trusted_.back())) require_newest_key();
    auto key = x509::read_key(key_file());
    for (const auto& certificate : trusted_) {
      if (key && x509::has_key(*certificate, *key)) {
        return signer_.emplace(x509::Signer{
            std::move(key),
            x509::Certificate(openssl_check(X509_dup(certificate.get()), "copy a certificate"))});
      }
    }
    throw Error(fmt::format("cannot issue a certificate: {} is missing, or is not the key of {}",
                            key_file().string(), trusted_file().string()));
  }

  /// As that of a host which was out of the cluster file during a rotation.
  [[nodiscard]] bool is_of_former_authority(const X509& certificate) const {
    return x509::issuers_name(certificate).starts_with(authority_prefix(config_)) && fs::exists(key_file());
  }

  [[nodiscard]] bool needs_certificate(MemberIndex member) const {
    const auto files = config_.credentials_of(member);
    const auto chain = x509::read_certificates(files.certificate);
    if (chain.empty()) return true;
    X509& certificate = *chain.front();
    if (std::ranges::none_of(trusted_,
                             [&](const auto& each) { return x509::is_signed_by(certificate, *each); }))
      return is_self_issued() || is_of_former_authority(certificate);
    // The machine that issues need not keep the keys that it has handed out.
    const auto key = x509::read_key(files.key);
    if (key ? !x509::has_key(certificate, *key) : is_self_issued()) return true;
    if (runs_etcd(config_, member) && !is_admitted_by_etcd(certificate) && fs::exists(key_file()))
      return true;
    return !x509::names_address(certificate, config_.members[member].address) || needs_new_dates(certificate);
  }

  const Config& config_;
  fs::path folder_;
  File lock_;
  x509::Certificates trusted_;
  std::optional<x509::Signer> signer_;
};

}  // namespace

void Config::issue_certificates() const {
  validate();
  Authority authority(*this, Authority::IfMissing::kFound);
  authority.prolong_if_needed();
  for (MemberIndex member = 0; member < members.size(); ++member) authority.issue_if_needed(member);
}

Credentials provide_credentials(const Config& config, MemberIndex member) {
  if (config.tls_directory.empty()) {
    Authority authority(config, Authority::IfMissing::kFound);
    authority.prolong_if_needed();
    authority.issue_if_needed(member);
  }
  return config.credentials_of(member);
}

void renew_certificates(const Config& config, std::span<const MemberIndex> members) {
  Authority authority(config, Authority::IfMissing::kRefuse);
  authority.prolong_if_needed();
  for (const auto member : members) authority.issue(member);
}

std::string hosts_name(const Config& config) {
  return fmt::format("host.c{:016x}.gracetree.invalid", config.id);
}

std::string issue_passing_credentials(const Config& config, const std::string& name) {
  return Authority(config, Authority::IfMissing::kRefuse).issue_passing(name);
}

ClientCredentials issue_client_credentials(const Config& config, const ClientRights& rights) {
  return Authority(config, Authority::IfMissing::kRefuse).issue_client(rights);
}

bool is_made_here(const X509& authority) { return x509::common_name(authority).starts_with("gracetree "); }

bool is_admitted_by_etcd(X509& certificate) {
  return x509::names_address(certificate, std::string(kCoordinatorsName));
}

void refuse_earlier_authority(const Config& config) {
  const auto folder = config.certificate_directory();
  for (const auto& authority : x509::read_certificates(folder / "ca.crt")) {
    if (!is_made_here(*authority) || x509::common_name(*authority).starts_with(authority_prefix(config)))
      continue;
    throw Error(fmt::format(
        "{} holds the authority of an earlier cluster, whose keys the new one would admit; name a "
        "new folder, or move that one away",
        folder.string()));
  }
}

AuthorityStep advance_authority(const Config& config, const std::function<void(AuthorityStep)>& announce) {
  return Authority(config, Authority::IfMissing::kRefuse).advance(announce);
}

bool issues_for_others(const Config& config, std::span<const MemberIndex> here) {
  if (config.tls_directory.empty() || !fs::exists(config.tls_directory / "ca.key") || !owns_authority(config))
    return false;
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    if (std::ranges::count(here, member) == 0 && !loopback_address(config.members[member].address))
      return true;
  }
  return here.empty();
}

bool erase_certificates(const Config& config) {
  if (!owns_authority(config)) return false;
  const auto folder = config.certificate_directory();
  const bool has_key = fs::exists(folder / "ca.key");
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    fs::remove(config.credentials_of(member).certificate);
    fs::remove(config.credentials_of(member).key);
  }
  for (const auto& file : kept_certificates(config)) fs::remove(file);
  for (const char* name : {"ca.step", "ca.key.next", "ca.key", "ca.crt"}) fs::remove(folder / name);
  if (has_key) fs::remove_all(folder / Revocations::kFolder);
  if (has_key) fs::remove(folder / founded_file(config));
  remove_if_empty(folder);
  return has_key;
}

}  // namespace gracetree::cluster
