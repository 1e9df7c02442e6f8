#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/client/load_forecast.hpp"
#include "classifier/cluster/client/slabs.hpp"
#include "classifier/cluster/records/image.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/held_room.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "gracetree/classifier/watch.hpp"
#include "gracetree/processor.hpp"
#include "host/os/atomics.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kTooLarge =
    "the change's new blocks would pass retired_limit_bytes, or its record is too long; make it in parts";
constexpr std::string_view kOutdatedTable =
    "this host was behind, and opened a table that has been deleted; another may have its name, so start "
    "again";

std::string describe(Rejection rejection, std::uint64_t revision) {
  switch (rejection) {
    case Rejection::kExists:
      return "the table already has this rule";
    case Rejection::kAbsent:
      return "there is no such rule";
    case Rejection::kAmbiguous:
      return "several rules have this number; give the match of the one that you mean";
    case Rejection::kNoRoom:
      return "the table has no room; delete rules, or raise heap_bytes in the cluster file";
    case Rejection::kOtherRevision:
      return fmt::format("the table is at revision {}", revision);
    case Rejection::kOvertaken:
      return "another load came first";
    case Rejection::kOutgrown:
      return "the rule was given a larger block while the change was on its way; send it again";
    case Rejection::kNoTable:
      return "there is no such table";
    case Rejection::kTableExists:
      return "a table has that name already";
    case Rejection::kTooManyTables:
      return fmt::format("a cluster has at most {} tables beside main", kMaxNamedTables);
    case Rejection::kTooManyCounters:
      return fmt::format("at most {} rules may have counters, in all the tables together", kMaxCounters);
    case Rejection::kSessionEnded:
      return "the writer's session has ended; send the change again";
    default:
      return "the change is not valid";
  }
}

ChangeReceipt refusal(Rejection rejection, std::uint64_t revision, std::string reason = {}) {
  return {.effect = Effect::kRefused,
          .rejection = rejection,
          .outcome = cluster::Outcome::kRejected,
          .revision = revision,
          .reason = reason.empty() ? describe(rejection, revision) : std::move(reason)};
}

// For a load or a rollback whose host could not catch up first.
ChangeReceipt not_begun(const ChangeReceipt& catching_up) {
  return {.effect = Effect::kRefused,
          .rejection = catching_up.rejection,
          .outcome = catching_up.outcome,
          .reason = catching_up.effect == Effect::kUnknown ? "the cluster did not answer in time"
                                                           : catching_up.reason};
}

ChangeReceipt interpret_load(const cluster::LoadReceipt& receipt) {
  switch (receipt.outcome) {
    case cluster::LoadOutcome::kSwitched:
      return RuleClient::interpret({cluster::Outcome::kOk, receipt.position, receipt.verdict});
    case cluster::LoadOutcome::kRejected:
      return RuleClient::interpret({cluster::Outcome::kRejected, receipt.position, receipt.verdict});
    case cluster::LoadOutcome::kRefused:
      return {.effect = Effect::kRefused,
              .rejection = rejection_of(receipt.verdict),
              .outcome = receipt.refusal,
              .reason = receipt.reason};
    default:
      return {.reason = receipt.reason};
  }
}

Table open_when_joined(const cluster::Member& member, cluster::Client& client,
                       std::chrono::milliseconds timeout, std::string_view name) {
  if (member.role != cluster::Role::kHost) {
    throw std::invalid_argument(
        fmt::format("{} is a coordinator; rules are changed through a host", member.name));
  }
  if (!client.wait_until_joined(timeout)) {
    throw cluster::Error(fmt::format(
        "{} has not joined the cluster, so its rules may be stale; see `gracetree status`", member.name));
  }
  try {
    return open_hosts_table(member, name);
  } catch (const InputError&) {
    // The table may have just been created through another host.
    if (!client.submit({}))
      throw cluster::Error(fmt::format("{} lacks the table, and cannot catch up", member.name));
    return open_hosts_table(member, name);
  }
}

