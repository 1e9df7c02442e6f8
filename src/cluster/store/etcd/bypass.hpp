// Takes the root's writes around its own member of etcd, while that member's disk holds them up.
//
// A commit needs the disks of any majority. But etcd's leader commits nothing, and no member answers its
// clients, while it waits for a flush of its own. So a peer whose disk is quick is made the leader, and gets
// the writes. The root keeps its office, and whether it moves is decided as before: see placement.hpp.
//
// - Writes are conditional, so it is safe to send one both ways, and a needless bypass costs only time.
// - A bypass is one connection, to a process that had the same voters as this coordinator's member. A later
//   process may have been started alone, and would then acknowledge a write that is on only one disk.
// - This coordinator's member may lag behind what a bypass has shown: see ask_in_order().
//
// See journal/slow-disk-at-the-root.md.
#pragma once

#include <spdlog/logger.h>

#include "cluster/io/thread_pool.hpp"
#include "cluster/store/etcd/flush_gauge.hpp"
#include "cluster/store/etcd/voters.hpp"
#include "cluster/store/etcd/write_link.hpp"

namespace gracetree::cluster::etcd {

/// For the event loop, except where it says otherwise.
class Bypass {
 public:
  using Transact = std::function<protocol::StoreReply(const protocol::StoreRequest&)>;

  /// Opening a bypass takes over the writes that `usual` has not had answered.
  Bypass(asio::io_context& io, const Config& config, MemberIndex self, const FlushGauge& gauge,
         std::function<Voters()> voters, WriteLink& usual, spdlog::logger& log);
  ~Bypass();

  /// Opens or closes the bypass, by what the gauge knows.
  void poll(bool is_root);
  [[nodiscard]] bool is_open() const;
  /// Only while it is open.
  void write(WriteLink::Write write);
  /// Has `own`, which is this coordinator's member, answer a request without showing less than a bypass has.
  /// Any thread may call it.
  protocol::StoreReply ask_in_order(const protocol::StoreRequest& request, const Transact& own);

 private:
  using Clock = std::chrono::steady_clock;
  struct Way;

  void open(const Member& peer);
  void close(std::string_view why);
  // These two run on thread_.
  void make_leader(Way& way) const;
  protocol::StoreReply send(Way& way, std::string_view transaction);

  asio::io_context& io_;
  const Config& config_;
  MemberIndex self_;
  const FlushGauge& gauge_;
  std::function<Voters()> voters_;
  WriteLink& usual_;
  spdlog::logger& log_;
  std::shared_ptr<Way> way_;  // Null unless it is open, or being opened.
  Clock::time_point next_look_;
  std::deque<WriteLink::Done> unanswered_;  // In the order in which thread_ sends the writes.
  Clock::time_point moved_at_;              // The last answer, or when a write found none unanswered.
  Alarm stop_;
  std::atomic<std::uint64_t> answers_ = 0;  // How many writes a bypass has had answered,
  std::atomic<std::uint64_t> caught_up_ =
      0;  // and how many of those this coordinator's member is known to have.
  ThreadPool thread_{"gt-bypass", 1};
};

}  // namespace gracetree::cluster::etcd
