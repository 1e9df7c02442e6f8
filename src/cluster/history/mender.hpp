// Copies from the other coordinators the part of the history that comes before this coordinator's own.
//
// - It works in a folder of its own, so the keeper goes on with the live log meanwhile. That folder may begin
//   with the history from before a gap, and then only the gap is copied. A restart loses none of its work.
// - Each batch bears the hash of all before it. So a copy that ends at the goal is of the live log, whoever
//   sent it, and no other copy is ever used.
#pragma once

#include <map>

#include "cluster/agent/context.hpp"
#include "cluster/history/coordinator_source.hpp"
#include "cluster/history/recording.hpp"
#include "cluster/io/stop_flag.hpp"

namespace gracetree::cluster::history {

class Mender {
 public:
  /// `goal` is where the keeper's history begins. `finished` is called on the mender's thread.
  Mender(Context& context, fs::path folder, std::uint64_t stretch_bytes, LogPoint goal, std::uint64_t room,
         std::function<void()> finished);
  ~Mender();

  [[nodiscard]] const LogPoint& goal() const { return goal_; }
  /// The folder gives up its oldest part to stay within this.
  void set_room(std::uint64_t bytes) { room_ = bytes; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  /// Whether it holds or copies a part that the keeper does not have yet.
  [[nodiscard]] bool has_work() const { return has_work_; }
  /// The folder then ends at the goal. Or it is gone, because no coordinator has an earlier part that fits.
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  struct Offer {
    MemberId peer;
    Span span;
  };

  void run();
  /// Returns whether it has finished.
  bool step();
  /// Returns whether every other coordinator has answered.
  bool survey(std::vector<Offer>& offers) const;
  [[nodiscard]] CoordinatorSource source_at(MemberId peer) const;
  [[nodiscard]] bool can_extend(const Offer& offer) const;
  /// The earliest base of the offer from which the history up to the goal fits.
  [[nodiscard]] const Base* start_in(const Offer& offer) const;
  void copy(const Offer& offer);
  void fit();
  void discard();

  Context& context_;
  const fs::path folder_;
  const std::uint64_t stretch_bytes_;
  const LogPoint goal_;
  const std::function<void()> finished_;
  StopFlag stop_;
  std::atomic<std::uint64_t> room_, bytes_ = 0;
  std::atomic<bool> has_work_, is_finished_ = false;

  // These belong to the thread.
  std::optional<Recording> recording_;           // It has one span.
  bool is_inherited_ = true;                     // No peer has shown yet that the span is of its log.
  std::map<MemberId, std::uint64_t> broken_at_;  // The batches after which a peer's history did not go on.

  std::thread thread_;
};

}  // namespace gracetree::cluster::history