// Another host may have just given the name to a new table. With no root this soon gives up, so that the
// host's own rules can still be read.
bool learn_latest_table(const cluster::Config& config, cluster::MemberIndex host, cluster::Client& client,
                        const cluster::ClientOptions& options, std::string_view name) {
  if (name == kMainTableName) return true;
  open_when_joined(config.members[host], client, options.timeout, kMainTableName);
  return static_cast<bool>(
      cluster::Client(config, host, {.timeout = options.timeout, .stop = options.stop}).submit({}));
}

RuleScope checked(RuleScope scope) {
  require_author(scope.author);
  return scope;
}

// What a table would hold.
struct Contents {
  Totals totals;
  BlockSizes sizes;

  void add(std::uint32_t bytes, std::uint32_t rules) {
    const std::size_t block = Domain::rounded_bytes(bytes);
    totals.rules += rules;
    totals.bytes += block * rules;
    sizes.add(static_cast<std::uint32_t>(block), rules);
  }
};

// Nothing unless the lines are sound. They may take gigabytes, so they are read only once.
std::optional<Contents> contents_of(std::span<const RuleLine> lines, std::uint32_t rule_bytes) {
  if (rule_bytes < kMinRuleBytes || rule_bytes > kMaxRuleBytes || lines.size() > Table::kMaxCapacity)
    return std::nullopt;
  Contents contents;
  for (const RuleKey* previous = nullptr; const RuleLine& line : lines) {
    if (!Edit{.key = line.key, .details = line.details}.valid() || line.key != line.key.canonical() ||
        (previous != nullptr && *previous >= line.key))
      return std::nullopt;
    previous = &line.key;
    if (line.details) contents.add(block_bytes(rule_bytes, line.details.get()), 1);
  }
  if (contents.totals.rules < lines.size())
    contents.add(rule_bytes, static_cast<std::uint32_t>(lines.size() - contents.totals.rules));
  contents.sizes.end_change();
  return contents;
}

// The most that an edit's new block can be, if a replacement finds one of `assumed_block`.
std::uint32_t new_block(const RuleEdit& edit, std::uint32_t assumed_block = kMinRuleBytes) {
  const std::uint32_t kept = edit.operation == Operation::kReplace ? assumed_block : kMinRuleBytes;
  const std::uint32_t with_details = edit.details ? kept + edit.details->size() : kMinRuleBytes;
  return std::min(std::max(edit.bytes.value_or(kept), with_details), kMaxRuleBytes);
}

std::uint64_t declared_bytes(std::span<const RuleEdit> edits, std::uint32_t assumed_block) {
  std::uint64_t bytes = 0;
  for (const RuleEdit& edit : edits) bytes += share_of_span(new_block(edit, assumed_block));
  return bytes;
}

// What erasures retire beyond the least block, for which declared_bytes() has counted each.
std::uint64_t erased_bytes(std::span<const RuleEdit> edits, std::uint32_t assumed_block) {
  const auto erasures =
      static_cast<std::uint64_t>(std::ranges::count(edits, Operation::kErase, &RuleEdit::operation));
  return erasures * (assumed_block - kMinRuleBytes);
}

// The record itself counts for the first edit.
std::uint16_t steps_of(std::span<const RuleEdit> edits) {
  return static_cast<std::uint16_t>(std::clamp<std::size_t>(edits.size(), 1, UINT16_MAX) - 1);
}

std::uint32_t largest_given(std::span<const RuleEdit> edits) {
  std::uint32_t largest = kMinRuleBytes;
  for (const RuleEdit& edit : edits) {
    if (new_block(edit) > largest && is_valid(edit)) largest = new_block(edit);
  }
  return largest;
}

