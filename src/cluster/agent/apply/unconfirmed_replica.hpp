// A coordinator restores its own checkpoint before any log has confirmed it, and the disk may turn out to be
// of a history that was given up. Until the replica has applied more, it is only a copy of that file. So it
// goes when the file is set aside or taken away, and shows no loss of the log.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"

namespace gracetree::cluster {

class UnconfirmedReplica {
 public:
  UnconfirmedReplica(const Domain& domain, ResumeState& resume) : domain_(domain), resume_(resume) {}

  /// To be called before the coordinator's own checkpoint at `point` is restored.
  void note_restore(const protocol::LogPoint& point) const {
    *reinterpret_cast<Hash*>(domain_.region(kRegion, sizeof(Hash)).data()) = point.hash;
  }

  [[nodiscard]] bool holds() const {
    const auto* hash = reinterpret_cast<const Hash*>(domain_.find_region(kRegion).data());
    return hash != nullptr && resume_.point().batches != 0 && resume_.point().hash == *hash;
  }

  /// Only another checkpoint then makes the replica whole.
  void forget() const {
    resume_.restoring = 1;
    resume_.started = resume_.finished = 0;
    resume_.set_point({});
  }

 private:
  using Hash = std::atomic<std::uint64_t>;
  static constexpr const char* kRegion = "gracetree.agent.recovered";

  const Domain& domain_;
  ResumeState& resume_;
};

}  // namespace gracetree::cluster
