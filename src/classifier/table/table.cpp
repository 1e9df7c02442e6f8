#include "classifier/table/table.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <random>

#include "classifier/cluster/member_domains.hpp"
#include "classifier/forest/forest.hpp"
#include "classifier/index/search.hpp"
#include "classifier/table/digest.hpp"
#include "classifier/table/long_view.hpp"
#include "classifier/table/upgrade.hpp"
#include "classifier/threads.hpp"
#include "classifier/write/lanes.hpp"
#include "gracetree/identity.hpp"
#include "host/os/cancellation.hpp"
#include "host/segment/directory.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kHeaderRegion = "classifier.table";
constexpr std::string_view kUnlinkLogRegion = "classifier.trail";

// A table that an earlier release made must open even if it has filled its heap. Its lookups do without.
void add_unlink_log(const Domain& domain, TableHeader& header) {
  try {
    header.unlink_log =
        static_cast<std::uint64_t>(domain.region(kUnlinkLogRegion, sizeof(UnlinkLog)).data() - domain.base());
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
}

// A copy of the segment may have holes in an extent that was backed later. Nobody uses the table until one
// opener has done this. Another may then meet freed blocks here, to which backing does no harm.
void back_indexes(const Domain& domain, const TableHeader& header) {
  const TableRoot* const root = header.root_in(domain.base());
  if (root == nullptr) return;
  for (const Slot& slot : root->indexes) {
    const Ref index = slot.load();
    const std::size_t bytes = domain.block_bytes(index);
    if (bytes <= kMaxBlockBytes) continue;
    if (const Status status = domain.back({domain.get<std::byte>(index), bytes}); status != Status::ok)
      throw Error(fmt::format("cannot open the rule table: {}", to_string(status)));
  }
}

// Calls `visit(ref)` for each block that one of `parts` of the index points to, having prefetched it.
template <typename Visit>
void for_each_block(const Index& index, Visit visit, unsigned part = 0, unsigned parts = 1) {
  constexpr std::uint64_t kAhead = 8;
  const std::uint64_t end = std::uint64_t{index.bucket_count} * (part + 1) / parts;
  for (std::uint64_t bucket = std::uint64_t{index.bucket_count} * part / parts; bucket < end; ++bucket) {
    for (const Slot& slot : index.buckets[std::min(bucket + kAhead, end - 1)].slots) {
      if (const Ref ref = slot.load()) __builtin_prefetch(index.heap + ref.offset());
    }
    for (const Slot& slot : index.buckets[bucket].slots) {
      if (const Ref ref = slot.load(); is_block(ref)) visit(ref);
    }
  }
}

template <typename Visit>
std::uint64_t scan_part(const TableHeader& header, const Index& index, std::uint32_t part,
                        std::uint32_t parts, Visit visit) {
  if (!index || part >= parts) return 0;
  const auto offer = [&](Ref block) {
    if (header.shows(index.stored(block))) visit(index.rule(block));
  };
  for_each_block(index, offer, part, parts);
  return index.id();
}

// Whether lookups see the change in the journal, whose writer may not yet have turned to its totals.
bool has_taken_effect(const TableHeader& header, const Journal& journal, std::byte* heap) {
  const Journal::Kind kind = journal.kind.load(std::memory_order_acquire);
  if (kind != Journal::Kind::kSwap)
    return kind == Journal::Kind::kStaged && header.load_phase().epoch() >= journal.epoch.load();
  // With no section, the slot may lie in a freed index, and the copy may mix two swaps. The caller then
  // starts again, but what such a slot holds must not be followed.
  const Journal::Swap swap = journal.swap.load();
  return (swap.before || &swap.slot_in(heap) == &header.root) && swap.has_happened(heap);
}

// Fills `found` with the versions of one view that `search(index, visit)` finds or that `belongs(key)`
// accepts.
template <typename Search, typename Belongs>
void find_all(TableHeader& header, std::byte* heap, std::vector<const Rule*>& found, Search search,
              Belongs belongs) {
  const auto find_quickly = [&] {
    found.clear();
    View view(header, heap);
    if (!view.index()) return true;
    search(view.index(), [&](const IndexEntry& entry) {
      if (view.sees(view.index().stored(entry.held))) found.push_back(view.index().rule(entry.held));
      return false;
    });
    return view.complete([&](const StoredRule& version) {
      if (belongs(version.rule.key)) found.push_back(&version.rule);
    });
  };
  const auto find_slowly = [&](LongView view) {
    found.clear();
    if (!view.index()) return view.holds();
    const auto offer = [&](const StoredRule& version) {
      if (belongs(version.rule.key) && view.was_born(version.lifetime())) found.push_back(&version.rule);
    };
    search(view.index(), [&](const IndexEntry& entry) {
      if (view.sees(view.index().stored(entry.held))) found.push_back(view.index().rule(entry.held));
      if (view.is_behind()) view.follow(offer);
      return view.lost();
    });
    view.follow(offer);
    return view.holds();
  };
  bool complete = find_quickly();
  for (unsigned tries = 0; !complete; ++tries) {
    ask_for_staging(header, tries);
    const UnlinkLog* const unlink_log = header.unlink_log_in(heap);
    complete = unlink_log != nullptr ? find_slowly({header, heap, *unlink_log}) : find_quickly();
  }
  sort_found(found);
}

}  // namespace

