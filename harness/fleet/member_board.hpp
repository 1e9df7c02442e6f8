// The memory that one member's supervisor shares with its agent and writers. It lasts as long as the member's
// domain: through a killed agent, but not through a killed host.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string>

#include "harness/fleet/applied_serials.hpp"
#include "harness/fleet/layout.hpp"
#include "harness/runner/board.hpp"
#include "harness/runner/shared_file.hpp"

namespace gracetree::fleet {

// When this host's frees passed each position. The agent writes it and writers read it.
class FreeTimes {
 public:
  void add(std::uint64_t through, workload::Time time);
  [[nodiscard]] std::uint64_t latest() const;
  // When `position` was freed, if it has been. A caller keeps `cursor`, and asks in rising order.
  [[nodiscard]] std::optional<workload::Time> find(std::uint64_t position, std::uint64_t& cursor) const;

 private:
  struct Entry {
    std::atomic<std::uint64_t> through;
    std::atomic<workload::Time> time;
  };
  static constexpr std::uint64_t kEntries = 1 << 14;

  std::atomic<std::uint64_t> count_;
  std::array<Entry, kEntries> entries_;
};

// All-zero bytes are its first state.
struct MemberState {
  // Written by the supervisor.
  workload::FixedText<256> check_path;  // empty with --check inline
  std::atomic<workload::Time> start;    // of the first phase, once known
  std::atomic<pid_t> agent;
  std::atomic<bool> may_serve;   // until then, the agent only builds its table
  std::atomic<bool> owes_fence;  // a disk was lost; the observer clears it
  std::atomic<bool> settle;      // the agent is to report its replica, once freed through:
  std::atomic<std::uint64_t> settle_through;
  std::array<std::atomic<std::uint8_t>, kMaxMembers> cuts;  // how many partitions lie toward each member

  // Written by the agent's process, or by the observer of `gracetree agent`.
  std::atomic<bool> table_built;
  std::atomic<bool> ready;  // a host has joined, or a coordinator follows the log
  std::atomic<bool> root;
  std::atomic<pid_t> etcd;
  std::atomic<std::uint64_t> last_update;    // its position
  std::atomic<std::uint64_t> checked_after;  // the checker follows later positions, once `ready`
  FreeTimes frees;
  AppliedSerials applied;

  // Written by the writers: a position that one of them has lately been told is in force.
  std::atomic<std::uint64_t> in_force;

  [[nodiscard]] bool started() const { return start.load() != workload::Time{}; }
  [[nodiscard]] double seconds_at(workload::Time time) const {
    return workload::seconds(time - start.load());
  }
};

class MemberBoard {
 public:
  MemberBoard() : file_("gracetree-member", sizeof(MemberState)) {}
  // Opens the board whose path() this is.
  explicit MemberBoard(std::string path) : file_(std::move(path)) {}

  [[nodiscard]] const std::string& path() const { return file_.path(); }
  MemberState* operator->() const { return file_.at<MemberState>(); }
  MemberState& operator*() const { return *file_.at<MemberState>(); }

 private:
  workload::SharedFile file_;
};

}  // namespace gracetree::fleet
