#include "classifier/cluster/client/layout_client.hpp"

#include <fmt/format.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/cluster/replica/stored_tables.hpp"
#include "classifier/counters/tallies.hpp"
#include "classifier/table/timed_section.hpp"
#include "classifier/text/fields.hpp"
#include "cluster/client/session.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using Kind = LayoutChange::Kind;

std::optional<Rollout> find_rollout(const Table& table) {
  const Layout layout = StoredLayout::read(table.domain(), table.id());
  const auto rollout = layout.rollouts.find(table.id());
  return rollout != layout.rollouts.end() ? std::optional(rollout->second) : std::nullopt;
}

std::string explain_empty_selection(const Selector& selector, std::span<const HostProfile> hosts) {
  for (const auto& term : selector.terms()) {
    const auto has_it = [&](const HostProfile& host) { return host.value_of(term.first) == term.second; };
    if (std::ranges::none_of(hosts, has_it))
      return fmt::format("no host has {}={}; see `gracetree host list`", term.first, term.second);
  }
  return fmt::format("{} selects none of the {} hosts; see `gracetree host list`", selector.text(),
                     hosts.size());
}

// Gives what `read` makes of the two tables, at a time when the host stayed on one side. It returns the
// latest revision that it has seen. The applier records a revision only after it has noted the new side.
void read_sides(const Table& table, std::chrono::milliseconds timeout,
                const std::function<std::uint64_t(const Table& stable, const Table* staged)>& read) {
  const SharedState& shared = SharedState::of(table);
  const cluster::ResumeState* const agent = cluster::ResumeState::find(table.domain());
  const auto state = [&] { return std::tuple(shared.sides_taken.load(), shared.hidden_side.load()); };
  const auto pause = [deadline = std::chrono::steady_clock::now() + timeout] {
    if (std::chrono::steady_clock::now() > deadline) throw cluster::Error("this host is changing sides");
    host::sleep_for(std::chrono::milliseconds(1));
  };
  for (;; pause()) {
    const auto before = state();
    const std::optional<Table> hidden = open_hidden_side(table);
    const bool is_staged = hidden && shared.side == Side::kStaged;
    const std::uint64_t revision = read(is_staged ? *hidden : table, !hidden     ? nullptr
                                                                     : is_staged ? &table
                                                                                 : &*hidden);
    while (table.exists() && shared.recorded_revision < revision) pause();
    const bool is_whole = !hidden || (hidden->exists() && hidden->revision() != 0);
    if (state() == before && is_whole && (agent == nullptr || agent->restoring == 0)) return;
  }
}

}  // namespace

ChangeReceipt refusal_for(const Table& table, Rejection rejection, std::string reason) {
  ChangeReceipt receipt =
      RuleClient::interpret({cluster::Outcome::kRejected, {}, rejected(rejection, table.revision())});
  if (!reason.empty()) receipt.reason = std::move(reason);
  return receipt;
}

std::vector<HostProfile> LayoutClient::known_hosts(const Domain& domain) const {
  const Layout layout = StoredLayout::read(domain, kMainTable);
  std::vector<HostProfile> hosts;
  for (const auto& host :
       cluster::Session(config_, host_, {.timeout = timeout_}).call({{"verb", "known-hosts"}}))
    hosts.push_back(layout.profile_of(host.at("name"), host.at("site")));
  return hosts;
}

std::optional<ChangeReceipt> LayoutClient::check_selector(const Table& table, std::string_view text) const
    try {
  const Selector selector = Selector::parse(text);
  if (cluster::applied_feature_level(table.domain()) < cluster::FeatureLevel::k0_8)
    return RuleClient::interpret({cluster::Outcome::kNeedsUpgrade});
  const std::vector<HostProfile> hosts = known_hosts(table.domain());
  if (std::ranges::any_of(hosts, [&](const HostProfile& host) { return selector.selects(host); }))
    return std::nullopt;
  return refusal_for(table, Rejection::kNoHost, explain_empty_selection(selector, hosts));
} catch (const InputError& error) {
  return refusal_for(table, Rejection::kMalformed, error.what());
}

