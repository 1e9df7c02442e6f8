#include "harness/fleet/member_processes.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <csignal>

#include "harness/fleet/serials.hpp"
#include "harness/runner/core_plan.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::fleet {
namespace {

using workload::HostRun;

template <typename Value>
bool is_done(const std::future<Value>& future) {
  return future.valid() && future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

// On one host, agents and writers keep off the readers' cores, as the manual advises operators.
std::vector<int> cores_for_parts(const Station& station) {
  if (!station.launch.shares_machine || station.workload.machine.hosts > 1) return {};
  return plan_cores(host_share(station.workload, 0).machine, station.launch.check, workload::allowed_cores())
      .housekeepers;
}

}  // namespace

std::string part_name(const Station& station, PartId part) {
  if (part == kObserver) return station.name() + "/observer";
  return part ? fmt::format("{}/writer{}", station.name(), *part) : station.name() + "/agent";
}

MemberProcesses::MemberProcesses(const Station& station) : station_(station) {
  Domain::remove(station.config.members[station.member].domain);
  start(station_.launch.shipped_agent ? kObserver : kAgent);
}

MemberProcesses::~MemberProcesses() {
  parts_.clear();
  stream_ = {};
  readers_.reset();
  Domain::remove(station_.config.members[station_.member].domain);
}

std::vector<std::string> MemberProcesses::command_of(PartId part) const {
  if (part == kAgent && station_.launch.shipped_agent) {
    return {workload::this_program().replace_filename("gracetree"),
            "agent",
            "--name",
            station_.name(),
            "--cluster",
            std::filesystem::path(station_.launch_file).replace_extension(".toml")};
  }
  std::vector<std::string> command{workload::this_program(),        kPartCommand, station_.launch_file,
                                   std::to_string(station_.member), "--board",    board_.path()};
  if (part && part != kObserver) command.insert(command.end(), {"--writer", std::to_string(*part)});
  return command;
}

void MemberProcesses::start(PartId part) {
  const bool shipped = part == kAgent && station_.launch.shipped_agent;
  if (parts_.contains(part) || (shipped && !board_->may_serve)) return;
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot make a socket");
  }
  Link::Socket ours(station_.io, {AF_UNIX, 0}, ends[0]);
  const Link::Socket theirs(station_.io, {AF_UNIX, 0}, ends[1]);

  Process& process = parts_[part];
  process.child = std::make_unique<workload::ChildProcess>(
      command_of(part),
      workload::ChildProcess::Options{.cores = cores_for_parts(station_), .output = shipped ? -1 : ends[1]});
  if (part == kAgent) board_->agent = process.child->pid();
  process.output = std::make_shared<Link>(std::move(ours), std::nullopt, SIZE_MAX);
  // What a killed process had already said still counts.
  process.output->start(
      {.frame =
           [&station = station_, life = std::weak_ptr(alive_)](Link&, cluster::Frame frame) {
             Evidence evidence = decode_evidence(frame.body);
             if (const auto alive = life.lock()) return (*alive)->hear(std::move(evidence));
             if (!std::holds_alternative<Finished>(evidence)) station.tell(std::move(evidence));
           },
       .closed = [](Link&, const std::string&) {}});
}

// The agent is finished once its replica has settled; the member, once its readers have been audited too.
void MemberProcesses::hear(Evidence evidence) {
  const auto* finished = std::get_if<Finished>(&evidence);
  if (finished == nullptr || finished->failed) return station_.tell(std::move(evidence));
  if (readers_) {
    stream_ = {};
    result_ = readers_->finish();
  } else {
    finished_ = true;
    station_.tell(Finished{});
  }
}

void MemberProcesses::bring_up() {
  const bool host = !station_.workload.machine.is_coordinator(station_.member);
  if (!board_->table_built) return;
  if (host && !readers_) {
    const std::string remote_writes =
        Serials(station_.workload).readers_replace()
            ? reader_answers_.emplace().address(station_.launch_file, station_.member)
            : "";
    readers_ =
        std::make_unique<Readers>(station_.launch, station_.table, station_.config.members[station_.member],
                                  station_.workload.machine.host_of_member(station_.member), remote_writes);
    if (session() != nullptr) {
      board_->check_path = session()->path();
      stream_ = session()->channel().attach();
    }
  }
  if (!may_start_) return;
  if (!board_->may_serve.exchange(true) && station_.fabric.applies_updates()) {
    if (station_.launch.shipped_agent) start(kAgent);
    for (const std::uint32_t writer : writers_on(station_.workload, station_.member)) start(writer);
  }
  if (!board_->ready) return;
  if (host && !readers_started_.valid())
    readers_started_ = readers_->later([](HostRun& run) { run.start(); });
  if (host && !is_done(readers_started_)) return;
  if (host) readers_started_.get();
  in_service_ = true;
}

