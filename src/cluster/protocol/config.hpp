// Settings of the cluster protocol. Those that adopt() sets follow the log; the rest are alike on all
// members. No time here decides whether memory is freed: a wrong one costs only speed or a false report.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/coordinators.hpp"

namespace gracetree::protocol {

/// The settings that the log keeps, by their names in the cluster file and in the units that those give.
using Settings = std::map<std::string, std::uint64_t>;

/// The part of a cap that a record may use. The last sixteenth is kept for emergencies.
constexpr std::uint64_t usable(std::uint64_t cap, bool emergency) { return emergency ? cap : cap - cap / 16; }

/// An idle log that has no room for the largest record is trimmed once it holds half of this. The rest of the
/// usable part is the most that one record may take.
constexpr std::uint64_t idle_log_bytes(std::uint64_t log_limit) { return log_limit / 16; }

struct Config {
  using Milliseconds = std::chrono::milliseconds;

  std::uint64_t cluster_id = 0;
  /// Names the kind of replica. The log keeps the first name that a host joins with, and refuses every other.
  std::string application;
  Coordinators coordinators = 3;
  /// The hosts that this machine knows of without the log. It may ask the root through them.
  std::vector<Address> hosts;

  /// The level of a log that this coordinator begins. Only tests start lower, as an earlier release would.
  FeatureLevel first_feature_level = kNewestFeatureLevel;

  /// Children of each relay.
  std::uint32_t fanout = 10;
  /// Each site's tree has shape_for() its hosts in the roster, and `fanout` only limits guests.
  bool fanout_grows = false;
  /// Hosts directly under the root, whose machine also runs the store and feeds the checkpointers. 0 means
  /// `fanout`, or with `fanout_grows` that of shape_for().
  std::uint32_t root_fanout = 0;
  /// Hosts that may send their records straight to the root, and hear from it at once what is complete.
  std::uint32_t direct_writers = 16;

  /// The root starts a batch `batch_interval` after the last while fewer than `max_waves` are unanswered, and
  /// `max_batch_delay` after it otherwise. Equal times give timed batches; a zero interval, self-clocked
  /// ones. If it is not set, the interval follows the cluster: see Root::batch_interval().
  std::optional<Duration> batch_interval;
  Duration max_batch_delay = Milliseconds(20);
  std::uint32_t max_waves = 8;
  /// Records gather for about this long at a relay, unless they are expedited, and at most this long at their
  /// writer.
  Duration submit_interval = Milliseconds(4);
  /// A batch takes no more runs once it is this large, or up to eight times that while the store is the
  /// bottleneck.
  std::uint64_t batch_bytes = 256 << 10;

  /// Under overload, records wait about this long at the root,
  Duration queue_time = Milliseconds(60);
  /// and the slowest member is about this far behind the log.
  Duration apply_lag = Milliseconds(200);
  /// Work (see batch.hpp) that may wait in each of those two places, however little has been done lately.
  std::uint64_t burst_work = 1 << 20;

  /// Cap on bytes that are retired and not yet freed.
  std::uint64_t retired_limit = 1'000'000'000;
  /// Cap on the untrimmed log. Control records are exempt.
  std::uint64_t log_limit = 768 << 20;
  /// Cap on the payloads of cluster-wide handlers that have not run.
  std::uint64_t handler_limit = 4 << 20;
  /// Cap on one host's records that are not yet accepted.
  std::uint64_t pending_limit = 16 << 20;
  /// Cap on one host's expedited requests that have not completed.
  std::uint32_t expedited_limit = 1024;

  /// Growth of the log between a coordinator's checkpoints.
  std::uint64_t checkpoint_bytes = 128 << 20;
  /// The same, while checkpoints take little of its time.
  std::uint64_t early_checkpoint_bytes = 1 << 20;

  /// Recent log that each machine keeps in memory for children that fall behind.
  std::uint64_t cache_bytes = 48 << 20;
  /// Log that may wait in memory while a replica is being restored or written out.
  std::uint64_t backlog_bytes = 1 << 30;
  /// Log that may be on its way to one child, before it acknowledges any.
  std::uint64_t window_bytes = 2 << 20;

  /// An unused link carries a message each way this often.
  Duration heartbeat = Milliseconds(100);
  /// A link is given up after this much silence.
  Duration link_timeout = Milliseconds(550);
  /// The root names a host that no report has covered for this long.
  Duration name_after = Milliseconds(800);
  /// A root that the store has not confirmed for this long, beyond its allowance for slowness, steps down.
  Duration store_timeout = Milliseconds(1200);
  /// A host refuses new records once it has been cut off from any root for this long.
  Duration unavailable_after = Milliseconds(2000);

  /// No reader on another host can hold a block of this kind of replica.
  bool private_blocks = false;
  /// Such blocks are freed, and the log is trimmed and paced, without the hosts that the root has named as
  /// behind. Writers then go on while hosts are away. It is off because it narrows the promise about memory
  /// to each host's own readers; turn it on in a fleet. See journal/hosts-that-are-away.md.
  bool reclaims_by_host = false;
  /// A root logs these if the log has none.
  Settings first_settings;

  /// Sets the fields that `settings` name. An unknown name is a later release's, or the agent's.
  void adopt(const Settings& settings);
  /// Takes the coordinators that `network` has now. Returns whether they are others than before.
  bool follow_coordinators(const Network& network) {
    const Coordinators* now = network.coordinators();
    if (now == nullptr || *now == coordinators) return false;
    coordinators = *now;
    return true;
  }
  /// How long a heartbeat may wait for a wakeup that comes anyway. Standbys take a late one for a lost root.
  [[nodiscard]] Duration heartbeat_slack() const {
    return coordinators.is_lone() ? std::min(heartbeat, link_timeout / 5) : Duration(0);
  }
  /// A child waits a little longer, since its parent's heartbeat will wake it.
  [[nodiscard]] Duration child_slack() const { return heartbeat_slack() * 9 / 8; }
  /// Throws std::invalid_argument, naming the setting at fault.
  void validate() const;
};

}  // namespace gracetree::protocol
