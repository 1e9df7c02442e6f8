// The counts that can be taken only once every process of a one-host run has exited.
#pragma once

#include "gracetree/domain.hpp"
#include "harness/runner/board.hpp"
#include "harness/runner/check_stream.hpp"
#include "harness/runner/host_result.hpp"

namespace gracetree::workload {

// Finishes or undoes the change of a writer that was killed.
void settle_table(const Domain& domain);

void audit_heap(const Domain& domain, std::uint32_t rules, HostResult& result);
// For --check inline. `threads_killed` is how many were killed that had replaced or freed.
void count_frees(const Board& board, std::uint64_t threads_killed, HostResult& result);
// Shows the external checker the final table, and ends its session.
void take_verdict(check::Session& session, const Domain& domain, const Plan& plan, HostResult& result);

}  // namespace gracetree::workload