void MemberProcesses::account_for_readers(bool ending) {
  if (!reader_answers_ || !begun_) return;
  if (!reader_accounts_) reader_accounts_.emplace(station_.workload, *board_, std::nullopt, station_.tell);
  reader_answers_->read_into(*reader_accounts_);
  ending ? reader_accounts_->flush() : static_cast<void>(reader_accounts_->tick(false));
}

void MemberProcesses::tend() {
  if (!finished_) account_for_readers(is_done(result_));
  for (auto& [part, process] : parts_) {
    if (const std::optional<int> status = process.child->poll()) {
      throw std::runtime_error(part_name(station_, part) + " " + workload::describe_status(*status));
    }
  }
  if (is_done(result_)) {
    tell_result(result_.get());
    finished_ = true;
    station_.tell(Finished{});
  }
  if (finished_ || result_.valid() || pauses_ != 0) return;
  if (!in_service_) bring_up();
  if (!readers_) return;
  // The counts come at the end, which a power cut may forestall.
  if (readers_->saw_mistake() && !std::exchange(told_of_mistake_, true)) {
    station_.tell(problem(station_.name() + ": a reader met a freed rule or a wrong answer"));
  }
  if (readers_->failed()) {
    tell_result(readers_->kill().get());
    throw std::runtime_error(station_.name() + " lost a reader process");
  }
  if (in_service_ && board_->started() && !std::exchange(begun_, true)) {
    readers_->later([start = board_->start.load()](HostRun& run) { run.begin(start); });
  }
}

void MemberProcesses::tell_result(workload::HostResult result) const {
  for (std::string& sentence : result.problems) sentence.insert(0, station_.name() + ": ");
  station_.tell(Measured{.result = std::move(result)});
}

void MemberProcesses::freed_elsewhere(std::uint64_t position) {
  if (stream_ && in_service_) stream_.freed_elsewhere(position);
}

void MemberProcesses::pause(PartId part) {
  const auto found = parts_.find(part);
  if (found != parts_.end() && found->second.pauses++ == 0) found->second.child->stop();
}

void MemberProcesses::resume(PartId part) {
  const auto found = parts_.find(part);
  if (found == parts_.end() || found->second.pauses == 0) return;
  if (--found->second.pauses == 0) found->second.child->signal(SIGCONT);
}

void MemberProcesses::pause_etcd(bool paused) const {
  if (const pid_t etcd = board_->etcd; etcd > 0) ::kill(etcd, paused ? SIGSTOP : SIGCONT);
}

void MemberProcesses::pause_all() {
  if (pauses_++ != 0) return;
  for (const auto& [part, process] : parts_) {
    if (part != kObserver) pause(part);
  }
  pause_etcd(true);
  if (begun_) readers_->later([](HostRun& run) { run.pause_all(); });
}

void MemberProcesses::resume_all() {
  if (pauses_ == 0 || --pauses_ != 0) return;
  if (begun_) readers_->later([](HostRun& run) { run.resume_all(); });
  pause_etcd(false);
  for (const auto& [part, process] : parts_) resume(part);
}

void MemberProcesses::kill(PartId part) {
  const auto found = parts_.find(part);
  if (found == parts_.end()) return;
  const pid_t process = found->second.child->pid();
  check::Session* const checker = part == kAgent ? session() : nullptr;
  if (checker != nullptr) checker->process_dying(process);
  parts_.erase(found);
  if (checker != nullptr) checker->process_dead(process);
  if (part != kAgent) return;
  board_->agent = 0;
  board_->root = false;
  board_->etcd = 0;
}

void MemberProcesses::kill_all() {
  while (!parts_.empty()) kill(parts_.begin()->first);
  stream_ = {};
  if (begun_ && !finished_ && !result_.valid()) {
    tell_result(readers_->kill().get());
    account_for_readers(true);
  }
}

}  // namespace gracetree::fleet
