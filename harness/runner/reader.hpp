// One reading processor: its sections, chores and signal handlers. A thread drives one or many.
#pragma once

#include "harness/runner/replacer.hpp"

namespace gracetree::workload {

class Reader {
 public:
  Reader(const Worker& worker, std::unique_ptr<TrackedThread> tracked, std::uint32_t processor);

  ProcessorSlot& slot() const { return slot_; }
  const Load& load() const { return plan_.loads[phase_]; }
  std::uint64_t seed(std::uint64_t use) const;

  // Takes up the phase that its slot names.
  void enter_phase();
  void set_busy(bool busy);
  void set_online(bool online);
  bool has_room() { return lookups_.has_room(); }
  // Goes idle until the external checker can take another section.
  void make_room();
  // The least that a paced reader sleeps.
  Duration shortest_rest() const;

  // Runs whole sections, and returns how many: at least one, and at most `most_sections`.
  std::uint32_t read_round(std::uint32_t most_sections);
  // The two halves of one section, which holds its answers in between. Opening needs has_room().
  void open_section(bool unsynchronised = false) {
    unsynchronised_ = unsynchronised;
    set_busy(!unsynchronised);
    lookups_.set_role(unsynchronised ? Lookups::Role::kUnsynchronised : Lookups::Role::kThread);
    lookups_.draw();
    if (!unsynchronised) tracked_->begin_section();
    lookups_.look_up();
    open_ = true;
  }
  void close_section() {
    if (TrackedThread* const tracked = finish_reading()) tracked->end_section();
  }
  // All of close_section() but the tracker's part, which the caller owes if this returns one.
  TrackedThread* finish_reading() {
    if (!std::exchange(open_, false)) return nullptr;
    lookups_.verify();
    add_own(slot_.reads[unsynchronised_ ? 1 : 0], lookups_.burst());
    return unsynchronised_ ? nullptr : tracked_.get();
  }
  void prepare_to_end() const { tracked_->prepare_to_end(); }
  // A section that reads nothing.
  void pass_safe_point();

  bool has_chores() const { return has_chores_; }
  // Takes on replacements and long sections that are due. Returns whether there was anything to do.
  bool do_chores();
  void charge_slow_paths();
  // After the run, when idle: completes its frees.
  void drain();

  void on_interrupt(std::uint32_t depth);
  void on_miscount();

 private:
  void hold_long_section();
  void read_in_handler(std::uint32_t depth, const std::function<void()>& meanwhile);

  std::unique_ptr<TrackedThread> tracked_;
  ProcessorSlot& slot_;
  bool busy_ = false;
  bool open_ = false;
  bool unsynchronised_ = false;
  bool has_chores_ = false;
  std::atomic<bool> online_ = true;  // read by this thread's handlers
  Lookups lookups_;
  const Worker& worker_;
  const Board& board_;
  const Plan& plan_;
  std::uint32_t processor_;
  std::vector<Lookups> handler_lookups_;  // by depth; the last is for miscounts
  std::optional<Replacer> replacer_;
  std::uint32_t phase_ = 0;
  std::uint32_t rounds_ = 0;
  std::size_t frees_waiting_ = 0;
  Duration held_{};  // as last charged
  Schedule replacements_;
  Schedule long_sections_;
};

// Says how many sections a paced reader owes, and for how long it may then sleep.
class Pacer {
 public:
  // Readers start at different points of their cycle, by `seed`, so that they do not all wake together.
  Pacer(const Reader& reader, std::uint64_t seed);

  Time next_wake() const { return wake_; }
  void wake_up();
  std::uint32_t owed() const { return static_cast<std::uint32_t>(std::min(owed_, 1e6)); }
  void pay(std::uint32_t sections) { owed_ -= sections; }
  void rest();

 private:
  double sections_per_second_;
  Duration shortest_;
  bool has_chores_;
  double owed_;
  Time counted_ = Clock::now();
  Time wake_;
};

}  // namespace gracetree::workload
