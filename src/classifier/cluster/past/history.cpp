#include "gracetree/classifier/history.hpp"

#include <fmt/format.h>

#include "classifier/cluster/past/cluster_events.hpp"
#include "classifier/cluster/past/set_history.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/details/details.hpp"
#include "classifier/text/times.hpp"
#include "cluster/client/session.hpp"
#include "cluster/history/survey.hpp"
#include "host/os/bulk_work.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using cluster::history::Base;
using cluster::history::time_of;
using Candidate = TableReplay::Candidate;

RuleLine as_line(const NewRule& each) {
  return {each.rule.key, each.rule.action, each.rule.version, each.details};
}

// The rules of `some` that `others` does not have as they are. Both are in order of key.
std::vector<NewRule> unmatched(const std::vector<NewRule>& some, const std::vector<NewRule>& others) {
  std::vector<NewRule> rules;
  auto other = others.begin();
  for (const NewRule& each : some) {
    while (other != others.end() && other->rule.key < each.rule.key) ++other;
    if (other == others.end() || as_line(*other) != as_line(each) || other->bytes != each.bytes)
      rules.push_back(each);
  }
  return rules;
}

// A line does not show its block's size, so a rule that only gets another block has not changed.
std::vector<NewRule> without_sizes(std::vector<NewRule> rules) {
  for (NewRule& each : rules) each.bytes = 0;
  return rules;
}

std::vector<RuleLine> as_lines(const std::vector<NewRule>& rules) {
  std::vector<RuleLine> lines;
  std::ranges::transform(rules, std::back_inserter(lines), as_line);
  return lines;
}

// The edits that put `old` back in place of `present`. A rule whose key stays is replaced, and keeps its
// count.
std::vector<RuleEdit> edits_back(const std::vector<NewRule>& old, const std::vector<NewRule>& present,
                                 std::uint64_t unchanged_since) {
  const auto has = [](const std::vector<NewRule>& rules, const RuleKey& key) {
    return std::ranges::binary_search(rules, key, {}, [](const NewRule& each) { return each.rule.key; });
  };
  std::vector<RuleEdit> edits;
  for (const auto& [rule, bytes, details] : present) {
    if (has(old, rule.key)) continue;
    edits.push_back({.operation = Operation::kErase,
                     .number = rule.key.number,
                     .match = rule.key.match,
                     .details = without_notes(rule.key.match, details),
                     .if_unchanged_since = unchanged_since});
  }
  for (const auto& [rule, bytes, details] : old) {
    const bool stays = has(present, rule.key);
    edits.push_back({stays ? Operation::kReplace : Operation::kInsert, rule.key.number, rule.key.match,
                     rule.action, rule.version, bytes,
                     stays ? overriding(rule.key.match, details.get()) : details, unchanged_since});
  }
  return edits;
}

void keep_only_expired(std::vector<std::uint32_t>& numbers, std::vector<NewRule>& old,
                       std::vector<NewRule>& present) {
  numbers.clear();
  for (const NewRule& each : unmatched(old, present)) numbers.push_back(each.rule.key.number);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  const auto is_spared = [&](const NewRule& each) {
    return !std::ranges::binary_search(numbers, each.rule.key.number);
  };
  std::erase_if(old, is_spared);
  std::erase_if(present, is_spared);
}

bool fit_one_change(std::span<const RuleEdit> edits) {
  constexpr std::size_t kBytesForConditions = 1024;
  return edits.size() <= kMaxEditsInRecord &&
         encode_change({}, edits).size() + kBytesForConditions <= cluster::kMaxRecordBytes;
}

// A load leaves out the rules that have expired.
bool has_live_rule(const RuleClient::Listing& listing, LogTime now) {
  for (std::size_t index = 0; index < listing.rules.size(); ++index) {
    if (!has_expired(listing.line(index).details.get(), now)) return true;
  }
  return false;
}

}  // namespace