Table::Table(Domain domain, TableHeader& header)
    : header_(&header), domain_(std::move(domain)), retired_limit_(domain_.counters().retired_limit) {
  if (const std::uint64_t format = header.identity.load() >> 56;
      format > TableHeader::kFormatWithAddressTerms) {
    throw Error(fmt::format("the rule table has format {}, and this release reads up to format {}", format,
                            TableHeader::kFormatWithAddressTerms));
  }
  const std::string name = std::string(host::kLocksRegion) + to_string(domain_.id());
  if (domain_.find_region(name).empty()) back_indexes(domain_, header);
  locks_ = reinterpret_cast<TableLocks*>(domain_.region(name, sizeof(TableLocks)).data());
  if (header.unlink_log.load() == 0) add_unlink_log(domain_, header);
  upgrade(*this);
}

namespace {

// A processor that was busy before its host's first agent closed the domain is not stopped, and would read a
// table that has yet to catch up. The agent makes the table after it has closed the domain.
bool reads_too_early(const Domain& domain) {
  return domain.membership().state == Membership::State::joining &&
         std::ranges::count(domain.readers(), ::getpid(), &ProcessorInfo::process) > 0;
}

// Made before a program's own table, in a domain that a cluster's reader might open.
constexpr std::string_view kOwnRegion = "classifier.own";

void require_standalone(const Domain& domain) {
  if (domain.membership().state == Membership::State::standalone) return;
  throw Error(
      fmt::format("domain {} is that of a cluster's member, and this call is for a table of the program's "
                  "own; use Table::open",
                  domain.name()));
}

}  // namespace

Table Table::create(const Domain& domain, std::uint32_t expected_rules) {
  require_standalone(domain);
  if (may_be_members(domain)) {
    throw Error(
        fmt::format("domain {} could be that of a cluster's member; use Table::open for the cluster's table, "
                    "or Table::create_own for one of the program's own",
                    domain.name()));
  }
  return create_own(domain, expected_rules);
}

Table Table::create_own(const Domain& domain, std::uint32_t expected_rules) {
  if (expected_rules > kMaxCapacity) throw Error(fmt::format("a table holds at most {} rules", kMaxCapacity));
  const host::CancellationHeld held;
  require_standalone(domain);
  if (domain.find_region(kHeaderRegion).empty() && !has_earlier_table(domain) && may_be_members(domain)) {
    refuse_members_domain(domain);
    domain.region(kOwnRegion, 1);
  }
  return TableAccess::create(domain, expected_rules);
}

Table TableAccess::create(const Domain& domain, std::uint32_t expected_rules) {
  const host::CancellationHeld held;
  auto& header = *reinterpret_cast<TableHeader*>(domain.region(kHeaderRegion, sizeof(TableHeader)).data());
  if (header.identity != 0) return {domain, header};
  const std::uint64_t seed = std::random_device{}() & 0xFF'FFFF;
  std::uint64_t unset = 0;
  header.identity.compare_exchange_strong(unset, TableHeader::kFormat << 56 | seed << 32 | expected_rules);
  return {domain, header};
}

std::optional<Table> Table::open_own(const Domain& domain) {
  std::optional<Table> table = TableAccess::open(domain);
  require_standalone(domain);  // afterwards, since an agent closes the domain before it makes its table
  return table;
}

std::optional<Table> Table::open(const Domain& domain) {
  std::optional<Table> table = TableAccess::open(domain);
  if (table && domain.membership().state == Membership::State::standalone &&
      !domain.find_region(kOwnRegion).empty()) {
    throw Error(fmt::format(
        "domain {} holds a program's own table, and not a cluster's; use Table::open_own if that is meant",
        domain.name()));
  }
  return table;
}

