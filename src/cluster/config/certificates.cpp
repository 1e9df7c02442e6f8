#include "cluster/config/certificates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/address.hpp>

#include "cluster/io/lock.hpp"
#include "cluster/io/x509.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kAuthorityWord = "authority";

std::string authority_prefix(const Config& config) { return fmt::format("gracetree {:016x} ", config.id); }

/// The folder of certificates, locked.
class Authority {
 public:
  explicit Authority(const Config& config) : config_(config), folder_(config.certificate_directory()) {
    make_directory(folder_);
    lock_ = wait_for_lock(folder_);
    trusted_ = x509::read_certificates(trusted_file());
    if (trusted_.empty()) found();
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
    asio::error_code is_name;
    asio::ip::make_address(member.address, is_name);
    auto names = (is_name ? "DNS:" : "IP:") + member.address;
    if (!is_host) names += fmt::format(",DNS:{}", kCoordinatorsName);
    const auto certificate = x509::sign(member.name, *key,
                                        {{NID_basic_constraints, "critical,CA:FALSE"},
                                         {NID_key_usage, "critical,digitalSignature"},
                                         {NID_ext_key_usage, "serverAuth,clientAuth"},
                                         {NID_subject_alt_name, names}},
                                        &authority);
    replace_file(files.certificate, x509::to_pem(*certificate), 0644);
  }

  AuthorityStep advance() {
    const auto next_file = folder_ / "ca.key.next";
    if (trusted_.size() == 1) {
      if (!fs::exists(key_file())) {
        throw Error(
            fmt::format("{} is missing; run this where the certificates were issued, or if the key is lost, "
                        "make an empty file of that name",
                        key_file().string()));
      }
      const auto next = make_authority(next_file);
      replace_file(trusted_file(), x509::to_pem(*trusted_.front()) + x509::to_pem(*next.certificate), 0644);
      return AuthorityStep::kTrustBoth;
    }
    bool reissued = fs::exists(next_file);
    if (reissued) rename_durably(next_file, key_file());
    for (MemberIndex member = 0; member < config_.members.size(); ++member) {
      const auto chain = x509::read_certificates(config_.credentials_of(member).certificate);
      if (!chain.empty() && x509::is_signed_by(*chain.front(), *signer().certificate)) continue;
      issue(member);
      reissued = true;
    }
    if (reissued) return AuthorityStep::kReissue;
    replace_file(trusted_file(), x509::to_pem(*signer().certificate), 0644);
    return AuthorityStep::kDropOld;
  }

 private:
  [[nodiscard]] fs::path trusted_file() const { return folder_ / "ca.crt"; }
  [[nodiscard]] fs::path key_file() const { return folder_ / "ca.key"; }
  /// Nobody keeps a copy of such a folder, so whatever is wrong in it can be made anew.
  [[nodiscard]] bool is_self_issued() const { return config_.tls_directory.empty(); }

  [[nodiscard]] x509::Signer make_authority(const fs::path& file) const {
    x509::Signer made{x509::make_key(), nullptr};
    made.certificate = x509::sign(
        fmt::format("{}{} {:08x}", authority_prefix(config_), kAuthorityWord, random_id() >> 32), *made.key,
        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
         {NID_key_usage, "critical,keyCertSign"},
         {NID_subject_key_identifier, "hash"}},
        nullptr);
    replace_file(file, x509::to_pem(*made.key));
    return made;
  }

  void found() {
    for (MemberIndex member = 0; member < config_.members.size() && !is_self_issued(); ++member) {
      const auto issued = config_.credentials_of(member).certificate;
      if (!fs::exists(issued)) continue;
      throw Error(
          fmt::format("{} is missing or holds no certificate, though {} exists; copy it from a member",
                      trusted_file().string(), issued.string()));
    }
    auto made = make_authority(key_file());
    replace_file(trusted_file(), x509::to_pem(*made.certificate), 0644);
    trusted_.push_back(std::move(made.certificate));
  }

  const x509::Signer& signer() {
    if (signer_) return *signer_;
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

  [[nodiscard]] bool needs_certificate(MemberIndex member) const {
    const auto files = config_.credentials_of(member);
    const auto chain = x509::read_certificates(files.certificate);
    if (chain.empty()) return true;
    X509& certificate = *chain.front();
    if (std::ranges::none_of(trusted_,
                             [&](const auto& each) { return x509::is_signed_by(certificate, *each); }))
      return is_self_issued();
    // The machine that issues need not keep the keys that it has handed out.
    const auto key = x509::read_key(files.key);
    if (key ? !x509::has_key(certificate, *key) : is_self_issued()) return true;
    return !x509::names_address(certificate, config_.members[member].address) ||
           x509::expiry(certificate) < std::chrono::system_clock::now() + kRenewalMargin;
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
  Authority authority(*this);
  for (MemberIndex member = 0; member < members.size(); ++member) authority.issue_if_needed(member);
}

Credentials provide_credentials(const Config& config, MemberIndex member) {
  if (config.tls_directory.empty()) Authority(config).issue_if_needed(member);
  return config.credentials_of(member);
}

void renew_certificates(const Config& config, std::span<const MemberIndex> members) {
  Authority authority(config);
  for (const auto member : members) authority.issue(member);
}

bool coordinators_are_marked(const Credentials& own) {
  const auto chain = x509::read_certificates(own.certificate);
  return !chain.empty() && x509::names_address(*chain.front(), std::string(kCoordinatorsName)) &&
         std::ranges::all_of(x509::read_certificates(own.authority), [](const auto& each) {
           return x509::common_name(*each).find(kAuthorityWord) == authority_prefix({}).size();
         });
}

AuthorityStep advance_authority(const Config& config) { return Authority(config).advance(); }

// Two cluster files may name one folder, whose authority bears the id of the one that made it.
void erase_certificates(const Config& config) {
  const auto folder = config.certificate_directory();
  const auto trusted = x509::read_certificates(folder / "ca.crt");
  if (trusted.empty() || !x509::common_name(*trusted.back()).starts_with(authority_prefix(config))) return;
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    fs::remove(config.credentials_of(member).certificate);
    fs::remove(config.credentials_of(member).key);
  }
  for (const char* name : {"ca.key.next", "ca.key", "ca.crt"}) fs::remove(folder / name);
  std::error_code not_empty;
  fs::remove(folder, not_empty);
}

}  // namespace gracetree::cluster
