// A member's agent, with a thread beside it that reports on it.
#include <unistd.h>

#include <thread>

#include "harness/fleet/checked_replica.hpp"
#include "harness/fleet/starting_table.hpp"
#include "harness/runner/kernel_counts.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using workload::Clock;
using workload::Time;

constexpr auto kPollPeriod = 20ms;

double cpu_seconds(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + to_seconds(time.tv_nsec);
}

std::uint64_t bytes_under(const std::filesystem::path& folder) {
  std::uint64_t total = 0;
  std::error_code changed;
  for (std::filesystem::recursive_directory_iterator entry(folder, changed), end; entry != end;
       entry.increment(changed)) {
    const std::uintmax_t size = entry->file_size(changed);
    if (!changed) total += size;
  }
  return total;
}

class Observer {
 public:
  Observer(const Part& part, Node& node, CheckedReplica& replica, const std::atomic<bool>& joined)
      : part_(part), board_(*part.board), node_(node), replica_(replica), joined_(joined) {}

  void run(const std::stop_token& stop) {
    const Time began = Clock::now();
    for (; !stop.stop_requested(); std::this_thread::sleep_for(in_service_ ? kTickPeriod : kPollPeriod)) {
      const cluster::NodeStatus status = node_.status();
      board_.root = status.is_root();
      board_.etcd = status.etcd_pid;
      const bool serving = is_coordinator(part_.member) ? status.state != "starting" : joined_.load();
      if (serving && !in_service_ && replica_.open_to_readers()) {
        part_.tell(Joined{workload::seconds(Clock::now() - began)});
        in_service_ = true;
      }
      if (board_.started()) measure(status);
      if (in_service_ && !is_coordinator(part_.member)) sight_frees();
      const auto freed = static_cast<std::uint64_t>(status.progress.freed);
      const bool has_replica = !is_coordinator(part_.member) || board_.last_update != 0;
      if (board_.settle && !settled_ && in_service_ && (!has_replica || freed >= board_.settle_through)) {
        if (has_replica) part_.tell(replica_.settle());
        part_.tell(Finished{});
        settled_ = true;
      }
    }
  }

 private:
  void sight_frees() {
    constexpr std::size_t kAtOnce = 64;
    if (next_sighting_ == 0)
      next_sighting_ = (board_.frees.latest() / Sightings::kStride + 1) * Sightings::kStride;
    for (; const auto freed = board_.frees.find(next_sighting_, free_cursor_);
         next_sighting_ += Sightings::kStride) {
      sightings_.freed.push_back({next_sighting_, freed->time_since_epoch().count()});
    }
    if (sightings_.freed.size() >= (board_.settle ? 1 : kAtOnce)) part_.tell(std::exchange(sightings_, {}));
  }

  std::map<std::string, double> stages(const cluster::NodeStatus& status) {
    const auto us = [](std::chrono::microseconds time) { return static_cast<double>(time.count()); };
    if (!is_coordinator(part_.member))
      return {{"hosts_slowest_apply_us", us(status.times.apply)},
              {"hosts_slowest_grace_us", us(status.times.grace)}};
    const cluster::RootTimes root = status.is_root() ? node_.stage_times() : cluster::RootTimes{};
    if (root.commit.count() == 0) return {};
    return {{"root_queue_us", us(root.queue)},
            {"root_commit_us", us(root.commit)},
            {"root_wave_us", us(root.wave)}};
  }

  // Stretches end with their phase, and are longer on hosts, where there may be a thousand.
  void measure(const cluster::NodeStatus& status) {
    const workload::Duration elapsed = Clock::now() - board_.start.load();
    if (elapsed < 0s || elapsed > part_.workload.duration() + 2 * kTickPeriod) return;
    const double at_s = workload::seconds(elapsed);
    const std::size_t phase =
        elapsed < part_.workload.duration() ? phase_at(part_.workload, elapsed) : SIZE_MAX;
    const double period_s = is_coordinator(part_.member) ? 1 : 5;
    if (last_ && phase == phase_ && at_s - last_->at_s < period_s) return;

    const cluster::Traffic& traffic = status.traffic;
    const Usage total{.at_s = at_s,
                      .cpu_s = cpu_seconds(getpid()),
                      .etcd_cpu_s = status.etcd_pid == 0 ? 0 : cpu_seconds(status.etcd_pid),
                      .messages = traffic.messages_sent + traffic.messages_received,
                      .bytes = traffic.bytes_sent + traffic.bytes_received,
                      .batches = status.batches};
    if (last_) {
      part_.tell(Usage{
          at_s, at_s - last_->at_s, total.cpu_s - last_->cpu_s,
          std::max(0.0, total.etcd_cpu_s - last_->etcd_cpu_s), total.messages - last_->messages,
          total.bytes - last_->bytes, total.batches - last_->batches, workload::private_memory(getpid()),
          status.etcd_pid == 0 ? 0 : workload::private_memory(status.etcd_pid), status.store_bytes,
          bytes_under(part_.config.directory_of(part_.member)), stages(status)});
    }
    last_ = total;
    phase_ = phase;
  }

