// What became of one source's replacements: their verdicts, and the time until this host freed each.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "gracetree/cluster_types.hpp"
#include "harness/fleet/evidence.hpp"
#include "harness/fleet/member_board.hpp"

namespace gracetree::fleet {

// A replacement and its verdict, as plain bytes.
struct Answer {
  std::uint64_t serial = 0;
  workload::Time due;
  workload::Time began;
  workload::Time answered;
  std::uint64_t position = 0;
  std::uint64_t revision = 0;
  std::uint32_t phase = 0;
  std::uint32_t bytes = 0;
  cluster::Outcome outcome = cluster::Outcome::kUnknown;
};

// Thread-safe.
class Accounts {
 public:
  using Tell = std::function<void(const Evidence&)>;

  // `writer` is empty for the replacements that a host's readers make.
  Accounts(const workload::Workload& workload, const MemberState& board, std::optional<std::uint32_t> writer,
           Tell tell);

  // A request has been made, whose answer the last tick must wait for.
  void expect_answer() { ++unanswered_; }
  void replaced(const Answer& answer);
  void came_into_force(std::uint32_t phase, workload::Time due);
  void reached_healthy_hosts(std::uint32_t phase, workload::Time due);
  void synchronized(std::uint32_t phase, bool expedited, workload::Time began, bool accepted);

  workload::Time next_tick() const { return next_tick_; }
  // Sends the evidence, if a tick is due. Returns whether that was the last: `ending`, with nothing awaited.
  bool tick(bool ending);
  // Sends it now.
  void flush();

 private:
  bool is_late(const Answer& answer) const;
  void count_frees();
  void clear_measured();

  const workload::Workload& workload_;
  const MemberState& board_;
  const std::optional<std::uint32_t> writer_;
  const Tell tell_;
  const workload::Time start_;
  workload::Time next_tick_;
  std::uint64_t ticks_ = 0;
  std::atomic<std::int64_t> unanswered_ = 0;

  std::mutex mutex_;
  WriterTick tick_;
  Measured measured_;
  Sightings sightings_;
  std::deque<Answer> retired_;
  std::uint64_t retired_bytes_ = 0;
  std::uint64_t cursor_ = 0;
  bool was_waiting_ = false;
};

}  // namespace gracetree::fleet
