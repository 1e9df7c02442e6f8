#include "harness/runner/writer_thread.hpp"

#include <deque>

#include "harness/runner/machine_limits.hpp"
#include "harness/runner/replacer.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

// A grace period usually ends within microseconds. One that has not is polled less often.
constexpr Duration kEagerPolling = 20us;
constexpr Duration kEagerPollPeriod = 2us;
constexpr Duration kPatientPollPeriod = 10us;
// A writer with a core of its own spins for the last stretch, since a wake takes about this long.
constexpr Duration kWakeMargin = 200us;
// A sleep costs tens of microseconds of CPU, which a writer among readers cannot afford as often.
constexpr Duration kShortestSleepReserved = 50us;
constexpr Duration kShortestSleepShared = 200us;
// Once a phase is over, what is later than this is given up and shows as a shortfall.
constexpr Duration kMostLateAfterPhase = 20ms;
constexpr Duration kLongestDrain = 10s;

void await_stage(const Board& board, Stage stage) {
  const std::atomic<std::uint32_t>& word = board.control().stage;
  for (std::uint32_t seen = word; seen < stage; seen = word) wait_on(word, seen);
}

bool abandoned(const Schedule& schedule, Time phase_end, Time now) {
  return schedule.next() == kNever || (now > phase_end && now - schedule.next() > kMostLateAfterPhase);
}

class WriterLoop {
 public:
  WriterLoop(const Worker& worker, TrackedThread& thread, std::uint32_t writer, const std::string& name)
      : worker_(worker),
        board_(worker.board()),
        writer_(writer),
        spins_(!worker.plan().writer_cores.get().empty()),
        replacer_(worker, thread, name, ~(worker.plan().seed * 1024 + writer)) {}

  // `joined`: a restarted writer does not make up for the time that it was dead.
  void run_phase(std::uint32_t phase, Time joined) {
    const double writers = worker_.plan().writers;
    const Time end = board_.phase_begin(phase + 1);
    Schedule replacements = board_.writer_replacements(phase, writer_);
    Schedule requests =
        board_.schedule(phase, worker_.plan().loads[phase].expedited_per_second / writers, writer_ / writers);
    replacements.skip_to(joined);
    requests.skip_to(joined);
    phase_ = phase;
    for (Time now = Clock::now(); !stopped(end, now); now = Clock::now()) {
      if (abandoned(replacements, end, now) && abandoned(requests, end, now)) return;
      if (replacements.due(now)) replace(replacements, now);
      if (requests.due(now)) expedite(requests, now);
      poll(now);
      wait(std::min(replacements.next(), requests.next()), now);
    }
  }

  void finish() {
    const Time deadline = Clock::now() + kLongestDrain;
    for (Time now = Clock::now(); waiting() && now < deadline; now = Clock::now()) {
      poll(now);
      if (waiting()) wait(deadline, now);
    }
  }

 private:
  struct Request {
    Ticket ticket;
    Time made;
    std::uint32_t phase;
  };

  // The launcher cuts a run short only when it has failed.
  bool stopped(Time end, Time now) const { return board_.control().stage > kRunning && now < end; }
  bool waiting() const { return frees_waiting_ > 0 || !requests_.empty(); }

  void expect_progress(Time now) {
    if (!waiting()) waiting_since_ = next_poll_ = now;
  }

  void replace(Schedule& schedule, Time now) {
    std::array<Time, Replacer::kMostPerSection> due;
    std::size_t count = 0;
    for (; count < due.size() && schedule.due(now); schedule.advance()) due[count++] = schedule.next();
    replacer_.wait_for_room();
    replacer_.replace(phase_, std::span(due).first(count), false);
    expect_progress(now);
    frees_waiting_ += count;
  }

  void expedite(Schedule& schedule, Time now) {
    constexpr int kMostAtOnce = 16;
    Tally& tally = board_.tally(worker_.process(), phase_);
    expect_progress(now);
    const Time made = Clock::now();
    for (int count = 0; count < kMostAtOnce && schedule.due(now); ++count, schedule.advance()) {
      ++tally.expedited_requested;
      if (Ticket ticket; worker_.domain().expedite(ticket) == Status::ok) {
        requests_.push_back({ticket, made, phase_});
      } else {
        ++tally.expedited_refused;
      }
    }
    tally.charge(Clock::now() - made);
  }

