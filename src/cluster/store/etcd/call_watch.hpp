// Watches a coordinator's calls to etcd. While one is late or has failed, it has all coordinators look
// for the cause, and says how much of the delay slowness explains.
#pragma once

#include <set>

#include "cluster/io/requests.hpp"
#include "cluster/store/etcd/supervisor.hpp"

namespace gracetree::cluster::etcd {

class CallWatch {
 public:
  using Clock = std::chrono::steady_clock;

  /// Spans one call, on any thread. The call counts as failed unless succeed() is called.
  class Call {
   public:
    Call(CallWatch& watch, bool writes);
    ~Call() { end(false); }
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;

    void succeed() { end(true); }

   private:
    void end(bool succeeded);

    CallWatch& watch_;
    bool writes_;
    std::optional<std::multiset<Time>::iterator> began_;
  };

  /// This and poll() are for the event loop.
  CallWatch(Requests& requests, Coordinator self, Supervisor& supervisor);

  /// Returns allowance(). `is_troubled` says that there is a cause to look for, though no call may be late.
  std::chrono::milliseconds poll(bool is_troubled);
  /// How much longer than usual a call may take. Zero on healthy machines. Any thread may ask.
  [[nodiscard]] std::chrono::milliseconds allowance() const { return allowance_; }

 private:
  /// This coordinator's flush time and its last measurement, as sent to the others.
  [[nodiscard]] std::string report() const;
  void take_report(std::string_view report);

  Requests& requests_;
  Coordinator self_;
  Supervisor& supervisor_;
  Time polled_at_;
  Time asked_at_;
  std::set<Coordinator> asking_;
  std::atomic<std::chrono::milliseconds> allowance_{};

  std::mutex mutex_;  // Guards the rest.
  std::multiset<Time> open_since_;
  bool failing_ = false;  // The last call to end has failed.
  Clock::duration write_took_{};
  Time written_at_;
};

}  // namespace gracetree::cluster::etcd