std::optional<ChangeReceipt> LayoutClient::check_load(const Table& table,
                                                      const std::optional<std::string>& stage) {
  if (SharedState::of(table).hidden_side != kMainTable) return refusal_for(table, Rejection::kInRollout);
  return stage ? check_staging(table, *stage) : std::nullopt;
}

std::optional<ChangeReceipt> LayoutClient::check_staging(const Table& table,
                                                         std::string_view selector) const {
  if (auto refused = check_selector(table, selector)) return refused;
  const std::vector<HostProfile> hosts = known_holders(table);
  if (std::ranges::any_of(hosts, std::bind_front(&Selector::selects, Selector::parse(selector))))
    return std::nullopt;
  return refusal_for(table, Rejection::kNoHost,
                     fmt::format("{} selects none of the hosts that hold the table", selector));
}

std::vector<HostProfile> LayoutClient::known_holders(const Table& table) const {
  std::vector<HostProfile> hosts = known_hosts(table.domain());
  const Layout layout = StoredLayout::read(table.domain(), table.id());
  if (const auto placed = layout.placements.find(table.id()); placed != layout.placements.end())
    std::erase_if(hosts, [&](const HostProfile& host) { return !placed->second.selects(host); });
  return hosts;
}

// An abort must pass a log or a cap that the bad policy's writers have filled.
ChangeReceipt LayoutClient::submit(TableId table, const LayoutChange& change,
                                   std::optional<std::uint64_t> if_revision) {
  Conditions conditions = encoder_.conditions_with_room();
  conditions.revision = if_revision;
  conditions.table = table;
  return RuleClient::interpret(client_.submit({.update = change.in_record(conditions),
                                               .emergency = change.kind == Kind::kAbort,
                                               .needs = cluster::FeatureLevel::k0_8}));
}

// Labels belong to a name, so those of a host that has been removed may still be taken away.
ChangeReceipt LayoutClient::label_host(const Table& table, std::string_view host,
                                       const std::vector<std::string>& changes) try {
  LayoutChange change{Kind::kLabel, std::string(host)};
  if (changes.empty()) throw InputError("give a label as KEY=VALUE, or KEY- to remove one");
  for (const std::string& text : changes) {
    LabelChange label = LabelChange::parse(text);
    if (std::ranges::count(change.labels, label.key, &LabelChange::key) != 0)
      throw InputError(fmt::format("the label {} is given twice", label.key));
    if (change.labels.size() == 2 * kMaxLabelsOfHost) return refusal_for(table, Rejection::kTooManyLabels);
    change.labels.push_back(std::move(label));
  }
  const Labels own = StoredLayout::read(table.domain(), kMainTable).profile_of(change.host, {}).labels;
  const bool is_known = std::ranges::count(known_hosts(table.domain()), host, &HostProfile::name) != 0;
  for (const auto& [key, value] : change.labels) {
    if (!is_known && (value || own.empty())) {
      return refusal_for(
          table, Rejection::kNoHost,
          fmt::format("the cluster has no host named {}; see `gracetree host list`", quoted(host)));
    }
    if (!value && !own.contains(key))
      return refusal_for(table, Rejection::kAbsent, fmt::format("{} has no label {}", host, key));
  }
  const Layout before = StoredLayout::read(table.domain());
  Layout after = before;
  after.relabel(change.host, change.labels);
  if (auto refused = check_moves(table, before, after)) return *std::move(refused);
  ChangeReceipt receipt = submit(kMainTable, change, std::nullopt);
  if (receipt) receipt.reason = await_moves(table.domain(), before, after).value_or("");
  return receipt;
} catch (const InputError& error) {
  return refusal_for(table, Rejection::kMalformed, error.what());
}

ChangeReceipt LayoutClient::take_step(const Table& table, Kind kind, std::string_view selector,
                                      std::optional<std::uint64_t> if_revision) {
  std::optional<Rollout> rollout = find_rollout(table);
  if (!rollout) return refusal_for(table, Rejection::kNoRollout);
  LayoutChange change{.kind = kind, .staged_at = rollout->staged_at};
  if (kind != Kind::kWiden) return submit(table.id(), change, if_revision);
  if (auto refused = check_staging(table, selector)) return *std::move(refused);
  change.selector = Selector::parse(selector);
  rollout->widen(Selector::parse(selector));
  std::string count = count_staged(table, *rollout);
  ChangeReceipt receipt = submit(table.id(), change, if_revision);
  if (receipt) receipt.reason = std::move(count);
  return receipt;
}

