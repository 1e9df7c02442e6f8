#include "harness/runner/board.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gracetree::workload {
namespace {

constexpr std::size_t kMaxNotices = 1 << 20;

}  // namespace

CoreList& CoreList::operator=(std::span<const int> cores) {
  size_ = std::min(cores.size(), cores_.size());
  std::copy_n(cores.begin(), size_, cores_.begin());
  return *this;
}

std::uint32_t Plan::first_processor(std::uint32_t process) const {
  const std::uint64_t thread =
      share_begin(reader_threads(), reader_processes, std::min(process, reader_processes));
  return std::min(processors, static_cast<std::uint32_t>(thread) * processors_per_thread);
}

std::uint32_t Plan::process_of(std::uint32_t processor) const {
  return static_cast<std::uint32_t>(std::uint64_t{processor} / processors_per_thread * reader_processes /
                                    reader_threads());
}

std::string Plan::process_name(std::uint32_t process) const {
  if (process < reader_processes) return fmt::format("{}/reader{}", host.str(), process);
  if (process < watcher()) return fmt::format("{}/writer{}", host.str(), process - reader_processes);
  return host.str() + "/watch";
}

std::string Plan::processor_name(std::uint32_t processor) const {
  return fmt::format("{}/cpu{}", process_name(process_of(processor)), first_cpu + processor);
}

Board::Board(const Plan& plan, const std::filesystem::path& file) {
  file_.emplace("gracetree-board", lay_out(plan, 0), file);
  plan_ = &(*file_->at<Plan>() = plan);
  lay_out(plan, reinterpret_cast<std::uintptr_t>(plan_));
  for (std::uint32_t processor = 0; plan.processors_per_thread > 1 && processor < plan.processors;
       ++processor) {
    processors_[processor].mates_before = processor % plan.processors_per_thread;
  }
}

Board::Board(const std::filesystem::path& file) : file_(std::in_place, file), plan_(file_->at<Plan>()) {
  if (file_->size() < sizeof(Plan) ||
      lay_out(*plan_, reinterpret_cast<std::uintptr_t>(plan_)) != file_->size()) {
    throw std::runtime_error(file.string() + " is not a run's board");
  }
}

std::size_t Board::lay_out(const Plan& plan, std::uintptr_t base) {
  std::size_t used = sizeof(Plan);
  const auto place = [&]<class T>(std::span<T>& array, std::size_t count) {
    used = (used + alignof(T) - 1) / alignof(T) * alignof(T);
    array = {reinterpret_cast<T*>(base + used), count};
    used += count * sizeof(T);
  };
  std::span<Control> control;
  place(control, 1);
  control_ = control.data();
  place(processors_, plan.processors);
  place(processes_, plan.processes());
  place(tallies_, std::size_t{plan.processes()} * plan.phases);
  place(chores_, plan.phases);
  place(notices_, kMaxNotices);
  return used;
}

std::span<ProcessorSlot> Board::processors_of(std::uint32_t process) const {
  const std::uint32_t first = plan_->first_processor(process);
  return processors_.subspan(first, plan_->first_processor(process + 1) - first);
}

std::span<ProcessorSlot> Board::thread_mates(std::uint32_t processor) const {
  const std::uint32_t first = plan_->first_of_thread(processor);
  return processors_.subspan(first, std::min(plan_->processors_per_thread, plan_->processors - first));
}

Time Board::phase_begin(std::uint32_t phase) const {
  Time begin = control_->start;
  for (std::uint32_t earlier = 0; earlier < phase; ++earlier) begin += plan_->loads[earlier].duration;
  return begin;
}

std::uint32_t Board::phase_at(Time time) const {
  std::uint32_t phase = 0;
  for (Time end = phase_begin(1); phase + 1 < plan_->phases && end <= time;) {
    end += plan_->loads[++phase].duration;
  }
  return phase;
}

Schedule Board::writer_replacements(std::uint32_t phase, std::uint32_t writer) const {
  const Load& load = plan_->loads[phase];
  const double writers = plan_->writers;
  return schedule(phase, load.replaces_per_second * (1 - load.reader_replace_fraction) / writers,
                  writer / writers, load.replace_batch);
}

Schedule Board::reader_replacements(std::uint32_t phase) const {
  const Load& load = plan_->loads[phase];
  return schedule(phase, load.replaces_per_second * load.reader_replace_fraction, 0, load.replace_batch);
}

void Board::add_notice(std::string_view kind, std::string_view name, std::string_view detail, Time at,
                       Time until) const {
  const std::uint32_t index = control_->notices++;
  if (index >= notices_.size()) return;
  Notice& notice = notices_[index];
  notice.at = at;
  notice.until = until;
  notice.kind = kind;
  notice.name = name;
  notice.detail = detail;
  notice.complete = true;
}

std::span<const Notice> Board::notices() const {
  return notices_.first(std::min<std::size_t>(control_->notices, notices_.size()));
}

}  // namespace gracetree::workload
