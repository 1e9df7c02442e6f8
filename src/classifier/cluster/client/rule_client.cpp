#include <fmt/format.h>

#include <algorithm>

#include "classifier/cluster/client/allotment_keeper.hpp"
#include "classifier/cluster/client/client_parts.hpp"
#include "classifier/cluster/client/difference.hpp"
#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/client/layout_client.hpp"
#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/client/load_forecast.hpp"
#include "classifier/cluster/client/receipts.hpp"
#include "classifier/cluster/client/room_words.hpp"
#include "classifier/cluster/client/slabs.hpp"
#include "classifier/cluster/member_domains.hpp"
#include "classifier/cluster/records/image.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "gracetree/classifier/sets.hpp"
#include "gracetree/classifier/watch.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kOutdatedTable =
    "this host was behind, and opened a table that has been deleted; another may have its name, so start "
    "again";
constexpr std::string_view kWouldEmpty =
    "the table had no rules before its last load, or all of those have expired, so a rollback would empty "
    "it; if "
    "you mean that, add --allow-empty or set allow_empty";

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

Table open_or_name_holder(const cluster::Config& config, cluster::MemberIndex host, cluster::Client& client,
                          std::chrono::milliseconds timeout, std::string_view name) try {
  return open_when_joined(config.members[host], client, timeout, name);
} catch (const NotHeld& error) {
  const cluster::Member& member = config.members[host];
  auto holders = holders_of(config, host, open_hosts_table(member, kMainTableName).domain(), name)
                     .value_or(std::vector<std::string>());
  std::erase(holders, member.name);
  if (holders.empty()) throw;
  throw NotHeld(
      fmt::format("{}; go through a host that holds it, such as {}", error.what(), holders.front()));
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

// The record itself counts for the first edit.
std::uint16_t steps_of(std::span<const RuleEdit> edits) {
  return static_cast<std::uint16_t>(std::clamp<std::size_t>(edits.size(), 1, UINT16_MAX) - 1);
}

// Or 0. The record of a malformed change does not hold its edits, so the verdict cannot say.
std::uint32_t first_invalid(std::span<const RuleEdit> edits) {
  const auto found = std::ranges::find_if_not(edits, is_valid);
  return found != edits.end() ? static_cast<std::uint32_t>(found - edits.begin()) : 0;
}

}  // namespace

