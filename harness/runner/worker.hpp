// What the threads of one reader or writer process share.
#pragma once

#include <memory>

#include "gracetree/domain.hpp"
#include "harness/runner/board.hpp"
#include "harness/runner/job.hpp"
#include "harness/runner/remote_writes.hpp"

namespace gracetree::workload {

// A version that has been unlinked, and waits for a tracker other than the domain's own.
struct Retired {
  Ref block;
  Note note{};
};

// The note that goes with a retirement. Its first word says when the replacement began; 0 leaves it untimed.
inline Note note_at(Time began) { return {static_cast<std::uint64_t>(began.time_since_epoch().count()), 0}; }

class Worker {
 public:
  // With `housekeeping`, the process takes its part in the domain's tracker.
  Worker(const Board& board, std::uint32_t process, bool housekeeping);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  const Board& board() const { return board_; }
  const Plan& plan() const { return board_.plan(); }
  std::uint32_t process() const { return process_; }
  const Domain& domain() const { return domain_; }
  const Job& job() const { return job_; }
  // Null with --check inline.
  const check::Channel* channel() const { return channel_.get(); }

  // Null unless replacements go through a cluster.
  RemoteWrites* remote_writes() const { return remote_writes_.get(); }

  // Records the free and returns the block to the heap. Any thread may call it.
  void free(const Retired& retired) const;

  // The calling thread's stream of replacements and frees. Needs channel().
  check::Stream& events() const;
  // Call before a thread first counts a replacement or a free.
  void note_counting_thread() const;
  // Keeps the calling thread's CPU time from being charged to the tracker.
  void note_harness_thread() const;

 private:
  Options domain_options(bool housekeeping) const;
  void observe_free(std::byte* block, const Note& note, bool adopted) const;

  const Board& board_;
  std::uint32_t process_;
  std::shared_ptr<check::Channel> channel_;
  Domain domain_;
  Job job_;
  std::unique_ptr<RemoteWrites> remote_writes_;
};

// The whole of a reader or writer process. Returns its exit code.
int run_worker(const std::filesystem::path& board_path, std::uint32_t process);

}  // namespace gracetree::workload
