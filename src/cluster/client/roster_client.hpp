// Adds hosts to a running cluster, moves them and removes them. Each call may be repeated after a failure.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "cluster/io/known_coordinators.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

class Session;

/// Checking more at once would hold up the root.
inline constexpr std::size_t kHostsInRequest = 100;

/// Why a new host cannot have the name, or the address and port, of this one.
std::string describe_rival(std::string_view name, std::string_view address, std::uint16_t port);

/// No root answered in time. The change may still take effect.
class Unconfirmed : public Error {
 public:
  using Error::Error;
};

/// Its calls throw Error if the root refuses, or Unconfirmed.
class RosterClient {
 public:
  struct Removed {
    MemberId id;
    std::chrono::sys_seconds revoked_through;
  };

  /// Dials the coordinators itself, with a certificate that it signs. So it needs ca.key, and no agent.
  RosterClient(const Config& config, std::chrono::milliseconds timeout);
  /// Goes through an agent on this machine.
  RosterClient(const Config& config, MemberIndex through, std::chrono::milliseconds timeout);
  /// The same, through a session that outlives this. It cannot add hosts.
  explicit RosterClient(Session& session);

  /// Sets each host's id. A host that an earlier call admitted keeps the port that it was given then.
  /// `before_asking` is called each time before the change is sent, and may throw to stop it.
  void add(std::span<Member> hosts, const std::function<void()>& before_asking = {});
  /// Also revokes the host's certificates. Returns once a new one would not be covered.
  Removed remove(const std::string& name);
  void set_address(std::string_view name, std::string_view address);
  [[nodiscard]] bool has_host(const std::string& name);
  /// first_hosts_in() the root's cluster file, without those that have been removed.
  [[nodiscard]] std::vector<Member> first_hosts();
  /// Lists it as a learner, and gives it its id. One that is listed already gets its earlier ports and site.
  void add_coordinator(Member& newcomer, const std::function<void()>& before_asking = {});
  void remove_coordinators(std::span<const std::string> names);
  /// As the last root that answered lists them now, or else as they were last heard of.
  const CoordinatorList& coordinators();

 private:
  void learn_coordinators(const ListedCoordinator& asked);
  nlohmann::json change_coordinators(const nlohmann::json& request,
                                     const std::function<void()>& before_asking = {});
  [[nodiscard]] nlohmann::json ask_root(const nlohmann::json& request,
                                        const std::function<void()>& before_asking = {});

  /// Null unless that coordinator answers as the root.
  std::function<nlohmann::json(const ListedCoordinator&, const nlohmann::json& request)> ask_;
  CoordinatorList coordinators_;
  MemberId highest_id_ = 0;  // In the cluster file.
  std::size_t root_ = 0;     // A guess.
  std::chrono::milliseconds timeout_;
};

}  // namespace gracetree::cluster
