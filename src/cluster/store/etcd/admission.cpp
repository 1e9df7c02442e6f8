#include "cluster/store/etcd/admission.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/certificates.hpp"
#include "cluster/io/address.hpp"

namespace gracetree::cluster::etcd {
namespace {

constexpr std::string_view kDns = "DNS:";
constexpr std::string_view kIp = "IP:";

/// etcd would not start with any other in a constraint.
bool is_well_formed(const std::string& name) {
  const auto is_plain = [](char each) { return each > ' ' && each <= '~' && each != ','; };
  return std::ranges::all_of(name, is_plain) && name != kDns && !name.starts_with("DNS:.") &&
         !name.ends_with('.') && name.find("..") == name.npos;
}

}  // namespace

Admission::Admission(const Config& config) : names_{x509::alternative_name(std::string(kCoordinatorsName))} {
  for (MemberIndex each = 0; each < config.coordinator_count(); ++each)
    names_.insert(x509::alternative_name(config.members[each].address));
}

void Admission::learn(const std::vector<std::string>& names) { names_.insert(names.begin(), names.end()); }

// The operator's own authority may put names of any kind into a certificate, so it is left as it is.
std::string Admission::narrow(const std::filesystem::path& file) {
  lift();
  std::string text;
  for (auto& authority : x509::read_certificates(file)) {
    if (is_made_here(*authority) && std::ranges::all_of(names_, is_well_formed)) {
      authority = x509::constrain(*authority, constraints());
      admitted_ = names_;
    }
    text += x509::to_pem(*authority);
  }
  return text;
}

bool Admission::refuses(const std::vector<std::string>& names) const {
  return !admitted_.empty() &&
         !std::ranges::all_of(names, [&](const auto& name) { return admitted_.contains(name); });
}

std::string Admission::constraints() const {
  // A kind of name that no constraint mentions would be free.
  std::string text = "permitted;IP:0.0.0.0/255.255.255.255";
  for (const std::string& name : names_) {
    text += ",permitted;" + name;
    if (name.starts_with(kIp)) {
      text +=
          is_ipv6(name.substr(kIp.size())) ? "/ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "/255.255.255.255";
      continue;
    }
    // A permitted domain includes those below it.
    const std::string below = fmt::format(".{}", name.substr(kDns.size()));
    if (std::ranges::none_of(names_, [&](const auto& other) { return other.ends_with(below); }))
      text += fmt::format(",excluded;{}{}", kDns, below);
  }
  return text;
}

}  // namespace gracetree::cluster::etcd
