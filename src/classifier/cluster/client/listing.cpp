// The table is scanned in short sections, so rules that are edited meanwhile may be seen in any state. The
// replica lists their numbers, and they are read again. Each round has fewer to read than the one before.
// The listing is exact after a round during which the revision stays. A change lists its numbers before it
// takes effect, and lookups see it from the very step at which it raises the revision.
#include "classifier/cluster/client/listing.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <unordered_map>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/member_domains.hpp"
#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "classifier/cluster/replica/stored_tables.hpp"
#include "classifier/table/timed_section.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "gracetree/processor.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using Clock = std::chrono::steady_clock;
using cluster::ResumeState;

constexpr std::uint64_t kRulesInSection = 4096;
// One pause spoils an attempt, which in a large table takes longer than the timeout.
constexpr unsigned kLapsForgiven = 16;

// Copies of rules. The few that have details are kept apart, so that the others take no room for them.
struct Copies {
  std::vector<Rule> plain;
  std::vector<NewRule> detailed;

  void add(const Rule& rule, Details details) {
    if (details) {
      detailed.push_back({.rule = rule, .details = std::move(details)});
    } else {
      plain.push_back(rule);
    }
  }

  RuleClient::Listing in_order(std::uint64_t revision) && {
    std::ranges::sort(plain, {}, &Rule::key);
    if (detailed.empty()) return {revision, std::move(plain)};
    std::ranges::sort(detailed, {}, [](const NewRule& each) -> const RuleKey& { return each.rule.key; });
    // A merge from the back, in place.
    std::size_t plain_left = plain.size();
    plain.resize(plain.size() + detailed.size());
    std::vector<Details> details(plain.size());
    for (std::size_t place = plain.size(); !detailed.empty(); detailed.pop_back()) {
      while (plain_left != 0 && plain[plain_left - 1].key > detailed.back().rule.key)
        plain[--place] = plain[--plain_left];
      plain[--place] = detailed.back().rule;
      details[place] = std::move(detailed.back().details);
    }
    return {revision, std::move(plain), std::move(details)};
  }
};

class Lister {
 public:
  Lister(const Table& table, std::chrono::milliseconds timeout, Admission admission)
      : table_(table),
        edited_(SharedState::recent_edits(table)),
        processor_(table.domain(), fmt::format("list/{}", getpid()), admission),
        timeout_(timeout) {}

  // Nothing if the table or its index was replaced meanwhile.
  std::optional<RuleClient::Listing> attempt() {
    const Totals before = table_.totals();
    cursor_ = edited_.ended();
    // A switch is one step too, and may be in hand for good if the agent is dead. No edit comes until it has
    // ended.
    const std::uint64_t begun = edited_.begun();
    const bool switching = begun - cursor_ >= RecentEdits::kSize;
    if (switching) cursor_ = begun;
    edited_rules_.clear();
    Copies copies;
    std::uint64_t revision = 0;
    if (!scan(copies)) return std::nullopt;
    const ResumeState* const resume = ResumeState::find(table_.domain());
    const bool restoring = resume != nullptr && resume->restoring != 0;
    const auto deadline = Clock::now() + timeout_;
    do {
      revision = table_.revision();
      if (!read_edited() || Clock::now() > deadline) return std::nullopt;
    } while (table_.revision() != revision);
    if (has_switched() || (switching && table_.totals() != before)) return std::nullopt;
    const auto was_edited = [&](const Rule& rule) {
      const auto edited = edited_rules_.find(rule.key.number);
      return edited != edited_rules_.end() &&
             (edited->second.whole || edited->second.rules.contains(rule.key.match));
    };
    std::erase_if(copies.plain, was_edited);
    std::erase_if(copies.detailed, [&](const NewRule& each) { return was_edited(each.rule); });
    for (const auto& [number, edited] : edited_rules_) {
      for (const auto& [match, copy] : edited.rules) {
        if (copy) copies.add(copy->rule, copy->details);
      }
    }
    RuleClient::Listing listing = std::move(copies).in_order(revision);
    if (restoring && revision == 0)
      throw cluster::Error(
          "this host has no rules while it restores a checkpoint; list those of another host");
    return listing;
  }

  // Or whether the numbers from the cursor on may have been overwritten, since an edit writes its own first.
  bool has_switched() const { return edited_.begun() - cursor_ >= RecentEdits::kSize; }

 private:
  // What has been read again of the rules with one number.
  struct Namesakes {
    bool whole = false;  // all were, in that round
    std::uint64_t round = 0;
    std::map<Match, std::optional<NewRule>> rules = {};
  };

  static NewRule copy_of(const Rule& rule) { return {.rule = rule, .details = Details::of(rule)}; }

