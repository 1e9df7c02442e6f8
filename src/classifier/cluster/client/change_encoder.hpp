// Writes a client's records, with the room and the price that its host's table gives them.
#pragma once

#include <deque>

#include "classifier/cluster/client/change_price.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// A table's figures in one of its host's domains.
struct HostFigures {
  HostFigures(Table own, const cluster::Config& config)
      : table(std::move(own)), limits(table.domain(), config) {}

  // Of all the tables, and of what they have left to wait for frees.
  std::uint64_t footprint() const;
  std::uint64_t held_bytes() const { return main_shared.held_room.bytes_now(main.domain()); }
  bool judges_by_size() const { return main_shared.size.get().has_value(); }
  bool is_placed() const { return shared.allotment.is_placed.load(std::memory_order_relaxed); }
  bool in_rollout() const { return shared.hidden_side.load(std::memory_order_relaxed) != kMainTable; }

  const Table table;
  const SharedState& shared = SharedState::of(table);
  const Table main = Table::open(table.domain()).value_or(table);
  const SharedState& main_shared = SharedState::of(main);
  const RoomLimits limits;
  // The table that took the most room when footprint() was last this.
  mutable struct {
    std::mutex mutex;
    std::optional<std::uint64_t> footprint;
    std::optional<TableInfo> table;
  } largest;
};

// Any thread may make any call.
class ChangeEncoder {
 public:
  // The references must outlast it.
  ChangeEncoder(const cluster::Config& config, const cluster::Member& member, const cluster::Client& client,
                const RuleScope& scope, Table table);

  // Of the domain that the host has now, as far as the client has heard.
  const HostFigures& host();
  // For callbacks, which may run while the client is being destroyed.
  const HostFigures& last_host() const { return *current_; }

  RuleClient::Encoded encode(std::span<const RuleEdit> edits, const ChangeOptions& options);
  // For a load, a rollback or a change of tables.
  Conditions conditions_with_room();

  // Notes a block that the table may have. The next load does away with it.
  void remember_block(std::uint32_t bytes);
  // The same for a join (see may_join()) whose verdict the client does not hear.
  void remember_join(std::uint32_t number, const DetailParts& parts);

  BlocksOnTheirWay on_their_way;

 private:
  void follow_host(cluster::Incarnation incarnation);
  void forget_blocks_before_load(const HostFigures& figures);
  // The largest block that a replacement may find, if it follows all that this client has sent.
  std::uint32_t largest_block(const HostFigures& figures, std::span<const RuleEdit> sending);
  // By the blocks that the host has now, or will after this client's earlier changes. Nothing if the domain
  // has no room for a processor.
  std::optional<ChangePrice> exact_price(const Table& table, std::span<const RuleEdit> edits) const;
  ChangePrice price(const HostFigures& figures, std::span<const RuleEdit> edits, std::uint64_t left);

  const cluster::Config& config_;
  const cluster::Member& member_;
  const cluster::Client& client_;
  const RuleScope& scope_;

  std::mutex mutex_;
  std::deque<HostFigures> domains_;  // Under the mutex. Other threads may still be using the earlier ones.
  std::atomic<const HostFigures*> current_;
  std::atomic<cluster::Incarnation> incarnation_{};  // for which `current_` was last looked up

  std::atomic<std::uint64_t> largest_known_ = 0;
  UnheardJoins unheard_joins_;
  std::atomic<std::uint64_t> known_since_ = 0;
};

}  // namespace gracetree::classifier
