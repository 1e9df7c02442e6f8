#include "harness/fleet/applied_serials.hpp"

#include <istream>
#include <ostream>
#include <stdexcept>

namespace gracetree::fleet {
namespace {

// Keeps the compiler from moving stores across it. Its partner is the kernel: a process that takes over from
// a killed one sees every store that the dead one executed.
void keep_order() { std::atomic_signal_fence(std::memory_order_seq_cst); }

std::uint64_t mix(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9E37'79B9'7F4A'7C15;
  return hash ^ (hash >> 29);
}

template <typename T>
void write_raw(std::ostream& out, const T* values, std::size_t count) {
  out.write(reinterpret_cast<const char*>(values), static_cast<std::streamsize>(count * sizeof(T)));
}

template <typename T>
void read_raw(std::istream& in, T* values, std::size_t count) {
  if (!in.read(reinterpret_cast<char*>(values), static_cast<std::streamsize>(count * sizeof(T)))) {
    throw std::runtime_error("a snapshot ends inside the run's serials");
  }
}

}  // namespace

void AppliedSerials::record(std::uint64_t position, std::uint64_t serial, bool again) {
  const Step last = newest();
  if (again && last.position == position) return;

  std::uint32_t& open = open_run_[(serial >> kSerialCountBits) % kMaxWriters];
  const std::uint64_t end = open == 0 ? 0 : runs_[open - 1].end;
  const auto is_recorded = [&] {
    return end == serial + 1 || (run_count_ != 0 && runs_[run_count_ - 1].first == serial);
  };
  if (end == serial) {
    runs_[open - 1].end = serial + 1;
  } else if (!again || !is_recorded()) {
    if (run_count_ == kMaxRuns) throw std::runtime_error("the run's serials are too scattered");
    runs_[run_count_] = {serial, serial + 1};
    keep_order();
    ++run_count_;
    keep_order();
    open = static_cast<std::uint32_t>(run_count_);
  }

  keep_order();
  Step& older = steps_[&newest() == steps_.data() ? 1 : 0];
  older.hash = mix(mix(last.hash, position), serial);
  keep_order();
  older.position = position;
}

void AppliedSerials::save(std::ostream& out) const {
  write_raw(out, &newest(), 1);
  write_raw(out, &run_count_, 1);
  write_raw(out, runs_.data(), run_count_);
}

void AppliedSerials::load(std::istream& in) {
  steps_ = {};
  open_run_ = {};
  read_raw(in, steps_.data(), 1);
  std::uint64_t count = 0;
  read_raw(in, &count, 1);
  if (count > kMaxRuns) throw std::runtime_error("a snapshot has too many runs of serials");
  read_raw(in, runs_.data(), count);
  run_count_ = count;
}

SerialSet AppliedSerials::serials() const {
  SerialSet set;
  for (std::size_t run = 0; run < run_count_; ++run) set.insert_run(runs_[run].first, runs_[run].end);
  return set;
}

std::uint64_t AppliedSerials::records() const {
  std::uint64_t total = 0;
  for (std::size_t run = 0; run < run_count_; ++run) total += runs_[run].end - runs_[run].first;
  return total;
}

}  // namespace gracetree::fleet