// A replacement can join a new match to a kept comment, or the reverse. A later edit of the same change then
// finds a block that is up to a comment larger than any that the table has or an edit gives.
std::uint32_t with_growth(std::uint32_t block, std::span<const RuleEdit> edits) {
  std::set<std::uint32_t> grown;
  for (const RuleEdit& edit : edits) {
    if (edit.operation != Operation::kReplace) continue;
    if (grown.contains(edit.number)) {
      return static_cast<std::uint32_t>(
          Domain::rounded_bytes(std::min<std::size_t>(block + kMaxCommentBytes + 1, kMaxRuleBytes)));
    }
    if (edit.details && &edit != &edits.back()) grown.insert(edit.number);
  }
  return block;
}

// Or 0. The record of a malformed change does not hold its edits, so the verdict cannot say.
std::uint32_t first_invalid(std::span<const RuleEdit> edits) {
  const auto found = std::ranges::find_if_not(edits, is_valid);
  return found != edits.end() ? static_cast<std::uint32_t>(found - edits.begin()) : 0;
}

// The blocks that a client's changes give to rules, from when each is sent until this host has applied it.
class BlocksOnTheirWay {
 public:
  using Blocks = std::vector<std::pair<std::uint32_t, std::uint32_t>>;  // numbers and bytes

  Blocks add(std::span<const RuleEdit> edits) {
    Blocks added;
    for (const RuleEdit& edit : edits) {
      if (new_block(edit) > kMinRuleBytes && is_valid(edit)) added.emplace_back(edit.number, new_block(edit));
    }
    if (added.empty()) return added;
    const std::lock_guard lock(mutex_);
    blocks_.insert(added.begin(), added.end());
    for (const auto& block : added) sizes_.insert(block.second);
    largest_ = *sizes_.rbegin();
    return added;
  }
  void remove(const Blocks& added) {
    if (added.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const auto& block : added) {
      blocks_.erase(blocks_.find(block));
      sizes_.erase(sizes_.find(block.second));
    }
    largest_ = sizes_.empty() ? 0 : *sizes_.rbegin();
  }
  std::uint32_t largest() const { return largest_; }
  std::uint32_t largest(std::uint32_t number) const {
    const std::lock_guard lock(mutex_);
    const auto after = blocks_.upper_bound({number, UINT32_MAX});
    return after != blocks_.begin() && std::prev(after)->first == number ? std::prev(after)->second : 0;
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<Blocks::value_type> blocks_;
  std::multiset<std::uint32_t> sizes_;
  std::atomic<std::uint32_t> largest_ = 0;
};

}  // namespace

void require_author(std::string_view author) {
  if (author.size() > kMaxNameBytes || !is_printable(author))
    throw InputError(
        fmt::format("an author is up to {} bytes of UTF-8, with no control characters", kMaxNameBytes));
}

class RuleClient::Impl {
 public:
  Impl(const cluster::Config& config, cluster::MemberIndex host, const cluster::ClientOptions& options,
       RuleScope given)
      : cluster_file(config),
        host_index(host),
        scope(checked(std::move(given))),
        member(config.members.at(host)),
        timeout(std::min(options.timeout, cluster::Client::kForever)),
        owned_client(std::make_unique<cluster::Client>(config, host, options)),
        client(*owned_client),
        loader(config, host),
        has_latest_table(learn_latest_table(config, host, client, options, scope.table)),
        table(open_when_joined(member, client, timeout, scope.table)),
        shared(SharedState::of(table)),
        limits(table.domain(), config) {}

