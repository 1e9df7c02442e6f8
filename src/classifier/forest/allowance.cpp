#include "classifier/forest/allowance.hpp"

#include <mutex>

#include "classifier/forest/link_log.hpp"
#include "classifier/table/directory.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "host/os/memory_limits.hpp"

namespace gracetree::classifier {
namespace {

// A domain with no room beside its heap lends this much of the heap, to small tables only.
constexpr std::uint64_t kLentBytes = 12 << 20;
constexpr std::uint64_t kMostRulesOfBorrower = UINT16_MAX;

bool is_members(const Domain& domain) { return cluster::ResumeState::find(domain) != nullptr; }

// Keeps a sum from missing a forest that moves from one count to the next.
std::mutex counting;

std::uint64_t with_log(std::uint64_t bytes) { return bytes + LinkLog::bytes(bytes <= kLargestTinyForest); }

// A root that is freed meanwhile stays mapped, and block_bytes() takes any Ref.
std::uint64_t live_bytes(const Domain& domain, const TableHeader& header) {
  const TableRoot* const root = header.root_in(domain.base());
  const Ref block = root != nullptr ? root->forest.load() : Ref{};
  return block ? with_log(domain.block_bytes(block)) : 0;
}

std::uint64_t held_bytes(const Domain& domain, TableHeader::Tail& tail) {
  return tail.old_forest.is_due(domain) ? 0 : tail.old_forest_bytes.load();
}

// A deleted table's slot still counts its last forest.
std::uint64_t bytes_of_all_forests(const Domain& domain) {
  const auto bytes_of = [&](const TableHeader& header) {
    return header.tail().claimed_forest_bytes + live_bytes(domain, header) +
           held_bytes(domain, header.tail());
  };
  std::uint64_t bytes = bytes_of(TableAccess::header(TableAccess::create(domain)));
  if (TableDirectory* const directory = TableDirectory::find(domain)) {
    for (const TableSlot& slot : directory->slots()) {
      if (const SlotBlock* const block = slot.block(domain); block != nullptr && block->header.identity != 0)
        bytes += bytes_of(block->header);
    }
  }
  return bytes;
}

// Only claims raise the sum. So where tables may be many, a bound on it is kept, and spares most countings.
bool fits_beside_all_forests(const Domain& domain, std::uint64_t bytes, std::uint64_t limit) {
  TableDirectory* const directory = TableDirectory::find(domain);
  if (directory == nullptr || directory->small.count == 0)
    return bytes_of_all_forests(domain) + bytes <= limit;
  std::atomic<std::uint64_t>& bound = directory->forest_bytes_at_most;
  if (bound == 0 || bound + bytes > limit) bound = bytes_of_all_forests(domain);
  if (bound + bytes > limit) return false;
  bound += 2 * bytes;  // The heap rounds a block up by less than its size.
  return true;
}

}  // namespace

std::uint64_t room_for_forests(const Domain& domain) {
  const cluster::ResumeState* const agent = cluster::ResumeState::find(domain);
  return agent != nullptr ? agent->cache_bytes.load() : 0;
}

std::uint64_t largest_forest(const Domain& domain, std::uint64_t rules) {
  constexpr std::uint64_t kReachOfEdge = UINT32_MAX;
  if (!is_members(domain)) return kReachOfEdge;
  const std::uint64_t lent = rules <= kMostRulesOfBorrower ? kLentBytes : 0;
  return std::min(std::max(room_for_forests(domain), lent) / 2, kReachOfEdge);
}

std::uint64_t most_bytes_of_forests(const Domain& domain, std::uint64_t rules) {
  return 2 * (largest_forest(domain, rules) + sizeof(LinkLog));
}

// A member's heap has room for two tables and their old versions. A program's own may just hold its rules.
std::uint64_t room_for_plans(const Domain& domain) {
  constexpr std::uint64_t kForSmallTables = 32 << 20;
  const std::uint64_t heap = domain.counters().heap_bytes - room_for_forests(domain);
  const std::uint64_t share = is_members(domain) ? heap / 4 * 3 : 2 * heap;
  return std::min(std::max(share, kForSmallTables), host::MemoryLimits().room());
}

ForestClaim::ForestClaim(const Table& table, std::uint64_t rules, std::uint64_t bytes) : table_(table) {
  const Domain& domain = table.domain();
  const std::uint64_t largest = largest_forest(domain, rules);
  granted_ = bytes <= largest;
  if (!granted_ || !is_members(domain)) return;
  const std::lock_guard lock(counting);
  bytes = with_log(bytes);
  granted_ = fits_beside_all_forests(domain, bytes, most_bytes_of_forests(domain, rules));
  if (granted_) TableAccess::header(table).tail().claimed_forest_bytes += counted_ = bytes;
}

ForestClaim::~ForestClaim() {
  if (counted_ == 0) return;
  const std::lock_guard lock(counting);
  std::atomic<std::uint64_t>& claimed = TableAccess::header(table_).tail().claimed_forest_bytes;
  claimed -= std::min(claimed.load(), counted_);  // a later table in the slot begins at 0
}

// The forest and its log may each have a span to themselves.
std::uint64_t compiled_form_bytes(const Table& table) {
  const std::uint64_t bytes = live_bytes(table.domain(), TableAccess::header(table));
  return bytes != 0 ? std::max(bytes, kExtentUnitBytes + sizeof(LinkLog)) - sizeof(LinkLog) + kExtentUnitBytes
                    : 0;
}

Status retire_forest(const Table& table, std::uint64_t behind, const std::function<Status()>& retire) {
  const Domain& domain = table.domain();
  std::unique_lock lock(counting, std::defer_lock);
  if (is_members(domain)) lock.lock();
  TableHeader::Tail& tail = TableAccess::header(table).tail();
  const std::uint64_t held = held_bytes(domain, tail), live = live_bytes(domain, TableAccess::header(table));
  if (const Status status = retire(); status != Status::ok) return status;
  tail.old_forest_bytes = held + live;
  tail.old_forest.note(domain, held != 0 ? std::max(behind, tail.old_forest.gate.load()) : behind);
  return Status::ok;
}

}  // namespace gracetree::classifier
