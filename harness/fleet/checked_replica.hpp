// The classifier's replica, wrapped so that everything it does leaves evidence.
#pragma once

#include <mutex>
#include <optional>

#include "harness/fleet/part.hpp"
#include "harness/fleet/updates.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::fleet {

class CheckedReplica final : public cluster::Replica {
 public:
  // Opens or creates the member's domain, and builds the table if need be.
  explicit CheckedReplica(const Part& part);

  Domain& domain() { return domain_; }
  [[nodiscard]] const Updates& updates() const { return updates_; }

  // Call once the supervisor has said where the checker is.
  void find_checker();
  // Lets readers start. The checker follows the table from here on, since nobody read it before.
  // False if it is too early: a restarted agent first finishes its predecessor's batch.
  [[nodiscard]] bool open_to_readers();
  // Call before the grace period for these positions starts. Not all of them are updates.
  void applied(cluster::Position through);
  // Thread-safe.
  [[nodiscard]] Settled settle();

  void begin_batch(std::span<const cluster::Record> records) override;
  void apply(const cluster::Record& record) override;
  void end_batch() override;
  void release(cluster::Position through) override;
  void snapshot(std::ostream& out) override;
  void restore(std::istream& in) override;

 private:
  Domain open_domain();
  [[nodiscard]] bool checking() const { return board_.ready && channel_; }
  check::Stream& stream() const;
  void note_lag(std::uint64_t position);
  void before_edit(std::uint64_t old_tag, std::uint64_t new_tag);
  void on_free(const Free& free);

  const Part& part_;
  MemberState& board_;
  Updates updates_;
  std::unique_ptr<check::Channel> channel_;
  bool may_hold_half_a_batch_;  // guarded by table_
  Domain domain_;
  std::unique_ptr<cluster::Replica> inner_;

  std::mutex table_;  // held while the table changes, and while another thread scans it
  std::unique_lock<std::mutex> batch_;
  std::vector<cluster::Record> stripped_;
  std::optional<check::Tag> unlinking_;
  std::uint64_t applied_ = 0;
  workload::Time last_batch_{};
  workload::Time last_lag_{};
};

}  // namespace gracetree::fleet
