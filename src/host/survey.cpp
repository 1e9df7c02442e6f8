#include "host/survey.hpp"

#include <algorithm>
#include <tuple>

#include "host/os/thread_states.hpp"

namespace gracetree::host {
namespace {

// Appends the node, and the active ones below it, depth first.
NodeInfo describe(const Tree& tree, std::size_t level, std::uint32_t index, Ticket started,
                  std::vector<NodeInfo>& nodes) {
  const std::size_t position = nodes.size();
  NodeInfo info = nodes.emplace_back(
      NodeInfo{.height = static_cast<unsigned>(level + 1), .index = index, .passed = started});
  for (std::uint32_t i = 0; i < tree.fanout(); ++i) {
    const std::uint32_t child = index * tree.fanout() + i;
    const ChildWord word{tree.levels()[level][index].children[i].load()};
    if (!word.active()) continue;
    NodeInfo below{.children = 1, .passed = started};
    if (level > 0) {
      below = describe(tree, level - 1, child, started, nodes);
    } else if (may_be_reading(tree.record_of(ActorId{child}).section.load())) {
      below = {.children = 1, .occupied_seats = 1, .passed = word.passed().near(started)};
    }
    if (below.children == 0) {
      nodes.pop_back();
      continue;
    }
    ++info.children;
    info.occupied_seats += below.occupied_seats;
    info.passed = std::min(info.passed, below.passed);
  }
  return nodes[position] = info;
}

// Reads the state before the mode, since a busy processor that pauses at a safe point is in no section.
ProcessorInfo describe(const Tracker& tracker, ActorId id) {
  const Actor& actor = tracker.roster.actor(id);
  const PlaceRecord& record = tracker.tree.record_of(id);
  const bool in_section = may_be_reading(record.section.load());
  step("survey.section_read");
  const Identity who = actor.identity.load();
  return {.name = std::string(text_of(who.name)),
          .process = who.process,
          .thread = who.thread,
          .mode = actor.mode.load(),
          .in_section = in_section,
          .interrupt_depth = actor.manual_depth.load(kRelaxed),
          .admission = record.admission.load(),
          .id_space = who.id_space};
}

}  // namespace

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
      const std::uint64_t bytes =
          newest->queued_bytes - std::min(newest->queued_bytes, queue.freed_bytes.load());
      counters.retired_bytes += bytes;
      if (newest->target.parked()) counters.pinned_bytes += bytes;
    }
  }
  if (const PinHeader* const pins = tracker.pins.header())
    counters.retirements -= std::min(counters.retirements, pins->copies.load());
  counters.retired_limit = header.shape.retired_limit;
  counters.refused_retirements = header.refused_retirements.load(kRelaxed);
  counters.refused_expedited = header.refused_expedited.load(kRelaxed);
  counters.crashes = header.crashes.load(kRelaxed) + tracker.segment.tracking.header->crashes.count.load();
  counters.nesting_errors = header.nesting_errors.load(kRelaxed);
  counters.stalls = header.stalls.load(kRelaxed);
  counters.hurries = header.hurry_count.load(kRelaxed);
  counters.heap_bytes = tracker.heap.capacity();
  counters.heap_used_bytes = std::min(tracker.heap.frontier().bytes(), counters.heap_bytes);
  counters.housekeeper_cpu = Duration{header.housekeeper_cpu_ns.load(kRelaxed)};
  for (std::size_t i = 0; i < counters.latency_buckets.size(); ++i) {
    counters.latency_buckets[i] = header.latency_buckets[i].load(kRelaxed);
  }
  return counters;
}

Snapshot take_snapshot(const Tracker& tracker) {
  Snapshot snapshot{.counters = read_counters(tracker),
                    .fanout = tracker.tree.fanout(),
                    .max_processors = tracker.header.shape.processors};
  const Ticket started = snapshot.counters.started;
  const Ticket oldest =
      describe(tracker.tree, tracker.tree.levels().size() - 1, 0, started, snapshot.nodes).passed;

  std::vector<std::size_t> held;
  std::vector<ThreadName> threads;
  tracker.roster.for_each(Role::processor, [&](ActorId id) {
    if (!tracker.roster.alive(id)) return;
    ProcessorInfo& info = snapshot.processors.emplace_back(describe(tracker, id));
    const LateReader reader{id, ChildWord{tracker.tree.word_of(id).load()}, tracker.tree.record_of(id)};
    if (!info.in_section || !reader.word.behind(Mark{started})) return;
    info.holds_grace_period = oldest >= reader.word.passed().near(started);
    if (reader.record.late_key.load(kAcquire) != reader.key()) return;
    info.held_for = now() - reader.record.late_since.load(kRelaxed);
    held.push_back(snapshot.processors.size() - 1);
    threads.push_back({info.id_space, {info.process, info.thread}});
  });
  const std::uint64_t own_space = tracker.roster.id_space();
  const std::vector<ThreadView> views = look_up_threads(threads, own_space);
  for (std::size_t i = 0; i < held.size(); ++i) {
    ProcessorInfo& info = snapshot.processors[held[i]];
    info.state = views[i].state;
    if (const std::optional<ThreadId> id = views[i].id)
      std::tie(info.process, info.thread, info.id_space) = std::tuple{id->process, id->thread, own_space};
  }

  tracker.roster.for_each(Role::service, [&](ActorId id) {
    const Actor& actor = tracker.roster.actor(id);
    if (!tracker.roster.alive(id) || actor.housekeeper_cpu.load(kRelaxed) == 0ns) return;
    snapshot.processes.push_back({actor.identity.load().process, actor.housekeeper_cpu.load(kRelaxed),
                                  actor.pending_callbacks.load(kRelaxed)});
    snapshot.pending_callbacks += snapshot.processes.back().pending_callbacks;
  });
  tracker.pins.describe(snapshot, tracker.heap, tracker.options.stall_after);
  if (!snapshot.processes.empty())
    snapshot.housekeeping_overdue =
        std::max<Duration>(now() - tracker.header.next_roll_call.load(kRelaxed), 0ns);
  return snapshot;
}

std::vector<ProcessorInfo> list_readers(const Tracker& tracker) {
  std::vector<ProcessorInfo> readers;
  tracker.roster.for_each(Role::processor, [&](ActorId id) {
    PlaceRecord& record = tracker.tree.record_of(id);
    // An exempt processor is left alone: it would enter again after each swap, and use up its word's count.
    while (tracker.roster.alive(id) && record.admission.load() != Admission::exempt) {
      const std::uint64_t word = tracker.tree.word_of(id).load();
      // A signal handler could otherwise read in a guard that had yet to find the door closed.
      SectionState ready = SectionState::kReady;
      const bool closed = !tracker.door.open();
      if (closed) record.section.compare_exchange_strong(ready, SectionState::kOut);
      ProcessorInfo info = describe(tracker, id);
      if (info.in_section || info.mode == Mode::busy || may_be_reading(ready))
        return readers.push_back(std::move(info));
      // If the word has changed, a busy processor may have left a pause, taken a guard and gone idle.
      if (!closed || tracker.tree.word_of(id).load() == word) return;
    }
  });
  return readers;
}

}  // namespace gracetree::host
