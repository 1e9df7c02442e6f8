#include "classifier/cluster/client/change_encoder.hpp"

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/replica/stored_tables.hpp"
#include "gracetree/processor.hpp"
#include "host/os/atomics.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::classifier {

// Every change asks, so the totals, which the applier keeps writing, are read only if need be.
std::uint64_t HostFigures::footprint() const {
  const std::uint64_t counted = main_shared.sizes().footprint.load(std::memory_order_relaxed);
  return (counted != 0 || judges_by_size() ? counted : main_shared.footprint(main.totals())) +
         main_shared.named_bytes.load(std::memory_order_relaxed) + held_bytes();
}

ChangeEncoder::ChangeEncoder(const cluster::Config& config, const cluster::Member& member,
                             const cluster::Client& client, const RuleScope& scope, Table table)
    : config_(config),
      member_(member),
      client_(client),
      scope_(scope),
      current_(&domains_.emplace_back(std::move(table), config)) {}

const HostFigures& ChangeEncoder::host() {
  if (const cluster::Incarnation latest = client_.incarnation(); latest != incarnation_) [[unlikely]]
    follow_host(latest);
  return *current_;
}

// A new domain has a new incarnation. A table that has been deleted keeps its last figures.
void ChangeEncoder::follow_host(cluster::Incarnation incarnation) {
  const host::CancellationHeld held;
  const std::lock_guard lock(mutex_);
  try {
    const Table& old = domains_.back().table;
    const Domain domain = open_hosts_table(member_, kMainTableName).domain();
    const Table table = same_table_in(domain, scope_.table, old);
    if (table.domain().id() != old.domain().id()) current_ = &domains_.emplace_back(table, config_);
    // A placed table may yet come to the new domain.
    if (table.domain().id() == domain.id() || !current_.load()->is_placed()) incarnation_ = incarnation;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the change finds the host away too
  }
}

void ChangeEncoder::forget_blocks_before_load(const HostFigures& figures) {
  const std::uint64_t last_switch = figures.shared.last_switch().load(std::memory_order_relaxed);
  if (known_since_.load(std::memory_order_relaxed) == last_switch) return;
  largest_known_ = 0;
  unheard_joins_.clear();
  known_since_ = last_switch;
}

void ChangeEncoder::remember_block(std::uint32_t bytes) {
  forget_blocks_before_load(last_host());
  host::raise(largest_known_, bytes);
}

void ChangeEncoder::remember_join(std::uint32_t number, const DetailParts& parts) {
  forget_blocks_before_load(last_host());
  unheard_joins_.add(number, parts);
}

std::uint32_t ChangeEncoder::largest_block(const HostFigures& figures, std::span<const RuleEdit> sending) {
  const std::uint32_t sent = on_their_way.largest();  // first, as they leave it for largest_known_
  const bool may_join = on_their_way.may_join();
  forget_blocks_before_load(figures);
  auto largest = static_cast<std::uint32_t>(
      std::max<std::uint64_t>({sent, largest_given(sending), largest_known_,
                               figures.shared.largest_staged_block(), figures.shared.largest_block()}));
  if (figures.in_rollout()) [[unlikely]] {
    if (const std::optional<Table> hidden = open_hidden_side(figures.table))
      largest = std::max(largest, SharedState::of(*hidden).largest_block().load());
  }
  return may_join || unheard_joins_.any() ? grown(largest) : largest;
}

