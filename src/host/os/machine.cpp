#include "host/os/machine.hpp"

#include <hwloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <numeric>

#include "host/os/errors.hpp"
#include "host/os/files.hpp"

namespace gracetree::host {
namespace {

constexpr unsigned kMaxCores = 8192;
using CoreSet = std::array<cpu_set_t, kMaxCores / CPU_SETSIZE>;

struct Machine {
  std::vector<unsigned> cores;
  std::vector<unsigned> nodes;  // these two only if the cores have several
  hwloc_topology_t topology = nullptr;
};

// fork() must not wait for this, since its holder may need an allocator that a fork handler has locked.
constinit std::mutex topology_mutex;
constinit bool hwloc_is_usable = true;  // not in a child that may have its lock from a thread that it lacks
constinit std::atomic<const Machine*> known_machine =
    nullptr;  // never destroyed: a static destructor may need it

constinit pthread_once_t guard_once = PTHREAD_ONCE_INIT;

std::vector<unsigned> with_allowed_cores(std::vector<unsigned> cores) {
  for (const unsigned core : allowed_cores()) {
    if (std::ranges::find(cores, core) == cores.end()) cores.push_back(core);
  }
  return cores;
}

// The order affects only speed. So if hwloc fails, as with no descriptor to be had, the cores' numbers serve.
Machine read_topology() {
  Machine machine;
  if (hwloc_topology_t topology = nullptr; hwloc_is_usable && hwloc_topology_init(&topology) == 0) {
    hwloc_topology_set_flags(
        topology, HWLOC_TOPOLOGY_FLAG_INCLUDE_DISALLOWED | HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
    if (hwloc_topology_load(topology) == 0) {
      hwloc_obj_t core = nullptr;
      while ((core = hwloc_get_next_obj_by_type(topology, HWLOC_OBJ_PU, core)) != nullptr) {
        machine.cores.push_back(core->os_index);
        machine.nodes.push_back(static_cast<unsigned>(std::max(hwloc_bitmap_first(core->nodeset), 0)));
      }
    }
    if (std::ranges::adjacent_find(machine.nodes, std::not_equal_to{}) != machine.nodes.end()) {
      machine.topology = topology;
    } else {
      machine.nodes.clear();
      hwloc_topology_destroy(topology);
    }
  }
  machine.cores = with_allowed_cores(std::move(machine.cores));
  return machine;
}

const Machine& this_machine() {
  const std::lock_guard lock(topology_mutex);
  if (known_machine == nullptr) known_machine = new Machine(read_topology());
  return *known_machine;
}

using NodeSet = std::unique_ptr<hwloc_bitmap_s, void (*)(hwloc_bitmap_t)>;

void set_policy(std::span<std::byte> pages, std::span<const unsigned> nodes,
                hwloc_membind_policy_t policy) noexcept {
  const NodeSet set(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  if (!set) return;
  for (const unsigned node : nodes) hwloc_bitmap_set(set.get(), node);
  hwloc_set_area_membind(known_machine.load()->topology, pages.data(), pages.size(), set.get(), policy,
                         HWLOC_MEMBIND_BYNODESET);
}

bool stack_fits_hwloc() noexcept {
  constexpr std::size_t kLeastBytes = 128 << 10;
  pthread_attr_t attributes{};
  if (gettid() == getpid() || pthread_getattr_np(pthread_self(), &attributes) != 0) return true;
  std::size_t bytes = 0;
  pthread_attr_getstacksize(&attributes, &bytes);
  pthread_attr_destroy(&attributes);
  return bytes >= kLeastBytes;
}

}  // namespace

[[gnu::constructor(101)]] void guard_topology_against_fork() noexcept {
  pthread_once(&guard_once, [] {
    pthread_atfork(nullptr, nullptr, [] {
      if (topology_mutex.try_lock()) return topology_mutex.unlock();
      hwloc_is_usable = false;
      new (&topology_mutex) std::mutex;
    });
  });
}

BootId boot_id() {
  constexpr std::size_t kBytes = 37;
  const std::string path = "/proc/sys/kernel/random/boot_id";
  const std::optional<std::string> text = read_small_file(path);
  if (!text || text->size() != kBytes) throw_errno("cannot read " + path, text ? EIO : errno);
  BootId id{};
  std::ranges::copy(*text, id.begin());
  return id;
}

std::vector<unsigned> allowed_cores() {
  CoreSet set{};
  if (sched_getaffinity(0, sizeof set, set.data()) != 0)
    throw_errno("cannot read this thread's cores", errno);
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < kMaxCores; ++core) {
    if (CPU_ISSET_S(core, sizeof set, set.data())) cores.push_back(core);
  }
  return cores;
}

const std::vector<unsigned>& cores_in_topology_order() { return this_machine().cores; }
std::span<const unsigned> memory_nodes_of_cores() { return this_machine().nodes; }

bool has_own_memory_policy() noexcept {
  const NodeSet set(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  hwloc_membind_policy_t policy = HWLOC_MEMBIND_FIRSTTOUCH;
  if (set)
    hwloc_get_membind(known_machine.load()->topology, set.get(), &policy,
                      HWLOC_MEMBIND_THREAD | HWLOC_MEMBIND_BYNODESET);
  return policy != HWLOC_MEMBIND_FIRSTTOUCH;
}

void interleave_over_memory_nodes(std::span<std::byte> pages) noexcept {
  set_policy(pages, known_machine.load()->nodes, HWLOC_MEMBIND_INTERLEAVE);
}

// Without HWLOC_MEMBIND_STRICT, a full node's pages come from another.
void prefer_memory_node(std::span<std::byte> pages, unsigned node) noexcept {
  set_policy(pages, {&node, 1}, HWLOC_MEMBIND_BIND);
}

std::vector<unsigned> cores_in_cheap_order() {
  constexpr int kSmallMachine = 64;
  const int count = get_nprocs_conf();
  if (count > kSmallMachine && stack_fits_hwloc()) return cores_in_topology_order();
  std::vector<unsigned> cores(static_cast<std::size_t>(count));
  std::iota(cores.begin(), cores.end(), 0U);
  return with_allowed_cores(std::move(cores));
}

}  // namespace gracetree::host
