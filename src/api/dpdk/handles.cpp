#include "api/dpdk/handles.hpp"

#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <limits>
#include <map>
#include <set>

#include "api/dpdk/eal.hpp"
#include "api/environment.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/threads.hpp"
#include "host/segment/attachment.hpp"

// A thread is known by a number, since a later one may have its addresses.
constexpr std::uint32_t kUnnumbered = ~0U;
[[gnu::tls_model("initial-exec")]] __thread std::uint32_t gracetree_dpdk_thread = kUnnumbered;
std::uint64_t gracetree_dpdk_process = 1;

namespace gracetree::dpdk {
namespace {

constexpr std::string_view kNamePrefix = "rte_rcu_qsbr.";
constexpr std::uint64_t kFirstToken = 1;  // as DPDK's
// So many variables get their domain at once, in case the program then confines itself. DPDK's libraries make
// hundreds that are never used.
constexpr std::size_t kEagerVariables = 4;
constexpr std::size_t kUnusedHandles = 8;
// A process that exits removes the domain's name a moment before it lets go of the domain.
constexpr std::chrono::seconds kExitPatience{5};

struct Handles {
  std::mutex mutex;  // also for each Variable's processors. Taken before a SharedLock
  std::map<const rte_rcu_qsbr*, Handle> by_address;
  std::forward_list<ProcessorSlot> slots;
  Lender* lender = nullptr;
};
constinit Handles* handles = nullptr;

// The ids that one thread has taken. It holds one pin of each of these handles.
using TakenIds = std::map<Handle*, std::set<unsigned>>;
constinit pthread_key_t taken_ids_key;
constinit std::atomic<std::uint32_t> threads{0};

TakenIds* taken_ids() noexcept { return static_cast<TakenIds*>(pthread_getspecific(taken_ids_key)); }

// A call from a later destructor takes its id again.
void end_thread(void* ids) {
  gracetree_dpdk_thread = kUnnumbered;
  const std::unique_ptr<TakenIds> taken(static_cast<TakenIds*>(ids));
  for (const auto& each : *taken) --each.first->pins;
}

std::optional<host::Instant> unused_since(const Handle& handle) {
  return handle.variable ? handle.variable->unused_since() : std::nullopt;
}

// Every id of an unused variable has been evicted, so this thread's next call on one is not a quick one.
void release_unused_handles() {
  if (taken_ids() == nullptr) return;
  std::erase_if(*taken_ids(), [](const auto& each) {
    if (each.first->variable && !unused_since(*each.first)) return false;
    --each.first->pins;
    return true;
  });
}

std::uint64_t random_number() noexcept {
  std::uint64_t number = 0;
  if (getentropy(&number, sizeof number) != 0) host::die("cannot get a random number");
  return number | 1;
}

// The child of a fork() starts afresh, as a secondary process does. The allocator may be locked here.
void begin_process() {
  gracetree_dpdk_process = random_number();
  alignas(Handles) static constinit std::array<std::byte, sizeof(Handles)> storage{};
  handles = new (storage.data()) Handles;
  gracetree_dpdk_thread = kUnnumbered;
  pthread_setspecific(taken_ids_key, nullptr);
}

[[gnu::constructor]] void load() {
  if (pthread_key_create(&taken_ids_key, end_thread) != 0)
    host::die("cannot register the thread-exit handler");
  begin_process();
  if (pthread_atfork(nullptr, nullptr, begin_process) != 0) host::die("cannot register the fork handler");
}

[[gnu::destructor]] void remove_names() {
  std::unique_lock lock(handles->mutex, std::defer_lock);
  if (!host::try_lock_briefly(lock)) return;
  for (const auto& [address, handle] : handles->by_address) {
    if (handle.variable) handle.variable->remove_if_last();
  }
}

void try_removing(const std::string& name) try { Domain::remove_if_abandoned(name); } catch (const Error&) {
  return;  // another user's
}

void remove_what_killed_processes_left() {
  for (const SegmentInfo& segment : Domain::list()) {
    if (!segment.in_use && segment.name.starts_with(kNamePrefix)) try_removing(segment.name);
  }
}

// As for DPDK's own control threads. Empty, which gives the default, if the lcores have every core.
std::vector<unsigned> cores_without_lcores() {
  std::vector<unsigned> cores = host::service_cores({}).list;
  for (const LcoreRole role : {LcoreRole::worker, LcoreRole::service, LcoreRole::registered_thread}) {
    for (unsigned lcore = 0; lcore < CPU_SETSIZE; ++lcore) {
      if (rte_eal_lcore_role(lcore) != role) continue;
      const cpu_set_t own = rte_lcore_cpuset(lcore);
      const auto is_taken = [&](unsigned core) { return CPU_ISSET(core, &own); };
      // The other roles are often left to float over all the spare cores.
      if (role == LcoreRole::worker || !std::ranges::all_of(cores, is_taken)) std::erase_if(cores, is_taken);
    }
  }
  return cores;
}

Options options_for(const rte_rcu_qsbr& shared) {
  Options options = compat::options_from_environment();
  if (options.housekeeping_cores.empty()) options.housekeeping_cores = cores_without_lcores();
  options.heap_bytes = 1;
  options.core_dump_bytes = 0;  // It holds none of the program's data.
  options.max_processors = Variable::places_for(shared.max_threads);
  options.sharing = Sharing::never_yield;
  options.housekeeping = false;  // until some reader has gone online
  return options;
}

enum class Memory : std::uint8_t { unknown, unshared, shared };

Memory memory_at(const void* address) {
  const auto sought = reinterpret_cast<std::uintptr_t>(address);
  std::ifstream maps("/proc/thread-self/maps");
  maps.imbue(std::locale::classic());
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  char dash = 0;
  for (std::string rights; maps >> std::hex >> begin >> dash >> end >> rights;) {
    if (begin <= sought && sought < end) return rights.ends_with('p') ? Memory::unshared : Memory::shared;
    maps.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return Memory::unknown;
}

bool is_private_memory(const void* address) {
  const Memory memory = memory_at(address);
  if (memory == Memory::unknown) throw Error("cannot find the variable in /proc/thread-self/maps");
  return memory == Memory::unshared;
}

// No earlier domain has given out a token past this, since each start takes more than a nanosecond.
Ticket ticket_of_this_moment() {
  if (!host::learn_clock_offset()) host::throw_errno("cannot read the clock's offset", errno);
  return Ticket{static_cast<std::uint64_t>(host::now().time_since_epoch().count())};
}

// The caller holds the SharedLock. If it is killed here, `home_lock` tells the next to begin again.
Domain make_domain(rte_rcu_qsbr& shared) {
  const std::atomic_ref tokens(shared.tokens);
  // Pairs with the swap of a start that needs no domain, so that readers see what was unlinked before that.
  const std::uint64_t before = tokens.fetch_or(kHasDomain);
  std::atomic_ref(shared.home_lock).store(0);
  try {
    Options options = options_for(shared);
    options.first_ticket = (before & kHasDomain) != 0 ? ticket_of_this_moment() : Ticket{before};
    const std::string name =
        std::string(kNamePrefix) + std::to_string(getpid()) + "." + std::to_string(random_number() >> 32);
    Domain domain = Domain::open(name, options);
    const host::FileId home =
        host::Attachment::of(domain).tracker.segment.rely_on_home().value_or(host::FileId{});
    shared.domain_name[name.copy(shared.domain_name, sizeof shared.domain_name - 1)] = '\0';
    shared.home_device = home.device;
    shared.home_inode = home.inode;
    for (Reader& reader : readers_of(shared)) reader.place = 0;
    std::atomic_ref(shared.home_lock).store(host::identity_lock_offset(domain.id()));
    return domain;
  } catch (const std::exception&) {
    tokens.store(before);
    throw;
  }
}

// Only with proof, or a process with another /dev/shm would read in a domain of its own, unprotected.
bool has_no_user(const rte_rcu_qsbr& shared) try {
  return !host::Home::is_locked(kDefaultDirectory, {shared.home_device, shared.home_inode}, shared.home_lock);
} catch (const Error&) {
  return false;
}

// Lets a variable count its own tokens again, if it has no id and its domain has ended.
bool try_doing_without_domain(rte_rcu_qsbr& shared) {
  const SharedLock lock(shared);
  if (lacks_domain(shared)) return true;
  if (has_ids(shared) || (shared.home_lock != 0 && !has_no_user(shared))) return false;
  std::atomic_ref(shared.tokens).store(ticket_of_this_moment().number());
  return true;
}

Domain open_domain(rte_rcu_qsbr& shared) {
  const SharedLock lock(shared);
  Options options = options_for(shared);
  options.create = false;
  for (const host::Instant begin = host::now(); shared.home_lock != 0;) {
    try {
      return Domain::open(shared.domain_name, options);
    } catch (const Error&) {
      if (has_no_user(shared)) break;
      if (host::now() - begin > kExitPatience) throw;
    }
    host::back_off(host::now() - begin, kExitPatience);
  }
  return make_domain(shared);
}

// An original in this process has probably been moved, and its ids will never report again. Its handle must
// still work, since a copy looks the same.
void part_from_original(rte_rcu_qsbr& copy) {
  for (const auto& [address, handle] : handles->by_address) {
    if (handle.home_lock != copy.home_lock) continue;
    handle.variable->rest();
    if (memory_at(address) != Memory::shared) handle.variable->remove_if_last();
  }
  host::make_robust(mutex_of(copy));  // which another thread may have held as it was copied
  std::atomic_ref(copy.home_lock).store(0);
}

void watch_moved_ids(Variable& variable, rte_rcu_qsbr& shared) {
  for (unsigned id = 0; id < shared.max_threads; ++id) {
    const std::uint64_t view = std::atomic_ref(readers_of(shared)[id].online_in).load();
    const auto has_view = [&](const auto& each) { return gracetree_dpdk_view(each.first) == view; };
    if (view != 0 && std::ranges::any_of(handles->by_address, has_view)) variable.watch_view(view);
  }
  // It may yet move between any of the addresses that have a handle of its domain.
  for (const auto& [address, other] : handles->by_address) {
    if (other.home_lock != shared.home_lock) continue;
    variable.watch_view(gracetree_dpdk_view(address));
    other.variable->watch_view(gracetree_dpdk_view(&shared));
  }
}

void end_handle(Handle& handle) {
  handle.home_lock = Handle::kNone;
  if (!handle.variable) return;
  handle.variable->remove_if_last();
  // The Lender would leave the closing to another thread, and the domain's patrol would outlive the Variable.
  std::optional<Domain> domain = handle.variable->domain();
  const std::string name = domain->name();
  handles->lender->run([&] { handle.variable.reset(); });
  domain.reset();
  try_removing(name);  // Another process may have given it up at the same time, and seen this one.
}

void give_up_unused_handles() {
  release_unused_handles();
  std::multimap<host::Instant, Handle*> unused;
  for (auto& [address, handle] : handles->by_address) {
    if (const auto since = unused_since(handle)) unused.emplace(*since, &handle);
  }
  for (; unused.size() > kUnusedHandles; unused.erase(unused.begin())) {
    Handle& handle = *unused.begin()->second;
    const std::int64_t home_lock = handle.home_lock.exchange(Handle::kNone);
    if (handle.pins == 0 && unused_since(handle)) {
      handle.given_up = home_lock;
      end_handle(handle);
    } else {
      handle.home_lock = home_lock;
    }
  }
}

}  // namespace

void initialise(rte_rcu_qsbr& shared, std::uint32_t ids) {
  shared.max_threads = ids;
  shared.tokens = kFirstToken;
  shared.maker = gracetree_dpdk_view(&shared);
  host::make_robust(mutex_of(shared));
  shared.magic = kMagic;
  const host::CancellationHeld held;
  std::unique_lock lock(handles->mutex);
  const auto earlier = handles->by_address.find(&shared);
  if (earlier != handles->by_address.end()) {
    end_handle(earlier->second);
    earlier->second.given_up = Handle::kNone;
  } else if (handles->by_address.size() >= kEagerVariables) {
    return;
  }
  lock.unlock();
  try {
    const Pin made(shared);
  } catch (const std::exception&) {
    return;  // The first registration tries again.
  }
}

void Pin::keep_for_thread(unsigned id) const {
  const std::scoped_lock lock(handles->mutex);
  release_unused_handles();
  if (taken_ids() == nullptr) {
    if (pthread_setspecific(taken_ids_key, new TakenIds) != 0) throw std::bad_alloc();
    gracetree_dpdk_thread = ++threads;
  }
  std::set<unsigned>& ids = (*taken_ids())[handle_];
  if (ids.empty()) ++handle_->pins;
  ids.insert(id);
}

void Pin::release_for_thread(unsigned id) const noexcept {
  if (taken_ids() == nullptr) return;
  const auto found = taken_ids()->find(handle_);
  if (found == taken_ids()->end()) return;
  found->second.erase(id);
  if (!found->second.empty()) return;
  taken_ids()->erase(found);
  --handle_->pins;
}

Handle* Pin::find_and_pin(rte_rcu_qsbr& shared, Need need) {
  if (shared.magic != kMagic)
    throw Error(
        "the variable was not made by gracetree's rte_rcu_qsbr_init; link gracetree-dpdk before DPDK's "
        "shared libraries");
  const std::scoped_lock lock(handles->mutex);
  Handle& handle = handles->by_address[&shared];
  if (handle.home_lock == shared.home_lock) {
    ++handle.pins;
    return &handle;
  }

  const host::CancellationHeld held;
  end_handle(handle);
  // Variables that take turns must not keep ending one another's domains.
  if (handle.given_up != shared.home_lock) give_up_unused_handles();
  const std::uint64_t view = gracetree_dpdk_view(&shared);
  const bool is_copy = shared.maker != view && is_private_memory(&shared);
  if (is_copy) part_from_original(shared);
  if (!is_copy && need == Need::for_readers && try_doing_without_domain(shared)) return nullptr;
  if (handles->lender == nullptr) {
    remove_what_killed_processes_left();
    handles->lender = new Lender(host::service_cores(options_for(shared).housekeeping_cores));
  }
  auto made = std::make_unique<Variable>(open_domain(shared), shared.max_threads, *handles->lender,
                                         handles->slots, handles->mutex);
  is_copy ? made->inherit_online_ids(shared) : watch_moved_ids(*made, shared);
  if (need == Need::for_readers) made->note_unregistered(shared, 0);
  handle.variable = std::move(made);
  handle.home_lock = host::identity_lock_offset(handle.variable->domain().id());
  if (is_copy || shared.maker == view) {
    shared.maker = view;
    shared.handle = &handle;
    std::atomic_ref(shared.handle_in).store(view, host::kRelease);
  }
  ++handle.pins;
  return &handle;
}

}  // namespace gracetree::dpdk