  // The client goes first: it runs its last callbacks, and they may use all the rest.
  ~Impl() { owned_client.reset(); }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  // What the log would say of the load now. This spares a hopeless one its upload, and gives the figures.
  ChangeReceipt check_load(RuleClient& self, std::span<const RuleLine> lines,
                           const std::optional<Contents>& contents, const LoadOptions& options) {
    ChangeReceipt now = self.catch_up();
    if (!now) return not_begun(now);
    const Table current = current_table();
    const Totals live = current.totals();
    if (!contents) return refusal(Rejection::kMalformed, live.revision);
    if (options.if_revision && options.if_revision != live.revision)
      return refusal(Rejection::kOtherRevision, live.revision);
    const LineCounts counts = count_lines(lines, time_of_catch_up(current), options.allow_empty);
    now.expired = counts.expired;
    if (counts.counters > counters_left_for(current))
      return refusal(Rejection::kTooManyCounters, live.revision);
    const std::uint64_t used = SharedState::of(current).footprint(live);
    const std::uint64_t next = contents->sizes.footprint() + footprint_of_counters(counts.counters);
    Conditions room = limits.now();
    for (const TableInfo& other : list_tables(current.domain()))
      room.room -= other.id != current.id() ? std::min(room.room, other.used_bytes) : 0;
    if (!has_room_for_load(room.room, used, next)) {
      return refusal(
          Rejection::kNoRoom, live.revision,
          fmt::format("the {} new rules and the {} old ones need {} MB together, and the table has "
                      "room for {} MB; raise heap_bytes in the cluster file",
                      contents->totals.rules, live.rules, needed_for_load(used, next) / 1'000'000 + 1,
                      room.room / 1'000'000));
    }
    return now;
  }

  // A host that has restarted since the client was made has a new domain.
  Table current_table() {
    return same_table_in(open_when_joined(member, client, timeout, kMainTableName).domain());
  }

  // Of all the tables, and of what they have left to wait for frees. Every change asks, so the totals, which
  // the applier keeps writing, are read only if need be.
  std::uint64_t footprint() const {
    const std::uint64_t counted = main_shared.sizes.footprint.load(std::memory_order_relaxed);
    return (counted != 0 ? counted : main_shared.footprint(main.totals())) +
           main_shared.named_bytes.load(std::memory_order_relaxed) + held_bytes();
  }
  std::uint64_t held_bytes() const { return main_shared.held_room.bytes_now(main.domain()); }

  // After a table was replaced or deleted. Unless frees are held, the caller's next change finds its room.
  void await_old_tables() const {
    constexpr std::chrono::milliseconds kLongest{1000};
    const auto deadline = std::chrono::steady_clock::now() + std::min(timeout, kLongest);
    while (held_bytes() != 0 && footprint() > limits.now().room / 2 &&
           std::chrono::steady_clock::now() < deadline)
      host::sleep_for(std::chrono::milliseconds(1));
  }

  std::string header(std::optional<std::uint64_t> if_revision) const {
    const Conditions room = limits.now();
    return encode_change({.revision = if_revision,
                          .room = room.room,
                          .retired_reserve = room.retired_reserve,
                          .author = scope.author,
                          .session = scope.session,
                          .held_rule = HeldRule::kOrdinary});
  }

  ChangeReceipt change_tables(TableOperation operation, std::string_view name) {
    if (!TableName::is_valid(name)) {
      return refusal(
          Rejection::kMalformed, 0,
          fmt::format("a table's name is a letter or digit, and then up to {} of those, '.', '_' and '-'",
                      kMaxTableNameBytes - 1));
    }
    if (operation == TableOperation::kDelete && name == kMainTableName)
      return refusal(Rejection::kMalformed, 0, "main stays for good; load an empty file to clear it");
    Conditions conditions = limits.now();
    conditions.operation = operation;
    conditions.table_name = name;
    conditions.author = scope.author;
    conditions.session = scope.session;
    conditions.held_rule = HeldRule::kOrdinary;
    ChangeReceipt receipt = interpret(client.submit({.update = encode_change(conditions)}));
    if (receipt && operation == TableOperation::kDelete) await_old_tables();
    explain_held_room(receipt);
    return receipt;
  }

  // Notes a block that the table may have. The next load does away with it.
  void remember_block(std::uint32_t bytes) const {
    forget_blocks_before_load();
    host::raise(largest_known_, bytes);
  }

