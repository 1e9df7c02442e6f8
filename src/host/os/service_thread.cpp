#include "host/os/service_thread.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "gracetree/types.hpp"
#include "host/os/bulk_work.hpp"
#include "host/os/clock.hpp"
#include "host/os/os.hpp"
#include "host/os/threads.hpp"

namespace gracetree::host {
namespace {

constexpr unsigned kMaxCores = 8192;
using CoreMask = std::array<cpu_set_t, kMaxCores / CPU_SETSIZE>;

thread_local bool is_service = false;

// Empty if the thread is gone.
CoreMask cores_of(pid_t thread) noexcept {
  CoreMask set{};
  sched_getaffinity(thread, sizeof set, set.data());
  return set;
}

bool has(const CoreMask& set, unsigned core) noexcept {
  return CPU_ISSET_S(core, sizeof set, set.data()) != 0;
}

// Ids of service threads whose cores were not named, or 0. The program does not pin these threads, so their
// cores show where the process may run. Advice only, and a sample will do.
constinit std::array<std::atomic<pid_t>, 32> followed{};

// Has the calling thread in `followed` while it lives, if there is room.
class Followed {
 public:
  Followed() noexcept {
    const pid_t own = gettid();
    for (std::atomic<pid_t>& entry : followed) {
      if (pid_t vacant = 0; !entry.compare_exchange_strong(vacant, own)) continue;
      entry_ = &entry;
      break;
    }
  }
  ~Followed() {
    if (entry_ != nullptr) *entry_ = 0;
  }
  Followed(const Followed&) = delete;
  Followed& operator=(const Followed&) = delete;

 private:
  std::atomic<pid_t>* entry_ = nullptr;
};

void add_cores_of(pid_t thread, CoreMask& set) noexcept {
  const CoreMask more = cores_of(thread);
  CPU_OR_S(sizeof set, set.data(), set.data(), more.data());
}

CoreMask followed_cores() noexcept {
  CoreMask set{};
  for (const pid_t thread : followed) {
    if (thread != 0) add_cores_of(thread, set);
  }
  return set;
}

std::vector<unsigned> not_left(const ServiceCores& cores, CoreMask in_use) {
  std::vector<unsigned> kept = cores.list;
  if (cores.named || is_real_time()) return kept;
  add_cores_of(0, in_use);
  add_cores_of(getpid(), in_use);
  std::erase_if(kept, [&](unsigned core) { return !has(in_use, core); });
  if (!kept.empty()) return kept;
  // The process was moved to wholly new cores.
  for (unsigned core = 0; core < kMaxCores; ++core) {
    if (has(in_use, core)) kept.push_back(core);
  }
  return kept;
}

struct Beginnings {
  CoreMask cores = cores_of(getpid());
  int nice = getpriority(PRIO_PROCESS, static_cast<id_t>(getpid()));
};

const Beginnings& beginnings() noexcept {
  static const Beginnings found;
  return found;
}

[[gnu::constructor]] void begin_process() noexcept {
  beginnings();
  // The program's code may fork on a service thread. The child's thread serves nothing.
  pthread_atfork(nullptr, nullptr, [] {
    is_service = false;
    for (std::atomic<pid_t>& thread : followed) thread = 0;
  });
}

OwnThread start_placed(const std::vector<unsigned>& cores, bool resets_policy, std::function<void()> body) {
  CoreMask set{};
  for (const unsigned core : cores) CPU_SET_S(core, sizeof set, set.data());
  const SignalsBlocked blocked;  // inherited, so that no signal can reach the thread before it first runs
  std::promise<void> placed;
  OwnThread thread([placed = placed.get_future().share(), body = std::move(body)] {
    placed.wait();
    body();
  });
  // From this side, since the new thread may never run behind a real-time starter on the starter's core.
  const sched_param ordinary{};
  if (resets_policy) pthread_setschedparam(thread.native_handle(), SCHED_OTHER, &ordinary);
  if (!cores.empty()) pthread_setaffinity_np(thread.native_handle(), sizeof set, set.data());
  placed.set_value();
  return thread;
}

}  // namespace

OwnThread start_service(const char* name, const std::vector<unsigned>& cores, std::function<void()> body) {
  const bool may_have_long_slice = (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_BATCH;
  return start_placed(cores, true, [name, may_have_long_slice, body = std::move(body)] {
    is_service = true;
    if (may_have_long_slice) take_usual_slice();
    setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), beginnings().nice);
    prctl(PR_SET_NAME, name);
    prctl(PR_SET_TIMERSLACK, 1000);
    body();
  });
}

OwnThread start_service(const char* name, const ServiceCores& cores, std::function<void()> body) {
  if (cores.named) return start_service(name, cores.list, std::move(body));
  const CoreMask in_use = followed_cores();
  const bool known = CPU_COUNT_S(sizeof in_use, in_use.data()) != 0;
  return start_service(name, known ? not_left(cores, in_use) : cores.list, [body = std::move(body)] {
    const Followed listed;
    body();
  });
}

OwnThread start_worker(const std::vector<unsigned>& cores, std::function<void()> body) {
  return start_placed(cores, is_real_time(),
                      [confined = BulkWork::confines_caller(), body = std::move(body)] {
                        BulkWork::confine_caller(confined);
                        body();
                      });
}

bool on_service_thread() noexcept { return is_service; }

bool try_lock_briefly(std::unique_lock<std::mutex>& lock) noexcept {
  for (int tries = 0; tries < 100 && !lock.try_lock(); ++tries) sleep_for(1ms);
  return lock.owns_lock();
}

ServiceCores service_cores(const std::vector<unsigned>& asked) {
  // A program's first section may come here on the smallest stack.
  struct Masks {
    std::array<CoreMask, 3> usual{beginnings().cores, cores_of(getpid()), cores_of(0)};
    CoreMask granted{};
  };
  const auto masks = std::make_unique<Masks>();
  const auto& usual = masks->usual;
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < kMaxCores; ++core) {
    if (std::ranges::any_of(usual, [&](const CoreMask& set) { return has(set, core); }))
      cores.push_back(core);
  }
  if (asked.empty()) {
    // While no core is idle, the kernel leaves a thread behind a real-time one for up to a second.
    const auto own = [&](unsigned core) { return has(usual.back(), core); };
    if (is_real_time() && !std::ranges::all_of(cores, own)) std::erase_if(cores, own);
    return {.list = cores};
  }

  // The kernel silently leaves out the cores that are offline or outside the cpuset.
  CoreMask& granted = masks->granted;
  start_service("gracetree-try", asked, [&] { granted = cores_of(0); }).join();
  for (const unsigned core : asked) {
    if (has(granted, core)) continue;
    const bool exists = std::ranges::count(cores_in_topology_order(), core) != 0;
    throw Error("housekeeping_cores names core " + std::to_string(core) +
                (exists ? ", which is outside this process's cpuset" : ", which this machine does not have"));
  }
  return {.list = asked, .named = true};
}

std::vector<unsigned> cores_not_left(const ServiceCores& cores) {
  const std::vector<unsigned> all = not_left(cores, followed_cores());
  std::vector<unsigned> kept = all;
  if (BulkWork::confines_caller())
    std::erase_if(kept, [own = cores_of(0)](unsigned core) { return !has(own, core); });
  return kept.empty() ? all : kept;
}

}  // namespace gracetree::host
