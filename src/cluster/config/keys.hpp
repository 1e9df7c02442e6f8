// The keys of the cluster file. Reading, writing and range checks all follow these lists, so a new key
// needs a field in Config or Member and a line here. tests/docs/reference.py writes the manual's page from
// them.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

inline constexpr std::size_t kMaxMembers = 16'384;
inline constexpr MemberId kMaxMemberId = 1'000'000'000;
inline constexpr std::uint64_t kMiB = std::uint64_t{1} << 20;
inline constexpr std::uint64_t kGiB = std::uint64_t{1} << 30;

/// Whether a member or a site may have this name.
bool is_plain_name(std::string_view name);
/// Throws Error unless the member's name, address and site are well formed.
void validate_address(const Member& member);
void refuse_unprotected_address(const Member& member, bool has_tls_directory);
/// For a new member only, since a cluster may be running with such an address.
void refuse_misspelt_address(const Member& member);

struct Key {
  static constexpr std::uint64_t kUnbounded = std::numeric_limits<std::uint64_t>::max();

  std::string_view name;
  /// Whole sentences, for `gracetree settings describe` and the manual.
  std::string_view meaning;
  /// The range of a number, or of a duration in the unit that ends its name.
  std::uint64_t least = 0;
  std::uint64_t most = kUnbounded;
  bool omit_if_empty = false;

  /// One of the bounds, as a message shows it.
  [[nodiscard]] std::string spell(std::uint64_t bound) const {
    if (!name.ends_with("_bytes") || bound < kMiB || bound % kMiB != 0) return std::to_string(bound);
    return bound % kGiB == 0 ? std::to_string(bound / kGiB) + " GiB" : std::to_string(bound / kMiB) + " MiB";
  }
};

inline constexpr Key kHeapKey{"heap_bytes",
                              "The shared memory that each member's tables may take, with the old versions "
                              "that wait to be freed. Memory is taken only as it is used.",
                              16 * kMiB, 512 * kGiB};
