// Submitting records and asking about the cluster, from any process of a host.
//
//   Client client(config, config.index_of("host0"));
//   const Receipt receipt = client.submit({.update = bytes});
//   if (receipt && client.wait_in_force(receipt.position)) ...   // no reader anywhere holds the old version
//
// Limits: records of 8 MiB; see ClientOptions for how many may be in flight.
// Costs: a client has a thread and a socket, so keep one. A blocking submit() waits for a commit of the log;
// the form with a callback lets many records share one.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <stop_token>

#include "gracetree/cluster_config.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::cluster {

class Session;

enum class Urgency : std::uint8_t { kNormal, kExpedited };

struct ClientOptions {
  /// How long a request may wait for its verdict, through agent restarts and changes of root.
  std::chrono::milliseconds timeout{10'000};
  /// Requests past this many without a verdict, or past 32 MiB, are refused with kBusy.
  /// Expedited calls are refused past half as many.
  std::size_t max_in_flight = 1 << 16;
  /// Whether a request waits, in order and for most of `timeout`, while the cluster has no room or no root.
  /// Otherwise it is refused at once by a cap, or within 1 s by overload or a log that has just filled.
  bool wait_for_room = false;
  /// Requesting this stop disconnects the client from its agent for good, as its process's death would. The
  /// agent drops the requests that wait in it. Every call returns soon, and a request that was sent ends as
  /// kUnknown. The client copies the token.
  const std::stop_token* stop = nullptr;
};

/// Two amounts that a replica has counted under a key of its own choosing.
struct Tally {
  std::array<std::uint64_t, 2> key{};
  std::array<std::uint64_t, 2> amounts{};
};

struct Tallies {
  std::vector<Tally> sums;           ///< In order of key.
  std::vector<std::string> missing;  ///< The hosts that did not answer.
};

/// A connection to one member's agent on this machine. Thread-safe; not usable in a forked child.
///
/// It reconnects and resends by itself, and a resent record is accepted once. Callbacks run on the client's
/// thread and must not make blocking calls on it. A busy processor must go idle before a blocking call, or it
/// holds up the grace period that it waits for.
class Client {
 public:
  using Done = std::function<void(Receipt)>;
  static constexpr std::chrono::milliseconds kForever = std::chrono::hours(24 * 365);

  /// Does not wait for the agent to be running.
  Client(const Config& config, MemberIndex member, ClientOptions options = {});
  /// Requests without a verdict end with kUnknown, and those that their callbacks make with kNotMember. It
  /// returns once the callbacks make no more, and must not be called from one.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  /// Copies the submission and returns. `accepted` runs exactly once: inside the call if this client
  /// itself refuses, with kBusy or kTooLarge, and otherwise later, as for the agent's kBusy. Of one client's
  /// records, those that are accepted enter the log in the order of submission. Their receipts come in that
  /// order too, once this host's replica has applied them, with its verdict.
  void submit(const Submission& submission, Done accepted);
  Receipt submit(const Submission& submission);

  /// Waits until every host has applied `position` and no reader anywhere can hold what it replaced. These
  /// two and synchronize() end with false or kUnknown if this host leaves first, or if the log is lost. They
  /// also end so if this client was disconnected for over 256 changes of root before the position came into
  /// force.
  [[nodiscard]] bool wait_in_force(Position position, std::chrono::milliseconds timeout = kForever);
  void when_in_force(Position position, Done done);

  /// Waits until every host has passed `position`, except those that hosts_behind() then names. It always
  /// waits for this host and for most of the others. That is less than being in force: a host that is left
  /// out may still use what the record replaced. A few hosts are left out once they are about 50 ms later
  /// than usual. With an `allowance`, none is left out until the wait has lasted that long, unless the root
  /// has named it as behind. The wait ends early for the same reasons as wait_in_force().
  [[nodiscard]] bool wait_healthy(Position position, std::chrono::milliseconds timeout = kForever,
                                  std::chrono::milliseconds allowance = {});
  void when_healthy(Position position, Done done, std::chrono::milliseconds allowance = {});

  /// Completes once every read section, on any host, that began before the call has ended.
  void synchronize(Urgency urgency, Done done);
  Receipt synchronize(Urgency urgency = Urgency::kNormal);

  /// Waits until this host's domain admits readers, as it does from its join until it leaves or is fenced.
  /// That needs neither the agent nor a root to be running.
  [[nodiscard]] bool wait_until_joined(std::chrono::milliseconds timeout = kForever);
  /// The agent's latest report, which may be 0.2 s old unless this client is writing or waiting.
  [[nodiscard]] Progress progress() const;
  /// The host's incarnation when this client last heard that it had joined, or else zero. It costs one load.
  [[nodiscard]] Incarnation incarnation() const;