std::optional<Table> TableAccess::open(const Domain& domain) {
  auto* header = reinterpret_cast<TableHeader*>(domain.find_region(kHeaderRegion).data());
  if (header != nullptr && header->identity.load() != 0)
    return reads_too_early(domain) ? std::nullopt : std::optional(Table(domain, *header));
  return has_earlier_table(domain) ? std::optional(TableAccess::create(domain)) : std::nullopt;
}

void TableAccess::back_indexes(const Table& table) {
  classifier::back_indexes(table.domain(), header(table));
}

// Each call asks this after it has read, since what it read may be of a later table.
bool Table::exists() const noexcept { return header_->occupant.load() == id_; }

Index Table::index() const noexcept {
  const Index current = header_->index_in(domain_.base());
  return exists() ? current : Index{};
}

const Rule* Table::find(const RuleKey& key) const noexcept {
  if (!key.match.valid()) return nullptr;
  const RuleKey wanted = key.canonical();
  for (;;) {
    View view(*header_, domain_.base());
    if (!view.index()) return nullptr;
    const auto entry =
        locate(view.index(), wanted, [&](const StoredRule& version) { return view.sees(version); });
    const Rule* found = entry ? view.index().rule(entry->held) : nullptr;
    if (view.complete(
            [&](const StoredRule& version) { found = version.rule.key == wanted ? &version.rule : found; }))
      return exists() ? found : nullptr;
  }
}

void Table::find_numbered(std::uint32_t number, std::vector<const Rule*>& found) const {
  find_all(
      *header_, domain_.base(), found,
      [&](const Index& index, auto visit) { for_each_numbered(index, number, visit); },
      [&](const RuleKey& key) { return key.number == number; });
  if (!exists()) found.clear();
}

void Table::find_matching(const Match& match, std::vector<const Rule*>& found) const {
  if (!match.valid()) return found.clear();
  const Match wanted = match.canonical();
  find_all(
      *header_, domain_.base(), found,
      [&](const Index& index, auto visit) { for_each_matching(index, wanted, visit); },
      [&](const RuleKey& key) { return key.match == wanted; });
  if (!exists()) found.clear();
}

std::uint32_t Table::bytes_of(const Rule& rule) const noexcept {
  const auto offset = static_cast<std::uint64_t>(reinterpret_cast<const std::byte*>(&rule) - domain_.base());
  return static_cast<std::uint32_t>(domain_.block_bytes(Ref::from_offset(offset)));
}

void Table::prefetch(std::span<const std::uint32_t> numbers) const noexcept {
  std::array<Ref, kMostPrefetched> blocks;
  const Index current = index();
  for (std::size_t first = 0; current && first < numbers.size(); first += kMostPrefetched)
    prefetch_numbered(current, numbers.subspan(first, std::min(kMostPrefetched, numbers.size() - first)),
                      blocks);
}

void Table::for_each(const std::function<void(const Rule&, Ref)>& visit) const {
  const Index current = index();
  for_each_block(current, [&](Ref block) {
    if (header_->shows(current.stored(block))) visit(*current.rule(block), block);
  });
}

std::uint64_t Table::scan(std::uint32_t part, std::uint32_t parts, std::vector<Rule>& rules) const {
  return scan_part(*header_, index(), part, parts, [&](const Rule* rule) { rules.push_back(*rule); });
}

std::uint64_t Table::scan(std::uint32_t part, std::uint32_t parts, std::vector<const Rule*>& rules) const {
  return scan_part(*header_, index(), part, parts, [&](const Rule* rule) { rules.push_back(rule); });
}