  const Part& part_;
  MemberState& board_;
  Node& node_;
  CheckedReplica& replica_;
  const std::atomic<bool>& joined_;
  bool in_service_ = false;
  bool settled_ = false;
  Sightings sightings_;
  std::uint64_t next_sighting_ = 0;
  std::uint64_t free_cursor_ = 0;
  std::optional<Usage> last_;
  std::size_t phase_ = 0;
};

// The supervisor saw every earlier life of this host die, however many joined. There may be no root for long.
void fence_predecessors(const Part& part, const std::stop_token& stop) {
  const std::string& name = part.config.members[part.member].name;
  cluster::Client client(part.config, part.member);
  for (; !stop.stop_requested() && part.board->owes_fence; std::this_thread::sleep_for(kTickPeriod)) {
    try {
      const cluster::Status status = client.status();
      bool joined = false;
      for (const cluster::HostStatus& host : status.hosts) {
        if (host.incarnation == status.local.incarnation) {
          joined = true;
        } else if (host.name == name) {
          client.fence(name, host.incarnation);
        }
      }
      if (joined) part.board->owes_fence = false;
    } catch (const cluster::Error&) {
      // The root has gone, or the agent has proved by itself that the incarnation has.
    }
  }
}

// Gathers the bare wave's times, which stand in the report where retire-to-free times would.
class WaveTimes {
 public:
  explicit WaveTimes(const Part& part) : part_(part) {}

  void add(Time began) {
    if (!part_.board->started()) return;
    const workload::Duration at = began - part_.board->start.load();
    if (at < 0s) return;
    const std::size_t phases = part_.workload.phases.size();
    const std::size_t phase = at < part_.workload.duration() ? phase_at(part_.workload, at) : phases;
    if (phase != phase_ && !measured_.result.phases.empty()) part_.tell(std::exchange(measured_, {}));
    phase_ = phase;
    if (phase == phases) return;
    measured_.result.phases.resize(phases);
    measured_.result.phases[phase].retire_to_free.record((Clock::now() - began).count());
  }

 private:
  const Part& part_;
  Measured measured_;
  std::size_t phase_ = 0;
};

}  // namespace

void run_agent(const Part& part) {
  MemberState& board = *part.board;
  CheckedReplica replica(part);
  board.table_built = true;
  while (!board.may_serve) std::this_thread::sleep_for(2ms);
  replica.find_checker();

  std::atomic<bool> joined = false;
  cluster::AgentOptions options;
  options.events.applied = [&replica](cluster::Position through) { replica.applied(through); };
  options.events.freed = [&board](cluster::Position through) {
    board.frees.add(static_cast<std::uint64_t>(through), Clock::now());
  };
  options.events.joined = [&joined](cluster::Incarnation) { joined = true; };
  options.events.report = [&](const cluster::Report& report) {
    if (board.started())
      part.tell(Announced{report.kind, report.name, board.seconds_at(Clock::now()), report.detail});
  };
  options.link_up = [&board](MemberIndex peer) { return peer >= kMaxMembers || board.cuts[peer] == 0; };

  WaveTimes waves(part);
  const std::unique_ptr<Node> node = part.fabric.node({part.workload, part.config, part.member,
                                                       replica.domain(), replica, std::move(options),

                                                       [&waves](Time began) { waves.add(began); }});
  Observer observer(part, *node, replica, joined);
  const std::jthread observing([&observer](const std::stop_token& stop) { observer.run(stop); });
  std::jthread fencing;
  if (board.owes_fence) {
    fencing = std::jthread([&part](const std::stop_token& stop) { fence_predecessors(part, stop); });
  }
  std::jthread loading;
  if (part.member == member_of_host(0) && !part.launch.local_table) {
    loading =
        std::jthread([&](const std::stop_token& stop) { load_starting_table(part, replica.source(), stop); });
  }
  node->run();
  throw std::runtime_error("the agent stopped by itself");
}

}  // namespace gracetree::fleet
