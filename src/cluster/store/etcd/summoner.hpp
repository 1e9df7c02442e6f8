// Makes this coordinator's etcd member the leader, when the protocol asks for that. Members still vote by
// Raft's rules, so a summons that is needless or fails costs only time. The Elector mends a failed one.
#pragma once

#include <spdlog/logger.h>

#include "cluster/protocol/log/store.hpp"
#include "cluster/store/etcd/client.hpp"
#include "cluster/store/etcd/flush_gauge.hpp"

namespace gracetree::cluster::etcd {

inline constexpr std::chrono::seconds kSummonsTimeout{1};

/// Whether the client's member leads before the summons that `began` then times out, or `alarm` is stopped.
bool await_lead(Client& client, std::chrono::steady_clock::time_point began, const Alarm& alarm);

class Summoner {
 public:
  Summoner(const Config& config, MemberIndex self, const FlushGauge& gauge, spdlog::logger& log);
  ~Summoner();

  /// Does not block. Any thread may call it. It replaces a summons that has not begun. `ended` is called on
  /// the summoner's thread, whether or not the member then leads.
  void summon(protocol::Summons how, std::function<void()> ended);

 private:
  void run();
  void perform(protocol::Summons how);

  const Config& config_;
  MemberIndex self_;
  const FlushGauge& gauge_;
  spdlog::logger& log_;
  Alarm alarm_;
  std::mutex mutex_;  // Guards the next two.
  protocol::Summons how_{};
  std::function<void()> ended_;
  Client client_;
  std::thread thread_;
};

}  // namespace gracetree::cluster::etcd
