// A writer: submits replacements on an open-loop schedule, and times each until this host has freed it.
#include <cmath>
#include <thread>

#include "harness/fleet/part.hpp"
#include "harness/fleet/submitter.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using cluster::Urgency;
using workload::Clock;
using workload::Schedule;
using workload::Time;

// Waking for each replacement would take most of a fleet's one-core host. The delay shows in writer_late_us.
constexpr workload::Duration kLeastSleepInFleet = 1ms;
constexpr double kMostTimedEachSecond = 10'000;

class Writer {
 public:
  Writer(const Part& part, std::uint32_t index)
      : part_(part),
        index_(index),
        submitter_(part.workload, index, part.fabric.gateway(part.config, part.member),
                   [this](const Answer& answer) { answered(answer); }) {}

  void run() {
    while (!part_.board->started()) std::this_thread::sleep_for(5ms);
    Accounts& accounts = accounts_.emplace(part_.workload, *part_.board, index_,
                                           [this](const Evidence& evidence) { part_.tell(evidence); });
    const Time born = Clock::now();
    Time begin = part_.board->start;
    for (std::uint32_t phase = 0; phase < part_.workload.phases.size(); ++phase) {
      const Time end = begin + part_.workload.phases[phase].duration;
      run_phase(accounts, phase, begin, end, born);
      begin = end;
    }
    while (!accounts.tick(true)) workload::sleep_until(accounts.next_tick());
  }

 private:
  void run_phase(Accounts& accounts, std::uint32_t phase, Time begin, Time end, Time born) {
    const workload::Phase& load = part_.workload.phases[phase];
    const double writers = part_.workload.machine.writers;
    Schedule replacements(begin, end, load.replaces_per_second * (1 - load.reader_replace_fraction) / writers,
                          index_ / writers, load.replace_batch);
    Schedule normal(begin, end, load.synchronize_per_second / writers, index_ / writers);
    Schedule expedited(begin, end, load.expedited_per_second / writers, index_ / writers);
    // A restarted writer so repeats no serial.
    for (Schedule* schedule : {&replacements, &normal, &expedited}) schedule->skip_to(born);

    for (Time now = Clock::now();; now = Clock::now()) {
      // One that cannot keep up gives up the rest, which then count as not accepted.
      const Time horizon =
          std::min(now, replacements.next() == workload::kNever ? now : replacements.next() + kTickPeriod);
      for (; replacements.due(horizon); replacements.advance()) {
        accounts.expect_answer();
        submitter_.submit(phase, replacements.index(), replacements.next());
      }
      for (; normal.due(now); normal.advance()) synchronize(accounts, phase, Urgency::kNormal);
      for (; expedited.due(now); expedited.advance()) synchronize(accounts, phase, Urgency::kExpedited);
      accounts.tick(false);
      if (now >= end && (replacements.next() == workload::kNever || load.overload || now >= end + kRecovery))
        return;
      const Time next =
          std::min({replacements.next(), normal.next(), expedited.next(), accounts.next_tick(), end});
      workload::sleep_until(
          std::max(next, now + (part_.workload.machine.hosts > 1 ? kLeastSleepInFleet : 0ns)));
    }
  }

  void answered(const Answer& answer) {
    accounts_->replaced(answer);
    const double rate = part_.workload.phases[answer.phase].replaces_per_second;
    const auto stride = static_cast<std::uint64_t>(std::ceil(rate / kMostTimedEachSecond));
    if (answer.outcome != cluster::Outcome::kOk || classifier::mix(answer.serial) % stride != 0) return;
    submitter_.gateway().when_in_force(
        cluster::Position{answer.position},
        [this, position = answer.position, phase = answer.phase, due = answer.due](cluster::Receipt receipt) {
          if (!receipt) return;
          part_.board->in_force = position;
          accounts_->came_into_force(phase, due);
        });
    if (part_.config.reclaim != cluster::Reclaim::kHost) return;
    submitter_.gateway().when_healthy(
        cluster::Position{answer.position},
        [this, phase = answer.phase, due = answer.due](cluster::Receipt receipt) {
          if (receipt) accounts_->reached_healthy_hosts(phase, due);
        });
  }

  void synchronize(Accounts& accounts, std::uint32_t phase, Urgency urgency) {
    accounts.expect_answer();
    submitter_.gateway().synchronize(
        urgency, [&accounts, phase, urgency, began = Clock::now()](cluster::Receipt receipt) {
          accounts.synchronized(phase, urgency == Urgency::kExpedited, began, static_cast<bool>(receipt));
        });
  }

  const Part& part_;
  const std::uint32_t index_;
  std::optional<Accounts> accounts_;
  Submitter submitter_;
};

}  // namespace

void run_writer(const Part& part, std::uint32_t writer) {
  while (!part.board->ready) std::this_thread::sleep_for(5ms);
  Writer state(part, writer);
  state.run();
  for (;;) workload::sleep_until(workload::kNever);
}

}  // namespace gracetree::fleet