std::string LayoutClient::count_staged(const Table& table, const Rollout& rollout) const {
  const std::vector<HostProfile> hosts = known_holders(table);
  return fmt::format(
      "the rollout picks {} of {} hosts",
      std::ranges::count_if(hosts, [&](const HostProfile& host) { return rollout.selects(host); }),
      hosts.size());
}

RolloutStatus LayoutClient::status(const Table& table) {
  const std::optional<Rollout> rollout = find_rollout(table);
  if (!rollout) return {.revision = table.revision()};
  RolloutStatus status{true, 0, rollout->staged_at, rollout->selector_texts()};
  const cluster::Tallies answers = client_.add_up(rollout->second);
  std::vector<HostProfile> hosts = known_holders(table);
  std::ranges::sort(hosts, {}, &HostProfile::name);
  for (const HostProfile& host : hosts) {
    const std::optional<Side> side = side_of_host(answers.sums, host.name);
    (!side ? status.missing_hosts : (side == Side::kStable ? status.stable : status.staged).hosts)
        .push_back(host.name);
  }
  Processor processor(table.domain(), "rollout-status", Admission::exempt);
  const auto describe = [&](const Table& rules, Side side, RolloutSide& out) {
    out.rules = rules.totals().rules;
    out.counters = counts_in(tallies_of_side(answers.sums, side), table.domain(), table.id());
    const TimedSection section(processor, timeout_);
    std::erase_if(out.counters, [&](const RuleCount& count) {
      const Rule* const rule = rules.find(count.key);
      return rule == nullptr || !has_counter(details_of(*rule));
    });
  };
  bool goes_on = false;
  read_sides(table, timeout_, [&](const Table& stable, const Table* staged) {
    goes_on = SharedState::of(table).hidden_side == rollout->second && staged != nullptr;
    if (!goes_on) return std::uint64_t{0};
    describe(stable, Side::kStable, status.stable);
    describe(*staged, Side::kStaged, status.staged);
    return status.revision = table.revision();
  });
  return goes_on ? status : RolloutStatus{.revision = table.revision()};
}

RuleClient::Listing list_side(const Table& table, Side side, std::chrono::milliseconds timeout) {
  std::optional<RuleClient::Listing> listing;
  read_sides(table, timeout, [&](const Table& stable, const Table* staged) {
    const Table* const wanted = side == Side::kStable ? &stable : staged;
    listing = wanted != nullptr ? std::optional(list_rules(*wanted, timeout)) : std::nullopt;
    return listing ? listing->revision : 0;
  });
  if (!listing) throw InputError("the table is in no rollout, so it has no staged side");
  return *std::move(listing);
}

std::string remark_on_edit(const Table& table, const RuleEdit& edit, std::chrono::milliseconds timeout) {
  const bool inserts = edit.operation == Operation::kInsert;
  const std::optional<Table> hidden = open_hidden_side(table);
  if (!inserts && (!hidden || (edit.operation == Operation::kErase && edit.match))) return {};
  Processor processor(table.domain(), "rule-edit", Admission::exempt);
  const TimedSection section(processor, timeout);
  std::vector<const Rule*> served;
  std::vector<const Rule*> other;
  table.find_numbered(edit.number, served);
  if (hidden) hidden->find_numbered(edit.number, other);
  if (inserts) {
    if (served.empty() && other.empty()) return {};
    return fmt::format(
        "another rule has the number {}, so later edits must give the match of the one that they mean",
        edit.number);
  }
  if (served.size() != 1 || other.size() != 1 || served[0]->key == other[0]->key) return {};
  return fmt::format(
      "rule {} had a different match on each side of the rollout, and this edit was made on both; see "
      "`gracetree rules list --side staged`",
      edit.number);
}

void add_labels(std::span<cluster::ListedHost> hosts, const Domain& domain) {
  const HostLabels labels = host_labels(domain);
  for (cluster::ListedHost& host : hosts) {
    if (const auto own = labels.find(host.name); own != labels.end())
      host.labels = {own->second.begin(), own->second.end()};
  }
}

}  // namespace gracetree::classifier
