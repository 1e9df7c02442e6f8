// What writers submit and replicas apply.
#pragma once

#include <functional>
#include <string_view>

#include "cluster/protocol/log/files.hpp"

namespace gracetree::protocol {

/// An update for every replica, with the deferred free that goes with it. It views bytes that others own.
struct Record {
  std::string_view update;           ///< Opaque. Empty in a record that only waits for a grace period.
  std::uint64_t retired_bytes = 0;   ///< What applying it retires on each host; counts towards the cap.
  std::uint32_t handler_kind = 0;    ///< If not 0, one host runs this handler once the record is in force.
  std::string_view handler_payload;  ///< For that handler.
  /// If not 0, a client's random identifier and its rising count, by which Host::submit knows a resent
  /// record.
  std::uint64_t client = 0;
  std::uint64_t client_sequence = 0;
  /// The client may have sent it before. Only such a record is looked for in the log.
  bool resent = false;
  /// For a resent record: an earlier copy can lie only after this position. The client gives the end of the
  /// log as it knew it before the first copy, or the position of its latest answered record if that is later.
  Position sent_after;
  /// Counts as the work of so many more records. The log keeps only each run's sum.
  std::uint32_t steps = 0;
  bool emergency = false;  ///< See usable().
  /// The host takes it though its credit is used up, and sends it in its turn. The caller keeps these few.
  bool past_credit = false;
};

/// A record as it stands in the log.
struct LoggedRecord : Record {
  Position position;
  Incarnation origin;
  Address member = 0;  ///< As Run::member.
};

struct Batch;

/// One committed batch, for a replica to apply. It may be copied, kept, and read on any thread.
class Delivery {
 public:
  /// `freed_since` is how far a later batch of the same log frees, if one has arrived.
  explicit Delivery(std::shared_ptr<const Batch> batch, Position freed_since = {})
      : batch_(std::move(batch)), freed_since_(freed_since) {}

  /// The log through this batch.
  [[nodiscard]] const LogPoint& point() const;
  /// No reader on any host holds what records through this position replaced: free those copies now. It
  /// lies before this batch.
  [[nodiscard]] Position freed_through() const;
  /// See BatchBody::reclaimed_through. It is at least freed_through().
  [[nodiscard]] Position reclaimed_through() const;
  /// Someone is waiting: make the local grace period an expedited one.
  [[nodiscard]] bool expedited() const;
  /// How many records it has, empty ones too.
  [[nodiscard]] std::uint64_t records() const;
  /// Visits every record in log order, empty ones too. The views last as long as this object.
  void for_each_record(const std::function<void(const LoggedRecord&)>& visit) const;
  /// Set if the batch is a Switch to this file. Its one record then has the header as its update.
  [[nodiscard]] const std::optional<Stage>& switches_to() const;
  /// The batch's bytes, as open_batch() takes them.
  [[nodiscard]] const Frame& frame() const;
  [[nodiscard]] const std::shared_ptr<const Batch>& batch() const { return batch_; }
  /// The root's wall clock when it made the batch. Zero before format 4.
  [[nodiscard]] std::chrono::sys_time<std::chrono::milliseconds> time() const;
  /// Whether release 0.3.0 or an earlier one wrote the batch.
  [[nodiscard]] bool format1() const;
  /// Tickets whose handlers are no longer pending after this batch.
  [[nodiscard]] std::vector<Position> handled() const;

 private:
  std::shared_ptr<const Batch> batch_;
  Position freed_since_;
};

}  // namespace gracetree::protocol
