// The calls of <rte_rcu_qsbr.h> for variables, readers and writers.
#include <cerrno>
#include <cstring>

#include "api/dpdk/eal.hpp"
#include "api/dpdk/handles.hpp"

namespace {

using namespace gracetree;
using dpdk::fail;
using Need = dpdk::Pin::Need;

constexpr std::uint32_t kMostIds = kMaxProcessors / dpdk::Variable::kPlacesForAnId;

dpdk::Reader& reader_of(rte_rcu_qsbr* v, unsigned id) { return reinterpret_cast<dpdk::Reader*>(v + 1)[id]; }

Processor& processor_of(const dpdk::Reader& reader) {
  return dpdk::ProcessorSlot::of(reader.watch).processor();
}

// Only for a reader that was placed in the caller's view.
bool is_callers(const dpdk::Reader& reader) {
  return reader.last_thread == gracetree_dpdk_thread && !dpdk::ProcessorSlot::of(reader.watch).is_empty();
}

template <class Call>
int or_fail(const char* name, Call call) noexcept try {
  call();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "gracetree: %s: %s\n", name, error.what());
  return fail(ENOMEM);
}

// For the calls that have no way to fail.
dpdk::Pin variable_of(rte_rcu_qsbr* v, Need need) noexcept try {
  return dpdk::Pin(*v, need);
} catch (const std::exception& error) {
  host::die(error.what());
}

void mark_registered(rte_rcu_qsbr* v, unsigned id) noexcept {
  std::atomic_ref(reader_of(v, id).registered).store(true);  // pairs with try_going_online_unregistered()
  dpdk::note_if_outside_tree(*v, id);
}

// As in DPDK, an id that is online is waited for from its registration on.
void register_id(rte_rcu_qsbr* v, unsigned id) {
  const dpdk::Pin variable(*v);
  dpdk::Reader& reader = reader_of(v, id);
  const Ticket earlier = variable->started();
  if (!std::atomic_ref(reader.registered)) std::atomic_ref(reader.passed).store(earlier.number());
  mark_registered(v, id);
  variable->note_registered();
  variable->tie_to_this_process(*v, id);
}

// False if the id is not registered.
bool try_entering_tree(rte_rcu_qsbr* v, unsigned id) {
  if (!std::atomic_ref(reader_of(v, id).registered)) return false;
  const dpdk::Pin variable(*v);
  variable.keep_for_thread(id);
  if (variable->take_over(*v, id)) return true;
  variable.release_for_thread(id);
  return false;
}

// False if the id is registered. Either this sees a registration, or that sees the id online.
bool try_going_online_unregistered(rte_rcu_qsbr* v, unsigned id) {
  dpdk::Reader& reader = reader_of(v, id);
  if (std::atomic_ref(reader.placed_in) != 0) dpdk::Pin(*v)->evict(*v, id);
  std::atomic_ref(reader.online_in).store(gracetree_dpdk_view(v));
  return !std::atomic_ref(reader.registered);
}

// As in DPDK, no grace period waits for an id that is not registered.
[[gnu::noinline]] void take_over(rte_rcu_qsbr* v, unsigned id) noexcept try {
  std::ignore = dpdk::Pin(*v, Need::for_readers);  // which refuses a variable that DPDK has made
  if (id >= v->max_threads) throw Error("a reader's id is not below the variable's max_threads");
  while (!try_entering_tree(v, id) && !try_going_online_unregistered(v, id)) continue;
} catch (const std::exception& error) {
  host::die(error.what());
}

}  // namespace

// The same as DPDK's, whose variable also has a bit for each id.
size_t rte_rcu_qsbr_get_memsize(uint32_t max_threads) {
  if (max_threads == 0 || max_threads > kMostIds) return static_cast<size_t>(fail(EINVAL));
  return sizeof(rte_rcu_qsbr) + max_threads * sizeof(gracetree_dpdk_reader) +
         host::round_up(host::divide_up(max_threads, 8), 64);
}

int rte_rcu_qsbr_init(rte_rcu_qsbr* v, uint32_t max_threads) {
  const size_t bytes = rte_rcu_qsbr_get_memsize(max_threads);
  if (v == nullptr || bytes == 1) return fail(EINVAL);
  std::memset(v, 0, bytes);
  return or_fail("rte_rcu_qsbr_init", [&] { dpdk::initialise(*v, max_threads); });
}

// The id counts as registered even if this fails, so that a program which ignores that cannot read
// unprotected.
int rte_rcu_qsbr_thread_register(rte_rcu_qsbr* v, unsigned thread_id) {
  if (v == nullptr || thread_id >= v->max_threads) return fail(EINVAL);
  const int result = or_fail("rte_rcu_qsbr_thread_register", [&] { register_id(v, thread_id); });
  if (result != 0) mark_registered(v, thread_id);
  return result;
}

extern "C" [[noreturn]] void register_with_dpdks_header() __asm__("rte_rcu_qsbr_thread_register");
void register_with_dpdks_header() {
  host::die(
      "a reader was compiled with DPDK's own <rte_rcu_qsbr.h>; compile it again with gracetree-dpdk's flags "
      "before libdpdk's");
}

