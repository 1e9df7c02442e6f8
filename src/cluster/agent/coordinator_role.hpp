// Drives protocol::Coordinator: its store, its alerts, and the operator's requests to the root.
#pragma once

#include <deque>

#include "cluster/agent/fencing/evidence.hpp"
#include "cluster/agent/fencing/fencer.hpp"
#include "cluster/agent/fencing/sightings_file.hpp"
#include "cluster/agent/job_queue.hpp"
#include "cluster/io/thread_pool.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {

class CoordinatorRole : private Networked<protocol::CoordinatorDriver> {
 public:
  /// `local_status` describes this whole member.
  CoordinatorRole(Context& context, std::function<NodeStatus()> local_status);
  ~CoordinatorRole() override;

  [[nodiscard]] protocol::Coordinator& machine() { return *coordinator_; }
  [[nodiscard]] Store& log_store() { return *store_; }
  /// To be called a few times a second.
  void tick();
  /// As of the last tick. `awaits_checkpoint` is the checkpointer's.
  void describe(NodeStatus& status, bool awaits_checkpoint) const;
  [[nodiscard]] bool is_serving() const {
    return status_.is_root || store_->health().serving ||
           (context_.stored_head && !context_.transport.coordinators().votes(context_.id()));
  }
  [[nodiscard]] std::string find_vanished_file() const { return store_->find_vanished_file(); }

 private:
  void store(protocol::StoreRequest request) override;
  protocol::Duration store_allowance() override { return store_->allowance(); }
  protocol::StoreState store_state() override { return store_->state(); }
  void summon_store_leader(protocol::Summons how) override;
  /// Until etcd serves, the disk may be of a history that was given up.
  [[nodiscard]] protocol::LogPoint checkpoint() const override {
    const bool is_known = context_.stored_head || context_.coordinators().is_lone();
    return is_known ? context_.checkpoint : protocol::LogPoint{};
  }
  [[nodiscard]] const protocol::Ledger* checkpointer_ledger() const override {
    return context_.current_ledger();
  }
  [[nodiscard]] std::string name_of(protocol::Address machine) const override {
    return context_.directory().name_of(machine);
  }
  [[nodiscard]] std::string own_boot() const override { return boot_; }
  [[nodiscard]] protocol::Duration wall_clock() const override {
    return std::chrono::duration_cast<protocol::Duration>(
        std::chrono::system_clock::now().time_since_epoch());
  }
  void alert(const protocol::Alert& alert) override;
  void note(std::string_view text) override;

  // Any thread may call these two.
  protocol::StoreReply execute(const protocol::StoreRequest& request);
  void deliver(protocol::StoreReply reply);

  void take_reply(protocol::StoreReply reply);
  void read_stored_head();
  void save_sightings();
  Requests::Reply root_status();
  Requests::Reply summary();
  [[nodiscard]] Status public_status() const;

  const std::string boot_ = boot_id();
  std::function<NodeStatus()> local_status_;
  std::unique_ptr<protocol::Coordinator> coordinator_;
  protocol::ClusterStatus status_;
  Requests::Reply summary_;
  std::deque<Report> reports_;
  std::map<std::string, std::uint64_t> report_counts_;
  Fencer fencer_;
  std::unique_ptr<Store> store_;
  std::size_t store_requests_ = 0;           // Unanswered.
  std::optional<std::uint64_t> committing_;  // The one of those that is on commit_thread_.
  bool reading_head_ = false;
  SightingsFile sightings_file_;  // A store thread's while saving_sightings_.
  protocol::Time sightings_saved_at_ = protocol::kLongAgo;
  std::atomic<bool> saving_sightings_{false};
  ThreadPool store_threads_;
  LoopWorker commit_thread_{"gt-commit", context_.loop};
};

}  // namespace gracetree::cluster
