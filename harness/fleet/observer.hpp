// Follows a member's agent through a run: when it comes into service, what it uses, and its final replica.
#pragma once

#include <thread>

#include "harness/fleet/part.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::fleet {

// An agent and its replica, in this process or another.
class Observed {
 public:
  virtual ~Observed() = default;
  // Empty while the agent does not answer.
  [[nodiscard]] virtual std::optional<cluster::NodeStatus> status() = 0;
  [[nodiscard]] virtual cluster::RootTimes stage_times() = 0;
  // False if it is too early for readers to start.
  [[nodiscard]] virtual bool open_to_readers() = 0;
  [[nodiscard]] virtual Settled settle() = 0;
};

class Observer {
 public:
  // Also acts as the operator, who loads the starting table and fences a host's lost incarnations.
  Observer(const Part& part, const workload::TableSource& source, Observed& agent);

 private:
  void run(const std::stop_token& stop);
  void follow(const cluster::NodeStatus& status);
  void sight_frees();
  [[nodiscard]] std::optional<std::size_t> phase_to_measure() const;
  void measure(const cluster::NodeStatus& status, std::size_t phase);
  std::map<std::string, double> stages(const cluster::NodeStatus& status);

  const Part& part_;
  MemberState& board_;
  Observed& agent_;
  const workload::Time began_ = workload::Clock::now();
  bool in_service_ = false;
  bool settled_ = false;
  Sightings sightings_;
  std::uint64_t next_sighting_ = 0;
  std::uint64_t free_cursor_ = 0;
  std::optional<Usage> last_;
  pid_t last_process_ = 0;
  std::size_t phase_ = 0;

  std::jthread fencing_;
  std::jthread loading_;
  std::jthread observing_;
};

// The difference between the blocks in a quiet replica's heap and those in its table.
std::uint64_t count_leaks(const Part& part, const Domain& domain);

}  // namespace gracetree::fleet