ChangeReceipt not_begun(const ChangeReceipt& catching_up) {
  return {.effect = Effect::kRefused,
          .rejection = catching_up.rejection,
          .outcome = catching_up.outcome,
          .reason = catching_up.effect == Effect::kUnknown ? "the cluster did not answer in time"
                                                           : catching_up.reason};
}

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
        table(open_or_name_holder(config, host, client, timeout, scope.table)),
        encoder(cluster_file, member, client, scope, table) {}

  // The client goes first: it runs its last callbacks, and they may use all the rest.
  ~Impl() { owned_client.reset(); }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  // What the log would say of the load now. This spares a hopeless one its upload, and gives the figures.
  ChangeReceipt check_load(RuleClient& self, std::span<const RuleLine> lines,
                           const std::optional<Contents>& contents, const LoadOptions& options,
                           Allotment& needs) {
    const ChangeReceipt now = self.catch_up();
    if (!now) return not_begun(now);
    const Table current = current_table();
    ChangeReceipt checked = judge_load(now, current, lines, contents, options, needs);
    if (checked || current.exists()) return checked;
    // A table that was deleted meanwhile reads as empty, so those figures were not its own.
    const ChangeReceipt later = self.catch_up();
    return later ? checked : not_begun(later);
  }

  ChangeReceipt judge_load(ChangeReceipt now, const Table& current, std::span<const RuleLine> lines,
                           const std::optional<Contents>& contents, const LoadOptions& options,
                           Allotment& needs) {
    const Totals live = current.totals();
    if (!contents) return refusal(Rejection::kMalformed, live.revision);
    if (auto refused = layout.check_load(current, options.stage)) return *std::move(refused);
    if (options.if_revision && options.if_revision != live.revision)
      return refusal(Rejection::kOtherRevision, live.revision);
    if (auto refused = check_address_terms(current.domain(), lines, live.revision))
      return *std::move(refused);
    const LineCounts counts =
        count_lines(lines, time_of_catch_up(current), options.allow_empty.value_or(true));
    now.expired = counts.expired;
    const std::size_t kept_counters = options.stage ? local_counts(current.domain(), current.id()).size() : 0;
    if (counts.counters + kept_counters > counters_left_for(current))
      return refusal(Rejection::kTooManyCounters, live.revision);
    const std::uint64_t size = size_of(contents->totals, counts.counters);
    if (const auto quota = SharedState::of(current).limits.quota.get(); quota && size > *quota) {
      return refusal(Rejection::kOverQuota, live.revision,
                     fmt::format("the {} rules have a size of {} bytes, and the table's quota is {}; raise "
                                 "it with `gracetree tables set`",
                                 contents->totals.rules, size, *quota));
    }
    const std::uint64_t used = SharedState::of(current).footprint(live);
    const bool by_size = encoder.host().judges_by_size();
    const std::uint64_t next =
        by_size ? size
                : span_rule::footprint(contents->sizes) + span_rule::footprint_of_counters(counts.counters);
    const std::uint64_t room = room_left_for(current, encoder.host().limits.now().room);
    const std::uint64_t needed = options.stage ? used + next
                                 : by_size     ? needed_for_load(used, next)
                                               : span_rule::needed_for_load(used, next);
    if (options.stage ? !may_take(left_of(room, used), 0, next) : !may_take(room, used, needed)) {
      const std::string holder = name_holder_of_room(encoder.host());
      return refusal(
          Rejection::kNoRoom, live.revision,
          fmt::format("the {} new rules and the {} old ones need {} MB together, and the table has "
                      "room for {} MB{}{}; {}",
                      contents->totals.rules, live.rules, needed / 1'000'000 + 1, room / 1'000'000,
                      holder.empty() ? "" : ", since ", holder, kRaiseTheHeap));
    }
    needs = {next, counts.counters, options.stage.has_value()};
    return now;
  }

  // Why this host cannot send a change, if its table is placed.
  std::optional<ChangeReceipt> check_placed(const ChangeOptions& options) {
    const HostFigures& figures = encoder.last_host();
    if (figures.table.exists() && !figures.is_placed()) [[likely]]
      return std::nullopt;
    if (!figures.table.exists()) return check_held(figures.table);
    if (options.handler == cluster::HandlerKind{}) return std::nullopt;
    return refusal(
        Rejection::kMalformed, figures.table.revision(),
        "a change of a placed table cannot have a handler, since other hosts do not learn its verdict");
  }

  std::optional<ChangeReceipt> check_held(const Table& current) const try {
    if (!current.exists() &&
        StoredLayout::read_placed(current.domain(), scope.table).id_of_placed(scope.table) == current.id())
      refuse_placed_table(current.domain(), scope.table);
    return std::nullopt;
  } catch (const NotHeld& error) {
    return refusal(Rejection::kNotHeld, 0, error.what());
  }

  // Another client's load may have ended meanwhile, and given back what was allotted for this one.
  ChangeReceipt load_within_allotment(const Allotment& needs, const std::function<ChangeReceipt()>& load) {
    ChangeReceipt receipt;
    for (int tries = encoder.host().is_placed() ? 3 : 1; tries > 0; --tries) {
      if (receipt = allotment.require_for_load(needs); !receipt) return not_begun(receipt);
      receipt = load();
      if (receipt.rejection != Rejection::kNoRoom && receipt.rejection != Rejection::kTooManyCounters) break;
    }
    if (receipt.effect != Effect::kUnknown) allotment.trim();
    return receipt;
  }

  // A host that has restarted since the client was made has a new domain.
  Table current_table() {
    return same_table_in(open_when_joined(member, client, timeout, kMainTableName).domain(), scope.table,
                         table);
  }

  // After a table was replaced or deleted. Unless frees are held, the caller's next change finds its room.
  void await_old_tables() {
    const HostFigures& figures = encoder.host();
    constexpr std::chrono::milliseconds kLongest{1000};
    const auto deadline = std::chrono::steady_clock::now() + std::min(timeout, kLongest);
    while (figures.held_bytes() != 0 && figures.footprint() > figures.limits.now().room / 2 &&
           std::chrono::steady_clock::now() < deadline)
      host::sleep_for(std::chrono::milliseconds(1));
  }

  std::string header(std::optional<std::uint64_t> if_revision, bool must_leave_a_rule = false) {
    Conditions conditions = encoder.conditions_with_room();
    if (must_leave_a_rule) conditions.assumed_block = Conditions::kMustLeaveARule;
    conditions.revision = if_revision;
    return encode_change(conditions);
  }

  std::string header_of_load(const LoadOptions& options) {
    if (!options.stage) return header(options.if_revision);
    Conditions conditions = encoder.conditions_with_room();
    conditions.revision = options.if_revision;
    return LayoutChange{.kind = LayoutChange::Kind::kStage, .selector = Selector::parse(*options.stage)}
        .in_record(conditions);
  }

  // An empty record is taken by a full log too.
  ChangeReceipt change_layout(const std::function<ChangeReceipt(const Table&)>& change) {
    if (const ChangeReceipt now = interpret(client.submit({})); !now) return not_begun(now);
    const Table current = current_table();
    ChangeReceipt receipt =
        current.exists() ? change(current) : check_held(current).value_or(refusal(Rejection::kNoTable, 0));
    explain_missing_table(receipt);
    explain_room(receipt);
    return receipt;
  }

  ChangeReceipt step_rollout(LayoutChange::Kind kind, std::optional<std::uint64_t> if_revision,
                             std::string_view selector = {}) {
    ChangeReceipt receipt = change_layout(
        [&](const Table& current) { return layout.take_step(current, kind, selector, if_revision); });
    if (receipt) allotment.trim();
    return receipt;
  }

  std::string encode_for_tables(TableOperation operation, std::string_view name,
                                const TableSettings& settings = {}) {
    Conditions conditions = encoder.conditions_with_room();
    conditions.quota = settings.quota_bytes;
    conditions.operation = operation;
    conditions.table_name = name;
    std::string placement;
    if (operation == TableOperation::kCreate && settings.placed_on)
      placement =
          LayoutChange{.kind = LayoutChange::Kind::kPlace, .selector = Selector::parse(*settings.placed_on)}
              .encode();
    conditions.layout = placement;
    return encode_change(conditions);
  }

  std::optional<ChangeReceipt> check_settings(TableOperation operation, std::string_view name,
                                              const TableSettings& settings) try {
    if (settings.placed_on && name == kMainTableName && operation == TableOperation::kSet)
      return refusal(Rejection::kMalformed, 0, "every host holds main, so it cannot be placed");
    if (settings.placed_on) {
      if (const ChangeReceipt now = interpret(client.submit({})); !now) return not_begun(now);
      if (auto refused = layout.check_selector(current_table(), *settings.placed_on)) return refused;
    }
    // Only its holders know whether a table is within a quota.
    if (operation == TableOperation::kSet && (settings.quota_bytes || !settings.placed_on))
      Table::open(encoder.host().table.domain(), name);
    return std::nullopt;
  } catch (const NotHeld& error) {
    return refusal(Rejection::kNotHeld, 0, error.what());
  }

  ChangeReceipt change_tables(TableOperation operation, std::string_view name,
                              const TableSettings& settings = {}) {
    if (!TableName::is_valid(name)) {
      return refusal(
          Rejection::kMalformed, 0,
          fmt::format("a table's name is a letter or digit, and then up to {} of those, '.', '_' and '-'",
                      kMaxTableNameBytes - 1));
    }
    if (operation == TableOperation::kDelete && name == kMainTableName)
      return refusal(Rejection::kMalformed, 0, "main stays for good; load an empty file to clear it");
    if (auto refused = check_settings(operation, name, settings)) return *std::move(refused);
    if (operation == TableOperation::kSet && settings.placed_on) {
      if (settings.quota_bytes) {
        if (ChangeReceipt receipt = change_tables(operation, name, {settings.quota_bytes}); !receipt)
          return receipt;
      }
      return layout.place(current_table(), name, *settings.placed_on);
    }
    const bool is_new_kind = operation == TableOperation::kSet || settings.quota_bytes || settings.placed_on;
    ChangeReceipt receipt = interpret(
        client.submit({.update = encode_for_tables(operation, name, settings),
                       .needs = is_new_kind ? cluster::FeatureLevel::k0_8 : cluster::FeatureLevel::k0_7}));
    if (receipt && operation == TableOperation::kDelete) await_old_tables();
    if (receipt.rejection == Rejection::kNoRoom)
      receipt.reason = explain_no_room(encoder.last_host(), Wanting::kNewTable);
    if (receipt.rejection == Rejection::kOverQuota)
      receipt.reason = explain_low_quota(encoder.last_host(), name);
    return receipt;
  }

  ChangeReceipt receive(const cluster::Receipt& receipt, const BlocksOnTheirWay::Blocks& blocks,
                        std::uint32_t invalid_edit) {
    ChangeReceipt change = interpret(receipt);
    if (change.rejection == Rejection::kMalformed) change.edit = invalid_edit;
    for (const BlocksOnTheirWay::Block& block : blocks) {
      if (change.effect != Effect::kRefused) encoder.remember_block(block.bytes);
      if (change.effect == Effect::kUnknown && block.may_join)
        encoder.remember_join(block.number, block.parts);
    }
    encoder.on_their_way.remove(blocks);
    explain_missing_table(change);
    explain_room(change);
    return change;
  }

  void explain_room(ChangeReceipt& receipt) const {
    if (receipt.rejection == Rejection::kNoRoom) receipt.reason = explain_no_room(encoder.last_host());
    if (receipt.rejection == Rejection::kOverQuota) receipt.reason = explain_quota(encoder.last_host());
    if (receipt.rejection == Rejection::kNoRoom || receipt.rejection == Rejection::kOverQuota)
      name_side(receipt);
  }

  // The end of an outdated table does not show that no table has its name.
  void explain_missing_table(ChangeReceipt& receipt) const {
    if (receipt.rejection == Rejection::kNoTable && !has_latest_table)
      receipt = refusal(Rejection::kSessionEnded, 0, std::string(kOutdatedTable));
  }

  void require_own(const Table& current) const {
    if (current.id() == table.id() && current.exists()) return;
    refuse_placed_table(current.domain(), scope.table);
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
  ChangeEncoder encoder;
  LayoutClient layout{cluster_file, host_index, client, encoder, timeout};
  AllotmentKeeper allotment{client, encoder};

  struct Unanswered {
    Impl* impl = nullptr;
    Done done;
    BlocksOnTheirWay::Blocks blocks;
    std::uint32_t invalid_edit = 0;
    AllotmentKeeper::Claim claim;
  };
  Slabs<Unanswered> unanswered;
};

