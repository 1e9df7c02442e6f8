// The calls of <rte_rcu_qsbr.h> for variables, readers and writers.
#include <cerrno>
#include <cstring>

#include "api/dpdk/eal.hpp"
#include "api/dpdk/variable.hpp"

namespace {

using namespace gracetree;
using dpdk::fail;
using dpdk::Variable;

constexpr std::uint32_t kMostIds = kMaxProcessors / Variable::kPlacesForAnId;

[[gnu::tls_model("initial-exec")]] constinit thread_local char this_thread = 0;

gracetree_dpdk_reader& reader_of(rte_rcu_qsbr* v, unsigned id) {
  return reinterpret_cast<gracetree_dpdk_reader*>(v + 1)[id];
}

// A Processor begins with its watch.
Processor& processor_of(const gracetree_dpdk_reader& reader) {
  return *reinterpret_cast<Processor*>(reader.watch);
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
Variable& variable_of(const rte_rcu_qsbr* v) noexcept try {
  return Variable::of(*v);
} catch (const std::exception& error) {
  host::die(error.what());
}

// False if the id is not registered. As in DPDK, no grace period then waits for it.
[[gnu::noinline]] bool take_over(rte_rcu_qsbr* v, unsigned id) noexcept try {
  gracetree_dpdk_reader& reader = reader_of(v, id);
  Variable& variable = Variable::of(*v);
  if (id >= v->max_threads) throw Error("a reader's id is not below the variable's max_threads");
  if (!reader.registered) return false;
  Processor& processor = variable.place(id);
  variable.note_user(processor);
  reader.watch = reinterpret_cast<gracetree_watch*>(&processor.watch());
  reader.placed_in = gracetree_dpdk_process;
  reader.last_thread = &this_thread;
  return true;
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
  return or_fail("rte_rcu_qsbr_init", [&] { Variable::initialise(*v, max_threads); });
}

// The id counts as registered even if this fails, so that a program which ignores that cannot read
// unprotected.
int rte_rcu_qsbr_thread_register(rte_rcu_qsbr* v, unsigned thread_id) {
  if (v == nullptr || thread_id >= v->max_threads) return fail(EINVAL);
  reader_of(v, thread_id).registered = true;
  return or_fail("rte_rcu_qsbr_thread_register", [&] { Variable::of(*v).place(thread_id); });
}

extern "C" [[noreturn]] void register_with_dpdks_header() __asm__("rte_rcu_qsbr_thread_register");
void register_with_dpdks_header() {
  host::die(
      "a reader was compiled with DPDK's own <rte_rcu_qsbr.h>; compile it again with gracetree-dpdk's flags "
      "before libdpdk's");
}

int rte_rcu_qsbr_thread_unregister(rte_rcu_qsbr* v, unsigned thread_id) {
  if (v == nullptr || thread_id >= v->max_threads) return fail(EINVAL);
  reader_of(v, thread_id) = {};
  return or_fail("rte_rcu_qsbr_thread_unregister", [&] { Variable::of(*v).vacate(thread_id); });
}

void rte_rcu_qsbr_thread_online(rte_rcu_qsbr* v, unsigned thread_id) {
  gracetree_dpdk_reader& reader = reader_of(v, thread_id);
  if (reader.placed_in != gracetree_dpdk_process || reader.last_thread != &this_thread) [[unlikely]] {
    if (!take_over(v, thread_id)) return;
  }
  processor_of(reader).busy();
  if (std::exchange(reader.online_in, gracetree_dpdk_process) == gracetree_dpdk_process)
    processor_of(reader).quiescent();
}

void rte_rcu_qsbr_thread_offline(rte_rcu_qsbr* v, unsigned thread_id) {
  gracetree_dpdk_reader& reader = reader_of(v, thread_id);
  if (std::exchange(reader.online_in, 0) == gracetree_dpdk_process) processor_of(reader).idle();
}

// As in DPDK, a quiescent state brings an id that is offline back.
void gracetree_dpdk_pass_safe_point(rte_rcu_qsbr* v, unsigned thread_id) {
  const gracetree_dpdk_reader& reader = reader_of(v, thread_id);
  if (reader.online_in != gracetree_dpdk_process || reader.last_thread != &this_thread) [[unlikely]]
    return rte_rcu_qsbr_thread_online(v, thread_id);
  processor_of(reader).quiescent();
}

uint64_t rte_rcu_qsbr_start(rte_rcu_qsbr* v) { return variable_of(v).start().number(); }

int rte_rcu_qsbr_check(rte_rcu_qsbr* v, uint64_t token, bool wait) {
  const Variable& variable = variable_of(v);
  return (wait ? variable.await(Ticket{token}) : variable.is_over(Ticket{token})) ? 1 : 0;
}

void rte_rcu_qsbr_synchronize(rte_rcu_qsbr* v, unsigned thread_id) {
  const uint64_t token = rte_rcu_qsbr_start(v);
  if (thread_id != RTE_QSBR_THRID_INVALID) rte_rcu_qsbr_quiescent(v, thread_id);
  rte_rcu_qsbr_check(v, token, true);
}

int rte_rcu_qsbr_dump(FILE* f, rte_rcu_qsbr* v) {
  if (f == nullptr || v == nullptr) return fail(EINVAL);
  return or_fail("rte_rcu_qsbr_dump", [&] {
    const Snapshot snapshot = Variable::of(*v).domain().snapshot();
    std::string text = std::string("gracetree domain ") + v->domain_name + ": newest token " +
                       std::to_string(snapshot.counters.started.number()) + ", over through " +
                       std::to_string(snapshot.counters.completed.number()) + "\n";
    for (const ProcessorInfo& reader : snapshot.processors)
      text += "  " + reader.name + (reader.mode == Mode::busy ? ": online\n" : ": offline\n");
    std::fputs(text.c_str(), f);
  });
}
