#include "harness/runner/lone_reader.hpp"

#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

class LoneReader {
 public:
  LoneReader(const Board& board, Reader& reader) : board_(board), reader_(reader), slot_(reader.slot()) {}

  void run() {
    for (orders_ = slot_.orders; board_.control().stage != kExiting; orders_ = slot_.orders) {
      if (const Duty duty = slot_.duty; duty != Duty::kNone) {
        do_duty(duty);
      } else if (slot_.busy) {
        work();
      } else {
        reader_.set_busy(false);
        sleep_for_orders();
      }
    }
  }

 private:
  bool same_orders() const { return slot_.orders.load(std::memory_order_relaxed) == orders_; }

  void sleep_for_orders() {
    slot_.orders_done = orders_;
    while (same_orders()) wait_on(slot_.orders, orders_);
  }

  void do_duty(Duty duty) {
    reader_.set_busy(false);
    reader_.set_online(duty != Duty::kOffline);
    if (duty == Duty::kStall) open_section();
    slot_.duty_began = Clock::now();
    for (orders_ = slot_.orders; slot_.duty == duty; orders_ = slot_.orders) sleep_for_orders();
    reader_.set_online(true);
    if (duty == Duty::kRest) open_section();
    reader_.close_section();
    if (duty == Duty::kRest) reader_.set_busy(false);
    slot_.duty_began = Time{};
  }

  void open_section() {
    reader_.make_room();
    reader_.open_section();
  }

  void work() {
    reader_.enter_phase();
    if (const int core = slot_.core; core != core_) {
      reader_.set_busy(false);
      core_ = core;
      run_on(core == kAnyCore ? board_.plan().reader_cores.get() : std::span(&core_, 1));
    }
    if (reader_.load().reads_per_second) work_paced();
    while (same_orders()) reader_.read_round(UINT32_MAX);
    reader_.charge_slow_paths();
  }

  void work_paced() {
    for (Pacer pacer(reader_, reader_.seed(1) + orders_); same_orders(); pacer.rest()) {
      reader_.set_busy(false);
      while (same_orders() && Clock::now() < pacer.next_wake())
        wait_on(slot_.orders, orders_, pacer.next_wake());
      pacer.wake_up();
      while (pacer.owed() > 0 && same_orders()) pacer.pay(reader_.read_round(pacer.owed()));
      while (reader_.has_chores() && same_orders() && reader_.do_chores()) continue;
    }
  }

  const Board& board_;
  Reader& reader_;
  ProcessorSlot& slot_;
  int core_ = kAnyCore;
  std::uint32_t orders_ = 0;
};

}  // namespace

void drive_alone(const Board& board, Reader& reader) { LoneReader(board, reader).run(); }

}  // namespace gracetree::workload
