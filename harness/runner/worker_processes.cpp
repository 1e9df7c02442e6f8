#include "harness/runner/worker_processes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "harness/runner/kernel_counts.hpp"

namespace gracetree::workload {
namespace {

std::unique_ptr<ChildProcess> start_watcher(const Plan& plan) {
  const auto cores = plan.housekeeper_cores.get();
  // The launcher hears the same reports, and prints them with the rest.
  const std::unique_ptr<FILE, int (*)(FILE*)> nowhere(std::fopen("/dev/null", "we"), std::fclose);
  const std::vector<std::string> command = {this_program().replace_filename("gracetree"), "watch",
                                            "--no-frees", "--json", plan.domain.str()};
  return std::make_unique<ChildProcess>(command, ChildProcess::Options{.cores = {cores.begin(), cores.end()},
                                                                       .output = fileno(nowhere.get()),
                                                                       .own_session = true});
}

}  // namespace

WorkerProcesses::WorkerProcesses(const Board& board, check::Session* session)
    : board_(board), session_(session), members_(board.plan().processes()) {}

std::unique_ptr<ChildProcess> WorkerProcesses::start_worker(std::uint32_t process) {
  const Plan& plan = board_.plan();
  const auto command = [&](std::uint32_t number) {
    return std::vector<std::string>{this_program(), kWorkerCommand, board_.path(), std::to_string(number)};
  };
  const auto cores = plan.housekeeper_cores.get();
  ChildProcess::Options options{.cores = {cores.begin(), cores.end()}};
  // In a timed run with no reserved cores, writers stay among the readers, as a peer's must.
  options.own_session = process >= plan.reader_processes && (plan.cores_reserved || session_ != nullptr);
  // The hosts of a cluster may share a machine, and their readers must then be able to yield to each other.
  if (options.own_session || plan.replica) return std::make_unique<ChildProcess>(command(process), options);
  if (!readers_session_) {
    std::vector<std::vector<std::string>> commands;
    for (std::uint32_t number = 0; number < plan.watcher(); ++number) commands.push_back(command(number));
    readers_session_.emplace(commands, options);
  }
  return readers_session_->start(process);
}

void WorkerProcesses::start(std::uint32_t process) {
  const Plan& plan = board_.plan();
  Member& member = members_[process];
  if (process == plan.watcher()) {
    member.child = start_watcher(plan);
    board_.processes()[process].ready = member.child->pid();
  } else {
    member.child = start_worker(process);
  }
  member.state = State::kStarted;
}

bool WorkerProcesses::running(std::uint32_t process) const {
  return members_[process].state == State::kStarted && board_.processes()[process].ready != 0;
}

void WorkerProcesses::disturb_processors(std::uint32_t process) {
  for (ProcessorSlot& slot : board_.processors_of(process)) ++slot.orders;
}

void WorkerProcesses::pause(std::uint32_t process) {
  disturb_processors(process);
  members_[process].child->stop();
  members_[process].state = State::kPaused;
}

void WorkerProcesses::resume(std::uint32_t process) {
  disturb_processors(process);
  members_[process].child->signal(SIGCONT);
  members_[process].state = State::kStarted;
}

void WorkerProcesses::kill(std::uint32_t process) {
  Member& member = members_[process];
  housekeeping_of_the_dead_ += housekeeping_time(process);
  member.housekeepers.clear();
  disturb_processors(process);
  board_.processes()[process].ready = 0;
  for (ProcessorSlot& slot : board_.processors_of(process)) slot.thread = 0;
  if (session_ != nullptr) session_->process_dying(member.child->pid());
  member.child->signal(SIGKILL);
  member.state = State::kKilled;
}

bool WorkerProcesses::reap(std::uint32_t process) {
  Member& member = members_[process];
  if (!member.child->poll()) return false;
  if (session_ != nullptr) session_->process_dead(member.child->pid());
  ProcessSlot& slot = board_.processes()[process];
  counting_threads_killed_ += slot.counting_threads.exchange(0);
  slot.harness_threads = 0;
  slot.done_writing = false;
  member = {};
  return true;
}

void WorkerProcesses::kill_all() {
  for (std::uint32_t process = 0; process < members_.size(); ++process) {
    if (members_[process].child && members_[process].state != State::kKilled) kill(process);
  }
  for (std::uint32_t process = 0; process < members_.size(); ++process) {
    if (!members_[process].child) continue;
    members_[process].child->wait_until(kNever);
    reap(process);
  }
}

std::optional<std::string> WorkerProcesses::find_casualty() {
  for (std::uint32_t process = 0; process < members_.size(); ++process) {
    Member& member = members_[process];
    if (member.state != State::kStarted || !member.child->poll()) continue;
    const std::string error = board_.processes()[process].error.str();
    return fmt::format("{} {}", board_.plan().process_name(process),
                       error.empty() ? describe_status(*member.child->poll()) : "failed: " + error);
  }
  return std::nullopt;
}

std::vector<std::string> WorkerProcesses::await_exits() {
  const Time deadline = Clock::now() + std::chrono::seconds(60);
  std::vector<std::string> problems;
  for (std::uint32_t process = 0; process < members_.size(); ++process) {
    const Member& member = members_[process];
    if (member.state != State::kStarted) continue;
    if (process == board_.plan().watcher()) member.child->signal(SIGTERM);
    // A watcher that has only just been restarted does not yet handle the signal.
    const auto status = member.child->wait_until(deadline);
    if (status == 0 || (process == board_.plan().watcher() && status == SIGTERM)) continue;
    problems.push_back(fmt::format("at the end, {} {}", board_.plan().process_name(process),
                                   status ? describe_status(*status) : "would not exit"));
  }
  members_.clear();
  return problems;
}

std::vector<pid_t> WorkerProcesses::harness_threads(std::uint32_t process) const {
  const Plan& plan = board_.plan();
  std::vector<pid_t> threads;
  if (process == plan.watcher()) return threads;
  threads.push_back(members_[process].child->pid());
  const std::uint32_t end = plan.one_process ? plan.watcher() : process + 1;
  for (; process < end; ++process) {
    for (const ProcessorSlot& slot : board_.processors_of(process)) threads.push_back(slot.thread);
    const ProcessSlot& slot = board_.processes()[process];
    threads.insert(threads.end(), slot.harness_thread_ids.begin(),
                   slot.harness_thread_ids.begin() + slot.harness_threads);
  }
  std::ranges::sort(threads);
  return threads;
}

Duration WorkerProcesses::housekeeping_time(std::uint32_t process) {
  Member& member = members_[process];
  if (member.child && board_.processes()[process].ready != 0) {
    const std::vector<pid_t> harness = harness_threads(process);
    for (const pid_t thread : threads_of(member.child->pid())) {
      if (std::ranges::binary_search(harness, thread)) continue;
      Duration& time = member.housekeepers[thread];
      time = std::max(time, cpu_time(member.child->pid(), thread));
    }
  }
  Duration total{};
  for (const auto& [thread, time] : member.housekeepers) total += time;
  return total;
}

Duration WorkerProcesses::housekeeping_time() {
  Duration total = housekeeping_of_the_dead_;
  for (std::uint32_t process = 0; process < members_.size(); ++process) total += housekeeping_time(process);
  return total;
}

std::uint64_t WorkerProcesses::private_memory() const {
  std::uint64_t total = 0;
  for (const Member& member : members_) {
    if (member.child) total += workload::private_memory(member.child->pid());
  }
  return total;
}

}  // namespace gracetree::workload