RuleClient::RuleClient(const cluster::Config& config, cluster::MemberIndex host,
                       cluster::ClientOptions options, RuleScope scope)
    : impl_(std::make_unique<Impl>(config, host, options, std::move(scope))) {}

RuleClient::~RuleClient() = default;

RuleClient::Parts RuleClient::parts() { return {impl_->encoder, impl_->loader, impl_->timeout}; }
const Table& RuleClient::table() const { return impl_->table; }
bool RuleClient::has_latest_table() const { return impl_->has_latest_table; }
cluster::Client& RuleClient::cluster() { return impl_->client; }

// This client will not hear whether the change is refused.
RuleClient::Encoded RuleClient::encode(std::span<const RuleEdit> edits,
                                       std::optional<std::uint64_t> if_revision) const {
  impl_->encoder.remember_block(largest_given(edits));
  Encoded change = impl_->encoder.encode(edits, {.if_revision = if_revision});
  impl_->allotment.end(impl_->allotment.begin(edits, change.retired_bytes, false));
  for (const RuleEdit& edit : edits) {
    if (may_join(edit)) impl_->encoder.remember_join(edit.number, DetailParts::of(edit.details.get()));
  }
  return change;
}

void RuleClient::submit(std::span<const RuleEdit> edits, Done done, const ChangeOptions& options) {
  const Encoded change = impl_->encoder.encode(edits, options);
  if (auto refused = impl_->check_placed(options)) [[unlikely]] {
    // An empty record keeps the answer in its place among the others.
    return impl_->client.submit(
        {}, [done = std::move(done), refused = *std::move(refused)](const cluster::Receipt& /*receipt*/) {
          if (done) done(refused);
        });
  }
  const auto place = impl_->unanswered.put(
      {impl_.get(), std::move(done), impl_->encoder.on_their_way.add(edits), first_invalid(edits),
       impl_->allotment.begin(edits, change.retired_bytes, options.emergency)});
  impl_->client.submit({change.update, change.retired_bytes, options.handler, options.payload,
                        steps_of(edits), options.emergency, change.needs},
                       [place](const cluster::Receipt& receipt) {
                         const Impl::Unanswered own = place.take();
                         own.impl->allotment.end(own.claim);
                         const ChangeReceipt answer =
                             own.impl->receive(receipt, own.blocks, own.invalid_edit);
                         if (own.done) own.done(answer);
                       });
}

