// When each member was last known to be alive, on this coordinator's own clock. The root and the standbys
// tell each other, so the knowledge lasts while any of them runs. An agent also hands it to its successor.
//
// No time here is later than the truth. An answer gives ages, which the asker counts back from the moment at
// which it asked, so a message that was delayed only makes a sighting seem older.
//
// The clock of a paused virtual machine stands still, which would make every sighting seem later. So each
// answer also bounds how far the peer's clock is ahead. If the peer later shows itself further ahead than
// that, this clock has lost at least the difference, and every sighting is put back by it.
#pragma once

#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class Sightings {
 public:
  /// `nonce` names this life of the coordinator, and so its clock.
  explicit Sightings(std::uint64_t nonce) : nonce_(nonce) {}

  void note(Incarnation incarnation, Time time);
  [[nodiscard]] std::optional<Time> last(Incarnation incarnation) const;
  [[nodiscard]] const std::map<Incarnation, Time>& all() const { return last_; }
  void forget_if(const std::function<bool(Incarnation)>& gone);

  [[nodiscard]] RecallQuestion ask(Time now) const;
  [[nodiscard]] RecallAnswer answer(const RecallQuestion& question, Time now) const;
  /// Returns false, and learns nothing, if an earlier life asked, or this clock has lost time since.
  bool learn(Address peer, const RecallAnswer& answer, Time now);
  /// To be called with a peer's question before it is answered.
  void compare_clocks(Address peer, const RecallQuestion& reading, Time now);

 private:
  struct PeerClock {
    std::uint64_t nonce = 0;
    std::uint64_t most_ahead = 0;  ///< Modulo 2^64.
  };

  std::uint64_t nonce_;
  std::map<Incarnation, Time> last_;
  std::map<Address, PeerClock> peers_;
  std::uint64_t corrected_at_ = 0;
};

}  // namespace gracetree::protocol