int rte_rcu_qsbr_thread_unregister(rte_rcu_qsbr* v, unsigned thread_id) {
  if (v == nullptr || thread_id >= v->max_threads) return fail(EINVAL);
  if (!std::atomic_ref(reader_of(v, thread_id).registered).exchange(false) || dpdk::lacks_domain(*v))
    return 0;
  return or_fail("rte_rcu_qsbr_thread_unregister", [&] {
    const dpdk::Pin variable(*v);
    variable->evict(*v, thread_id);
    variable.release_for_thread(thread_id);
    variable->note_unregistered(*v, thread_id);
  });
}

void rte_rcu_qsbr_thread_online(rte_rcu_qsbr* v, unsigned thread_id) {
  dpdk::Reader& reader = reader_of(v, thread_id);
  const std::uint64_t view = gracetree_dpdk_view(v);
  if (reader.placed_in != view || !is_callers(reader)) [[unlikely]]
    return take_over(v, thread_id);
  const bool was_online = reader.online_in == view;
  // The record comes first, so that the fence in busy() orders it before the reader's loads. That fence pairs
  // with the one in Variable::start().
  std::atomic_ref(reader.passed)
      .store(processor_of(reader).watch().started->load(host::kAcquire), host::kRelease);
  std::atomic_ref(reader.online_in).store(view, host::kRelease);
  processor_of(reader).busy();
  // Another thread has unregistered the id meanwhile. See Variable::evict().
  if (std::atomic_ref(reader.last_thread).load() != gracetree_dpdk_thread) [[unlikely]] {
    processor_of(reader).idle();
    return take_over(v, thread_id);
  }
  if (was_online) processor_of(reader).quiescent();
  dpdk::note_passed(reader);
}

void rte_rcu_qsbr_thread_offline(rte_rcu_qsbr* v, unsigned thread_id) {
  dpdk::Reader& reader = reader_of(v, thread_id);
  const std::uint64_t online_in = std::atomic_ref(reader.online_in).load(host::kAcquire);
  if (online_in == gracetree_dpdk_view(v) && is_callers(reader)) [[likely]] {
    processor_of(reader).idle();
    std::atomic_ref(reader.online_in).store(0, host::kRelease);  // as in note_passed()
  } else if (online_in != 0) {
    const dpdk::Pin variable = variable_of(v, Need::for_readers);  // first, since a copy inherits online ids
    std::atomic_ref(reader.online_in).store(0);
    if (variable && std::atomic_ref(reader.placed_in) != 0) variable->evict(*v, thread_id);
  }
}

// As in DPDK, a quiescent state brings an id that is offline back.
void gracetree_dpdk_pass_safe_point(rte_rcu_qsbr* v, unsigned thread_id) {
  dpdk::Reader& reader = reader_of(v, thread_id);
  if (reader.online_in != gracetree_dpdk_view(v) || !is_callers(reader)) [[unlikely]]
    return rte_rcu_qsbr_thread_online(v, thread_id);
  processor_of(reader).quiescent();
  dpdk::note_passed(reader);
}

uint64_t rte_rcu_qsbr_start(rte_rcu_qsbr* v) {
  const std::atomic_ref tokens(v->tokens);
  for (;;) {
    if (const dpdk::Pin variable = variable_of(v, Need::for_readers)) return variable->start().number();
    std::uint64_t last = tokens.load() & ~dpdk::kHasDomain;
    if (tokens.compare_exchange_weak(last, last + 1)) return last + 1;
  }
}

int rte_rcu_qsbr_check(rte_rcu_qsbr* v, uint64_t token, bool wait) {
  const dpdk::Pin variable = variable_of(v, Need::for_readers);
  if (!variable) return 1;
  return (wait ? variable->await(*v, Ticket{token}) : variable->is_over(*v, Ticket{token})) ? 1 : 0;
}

void rte_rcu_qsbr_synchronize(rte_rcu_qsbr* v, unsigned thread_id) {
  const uint64_t token = rte_rcu_qsbr_start(v);
  if (thread_id != RTE_QSBR_THRID_INVALID) rte_rcu_qsbr_quiescent(v, thread_id);
  rte_rcu_qsbr_check(v, token, true);
}

int rte_rcu_qsbr_dump(FILE* f, rte_rcu_qsbr* v) {
  if (f == nullptr || v == nullptr) return fail(EINVAL);
  return or_fail("rte_rcu_qsbr_dump", [&] {
    const dpdk::Pin variable(*v, Need::for_readers);
    if (!variable) {
      std::fputs("gracetree: no id is registered\n", f);
      return;
    }
    const Snapshot snapshot = variable->domain().snapshot();
    std::string text = std::string("gracetree domain ") + v->domain_name + ": newest token " +
                       std::to_string(snapshot.counters.started.number()) + ", over through " +
                       std::to_string(snapshot.counters.completed.number()) + "\n";
    for (unsigned id = 0; id < v->max_threads; ++id) {
      if (const dpdk::Reader& reader = reader_of(v, id); reader.registered)
        text += "  lcore-" + std::to_string(id) + (reader.online_in != 0 ? ": online\n" : ": offline\n");
    }
    std::fputs(text.c_str(), f);
  });
}