ChangeReceipt RuleClient::submit(std::span<const RuleEdit> edits, const ChangeOptions& options) {
  const Encoded change = impl_->encoder.encode(edits, options);
  if (auto refused = impl_->check_placed(options)) return *std::move(refused);
  const BlocksOnTheirWay::Blocks blocks = impl_->encoder.on_their_way.add(edits);
  const AllotmentKeeper::Claim claim = impl_->allotment.begin(edits, change.retired_bytes, options.emergency);
  ChangeReceipt receipt = impl_->receive(
      impl_->client.submit({change.update, change.retired_bytes, options.handler, options.payload,
                            steps_of(edits), options.emergency, change.needs}),
      blocks, first_invalid(edits));
  impl_->allotment.end(claim);
  if (receipt && !options.emergency &&
      std::ranges::count(edits, Operation::kErase, &RuleEdit::operation) != 0)
    impl_->allotment.trim();
  return receipt;
}

ChangeReceipt RuleClient::submit(const RuleEdit& edit, const ChangeOptions& options) {
  return submit(std::span(&edit, 1), options);
}

ChangeReceipt RuleClient::catch_up() { return submit(std::span<const RuleEdit>()); }

ChangeReceipt RuleClient::load(std::span<const RuleLine> lines, const LoadOptions& options) {
  const std::optional<Contents> contents = contents_of(lines, options.rule_bytes);
  Allotment needs;
  ChangeReceipt checked = impl_->check_load(*this, lines, contents, options, needs);
  if (!checked) return checked;
  std::string count;
  if (options.stage)
    count =
        impl_->layout.count_staged(impl_->current_table(), {.selectors = {Selector::parse(*options.stage)}});
  const auto write = [&](std::ostream& out) {
    const auto rule_at = [&](std::uint64_t index) {
      return ImageRule{lines[index], block_bytes(options.rule_bytes, lines[index].details.get())};
    };
    write_image(out, contents->totals, rule_at, 0, 0, contents->sizes);
  };
  const std::string header = impl_->header_of_load(options);
  ChangeReceipt receipt = impl_->load_within_allotment(needs, [&] {
    return interpret_load(
        impl_->loader.load(write, {header, impl_->timeout, options.progress, table().id(), options.confirm}));
  });
  receipt.expired = checked.expired;
  if (receipt && options.stage) {
    receipt.discarded = receipt.revision - checked.revision - 1;
    receipt.reason = std::move(count);
  }
  impl_->explain_room(receipt);
  if (receipt) impl_->await_old_tables();
  return receipt;
}

