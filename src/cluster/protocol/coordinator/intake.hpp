// The root's queue of requests that are not yet in a batch. Losing it is harmless: origins repeat themselves.
//
// A run enters the log only if it is from its member's current session and directly follows that session's
// last accepted record. That alone makes every record accepted at most once, and in order.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::protocol {

class Intake {
 public:
  Intake(const Config& config, const Ledger& ledger) : config_(config), ledger_(ledger) {}

  void add(Run&& run);
  void add(Control control);
  /// Moves what fits under the caps into the batch that follows the ledger.
  void take_runs(BatchBody& batch);
  void take_controls(BatchBody& batch);

  [[nodiscard]] bool empty() const { return origins_.empty() && controls_.empty(); }
  [[nodiscard]] bool fills_a_batch() const { return bytes_ >= config_.batch_bytes; }
  [[nodiscard]] bool urgent() const { return urgent_; }

 private:
  struct Origin {
    Session session;
    std::map<Sequence, Run> runs;  ///< There may be gaps.
  };

  [[nodiscard]] bool fits(const Load& total, const Run& run) const;
  /// Returns whether the origin still has runs waiting.
  bool take_from(Incarnation incarnation, Origin& origin, BatchBody& batch, Load& total, std::uint64_t& size);
  void clear(Origin& origin);

  const Config& config_;
  const Ledger& ledger_;
  std::map<Incarnation, Origin> origins_;
  Incarnation served_first_;  ///< Origins take turns at the front, for when not everything fits.
  std::uint64_t bytes_ = 0;
  std::deque<Control> controls_;
  bool urgent_ = false;
};

}  // namespace gracetree::protocol