  void poll_requests() {
    const Time before = Clock::now();
    while (!requests_.empty() && worker_.domain().poll(requests_.front().ticket)) {
      const Ticket over = requests_.front().ticket;
      const Time now = Clock::now();
      for (; !requests_.empty() && over >= requests_.front().ticket; requests_.pop_front()) {
        const Request& request = requests_.front();
        board_.tally(worker_.process(), request.phase).expedited.record_shared((now - request.made).count());
      }
      waiting_since_ = now;
    }
    board_.tally(worker_.process(), phase_).charge(Clock::now() - before);
  }

  void poll(Time now) {
    if (!waiting() || now < next_poll_) return;
    if (frees_waiting_ > 0 && replacer_.has_room()) {
      const std::size_t before = std::exchange(frees_waiting_, replacer_.collect(phase_));
      if (frees_waiting_ < before) waiting_since_ = now;
    }
    if (!requests_.empty()) poll_requests();
    next_poll_ = now + (now - waiting_since_ < kEagerPolling ? kEagerPollPeriod : kPatientPollPeriod);
  }

  void wait(Time next, Time now) const {
    if (next <= now || next == kNever) return;
    if (!spins_) {
      const Time soonest =
          now + (worker_.plan().cores_reserved ? kShortestSleepReserved : kShortestSleepShared);
      wait_on(board_.control().stage, board_.control().stage, waiting() ? soonest : std::max(next, soonest));
    } else if (!waiting() && next - now > 2 * kWakeMargin) {
      wait_on(board_.control().stage, board_.control().stage, next - kWakeMargin);
    } else {
      spin_hint();
    }
  }

  const Worker& worker_;
  const Board& board_;
  std::uint32_t writer_;
  bool spins_;
  Replacer replacer_;
  std::uint32_t phase_ = 0;
  std::size_t frees_waiting_ = 0;
  std::deque<Request> requests_;
  Time waiting_since_{};
  Time next_poll_{};
};

}  // namespace

void run_writer(const Worker& worker, Tracker& tracker, std::uint32_t writer, std::latch& ready) {
  const Board& board = worker.board();
  const Plan& plan = worker.plan();
  const std::uint32_t process = plan.reader_processes + writer;
  worker.note_harness_thread();
  if (const auto cores = plan.writer_cores.get(); !cores.empty()) run_on(cores.subspan(writer, 1));
  use_exact_timers();
  const std::string name = plan.process_name(process);
  const auto thread = tracker.attach({name, plan.processors + writer, Tracker::Role::kWriter});
  WriterLoop loop(worker, *thread, writer, name);
  const Time joined = Clock::now();
  ready.count_down();

  await_stage(board, kRunning);
  for (std::uint32_t phase = 0; phase < plan.phases; ++phase) loop.run_phase(phase, joined);
  loop.finish();
  board.processes()[process].done_writing = true;
  await_stage(board, kExiting);
  thread->drain();
}

std::uint32_t waiters_per_writer(const Plan& plan) {
  constexpr double kSlowCallSeconds = 0.02;
  constexpr double kMost = 16;
  double fastest = 0;
  for (const Load& load : plan.loads) fastest = std::max(fastest, load.synchronize_per_second);
  return static_cast<std::uint32_t>(std::min(kMost, std::ceil(fastest / plan.writers * kSlowCallSeconds)));
}

void run_waiter(const Worker& worker, Tracker& tracker, std::uint32_t writer, std::uint32_t waiter,
                std::latch& ready) {
  const Board& board = worker.board();
  const Plan& plan = worker.plan();
  const double waiters = waiters_per_writer(plan) * plan.writers;
  worker.note_harness_thread();
  const Time joined = Clock::now();
  ready.count_down();

  await_stage(board, kRunning);
  for (std::uint32_t phase = 0; phase < plan.phases; ++phase) {
    Tally& tally = board.tally(worker.process(), phase);
    const Time end = board.phase_begin(phase + 1);
    Schedule schedule = board.schedule(phase, plan.loads[phase].synchronize_per_second / waiters,
                                       (waiter * plan.writers + writer) / waiters);
    schedule.skip_to(joined);
    while (!abandoned(schedule, end, Clock::now()) && board.control().stage == kRunning) {
      if (!schedule.due(Clock::now())) {
        wait_on(board.control().stage, kRunning, schedule.next());
        continue;
      }
      const Duration cpu_before = thread_cpu_time();
      const Time called = Clock::now();
      tracker.synchronize();
      const Duration waited = Clock::now() - called;
      tally.tracker_ns += std::min(waited, thread_cpu_time() - cpu_before).count();
      tally.synchronize.record_shared(waited.count());
      schedule.advance();
    }
  }
}

}  // namespace gracetree::workload
