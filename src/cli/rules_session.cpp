#include "cli/rules_session.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "classifier/replica.hpp"
#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

using classifier::Edit;
using classifier::Rule;

std::uint64_t number_of(cluster::Position position) { return static_cast<std::uint64_t>(position); }

classifier::Table table_of(const Domain& domain) {
  if (auto table = classifier::Table::open(domain)) return *table;
  throw Error("this host's agent keeps no rule table");
}

}  // namespace

RulesSession::RulesSession(const ClusterOptions& options, std::chrono::milliseconds timeout)
    : timeout_(timeout),
      config_(options.config()),
      member_(options.member(config_)),
      client_(config_, member_, {.timeout = timeout}),
      domain_(open_when_joined()),
      table_(table_of(domain_)),
      processor_(domain_, fmt::format("rules-command/{}", getpid())) {}

Domain RulesSession::open_when_joined() {
  const cluster::Member& member = config_.members[member_];
  if (member.role != cluster::Role::kHost) {
    throw Error(fmt::format("{} is a coordinator; run this on a host, or name one with --host", member.name));
  }
  if (!client_.wait_until_joined(timeout_)) {
    throw Broken(fmt::format(
        "{} has not joined the cluster, so its rules may be stale; see `gracetree status`", member.name));
  }
  return Domain::open(member.domain, {.create = false, .housekeeping = false});
}

void RulesSession::catch_up() { submit_record({}, 0); }

std::vector<Rule> RulesSession::rules(std::optional<std::uint32_t> number) {
  std::vector<Rule> found;
  {
    const Guard guard(processor_);
    table_.for_each([&](const Rule& rule, Ref) {
      if (!number || rule.key.number == *number) found.push_back(rule);
    });
  }
  std::sort(found.begin(), found.end(), [](const Rule& a, const Rule& b) { return precedes(a.key, b.key); });
  return found;
}

std::uint32_t RulesSession::retired_bytes(std::span<const Edit> edits) {
  const Guard guard(processor_);
  std::uint64_t bytes = 0;
  for (const Edit& edit : edits) {
    if (edit.operation == classifier::Operation::kInsert) continue;
    if (const Rule* rule = table_.find(edit.key)) bytes += table_.bytes_of(*rule);
  }
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(bytes, UINT32_MAX));
}

// An agent that cannot make an accepted edit stops, and so does every other, so such edits are not submitted.
void RulesSession::require_room(std::span<const Edit> edits) const {
  constexpr std::uint64_t kRounding = 4 << 20;  // The index and the rules each take whole spans of the heap.
  std::uint64_t added = 0;
  for (const Edit& edit : edits) {
    if (edit.operation != classifier::Operation::kErase) added += edit.bytes;
  }
  if (added == 0) return;
  const std::uint64_t needed = domain_.census().bytes + added + kRounding;
  if (const std::uint64_t heap = domain_.counters().heap_bytes; needed > heap) {
    throw Error(
        fmt::format("this needs a heap of {} bytes, and there are {}; run `gracetree down`, raise "
                    "heap_bytes in the cluster file, and start again",
                    needed, heap));
  }
}

cluster::Position RulesSession::submit(std::span<const Edit> edits) {
  require_room(edits);
  std::size_t made = 0;
  for (;;) {
    const auto some = edits.subspan(made, std::min(edits.size() - made, classifier::kMaxEditsInRecord));
    const cluster::Position position = submit_record(some, made);
    made += some.size();
    if (made == edits.size()) return position;
  }
}

cluster::Position RulesSession::submit_record(std::span<const Edit> edits, std::size_t made_before) {
  const std::string record = classifier::encode_edits(edits);
  const cluster::Receipt receipt = client_.submit({.update = record, .retired_bytes = retired_bytes(edits)});
  if (!receipt) {
    const std::string partial =
        fmt::format(" ({} edits were made first; run the command again to finish)", made_before);
    throw Broken(std::string(describe(receipt.outcome)) + (made_before != 0 ? partial : ""));
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  while (client_.node_status().progress.applied < receipt.position) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Broken(fmt::format("accepted at position {}, but this host has not applied it yet",
                               number_of(receipt.position)));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  if (const auto outcome = classifier::rejection_at(domain_, receipt.position)) {
    throw Error(fmt::format("an edit at position {} was skipped: {}", number_of(receipt.position),
                            describe(classifier::Result{*outcome, Status::invalid})));
  }
  return receipt.position;
}

void RulesSession::wait_in_force(cluster::Position position) {
  if (client_.wait_in_force(position, timeout_)) return;
  throw Broken(
      fmt::format("accepted at position {}, but not in force yet; `gracetree status` says who holds it",
                  number_of(position)));
}

}  // namespace gracetree::cli
