#include "cluster/protocol/coordinator/loss_watch.hpp"

namespace gracetree::protocol {

LossWatch::LossWatch(RootState& root, MemberWatch& members)
    : root_(root), members_(members), losses_(root.store.head().losses) {
  for (const auto& [address, copy] : losses_.copies) report(copy);
}

void LossWatch::report(const LostCopy& copy) {
  members_.note_refused(copy.incarnation);
  root_.driver.alert({"log-lost", copy.name, copy.incarnation, copy.name,
                      "it has applied records that the store does not hold; no more are accepted"});
}

void LossWatch::note_copy(Address from, const LostCopy& copy, Time now) {
  // A stray machine under the name of a member that answers stops no writer.
  if (const Member* member = successor(from, copy)) return members_.note_duplicate(*member);
  members_.note_heard(copy.incarnation, now);
  root_.children.forget(from);
  const auto known = losses_.copies.find(from);
  if (known != losses_.copies.end() && known->second == copy) return;
  losses_.copies[from] = copy;
  report(copy);
}

bool LossWatch::allows(const Control& control) const {
  return !log_lost() || std::holds_alternative<Join>(control) || std::holds_alternative<Remove>(control) ||
         std::holds_alternative<Resize>(control) || std::holds_alternative<Handled>(control);
}

const Member* LossWatch::successor(Address address, const LostCopy& copy) const {
  for (const Member& member : root_.ledger.members()) {
    if (member.identity.address == address && member.identity.incarnation != copy.incarnation &&
        members_.cover().contains(member.slot))
      return &member;
  }
  return nullptr;
}

bool LossWatch::is_replaced(Address address, const LostCopy& copy) const {
  const auto follows = [&](const Child& child) { return child.address == address && !child.unverified; };
  return std::ranges::any_of(root_.children.all(), follows) || successor(address, copy) != nullptr;
}

void LossWatch::poll() {
  std::erase_if(losses_.copies, [this](const auto& each) {
    const auto& [address, copy] = each;
    if (!root_.ledger.departure(copy.incarnation) && !is_replaced(address, copy)) return false;
    members_.forget_refusal(copy.incarnation);
    return true;
  });
}

}  // namespace gracetree::protocol