ChangeReceipt RuleClient::preview(std::span<const RuleLine> lines, LoadPreview& preview,
                                  const LoadOptions& options) {
  Allotment needs;
  ChangeReceipt checked =
      impl_->check_load(*this, lines, contents_of(lines, options.rule_bytes), options, needs);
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
  if (auto refused = impl_->check_held(impl_->encoder.host().table)) return *std::move(refused);
  if (auto refused = impl_->layout.check_load(impl_->encoder.host().table, {})) return *std::move(refused);
  const std::string header = impl_->header(options.if_revision, !options.allow_empty.value_or(false));
  ChangeReceipt receipt{.rejection = Rejection::kNoRoom};
  for (bool is_first = true;
       receipt.rejection == Rejection::kNoRoom || receipt.rejection == Rejection::kTooManyCounters;
       is_first = false) {
    if (!impl_->allotment.double_it(receipt.rejection) && !is_first) break;
    receipt = interpret_load(
        impl_->loader.roll_back({header, impl_->timeout, options.progress, table().id(), options.confirm}));
  }
  if (receipt.effect != Effect::kUnknown) impl_->allotment.trim();
  if (receipt.effect == Effect::kRefused && receipt.reason.ends_with(kRollbackLeavesNoRule))
    return refusal(Rejection::kMalformed, impl_->encoder.host().table.revision(), std::string(kWouldEmpty));
  impl_->explain_missing_table(receipt);
  impl_->explain_room(receipt);
  explain_missing_set(table().domain(), receipt);
  if (!receipt) return receipt;
  impl_->await_old_tables();
  const RollbackValue value = RollbackValue::unpack(receipt.revision);
  receipt.revision = value.revision(impl_->encoder.host().table.revision());
  receipt.discarded = value.discarded;
  return receipt;
}

