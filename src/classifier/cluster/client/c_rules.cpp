// The C calls that change a cluster's rules. No exception leaves this file.

#include "api/c_handles.hpp"
#include "classifier/c_types.hpp"
#include "gracetree/classifier/cluster.h"
#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/watch.hpp"
#include "host/os/clock.hpp"

struct gracetree_rules {
  std::string domain;
  std::chrono::milliseconds timeout;
  gracetree::classifier::RuleClient client;
};

namespace {

using namespace gracetree;
using namespace gracetree::classifier;

static_assert(static_cast<int>(Effect::kRefused) == GRACETREE_CHANGE_REFUSED &&
              static_cast<int>(Effect::kUnknown) == GRACETREE_CHANGE_UNKNOWN &&
              static_cast<int>(Rejection::kOvertaken) == GRACETREE_REJECTED_OVERTAKEN &&
              static_cast<int>(Rejection::kOutgrown) == GRACETREE_REJECTED_OUTGROWN &&
              static_cast<int>(Rejection::kTooManyCounters) == GRACETREE_REJECTED_TOO_MANY_COUNTERS &&
              static_cast<int>(Rejection::kSessionEnded) == GRACETREE_REJECTED_SESSION_ENDED &&
              static_cast<int>(Rejection::kOverQuota) == GRACETREE_REJECTED_OVER_QUOTA &&
              static_cast<int>(ChangeKind::kRollback) == GRACETREE_ROLLBACK);

gracetree_receipt to_c(const ChangeReceipt& receipt) {
  if (!receipt) c_api::set_last_error(receipt.reason.c_str());
  return {static_cast<gracetree_effect>(receipt.effect),
          static_cast<gracetree_rejection>(receipt.rejection),
          receipt.edit,
          receipt.revision,
          static_cast<std::uint64_t>(receipt.position),
          receipt.discarded};
}

const char* or_empty(const char* text) { return text != nullptr ? text : ""; }

template <typename Value>
std::optional<Value> if_given(const Value* value) {
  return value != nullptr ? std::optional(*value) : std::nullopt;
}

std::vector<RuleEdit> edits_from_c(const gracetree_rule_edit* edits, std::size_t count) {
  std::vector<RuleEdit> converted;
  for (const gracetree_rule_edit& edit : std::span(edits, count)) {
    RuleEdit& next = converted.emplace_back(RuleEdit{from_c(edit.operation), edit.number});
    if (edit.match != nullptr) next.match = from_c(*edit.match);
    next.action = if_given(edit.action);
    if (edit.version != 0) next.version = edit.version;
    if (edit.bytes != 0) next.bytes = edit.bytes;
  }
  return converted;
}

// Gives the refusal if an edit cannot be read.
std::optional<ChangeReceipt> parse_edits(const char* const* texts, std::size_t count,
                                         std::vector<RuleEdit>& edits) try {
  for (const char* text : std::span(texts, count)) edits.push_back(parse_edit(or_empty(text)));
  return std::nullopt;
} catch (const InputError& error) {
  return ChangeReceipt{.effect = Effect::kRefused,
                       .rejection = Rejection::kMalformed,
                       .edit = static_cast<std::uint32_t>(edits.size()),
                       .reason = error.what()};
}

// `send(answer)` submits the change, or answers it.
template <typename Send>
void submit(void (*done)(const gracetree_receipt*, void* context), void* context, Send send) {
  const auto answer = [done, context](const ChangeReceipt& receipt) {
    const gracetree_receipt converted = to_c(receipt);
    if (done != nullptr) done(&converted, context);
  };
  const bool submitted = c_api::or_zero([&] {
    send(answer);
    return true;
  });
  if (!submitted) answer({.reason = gracetree_last_error()});
}

// Only a file that cannot be read is known to fail before anything is sent.
template <typename Call>
gracetree_receipt receipt_of(Call call) {
  const auto receipt = c_api::or_zero([&] {
    try {
      return std::optional(to_c(call()));
    } catch (const InputError& error) {
      return std::optional(
          to_c({.effect = Effect::kRefused, .rejection = Rejection::kMalformed, .reason = error.what()}));
    }
  });
  return receipt.value_or(gracetree_receipt{GRACETREE_CHANGE_UNKNOWN});
}

// Its agent may be starting, or may have yet to start.
cluster::MemberIndex await_joined_host(const cluster::Config& config, std::chrono::milliseconds timeout) {
  constexpr std::chrono::milliseconds kPoll{50};
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;; host::sleep_for(kPoll)) {
    for (const auto member : cluster::running_members(config)) {
      if (member >= config.coordinator_count() && cluster::Client(config, member).wait_until_joined(kPoll))
        return member;
    }
    if (std::chrono::steady_clock::now() > deadline)
      throw Error("no agent of a host that has joined runs on this machine");
  }
}

}  // namespace

