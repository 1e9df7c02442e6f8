// Draws a source's replacements, as an operator's script would write them, and submits them.
#pragma once

#include "classifier/generate/popularity.hpp"
#include "harness/fleet/accounts.hpp"
#include "harness/fleet/fabric.hpp"
#include "harness/fleet/serials.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::fleet {

// Thread-safe.
class Submitter {
 public:
  using Answered = std::function<void(const Answer&)>;

  // `workload` must outlive it.
  Submitter(const workload::Workload& workload, std::uint32_t source, std::unique_ptr<Gateway> gateway,
            Answered answered);

  // Submits the source's replacement number `index` of a phase.
  void submit(std::uint32_t phase, std::uint64_t index, workload::Time due);
  Gateway& gateway() const { return *gateway_; }

 private:
  const workload::Workload& workload_;
  const std::uint32_t source_;
  const Serials serials_;
  const classifier::GeneratorSpec spec_;
  std::optional<classifier::Generator> generator_;
  std::vector<classifier::Popularity> popularity_;  // by phase
  Answered answered_;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace gracetree::fleet
