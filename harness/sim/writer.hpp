// A client process on a simulated host. It outlives the agent, and resends what has had no answer.
#pragma once

#include <deque>

#include "cluster/protocol/flow/client_window.hpp"
#include "cluster/protocol/flow/queue_deadline.hpp"
#include "cluster/protocol/host/host.hpp"
#include "harness/sim/world.hpp"

namespace gracetree::sim {

class Writer {
 public:
  explicit Writer(World& world) : world_(world) {}

  /// Becomes a new process.
  void reset();
  void agent_died();
  void incarnation_ended();
  void resend(Host& host, Time clock);
  /// Offers one period's load. As in the agent, records wait a while for the host to have room.
  void write(Host& host, Time clock);
  /// Submits what waits, as far as the host has room.
  void feed(Host& host, Time clock);
  void note_batch(const protocol::Batch& batch) { rivals_.note_batch(batch, world_.now()); }
  void accepted(Sequence first, std::uint32_t count, Position position);
  void applied(Position through);
  void freed(Position through);

  [[nodiscard]] bool idle() const {
    return queue_.empty() && unanswered_.empty() && waiting_.empty() && in_log_.empty();
  }
  [[nodiscard]] std::uint64_t refused(Refusal refusal) const;

  struct Tally {
    std::uint64_t accepted = 0;
    std::uint64_t refused = 0;
    Duration slowest_answer{};
  } tally;

 private:
  enum class Kind : std::uint8_t { kRecord, kSynchronize, kExpedited };
  struct Request {
    Kind kind = Kind::kRecord;
    Time began;
    Position log_then;
    std::uint64_t number = 0;
    bool has_handler = false;
    bool resent = false;
    bool crossed = false;  ///< To another incarnation.
    Time taken_at;
  };

  [[nodiscard]] Duration longest_wait() const;
  [[nodiscard]] Oracle::RecordId id_of(const Request& request) const;
  void submit(Host& host, const Request& request, Time clock);
  void note_refusal(Refusal refusal, Time began);
  void confirm(const Request& request, Position position);

  World& world_;
  std::uint64_t client_ = 0;
  std::uint64_t last_number_ = 0;
  double owed_ = 0;
  Position freed_;
  protocol::QueueDeadline deadline_;
  protocol::Flood flood_;
  protocol::ClientWindow window_;
  protocol::Rivals rivals_;
  Position applied_;
  std::map<Position, Request> unapplied_;  ///< Records that are in the log.
  std::deque<Time> queue_;                 ///< When each record that has not been submitted was offered.
  std::map<std::uint64_t, Request> unanswered_;  ///< Records, by number.
  std::multimap<Sequence, Request> waiting_;     ///< For this agent to accept them.
  std::multimap<Position, Request> in_log_;      ///< Waiting to be freed.
  std::map<Refusal, std::uint64_t> refusals_;
};

}  // namespace gracetree::sim
