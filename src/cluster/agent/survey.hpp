// Adds up figures of many hosts when an operator asks, so that nothing is sent while nobody looks.
//
// An agent splits the hosts into a few groups, and asks the first of each to add its own figures to those of
// the rest of its group. A host that does not answer is named, and the client asks for its group again.
#pragma once

#include <span>

#include "cluster/agent/context.hpp"
#include "cluster/client/survey.hpp"
#include "cluster/io/thread_pool.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

class Surveyor {
 public:
  using Done = std::function<void(const Survey&)>;

  Surveyor(Context& context, Domain domain, const Replica& replica);

  /// Adds the figures of `hosts` to `start`.
  void ask(std::uint64_t subject, std::span<const MemberId> hosts, Survey start, Done done);

  /// Gives this member's figures for Survey::kMembers, on the event loop.
  std::function<std::vector<Tally>()> describe_self;

 private:
  void answer(std::string_view request, Requests::Respond respond);
  [[nodiscard]] std::vector<Tally> own_tallies(std::uint64_t subject) const;

  Context& context_;
  const Domain domain_;
  const Replica& replica_;
  std::optional<ThreadPool> worker_;  // Made at the first question for the replica, which may be slow.
};

}  // namespace gracetree::cluster