  // The largest block that a replacement may find, if it follows all that this client has sent.
  std::uint32_t largest_block(std::span<const RuleEdit> sending) const {
    const std::uint32_t sent = on_their_way.largest();  // first, as they leave it for largest_known_
    forget_blocks_before_load();
    if (outgrown_.load(std::memory_order_relaxed) && outgrown_.exchange(false)) learn_largest_block();
    return static_cast<std::uint32_t>(Domain::rounded_bytes(std::max<std::uint64_t>(
        {sent, largest_given(sending), largest_known_, shared.largest_staged_block, shared.largest_block})));
  }

  struct NamedBlocks {
    std::uint32_t largest = 0;
    std::uint64_t erased = 0;  // As erased_bytes(), by each rule's own block.
  };

  // The blocks of the rules that these edits replace or erase, as this host has them now or will after this
  // client's earlier changes, and those that they give. Nothing if the domain is gone, or has no room for a
  // processor.
  std::optional<NamedBlocks> named_blocks(std::span<const RuleEdit> edits) const try {
    const Table current = has_old_domain_ ? reopened() : table;
    Processor processor(current.domain(), "rule-client", Admission::exempt);
    NamedBlocks named{.largest = largest_given(edits)};
    std::vector<const Rule*> found;
    std::map<std::uint32_t, std::uint32_t> by_number;
    for (const RuleEdit& edit : edits) {
      if (edit.bytes || edit.operation == Operation::kInsert) continue;
      std::uint32_t& block = by_number[edit.number];
      if (block == 0) {
        // Those on their way come first, as they leave there for the table.
        block = std::max<std::uint32_t>(kMinRuleBytes, on_their_way.largest(edit.number));
        const Guard guard(processor);
        current.find_numbered(edit.number, found);
        for (const Rule* rule : found) block = std::max(block, current.bytes_of(*rule));
      }
      named.largest = std::max(named.largest, block);
      if (edit.operation == Operation::kErase) named.erased += Domain::rounded_bytes(block) - kMinRuleBytes;
    }
    named.largest = static_cast<std::uint32_t>(Domain::rounded_bytes(named.largest));
    return named;
  } catch (const std::exception&) {
    return std::nullopt;
  }

  Encoded encode(std::span<const RuleEdit> edits, const ChangeOptions& options) const;

  ChangeReceipt receive(const cluster::Receipt& receipt, const BlocksOnTheirWay::Blocks& blocks,
                        std::uint32_t invalid_edit) {
    ChangeReceipt change = interpret(receipt);
    if (change.rejection == Rejection::kMalformed) change.edit = invalid_edit;
    if (change.effect != Effect::kRefused) {
      for (const auto& block : blocks) remember_block(block.second);
    }
    on_their_way.remove(blocks);
    if (change.rejection == Rejection::kOutgrown) outgrown_ = true;
    explain_missing_table(change);
    explain_held_room(change);
    return change;
  }

  void explain_held_room(ChangeReceipt& receipt) const {
    if (const std::uint64_t held = receipt.rejection == Rejection::kNoRoom ? held_bytes() : 0) {
      receipt.reason = fmt::format(
          "the table has no room while {} MB of old tables and rules wait to be freed; `gracetree status` "
          "says "
          "who holds frees",
          held / 1'000'000);
    }
  }

  // The end of an outdated table does not show that no table has its name.
  void explain_missing_table(ChangeReceipt& receipt) const {
    if (receipt.rejection == Rejection::kNoTable && !has_latest_table)
      receipt = refusal(Rejection::kSessionEnded, 0, std::string(kOutdatedTable));
  }

  void require_own(const Table& current) const {
    if (current.id() == table.id() && current.exists()) return;
    if (has_latest_table) refuse_table(scope.table);
    throw cluster::Error(std::string(kOutdatedTable));
  }

