#include "api/dpdk/variable.hpp"

#include <unistd.h>

#include <cstdlib>
#include <map>

#include "api/dpdk/eal.hpp"
#include "api/dpdk/lender.hpp"
#include "api/environment.hpp"
#include "host/os/cancellation.hpp"
#include "host/segment/attachment.hpp"

std::uint64_t gracetree_dpdk_process = 1;

namespace gracetree::dpdk {
namespace {

constexpr std::uint64_t kMagic = 0x31'6b'64'70'64'2d'74'67;
constexpr std::string_view kNamePrefix = "rte_rcu_qsbr.";
constexpr Ticket kFirstTicket{1};  // as DPDK's first token
constexpr unsigned kPlacesAtATime = 128;

// DPDK has no call that ends a variable, so a handle lasts until its address is initialised again.
struct Handles {
  std::mutex mutex;  // also for each Variable's readers
  std::map<const rte_rcu_qsbr*, std::unique_ptr<Variable>> by_address;
  Lender* lender = nullptr;
};
constinit Handles* handles = nullptr;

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
}

[[gnu::constructor]] void load() {
  begin_process();
  if (pthread_atfork(nullptr, nullptr, begin_process) != 0) host::die("cannot register the fork handler");
}

[[gnu::destructor]] void remove_names() {
  std::unique_lock lock(handles->mutex, std::defer_lock);
  if (!host::try_lock_briefly(lock)) return;
  for (const auto& [address, variable] : handles->by_address) variable->remove_if_last();
}

void remove_what_killed_processes_left() {
  for (const SegmentInfo& segment : Domain::list()) {
    try {
      if (!segment.in_use && segment.name.starts_with(kNamePrefix)) Domain::remove_if_abandoned(segment.name);
    } catch (const Error&) {
      continue;  // another user's
    }
  }
}

// As for DPDK's own control threads. Empty, which gives the default, if the lcores have every core.
std::vector<unsigned> cores_without_lcores() {
  std::vector<unsigned> cores = host::service_cores({}).list;
  for (unsigned lcore = rte_get_next_lcore(~0U, 0, 0); rte_lcore_is_enabled(lcore) != 0;
       lcore = rte_get_next_lcore(lcore, 0, 0)) {
    const cpu_set_t taken = rte_lcore_cpuset(lcore);
    std::erase_if(cores, [&](unsigned core) { return CPU_ISSET(core, &taken); });
  }
  return cores;
}

Options options_for(const rte_rcu_qsbr& shared) {
  Options options = compat::options_from_environment();
  if (options.housekeeping_cores.empty()) options.housekeeping_cores = cores_without_lcores();
  options.heap_bytes = 1;
  options.max_processors = Variable::kPlacesForAnId * shared.max_threads;
  options.sharing = Sharing::never_yield;
  options.housekeeping = false;  // until some reader has gone online
  options.first_ticket = kFirstTicket;
  // A process with another /dev/shm would otherwise read in a domain of its own, unprotected.
  options.create = shared.magic != kMagic;
  return options;
}

// The caller holds the lock.
Variable& open_handle(const rte_rcu_qsbr& shared) {
  const host::CancellationHeld held;
  auto made = std::make_unique<Variable>(shared);
  if (handles->lender == nullptr) {
    handles->lender = new Lender(host::Attachment::of(made->domain()).tracker.segment.service_cores());
    remove_what_killed_processes_left();
  }
  std::unique_ptr<Variable>& entry = handles->by_address[&shared];
  if (std::unique_ptr<Variable> earlier = std::exchange(entry, std::move(made))) {
    earlier->remove_if_last();
    handles->lender->run([&] { earlier.reset(); });
  }
  return *entry;
}

// Stops soon after it meets an id that is online and late, since the check then fails anyway.
void evict_offline_ids(const host::Tree& tree, Ticket ticket) noexcept {
  bool late = false;
  host::Descent descent{
      .ticket = ticket, .only_sampled = true, .on_late = [&](const host::LateReader&) { late = true; }};
  do {
    descent.budget = kPlacesAtATime;
    descent.run(tree);
  } while (descent.from != 0 && !late);
}

}  // namespace

