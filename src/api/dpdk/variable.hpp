// One process's handle of an rte_rcu_qsbr. The variable itself may lie in memory that processes share, and
// holds the name of a domain, which each of them opens at its first use.
#pragma once

#include <memory>
#include <vector>

#include "gracetree/dpdk/gracetree-qsbr.h"
#include "gracetree/processor.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::dpdk {

class Variable {
 public:
  // An id may leave a place behind in a process that it has moved from, so each has two.
  static constexpr unsigned kPlacesForAnId = 2;

  // Makes the variable anew. These three throw Error.
  static void initialise(rte_rcu_qsbr& shared, std::uint32_t ids);
  static Variable& of(const rte_rcu_qsbr& shared) {
    return shared.maker == gracetree_dpdk_process ? *static_cast<Variable*>(shared.handle) : attach(shared);
  }
  explicit Variable(const rte_rcu_qsbr& shared);

  // The id's processor in this process, which is made if there is none. Throws Error.
  Processor& place(unsigned id);
  void vacate(unsigned id);
  // The calling thread is about to use the processor, and is the one that a stall report should give.
  void note_user(Processor& processor);

  Ticket start() const noexcept;
  // Sees at once every reader that has reported or gone offline, as DPDK's tables expect.
  bool is_over(Ticket ticket) const noexcept;
  // False only for a ticket that was never given out.
  bool await(Ticket ticket) const noexcept;
  const Domain& domain() const noexcept { return domain_; }
  // Removes the domain's name, unless another process has the domain open.
  void remove_if_last() const noexcept;

 private:
  static Variable& attach(const rte_rcu_qsbr& shared);
  void keep_house() const noexcept;

  std::uint64_t identity_;
  Domain domain_;
  host::Tracker& tracker_;
  std::vector<std::unique_ptr<Processor>> readers_;  // by id. The Lender makes and destroys them
};

}  // namespace gracetree::dpdk
