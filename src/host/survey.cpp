#include "host/survey.hpp"

#include <unordered_map>

namespace gracetree::host {

Counters read_counters(const Tracker& tracker) {
  const Header& header = tracker.header;
  Counters counters;
  counters.completed = tracker.tree.completed();
  counters.started = tracker.tree.started();
  for (const Queue& queue : tracker.queues.in_use()) {
    const std::uint64_t head = queue.head.load();
    const std::uint64_t tail = queue.tail.load();
    counters.retirements += tail;
    counters.pending_frees += tail - head;
    // From the entries, since promised bytes include a retirement that may yet be refused.
    if (const std::optional<Entry> newest = Queues::peek(queue, tail - 1)) {
      counters.retired_bytes +=
          newest->queued_bytes - std::min(newest->queued_bytes, queue.freed_bytes.load());
    }
  }
  counters.retired_limit = header.shape.retired_limit;
  counters.refused_retirements = header.refused_retirements.load(kRelaxed);
  counters.refused_expedited = header.refused_expedited.load(kRelaxed);
  counters.crashes = header.crashes.load(kRelaxed) + tracker.segment.tracking.header->crashes.count.load();
  counters.nesting_errors = header.nesting_errors.load(kRelaxed);
  counters.stalls = header.stalls.load(kRelaxed);
  counters.hurries = header.hurry_count.load(kRelaxed);
  counters.heap_bytes = tracker.segment.heap.size();
  counters.heap_used_bytes = tracker.heap.frontier().bytes();
  counters.housekeeper_cpu = Duration{header.housekeeper_cpu_ns.load(kRelaxed)};
  for (std::size_t i = 0; i < counters.latency_buckets.size(); ++i) {
    counters.latency_buckets[i] = header.latency_buckets[i].load(kRelaxed);
  }
  return counters;
}

Snapshot take_snapshot(const Tracker& tracker) {
  Snapshot snapshot{.counters = read_counters(tracker),
                    .fanout = tracker.header.shape.fanout,
                    .max_processors = tracker.header.shape.processors};
  const Ticket started = snapshot.counters.started;
  const Ticket oldest = tracker.tree.describe(tracker.tree.root(), snapshot.nodes).passed;
  std::unordered_map<ActorId, Sitting> sittings;
  constexpr std::uint64_t kFarAhead = std::uint64_t{1} << 40;
  tracker.tree.for_each_behind(Ticket{started.number() + kFarAhead}, [&](const Sitting& sitting) {
    sittings.emplace(sitting.word.occupant(), sitting);
  });

  std::vector<std::size_t> held;
  std::vector<ThreadId> threads;
  tracker.roster.for_each(Role::processor, [&](ActorId id) {
    if (!tracker.roster.alive(id)) return;
    const Actor& actor = tracker.roster.actor(id);
    const Identity who = actor.identity.load();
    ProcessorInfo& info =
        snapshot.processors.emplace_back(ProcessorInfo{.name = std::string(text_of(who.name)),
                                                       .process = who.process,
                                                       .thread = who.thread,
                                                       .mode = actor.mode.load(kRelaxed),
                                                       .interrupt_depth = actor.manual_depth.load(kRelaxed)});
    info.id_space = who.id_space;
    info.admission = tracker.segment.tracking.places[index_of(id)].admission.load(kRelaxed);
    const auto found = sittings.find(id);
    if (found == sittings.end()) return;
    const Sitting& sitting = found->second;
    info.in_section = true;
    info.holds_grace_period = sitting.passed < started && oldest >= sitting.passed;
    if (sitting.seat.late_key.load(kAcquire) != sitting.key()) return;
    info.held_for = now() - sitting.seat.late_since.load(kRelaxed);
    held.push_back(snapshot.processors.size() - 1);
    threads.push_back({who.process, who.thread});
  });
  const std::vector<ThreadState> states = thread_states(threads);
  for (std::size_t i = 0; i < held.size(); ++i) snapshot.processors[held[i]].state = states[i];

  tracker.roster.for_each(Role::service, [&](ActorId id) {
    const Actor& actor = tracker.roster.actor(id);
    if (!tracker.roster.alive(id) || actor.housekeeper_cpu.load(kRelaxed) == 0ns) return;
    snapshot.processes.push_back({actor.identity.load().process, actor.housekeeper_cpu.load(kRelaxed)});
  });
  return snapshot;
}

std::vector<ProcessorInfo> list_readers(const Tracker& tracker) {
  std::vector<ProcessorInfo> readers = take_snapshot(tracker).processors;
  std::erase_if(readers, [](const ProcessorInfo& info) {
    return info.admission == Admission::exempt || (!info.in_section && info.mode != Mode::busy);
  });
  return readers;
}

}  // namespace gracetree::host
