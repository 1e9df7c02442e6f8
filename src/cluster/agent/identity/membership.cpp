#include "cluster/agent/identity/membership.hpp"

#include "cluster/agent/fencing/mappings.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

using State = Membership::State;

// The notes say whether the resume state's incarnation counts, and whether a leave has yet to count the
// readers.
constexpr std::uint64_t kIncarnated = 1;
constexpr std::uint64_t kUncounted = 2;

constexpr Membership kNew{State::joining};
constexpr Membership kJoining{State::joining, kIncarnated};
constexpr Membership kJoined{State::joined, kIncarnated};
constexpr Membership kClosing{State::leaving, kIncarnated | kUncounted};
constexpr Membership kLeaving{State::leaving, kIncarnated};
constexpr Membership kLeft{State::left};
constexpr Membership kFenced{State::fenced};

/// By ResumeState::tenure_of_0_3.
constexpr std::array kByTenure{kNew, kJoining, kLeaving, kLeft, kFenced};

std::optional<std::string> first_reader(const Domain& domain) {
  const auto readers = domain.readers();
  if (readers.empty()) return std::nullopt;
  return fmt::format("processor {:?} of process {} is busy or in a read section", readers.front().name,
                     readers.front().process);
}

}  // namespace

HostMembership::HostMembership(Domain& domain, ResumeState& resume)
    : domain_(domain), resume_(resume), word_(domain.membership()) {
  if (state() == State::standalone || word_ == kNew) set(kByTenure.at(resume.tenure_of_0_3));
  resume.tenure_of_0_3 = 0;
  if (word_ == kClosing) set(kJoined);
  if (state() == State::fenced) {
    kill_readers(domain);
    set(kNew);
  }
}

bool may_have_readers(const Domain& domain) {
  const Membership word = domain.membership();
  return word == kJoined || word == kClosing;
}

void HostMembership::set(Membership desired) {
  if (!domain_.change_membership(word_, desired)) throw Error("another agent is using this member's domain");
  word_ = desired;
}

std::optional<std::string> HostMembership::begin() {
  if (state() != State::joined) {
    if (auto reader = first_reader(domain_)) return reader;
  }
  if (word_ == kNew) {
    resume_.incarnation = random_id();
    set(kJoining);
  }
  return std::nullopt;
}

void HostMembership::admit_readers() {
  if (word_ == kJoining) set(kJoined);
}

void HostMembership::expect_no_reader() const {
  if (const auto reader = first_reader(domain_)) throw Error(*reader);
}

void HostMembership::start_leaving() {
  // The first count spares readers a pause at the door for a leave that is bound to fail.
  expect_no_reader();
  if (state() == State::joined) {
    set(kClosing);
    if (const auto reader = first_reader(domain_)) {
      set(kJoined);
      throw Error(*reader);
    }
  }
  set(kLeaving);
}

void HostMembership::finish_leaving() { set(kLeft); }

void HostMembership::rejoin() { set(kNew); }

std::size_t HostMembership::fenced() {
  set(kFenced);
  return kill_readers(domain_);
}

void HostMembership::supersede(const Domain& domain) {
  const Membership found = domain.membership();
  if (found.state != State::fenced) domain.change_membership(found, kNew);
}

}  // namespace gracetree::cluster
