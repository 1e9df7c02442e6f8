#include "classifier/cluster/replica/lookup/heap_room.hpp"

#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/cluster/replica/history.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/tidier.hpp"
#include "classifier/counters/keeper.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/table/directory.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using cluster::Position;

constexpr std::string_view kProcessorName = "replica-room";
constexpr auto kShortWait = 200ms;

std::uint64_t bytes_in_use(const Domain& domain) {
  const HeapUsage heap = domain.heap_usage();
  return heap.region_bytes + heap.block_bytes + heap.fragmented_bytes;
}

// Of all the members' heaps. The root may switch without a host that waits for room, or is silent, so the
// others must not be ready for a table that such a host cannot hold.
std::uint64_t smallest_heap(const Domain& domain) {
  const std::uint64_t own = domain.counters().heap_bytes - room_for_forests(domain);
  const cluster::ResumeState* const agent = cluster::ResumeState::find(domain);
  const std::uint64_t logged = agent != nullptr ? agent->heap_bytes.load() : 0;
  return logged != 0 ? std::min(own, logged) : own;
}

std::vector<Table> all_tables(const Table& one) {
  std::vector<Table> tables{one.id() == kMainTable ? one : TableAccess::create(one.domain())};
  if (TableDirectory* const directory = TableDirectory::find(one.domain())) {
    for (const TableSlot& slot : directory->slots()) {
      if (const TableId id = slot.id(); id != kMainTable)
        tables.push_back(TableAccess::in_slot(one, slot, id));
    }
  }
  return tables;
}

// Where tables may be many, their forests share spans, and the claims bound them.
std::uint64_t bytes_for_forests(const Table& any) {
  if (has_small_slots(any.domain())) return most_bytes_of_forests(any.domain(), 0);
  std::uint64_t compiled = 0;
  for (const Table& table : all_tables(any)) compiled += compiled_form_bytes(table);
  return std::max(compiled, room_for_forests(any.domain()));
}

}  // namespace

void drop_compiled_forms(const Table& any) {
  Processor processor(any.domain(), kProcessorName, Admission::exempt);
  for (const Table& table : all_tables(any)) drop_compiled_form(table, processor);
}

std::uint64_t HeapRoom::bytes_beside() const {
  const Domain& domain = table_.domain();
  return RoomLimits(domain, {}).regions() + History::later_bytes(domain) + room_for_columns(domain) +
         shared_.bytes_beside;
}

bool HeapRoom::surely_fits(std::uint64_t next) const {
  if (restore_was_short_) return false;
  const Counters counters = table_.domain().counters();
  return bytes_for_forests(table_) + retiring_bytes_ + shared_.footprint(table_.totals()) + next +
             counters.retired_bytes + bytes_beside() <=
         counters.heap_bytes;
}

std::uint64_t HeapRoom::bytes_of_old_tables() const {
  return std::max(old_tables_.held_bytes(table_.domain()), held_room_.bytes_now(table_.domain()));
}

bool HeapRoom::has_room(std::uint64_t more) const {
  return bytes_of_old_tables() + shared_.footprint(table_.totals()) + bytes_beside() + more <=
         smallest_heap(table_.domain());
}

void HeapRoom::await_old_tables(std::uint64_t next, const LoadContext& load) {
  for (const auto deadline = std::chrono::steady_clock::now() + 10s;
       !load.stop.stop_requested() && !load.is_next(); host::sleep_for(5ms)) {
    if (bytes_of_old_tables() == 0 || has_room(next + load.retired_reserve)) return;
    if (std::chrono::steady_clock::now() > deadline)
      throw Error(
          "earlier tables take its room until they are freed; `gracetree status` says who holds frees");
  }
}

bool HeapRoom::keeps_gate_shut(const LoadContext& load) const {
  if (!load.is_next()) return false;
  const std::uint64_t gate = table_.domain().gate();
  const auto is_past_gate = [gate](const Table& table) {
    return AppliedPosition::unpack(table.totals().mark).position > Position{gate};
  };
  return old_tables_.last.gate > gate || std::ranges::any_of(all_tables(table_), is_past_gate);
}

void HeapRoom::await(std::uint64_t next, const LoadContext& load) {
  if (surely_fits(next)) return;
  const Domain& domain = table_.domain();
  drop_compiled_forms(table_);
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (domain.barrier(kShortWait) != Status::ok &&
         bytes_in_use(domain) + next > domain.counters().heap_bytes) {
    if (load.stop.stop_requested() || keeps_gate_shut(load) || std::chrono::steady_clock::now() > deadline)
      return;
  }
}

void HeapRoom::tidy_for(std::uint64_t next, const LoadContext& load) {
  const Domain& domain = table_.domain();
  const bool was_short = build_was_short_.exchange(false);
  const Counters heap = domain.counters();
  if (heap.heap_used_bytes + next <= heap.heap_bytes) return;
  if (!was_short && bytes_in_use(domain) + next <= heap.heap_bytes) return;
  if (domain.barrier(keeps_gate_shut(load) ? kShortWait : 2s) != Status::ok || load.stop.stop_requested())
    return;
  load.tidy();
  (void)domain.barrier(2s);
}

void HeapRoom::make_for_load(std::uint64_t next, const LoadContext& load) {
  await_old_tables(next, load);
  const Domain& domain = table_.domain();
  // With slack, a load that has room needs no frees. Those that are about to run save memory.
  if (has_slack(domain) && has_room(next) && !build_was_short_) {
    if (!surely_fits(next)) (void)domain.barrier(kShortWait);
    return;
  }
  await(next, load);
  tidy_for(next, load);
}

void HeapRoom::note_switch(std::uint64_t gate) {
  retiring_bytes_ = shared_.footprint(table_.totals());
  old_tables_.add(table_.domain(), retiring_bytes_, gate);
}

void HeapRoom::settle() {
  const std::lock_guard editing(edit_mutex_);
  Processor processor(table_.domain(), kProcessorName, Admission::exempt);
  (void)TableAccess::sole_writer(table_, processor).settle();
}

}  // namespace gracetree::classifier
