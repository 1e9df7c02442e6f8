// Remembers where each host's latest records stand in the log, so that a resent record can be answered.
//
// A client resends only to its own host. So the table is a queue of spans for each host name, and a client
// that has gone costs nothing once its spans have left the queue. Each queue knows how far it has forgotten,
// and a resend says where its first copy can lie at the earliest. So "not in the log" is never a guess.
#pragma once

#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::protocol {

/// Consecutive records of one client that have consecutive numbers: positions, or places in a run.
struct ClientSpan {
  std::uint64_t client = 0;
  std::uint64_t sequence = 0;
  std::uint64_t number = 0;
  std::uint64_t count = 0;

  /// Takes in `next` if it directly follows, and returns whether it did.
  bool extend(const ClientSpan& next) {
    const bool follows =
        next.client == client && next.sequence == sequence + count && next.number == number + count;
    if (follows) count += next.count;
    return follows;
  }
};

/// The search of some spans for one record.
struct ClientSearch {
  std::uint64_t client = 0;
  std::uint64_t sequence = 0;
  std::optional<std::uint64_t> number;  ///< Once the record is found.
  bool overtaken = false;               ///< A later record of the client has been seen.

  /// The span's numbers count from `base`.
  void look_at(const ClientSpan& span, std::uint64_t base = 0) {
    if (span.client != client) return;
    if (sequence < span.sequence) {
      overtaken = true;
    } else if (sequence - span.sequence < span.count) {
      number = base + span.number + (sequence - span.sequence);
    }
  }
};

class ClientTable {
 public:
  /// All hosts share this many spans. The longest queues are shortened first.
  static constexpr std::size_t kMaxSpans = 16384;

  /// Numbers are positions, and must rise.
  void add(const std::string& host, const ClientSpan& span);
  /// Searches the records from `host` that lie after `after`. Returns whether all of those are remembered.
  bool search(const std::string& host, Position after, ClientSearch& search) const;
  /// Reads past a table of format 1, whose clients cannot talk to this release. The log ends at `end`.
  void skip_format1(Decoder& decoder, Position end);

  static void fields(auto& self, auto& visit) { visit(self.hosts_, self.forgotten_through_); }
  void after_decode();

 private:
  struct Queue {
    Position forgotten_through;
    std::deque<ClientSpan> spans;  ///< Never empty.

    static void fields(const Queue& self, Encoder& encoder);
    static void fields(Queue& self, Decoder& decoder);
  };

  void shorten_queues();
  void drop_stalest_host();

  std::map<std::string, Queue> hosts_;
  Position forgotten_through_;  ///< For hosts that have no queue.
  std::size_t spans_ = 0;       ///< Derived.
};

}  // namespace gracetree::protocol
