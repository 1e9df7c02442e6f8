// The cluster file: who the members are, where they listen, and the settings that they share.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// Every failure of the cluster library that is not a refused submission.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class Role : std::uint8_t { kCoordinator, kHost };

/// Whose readers a host waits for before it reuses its own copy of an old version.
enum class Reclaim : std::uint8_t {
  kCluster,  ///< Every host's. While one is away, writers are refused at the cap.
  kHost,     ///< Its own, and those of hosts that are not behind. It needs Replica::has_private_blocks().
};

/// A member's place in Config::members.
using MemberIndex = std::uint32_t;
/// A member's permanent number in the cluster. It is its MemberIndex, unless the cluster file gives ids.
using MemberId = std::uint32_t;

struct Member {
  std::string name;
  Role role = Role::kHost;
  std::string address = "127.0.0.1";  ///< An IP address or a DNS name.
  std::uint16_t port = 0;
  std::uint16_t etcd_client_port = 0;  ///< Coordinators only.
  std::uint16_t etcd_peer_port = 0;    ///< Coordinators only.
  std::string domain;                  ///< The shared-memory domain that holds this member's replica.
  bool near_root = false;              ///< Puts a host that writes, or only relays, at the top of the tree.
  std::vector<unsigned> housekeeping_cores;  ///< In place of Config::housekeeping_cores, unless empty.
  MemberId id = 0;   ///< Zero is one more than the last id that no `add` command gave.
  std::string site;  ///< Changes enter a site at two hosts, and fan out there.
};

/// The PEM files with which one member proves its name and checks the others'.
struct Credentials {
  std::filesystem::path authority, certificate, key;
};

/// Processors that a member's domain has room for, unless Config::max_processors says otherwise.
inline constexpr std::uint32_t kDefaultProcessors = 4096;
/// Places in a member's domain beyond max_processors, for its agent and for commands.
inline constexpr std::uint32_t kProcessorsForCommands = 128;

/// What the cluster file says. A member's file must list the coordinators and itself; the log knows the rest.
struct Config {
  /// Drawn when the file is made. Members of different clusters refuse each other and each other's disks.
  std::uint64_t id = 0;
  /// The coordinators, then the hosts. A single coordinator needs no etcd.
  std::vector<Member> members;

  /// Each member keeps its files in a folder of its own name in here.
  std::filesystem::path state_directory;
  /// Holds ca.crt, NAME.crt and NAME.key. Every link uses mutual TLS. If this is empty, which only loopback
  /// addresses allow, the members issue their own certificates inside state_directory.
  std::filesystem::path tls_directory;
  /// A path, or a name to find on PATH.
  std::filesystem::path etcd_program = "etcd";
  /// Writers are refused while the untrimmed log is this large. The cluster's own records are still accepted.
  std::uint64_t log_limit_bytes = std::uint64_t{768} << 20;

  std::uint32_t fanout = 0;       ///< Children of each relay; zero leaves it to tree_fanout().
  std::uint32_t root_fanout = 0;  ///< Children of the root; zero means `fanout`, if that is set.
  /// The root starts a batch `batch_period` after the last while fewer than `max_waves` are unanswered, and
  /// `max_batch_delay` after it otherwise. A busy client sends its records once a `submit_period`.
  /// Zero leaves a value to the protocol.
  std::chrono::microseconds batch_period{0};
  std::chrono::microseconds max_batch_delay{0};
  std::chrono::microseconds submit_period{0};
  std::uint32_t max_waves = 0;
  /// Hosts that may send their records straight to the root. The others send theirs up the tree.
  std::uint32_t direct_writers = 16;
  /// The size of each domain that `gracetree agent` creates. Pages are taken only as they are used.
  std::uint64_t heap_bytes = std::uint64_t{4} << 30;
  /// How many readers and writers each domain has room for; commands get kProcessorsForCommands more. Zero
  /// means kDefaultProcessors in a new domain, and accepts an existing domain as it is.
  std::uint32_t max_processors = 0;
  /// The cores of each agent's housekeeping threads. Empty means any that the agent may use.
  std::vector<unsigned> housekeeping_cores;
  /// The cap on the bytes that wait to be freed on each host. All but emergency changes are refused at
  /// fifteen sixteenths of it. load() lowers it to a quarter of heap_bytes, since what waits is in the heap.
  std::uint64_t retired_limit_bytes = 1'000'000'000;
  /// A coordinator writes a checkpoint after this many bytes of log.
  std::uint64_t checkpoint_bytes = std::uint64_t{128} << 20;
  /// A coordinator writes a checkpoint after only this many bytes, as long as checkpoints take under 2% of
  /// its time. A member that has lost its memory then has little log to replay.
  std::uint64_t early_checkpoint_bytes = std::uint64_t{1} << 20;
  /// The most that each coordinator's disk keeps of earlier changes. Zero means 4 GiB.
  std::uint64_t history_bytes = 0;

