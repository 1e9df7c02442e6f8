// Clients' requests inside the agent: waiting for room at the host, then for the log, then for the replica.
//
// - Each client has a window, so that its backlog waits in its own queue and not in front of other writers.
// - The host's room goes to the client with the least *demand*: the work that it has unanswered, and that of
//   its next turn. So a light writer goes first, floods get equal shares, and a client with a large record on
//   its way goes last. Calls of synchronize are merged, and are no work.
// - A client whose demand is under one turn has not used up the room, and so does not wait for more. Together
//   such clients may pass the room by a few turns.
// - A large record holds the log for long, so only one is on its way at a time.
// - A record that has waited too long for room is refused. It was never sent, so the refusal is certain.
//   A normal synchronize is never refused for waiting: it goes on once the records before it have an answer.
//   A resent request may be in the log already, and is never refused for waiting.
// - A log that has only just filled is usually about to be trimmed, so a record waits a moment for that.
// - Consecutive requests that fare alike are kept, and answered, as one.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "cluster/agent/context.hpp"
#include "cluster/client/wire.hpp"
#include "cluster/protocol/flow/client_window.hpp"
#include "cluster/protocol/flow/queue_deadline.hpp"
#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/recent_max.hpp"

namespace gracetree::cluster {

class Submissions {
 public:
  /// One client's requests that the host has not taken.
  class Source {
   public:
    /// If `wait_for_room` is not zero, requests wait that long for whatever may pass.
    Source(std::shared_ptr<Connection> connection, std::uint64_t client, protocol::Duration wait_for_room)
        : connection_(std::move(connection)), client_(client), wait_for_room_(wait_for_room) {}

   private:
    friend class Submissions;

    struct Bundle {
      RequestsHeader header;  ///< `first` moves up as requests are taken.
      SharedBytes frame;
      std::string_view bytes;  ///< The requests in it.
      std::uint64_t work = 0;  ///< Of those that are left, and about their bytes at least.
      std::size_t taken = 0;
      protocol::Time since;
    };

    [[nodiscard]] bool has_late_answers(protocol::Time now) const;
    [[nodiscard]] std::uint64_t demand() const;
    [[nodiscard]] bool is_held() const { return held_by_ || window_is_full_; }
    /// A large record is the last of its bundle, and the few before it share its quantum.
    [[nodiscard]] bool next_is_large() const {
      return waiting_.front().bytes.size() - waiting_.front().taken > protocol::kLargeRunBytes;
    }

    std::shared_ptr<Connection> connection_;
    std::uint64_t client_;
    protocol::Duration wait_for_room_;
    std::optional<Outcome> held_by_;  // Why the host would not take the first that waits.
    std::uint64_t last_turn_ = 0;     // Of equal demands, the one that has waited longest goes first.
    std::deque<Bundle> waiting_;
    std::size_t waiting_bytes_ = 0;
    protocol::Flood flood_;
    protocol::ClientWindow window_;
    bool window_is_full_ = false;  // That keeps back the first that waits.
  };

  explicit Submissions(Context& context) : context_(context) {}

  /// Takes a kRequests frame. Throws Malformed.
  void receive(const std::shared_ptr<Source>& source, const Frame& frame, Incarnation self);
  /// The client has itself refused this many records, and so is still flooding.
  void note_shed(Source& source, std::uint64_t count);
  /// Gives the host as much as it has room for, and refuses what has waited too long.
  void poll();
  void accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position);
  void note_batch(const protocol::Batch& batch) { rivals_.note_batch(batch, now()); }
  /// Answers the requests through this position.
  void applied(protocol::Position through);
  void freed(protocol::Position through);
  /// The host's session is over. Clients resend, or give up, whatever it had not accepted.
  void forget_unaccepted();
  /// Forgets what the host has taken and the log lacks, and returns the connections that it came by.
  std::set<std::shared_ptr<Connection>> take_unaccepted();

  /// Fills in what was refused, and how long requests have waited.
  void describe(NodeStatus& status) const;

 private:
  /// Consecutive requests of one client, whose records have consecutive sequences or positions.
  struct RequestRange {
    std::weak_ptr<Source> source;
    std::uint64_t request = 0;
    std::uint32_t count = 0;
    bool has_updates = false;
    protocol::Time since;       ///< When the first arrived.
    protocol::Time taken_at{};  ///< By the host.
    protocol::Time accepted_at = since;
  };
  struct Taking {
    Outcome outcome = Outcome::kOk;  ///< kOk if the answer is yet to come.
    bool may_pass = false;           ///< It is refused for something that a wait may end.
  };
  /// When a record first found the log full, since the trim to that many batches.
  struct FullLog {
    std::uint64_t trimmed = 0;
    protocol::Time since;
  };
  struct Unfreed {
    protocol::Position last;
    std::uint64_t count = 0;
    protocol::Time since;
  };

  /// Whether the source floods while its own answers are late, so that further ones would be too.
  [[nodiscard]] bool outruns_answers(const Source& source, protocol::Time now) const;
  void admit_least_first(protocol::Host& host, protocol::Time now);
  void drop_served();
  std::size_t take_turn(const std::shared_ptr<Source>& source, protocol::Host& host, protocol::Time now);
  std::size_t admit_from_first(const std::shared_ptr<Source>& source, std::size_t share, protocol::Host& host,
                               protocol::Time now);
  [[nodiscard]] Taking admit(const std::shared_ptr<Source>& source, const Source::Bundle& bundle,
                             const Request& request, protocol::Host& host, protocol::Time now);
  /// For a source whose first request finds the log full.
  bool awaits_trim(const Source& source, const protocol::Ledger& ledger, protocol::Time now);
  [[nodiscard]] protocol::Duration longest_wait(const Source& source, protocol::Time now) const;
  [[nodiscard]] bool is_overdue(const Source& source, protocol::Time now) const;
  void await_log(const std::shared_ptr<Source>& source, const Source::Bundle& bundle, bool has_update,
                 protocol::Sequence sequence, protocol::Time now);
  void refuse_overdue(const std::shared_ptr<Source>& source, protocol::Host* host, protocol::Time now);
  bool refuse_bundle(const std::shared_ptr<Source>& source, Source::Bundle& bundle, protocol::Host* host,
                     protocol::Time now);
  void add_outcome(Source& source, Source::Bundle& bundle, Outcome outcome, Receipts& refusals,
                   bool overload = false);
  void refuse(Source& source, const Receipts& refusals);
  void answer(RequestRange range, protocol::Position first);
  [[nodiscard]] bool someone_runs(HandlerKind kind, const protocol::Host& host) const;

  Context& context_;
  std::vector<std::shared_ptr<Source>> waiting_;                // Those with requests waiting.
  std::multimap<protocol::Sequence, RequestRange> unaccepted_;  // By the first.
  std::multimap<protocol::Position, RequestRange> unapplied_;   // By the last.
  std::deque<Unfreed> unfreed_;
  std::uint64_t past_credit_ = 0;  // The work of light clients that was taken since the host last had room.
  std::uint64_t turns_ = 0;
  protocol::Rivals rivals_;
  protocol::QueueDeadline deadline_;
  protocol::Time unrooted_at_ = protocol::kLongAgo;  // When requests last waited without a root.
  std::optional<FullLog> full_log_;
  protocol::RecentMax queue_time_;
  LatencyBuckets retire_to_free_{};
};

}  // namespace gracetree::cluster
