// The one place that every member reports to. It starts the clock once all are ready, and ends the run.
#pragma once

#include <optional>

#include "harness/fleet/findings.hpp"
#include "harness/fleet/launch.hpp"
#include "harness/fleet/link.hpp"

namespace gracetree::fleet {

class Director {
 public:
  // Listens at once. `tls` may be null, and must outlive the director.
  Director(const Launch& launch, const cluster::Config& config, const cluster::TlsContext* tls,
           Findings::Rules rules);

  [[nodiscard]] std::uint16_t port() const { return listener_.port(); }
  // Throws if the cluster never starts. `watch` is called every tick, and may throw too.
  workload::RunReport run(const std::function<void()>& watch);

  [[nodiscard]] const Timeline& timeline() const { return findings_.timeline(); }
  [[nodiscard]] double start_unix_s() const { return start_unix_s_; }

 private:
  struct Member {
    std::shared_ptr<Link> link;
    std::uint64_t life = 0;
    std::uint64_t evidence_heard = 0;
    workload::Time last_heard;
    bool ready = false;
    bool finished = false;
  };

  void hear(Link& link, const Heartbeat& heartbeat);
  void take(MemberIndex member, const Evidence& evidence);
  void tell(Member& member);
  void enter(Stage stage);
  void abandon();
  void name_roots();
  void advance();
  void gather(workload::Time now);
  [[nodiscard]] bool is_lost(MemberIndex member, workload::Time now) const;
  [[nodiscard]] bool writers_done(workload::Time now) const;
  [[nodiscard]] bool all_finished(workload::Time now) const;

  asio::io_context io_{1};  // outlives every link
  workload::Workload workload_;
  std::vector<std::string> names_;
  std::uint64_t fingerprint_;
  Findings::Rules rules_;
  Findings findings_;
  std::vector<Member> members_;
  std::vector<bool> writer_done_;
  Bulletin bulletin_;
  MemberIndex root_ = 0;  // as last heard
  std::uint64_t last_update_ = 0;
  workload::Time stage_began_ = workload::Clock::now();
  workload::Time last_notice_ = stage_began_;
  workload::Time end_{};  // of the last phase and the last fault
  std::optional<workload::Time> quiet_since_;
  bool failed_ = false;
  double start_unix_s_ = 0;
  workload::RunReport report_;
  Listener listener_;
};

}  // namespace gracetree::fleet
