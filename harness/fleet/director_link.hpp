// A member's connection to the director. Evidence outlasts a broken connection.
#pragma once

#include <deque>
#include <optional>

#include "harness/fleet/evidence.hpp"
#include "harness/fleet/launch.hpp"

namespace gracetree::fleet {

class DirectorLink {
 public:
  // `tls` may be null. `heard` gets each bulletin.
  DirectorLink(asio::io_context& io, const Launch& launch, MemberIndex member, const cluster::TlsContext* tls,
               std::function<void(const Bulletin&)> heard);

  void add(Evidence evidence);
  // Sends `state` with the new evidence, if it is urgent or a heartbeat is due.
  void beat(Heartbeat state, bool urgent);

  // The local time at which the director's clock shows `time`, or a little later.
  [[nodiscard]] workload::Time local_time(Nanoseconds time) const;
  [[nodiscard]] workload::Time last_heard() const { return last_heard_; }

 private:
  void hear(const Bulletin& bulletin);

  Heartbeat identity_;
  workload::Duration period_;
  std::function<void(const Bulletin&)> heard_;
  DirectorClock clock_;
  std::deque<std::string> unacknowledged_;
  std::uint64_t acknowledged_ = 0;
  std::uint64_t sent_ = 0;
  workload::Time next_beat_{};
  workload::Time last_heard_ = workload::Clock::now();
  std::optional<workload::Time> unanswered_since_;
  Dialer dialer_;
};

}  // namespace gracetree::fleet