  const cluster::Config cluster_file;
  const cluster::MemberIndex host_index;
  const RuleScope scope;
  const cluster::Member member;
  const std::chrono::milliseconds timeout;
  std::unique_ptr<cluster::Client> owned_client;
  cluster::Client& client;
  const cluster::Loader loader;
  const bool has_latest_table;  // or else the name may have passed to another before the client was made
  const Table table;
  const SharedState& shared;
  const Table main = Table::open(table.domain()).value_or(table);
  const SharedState& main_shared = SharedState::of(main);
  const RoomLimits limits;
  BlocksOnTheirWay on_their_way;

  struct Unanswered {
    Impl* impl = nullptr;
    Done done;
    BlocksOnTheirWay::Blocks blocks;
    std::uint32_t invalid_edit = 0;
  };
  Slabs<Unanswered> unanswered;

 private:
  // Or else the old handle, if the table has been deleted.
  Table same_table_in(const Domain& domain) const {
    const std::optional<Table> found = Table::open(domain, scope.table);
    return found && found->id() == table.id() ? *found : table;
  }
  Table reopened() const { return same_table_in(open_hosts_table(member, kMainTableName).domain()); }

  void forget_blocks_before_load() const {
    const std::uint64_t last_switch = shared.last_switch.load(std::memory_order_relaxed);
    if (known_since_.load(std::memory_order_relaxed) == last_switch) return;
    largest_known_ = 0;
    known_since_ = last_switch;
  }

  // `shared` may be of a domain that the host no longer has.
  void learn_largest_block() const {
    try {
      const Table current = reopened();
      host::raise(largest_known_, SharedState::of(current).largest_block);
      has_old_domain_ = current.domain().id() != table.domain().id();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the change finds the host away too
    }
  }

  mutable std::atomic<std::uint64_t> largest_known_ = 0;
  mutable std::atomic<std::uint64_t> known_since_ = 0;
  mutable std::atomic<bool> outgrown_ = false;
  mutable std::atomic<bool> has_old_domain_ = false;
};

RuleClient::RuleClient(const cluster::Config& config, cluster::MemberIndex host,
                       cluster::ClientOptions options, RuleScope scope)
    : impl_(std::make_unique<Impl>(config, host, options, std::move(scope))) {}

RuleClient::~RuleClient() = default;

const Table& RuleClient::table() const { return impl_->table; }
bool RuleClient::has_latest_table() const { return impl_->has_latest_table; }
cluster::Client& RuleClient::cluster() { return impl_->client; }

// The heap holds the table as of the last free, and all that has been allocated since. So it is the new
// blocks that count against the cap on retired bytes. That bounds insertions too while frees are held.
RuleClient::Encoded RuleClient::Impl::encode(std::span<const RuleEdit> edits,
                                             const ChangeOptions& options) const {
  const Conditions room = limits.now();
  const std::uint64_t retired_reserve = room.retired_reserve.value_or(0);
  const std::uint64_t left = left_for_old_versions(room, footprint());
  Conditions conditions = needs_room(edits) ? room : Conditions{};
  conditions.revision = options.if_revision;
  if (needs_room(edits) || (!edits.empty() && edits.front().operation == Operation::kErase))
    conditions.held_rule = options.emergency ? HeldRule::kEmergency : HeldRule::kOrdinary;
  // An emergency may borrow only what old versions have left of the cap.
  if (options.emergency && conditions.retired_reserve > kExtentUnitBytes && held_bytes() != 0) {
    conditions.retired_reserve = retired_reserve - std::min(retired_reserve - kExtentUnitBytes,
                                                            main.domain().counters().retired_bytes);
  }
  conditions.table = table.id();
  conditions.author = scope.author;
  conditions.session = scope.session;
  conditions.assumed_block = with_growth(largest_block(edits), edits);
  std::uint64_t bytes = declared_bytes(edits, conditions.assumed_block);
  std::uint64_t erased = erased_bytes(edits, conditions.assumed_block);
  // One large rule must not make a change of small ones too large for the cap, or its erasures fill the cap.
  const bool seems_too_large = bytes + erased > left / 2;
  if (const auto named = seems_too_large || erased > left / 64 ? named_blocks(edits) : std::nullopt) {
    if (seems_too_large) conditions.assumed_block = with_growth(named->largest, edits);
    bytes = declared_bytes(edits, conditions.assumed_block);
    erased = named->erased;
  }
  bytes = std::min<std::uint64_t>(bytes, UINT32_MAX);
  // The root knows only the cap. So that it is reached when what is left is, each byte counts for more.
  if (left < retired_reserve) bytes = bytes * (retired_reserve / kRoomUnit) / (left / kRoomUnit);
  // Erasures take no more of the heap, so they never make a change too large.
  if (erased != 0) bytes = std::max(bytes, std::min(bytes + erased, limits.cap_now()));
  return {encode_change(conditions, edits),
          static_cast<std::uint32_t>(std::min<std::uint64_t>(bytes, UINT32_MAX))};
}