std::optional<ChangePrice> ChangeEncoder::exact_price(const Table& table,
                                                      std::span<const RuleEdit> edits) const try {
  Processor processor(table.domain(), "rule-client", Admission::exempt);
  std::vector<const Rule*> found, of_hidden;
  const std::optional<Table> hidden = open_hidden_side(table);
  return price_each(edits, [&](std::uint32_t number) {
    std::uint32_t block = on_their_way.largest(number);  // first, as they leave it for the table
    DetailParts parts = on_their_way.parts(number);
    parts.raise(unheard_joins_.parts(number));
    const bool may_join = parts.terms != 0;
    const Guard guard(processor);
    table.find_numbered(number, found);
    if (hidden) hidden->find_numbered(number, of_hidden);
    found.insert(found.end(), of_hidden.begin(), of_hidden.end());
    for (const Rule* rule : found) {
      block = std::max(block, table.bytes_of(*rule));
      parts.raise(DetailParts::of(details_of(*rule)));
    }
    return may_join ? std::max(block, parts.joined_block()) : block;
  });
} catch (const std::exception&) {
  return std::nullopt;
}

// One large rule must not make a change of small ones too large for the cap, or its erasures fill the cap.
ChangePrice ChangeEncoder::price(const HostFigures& figures, std::span<const RuleEdit> edits,
                                 std::uint64_t left) {
  ChangePrice rough = price_alike(edits, largest_block(figures, edits));
  const bool seems_too_large = rough.allocated + rough.retired_beyond > left / 2;
  if (!seems_too_large && rough.retired_beyond <= left / 64) return rough;
  const ChangePrice exact = exact_price(figures.table, edits).value_or(rough);
  rough.retired_beyond = exact.retired_beyond;
  return seems_too_large && exact.allocated < rough.allocated ? exact : rough;
}

Conditions ChangeEncoder::conditions_with_room() {
  Conditions conditions = host().limits.now();
  conditions.author = scope_.author;
  conditions.session = scope_.session;
  conditions.held_rule = HeldRule::kOrdinary;
  return conditions;
}

RuleClient::Encoded ChangeEncoder::encode(std::span<const RuleEdit> edits, const ChangeOptions& options) {
  const HostFigures& figures = host();
  const Conditions room = figures.limits.now();
  const std::uint64_t retired_reserve = room.retired_reserve.value_or(0);
  const std::uint64_t left = left_for_old_versions(room, figures.footprint());
  Conditions conditions = needs_room(edits) ? room : Conditions{};
  conditions.revision = options.if_revision;
  if (needs_room(edits) || (!edits.empty() && edits.front().operation == Operation::kErase))
    conditions.held_rule = options.emergency ? HeldRule::kEmergency : HeldRule::kOrdinary;
  // An emergency may borrow only what old versions have left of the cap.
  if (options.emergency && conditions.retired_reserve > kExtentUnitBytes && figures.held_bytes() != 0) {
    conditions.retired_reserve = retired_reserve - std::min(retired_reserve - kExtentUnitBytes,
                                                            figures.main.domain().counters().retired_bytes);
  }
  conditions.table = figures.table.id();
  conditions.author = scope_.author;
  conditions.session = scope_.session;
  const unsigned sides = figures.in_rollout() ? 2 : 1;
  ChangePrice counted = price(figures, edits, left / sides);
  counted.allocated *= sides;
  counted.retired_beyond *= sides;
  conditions.assumed_block = counted.assumed_block;
  conditions.counted_beyond = counted.counted_beyond;
  std::uint64_t bytes = std::min<std::uint64_t>(counted.allocated, UINT32_MAX);
  // The root knows only the cap. So that it is reached when what is left is, each byte counts for more.
  if (left < retired_reserve) bytes = bytes * (retired_reserve / kRoomUnit) / (left / kRoomUnit);
  // Old blocks take no more of the heap, so they never make a change too large.
  if (counted.retired_beyond != 0)
    bytes = std::max(bytes, std::min(bytes + counted.retired_beyond, figures.limits.cap_now()));
  return {encode_change(conditions, edits),
          static_cast<std::uint32_t>(std::min<std::uint64_t>(bytes, UINT32_MAX)),
          std::ranges::any_of(edits,
                              [](const RuleEdit& edit) {
                                return is_conditional(edit) || has_address_terms(edit.details.get());
                              })
              ? cluster::FeatureLevel::k0_8
              : cluster::FeatureLevel::k0_7};
}

}  // namespace gracetree::classifier