  // These throw Error with the reason when they are refused or time out.
  NodeStatus node_status();
  Status status();
  /// As status(), at a cost that does not grow with the fleet. It may be 0.1 s old, has only silent and slow
  /// `hosts` and no `holders`, and gives only the kinds of `reports`.
  Status summary();
  /// The hosts that the root has named as silent, stalled or over 1 s behind, and the stragglers(). It asks
  /// only this member.
  std::vector<std::string> hosts_behind();
  /// The hosts that may not have passed progress().healthy. The list is empty unless a host that the root has
  /// not yet named is being left out. It does not block, so a callback may use it.
  [[nodiscard]] std::vector<std::string> stragglers() const;
  /// The settings in the log, as of the call or later, spelled as in the cluster file.
  std::map<std::string, std::string> settings();
  /// Returns once the log has the value. Each member acts on it when it gets that far.
  void set_setting(std::string_view key, std::string_view value);
  /// Logs the address at which a host is dialled and fenced. It overrides the other members' cluster files,
  /// but the host's own file must have it too.
  void set_host_address(std::string_view host, std::string_view address);
  /// What each coordinator says of itself, as this member can reach it. It needs no root. One that does not
  /// answer within a second or half of the timeout, or runs release 0.7.0, has an empty `state`.
  std::vector<NodeStatus> coordinators();
  /// Every host that this member knows of, in order of id. Like the next two, it needs a root and asks each
  /// member.
  std::vector<ListedHost> list_hosts();
  UpgradeStatus upgrade_status();
  /// Raises the feature level, after which no member can go back to an earlier release. Every coordinator and
  /// joined host must answer, with this release. If the result is not `finished`, it says why. The call may
  /// be repeated.
  [[nodiscard]] UpgradeStatus finish_upgrade();
  /// Moves the root to that coordinator, or to any other if none is named. Returns the new root's name once
  /// it leads. Throws Error if no such coordinator is ready.
  std::string hand_over(std::string_view successor = {});
  /// As this member knows them, each with what it says of itself. It needs no root.
  std::vector<CoordinatorInfo> list_coordinators();
  /// Removes coordinators from the cluster. Throws Error unless every voter that remains is ready. It changes
  /// no cluster file, and may be repeated.
  void remove_coordinators(const std::vector<std::string>& names);
  /// Counts the hosts' busy, idle and offline processors. It asks each host's agent, and wakes no processor.
  ProcessorCounts count_processors(const std::vector<MemberId>& hosts);
  /// Adds up Replica::tallies of every host in this member's log, along a tree. It needs no root.
  Tallies add_up(std::uint32_t subject);
  /// Brings this host back after leave().
  void join();
  /// Takes this host out of the cluster. None of its processors may be busy or in a section, and it must be
  /// able to release its earlier incarnations. It waits for the handlers that are running here.
  void leave(LeaveUntil until = LeaveUntil::kJoin);
  /// Declares that the machine which ran this incarnation is off, and bars it for good. With no incarnation,
  /// it calls fence_silent(). Returns the last one that it fenced.
  Incarnation fence(std::string_view host, std::optional<Incarnation> incarnation = std::nullopt);
  /// Fences every silent incarnation of the host, and never one that answers. Returns those that it fenced,
  /// and throws if there is none within 3 s, or if there are several and the host does not answer.
  std::vector<Incarnation> fence_silent(std::string_view host);
  /// Fences each incarnation of that site which is silent, or becomes so within 3 s. Returns all of the
  /// site's.
  std::vector<HostStatus> fence_site(std::string_view site);
  /// The cluster-wide handlers that have not run, as of the call or later. It needs a root.
  std::vector<HandlerBacklog> pending_handlers();
  /// Gives up the handlers of one kind that are due now, or only one ticket's. None of them is started again.
  /// Returns how many there were, once the drop is in force, so the caller must not be reading.
  std::uint64_t drop_handlers(HandlerKind kind, std::optional<Position> ticket = std::nullopt);

 private:
  std::unique_ptr<Session> session_;
};

/// Tells a reader how old its host's data may be. It needs no running agent.
class Staleness {
 public:
  /// Throws Error if no agent has used the domain.
  explicit Staleness(Domain domain);

  /// The replica has every change that was accepted longer ago than this. It is usually under a second, and
  /// grows while the host is cut off, stopped or behind. Nothing if the host has never been known to be
  /// current. It costs one load and one reading of the clock, on any thread.
  [[nodiscard]] std::optional<std::chrono::microseconds> get() const noexcept;

 private:
  Domain domain_;
  const std::atomic<std::int64_t>* current_at_;
};

/// The feature level that the replica in this domain has reached. It is the lowest until an agent has applied
/// some of the log there. It needs no running agent.
FeatureLevel applied_feature_level(const Domain& domain);

/// The members whose agents answer on this machine, hosts first. Throws Error if the only agents in their
/// folders are another cluster's.
std::vector<MemberIndex> running_members(const Config& config);

/// Adds a coordinator. Call it on the machine that has ca.key, and give at least the newcomer's name and
/// address. Its cluster file and certificates are written to `out`, and it is added to `cluster_file`. It
/// votes once its agent has started and caught up. Returns the member with its ports and id. The call may be
/// repeated.
Member add_coordinator(const std::filesystem::path& cluster_file, const Member& newcomer,
                       const std::filesystem::path& out,
                       std::chrono::milliseconds timeout = std::chrono::seconds(30));

}  // namespace gracetree::cluster
