// The host through which a server answers: connections to its agent, and whether it gets the cluster's
// changes. Any thread may call.
#pragma once

#include <gracetree.pb.h>

#include "remote/calls.hpp"
#include "service/service.hpp"

namespace gracetree::remote {

enum class Need : std::uint8_t { kRead, kWriteAny, kWrite, kAdminister };

// Throws Failure unless the client has the right.
classifier::RuleScope admit(const Call& call, const v1::Scope& scope, Need need);
std::chrono::milliseconds timeout_of(const v1::Scope& scope);
// The limit of the server's MemoryBudget, and of a load's text.
inline std::uint64_t memory_for_rules(std::uint64_t heap_bytes) {
  return std::max<std::uint64_t>(heap_bytes, 1 << 30);
}
// At most about what a copy of the table takes, with the text that is printed from it at a time.
std::uint64_t memory_of_listing(const classifier::Table& table);

class ServedHost {
 public:
  // For one call alone. It is parted from the agent if that call is stopped.
  using Service = std::shared_ptr<service::HostService>;

  ServedHost(const cluster::Config& config, cluster::MemberIndex host, Callers& callers)
      : config_(config), host_(host), callers_(callers) {}

  [[nodiscard]] const cluster::Config& config() const { return config_; }
  [[nodiscard]] cluster::MemberIndex index() const { return host_; }

  // The heap may have been raised since the server read its cluster file.
  std::uint64_t heap_bytes() const;

  Domain open_domain() const;

  // These three admit the call. The table is the one of the scope's id, or else the one that has its name
  // once the host has caught up.
  Service open(Call& call, const v1::Scope& scope, Need need);
  // For reading with no root: on a host that cannot catch up, the name is taken as it is there, unless
  // the scope has only_if_current.
  Service open_as_it_is(Call& call, const v1::Scope& scope);
  // For a call that does not need the scope's table to exist.
  Service open_main(Call& call, const v1::Scope& scope, Need need);
  cluster::Session open_agent(const Call& call, const v1::Scope& scope, Need need) const;

  // Throws cluster::Error if the host has left, has no agent, or has had no word of the log for some seconds.
  void require_current() const;
  // Looks at the host again, and closes unused connections. For one thread, a few times a second.
  void refresh();

 private:
  using Clock = std::chrono::steady_clock;
  // The table's id and name, the author, the session and the timeout.
  using Key =
      std::tuple<classifier::TableId, std::string, std::string, std::uint64_t, std::chrono::milliseconds>;

  struct Connection {
    std::stop_source stop;
    std::unique_ptr<service::HostService> service;
    Clock::time_point made_at = Clock::now();

    bool is_reusable() const;
  };
  class Lease;

  Service connect(Call& call, const classifier::RuleScope& scope, std::optional<classifier::TableId> id,
                  std::chrono::milliseconds timeout);
  std::optional<Connection> take_unused(const Key& key);
  bool is_fresh() const;

  const cluster::Config& config_;
  const cluster::MemberIndex host_;
  const std::string& name_ = config_.members[host_].name;
  Callers& callers_;
  cluster::Session agent_{config_, host_, {}};
  cluster::Position applied_{};  // as refresh() last saw it
  std::atomic<Clock::time_point> advanced_at_{};
  std::mutex mutex_;  // Guards unused_.
  std::multimap<Key, Connection> unused_;
};

}  // namespace gracetree::remote
