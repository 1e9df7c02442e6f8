// Every step can be repeated, so whoever opens the table after a kill goes on from there.
#include "classifier/table/upgrade.hpp"

#include <fmt/format.h>

#include "classifier/index/rebuild.hpp"
#include "classifier/index/search.hpp"
#include "classifier/write/writer_lock.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kEarlierHeader =
    "classifier.header";  // its first word is as TableHeader::identity
constexpr std::string_view kEarlierBuckets = "classifier.buckets";

constexpr std::uint64_t kLastEarlierFormat = 2;

// The first bytes of a rule's block.
struct EarlierRule {
  std::uint32_t number;  // 0 once it has moved
  std::uint32_t source, destination;
  PortRange source_ports, destination_ports;
  std::uint8_t source_length, destination_length, protocol, protocol_mask;
  std::uint32_t action, version;

  Edit insertion(std::size_t bytes) const {
    const Match match{source,        destination,        source_ports, destination_ports,
                      source_length, destination_length, protocol,     protocol_mask};
    return {Operation::kInsert, {number, match}, action, static_cast<std::uint32_t>(bytes), version};
  }
};
static_assert(sizeof(EarlierRule) == 32);

std::atomic<std::uint64_t>* earlier_identity(const Domain& domain) {
  return reinterpret_cast<std::atomic<std::uint64_t>*>(domain.find_region(kEarlierHeader).data());
}

// In order of number, which gives the best tuples.
std::vector<std::pair<std::uint32_t, Slot*>> earlier_slots(const Domain& domain) {
  const std::span<std::byte> region = earlier_index(domain);
  std::vector<std::pair<std::uint32_t, Slot*>> slots;
  for (Bucket& bucket : std::span(reinterpret_cast<Bucket*>(region.data()), region.size() / sizeof(Bucket))) {
    for (Slot& slot : bucket.slots) {
      if (const auto* rule = domain.get<EarlierRule>(slot.load())) slots.emplace_back(rule->number, &slot);
    }
  }
  std::ranges::sort(slots);
  return slots;
}

[[noreturn]] void fail(std::string_view cause) {
  throw Error(fmt::format(
      "cannot upgrade the rule table, which is kept: {}. In a cluster, run `gracetree down --drop-replicas`, "
      "raise heap_bytes and start again, which rebuilds the table from the coordinators' disks",
      cause));
}

void drop_earlier_forest(const Table& table, Processor& processor) {
  const Guard guard(processor);
  Slot& slot = TableAccess::header(table).root_in(table.domain().base())->forest;
  const Ref block = slot.load();
  if (!block || processor.erase(slot, block, local_retirement(table.domain())) == Status::ok) return;
  // The table must open even at the cap on retired bytes. The block then goes with the table.
  if (const Status status = processor.erase(slot, block, {.keep_old = true}); status != Status::ok)
    fail(to_string(status));
}

// Format 3 has the same header, slots and rules, and another index by number. This needs no memory, and
// leaves the change of a writer that was killed to the next lock holder, as usual.
void upgrade_format_3(const Table& table, Processor& processor) {
  TableHeader& header = TableAccess::header(table);
  if (const Index index = table.index()) {
    // The next lock holder then drops an index that is half built.
    const_cast<Workspace&>(header.workspace_at(header.load_phase().workspace())).closed |=
        Workspace::kInterrupted;
    std::memset(static_cast<void*>(index.buckets + index.bucket_count), 0,
                index.header->number_bucket_count * sizeof(NumberBucket));
    index.header->number_costs.forks = 0;
    index.header->doomed_fork = 0;
    index.header->has_crowd = false;
    std::memset(static_cast<void*>(&index.header->crowds), 0, sizeof(Crowds));
    drop_earlier_forest(table, processor);
    for_each_indexed(index, [&](const IndexEntry& entry) {
      RuleKey& key = index.stored(entry.held).rule.key;
      std::memset(reinterpret_cast<std::byte*>(&key) + sizeof key - 2, 0, 2);  // padding in format 3
      index.numbers().add(key, entry.position);
    });
  }
  header.identity += (TableHeader::kFormat - header.format()) << 56;
}

// Rules move one at a time, so the heap needs room only for the new index. Each is inserted, then marked as
// moved in its old block, then erased.
void move_earlier_rules(const Table& table, Processor& processor) {
  const Domain& domain = table.domain();
  Writer writer = TableAccess::sole_writer(table, processor);
  const auto slots = earlier_slots(domain);
  // The index is made once, since growing it would need room for two.
  std::atomic<std::uint64_t>& identity = TableAccess::header(table).identity;
  const std::uint64_t expected = identity.load() & UINT32_MAX;
  if (expected < slots.size()) identity += slots.size() - expected;
  for (const auto& [number, slot] : slots) {
    const Ref block = slot->load();
    EarlierRule& rule = *domain.get<EarlierRule>(block);
    // A block with no fingerprint is the placeholder of an insertion that was never decided.
    if (number != 0 && block.tag() != kHidden) {
      const Edit edit = rule.insertion(domain.block_bytes(block));
      Result result = writer.apply({&edit, 1}, {.revision = 0});
      if (result.outcome == Outcome::kRefused && processor.barrier(std::chrono::seconds(5)) == Status::ok)
        result = writer.apply({&edit, 1}, {.revision = 0});
      if (!result && result.outcome != Outcome::kExists) fail(describe(result));
    }
    rule.number = 0;
    if (const Status status = processor.erase(*slot, block); status != Status::ok) fail(to_string(status));
    processor.collect();
  }
  earlier_identity(domain)->store(TableHeader::kFormat << 56);
}

}  // namespace

bool has_earlier_table(const Domain& domain) {
  const auto* identity = earlier_identity(domain);
  return identity != nullptr && identity->load() != 0 && identity->load() >> 56 <= kLastEarlierFormat;
}

std::span<std::byte> earlier_index(const Domain& domain) { return domain.find_region(kEarlierBuckets); }

void annex_earlier_index(const Domain& domain) {
  if (has_earlier_table(domain)) return;
  host::Directory& directory = host::Attachment::of(domain).tracker.directory;
  // Whoever has just found the header may misread it, but looks again under the upgrade's lock.
  directory.forget_region(kEarlierHeader);
  directory.annex_region(kEarlierBuckets);
}

void upgrade(const Table& table) {
  const Domain& domain = table.domain();
  const auto has_format_3 = [&] { return TableAccess::header(table).format() == 3; };
  if (!has_format_3() && !has_earlier_table(domain)) return;
  Processor processor(domain, "table-upgrade", Admission::exempt);
  const Held alone(TableAccess::locks(table).upgrade, processor, kForever);
  if (has_format_3()) upgrade_format_3(table, processor);
  if (has_earlier_table(domain)) move_earlier_rules(table, processor);
}

}  // namespace gracetree::classifier
