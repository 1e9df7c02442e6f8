#include "host/recovery/stall_detector.hpp"

#include <unistd.h>

#include "host/os/exit_gate.hpp"
#include "host/os/thread_states.hpp"
#include "host/os/try_allocating.hpp"
#include "host/recovery/service.hpp"

namespace gracetree::host {
namespace {

// A stall is named at most one period after it has lasted for `stall_after`. A listener may have to pass the
// report on, so it gets more of the 2 s. Both shrink with a `stall_after` of less than a second.
constexpr Duration kPatrolEvery = 550ms;
constexpr Duration kPatrolForListenerEvery = 350ms;

// A search of many late readers is made in parts, and gives up the core between them.
constexpr unsigned kLateAtATime = 512;
constexpr Duration kBetweenParts = 500us;

Report report_on(ReportKind kind, const Identity& who) {
  return {.kind = kind, .name = std::string(text_of(who.name)), .process = who.process, .thread = who.thread};
}

// Here its ids would name some other process, which an operator might then kill.
void mark_as_foreign(Report& report, std::uint64_t id_space) {
  report.evidence += "; its ids are process " + std::to_string(report.process) + " and thread " +
                     std::to_string(report.thread) + " in another pid namespace, pid:[" +
                     std::to_string(id_space) + "]";
  report.process = report.thread = 0;
}

const char* evidence_of(Cause cause) {
  switch (cause) {
    case Cause::crash:
      return "its thread ended without leaving the domain";
    case Cause::unmatched_exit:
      return "an interrupt exit had no entry and was ignored; any read before it was unprotected";
    case Cause::lost_exit:
      return "an interrupt entry had no exit; the processor has repaired its count";
  }
  return "";
}

}  // namespace

std::optional<Duration> StallDetector::Lasting::seen(const void* where, std::uint64_t key, Instant time,
                                                     Duration head_start, Duration limit) {
  const auto [place, fresh] = sightings_.try_emplace(where);
  Sighting& sighting = place->second;
  if (fresh || sighting.key != key) {
    sighting = {key, time - head_start, time, false};
    return std::nullopt;
  }
  sighting.last = time;
  if (time - sighting.since < limit || sighting.reported) return std::nullopt;
  return time - sighting.since;
}

void StallDetector::Lasting::forget_unseen(Instant time) {
  std::erase_if(sightings_, [&](const auto& entry) { return entry.second.last != time; });
}

Instant StallDetector::Lasting::next_due(Duration limit, Instant latest) const {
  for (const auto& [where, sighting] : sightings_) {
    if (!sighting.reported && latest - sighting.since > limit) latest = sighting.since + limit;
  }
  return latest;
}

StallDetector::StallDetector(Tracker& tracker)
    : tracker_(tracker),
      probe_(tracker.tree.completed()),
      crashes_(tracker.roster.events().crash_reader()),
      miscounts_(tracker.roster.events().miscount_reader()) {}

StallDetector::~StallDetector() { stop(); }

void StallDetector::stop() {
  stopping_ = true;
  futex_signal(wakeups_, kEveryone);
  if (thread_.joinable()) thread_.join();
  stopping_ = false;
}

void StallDetector::start() {
  const std::lock_guard lock(mutex_);
  if (thread_.joinable()) return;
  thread_ = start_service("gracetree-warn", tracker_.segment.service_cores(), [this] {
    CpuMeter meter(tracker_.header);
    const Duration limit = tracker_.options.stall_after;
    const std::int64_t thousandths = std::clamp<Duration>(limit, 3ms, 1s) / 1ms;
    tracker_.shelter.enter();
    for (std::uint32_t seen = wakeups_; !stopping_; seen = wakeups_) {
      tracker_.shelter.move();
      patrol();
      meter.update();
      const Duration period = (has_listener() ? kPatrolForListenerEvery : kPatrolEvery) * thousandths / 1000;
      const Instant time = now();
      futex_wait(wakeups_, seen, std::max(lasting_.next_due(limit, time + period) - time, period / 8));
    }
    tracker_.shelter.leave();
    try_allocating([this] { find_events(); });  // a short program's last miscount is named too
    try_allocating([this] { deliver(); });
  });
}

std::uint64_t StallDetector::subscribe(Callback callback) {
  const std::lock_guard lock(mutex_);
  watch_exit();
  start();
  callbacks_.emplace(++subscriptions_, std::make_shared<const Callback>(std::move(callback)));
  return subscriptions_;
}

void StallDetector::unsubscribe(std::uint64_t subscription) {
  const std::lock_guard lock(mutex_);
  callbacks_.erase(subscription);
}

void StallDetector::watch(Watch watch) {
  const std::lock_guard lock(mutex_);
  watches_.push_back(std::move(watch));
}

bool StallDetector::has_listener() {
  const std::lock_guard lock(mutex_);
  return tracker_.options.on_report || !callbacks_.empty();
}

void StallDetector::patrol() {
  tracker_.segment.end_if_overwritten();
  tracker_.segment.show_in_core_dump();
  const Instant time = now();
  find_stalls(time);
  try_allocating([&] { find_events(); });
  try_allocating([&] { find_stuck_frees(time); });
  try_allocating([&] { find_unhandled_kinds(time); });
  {
    const std::lock_guard lock(mutex_);
    for (const Watch& watch : watches_) {
      try_allocating([&] {
        while (std::optional<Report> report = watch(time)) findings_.push_back({std::move(*report)});
      });
    }
  }
  lasting_.forget_unseen(time);
  probe_ = tracker_.grace.ticket();
  tracker_.tree.start(probe_);
  probe_time_ = now();
  try_allocating([this] { deliver(); });
}

void StallDetector::find_stalls(Instant time) {
  const Duration head_start = std::min(time - probe_time_, kPatrolEvery);
  tracker_.tree.pass_down(probe_);
  Descent descent{.ticket = probe_};
  const auto on_late = [&](const LateReader& late) {
    tracker_.grace.hurry(late, time);
    try_allocating([&] { look_at(late, time, head_start); });
  };
  descent.on_late = std::cref(on_late);  // which allocates nothing
  do {
    if (descent.from != 0) sleep_for(kBetweenParts);
    touch(this, Access::rest);
    descent.budget = kLateAtATime;
    descent.run(tracker_.tree);
  } while (descent.from != 0);
}

void StallDetector::look_at(const LateReader& late, Instant time, Duration head_start) {
  const auto age = lasting_.seen(&late.record, late.key(), time, head_start, tracker_.options.stall_after);
  const ActorId id = late.id;
  if (!age) return;
  if (!tracker_.roster.alive(id)) return lasting_.settle(&late.record);
  const Actor& actor = tracker_.roster.actor(id);
  const Identity who = actor.identity.load();
  Report report = report_on(ReportKind::stall, who);
  report.age = *age;
  report.depth = actor.manual_depth.load(kRelaxed);
  report.evidence =
      "it has not passed grace period " + std::to_string(late.word.passed().near(probe_).next().number());
  // From outside, a lost exit looks like a handler that is still running.
  if (report.depth > 0 && actor.mode.load(kRelaxed) != Mode::busy) {
    report.kind = ReportKind::nesting;
    report.evidence = "it is idle, but an interrupt entry has had no exit; " + report.evidence;
  }
  if (late.record.counted_key.exchange(late.key()) != late.key()) {
    (report.kind == ReportKind::stall ? tracker_.header.stalls : tracker_.header.nesting_errors)
        .fetch_add(1, kRelaxed);
  }
  findings_.push_back({std::move(report), &late.record.logged_key, late.key(), who.id_space});
  lasting_.settle(&late.record);
}

void StallDetector::find_events() {
  for (EventLog::Reader* reader : {&crashes_, &miscounts_}) {
    const ReportKind kind = reader == &crashes_ ? ReportKind::crash : ReportKind::nesting;
    const std::uint64_t overwritten = reader->read([&](const Event& event, Word& logged, std::uint64_t key) {
      Report report = report_on(kind, event.who);
      report.state = kind == ReportKind::crash ? ThreadState::gone : ThreadState::unknown;
      report.depth = event.depth;
      report.evidence = evidence_of(event.cause);
      findings_.push_back({std::move(report), &logged, key, event.who.id_space});
    });
    if (overwritten == 0) continue;
    findings_.push_back(
        {{.kind = kind, .evidence = std::to_string(overwritten) + " more came too fast to be named"}});
  }
}

void StallDetector::find_stuck_frees(Instant time) {
  for_each_in_bitmap(tracker_.segment.freers, [&](std::size_t index) {
    const auto id = static_cast<ActorId>(index);
    Actor& actor = tracker_.roster.actor(id);
    const std::uint64_t freeing = actor.freeing.load();
    if (freeing % 2 == 0) return;
    const Kind kind = actor.in_hand.load().free_kind();
    if (kind == Kind::heap) return;  // that free has taken effect, and holds nothing up
    const auto age = lasting_.seen(&actor, freeing, time, 0ns, tracker_.options.stall_after);
    if (!age) return;
    if (!tracker_.roster.alive(id)) return lasting_.settle(&actor);
    const Identity who = actor.identity.load();
    Report report = report_on(ReportKind::stuck_free, who);
    report.name = tracker_.directory.kind_name(kind);
    report.age = *age;
    report.evidence = "a handler of this kind has not returned";
    findings_.push_back({std::move(report), &actor.logged_freeing, freeing, who.id_space});
    lasting_.settle(&actor);
  });
}

void StallDetector::find_unhandled_kinds(Instant time) {
  std::map<std::size_t, FreeId> waiting;
  tracker_.queues.for_each_pending([&](const Queue& queue) {
    const std::optional<Entry> front = tracker_.queues.open_front(queue);
    if (front && front->free_kind() != Kind::heap && tracker_.tree.completed() >= front->ticket) {
      waiting.emplace(static_cast<std::size_t>(front->free_kind()), front->id);
    }
  });
  for (const auto& entry : waiting) {
    const std::size_t kind = entry.first;
    bool handled = false;
    tracker_.roster.for_each(Role::service, [&](ActorId id) {
      handled = handled || (tracker_.roster.alive(id) &&
                            (tracker_.roster.actor(id).kinds[kind / 64].load(kRelaxed) & bit(kind)) != 0);
    });
    if (handled) continue;
    Word& logged = tracker_.header.unhandled_logged[kind];
    const auto age = lasting_.seen(&logged, 0, time, 0ns, tracker_.options.stall_after);
    if (!age) continue;
    findings_.push_back({{.kind = ReportKind::unhandled_kind,
                          .name = tracker_.directory.kind_name(static_cast<Kind>(kind)),
                          .age = *age,
                          .evidence = "frees of this kind are due, and wait for a process to register it"},
                         &logged,
                         static_cast<std::uint64_t>(entry.second)});
    lasting_.settle(&logged);
  }
}

// Gives each report its thread's state, and the ids that the thread has in this process's pid namespace.
void StallDetector::describe_threads() {
  std::vector<Finding*> unknown;
  std::vector<ThreadName> threads;
  const std::uint64_t own_space = tracker_.roster.id_space();
  for (Finding& finding : findings_) {
    Report& report = finding.report;
    if (report.thread == 0) continue;
    const ThreadName name{finding.id_space.value_or(own_space), {report.process, report.thread}};
    if (report.state == ThreadState::unknown) {
      unknown.push_back(&finding);
      threads.push_back(name);
    } else if (name.id_space != own_space) {
      mark_as_foreign(report, name.id_space);
    }
  }
  const std::vector<ThreadView> views = look_up_threads(threads, own_space);
  for (std::size_t i = 0; i < views.size(); ++i) {
    Report& report = unknown[i]->report;
    report.state = views[i].state;
    if (const std::optional<ThreadId> id = views[i].id) {
      report.process = id->process;
      report.thread = id->thread;
      unknown[i]->id_space.reset();
    } else {
      mark_as_foreign(report, threads[i].id_space);
    }
    // A thread that was stopped inside a handler has miscounted nothing.
    if (report.kind == ReportKind::nesting && report.age > 0ns && report.state == ThreadState::stopped)
      report.kind = ReportKind::stall;
  }
}

void StallDetector::deliver() {
  // Every handle finds the same things, and a look at a thread is costly.
  if (!has_listener()) {
    std::erase_if(findings_, [this](const Finding& finding) {
      return !tracker_.options.log_reports || (finding.logged != nullptr && *finding.logged == finding.key);
    });
  }
  describe_threads();
  // During exit(), the log takes the place of the program's callbacks.
  const ExitPass pass;
  const bool withheld = !findings_.empty() && has_listener() && !pass.admits([] { return false; });
  if (tracker_.options.log_reports || withheld) {
    for (const Finding& finding : findings_) log_.add(to_string(finding.report), finding.logged, finding.key);
    log_.flush();
  }
  if (withheld) findings_.clear();
  const std::lock_guard lock(mutex_);
  for (const Finding& finding : std::exchange(findings_, {})) tell_listeners(finding.report);
  if (!tracker_.options.log_reports && !has_listener()) return;
  crashes_.delivered();
  miscounts_.delivered();
}

// A callback may subscribe and unsubscribe. One that runs out of memory keeps the report from no other.
void StallDetector::tell_listeners(const Report& report) {
  const auto tell = [&](const Callback& callback) {
    try_allocating([&] { callback(report); });
    tracker_.segment.end_forked_child();
  };
  if (tracker_.options.on_report) tell(tracker_.options.on_report);
  const std::uint64_t newest = subscriptions_;
  for (auto next = callbacks_.begin(); next != callbacks_.end() && next->first <= newest;) {
    const auto [subscription, callback] = *next;
    tell(*callback);
    next = callbacks_.upper_bound(subscription);
  }
}

}  // namespace gracetree::host
