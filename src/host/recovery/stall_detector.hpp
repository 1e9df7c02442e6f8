// Each process's reporter. It only looks and tells: nothing that it finds lets a grace period pass a reader.
//
// Every stall detector finds stalls by itself, from the tree, so a stopped process's readers are named as
// long as any other process runs. It starts a probe grace period at each patrol, whatever else is pending, so
// that every stalled reader falls behind one soon after its own stall.
//
// While malloc fails, reports wait for a later patrol, and the rest of each patrol goes on.
#pragma once

#include <map>
#include <mutex>

#include "host/recovery/report_log.hpp"
#include "host/segment/tracker.hpp"
#include "host/tree/descent.hpp"

namespace gracetree::host {

class StallDetector {
 public:
  using Callback = std::function<void(const Report&)>;
  using Watch = std::function<std::optional<Report>(Instant)>;

  explicit StallDetector(Tracker& tracker);
  ~StallDetector();

  // Starts the thread, if it is not running.
  void start();
  // Ends the thread. No other call of start() or subscribe() may be in progress.
  void stop();
  std::uint64_t subscribe(Callback callback);
  // When it returns, the callback is not running on another thread.
  void unsubscribe(std::uint64_t subscription);
  // For a fault that only this process can see. Asked at each patrol until it gives nothing, so it must give
  // each report once. It may also just use the patrol as its timer.
  void watch(Watch watch);

 private:
  // Conditions that last, each by where it is and a key that changes when it ends.
  class Lasting {
   public:
    // How long the condition has lasted, if that is at least `limit` and it has not been settled.
    std::optional<Duration> seen(const void* where, std::uint64_t key, Instant time, Duration head_start,
                                 Duration limit);
    // The condition needs no further report.
    void settle(const void* where) { sightings_.at(where).reported = true; }
    void forget_unseen(Instant time);
    // When the next condition will have lasted for `limit`, or `latest` if that is sooner.
    Instant next_due(Duration limit, Instant latest) const;

   private:
    struct Sighting {
      std::uint64_t key;
      Instant since;
      Instant last;
      bool reported;
    };
    std::map<const void*, Sighting> sightings_;
  };

  struct Finding {
    Report report;
    Word* logged = nullptr;  // the first process to put `key` here writes the log line
    std::uint64_t key = 0;
    std::optional<std::uint64_t> id_space;  // of the report's ids, unless they are this process's
  };

  bool has_listener();
  void patrol();
  void find_stalls(Instant time);
  void look_at(const LateReader& late, Instant time, Duration head_start);
  void find_events();
  void find_stuck_frees(Instant time);
  void find_unhandled_kinds(Instant time);
  void describe_threads();
  void deliver();
  void tell_listeners(const Report& report);

  Tracker& tracker_;
  std::atomic<bool> stopping_{false};
  Futex wakeups_{0};
  std::recursive_mutex mutex_;  // guards the next four
  OwnThread thread_;
  std::map<std::uint64_t, std::shared_ptr<const Callback>> callbacks_;
  std::uint64_t subscriptions_ = 0;
  std::vector<Watch> watches_;

  // The thread's own.
  Lasting lasting_;
  std::vector<Finding> findings_;
  Ticket probe_;
  Instant probe_time_{};
  EventLog::Reader crashes_;
  EventLog::Reader miscounts_;
  ReportLog log_{tracker_.segment.service_cores()};
};

}  // namespace gracetree::host
