// One member's processes and memory, from a start to the end of the run or a fault that kills the host.
#pragma once

#include <future>
#include <map>

#include "harness/fleet/evidence.hpp"
#include "harness/fleet/fabric.hpp"
#include "harness/fleet/member_board.hpp"
#include "harness/fleet/reader_writes.hpp"
#include "harness/fleet/readers.hpp"
#include "harness/runner/child_process.hpp"

namespace gracetree::fleet {

// The hidden command by which a program starts itself as a supervisor, an agent or a writer.
inline constexpr const char* kPartCommand = "run-member";

// What all lives of one member share.
struct Station {
  asio::io_context& io;
  Launch launch;
  std::filesystem::path launch_file;
  workload::Workload workload;
  cluster::Config config;
  workload::TableSource table;
  const Fabric& fabric;
  MemberIndex member;
  std::function<void(Evidence)> tell;

  [[nodiscard]] const std::string& name() const { return config.members[member].name; }
};

// The agent, its observer, or a writer by its number.
using PartId = std::optional<std::uint32_t>;
inline constexpr PartId kAgent = std::nullopt;
inline constexpr PartId kObserver = UINT32_MAX;

class MemberProcesses {
 public:
  // Starts building the table. The member joins once may_start() has been called.
  explicit MemberProcesses(const Station& station);
  MemberProcesses(const MemberProcesses&) = delete;
  MemberProcesses& operator=(const MemberProcesses&) = delete;
  ~MemberProcesses();

  void may_start() { may_start_ = true; }
  // Moves start-up and settling along. Throws if a process has ended that no fault killed.
  void tend();

  [[nodiscard]] MemberState& board() const { return *board_; }
  [[nodiscard]] bool in_service() const { return in_service_; }
  [[nodiscard]] bool paused() const { return pauses_ != 0; }
  [[nodiscard]] Readers* readers() const { return readers_.get(); }
  void freed_elsewhere(std::uint64_t position);

  // Pauses nest. Calls on a part that is not running do nothing.
  void pause_all();
  void resume_all();
  void pause(PartId part);
  void resume(PartId part);
  void pause_etcd(bool paused) const;
  void kill(PartId part);
  void start(PartId part);
  // Tells what the readers have found so far. The life must then be destroyed.
  void kill_all();

 private:
  struct Process {
    std::unique_ptr<workload::ChildProcess> child;
    std::shared_ptr<Link> output;
    int pauses = 0;
  };

  [[nodiscard]] std::vector<std::string> command_of(PartId part) const;
  void bring_up();
  void account_for_readers(bool ending);
  void hear(Evidence evidence);
  void tell_result(workload::HostResult result) const;
  [[nodiscard]] check::Session* session() const { return readers_ ? readers_->session() : nullptr; }

  const Station& station_;
  MemberBoard board_;
  std::optional<ReaderAnswers> reader_answers_;
  std::optional<Accounts> reader_accounts_;
  std::unique_ptr<Readers> readers_;
  check::Stream stream_;
  std::map<PartId, Process> parts_;
  std::future<void> readers_started_;
  std::future<workload::HostResult> result_;
  int pauses_ = 0;
  bool may_start_ = false;
  bool in_service_ = false;
  bool begun_ = false;
  bool finished_ = false;
  bool told_of_mistake_ = false;
  std::shared_ptr<MemberProcesses*> alive_ = std::make_shared<MemberProcesses*>(this);
};

std::string part_name(const Station& station, PartId part);

}  // namespace gracetree::fleet