inline constexpr Key kMaxProcessorsKey{
    "max_processors",
    "How many threads may read or write in each member's domain. 0 means 4,096. Commands get 128 more.", 0,
    65'536 - kProcessorsForCommands, true};

/// Calls `visit(Key, field)` for each setting that the log keeps. The file gives only its first value.
void for_each_logged_setting(auto& config, const auto& visit) {
  constexpr std::uint64_t kLongestPause = 100'000;
  visit(Key{"log_limit_bytes",
            "Writers are refused while the log that has not been trimmed is nearly this large.", 4 * kMiB},
        config.log_limit_bytes);
  visit(Key{"fanout", "How many children each relay has. 0 chooses from 4 to 6, by the number of hosts.", 2,
            kMaxMembers, true},
        config.fanout);
  visit(Key{"root_fanout", "How many children the root has. 0 means the same as a relay.", 0, kMaxMembers},
        config.root_fanout);
  visit(Key{"batch_period_us",
            "The least time between two batches of changes. 0 chooses up to 8 ms, by the number of hosts.", 0,
            kLongestPause},
        config.batch_period);
  visit(Key{"max_batch_delay_us",
            "The time between two batches while max_waves of them are unanswered. 0 means 20 ms.", 0,
            kLongestPause},
        config.max_batch_delay);
  visit(Key{"submit_period_us",
            "The longest that a client or a relay gathers changes before it sends them. 0 means 4 ms.", 0,
            kLongestPause},
        config.submit_period);
  visit(Key{"max_waves",
            "How many batches the hosts may leave unanswered before the root slows down. 0 means 8."},
        config.max_waves);
  visit(
      Key{"direct_writers",
          "How many hosts may send their changes straight to the root. The others send theirs up the tree."},
      config.direct_writers);
  visit(Key{"retired_limit_bytes",
            "Writers are refused while nearly this much waits to be freed on a host. It is at most a quarter "
            "of the smallest heap_bytes.",
            1},
        config.retired_limit_bytes);
  visit(Key{"checkpoint_bytes",
            "The most that the log grows between two checkpoints. It is at most half of log_limit_bytes.", 1},
        config.checkpoint_bytes);
  visit(Key{"early_checkpoint_bytes", "The least that the log grows between two checkpoints.", 1},
        config.early_checkpoint_bytes);
  visit(Key{.name = "reclaim",
            .meaning = "With `cluster`, a host that is away holds every free, and writers are refused at the "
                       "cap. With `host`, the other hosts go on without it.",
            .omit_if_empty = true},
        config.reclaim);
  visit(Key{"fence_after_ms", "How long a host must be silent before the root runs fence_program.", 1000},
        config.fence_after);
}

/// The same for each key at the top of the file, but for `version` and `id`.
void for_each_setting(auto& config, const auto& visit) {
  visit(Key{"state_directory",
            "Each member keeps its files in a folder of its own name in here. `init` writes "
            "/var/lib/gracetree."},
        config.state_directory);
  visit(Key{.name = "tls_directory",
            .meaning = "The folder with ca.crt, NAME.crt and NAME.key. Without it the members issue their "
                       "own certificates, which only loopback addresses allow.",
            .omit_if_empty = true},
        config.tls_directory);
  visit(Key{"etcd_program", "The path of etcd, or a name to find on PATH."}, config.etcd_program);
  visit(kHeapKey, config.heap_bytes);
  visit(Key{.name = "history_bytes",
            .meaning = "The most that each coordinator keeps of earlier changes. 0 means 4 GiB.",
            .least = kMiB,
            .omit_if_empty = true},
        config.history_bytes);
  visit(kMaxProcessorsKey, config.max_processors);
  visit(Key{.name = "housekeeping_cores",
            .meaning = "The cores for the agent's background threads. An empty list means any core.",
            .omit_if_empty = true},
        config.housekeeping_cores);
  visit(Key{"fence_program", "A program and its arguments, which the root runs to power a silent host off."},
        config.fence_program);
  visit(Key{.name = "fence_replaced_program",
            .meaning = "A program and its arguments, which the root runs to confirm that a host's earlier "
                       "machine or container is gone, once another has joined under its name.",
            .omit_if_empty = true},
        config.fence_replaced_program);
  visit(Key{.name = "machines_are_never_cloned",
            .meaning = "Declares that no two machines have the same firmware UUID, so that a crashed host "
                       "needs no fence after its reboot.",
            .omit_if_empty = true},
        config.machines_are_never_cloned);
  visit(
      Key{.name = "first_coordinators",
          .meaning = "How many coordinators the cluster began with. `coordinators remove` writes it, so that "
                     "the hosts keep their ids.",
          .omit_if_empty = true},
      config.first_coordinators);
  for_each_logged_setting(config, visit);
}

/// The same for the keys of one [[coordinator]] or [[host]], whose role is set.
void for_each_member_key(auto& member, const auto& visit) {
  visit(Key{"name", "The member's name, which is also in its certificate."}, member.name);
  visit(Key{"address", "An IP address or a DNS name."}, member.address);
  visit(Key{"port", "The port on which the other members reach this one."}, member.port);
  if (member.role == Role::kCoordinator) {
    visit(Key{"etcd_client_port", "The port on which the agents reach this coordinator's etcd."},
          member.etcd_client_port);
    visit(Key{"etcd_peer_port", "The port on which the other coordinators' etcd reach this one's."},
          member.etcd_peer_port);
  } else {
    visit(Key{.name = "near_root",
              .meaning = "Puts this host at the top of the tree, which shortens the path of the changes that "
                         "it sends.",
              .omit_if_empty = true},
          member.near_root);
  }
  visit(
      Key{.name = "id",
          .meaning = "The number that `host add` or `coordinators add` gave this member. With 0, the member "
                     "is known by its place in the file.",
          .omit_if_empty = true},
      member.id);
  visit(Key{.name = "site",
            .meaning = "The name of the member's site. A host needs one if it is far from the coordinators.",
            .omit_if_empty = true},
        member.site);
  visit(Key{"domain",
            "The name of the domain that the member's readers open. The default is the member's name."},
        member.domain);
  visit(Key{.name = "housekeeping_cores",
            .meaning = "This member's own list, in place of the one at the top of the file.",
            .omit_if_empty = true},
        member.housekeeping_cores);
}

}  // namespace gracetree::cluster