// One call's view of the history, and of the table as the host has it now.
class RuleHistory::Inquiry {
 public:
  // Gives what `work` makes of an Inquiry. If a coordinator fails, or gives up the part that is being read,
  // the work begins again.
  static auto run(const RuleHistory& history, const auto& work) {
    const host::BulkWork bulk;
    for (std::optional<std::chrono::steady_clock::time_point> deadline;;
         host::sleep_for(std::chrono::milliseconds(100))) {
      try {
        Inquiry inquiry(history);
        return work(inquiry);
      } catch (const cluster::history::Unavailable&) {
        const auto now = std::chrono::steady_clock::now();
        deadline = deadline.value_or(now + history.timeout_);
        if (now > *deadline || history.stop_.stop_requested()) throw;
      }
    }
  }

  const TableInfo& table() const {
    if (!table_) refuse_table(name_);
    return *table_;
  }
  const MemberNames& names() const { return names_; }
  const protocol::LogPoint& end() const { return kept_.span.end; }
  LogTime end_time() const { return time_of(kept_.span.end_time_ms); }

  // From the last base that is no later than the time. If the history has the whole log, `is_since` takes any
  // earlier time too.
  TableReplay replay_from(std::optional<LogTime> time, bool is_since) const {
    const std::vector<Base>& bases = kept_.span.bases;
    const LogTime first = time_of(bases.front().time_ms), last = end_time();
    if (time && (is_since ? *time < first && bases.front().has_file() : *time < first || *time > last)) {
      throw InputError(fmt::format("the history does not have that time; it goes from {} to {}",
                                   format_time(first), format_time(last)));
    }
    const Base* base = &bases.front();
    for (const Base& later : bases) base = time && time_of(later.time_ms) < *time ? &later : base;
    return {*kept_.source, *base, kept_.heap_bytes, table_ ? table_->id : kMainTable};
  }

  // From the last base at which the table is at least `margin` revisions short of this one.
  std::unique_ptr<TableReplay> replay_to(std::uint64_t revision, std::uint64_t margin) const {
    const bool exists = margin <= revision && revision <= table().revision;
    std::uint64_t oldest = 0;
    for (std::size_t place = exists ? kept_.span.bases.size() : 1; place-- > 0;) {
      const Base& base = kept_.span.bases[place];
      auto replay = std::make_unique<TableReplay>(*kept_.source, base, kept_.heap_bytes, table().id);
      oldest = replay->revision() + margin;
      if (exists && oldest <= revision) return replay;
    }
    refuse(revision, oldest);
  }

  [[noreturn]] void refuse(std::uint64_t revision, std::uint64_t oldest) const {
    if (oldest > table().revision) {
      throw InputError(
          fmt::format("the history has no change of {}, which is at revision {}", name_, table().revision));
    }
    throw InputError(fmt::format("the history does not have revision {} of {}; it has revisions {} to {}",
                                 revision, name_, oldest, table().revision));
  }

 private:
  explicit Inquiry(const RuleHistory& history) : name_(history.table_), names_(names_in(history.config_)) {
    const cluster::ClientOptions options{
        .timeout = history.timeout_, .wait_for_room = true, .stop = &history.stop_};
    RuleClient main(history.config_, history.host_, options);
    // The first record brings the host up to date. The second shows how far the history must reach to have
    // the tables as they were read in between.
    catch_up(main);
    for (const TableInfo& table : list_tables(main.table().domain())) {
      if (table.name == name_) table_ = table;
    }
    if (table_ && !table_->is_held) {
      for (const TableInfo& table : main.tables()) {
        if (table.id == table_->id) table_ = table;
      }
    }
    const protocol::Position position = catch_up(main);
    names_.merge(cluster::Session(history.config_, history.host_, options)
                     .call({{"verb", "names"}})
                     .get<MemberNames>());
    kept_ = cluster::history::find_longest_history(history.config_, history.host_, position, history.stop_);
  }

