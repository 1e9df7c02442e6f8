#include "harness/fleet/observer.hpp"

#include "harness/fleet/starting_table.hpp"
#include "harness/fleet/stored_table.hpp"
#include "harness/runner/kernel_counts.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using workload::Clock;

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

}  // namespace

Observer::Observer(const Part& part, const workload::TableSource& source, Observed& agent)
    : part_(part), board_(*part.board), agent_(agent) {
  if (board_.owes_fence)
    fencing_ = std::jthread([&part](const std::stop_token& stop) { fence_predecessors(part, stop); });
  if (part.member == part.workload.machine.member_of_host(0) && !part.launch.local_table) {
    loading_ = std::jthread([&](const std::stop_token& stop) { load_starting_table(part, source, stop); });
  }
  observing_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Observer::run(const std::stop_token& stop) {
  const bool host = !part_.workload.machine.is_coordinator(part_.member);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(in_service_ ? kTickPeriod : kPollPeriod)) {
    if (in_service_ && host) sight_frees();
    const std::optional<std::size_t> phase = phase_to_measure();
    // A question costs the agent time, so a host in service is seldom asked.
    if (host && in_service_ && !phase && !board_.settle) continue;
    const std::optional<cluster::NodeStatus> status = agent_.status();
    board_.root = status && status->is_root();
    if (!status) continue;
    if (phase) measure(*status, *phase);
    follow(*status);
  }
}

void Observer::follow(const cluster::NodeStatus& status) {
  const bool host = !part_.workload.machine.is_coordinator(part_.member);
  board_.etcd = status.etcd_pid;
  const bool serving = host ? status.joined() : status.state != "starting";
  if (serving && !in_service_ && agent_.open_to_readers()) {
    part_.tell(Joined{workload::seconds(Clock::now() - began_)});
    in_service_ = true;
  }
  if (!board_.settle || settled_ || !in_service_) return;
  const bool has_replica = host || board_.last_update != 0;
  if (has_replica && static_cast<std::uint64_t>(status.progress.freed) < board_.settle_through) return;
  if (has_replica) part_.tell(agent_.settle());
  part_.tell(Finished{});
  settled_ = true;
}

void Observer::sight_frees() {
  constexpr std::size_t kAtOnce = 64;
  if (next_sighting_ == 0)
    next_sighting_ = (board_.frees.latest() / Sightings::kStride + 1) * Sightings::kStride;
  for (; const auto freed = board_.frees.find(next_sighting_, free_cursor_);
       next_sighting_ += Sightings::kStride) {
    sightings_.freed.push_back({next_sighting_, freed->time_since_epoch().count()});
  }
  if (sightings_.freed.size() >= (board_.settle ? 1 : kAtOnce)) part_.tell(std::exchange(sightings_, {}));
}

// Stretches end with their phase, and are longer on hosts, where there may be a thousand.
std::optional<std::size_t> Observer::phase_to_measure() const {
  if (!board_.started()) return std::nullopt;
  const workload::Duration elapsed = Clock::now() - board_.start.load();
  if (elapsed < 0s || elapsed > part_.workload.duration() + 2 * kTickPeriod) return std::nullopt;
  const std::size_t phase =
      elapsed < part_.workload.duration() ? phase_at(part_.workload, elapsed) : SIZE_MAX;
  const double period_s = part_.workload.machine.is_coordinator(part_.member) ? 1 : 5;
  if (last_ && phase == phase_ && workload::seconds(elapsed) - last_->at_s < period_s) return std::nullopt;
  return phase;
}

void Observer::measure(const cluster::NodeStatus& status, std::size_t phase) {
  const pid_t process = board_.agent;
  if (process == 0) return;
  const cluster::Traffic& traffic = status.traffic;
  const Usage total{.at_s = board_.seconds_at(Clock::now()),
                    .cpu_s = cpu_seconds(process),
                    .etcd_cpu_s = status.etcd_pid == 0 ? 0 : cpu_seconds(status.etcd_pid),
                    .messages = traffic.messages_sent + traffic.messages_received,
                    .bytes = traffic.bytes_sent + traffic.bytes_received,
                    .batches = status.batches};
  if (last_ && process == last_process_) {
    part_.tell(Usage{total.at_s, total.at_s - last_->at_s, std::max(0.0, total.cpu_s - last_->cpu_s),
                     std::max(0.0, total.etcd_cpu_s - last_->etcd_cpu_s), total.messages - last_->messages,
                     total.bytes - last_->bytes, total.batches - last_->batches,
                     workload::private_memory(process),
                     status.etcd_pid == 0 ? 0 : workload::private_memory(status.etcd_pid), status.store_bytes,
                     bytes_under(part_.config.directory_of(part_.member)), stages(status)});
  }
  last_ = total;
  last_process_ = process;
  phase_ = phase;
}

std::map<std::string, double> Observer::stages(const cluster::NodeStatus& status) {
  const auto us = [](std::chrono::microseconds time) { return static_cast<double>(time.count()); };
  if (!part_.workload.machine.is_coordinator(part_.member))
    return {{"hosts_slowest_apply_us", us(status.times.apply)},
            {"hosts_slowest_grace_us", us(status.times.grace)}};
  const cluster::RootTimes root = status.is_root() ? agent_.stage_times() : cluster::RootTimes{};
  if (root.commit.count() == 0) return {};
  return {{"root_queue_us", us(root.queue)},
          {"root_commit_us", us(root.commit)},
          {"root_wave_us", us(root.wave)}};
}

std::uint64_t count_leaks(const Part& part, const Domain& domain) {
  std::uint64_t leaks = 0;
  // A small table's compiled form is swapped shortly after the last change of a match, so a count can be
  // early.
  for (int tries = 0; tries < 10; ++tries, std::this_thread::sleep_for(100ms)) {
    if (domain.barrier(10s) != Status::ok) part.tell(problem("the last frees did not run"));
    const Census census = domain.census();
    const std::uint64_t in_heap = census.live_blocks + census.draft_blocks + census.freeing_blocks;
    const std::uint64_t in_table = stored_summary(domain).blocks;
    leaks = std::max(in_heap, in_table) - std::min(in_heap, in_table);
    if (leaks == 0) break;
  }
  return leaks;
}

}  // namespace gracetree::fleet
