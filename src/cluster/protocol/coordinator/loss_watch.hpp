// The replicas that hold what the store has lost. While there is one, the root takes no record, trims
// nothing, and logs nothing that an operator or a loader would be told is final.
//
// Such a replica may be the last copy of confirmed changes, so neither its silence nor a change of root ends
// that. It ends when the incarnation is removed or fenced, or when another replica at that address follows
// the log.
#pragma once

#include "cluster/protocol/coordinator/member_watch.hpp"
#include "cluster/protocol/coordinator/root_state.hpp"

namespace gracetree::protocol {

class LossWatch {
 public:
  /// Takes over, and reports, what earlier roots have stored.
  LossWatch(RootState& root, MemberWatch& members);

  /// The machine at `from` has been refused for what its replica has applied.
  void note_copy(Address from, const LostCopy& copy, Time now);
  void poll();

  [[nodiscard]] bool log_lost() const { return !losses_.copies.empty(); }
  /// Whether the root may log this now. The lost batches may yet be put back in place of the log, so it then
  /// logs only what members need in order to come and go.
  [[nodiscard]] bool allows(const Control& control) const;
  /// For the store's head.
  [[nodiscard]] const Losses& losses() const { return losses_; }

 private:
  void report(const LostCopy& copy);
  /// Another incarnation at this address, if one answers.
  [[nodiscard]] const Member* successor(Address address, const LostCopy& copy) const;
  /// Whether the replica that answers at this address is another one, and follows the log.
  [[nodiscard]] bool is_replaced(Address address, const LostCopy& copy) const;

  RootState& root_;
  MemberWatch& members_;
  Losses losses_;
};

}  // namespace gracetree::protocol