  static protocol::Position catch_up(RuleClient& client) {
    const ChangeReceipt receipt = RuleClient::interpret(client.cluster().submit({}));
    if (!receipt) throw cluster::Error("cannot learn where the log ends: " + receipt.reason);
    return {static_cast<std::uint64_t>(receipt.position)};
  }

  const std::string name_;
  MemberNames names_;
  std::optional<TableInfo> table_;
  cluster::history::Kept kept_;
};

RuleHistory::RuleHistory(cluster::Config config, cluster::MemberIndex host, std::string_view table,
                         std::chrono::milliseconds timeout, std::stop_token stop)
    : config_(std::move(config)),
      host_(host),
      table_(table),
      timeout_(std::min(timeout, cluster::Client::kForever)),
      stop_(std::move(stop)) {}

void RuleHistory::changes(const HistoryQuery& query,
                          const std::function<bool(const PastChange&)>& visit) const {
  if (query.number && (*query.number == 0 || *query.number > kMaxRuleNumber))
    throw InputError(fmt::format("a rule's number is from 1 to {}", kMaxRuleNumber));
  std::optional<TableId> id;
  std::optional<std::uint64_t> seen_through;  // so that a second try repeats nothing, and leaves nothing out
  Inquiry::run(*this, [&](const Inquiry& inquiry) {
    if (std::exchange(id, inquiry.table().id).value_or(*id) != *id) refuse_table(table_);
    TableReplay replay = inquiry.replay_from(query.since, true);
    if (seen_through && replay.revision() > *seen_through)
      throw cluster::Error("the history was given up faster than it was read");
    seen_through = seen_through.value_or(replay.revision());
    bool is_wanted = false;
    std::vector<std::uint32_t> numbers;
    std::vector<NewRule> old;
    const auto before = [&](const Candidate& change) {
      is_wanted = change.record.time >= query.since.value_or(LogTime::min()) &&
                  (!query.number || change.is_switch() ||
                   std::ranges::count(change.edits, *query.number, &RuleEdit::number) != 0);
      if (!is_wanted) return;
      numbers = query.number ? std::vector{*query.number} : numbers_of(change.edits);
      old = without_sizes(replay.rules_numbered(numbers));
    };
    const auto changed = [&](const Candidate& change) {
      if (replay.revision() <= *seen_through) return true;
      seen_through = replay.revision();
      if (!is_wanted) return true;
      const std::vector<NewRule> present = without_sizes(replay.rules_numbered(numbers));
      PastChange past = describe(change, replay.revision(), inquiry.names());
      past.before = as_lines(unmatched(old, present));
      past.after = as_lines(unmatched(present, old));
      return (query.number && past.before.empty() && past.after.empty()) || visit(past);
    };
    replay.run(inquiry.end(), {.before = before, .changed = changed});
  });
}

std::vector<WatchedChange> RuleHistory::watched_after(TableId table, std::uint64_t revision) const {
  constexpr std::size_t kMostBytes = 32 << 20;
  return Inquiry::run(*this, [&](const Inquiry& inquiry) {
    if (inquiry.table().id != table) refuse_table(table_);
    const auto replay = inquiry.replay_to(revision, 0);
    std::vector<WatchedChange> changes;
    std::size_t bytes = 0;
    std::vector<NewRule> old;
    const auto before = [&](const Candidate& change) {
      if (change.is_expiry()) old = replay->rules_numbered(numbers_of(change.edits));
    };
    const auto changed = [&](const Candidate& change) {
      if (replay->revision() <= revision) return true;
      // A restore skips revisions.
      if (replay->revision() != revision + changes.size() + 1) return false;
      PastChange past = describe(change, replay->revision(), inquiry.names());
      WatchedChange& next = changes.emplace_back(
          WatchedChange{past.revision, past.kind, past.time, std::move(past.author), {}});
      if (next.kind == ChangeKind::kEdits) next.edits.assign(change.edits.begin(), change.edits.end());
      // The two sides of a rollout may lose different rules, and the history does not tell the host's side.
      if (next.kind == ChangeKind::kExpiry && !replay->stored().staged_on.empty())
        next.kind = ChangeKind::kLoad;
      if (next.kind == ChangeKind::kExpiry)
        next.edits = edits_back({}, unmatched(old, replay->rules_numbered(numbers_of(change.edits))), 0);
      bytes += sizeof next + next.edits.size() * sizeof(RuleEdit) + change.record.update.size();
      return bytes < kMostBytes && next.revision < inquiry.table().revision;
    };
    replay->run(inquiry.end(), {.before = before, .changed = changed});
    if (changes.empty()) inquiry.refuse(revision, replay->revision());
    return changes;
  });
}

