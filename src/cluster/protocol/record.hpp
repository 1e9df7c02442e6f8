// What writers submit and replicas apply.
#pragma once

#include <functional>
#include <string_view>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

/// An update for every replica, with the deferred free that goes with it. It views bytes that others own.
struct Record {
  std::string_view update;           ///< Opaque. Empty in a record that only waits for a grace period.
  std::uint64_t retired_bytes = 0;   ///< What applying it retires on each host; counts towards the cap.
  std::uint32_t handler_kind = 0;    ///< If not 0, one host runs this handler once the record is in force.
  std::string_view handler_payload;  ///< For that handler.
  /// If not 0, a random number that a client repeats when it retries, through any host. A record whose key is
  /// among the last kRememberedKeys is accepted as an empty one.
  std::uint64_t key = 0;
};

inline constexpr std::size_t kRememberedKeys = 16384;

/// A record as it stands in the log.
struct LoggedRecord : Record {
  Ticket ticket;
  Incarnation origin;
  Sequence sequence;
};

struct Batch;

/// One committed batch, for a replica to apply. It may be copied, kept, and read on any thread.
class Delivery {
 public:
  explicit Delivery(std::shared_ptr<const Batch> batch) : batch_(std::move(batch)) {}

  [[nodiscard]] const LogPoint& point() const;
  /// No reader on any host holds what batches through this position replaced: free those copies now.
  [[nodiscard]] Position freed_through() const;
  /// Someone is waiting: make the local grace period an expedited one.
  [[nodiscard]] bool expedited() const;
  /// Visits every record in log order, empty ones too. The views last as long as this object.
  void for_each_record(const std::function<void(const LoggedRecord&)>& visit) const;

 private:
  std::shared_ptr<const Batch> batch_;
};

}  // namespace gracetree::protocol
