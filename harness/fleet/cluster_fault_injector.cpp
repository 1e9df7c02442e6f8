#include "harness/fleet/cluster_fault_injector.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <limits>

#include "cluster/io/files.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::fleet {
namespace {

namespace fs = std::filesystem;
using workload::Clock;
using workload::Fault;
using workload::FaultKind;
using workload::FaultTarget;
using workload::HostRun;
using workload::seconds;
using workload::Time;

// How old the copy is that `rollback-host` brings back, at most.
constexpr auto kRollbackAge = std::chrono::seconds(3);
constexpr double kNeverSeconds = std::numeric_limits<double>::max();

// Leaves out holes. Most of a coordinator's disk is room that etcd has reserved and not written.
void copy_data(const fs::path& from, const fs::path& to) {
  constexpr off_t kPiece = 1 << 20;
  const cluster::File source(from, O_RDONLY);
  const cluster::File copy(to, O_WRONLY | O_CREAT);
  const auto size = static_cast<off_t>(source.size());
  copy.truncate(size);
  for (off_t at = 0; (at = ::lseek(source.fd(), at, SEEK_DATA)) >= 0 && at < size; at += kPiece)
    copy.write_at(at, source.read_at(at, kPiece));
}

// Files come and go meanwhile, so the copy is what a backup of a running machine would be.
void copy_folder(const fs::path& from, const fs::path& to) {
  std::error_code changed;
  fs::create_directories(to.parent_path());
  fs::remove_all(to);
  fs::create_directory(to, from, changed);
  for (fs::recursive_directory_iterator entry(from, changed), end; entry != end; entry.increment(changed)) {
    const fs::path copy = to / entry->path().lexically_relative(from);
    if (entry->is_directory(changed)) fs::create_directory(copy, entry->path(), changed);
    try {
      if (entry->is_regular_file(changed)) copy_data(entry->path(), copy);
    } catch (const cluster::Error&) {
      fs::remove(copy, changed);
    }
  }
}

bool may_hit_coordinators(const workload::Workload& workload, const Fault& fault) {
  return fault.target == FaultTarget::kRoot ||
         (hits_agents(fault) && fault.index + fault.count > workload.machine.hosts);
}

}  // namespace

Time ClusterFaultInjector::next_due(Time start) const {
  const auto& faults = station_.workload.faults;
  Time next =
      next_fault_ < faults.size() && !awaits_root_ ? start + faults[next_fault_].at : workload::kNever;
  for (const Active& active : active_) {
    if (active.heal) next = std::min(next, active.until);
  }
  return next;
}

void ClusterFaultInjector::tend(Time start, std::span<const MemberIndex> roots) {
  const workload::Workload& workload = station_.workload;
  const auto own = [this](const Hit& hit) { return hit.member == station_.member; };
  const auto now_s = [start] { return seconds(Clock::now() - start); };

  for (; next_copy_ < workload.faults.size(); ++next_copy_) {
    const Fault& fault = workload.faults[next_copy_];
    if (Clock::now() < start + fault.at - kRollbackAge) break;
    if (fault.kind != FaultKind::kRollbackHost) continue;
    // Any coordinator may be the root by then.
    if (std::ranges::any_of(draw_hits(workload, next_copy_, station_.member), own))
      copies_[next_copy_] = std::async(std::launch::async, copy_folder, disk(), older_disk(next_copy_));
  }

  for (; next_fault_ < workload.faults.size(); ++next_fault_) {
    const Fault& fault = workload.faults[next_fault_];
    if (Clock::now() < start + fault.at) break;
    const bool may_be_root =
        fault.target == FaultTarget::kRoot && station_.workload.machine.is_coordinator(station_.member);
    awaits_root_ = may_be_root && next_root_ >= roots.size();
    if (awaits_root_) break;
    const MemberIndex root = may_be_root ? roots[next_root_++] : 0;
    // A supervisor that was itself restarted leaves out the faults that it missed.
    if (Clock::now() > start + fault.at + fault.length + kRecovery) continue;
    const std::vector<Hit> hits = draw_hits(workload, next_fault_, root);
    if (const auto hit = std::ranges::find_if(hits, own); hit != hits.end()) {
      const Time until = std::min(Clock::now() + fault.length, start + workload.duration());
      active_.push_back({{.fault = next_fault_, .at_s = now_s()}, until, [] {}});
      strike(next_fault_, *hit, hits, active_.back());
    }
  }

  for (auto active = active_.begin(); active != active_.end();) {
    if (active->heal && Clock::now() >= active->until) {
      active->struck.until_s = now_s();
      std::exchange(active->heal, {})();
      station_.tell(active->struck);
    }
    // The member stays silent until it has caught up. The run may end first.
    const bool recovered = life_->in_service() && Clock::now() >= active->until + kRecovery;
    if (active->heal || (!recovered && !life_->board().settle)) {
      ++active;
      continue;
    }
    for (workload::Cause& cause : active->causes) cause.until_s = recovered ? now_s() : kNeverSeconds;
    station_.tell(Measured{.result = {.causes = std::move(active->causes)}});
    active = active_.erase(active);
  }
}