RuleClient::Listing RuleHistory::list(const Moment& moment) const {
  if (moment.revision.has_value() == moment.time.has_value())
    throw InputError("give either a revision or a time");
  return Inquiry::run(*this, [&](const Inquiry& inquiry) {
    if (moment.time) {
      TableReplay replay = inquiry.replay_from(moment.time, false);
      replay.run(inquiry.end(), {.until = moment.time});
      if (auto listing = replay.list(table_, moment.side)) return *std::move(listing);
      throw NoTable(fmt::format("there was no table {} at that time", table_));
    }
    const std::uint64_t revision = moment.revision.value_or(0);
    const auto replay = inquiry.replay_to(revision, 0);
    if (revision == 0 && moment.side == Side::kStable) return RuleClient::Listing{};
    if (replay->revision() < revision)
      replay->run(inquiry.end(),
                  {.changed = [&](const Candidate&) { return replay->revision() < revision; }});
    // A restore skips revisions.
    if (replay->revision() != revision) inquiry.refuse(revision, replay->revision());
    return replay->list(table_, moment.side).value_or(RuleClient::Listing{});
  });
}

void RuleHistory::set_changes(std::string_view name, std::optional<LogTime> since,
                              const std::function<bool(const PastSetChange&)>& visit) const {
  cluster::Position seen_through{};
  Inquiry::run(*this, [&](const Inquiry& inquiry) {
    TableReplay replay = inquiry.replay_from(since, true);
    replay_set_changes(replay, inquiry.end(), inquiry.names(), name, since, seen_through, visit);
  });
}

SetListing RuleHistory::set_at(std::string_view name, const Moment& moment) const {
  if (moment.revision.has_value() == moment.time.has_value())
    throw InputError("give either a revision or a time");
  return Inquiry::run(*this, [&](const Inquiry& inquiry) {
    TableReplay replay = inquiry.replay_from(moment.time, false);
    return replay_set_to(replay, inquiry.end(), name, moment);
  });
}

std::vector<ClusterEvent> RuleHistory::events(std::optional<LogTime> since) const {
  std::vector<ClusterEvent> events = Inquiry::run(*this, [&](const Inquiry& inquiry) {
    TableReplay replay = inquiry.replay_from(since, true);
    return replay_events(replay, inquiry.end(), inquiry.names());
  });
  std::erase_if(events,
                [&](const ClusterEvent& event) { return event.time < since.value_or(LogTime::min()); });
  return events;
}