gracetree_rules* gracetree_rules_connect(const char* cluster_file, const char* host, uint32_t timeout_ms) {
  return gracetree_rules_connect_table(cluster_file, host, timeout_ms, "main", nullptr);
}

gracetree_rules* gracetree_rules_connect_table(const char* cluster_file, const char* host,
                                               uint32_t timeout_ms, const char* table, const char* author) {
  return c_api::or_zero([&] {
    const auto config =
        cluster::Config::load(cluster_file != nullptr ? cluster_file : cluster::default_cluster_file());
    cluster::ClientOptions options;
    if (timeout_ms != 0) options.timeout = std::chrono::milliseconds(timeout_ms);
    const auto member = host != nullptr ? config.index_of(host) : await_joined_host(config, options.timeout);
    const RuleScope scope{or_empty(table), or_empty(author)};
    return new gracetree_rules{
        config.members[member].domain, options.timeout, {config, member, options, scope}};
  });
}

void gracetree_rules_close(gracetree_rules* rules) {
  const host::CancellationHeld held;
  delete rules;
}

const char* gracetree_rules_domain(const gracetree_rules* rules) { return rules->domain.c_str(); }

gracetree_receipt gracetree_rules_change(gracetree_rules* rules, const gracetree_rule_edit* edits,
                                         size_t count, const uint64_t* if_revision) {
  return receipt_of(
      [&] { return rules->client.submit(edits_from_c(edits, count), {if_given(if_revision)}); });
}

gracetree_receipt gracetree_rules_change_if_unchanged(gracetree_rules* rules,
                                                      const gracetree_rule_edit* edits, size_t count,
                                                      uint64_t revision) {
  return receipt_of([&] {
    std::vector<RuleEdit> converted = edits_from_c(edits, count);
    for (RuleEdit& edit : converted) edit.if_unchanged_since = revision;
    return rules->client.submit(converted);
  });
}

void gracetree_rules_submit(gracetree_rules* rules, const gracetree_rule_edit* edits, size_t count,
                            const uint64_t* if_revision,
                            void (*done)(const gracetree_receipt*, void* context), void* context) {
  submit(done, context, [&](const auto& answer) {
    rules->client.submit(edits_from_c(edits, count), answer, {if_given(if_revision)});
  });
}

gracetree_receipt gracetree_rules_change_text(gracetree_rules* rules, const char* const* edits, size_t count,
                                              const uint64_t* if_revision) {
  return receipt_of([&] {
    std::vector<RuleEdit> parsed;
    if (auto refusal = parse_edits(edits, count, parsed)) return *refusal;
    return rules->client.submit(parsed, {if_given(if_revision)});
  });
}

void gracetree_rules_submit_text(gracetree_rules* rules, const char* const* edits, size_t count,
                                 const uint64_t* if_revision,
                                 void (*done)(const gracetree_receipt*, void* context), void* context) {
  submit(done, context, [&](const auto& answer) {
    std::vector<RuleEdit> parsed;
    if (const auto refusal = parse_edits(edits, count, parsed)) return answer(*refusal);
    rules->client.submit(parsed, answer, {if_given(if_revision)});
  });
}

gracetree_receipt gracetree_rules_load(gracetree_rules* rules, const char* file, uint32_t bytes,
                                       const uint64_t* if_revision) {
  return receipt_of([&] {
    const std::vector<RuleLine> lines = read_rule_file(or_empty(file));
    return rules->client.load(lines, {.if_revision = if_given(if_revision),
                                      .rule_bytes = bytes != 0 ? bytes : kMinRuleBytes,
                                      .allow_empty = false});
  });
}

gracetree_receipt gracetree_rules_roll_back(gracetree_rules* rules, const uint64_t* if_revision) {
  return receipt_of([&] { return rules->client.roll_back({if_given(if_revision)}); });
}

