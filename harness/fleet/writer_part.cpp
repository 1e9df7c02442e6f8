// A writer: submits replacements on an open-loop schedule, and times each until this host has freed it.
#include <deque>
#include <thread>

#include "classifier/popularity.hpp"
#include "harness/fleet/part.hpp"
#include "harness/fleet/updates.hpp"
#include "harness/runner/schedule.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using cluster::Outcome;
using cluster::Urgency;
using workload::Clock;
using workload::Schedule;
using workload::Time;

// Waking for each replacement would take most of a one-core host. The delay shows in writer_late_us.
constexpr auto kLeastSleep = 1ms;
constexpr int kTicksPerMeasure = 10;

class Writer {
 public:
  Writer(const Part& part, std::uint32_t index)
      : part_(part),
        index_(index),
        updates_(part.workload),
        random_(part.workload.seed ^ (std::uint64_t{index} << 32)),
        gateway_(part.fabric.gateway(part.config, part.member)) {
    clear_measured();
  }

  void run() {
    while (!part_.board->started() || !part_.board->ready) std::this_thread::sleep_for(5ms);
    start_ = part_.board->start;
    const Time born = Clock::now();
    // A restarted writer must not repeat a serial, and none makes a replacement every 16 ns.
    serial_ = std::uint64_t{index_} << kSerialCountBits | (1 + std::max(born - start_, {}).count() / 16);
    next_tick_ = start_ + (std::max(born - start_, {}) / kTickPeriod + 1) * kTickPeriod;

    Time begin = start_;
    for (std::uint32_t phase = 0; phase < part_.workload.phases.size(); ++phase) {
      const Time end = begin + part_.workload.phases[phase].duration;
      run_phase(phase, begin, end, born);
      begin = end;
    }
    while (!tick_if_due(true)) workload::sleep_until(next_tick_);
  }

 private:
  struct Request {
    std::uint64_t serial = 0;
    std::uint64_t position = 0;
    Time began;
    std::uint32_t phase = 0;
    std::uint32_t bytes = 0;
    bool calm = false;
  };

  void run_phase(std::uint32_t phase, Time begin, Time end, Time born) {
    const workload::Phase& load = part_.workload.phases[phase];
    const classifier::Popularity popularity(updates_.rules(), load.replace_skew, part_.workload.seed);
    const double writers = part_.workload.machine.writers;
    Schedule replacements(begin, end, load.replaces_per_second / writers, index_ / writers,
                          load.replace_batch);
    Schedule normal(begin, end, load.synchronize_per_second / writers, index_ / writers);
    Schedule expedited(begin, end, load.expedited_per_second / writers, index_ / writers);
    for (Schedule* schedule : {&replacements, &normal, &expedited}) schedule->skip_to(born);

    for (Time now = Clock::now();; now = Clock::now()) {
      // One that cannot keep up gives up the rest, which then count as not accepted.
      const Time horizon =
          std::min(now, replacements.next() == workload::kNever ? now : replacements.next() + kTickPeriod);
      for (; replacements.due(horizon); replacements.advance()) {
        replace(phase, popularity.draw(random_()), replacements.next());
      }
      for (; normal.due(now); normal.advance()) synchronize(phase, Urgency::kNormal);
      for (; expedited.due(now); expedited.advance()) synchronize(phase, Urgency::kExpedited);
      tick_if_due(false);
      if (now >= end && (replacements.next() == workload::kNever || now >= end + kRecovery)) return;
      const Time next = std::min({replacements.next(), normal.next(), expedited.next(), next_tick_, end});
      workload::sleep_until(std::max(next, now + kLeastSleep));
    }
  }

  void replace(std::uint32_t phase, std::uint32_t rule, Time due) {
    Request request{.serial = serial_++,
                    .began = Clock::now(),
                    .phase = phase,
                    .bytes = updates_.rule_bytes().at(random_()),
                    .calm = !is_disturbed(part_.workload, due - start_)};
    {
      const std::lock_guard lock(mutex_);
      measured_.result.phases[phase].writer_late.record((request.began - due).count());
      ++unanswered_;
    }
    const std::string update = updates_.encode(request.serial, rule, request.bytes);
    gateway_->submit({.update = update, .retired_bytes = request.bytes},
                     [this, request](cluster::Receipt receipt) { answered(request, receipt); });
  }

