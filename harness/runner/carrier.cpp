#include "harness/runner/carrier.hpp"

#include <sched.h>

namespace gracetree::workload {
namespace {

class Carrier {
 public:
  Carrier(const Board& board, std::deque<Reader>& readers)
      : board_(board), bell_(readers.front().slot().bell) {
    for (Reader& reader : readers) carried_.push_back({&reader, reader.slot().orders - 1});
  }

  void run() {
    for (rung_ = bell_; board_.control().stage != kExiting; rung_ = bell_) {
      const bool all_followed = follow_orders();
      if (!all_followed) {
        sweep();
      } else if (working_.empty()) {
        while (same_orders()) wait_on(bell_, rung_);
      } else if (working_.front()->load().reads_per_second) {
        work_paced();
      } else {
        while (same_orders()) sweep();
      }
    }
  }

 private:
  struct Carried {
    Reader* reader;
    std::uint32_t orders;
    Duty duty = Duty::kNone;
    bool working = false;
  };

  bool same_orders() const { return bell_.load(std::memory_order_relaxed) == rung_; }

  // False if some processor must first wait for room in the checker's stream.
  bool follow_orders() {
    bool all_followed = true;
    working_.clear();
    for (Carried& carried : carried_) {
      const std::uint32_t orders = carried.reader->slot().orders;
      if (orders != carried.orders && follow(carried)) {
        carried.orders = orders;
        if (!carried.working) carried.reader->slot().orders_done = orders;
      }
      all_followed = all_followed && orders == carried.orders;
      if (carried.working) working_.push_back(carried.reader);
    }
    return all_followed;
  }

  bool follow(Carried& carried) {
    Reader& reader = *carried.reader;
    ProcessorSlot& slot = reader.slot();
    const Duty duty = slot.duty;
    if (duty != carried.duty) {
      if (carried.duty == Duty::kStall) reader.close_section();
      carried.working = false;
      reader.set_busy(false);
      if (!reader.has_room()) return false;
      reader.set_online(duty != Duty::kOffline);
      if (carried.duty == Duty::kRest) {
        reader.open_section();
        reader.close_section();
      }
      if (duty == Duty::kStall) reader.open_section();
      slot.duty_began = duty == Duty::kNone ? Time{} : Clock::now();
      carried.duty = duty;
    }
    if (duty != Duty::kNone) return true;
    carried.working = slot.busy;
    reader.charge_slow_paths();
    if (!carried.working) {
      reader.set_busy(false);
      return true;
    }
    reader.enter_phase();
    if (paced_phase_ != slot.phase) pacer_.reset();
    return true;
  }

  void sweep() {
    constexpr std::uint32_t kSweepsPerCharge = 64;
    const bool unsynchronised = board_.control().unsynchronised.load(std::memory_order_relaxed) != 0;
    std::size_t opened = 0;
    for (Reader* reader : working_) {
      // Neighbours read the same lines at a safe point, so these two fetch for all, a lookup ahead.
      if (reader == working_.back() && !unsynchronised) {
        working_.front()->prepare_to_end();
        reader->prepare_to_end();
      }
      if (reader->has_room()) [[likely]] {
        reader->open_section(unsynchronised);
        ++opened;
      } else {
        reader->pass_safe_point();
      }
    }
    // A fence at one processor's safe point would otherwise wait for its thread-mates' loads and stores.
    ending_.clear();
    for (Reader* reader : working_) {
      if (TrackedThread* const tracked = reader->finish_reading()) ending_.push_back(tracked);
    }
    if (!ending_.empty()) ending_.front()->end_sections(ending_);
    if (opened == 0) sched_yield();
    if (working_.empty()) return;
    ++sweeps_;
    if (sweeps_ % kSweepsPerCharge == 0)
      working_[sweeps_ / kSweepsPerCharge % working_.size()]->charge_slow_paths();
    // A processor that has retired something must come round again soon, to collect it.
    if (working_.front()->has_chores()) working_.front()->do_chores();
  }

  // The debt outlasts orders that only swap processors.
  void work_paced() {
    Reader& first = *working_.front();
    if (!pacer_) pacer_.emplace(first, first.seed(1));
    paced_phase_ = first.slot().phase;
    while (same_orders()) {
      if (pacer_->owed() == 0) {
        for (Reader* reader : working_) reader->set_busy(false);
        while (same_orders() && Clock::now() < pacer_->next_wake())
          wait_on(bell_, rung_, pacer_->next_wake());
        if (!same_orders()) return;
        pacer_->wake_up();
      }
      for (; pacer_->owed() > 0 && same_orders(); pacer_->pay(1)) sweep();
      if (first.has_chores()) first.do_chores();
      pacer_->rest();
    }
  }

  const Board& board_;
  std::atomic<std::uint32_t>& bell_;
  std::uint32_t rung_ = 0;
  std::vector<Carried> carried_;
  std::vector<Reader*> working_;
  std::vector<TrackedThread*> ending_;
  std::uint64_t sweeps_ = 0;
  std::optional<Pacer> pacer_;
  std::uint32_t paced_phase_ = 0;
};

class SharedRegistration final : public InlinedThread<SharedRegistration> {
 public:
  struct Shared {
    std::unique_ptr<TrackedThread> tracked;
    std::uint32_t busy = 0;
    std::uint32_t in_section = 0;
  };

  explicit SharedRegistration(std::shared_ptr<Shared> shared) : shared_(std::move(shared)) {}

  void busy() override {
    if (shared_->busy++ == 0) shared_->tracked->busy();
  }
  void idle() override {
    if (--shared_->busy == 0) shared_->tracked->idle();
  }
  void begin_section() override {
    if (shared_->in_section++ == 0) shared_->tracked->begin_section();
  }
  void end_section() override {
    if (--shared_->in_section == 0) shared_->tracked->end_section();
  }
  void retire(const Retired& retired) override { shared_->tracked->retire(retired); }
  std::size_t collect() override { return shared_->tracked->collect(); }
  void drain() override { shared_->tracked->drain(); }
  Duration take_slow_path_time() override { return shared_->tracked->take_slow_path_time(); }

 private:
  std::shared_ptr<Shared> shared_;
};

}  // namespace

void drive_together(const Board& board, std::deque<Reader>& readers) { Carrier(board, readers).run(); }

std::vector<std::unique_ptr<TrackedThread>> share_registration(std::unique_ptr<TrackedThread> tracked,
                                                               std::size_t count) {
  const auto shared = std::make_shared<SharedRegistration::Shared>();
  shared->tracked = std::move(tracked);
  std::vector<std::unique_ptr<TrackedThread>> all(count);
  for (auto& one : all) one = std::make_unique<SharedRegistration>(shared);
  return all;
}

}  // namespace gracetree::workload