RuleClient::Listing RuleClient::list() {
  const Table current = open_when_joined(impl_->member, impl_->client, impl_->timeout, impl_->scope.table);
  Listing listing = list_rules(current, impl_->timeout);
  impl_->require_own(current);
  return listing;
}

RuleClient::Listing RuleClient::list(Side side) {
  const Table current = open_when_joined(impl_->member, impl_->client, impl_->timeout, impl_->scope.table);
  Listing listing = list_side(current, side, impl_->timeout);
  impl_->require_own(current);
  return listing;
}

RuleClient::Difference RuleClient::diff(std::span<const RuleLine> lines) {
  if (!contents_of(lines, kMinRuleBytes)) throw InputError("the lines are not valid, or not in order of key");
  // If the table has been deleted, list() says so.
  if (const ChangeReceipt now = catch_up(); !now && now.rejection != Rejection::kNoTable)
    throw cluster::Error("cannot learn whether this host has every change: " + now.reason);
  const Listing listing = list();
  return {listing.revision, edits_between(listing, lines, time_of_catch_up(impl_->current_table()))};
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

ChangeReceipt RuleClient::label_host(std::string_view host, const std::vector<std::string>& changes) {
  ChangeReceipt receipt = impl_->change_layout(
      [&](const Table& table) { return impl_->layout.label_host(table, host, changes); });
  receipt.revision = 0;
  return receipt;
}

ChangeReceipt RuleClient::widen_rollout(std::string_view selector, std::optional<std::uint64_t> if_revision) {
  return impl_->step_rollout(LayoutChange::Kind::kWiden, if_revision, selector);
}

ChangeReceipt RuleClient::promote_rollout(std::optional<std::uint64_t> if_revision) {
  return impl_->step_rollout(LayoutChange::Kind::kPromote, if_revision);
}

ChangeReceipt RuleClient::abort_rollout(std::optional<std::uint64_t> if_revision) {
  return impl_->step_rollout(LayoutChange::Kind::kAbort, if_revision);
}

RolloutStatus RuleClient::rollout_status() {
  if (const ChangeReceipt now = interpret(impl_->client.submit({})); !now)
    throw cluster::Error("cannot learn whether this host has every change: " + now.reason);
  const Table current = impl_->current_table();
  RolloutStatus status = impl_->layout.status(current);
  impl_->require_own(current);
  return status;
}

std::vector<TableInfo> RuleClient::tables() {
  if (const ChangeReceipt now = interpret(impl_->client.submit({})); !now)
    throw cluster::Error("cannot learn whether this host has every change: " + now.reason);
  return impl_->layout.tables(
      open_when_joined(impl_->member, impl_->client, impl_->timeout, kMainTableName).domain());
}

ChangeReceipt RuleClient::create_table(std::string_view name, const TableSettings& settings) {
  return impl_->change_tables(TableOperation::kCreate, name, settings);
}

ChangeReceipt RuleClient::set_table(std::string_view name, const TableSettings& settings) {
  return impl_->change_tables(TableOperation::kSet, name, settings);
}

ChangeReceipt RuleClient::delete_table(std::string_view name) {
  return impl_->change_tables(TableOperation::kDelete, name);
}

ChangeReceipt RuleClient::delete_table(const TableInfo& table, const LoadOptions& options) {
  const std::string header = impl_->encode_for_tables(TableOperation::kDelete, table.name);
  ChangeReceipt receipt = interpret_load(impl_->loader.load(
      [](std::ostream&) {}, {header, impl_->timeout, options.progress, table.id, options.confirm}));
  if (receipt) impl_->await_old_tables();
  return receipt;
}

}  // namespace gracetree::classifier
