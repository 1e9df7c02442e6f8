// Takes this host's loads through the log, one after another, and gives each loader its receipt.
//
// - A load is called refused only if its Stage was never sent, can no longer be logged, or was aborted
//   while the log was not known to be lost.
// - The log's Stage of a load whose loader has gone is aborted.
// - A load times out only while it cannot advance: with no root, a lost log, or this host's replica at a
//   standstill. A lost log may have held the load's switch, so that is no ground for a refusal.
#pragma once

#include "cluster/agent/apply/applier.hpp"
#include "cluster/agent/loads/load_server.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

/// A replica that has applied this position has met every switch that the ledger knows of.
inline protocol::Position last_switch(const protocol::Ledger& ledger) {
  const auto& switches = ledger.files().switches();
  return switches.empty() ? ledger.trimmed().position : switches.rbegin()->first;
}

class LoadOrigin {
 public:
  LoadOrigin(Context& context, const fs::path& folder, FileStore& store, const Applier& applier,
             const ResumeState& resume);

  void poll();
  /// The request of the loader on this host that still waits for that load, or null.
  [[nodiscard]] LoadRequest* waiting_for(protocol::LoadId load) const;

 private:
  struct Load {
    std::shared_ptr<LoadRequest> request;
    Pin file;                             // For a rollback, null until a coordinator has named the image.
    protocol::Position rolls_back;        // The switch that the image came before.
    std::optional<protocol::Stage> sent;  // While the log may yet take it, or has.
    protocol::Position switched_at;
    std::size_t questions = 0;  // To coordinators, unanswered.
    protocol::Time acted_at = protocol::kLongAgo;
    protocol::Time advanced_at = now();
    std::string obstacle;  // What the loader is told if it times out.
  };
  using LoadPointer = std::shared_ptr<Load>;

  void advance(const LoadPointer& load, protocol::Host& host, bool is_next);
  void keep_place(Load& load, protocol::Host& host);
  void conclude(const LoadPointer& load, const protocol::Host& host, const protocol::LoadEnd& end);
  void await_verdict(Load& load, const protocol::Host& host);
  /// Why the replica cannot go on, in words that follow "this host". Empty if it can.
  [[nodiscard]] std::string standstill(const protocol::Host& host) const;
  /// Counts the refusal, unlike the answer that there is nothing to roll back.
  void refuse(LoadRequest& request, std::string reason, Outcome cause = Outcome::kRejected);
  void find_image(const LoadPointer& load);
  void show_detour_if_cut_off(const LoadPointer& load);
  [[nodiscard]] bool has_room_for_load(const protocol::Ledger& ledger) const;
  void stage(Load& load, protocol::Host& host);
  void abort_orphan(protocol::Host& host);

  Context& context_;
  FileStore& store_;
  const Applier& applier_;
  const ResumeState& resume_;
  std::vector<LoadPointer> loads_;  // In the order of their coming.
  protocol::Time aborted_at_ = protocol::kLongAgo;
  LoadServer server_;
};

}  // namespace gracetree::cluster
