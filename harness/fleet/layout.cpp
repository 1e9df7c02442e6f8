#include "harness/fleet/layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "harness/fleet/applied_serials.hpp"
#include "harness/fleet/serials.hpp"

namespace gracetree::fleet {
namespace {

using workload::Fault;
using workload::FaultTarget;
using workload::Machine;
using workload::share_begin;
using workload::share_of;

// Not std::shuffle, whose draws differ between standard libraries.
void draw_some(std::vector<std::uint32_t>& pool, std::size_t count, std::mt19937_64& random) {
  count = std::min(count, pool.size());
  for (std::size_t i = 0; i < count; ++i) std::swap(pool[i], pool[i + random() % (pool.size() - i)]);
  pool.resize(count);
}

// The member of each thing that a fault chooses among. Things of one member are adjacent.
std::vector<MemberIndex> candidates(const workload::Workload& workload, const Fault& fault) {
  const Machine& machine = workload.machine;
  std::vector<MemberIndex> members;
  const bool whole_member = hits_hosts(fault.kind) || fault.target == FaultTarget::kTracker;
  if (fault.target == FaultTarget::kWriter) {
    members = members_of_writers(workload);
    if (whole_member) members.erase(std::unique(members.begin(), members.end()), members.end());
    return members;
  }
  for (std::uint32_t host = 0; host < machine.hosts; ++host) {
    const std::uint64_t each = hits_processors(fault.kind) ? share_of(machine.processors, machine.hosts, host)
                               : whole_member              ? 1
                                                           : machine.processes;
    members.insert(members.end(), each, workload.machine.member_of_host(host));
  }
  // Coordinators come after the hosts, and are drawn only when the hosts do not suffice.
  if (whole_member && fault.index + fault.count > machine.hosts) {
    for (MemberIndex coordinator = 0; coordinator < workload.machine.coordinators; ++coordinator)
      members.push_back(coordinator);
  }
  return members;
}

}  // namespace

std::vector<MemberIndex> members_of_writers(const workload::Workload& workload) {
  const Machine& machine = workload.machine;
  std::vector<std::uint32_t> hosts(machine.hosts);
  std::iota(hosts.begin(), hosts.end(), 0);
  std::mt19937_64 random(~workload.seed);
  draw_some(hosts, machine.writers, random);
  std::sort(hosts.begin(), hosts.end());
  std::vector<MemberIndex> members(machine.writers);
  for (std::size_t writer = 0; writer < members.size(); ++writer) {
    members[writer] = workload.machine.member_of_host(hosts[writer * hosts.size() / members.size()]);
  }
  return members;
}

std::vector<std::uint32_t> writers_on(const workload::Workload& workload, MemberIndex member) {
  const std::vector<MemberIndex> members = members_of_writers(workload);
  std::vector<std::uint32_t> writers;
  for (std::uint32_t writer = 0; writer < members.size(); ++writer) {
    if (members[writer] == member) writers.push_back(writer);
  }
  return writers;
}

workload::Workload host_share(const workload::Workload& workload, std::uint32_t host) {
  const Machine& machine = workload.machine;
  workload::Workload share = workload;
  share.faults.clear();
  share.machine.hosts = 1;
  share.machine.writers = 0;
  share.machine.processors = static_cast<std::uint32_t>(share_of(machine.processors, machine.hosts, host));
  const std::uint64_t first = share_begin(machine.processors, machine.hosts, host);
  const std::uint64_t end = first + share.machine.processors;

  for (workload::Phase& phase : share.phases) {
    const std::uint64_t busy = phase.busy;
    const auto busy_below = [&](std::uint64_t processor) {
      return phase.idle_layout == workload::IdleLayout::kPacked
                 ? std::min(processor, busy)
                 : share_begin(busy, machine.processors, processor);
    };
    phase.busy = static_cast<std::uint32_t>(busy_below(end) - busy_below(first));
    const double of_busy = busy == 0 ? 0 : static_cast<double>(phase.busy) / static_cast<double>(busy);
    const double of_all = static_cast<double>(share.machine.processors) / machine.processors;
    if (phase.reads_per_second && phase.busy != 0) *phase.reads_per_second *= of_busy;
    phase.long_sections_per_second *= of_busy;
    phase.idle_churn *= of_all;
    phase.interrupts_per_second *= of_all;
    phase.replaces_per_second *= phase.reader_replace_fraction * of_busy;
    phase.reader_replace_fraction = 1;
    phase.synchronize_per_second = 0;
    phase.expedited_per_second = 0;
  }
  return share;
}

std::vector<Hit> draw_hits(const workload::Workload& workload, std::size_t index, MemberIndex root) {
  const Fault& fault = workload.faults.at(index);
  std::vector<Hit> hits;
  if (fault.target == FaultTarget::kRoot) {
    for (MemberIndex next = 0; next < std::min(fault.count, workload.machine.coordinators); ++next) {
      hits.push_back({(root + next) % workload.machine.coordinators, fault});
      hits.back().fault.count = 1;
    }
    return hits;
  }

  const std::vector<MemberIndex> members = candidates(workload, fault);
  std::vector<std::uint32_t> drawn(members.size());
  std::iota(drawn.begin(), drawn.end(), 0);
  if (fault.target == FaultTarget::kIndex) {
    std::erase_if(drawn, [&](std::uint32_t n) { return n < fault.index || n - fault.index >= fault.count; });
  } else {
    std::mt19937_64 random(workload.seed * 1'000'003 + index);
    draw_some(drawn, fault.count, random);
    std::sort(drawn.begin(), drawn.end());
  }

  for (const std::uint32_t candidate : drawn) {
    const MemberIndex member = members[candidate];
    if (hits.empty() || hits.back().member != member) {
      const auto first_on_host = std::find(members.begin(), members.end(), member);
      hits.push_back({member, fault});
      hits.back().fault.count = 0;
      hits.back().fault.index = candidate - static_cast<std::uint32_t>(first_on_host - members.begin());
    }
    ++hits.back().fault.count;
  }
  return hits;
}

std::size_t phase_at(const workload::Workload& workload, workload::Duration time) {
  std::size_t phase = 0;
  for (; phase + 1 < workload.phases.size() && time >= workload.phases[phase].duration; ++phase) {
    time -= workload.phases[phase].duration;
  }
  return phase;
}

bool is_disturbed(const workload::Workload& workload, workload::Duration time) {
  return std::ranges::any_of(workload.faults, [time](const Fault& fault) {
    return fault.at <= time && time < fault.at + fault.length + kRecovery;
  });
}

void check_runnable(const workload::Workload& workload) {
  if (workload.machine.hosts > kMaxMembers - workload.machine.coordinators) {
    throw workload::BadWorkload(
        fmt::format("machine.hosts: at most {}", kMaxMembers - workload.machine.coordinators));
  }
  if (workload.machine.writers > kMaxWriters) {
    throw workload::BadWorkload(fmt::format("machine.writers: at most {} with several hosts", kMaxWriters));
  }
  const Serials serials(workload);
  if (!serials.fit()) {
    throw workload::BadWorkload(
        "phase.replaces_per_second: the run has more replacements than a rule has versions");
  }
}

}  // namespace gracetree::fleet
