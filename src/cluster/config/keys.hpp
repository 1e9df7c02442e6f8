// The keys of the cluster file. Reading, writing and range checks all follow these lists, so a new key
// needs a field in Config or Member, a line here, and a row in the manual.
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
/// For a new member only, since a cluster may be running with such an address.
void refuse_misspelt_address(const Member& member);

struct Key {
  static constexpr std::uint64_t kUnbounded = std::numeric_limits<std::uint64_t>::max();

  std::string_view name;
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

inline constexpr Key kHeapKey{"heap_bytes", 16 * kMiB, 512 * kGiB};
inline constexpr Key kMaxProcessorsKey{"max_processors", 0, 65'536 - kProcessorsForCommands, true};

/// Calls `visit(Key, field)` for each setting that the log keeps. The file gives only its first value.
void for_each_logged_setting(auto& config, const auto& visit) {
  constexpr std::uint64_t kLongestPause = 100'000;
  visit(Key{"log_limit_bytes", 4 * kMiB}, config.log_limit_bytes);
  visit(Key{"fanout", 2, kMaxMembers, true}, config.fanout);
  visit(Key{"root_fanout", 0, kMaxMembers}, config.root_fanout);
  visit(Key{"batch_period_us", 0, kLongestPause}, config.batch_period);
  visit(Key{"max_batch_delay_us", 0, kLongestPause}, config.max_batch_delay);
  visit(Key{"submit_period_us", 0, kLongestPause}, config.submit_period);
  visit(Key{"max_waves"}, config.max_waves);
  visit(Key{"direct_writers"}, config.direct_writers);
  visit(Key{"retired_limit_bytes", 1}, config.retired_limit_bytes);
  visit(Key{"checkpoint_bytes", 1}, config.checkpoint_bytes);
  visit(Key{"early_checkpoint_bytes", 1}, config.early_checkpoint_bytes);
  visit(Key{.name = "reclaim", .omit_if_empty = true}, config.reclaim);
  visit(Key{"fence_after_ms", 1000}, config.fence_after);
}

/// The same for each key at the top of the file, but for `version` and `id`.
void for_each_setting(auto& config, const auto& visit) {
  visit(Key{"state_directory"}, config.state_directory);
  visit(Key{.name = "tls_directory", .omit_if_empty = true}, config.tls_directory);
  visit(Key{"etcd_program"}, config.etcd_program);
  visit(kHeapKey, config.heap_bytes);
  visit(Key{.name = "history_bytes", .least = kMiB, .omit_if_empty = true}, config.history_bytes);
  visit(kMaxProcessorsKey, config.max_processors);
  visit(Key{.name = "housekeeping_cores", .omit_if_empty = true}, config.housekeeping_cores);
  visit(Key{"fence_program"}, config.fence_program);
  visit(Key{.name = "machines_are_never_cloned", .omit_if_empty = true}, config.machines_are_never_cloned);
  for_each_logged_setting(config, visit);
}

/// The same for the keys of one [[coordinator]] or [[host]], whose role is set.
void for_each_member_key(auto& member, const auto& visit) {
  visit(Key{"name"}, member.name);
  visit(Key{"address"}, member.address);
  visit(Key{"port"}, member.port);
  if (member.role == Role::kCoordinator) {
    visit(Key{"etcd_client_port"}, member.etcd_client_port);
    visit(Key{"etcd_peer_port"}, member.etcd_peer_port);
  } else {
    visit(Key{.name = "near_root", .omit_if_empty = true}, member.near_root);
    visit(Key{.name = "id", .omit_if_empty = true}, member.id);
    visit(Key{.name = "site", .omit_if_empty = true}, member.site);
  }
  visit(Key{"domain"}, member.domain);
  visit(Key{.name = "housekeeping_cores", .omit_if_empty = true}, member.housekeeping_cores);
}

}  // namespace gracetree::cluster
