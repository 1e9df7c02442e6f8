// The root's answer to a machine that asks to attach: a welcome, a relay to ask, or a reason.
//
// Nobody is welcomed whose log is ahead of the store's or differs from it. Unless that log is only a cache,
// the store has lost records, whether or not the ledger knows the machine.
#pragma once

#include <random>

#include "cluster/protocol/coordinator/catch_up_tree.hpp"
#include "cluster/protocol/coordinator/crowd.hpp"
#include "cluster/protocol/coordinator/loss_watch.hpp"

namespace gracetree::protocol {

class Reception {
 public:
  Reception(RootState& root, MemberWatch& watch, LossWatch& losses)
      : root_(root),
        watch_(watch),
        losses_(losses),
        catch_up_tree_(root.config),
        random_(static_cast<std::minstd_rand::result_type>(root.store.head().nonce)) {}

  void admit(Address from, const Attach& attach, Time now);
  /// Dismisses children that need a checkpoint, and guests that a relay can serve.
  void poll(Time now);
  void note_lost_log(Address from, Incarnation incarnation, Time now);

  /// The fewest batches that a machine has, or will have restored, which was lately sent away and will be
  /// back.
  [[nodiscard]] std::uint64_t awaited_after(Time now) const;

 private:
  /// A guest that keeps asking under the name of a member that answers.
  struct Rival {
    Incarnation member;
    Time since;
  };

  std::optional<Refuse> objection(Address from, const Attach& attach, Time now);
  std::optional<Refuse> check_name(Address from, const Attach& attach, Time now);
  bool is_confirmed_since_asked(Address from, Time now);
  std::optional<Refuse> check_history(Address from, const Attach& attach, Time now);
  [[nodiscard]] Refuse send_to_checkpoint() const;
  std::optional<Refuse> place_guest(Address from, const Attach& attach, Time now);
  [[nodiscard]] bool can_skip_damage(Address from, Incarnation incarnation, std::uint64_t batches) const;
  /// In `site`, if that has a member which answers.
  std::optional<Address> choose_relay(std::string_view site = {});

  RootState& root_;
  MemberWatch& watch_;
  LossWatch& losses_;
  CatchUpTree catch_up_tree_;
  Crowd crowd_;
  std::minstd_rand random_;
  std::map<Address, Time> ahead_since_;
  std::map<Address, Rival> rivals_;
  std::map<Address, std::pair<Time, std::uint64_t>> sent_away_;  ///< When, and with how many batches.
};

}  // namespace gracetree::protocol
