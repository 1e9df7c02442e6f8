// When each member was last known to be alive, on this coordinator's own clock. The root and the standbys
// tell each other, so the knowledge lasts while any of them runs. An agent also hands it to its successor.
//
// No time here is later than the truth. An answer gives ages, which the asker counts back from the moment at
// which it asked, so a message that was delayed only makes a sighting seem older.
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
  /// Returns false, and learns nothing, if an earlier life asked.
  bool learn(const RecallAnswer& answer, Time now);

 private:
  std::uint64_t nonce_;
  std::map<Incarnation, Time> last_;
};

}  // namespace gracetree::protocol
