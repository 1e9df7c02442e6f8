// A host's membership, kept in the one word of its domain that also admits or stops its readers.
//
// - The word admits readers only from the time that this incarnation's join has been applied, until a leave
//   begins or a fence is known.
// - A leave closes the word before it counts the readers, and is sent only if the count was zero.
// - An incarnation begins only when the word is closed and no reader is left from before.
// - Each change is one store, and a successor undoes or carries on whatever it finds.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"

namespace gracetree::cluster {

/// Belongs to the event loop.
class HostMembership {
 public:
  using State = Membership::State;

  /// Closes a domain that no agent of this release has used, and picks up where the last agent stopped.
  HostMembership(Domain& domain, ResumeState& resume);

  [[nodiscard]] State state() const { return word_.state; }
  /// Meaningless until begin() has succeeded.
  [[nodiscard]] protocol::Incarnation incarnation() const { return {resume_.incarnation}; }

  /// Readies a host that has not left for a session, with a new incarnation if it needs one. If a reader from
  /// before is in the way, changes nothing and returns its description.
  [[nodiscard]] std::optional<std::string> begin();
  /// The replica has applied this incarnation's join.
  void admit_readers();
  /// Throws Error if a processor is reading.
  void expect_no_reader() const;
  /// For a host that has an incarnation. Throws Error, and leaves things as they were, if a processor is
  /// reading.
  void start_leaving();
  void finish_leaving();
  /// For a host that has left.
  void rejoin();
  /// Returns how many reader processes it killed.
  std::size_t fenced();

  /// Ends a domain's incarnation, because its member has moved to another domain.
  static void supersede(const Domain& domain);

 private:
  void set(Membership desired);

  Domain& domain_;
  ResumeState& resume_;
  Membership word_;  // As this agent found it or last set it.
};

/// Whether the host has joined, and no leave has found it without readers. Any thread may ask.
bool may_have_readers(const Domain& domain);

}  // namespace gracetree::cluster