void ClusterFaultInjector::strike(std::size_t index, const Hit& hit, const std::vector<Hit>& hits,
                                  Active& active) {
  const Fault& fault = hit.fault;
  if (hits_hosts(fault.kind)) active.struck.victims = {station_.name()};
  if (hits_agents(fault)) expect_reports(index, active);

  if (fault.kind == FaultKind::kPauseHost) {
    life_->pause_all();
    active.heal = [this, deaths = deaths_] {
      if (deaths == deaths_) life_->resume_all();
    };
  } else if (fault.kind == FaultKind::kPartition) {
    partition(hits, active);
  } else if (hits_hosts(fault.kind)) {
    kill_host(fault, active);
  } else if (hits_agents(fault)) {
    hit_parts(fault, {kAgent}, active);
  } else if (fault.target == FaultTarget::kWriter) {
    const std::vector<std::uint32_t> writers = writers_on(station_.workload, station_.member);
    hit_parts(fault, {writers.begin(), writers.begin() + fault.count}, active);
  } else {
    hit_readers(fault);
  }
}

void ClusterFaultInjector::expect_reports(std::size_t index, Active& active) const {
  const workload::Workload& workload = station_.workload;
  const Fault& fault = workload.faults[index];
  const double from_s = active.struck.at_s;
  // There may be no root to name anyone while coordinators are hit, and a silent host is named once.
  const bool root_at_hand = std::ranges::none_of(workload.faults, [&](const Fault& other) {
    return may_hit_coordinators(workload, other) && other.at < fault.at + kRecovery &&
           fault.at < other.at + other.length + kRecovery;
  });
  const bool due =
      root_at_hand && life_->in_service() && active_.size() == 1 &&
      seconds(std::min(fault.length, workload.duration() - fault.at)) >= workload::kReportDeadlineSeconds;
  active.causes.push_back({"silent-host", station_.name(), from_s, 0, due});
  if (life_->readers() == nullptr) return;

  for (const char* kind : {"stall", "crash", "stuck-free"}) {
    active.causes.push_back({kind, std::string(classifier::kReplicaProcessorName), from_s});
  }
}

// The next life builds its table meanwhile, so that recovery times are the cluster's and not the generator's.
void ClusterFaultInjector::kill_host(const Fault& fault, Active& active) {
  const bool owes_fence = life_->board().owes_fence || fault.kind != FaultKind::kKillHost;
  const Time start = life_->board().start;
  life_->kill_all();
  life_.reset();
  ++deaths_;
  ++outages_;
  if (fault.kind == FaultKind::kRollbackHost) copies_.at(active.struck.fault).get();
  if (fault.kind != FaultKind::kKillHost) fs::remove_all(disk());
  if (fault.kind == FaultKind::kRollbackHost && fs::exists(older_disk(active.struck.fault)))
    fs::rename(older_disk(active.struck.fault), disk());

  life_ = std::make_unique<MemberProcesses>(station_);
  life_->board().start = start;
  life_->board().owes_fence = owes_fence && !station_.workload.machine.is_coordinator(station_.member);
  apply_cuts();
  active.heal = [this] {
    if (--outages_ == 0) life_->may_start();
  };
}

void ClusterFaultInjector::apply_cuts() { std::ranges::copy(cuts_, life_->board().cuts.begin()); }

// The side that is cut off drops everything to and from the other. etcd has links of its own, so on a
// coordinator it is paused.
void ClusterFaultInjector::partition(const std::vector<Hit>& hits, Active& active) {
  std::vector<std::uint8_t> across(cuts_.size(), 1);
  for (const Hit& hit : hits) across[hit.member] = 0;
  const bool cuts_etcd =
      std::ranges::count(std::span(across).first(station_.workload.machine.coordinators), 1) > 1;
  std::ranges::transform(cuts_, across, cuts_.begin(), std::plus{});
  apply_cuts();
  if (cuts_etcd) life_->pause_etcd(true);
  active.heal = [this, across, cuts_etcd] {
    std::ranges::transform(cuts_, across, cuts_.begin(), std::minus{});
    apply_cuts();
    if (cuts_etcd) life_->pause_etcd(false);
  };
}

void ClusterFaultInjector::hit_parts(const Fault& fault, const std::vector<PartId>& parts, Active& active) {
  const bool kills = fault.kind == FaultKind::kKillProcess;
  for (const PartId part : parts) {
    active.struck.victims.push_back(part_name(station_, part));
    kills ? life_->kill(part) : life_->pause(part);
  }
  active.heal = [this, parts, kills, deaths = deaths_] {
    if (deaths != deaths_) return;
    for (const PartId part : parts) kills ? life_->start(part) : life_->resume(part);
  };
}

// The readers name their own victims, in their result.
void ClusterFaultInjector::hit_readers(const Fault& fault) {
  if (!life_->in_service() || life_->paused()) return;
  Fault local = fault;
  if (local.target != FaultTarget::kIndex) {
    local.target = FaultTarget::kReader;
    local.index = 0;
  }
  life_->readers()->later([local](HostRun& run) { run.inject(local); });
}

}  // namespace gracetree::fleet
