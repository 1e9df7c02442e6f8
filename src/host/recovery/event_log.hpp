// Crashes and miscounts, on their way from whoever finds them to every process's stall detector.
//
// Each has a ring of its own, so that a storm of miscounts cannot overwrite a crash.
//
// A crash is logged exactly once, wherever its finders are killed. A finder claims the ring's next record for
// the dead incarnation, and anyone then completes the claim: copies the identity, marks the place as logged
// and only then raises the count. So a finder that reads the count, finds the place unmarked, and wins that
// very record has the only claim. The place is not vacated until it is marked.
//
// A miscount is logged by its own processor, which logs at a bounded rate however fast it miscounts.
#pragma once

#include <functional>

#include "host/segment/segment.hpp"

namespace gracetree::host {

class EventLog {
 public:
  explicit EventLog(const Segment& segment) : segment_(segment), header_(*segment.tracking.header) {}

  // `token` is the Life::token() of a processor whose place is dead, or has been.
  void log_crash(std::uint64_t token) noexcept;
  // For the processor itself. One event stands for `errors` miscounts. Async-signal-safe.
  void log_miscount(ActorId self, Cause cause, unsigned depth, unsigned errors) noexcept;

  // One process's progress through a ring.
  class Reader {
   public:
    // Gets the event, and the word in which processes agree who writes its line, with the value for that.
    using Visit = std::function<void(const Event&, Word& logged, std::uint64_t key)>;

    // Starts at the first event that no process has delivered.
    Reader(EventRing& ring, std::span<EventRecord> records)
        : ring_(ring), records_(records), next_(ring.delivered.load()) {}

    // Returns how many events were overwritten unread. After an exception, the next call goes on from there.
    std::uint64_t read(const Visit& visit);
    // All that read() gave has been delivered.
    void delivered() noexcept { raise(ring_.delivered, read_until_); }

   private:
    EventRing& ring_;
    std::span<EventRecord> records_;
    std::uint64_t next_;
    std::uint64_t read_until_ = 0;          // by the last read() that returned
    std::uint64_t overwritten_ = 0;         // and not yet returned
    std::vector<std::uint64_t> unwritten_;  // earlier positions, whose writers were paused or killed
  };

  Reader crash_reader() const { return {header_.crashes, segment_.tracking.crashes}; }
  Reader miscount_reader() const { return {header_.miscounts, segment_.tracking.miscounts}; }

 private:
  bool logged(std::uint64_t token) const noexcept;
  void complete(EventRecord& record, std::uint64_t position, std::uint64_t token) noexcept;

  const Segment& segment_;
  TrackingHeader& header_;
};

}  // namespace gracetree::host