// Each thread sorts what it finds in its part of the index, and then merges one range of numbers from all the
// parts. The caller's section covers them all.
std::vector<const Rule*> Table::in_order(unsigned threads) const {
  struct Entry {
    std::uint32_t number;
    const Rule* rule;
    bool operator<(const Entry& other) const {
      return number != other.number ? number < other.number : rule->key < other.rule->key;
    }
  };
  constexpr std::uint64_t kBucketsWorthAThread = 1 << 15;
  const Index current = index();
  const CoreList cores;  // the caller's, since it holds every free while it waits
  const unsigned parts = threads_for(threads, current.bucket_count / kBucketsWorthAThread, cores);
  std::vector<std::vector<Entry>> runs(parts);
  in_parallel(parts, cores, [&](unsigned part) {
    std::vector<Entry> run;
    const auto add = [&](Ref block) {
      if (header_->shows(current.stored(block)))
        run.push_back({current.rule(block)->key.number, current.rule(block)});
    };
    for_each_block(current, add, part, parts);
    std::sort(run.begin(), run.end());
    runs[part] = std::move(run);
  });
  // Rules fall into parts by their hashes, so the longest run divides the others about evenly.
  const auto& longest = *std::ranges::max_element(runs, {}, &std::vector<Entry>::size);
  const auto start = [&](const std::vector<Entry>& run, unsigned range) {
    if (range == 0 || range == parts || run.empty()) return range == 0 ? run.begin() : run.end();
    return std::lower_bound(run.begin(), run.end(), longest[longest.size() * range / parts]);
  };
  const auto rules_before = [&](unsigned range) {
    std::ptrdiff_t count = 0;
    for (const auto& run : runs) count += start(run, range) - run.begin();
    return count;
  };
  std::vector<const Rule*> rules(static_cast<std::size_t>(rules_before(parts)));
  in_parallel(parts, cores, [&](unsigned range) {
    std::vector<Entry> merged;
    for (const auto& run : runs) merged.insert(merged.end(), start(run, range), start(run, range + 1));
    if (parts > 1) std::stable_sort(merged.begin(), merged.end());
    std::ranges::transform(merged, rules.begin() + rules_before(range), &Entry::rule);
  });
  return rules;
}

TableSummary Table::summary() const {
  TableSummary summary;
  summary.blocks = TableAccess::other_blocks(*this);
  const Index current = index();
  if (!current) return summary;
  for_each_block(current, [&](Ref block) {
    ++summary.blocks;
    if (!header_->shows(current.stored(block))) return;
    ++summary.rules;
    summary.digest += digest_of(*current.rule(block), details_of(*current.rule(block)));
  });
  for (const TupleEntry& entry : current.header->tuples) summary.tuples += entry.bound() != kNoNumber ? 1 : 0;
  return summary;
}

// Acquire: pairs with Editor::write_totals(), which reuses this copy only after turning away from it.
Totals Table::totals() const noexcept {
  constexpr auto kAcquire = std::memory_order_acquire;
  for (;;) {
    const Phase phase = header_->load_phase();
    const Workspace& workspace = header_->workspace_at(phase.source());
    const std::uint64_t in_use = workspace.totals_in_use.load(kAcquire);
    const std::uint64_t next = workspace.journal.totals.load(kAcquire);
    const bool turned = next == in_use + 1 && has_taken_effect(*header_, workspace.journal, domain_.base());
    const StoredTotals& stored = workspace.totals[(turned ? next : in_use) % 2];
    Totals totals{stored.revision.load(kAcquire), stored.rules.load(kAcquire), stored.bytes.load(kAcquire),
                  stored.mark.load(kAcquire)};
    for (const Lane& lane : std::span(header_->lanes).first(header_->lanes_in_use()).subspan(kWorkspaces)) {
      const std::uint64_t changes = changes_made(*header_, domain_.base(), lane);
      totals.revision += changes;
      totals.bytes += lane.gained_after(changes);
    }
    if (workspace.totals_in_use.load(kAcquire) == in_use && workspace.journal.totals.load(kAcquire) == next &&
        header_->load_phase().handovers() == phase.handovers())
      return exists() ? totals : Totals{};
  }
}

bool TableAccess::is_replica(const Table& table) {
  const Domain& domain = table.domain();
  if (domain.membership().state == Membership::State::standalone) return false;
  const auto owner = domain.owner();
  return owner && owner->application == "classifier";
}

std::uint64_t TableAccess::other_blocks(const Table& table) {
  const TableRoot* const root = header(table).root_in(table.domain().base());
  if (root == nullptr) return blocks_of_replica(table);
  const Ref forest = root->forest.load();
  const bool has_trees = forest && table.domain().get<Forest>(forest)->log != forest;
  return blocks_of_replica(table) + 1 + (forest ? 1 : 0) + (has_trees ? 1 : 0) +
         std::ranges::count_if(root->indexes, [](const Slot& slot) { return !!slot.load(); });
}

bool holds_rule(const std::byte* block) noexcept {
  return rule_in(block).key.number != 0 &&
         !reinterpret_cast<const StoredRule*>(block)->lifetime().unobserved();
}

}  // namespace gracetree::classifier
