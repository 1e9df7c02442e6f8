// What carries a run's updates between hosts: gracetree's agents, or one of the benchmark's baselines.
#pragma once

#include <memory>
#include <string>

#include "gracetree/classifier/cluster.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::fleet {

// One member's part; the calls mean what they do on cluster::Agent.
class Node {
 public:
  virtual ~Node() = default;
  virtual void run() = 0;
  [[nodiscard]] virtual cluster::NodeStatus status() const = 0;
  // At the root: the recent mean of each stage, if the fabric knows them.
  [[nodiscard]] virtual cluster::RootTimes stage_times() { return {}; }
};

// A writer's way in; the calls mean what they do on classifier::RuleClient and cluster::Client.
class Gateway {
 public:
  virtual ~Gateway() = default;
  using Answered = classifier::RuleClient::Done;
  virtual void submit(const classifier::RuleEdit& edit, Answered answered) = 0;
  virtual void synchronize(cluster::Urgency urgency, cluster::Client::Done done) = 0;
  // A baseline tells its writers nothing.
  virtual void when_in_force(cluster::Position /*position*/, const cluster::Client::Done& /*done*/) {}
  virtual void when_healthy(cluster::Position /*position*/, const cluster::Client::Done& /*done*/) {}
};

struct NodeSetting {
  const workload::Workload& workload;
  const cluster::Config& config;
  cluster::MemberIndex member;
  Domain& domain;
  cluster::Replica& replica;
  cluster::AgentOptions options;
  // For a fabric without writers: the root timed one wave that began at `start`.
  std::function<void(std::chrono::steady_clock::time_point start)> wave_returned;
};

class Fabric {
 public:
  virtual ~Fabric() = default;
  [[nodiscard]] virtual std::string name() const = 0;
  [[nodiscard]] virtual std::unique_ptr<Node> node(NodeSetting setting) const = 0;
  [[nodiscard]] virtual std::unique_ptr<Gateway> gateway(const cluster::Config& config,
                                                         cluster::MemberIndex member) const = 0;
  // If not, no writer is started.
  [[nodiscard]] virtual bool applies_updates() const { return true; }
  // Throws BadWorkload for a workload that the fabric cannot run.
  virtual void check(const workload::Workload& /*workload*/) const {}
};

const Fabric& gracetree_fabric();

}  // namespace gracetree::fleet
