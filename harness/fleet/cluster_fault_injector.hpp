// Carries out one member's part in the workload's faults, and says which reports each makes due.
#pragma once

#include <algorithm>
#include <list>

#include "harness/fleet/member_processes.hpp"

namespace gracetree::fleet {

class ClusterFaultInjector {
 public:
  // `life` is replaced when a fault kills the host.
  ClusterFaultInjector(const Station& station, std::unique_ptr<MemberProcesses>& life)
      : station_(station), life_(life) {}

  // Starts and ends the faults that are due. One that aims at the root waits for its entry in `roots`.
  void tend(workload::Time start, std::span<const MemberIndex> roots);
  [[nodiscard]] bool cut_off() const { return std::ranges::any_of(cuts_, std::identity{}); }
  // When tend() should next be called at the latest.
  [[nodiscard]] workload::Time next_due(workload::Time start) const;

 private:
  struct Active {
    Struck struck;
    workload::Time until;
    std::function<void()> heal;  // empty once it has run
    std::vector<workload::Cause> causes;
  };

  void strike(std::size_t index, const Hit& hit, const std::vector<Hit>& hits, Active& active);
  void kill_host(const workload::Fault& fault, Active& active);
  void partition(const std::vector<Hit>& hits, Active& active);
  void hit_parts(const workload::Fault& fault, const std::vector<PartId>& parts, Active& active);
  void hit_readers(const workload::Fault& fault);
  void expect_reports(std::size_t index, Active& active) const;
  void apply_cuts();
  [[nodiscard]] std::filesystem::path disk() const { return station_.config.directory_of(station_.member); }
  [[nodiscard]] std::filesystem::path older_disk(std::size_t fault) const {
    return disk().concat(".older") / std::to_string(fault);
  }

  const Station& station_;
  std::unique_ptr<MemberProcesses>& life_;
  std::size_t next_fault_ = 0;
  std::size_t next_root_ = 0;
  bool awaits_root_ = false;
  std::size_t next_copy_ = 0;
  // By fault. A copy can take seconds, for which the next fault must not wait.
  std::map<std::size_t, std::future<void>> copies_;
  std::list<Active> active_;
  std::vector<std::uint8_t> cuts_ = std::vector<std::uint8_t>(station_.config.members.size());
  std::uint64_t deaths_ = 0;
  int outages_ = 0;
};

}  // namespace gracetree::fleet
