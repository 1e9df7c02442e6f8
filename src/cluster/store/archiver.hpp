// Moves committed batches out of etcd, so that starting or copying a member never costs more than the last
// few seconds of the log.
//
// - Each coordinator copies every batch into its archive: from its replica's feed, or else from etcd, or else
//   from another archive.
// - A batch is deleted from etcd only once a majority of the archives has flushed it, and every one that
// keeps
//   up has.
// - A batch with a large record can stay out of etcd. A majority flushes it as a file, and only then does
//   etcd commit a reference. From there on it is as a batch that etcd has deleted.
// - The archives decide nothing. The head in etcd says where the log starts and ends, and hashes tie each
//   batch to it.
#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/store/archive_links.hpp"
#include "cluster/store/etcd/supervisor.hpp"
#include "cluster/store/recent_batches.hpp"

namespace gracetree::cluster {

class Archiver {
 public:
  /// To be called on the event loop's thread.
  Archiver(Context& context, const etcd::Supervisor& supervisor);
  ~Archiver();

  /// `reply` is etcd's answer to a read of `range`. If the first batch that it asks for has moved, puts that
  /// and some after it in place of the values. Each reference becomes its batch, or else the values end
  /// before it. Throws if no archive gives the first.
  void complete(const protocol::KeyRange& range, protocol::StoreReply& reply);
  /// Puts a batch that is yet to be committed on this disk and enough others, and returns a reference to it.
  /// Throws if it cannot.
  protocol::Frame deposit(const std::shared_ptr<const protocol::Batch>& batch);

  struct Health {
    bool filled = false;  ///< The archive holds all of the log that etcd lacks.
    std::uint64_t bytes = 0;
    std::string detail;
  };
  [[nodiscard]] Health health() const;
  /// As Store's.
  [[nodiscard]] std::string find_vanished_file() const;

 private:
  using Clock = std::chrono::steady_clock;

  using Frames = std::vector<protocol::Frame>;

  void run();
  bool choose_etcd();
  bool copy();
  Batches await_recent(const protocol::Head& head);
  Batches read_etcd(const protocol::Head& head);
  void copy_from_peers(const protocol::Head& head);
  bool copy_from_proven(const protocol::Head& head, const ArchiveLinks::Take& take);
  bool copy_from_set_aside(const protocol::Head& head);
  bool copy_missing_files();
  bool check_stored_batches();
  void append(std::uint64_t erased, const Batches& batches);
  void evict();
  void set_aside(std::string_view why);
  Archive::Page read_own(const protocol::KeyRange& range);
  /// `in_etcd` is what etcd has of the range.
  Frames read_anywhere(const protocol::KeyRange& range, const Frames& in_etcd);
  /// The values with each reference resolved, for as long as this disk has the files and they are not too
  /// many.
  [[nodiscard]] Frames resolve(const Frames& values) const;
  /// Runs `write`, and throws unless the archive is sound and has not been set aside meanwhile. It need not
  /// be filled, as none is just after a restart: a file is fetched by its reference alone. But one that has
  /// stopped copying trims nothing, so it takes only a few.
  void keep_deposit(const std::function<void()>& write);
  [[nodiscard]] std::optional<std::uint64_t> current_end() const;
  void set_filled(bool filled);
  void explain(const std::string& detail);

  Context& context_;
  MemberIndex self_;
  std::filesystem::path folder_;
  BatchFiles files_{folder_};
  Requests& requests_;
  spdlog::logger& log_;
  const std::atomic<bool>& is_quiet_;
  const etcd::Supervisor& supervisor_;

  // These belong to thread_.
  std::unique_ptr<etcd::Client> client_;
  bool reads_voter_ = false;
  std::size_t turn_ = 0;
  std::uint64_t page_batches_;
  std::optional<std::uint64_t> fills_at_;     // The head when etcd was first found to have the next batch.
  std::uint64_t found_through_ = 0;           // Where the archive ended when it was opened.
  std::uint64_t checked_ = 0;                 // How far those batches have been read since.
  std::optional<std::uint64_t> searched_at_;  // Where it ended when those set aside were of no use.
  bool doubts_peers_ = false;                 // From when it is set aside until it is filled.
  std::uint64_t evicted_ = 0;
  Clock::time_point evicted_at_;
  std::uint64_t copied_bytes_ = 0;  // Since then.

  // Guards the fields down to kept_up_at_. Other threads write only worth_keeping_, damage_ and
  // stalled_deposits_.
  mutable std::mutex mutex_;
  std::shared_ptr<Archive> archive_;
  bool worth_keeping_ = true;  // False while the archive holds only what it has just copied from others.
  std::uint64_t times_set_aside_ = 0;
  int stalled_deposits_ = 0;  // Those since the last append(), while the archive was not keeping up.
  std::string damage_;
  Health health_;
  std::uint64_t through_ = 0;
  Clock::time_point kept_up_at_;

  std::mutex reads_mutex_;
  std::map<std::string, std::shared_future<Frames>> reads_;  // Those under way, by their ranges.

  RecentBatches recent_;
  StopFlag stop_;
  ArchiveLinks links_;
  std::thread thread_;
};

}  // namespace gracetree::cluster