// This client will not hear whether the change is refused.
RuleClient::Encoded RuleClient::encode(std::span<const RuleEdit> edits,
                                       std::optional<std::uint64_t> if_revision) const {
  impl_->remember_block(largest_given(edits));
  return impl_->encode(edits, {.if_revision = if_revision});
}

ChangeReceipt RuleClient::interpret(const cluster::Receipt& receipt) {
  if (receipt.outcome == cluster::Outcome::kOk) {
    return {.effect = Effect::kApplied,
            .outcome = cluster::Outcome::kOk,
            .revision = receipt.verdict.value,
            .position = receipt.position};
  }
  if (receipt.outcome == cluster::Outcome::kRejected) {
    ChangeReceipt rejected = refusal(rejection_of(receipt.verdict), receipt.verdict.value);
    rejected.edit = failed_edit_of(receipt.verdict);
    rejected.position = receipt.position;
    return rejected;
  }
  return {.effect = receipt.outcome == cluster::Outcome::kUnknown ? Effect::kUnknown : Effect::kRefused,
          .outcome = receipt.outcome,
          .position = receipt.position,
          .reason = std::string(receipt.outcome == cluster::Outcome::kTooLarge
                                    ? kTooLarge
                                    : cluster::describe(receipt.outcome))};
}

void RuleClient::submit(std::span<const RuleEdit> edits, Done done, const ChangeOptions& options) {
  const Encoded change = impl_->encode(edits, options);
  const auto place = impl_->unanswered.put(
      {impl_.get(), std::move(done), impl_->on_their_way.add(edits), first_invalid(edits)});
  impl_->client.submit({change.update, change.retired_bytes, options.handler, options.payload,
                        steps_of(edits), options.emergency},
                       [place](const cluster::Receipt& receipt) {
                         const Impl::Unanswered own = place.take();
                         own.done(own.impl->receive(receipt, own.blocks, own.invalid_edit));
                       });
}

ChangeReceipt RuleClient::submit(std::span<const RuleEdit> edits, const ChangeOptions& options) {
  const Encoded change = impl_->encode(edits, options);
  const BlocksOnTheirWay::Blocks blocks = impl_->on_their_way.add(edits);
  return impl_->receive(impl_->client.submit({change.update, change.retired_bytes, options.handler,
                                              options.payload, steps_of(edits), options.emergency}),
                        blocks, first_invalid(edits));
}

ChangeReceipt RuleClient::submit(const RuleEdit& edit, const ChangeOptions& options) {
  return submit(std::span(&edit, 1), options);
}

ChangeReceipt RuleClient::catch_up() { return submit(std::span<const RuleEdit>()); }