gracetree_receipt gracetree_rules_roll_back_allow_empty(gracetree_rules* rules, const uint64_t* if_revision) {
  return receipt_of(
      [&] { return rules->client.roll_back({.if_revision = if_given(if_revision), .allow_empty = true}); });
}

gracetree_receipt gracetree_rules_create_table(gracetree_rules* rules, const char* name) {
  return receipt_of([&] { return rules->client.create_table(or_empty(name)); });
}

gracetree_receipt gracetree_rules_set_quota(gracetree_rules* rules, const char* name, uint64_t bytes) {
  return receipt_of([&] { return rules->client.set_table(or_empty(name), {.quota_bytes = bytes}); });
}

gracetree_receipt gracetree_rules_delete_table(gracetree_rules* rules, const char* name) {
  return receipt_of([&] { return rules->client.delete_table(or_empty(name)); });
}

bool gracetree_rules_tables(gracetree_rules* rules, void (*table)(const char* name, void* context),
                            void* context) {
  return c_api::or_zero([&] {
    const bool joined = rules->client.cluster().wait_until_joined(rules->timeout);
    const Domain domain = Domain::open(rules->domain, {.create = false, .housekeeping = false});
    if (!joined || !domain.membership().admits_readers())
      throw Error("this host has not joined the cluster, so its tables may be stale; see `gracetree status`");
    for (const TableInfo& each : list_tables(domain)) table(each.name.c_str(), context);
    return true;
  });
}

bool gracetree_rules_counters(gracetree_rules* rules,
                              void (*rule)(uint32_t number, uint64_t packets, uint64_t bytes, void* context),
                              void (*missing_host)(const char* name, void* context), void* context) {
  return c_api::or_zero([&] {
    const RuleCounts counts = rules->client.counters();
    for (const auto& [key, packets, bytes] : counts.rules) rule(key.number, packets, bytes, context);
    for (const std::string& name : counts.missing_hosts) {
      if (missing_host != nullptr) missing_host(name.c_str(), context);
    }
    return true;
  });
}

bool gracetree_rules_watch(gracetree_rules* rules, uint64_t revision,
                           bool (*visit)(const gracetree_watched_change* change, void* context),
                           void* context) {
  const auto give = [&](const std::optional<WatchedChange>& change) {
    if (!change) return visit(nullptr, context);
    std::vector<std::string> texts(change->edits.size());
    std::vector<const char*> edits(texts.size());
    for (std::size_t i = 0; i < texts.size(); ++i)
      edits[i] = (texts[i] = format_edit(change->edits[i])).c_str();
    const gracetree_watched_change given{change->revision,
                                         static_cast<gracetree_change_kind>(change->kind),
                                         change->time.time_since_epoch().count(),
                                         change->author.c_str(),
                                         edits.data(),
                                         edits.size()};
    return visit(&given, context);
  };
  return c_api::or_zero([&] {
    const std::unique_ptr<RuleWatch> watch = rules->client.watch(revision);
    while (give(watch->next(std::chrono::milliseconds(100)))) continue;
    return true;
  });
}

bool gracetree_rules_wait_healthy(gracetree_rules* rules, uint64_t position,
                                  void (*left_out)(const char* host, void* context), void* context) {
  return gracetree_rules_wait_healthy_allowing(rules, position, 0, left_out, context);
}

bool gracetree_rules_wait_healthy_allowing(gracetree_rules* rules, uint64_t position, uint32_t allowance_ms,
                                           void (*left_out)(const char* host, void* context), void* context) {
  return c_api::or_zero([&] {
    cluster::Client& client = rules->client.cluster();
    if (!client.wait_healthy(cluster::Position{position}, rules->timeout,
                             std::chrono::milliseconds(allowance_ms)))
      return false;
    if (left_out == nullptr || client.progress().in_force >= cluster::Position{position}) return true;
    for (const std::string& host : client.hosts_behind()) left_out(host.c_str(), context);
    return true;
  });
}

bool gracetree_rules_wait_in_force(gracetree_rules* rules, uint64_t position) {
  return c_api::or_zero(
      [&] { return rules->client.cluster().wait_in_force(cluster::Position{position}, rules->timeout); });
}