  void answered(Request request, cluster::Receipt receipt) {
    const std::lock_guard lock(mutex_);
    --unanswered_;
    workload::PhaseResult& phase = measured_.result.phases[request.phase];
    if (!receipt) {
      ++phase.refused;
      if (receipt.outcome != Outcome::kUnknown) tick_.refused.insert(request.serial);
      return;
    }
    ++phase.replaced;
    measured_.result.calm_accepted += request.calm ? 1 : 0;
    measured_.accept_times[request.phase].record((Clock::now() - request.began).count());
    tick_.accepted.insert(request.serial);
    request.position = static_cast<std::uint64_t>(receipt.position);
    retired_bytes_ += request.bytes;
    retired_.push_back(request);
  }

  void synchronize(std::uint32_t phase, Urgency urgency) {
    const bool expedited = urgency == Urgency::kExpedited;
    {
      const std::lock_guard lock(mutex_);
      measured_.result.phases[phase].expedited_requested += expedited ? 1 : 0;
      ++unanswered_;
    }
    gateway_->synchronize(urgency, [this, phase, expedited, began = Clock::now()](cluster::Receipt receipt) {
      const std::lock_guard lock(mutex_);
      --unanswered_;
      workload::PhaseResult& result = measured_.result.phases[phase];
      if (receipt) (expedited ? result.expedited : result.synchronize).record((Clock::now() - began).count());
      if (!receipt && expedited) ++result.expedited_refused;
    });
  }

  void count_frees() {
    for (; !retired_.empty(); retired_.pop_front()) {
      const Request& request = retired_.front();
      const std::optional<Time> freed = part_.board->frees.find(request.position, cursor_);
      if (!freed) return;
      measured_.result.phases[request.phase].retire_to_free.record((*freed - request.began).count());
      tick_.slowest_s = std::max(tick_.slowest_s, workload::seconds(*freed - request.began));
      ++tick_.freed;
      retired_bytes_ -= request.bytes;
    }
  }

  // Returns whether that was the last tick.
  bool tick_if_due(bool ending) {
    const Time now = Clock::now();
    if (now < next_tick_) return false;
    next_tick_ += ((now - next_tick_) / kTickPeriod + 1) * kTickPeriod;

    std::unique_lock lock(mutex_);
    count_frees();
    const bool waiting = unanswered_ != 0 || !retired_.empty();
    WriterTick tick = std::exchange(tick_, {});
    tick.writer = index_;
    tick.at_s = workload::seconds(now - start_);
    tick.retired_bytes = retired_bytes_;
    tick.waiting = std::exchange(was_waiting_, waiting) && waiting;
    tick.done = ending && !waiting;
    std::optional<Measured> measured;
    if (tick.done || ++ticks_ % kTicksPerMeasure == 0) {
      measured = std::move(measured_);
      clear_measured();
    }
    lock.unlock();
    if (measured) part_.tell(*measured);
    part_.tell(tick);
    return tick.done;
  }

  void clear_measured() {
    measured_ = {};
    measured_.result.phases.resize(part_.workload.phases.size());
    measured_.accept_times.resize(part_.workload.phases.size());
  }

  const Part& part_;
  const std::uint32_t index_;
  const Updates updates_;
  classifier::Random random_;
  Time start_;
  Time next_tick_;
  std::uint64_t ticks_ = 0;
  std::uint64_t serial_ = 0;
  std::uint64_t cursor_ = 0;
  bool was_waiting_ = false;

  std::mutex mutex_;  // the gateway's thread shares the fields below
  WriterTick tick_;
  Measured measured_;
  std::deque<Request> retired_;
  std::uint64_t retired_bytes_ = 0;
  std::uint64_t unanswered_ = 0;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace

void run_writer(const Part& part, std::uint32_t writer) {
  Writer state(part, writer);
  state.run();
  for (;;) workload::sleep_until(workload::kNever);
}

}  // namespace gracetree::fleet