ChangeReceipt RuleClient::load(std::span<const RuleLine> lines, const LoadOptions& options) {
  const std::optional<Contents> contents = contents_of(lines, options.rule_bytes);
  ChangeReceipt checked = impl_->check_load(*this, lines, contents, options);
  if (!checked) return checked;
  const auto write = [&](std::ostream& out) {
    const auto rule_at = [&](std::uint64_t index) {
      return ImageRule{lines[index], block_bytes(options.rule_bytes, lines[index].details.get())};
    };
    write_image(out, contents->totals, rule_at, 0, 0, contents->sizes);
  };
  const std::string header = impl_->header(options.if_revision);
  ChangeReceipt receipt = interpret_load(
      impl_->loader.load(write, {header, impl_->timeout, options.progress, table().id(), options.confirm}));
  receipt.expired = checked.expired;
  if (receipt) impl_->await_old_tables();
  return receipt;
}

ChangeReceipt RuleClient::preview(std::span<const RuleLine> lines, LoadPreview& preview,
                                  const LoadOptions& options) {
  ChangeReceipt checked = impl_->check_load(*this, lines, contents_of(lines, options.rule_bytes), options);
  if (checked) preview = compare(list(), lines, time_of_catch_up(impl_->current_table()));
  return checked;
}

// A rollback travels apart from this client's changes, so those must be in the log or barred from it first.
// One that has ended as unknown may still wait at the root, and only a later verdict shows that it does not.
// A full log still takes the empty record that gives it.
ChangeReceipt RuleClient::roll_back(const LoadOptions& options) {
  const auto began = std::chrono::steady_clock::now();
  const auto waited = [&] {
    return std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now() - began);
  };
  ChangeReceipt earlier;
  while ((earlier = interpret(impl_->client.submit({}))).outcome == cluster::Outcome::kBusy &&
         waited() < impl_->timeout)
    host::sleep_for(std::chrono::milliseconds(5));
  if (!earlier) return not_begun(earlier);
  const std::string header = impl_->header(options.if_revision);
  ChangeReceipt receipt = interpret_load(
      impl_->loader.roll_back({header, impl_->timeout, options.progress, table().id(), options.confirm}));
  impl_->explain_missing_table(receipt);
  if (!receipt) return receipt;
  impl_->await_old_tables();
  const RollbackValue value = RollbackValue::unpack(receipt.revision);
  receipt.revision = value.revision(impl_->table.revision());
  receipt.discarded = value.discarded;
  return receipt;
}

RuleClient::Listing RuleClient::list() {
  const Table current = open_when_joined(impl_->member, impl_->client, impl_->timeout, impl_->scope.table);
  Listing listing = list_rules(current, impl_->timeout);
  impl_->require_own(current);
  return listing;
}

std::unique_ptr<RuleWatch> RuleClient::watch(std::uint64_t revision) const {
  auto changes =
      std::make_unique<RuleWatch>(impl_->cluster_file, impl_->host_index, revision, impl_->scope.table);
  // A name never returns to a table, so if it is this client's now, it was when the watch opened it.
  impl_->require_own(open_hosts_table(impl_->member, impl_->scope.table));
  return changes;
}

RuleCounts RuleClient::counters() {
  const Table current = open_when_joined(impl_->member, impl_->client, impl_->timeout, impl_->scope.table);
  RuleCounts counts = add_up_counters(impl_->client, current);
  impl_->require_own(current);
  return counts;
}

ChangeReceipt RuleClient::begin_session(std::uint64_t previous) {
  const std::string update =
      previous != 0
          ? encode_change({.author = impl_->scope.author, .session = previous, .ends_session = true})
          : "";
  return interpret(impl_->client.submit({.update = update, .emergency = previous != 0}));
}

ChangeReceipt RuleClient::create_table(std::string_view name) {
  return impl_->change_tables(TableOperation::kCreate, name);
}

ChangeReceipt RuleClient::delete_table(std::string_view name) {
  return impl_->change_tables(TableOperation::kDelete, name);
}

}  // namespace gracetree::classifier