// The replay goes on to the log's end, so the conditions need to reach back only that far.
Undo RuleHistory::undo_of(std::uint64_t revision) const {
  return Inquiry::run(*this, [&](const Inquiry& inquiry) {
    const auto replay = inquiry.replay_to(revision, 1);
    Undo undo;
    std::vector<std::uint32_t> numbers;
    std::vector<NewRule> old, present;
    std::uint64_t previous = 0;
    bool was_empty = true;  // A table is empty before its restore, which skips revisions.
    std::vector<NewRule> old_staged;
    std::size_t rules_left = 0;
    const auto count_rules = [&] {
      return replay->rules_numbered(numbers).size() + replay->rules_numbered(numbers, Side::kStaged).size();
    };
    const auto before = [&](const Candidate& change) {
      if (replay->revision() >= revision) return;
      previous = replay->revision();
      if (previous + 1 != revision) return;
      if (const auto listing = change.is_switch() ? replay->list(table_, Side::kStable) : std::nullopt)
        was_empty = !has_live_rule(*listing, inquiry.end_time());
      undo.rule_bytes = replay->smallest_block();
      old = replay->rules_numbered(numbers = numbers_of(change.edits));
      old_staged = replay->rules_numbered(numbers, Side::kStaged);
    };
    const auto changed = [&](const Candidate& change) {
      if (replay->revision() < revision) return true;
      if (replay->revision() == revision) {
        if (change.layout && change.layout->kind != LayoutChange::Kind::kPromote) {
          throw InputError(
              fmt::format("revision {} is a step of a rollout that left the stable side as it was, so it has "
                          "no revert; use "
                          "`gracetree rules rollout abort` to end a rollout",
                          revision));
        }
        if (change.is_switch()) undo.revision_to_load = previous;
        present = replay->rules_numbered(numbers);
        const std::vector<NewRule> staged = replay->rules_numbered(numbers, Side::kStaged);
        if (as_lines(unmatched(old, present)) != as_lines(unmatched(old_staged, staged)) ||
            as_lines(unmatched(present, old)) != as_lines(unmatched(staged, old_staged))) {
          undo.conflict = "the change was made during a rollout, whose two sides had different rules there";
          return false;
        }
        if (change.is_expiry()) keep_only_expired(numbers, old, present);
        rules_left = count_rules();
        return true;
      }
      if (previous + 1 < revision && !undo.revision_to_load) inquiry.refuse(revision, replay->revision());
      const auto is_touched = [&](const RuleEdit& edit) {
        return std::ranges::binary_search(numbers, edit.number);
      };
      const auto spares_them = [&] {
        return std::ranges::none_of(change.edits, is_touched) ||
               (change.is_expiry() && count_rules() == rules_left);
      };
      if (!undo.revision_to_load && !change.is_switch() && spares_them()) return true;
      const PastChange later = describe(change, replay->revision(), inquiry.names());
      undo.conflict = fmt::format(
          "revision {}, by {} at {}, has touched the same rules since; "
          "edit those rules, or load what `gracetree rules list --at-revision` prints",
          later.revision, later.author, format_time(later.time));
      return false;
    };
    replay->run(inquiry.end(), {.before = before, .changed = changed});
    if (undo.revision_to_load && was_empty) {
      throw InputError(fmt::format(
          "the table had no rule before revision {}, or all of those have expired, so a revert would empty "
          "it; to do that, load an empty file with --allow-empty",
          revision));
    }
    if (!undo.conflict.empty()) return undo;
    undo.edits = edits_back(unmatched(old, present), unmatched(present, old), replay->revision());
    if (fit_one_change(undo.edits)) return undo;
    if (replay->revision() != revision) {
      throw InputError(
          fmt::format("undoing revision {0} takes more edits or bytes than one change may have, and a load "
                      "would lose the later changes; `gracetree rules list --at-revision {1}` gives the old "
                      "rules",
                      revision, previous));
    }
    undo.edits.clear();
    undo.revision_to_load = previous;
    return undo;
  });
}

ChangeReceipt RuleHistory::revert(std::uint64_t revision, RuleClient& client) const {
  const Undo undo = undo_of(revision);
  if (!undo.conflict.empty()) return undo.refusal();
  if (!undo.revision_to_load) return client.submit(undo.edits);
  const RuleClient::Listing listing = list({.revision = undo.revision_to_load});
  std::vector<RuleLine> lines;
  lines.reserve(listing.rules.size());
  for (std::size_t index = 0; index < listing.rules.size(); ++index) lines.push_back(listing.line(index));
  return client.load(lines, {.if_revision = revision, .rule_bytes = undo.rule_bytes});
}

}  // namespace gracetree::classifier
