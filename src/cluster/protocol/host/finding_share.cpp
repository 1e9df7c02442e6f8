#include "cluster/protocol/host/finding_share.hpp"

namespace gracetree::protocol {

Findings share_places(const Findings& all, std::minstd_rand& random) {
  if (all.findings.size() <= kMaxFindings) return all;
  std::map<Incarnation, std::vector<const Finding*>> by_host;
  for (const Finding& finding : all.findings) by_host[finding.incarnation].push_back(&finding);
  Findings chosen{.partial = true};
  for (auto host = by_host.begin(); chosen.findings.size() < kMaxFindings;) {
    std::vector<const Finding*>& left = host->second;
    std::swap(left[random() % left.size()], left.back());
    chosen.findings.push_back(*left.back());
    left.pop_back();
    host = left.empty() ? by_host.erase(host) : std::next(host);
    if (host == by_host.end()) host = by_host.begin();
  }
  return chosen;
}

}  // namespace gracetree::protocol
