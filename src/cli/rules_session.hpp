// What the `gracetree rules` commands share: one host's agent, to submit edits, and its replica, to read.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "classifier/table.hpp"
#include "cli/cluster_options.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cli {

// Failures of the cluster are thrown as Broken.
class RulesSession {
 public:
  // Waits until the host has joined, since it may not be read before then.
  RulesSession(const ClusterOptions& options, std::chrono::milliseconds timeout);

  const classifier::Table& table() const { return table_; }
  Processor& processor() { return processor_; }

  // Brings the replica up to date with every change that was accepted before the call.
  void catch_up();

  // The replica's rules in order of priority: all of them, or those with one number.
  std::vector<classifier::Rule> rules(std::optional<std::uint32_t> number = std::nullopt);

  // Submits the edits and waits until this host has made them. Throws if they would not fit in the
  // heap, or if it had to skip one.
  cluster::Position submit(std::span<const classifier::Edit> edits);

  void wait_in_force(cluster::Position position);

 private:
  Domain open_when_joined();
  void require_room(std::span<const classifier::Edit> edits) const;
  std::uint32_t retired_bytes(std::span<const classifier::Edit> edits);
  cluster::Position submit_record(std::span<const classifier::Edit> edits, std::size_t made_before);

  const std::chrono::milliseconds timeout_;
  const cluster::Config config_;
  const cluster::MemberIndex member_;
  cluster::Client client_;
  const Domain domain_;
  const classifier::Table table_;
  Processor processor_;
};

}  // namespace gracetree::cli