  template <typename Read>
  auto in_section(Read read) {
    const TimedSection section(processor_, timeout_);
    return read();
  }

  bool scan(Copies& copies) {
    const std::uint64_t expected = table_.totals().rules;
    copies.plain.reserve(expected + expected / 8);
    const auto parts = static_cast<std::uint32_t>(expected / kRulesInSection + 1);
    std::optional<std::uint64_t> index;
    for (std::uint32_t part = 0; part < parts; ++part) {
      const std::uint64_t scanned = in_section([&] {
        found_.clear();
        const std::uint64_t shares = table_.scan(part, parts, found_);
        for (const Rule* rule : found_) copies.add(*rule, Details::of(*rule));
        return shares;
      });
      if (std::exchange(index, scanned).value_or(scanned) != scanned || !read_edited()) return false;
    }
    return true;
  }

  // A round reads all the rules of a number once at most, since there may be very many.
  void read_again(std::uint64_t place) {
    const std::optional<std::uint32_t> own = edited_.number_at(place);
    if (!own) return;
    const std::uint32_t number = *own;
    Namesakes& namesakes = edited_rules_[number];
    if (namesakes.whole && namesakes.round == round_) return;
    in_section([&] {
      if (const auto entry = edited_.matches_at(place)) {
        for (const Match& match : {entry->before, entry->after}) {
          const Rule* const rule = table_.find({number, match});
          namesakes.rules[match] = rule != nullptr ? std::optional(copy_of(*rule)) : std::nullopt;
        }
        return;
      }
      table_.find_numbered(number, found_);
      namesakes = {.whole = true, .round = round_};
      for (const Rule* rule : found_)
        namesakes.rules.emplace_hint(namesakes.rules.end(), rule->key.match, copy_of(*rule));
    });
  }

  // False if the listing must start again.
  bool read_edited() {
    const std::uint64_t ended = edited_.ended();
    const std::uint64_t begun = edited_.begun();
    if (has_switched()) return false;
    ++round_;
    for (std::uint64_t place = cursor_; place < begun; ++place) read_again(place);
    if (has_switched()) return false;
    cursor_ = std::max(cursor_, ended);
    return true;
  }

  const Table& table_;
  const RecentEdits edited_;
  Processor processor_;
  const std::chrono::milliseconds timeout_;
  std::uint64_t cursor_ = 0;  // the changes before this have been read since they ended
  std::uint64_t round_ = 0;
  std::unordered_map<std::uint32_t, Namesakes> edited_rules_;
  std::vector<const Rule*> found_;
};

}  // namespace

RuleClient::Listing list_rules(const Table& table, std::chrono::milliseconds timeout, Admission admission) {
  Lister lister(table, timeout, admission);
  std::optional<RuleClient::Listing> listing = lister.attempt();
  unsigned laps = 0;
  // Time without a core says nothing of how fast the table can be listed.
  for (auto deadline = host::thread_cpu_time() + timeout; !listing; listing = lister.attempt()) {
    if (lister.has_switched() && ++laps <= kLapsForgiven) {
      deadline = host::thread_cpu_time() + timeout;
    } else if (host::thread_cpu_time() > deadline) {
      throw cluster::Error("the table changes faster than it can be listed");
    }
  }
  return std::move(*listing);
}

Domain open_local_replica(const cluster::Config& config, const cluster::Member& member) {
  Domain domain = Domain::open(member.domain, {.create = false, .housekeeping = false});
  // An earlier release named the cluster and the member only in the agent's own state.
  const ResumeState* const resume = ResumeState::find(domain);
  const std::optional<Owner> owner = domain.owner();
  if (resume == nullptr || resume->cluster != config.id || (owner && owner->member != member.name)) {
    throw Error(fmt::format("domain {} is not that of {} in this cluster, so its rules are not listed",
                            member.domain, member.name));
  }
  return domain;
}

RuleClient::Listing list_local_rules(const cluster::Config& config, const cluster::Member& member,
                                     std::chrono::milliseconds timeout, std::string_view name) {
  const Domain domain = open_local_replica(config, member);
  if (compact::Header* header = find_compact_table(domain, name))
    return compact::list_rules(domain, *header, std::min(timeout, cluster::Client::kForever));
  const auto table = Table::open(domain, name);
  if (!table && name != kMainTableName) refuse_table(name);
  if (!table) throw Error(member.name + " keeps no rule table");
  RuleClient::Listing listing =
      list_rules(*table, std::min(timeout, cluster::Client::kForever), Admission::exempt);
  if (table->exists()) return listing;
  refuse_placed_table(domain, name);
  refuse_table(name);
}

}  // namespace gracetree::classifier