void Variable::initialise(rte_rcu_qsbr& shared, std::uint32_t ids) {
  shared.identity = random_number();
  shared.max_threads = ids;
  const std::string name =
      std::string(kNamePrefix) + std::to_string(getpid()) + "." + std::to_string(shared.identity >> 32);
  name.copy(shared.domain_name, sizeof shared.domain_name - 1);
  const std::scoped_lock lock(handles->mutex);
  shared.handle = &open_handle(shared);
  shared.maker = gracetree_dpdk_process;
  shared.magic = kMagic;
}

Variable& Variable::attach(const rte_rcu_qsbr& shared) {
  if (shared.magic != kMagic)
    throw Error(
        "the variable was not made by gracetree's rte_rcu_qsbr_init; link gracetree-dpdk before DPDK's "
        "shared libraries");
  const std::scoped_lock lock(handles->mutex);
  const auto found = handles->by_address.find(&shared);
  if (found != handles->by_address.end() && found->second->identity_ == shared.identity)
    return *found->second;
  return open_handle(shared);
}

Variable::Variable(const rte_rcu_qsbr& shared)
    : identity_(shared.identity),
      domain_(Domain::open(shared.domain_name, options_for(shared))),
      tracker_(host::Attachment::of(domain_).tracker),
      readers_(shared.max_threads) {}

Processor& Variable::place(unsigned id) {
  const host::CancellationHeld held;
  const std::scoped_lock lock(handles->mutex);
  if (!readers_[id])
    handles->lender->run(
        [&] { readers_[id] = std::make_unique<Processor>(domain_, "lcore-" + std::to_string(id)); });
  return *readers_[id];
}

void Variable::vacate(unsigned id) {
  const host::CancellationHeld held;
  const std::scoped_lock lock(handles->mutex);
  if (readers_[id]) handles->lender->run([&] { readers_[id].reset(); });
}

void Variable::note_user(Processor& processor) {
  keep_house();
  const auto place = reinterpret_cast<host::PlaceRecord*>(processor.watch().section) -
                     tracker_.segment.tracking.places.data();
  host::Racy<host::Identity>& shown = tracker_.roster.actor(static_cast<host::ActorId>(place)).identity;
  host::Identity identity = shown.load();
  identity.thread = gettid();
  shown.store(identity);
}

Ticket Variable::start() const noexcept {
  // The readers may all be in processes that are stopped.
  if (tracker_.segment.tracking.header->used_processors.load(host::kRelaxed) != 0) keep_house();
  const Ticket ticket = tracker_.grace.ticket();
  tracker_.tree.start(ticket);
  return ticket;
}

bool Variable::is_over(Ticket ticket) const noexcept {
  if (tracker_.segment.tracking.header->completed.load() >= ticket && !host::detecting_races()) return true;
  const host::Tree::Progress top = tracker_.tree.progress();
  if (top.completed >= ticket || top.started < ticket) return top.completed >= ticket;
  keep_house();
  if (top.sampled) evict_offline_ids(tracker_.tree, ticket);
  return tracker_.grace.poll(ticket);
}

bool Variable::await(Ticket ticket) const noexcept {
  if (tracker_.tree.completed() >= ticket) return true;
  keep_house();
  return tracker_.grace.wait(ticket, host::Urgency::expedited, kForever) == Status::ok;
}

void Variable::keep_house() const noexcept { host::Attachment::of(domain_).try_keeping_house(); }

void Variable::remove_if_last() const noexcept try {
  const std::filesystem::path path =
      host::Segment::path_of(host::Attachment::of(domain_).name, kDefaultDirectory);
  if (tracker_.segment.descriptor() >= 0 && tracker_.segment.file().lock_alone(path) == F_UNLCK)
    std::filesystem::remove(path);
} catch (const std::exception&) {
  return;  // The next process to make a variable removes it.
}

}  // namespace gracetree::dpdk
