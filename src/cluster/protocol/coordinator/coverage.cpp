#include "cluster/protocol/coordinator/coverage.hpp"

namespace gracetree::protocol {

Position complete_through(const Ledger& ledger, std::vector<const Claim*> claims, Position floor) {
  std::sort(claims.begin(), claims.end(),
            [](const Claim* a, const Claim* b) { return a->passed > b->passed; });
  Position best = floor;
  MemberSet cover;
  const auto consider = [&](Position passed) {
    ledger.slots().for_each_not_in(cover, [&](MemberBit slot) {
      passed = std::min(passed, ledger.in_slot(slot).joined_at.previous());
      return passed > best;
    });
    best = std::max(best, passed);
  };
  const Position head = ledger.point().position;
  consider(head);
  for (const Claim* claim : claims) {
    if (claim->passed <= best) break;
    cover.merge(claim->cover);
    consider(std::min(claim->passed, head));
  }
  return best;
}

}  // namespace gracetree::protocol
