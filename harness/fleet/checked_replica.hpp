// The classifier's replica, wrapped so that everything it does leaves evidence.
#pragma once

#include <mutex>
#include <optional>

#include "harness/fleet/part.hpp"
#include "harness/fleet/serials.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::fleet {

class CheckedReplica final : public cluster::Replica {
 public:
  // Opens or creates the member's domain, and builds the table if the run does not load it.
  explicit CheckedReplica(const Part& part);

  Domain& domain() { return domain_; }
  [[nodiscard]] const workload::TableSource& source() const { return source_; }

  // Call once the supervisor has said where the checker is.
  void find_checker();
  // Lets readers start. The checker follows the table from here on, since nobody read it before.
  // False if it is too early: the table is not loaded yet, or a restarted agent has yet to finish its
  // predecessor's batch.
  [[nodiscard]] bool open_to_readers();
  // Call before the grace period for these positions starts. Not all of them are updates.
  void applied(cluster::Position through);
  // Thread-safe.
  [[nodiscard]] Settled settle();

  void begin_batch(std::span<const cluster::Record> records) override;
  void apply(const cluster::Record& record) override { decide(record); }
  cluster::Verdict decide(const cluster::Record& record) override;
  void end_batch() override;
  void release(cluster::Position through) override;
  void snapshot(std::ostream& out) override;
  void restore(std::istream& in) override;
  [[nodiscard]] std::string_view application() const override { return inner_->application(); }
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents,
                           std::stop_token stop) override {
    return inner_->stage(file, contents, std::move(stop));
  }
  void discard(cluster::LoadId load) override { inner_->discard(load); }

 private:
  std::unique_ptr<cluster::Replica> make_inner();
  Domain open_domain();
  [[nodiscard]] bool checking() const { return board_.ready && channel_; }
  check::Stream& stream() const;
  void note_lag(std::uint64_t position);
  void before_edit(cluster::Position position, const classifier::Rule& before, const classifier::Rule& after);
  void on_free(const Free& free);

  const Part& part_;
  MemberState& board_;
  workload::TableSource source_;
  Serials serials_;
  std::unique_ptr<check::Channel> channel_;
  bool may_hold_half_a_batch_;  // guarded by table_
  Domain domain_;
  std::unique_ptr<cluster::Replica> inner_;

  std::mutex table_;  // held while the table changes, and while another thread scans it
  std::unique_lock<std::mutex> batch_;
  bool interrupted_ = false;  // the record in hand
  std::optional<check::Tag> unlinking_;
  std::uint64_t applied_ = 0;
  workload::Time last_batch_{};
  workload::Time last_lag_{};
};

}  // namespace gracetree::fleet
