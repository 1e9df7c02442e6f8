#include "harness/runner/final_counts.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "classifier/table/layout.hpp"
#include "gracetree/classifier/writer.hpp"
#include "gracetree/processor.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::workload {

void settle_table(const Domain& domain) {
  const classifier::Table table = classifier::Table::open(domain).value();
  Processor processor(domain, "launcher");
  if (const Status status = classifier::Writer(table, processor).settle(); status != Status::ok) {
    throw Error(fmt::format("cannot finish a killed writer's change: {}", to_string(status)));
  }
}

// The table neither grows nor shrinks, so it holds one block a rule, beside its root and its indexes.
void audit_heap(const Domain& domain, std::uint32_t rules, HostResult& result) {
  const Census census = domain.census();
  const std::uint64_t blocks = census.live_blocks + census.draft_blocks + census.freeing_blocks -
                               classifier::TableAccess::other_blocks(classifier::Table::open(domain).value());
  result.leaked_blocks = blocks > rules ? blocks - rules : 0;
  if (blocks < rules)
    result.problems.push_back(fmt::format("{} of the table's blocks were freed", rules - blocks));
}

void count_frees(const Board& board, std::uint64_t threads_killed, HostResult& result) {
  std::uint64_t accepted = 0;
  std::uint64_t freed = 0;
  for (const ProcessSlot& slot : board.processes()) {
    accepted += slot.accepted;
    freed += slot.freed;
    result.frees_repeated += slot.freed_again;
  }
  // A kill can come between a replacement and its count, or have a free counted twice.
  const std::uint64_t surplus = freed - std::min(freed, accepted);
  result.frees_interrupted = std::min(surplus, threads_killed);
  result.frees_repeated += surplus - result.frees_interrupted;
  result.frees_accepted = accepted + result.frees_interrupted;
  result.frees_ran_once = std::min(freed, result.frees_accepted);
  result.frees_lost = result.frees_accepted - result.frees_ran_once;
}

void take_verdict(check::Session& session, const Domain& domain, const Plan& plan, HostResult& result) {
  {
    check::Stream stream = session.channel().attach();
    Processor processor(domain, plan.host.str() + "/launcher");
    const Guard guard(processor);
    classifier::Table::open(domain).value().for_each([&](const classifier::Rule& rule, Ref) {
      if (rule.version != 1) stream.still_live(checked_tag(rule));
    });
  }
  const check::Verdict verdict = session.finish();
  result.reads = verdict.reads;
  result.violations = std::max(result.violations, verdict.violations);
  result.wrong_answers = std::max(result.wrong_answers, verdict.wrong_answers);
  result.frees_accepted = verdict.accepted;
  result.frees_ran_once = verdict.ran_once;
  result.frees_lost = verdict.lost;
  result.frees_repeated = verdict.repeated;
  result.frees_interrupted = verdict.interrupted;
  result.table_digest = verdict.table_digest;
  for (const std::string& finding : verdict.findings) result.problems.push_back("checker: " + finding);
}

}  // namespace gracetree::workload
