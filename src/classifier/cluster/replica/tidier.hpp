// Keeps the spans that a member's tables take close to their sizes, which are all that the log counts.
//
// Deletions leave holes that only blocks of the same size can fill. Whenever the spans in use pass the heap,
// the tables copy their blocks out of the sparsest ones, and indexes that are too large are made anew. That
// needs frees to flow. Until they do, the heap's slack takes the new blocks, which the cap on retired bytes
// bounds.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "classifier/cluster/replica/rule_store.hpp"
#include "host/os/own_thread.hpp"

namespace gracetree::classifier {

bool has_slack(const Domain& domain);

class Tidier {
 public:
  using Aim = host::Tidying::Aim;

  // Any thread may make these calls.
  struct Tables {
    std::function<std::vector<TableId>()> ids;
    std::function<std::shared_ptr<RuleStore>(TableId)> store;  // null if the table is gone
  };

  // A coordinator's stores are for the applier's thread alone, so with `is_compact` there is no other.
  Tidier(Domain domain, Tables tables, bool is_compact, std::mutex& moving);
  ~Tidier();
  Tidier(const Tidier&) = delete;
  Tidier& operator=(const Tidier&) = delete;

  // For the applier, before it applies records with this Record::reclaimed.
  void note_records(cluster::Position reclaimed);
  // For the applier, whenever it has let frees run. It is quick unless the heap has ever been full.
  void note_release();
  // After a shortage. The caller is outside any batch and section.
  void tidy(Aim aim);

 private:
  using Clock = std::chrono::steady_clock;

  // The most that the spans in use should take.
  std::uint64_t limit() const;
  void run(const std::stop_token& stop);
  // False if frees are held, so that it must be repeated.
  bool look();
  // False if a reader holds its frees.
  bool make_pass(Aim aim);

  const Domain domain_;
  host::Tracker& tracker_;
  const Tables tables_;
  const bool is_compact_;
  std::mutex& moving_;  // as in Commons
  std::mutex tidying_;  // held for all of tidy()
  Clock::time_point next_look_;
  cluster::Position reclaimed_{};

  std::mutex mutex_;  // for wake_
  std::condition_variable_any wake_;
  std::atomic<bool> due_ = false;
  std::stop_source stop_;
  host::OwnThread thread_;
};

}  // namespace gracetree::classifier