  /// kHost keeps a fleet taking changes while hosts are away. It is not the default, since it narrows promise
  /// 1 to each host's memory. See docs/guide/hosts.md.
  Reclaim reclaim = Reclaim::kCluster;

  /// Run by the root as `PROGRAM [ARGUMENTS...] HOST ADDRESS INCARNATION` once a host has been silent for
  /// `fence_after`. Exit status 0 must mean that the machine's power is off. If a machine with the host's
  /// identity has booted and joined since, the argument `returned` is added. The program must then leave that
  /// machine on, and status 0 means that no other machine has that identity.
  std::vector<std::string> fence_program;
  /// Run instead, as `PROGRAM [ARGUMENTS...] HOST ADDRESS INCARNATION UUID`, if another machine or container
  /// has since joined under the host's name. The arguments describe the old one, and exit status 0 must mean
  /// that none of its processes can run again.
  std::vector<std::string> fence_replaced_program;
  std::chrono::milliseconds fence_after{30'000};
  /// Declares that no two machines ever have the same firmware UUID and the same host's folder. A host's
  /// reboot then needs no fence. Like a fence, it is taken on trust.
  bool machines_are_never_cloned = false;
  /// How many coordinators the cluster began with. Zero means that `members` still has them all.
  std::uint32_t first_coordinators = 0;

  /// A new cluster on free loopback ports: coordinator0.., then host0.., with their state under `directory`.
  static Config loopback(std::size_t hosts, const std::filesystem::path& directory,
                         std::size_t coordinators = 3);
  /// A new cluster on real machines, named as by loopback(). Members use `port`; etcd uses the next two.
  /// Members that share an address get successive ports.
  static Config machines(std::span<const std::string> coordinators, std::span<const std::string> hosts,
                         std::uint16_t port, const std::filesystem::path& directory);

  /// Relative paths in the file start from its folder. Errors name the key at fault.
  static Config load(const std::filesystem::path& file);
  /// Paths inside the file's folder are written as relative ones, so the folder can be copied.
  void save(const std::filesystem::path& file) const;
  /// Throws Error, naming the key at fault.
  void validate() const;
  /// Makes the authority if there is none, and a certificate for each member that has none, whose address has
  /// changed, or whose certificate expires within 30 days.
  void issue_certificates() const;

  /// They come first in `members`.
  [[nodiscard]] std::size_t coordinator_count() const;
  /// How many the cluster began with: one, three or five.
  [[nodiscard]] std::uint32_t founder_count() const;
  /// `fanout`, or if that is zero the default for so many hosts with no sites, from 4 to 6.
  [[nodiscard]] std::uint32_t tree_fanout() const;
  /// Throws Error if no member has that name.
  [[nodiscard]] MemberIndex index_of(std::string_view name) const;
  /// The id of each of `members`.
  [[nodiscard]] std::vector<MemberId> ids() const;
  /// The folder in which `member` keeps its files.
  [[nodiscard]] std::filesystem::path directory_of(MemberIndex member) const;
  /// tls_directory, or else the folder in which the members issue their own certificates.
  [[nodiscard]] std::filesystem::path certificate_directory() const;
  /// The files of `member` in certificate_directory().
  [[nodiscard]] Credentials credentials_of(MemberIndex member) const;

  /// Whether every member has a loopback address, so that all run on one machine.
  [[nodiscard]] bool is_on_loopback() const;

  /// Opens or creates the domain of `member`, for its agent, with this file's settings in place of those in
  /// `options`. A new domain admits no reader until its host has joined. Throws Error if the domain exists
  /// and is too small for them.
  [[nodiscard]] Domain open_domain(MemberIndex member, Options options = {}) const;
};

/// $GRACETREE_CLUSTER if set; otherwise the file that `gracetree up` writes.
std::filesystem::path default_cluster_file();

}  // namespace gracetree::cluster
