// One view's handle of an rte_rcu_qsbr: its domain, and a processor for each id that has gone online there.
//
// A Reader record names the one place that stands for its id. Whoever takes the id elsewhere, or ends it,
// evicts that place from the tree, since its process may be stopped. The place's own thread finds the record
// changed at its next call. Until then a late report can only make the word active under a state that any
// descent evicts.
//
// As in DPDK, being registered and being online are independent. Any thread may register or unregister an id
// while the id's own thread is in a call. So neither changes `watch`, or `online_in` of a living process, and
// only the id's own calls put it in the tree. An id that is registered while it is online is outside the tree
// until its next call, and tokens wait for its record meanwhile.
#pragma once

#include <forward_list>
#include <set>
#include <vector>

#include "api/dpdk/lender.hpp"
#include "api/dpdk/processor_slot.hpp"
#include "api/dpdk/shared.hpp"
#include "gracetree/processor.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::dpdk {

class Variable {
 public:
  // An id that moves leaves a place behind, until the next patrol of the process that it has moved from.
  static constexpr unsigned kPlacesForAnId = 2;
  static constexpr unsigned places_for(unsigned ids) {
    return std::min<unsigned>(kPlacesForAnId * ids + kSparePlaces, kMaxProcessors);
  }

  // `mutex` guards the lender, the slots and the processors. It is held to make this, to destroy it, and for
  // the next call.
  Variable(Domain domain, unsigned ids, Lender& lender, std::forward_list<ProcessorSlot>& slots,
           std::mutex& mutex);
  ~Variable();
  Variable(const Variable&) = delete;
  Variable& operator=(const Variable&) = delete;
  // For a copy of a variable. Ends the program if it cannot.
  void inherit_online_ids(rte_rcu_qsbr& copy) noexcept;
  // For another address that shared memory has had in this process. An id that is online there may lose its
  // place with that address's handle, so tokens wait for its record too.
  void watch_view(std::uint64_t view);

  // Brings the id online for the calling thread, wherever it was. False if it is not registered. Throws
  // Error.
  bool take_over(rte_rcu_qsbr& shared, unsigned id);
  // Takes an id out of the tree, wherever it is.
  void evict(rte_rcu_qsbr& shared, unsigned id) noexcept;
  // Gives an idle place to an id that is online in this view and outside the tree, so that other processes
  // see when this one ends. Throws Error.
  void tie_to_this_process(rte_rcu_qsbr& shared, unsigned id);

  // Each follows the change of an id's `registered`.
  void note_registered() const noexcept;
  void note_unregistered(rte_rcu_qsbr& shared, unsigned id) const noexcept;
  // When any process unregistered the last id. The domain keeps this, since the variable may have been freed.
  std::optional<host::Instant> unused_since() const noexcept;

  Ticket start() const noexcept;
  Ticket started() const noexcept { return tracker_.tree.started(); }
  // Sees at once every reader that has reported or gone offline, as DPDK's tables expect.
  bool is_over(rte_rcu_qsbr& shared, Ticket ticket) const noexcept;
  // False only for a ticket that was never given out.
  bool await(rte_rcu_qsbr& shared, Ticket ticket) const noexcept;
  const Domain& domain() const noexcept { return domain_; }
  // Stops watching for stalls until the next use.
  void rest() const noexcept;
  // Removes the domain's name, unless another process has the domain open.
  void remove_if_last() const noexcept;

 private:
  static constexpr unsigned kSparePlaces = 56;  // for stopped processes, which have no patrol

  // An id outside the tree that checks have found late.
  struct Stall {
    unsigned id = 0;
    std::uint64_t passed = 0;
    host::Instant first_seen;
    host::Instant last_seen;
    bool named = false;
  };

  bool tree_has_passed(rte_rcu_qsbr& shared, Ticket ticket) const noexcept;
  bool outsiders_have_passed(rte_rcu_qsbr& shared, Ticket ticket) const noexcept;
  bool has_died(Reader& reader, std::uint64_t view) const noexcept;
  void note_late(unsigned id, std::uint64_t passed) const noexcept;
  std::optional<Report> name_stall();
  bool records_have_passed(rte_rcu_qsbr& shared, Ticket ticket) const noexcept;
  bool is_watched(std::uint64_t view) const noexcept;
  bool try_placing(unsigned id);
  void go_online(rte_rcu_qsbr& shared, unsigned id) noexcept;
  // `shown` is Mode::offline if the place is to be given up.
  void evict_place(std::uint64_t life_token, Mode shown) const noexcept;
  std::uint64_t life_token_of(unsigned id) const noexcept;
  host::ActorId place_of(Processor& processor) const noexcept;
  void give_up_places();
  void keep_house() const noexcept;

  Lender& lender_;
  std::forward_list<ProcessorSlot>& slots_;
  std::mutex& mutex_;
  Domain domain_;
  host::Tracker& tracker_;
  std::optional<Ticket> copied_at_;  // tokens up to this one are the original's, and unknown to the tree
  std::atomic<bool> has_moved_{false};
  mutable std::mutex views_mutex_;
  std::set<std::uint64_t> watched_views_;
  mutable std::mutex stall_mutex_;
  mutable std::optional<Stall> stall_;
  std::vector<ProcessorSlot*> processors_;  // by id, or null. The Lender fills and clears them
};

}  // namespace gracetree::dpdk
