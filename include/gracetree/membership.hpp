// Whether a domain's processors may read. A cluster's agent sets this as its host joins and leaves.
#pragma once

#include <cstdint>

namespace gracetree {

// The membership is stored in the domain, so it outlives every process. While it does not admit readers, a
// processor that would begin a section waits instead: in busy(), in a Guard or Interrupt, and in a call that
// replaces. Sections that are open, and busy processors, go on. Domain::readers() lists them.
struct Membership {
  enum class State : std::uint8_t {
    standalone,  // an ordinary domain, which belongs to no cluster. Admits readers
    joining,     // the cluster does not yet wait for this host, or its replica is not yet up to date
    joined,      // admits readers
    leaving,
    left,
    fenced,
  };
  static constexpr unsigned kNoteBits = 56;

  State state = State::standalone;
  std::uint64_t note = 0;  // the agent's own, such as an incarnation. Only the low kNoteBits are kept

  // Whether a processor may begin a section.
  constexpr bool admits_readers() const { return state == State::standalone || state == State::joined; }
  constexpr bool operator==(const Membership&) const = default;
};

// Whether a processor obeys the Membership.
enum class Admission : std::uint8_t {
  members_only,
  // For the processors with which a replica applies the log. They never wait, and are not counted as readers.
  exempt,
};

}  // namespace gracetree
