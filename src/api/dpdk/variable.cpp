#include "api/dpdk/variable.hpp"

#include <unistd.h>

#include "host/os/cancellation.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::dpdk {
namespace {

constexpr std::chrono::microseconds kRecordsPoll{100};

// Evicts the ids that linger offline, and finishes their climbs, until it meets one that is online and late.
// False if it does. It goes by watermarks, since a climber can drop the advice that a processor lingers.
bool evict_offline_ids(const host::Tracker& tracker, Ticket ticket) noexcept {
  const host::Tree& tree = tracker.tree;
  bool late = false;
  // An id that comes online reports, and only then shows that it is busy.
  const auto judge = [&late, &tracker](const host::LateReader& reader) {
    late = tracker.roster.actor(reader.id).mode.load() == Mode::busy &&
           tracker.tree.word_of(reader.id).load() == reader.word.bits();
  };
  host::Descent descent{.ticket = ticket, .on_late = judge};
  do {
    descent.budget = 1;
    descent.run(tree);
  } while (descent.from != 0 && !late);
  return !late;
}

std::string name_of(unsigned id) { return "lcore-" + std::to_string(id); }

bool has_passed(Reader& reader, Ticket ticket) noexcept {
  return std::atomic_ref(reader.online_in).load() == 0 || !std::atomic_ref(reader.registered).load() ||
         Ticket{std::atomic_ref(reader.passed).load()} >= ticket;
}

bool all_have_passed(rte_rcu_qsbr& shared, Ticket ticket) noexcept {
  return std::ranges::all_of(readers_of(shared), [&](Reader& reader) { return has_passed(reader, ticket); });
}

}  // namespace

Variable::Variable(Domain domain, unsigned ids, Lender& lender, std::forward_list<ProcessorSlot>& slots,
                   std::mutex& mutex)
    : lender_(lender),
      slots_(slots),
      mutex_(mutex),
      domain_(std::move(domain)),
      tracker_(host::Attachment::of(domain_).tracker),
      processors_(ids) {
  host::Attachment::of(domain_).stall_detector.watch([this, &mutex](host::Instant) -> std::optional<Report> {
    const std::unique_lock lock(mutex, std::try_to_lock);
    if (!lock) return std::nullopt;
    give_up_places();
    return name_stall();
  });
}

Variable::~Variable() {
  for (ProcessorSlot* const slot : processors_) {
    if (slot != nullptr) slot->clear();
  }
}

void Variable::inherit_online_ids(rte_rcu_qsbr& copy) noexcept {
  copied_at_ = tracker_.tree.started();
  for (unsigned id = 0; id < copy.max_threads; ++id) {
    Reader& reader = readers_of(copy)[id];
    reader.placed_in = reader.last_thread = 0;
    reader.in_tree = false;
    if (reader.online_in == 0 || !reader.registered) continue;
    if (!try_placing(id)) host::die("a new domain has no place for an id");
    go_online(copy, id);
  }
}

bool Variable::take_over(rte_rcu_qsbr& shared, unsigned id) {
  const host::CancellationHeld held;
  keep_house();
  Reader& reader = readers_of(shared)[id];
  for (const host::Instant begin = host::now(); host::now() - begin < host::kLockPatience;
       host::back_off(host::now() - begin, host::kLockPatience)) {
    const std::scoped_lock lock(mutex_);
    const SharedLock shared_lock(shared);
    // An unregistration that this misses evicts the id afterwards.
    if (!std::atomic_ref(reader.registered)) return false;
    if (!try_placing(id)) continue;
    const std::uint64_t earlier = reader.place;
    // A thread may still be in a call on a place that is online, so that place stays its process's.
    const bool moved = is_watched(reader.online_in);
    const Mode left_as = reader.in_tree && reader.online_in != 0 && !moved ? Mode::idle : Mode::offline;
    go_online(shared, id);
    note_passed(reader);
    std::atomic_ref(reader.last_thread).store(gracetree_dpdk_thread);
    if (earlier != reader.place) evict_place(earlier, left_as);
    return true;
  }
  throw Error("stopped processes hold every place of " + domain_.name() + "; continue or end them");
}

void Variable::evict(rte_rcu_qsbr& shared, unsigned id) noexcept {
  const SharedLock lock(shared);
  Reader& reader = readers_of(shared)[id];
  const std::atomic_ref online_in(reader.online_in);
  if (std::uint64_t view = online_in; has_died(reader, view)) online_in.compare_exchange_strong(view, 0);
  // Pairs with rte_rcu_qsbr_thread_online(): either that sees the id evicted, or whoever follows this sees it
  // online.
  std::atomic_ref(reader.last_thread).store(0);
  std::atomic_ref(reader.placed_in).store(0);
  std::atomic_ref(reader.in_tree).store(false);
  note_if_outside_tree(shared, id);
  evict_place(reader.place, Mode::idle);
}

void Variable::tie_to_this_process(rte_rcu_qsbr& shared, unsigned id) {
  Reader& reader = readers_of(shared)[id];
  const std::uint64_t view = gracetree_dpdk_view(&shared);
  const auto applies = [&] { return is_outside_tree(reader) && std::atomic_ref(reader.online_in) == view; };
  if (!applies()) return;
  const host::CancellationHeld held;
  keep_house();
  const std::scoped_lock lock(mutex_);
  const SharedLock shared_lock(shared);
  if (!applies() || !try_placing(id)) return;
  const std::uint64_t earlier = std::atomic_ref(reader.place).exchange(life_token_of(id));
  if (earlier != reader.place) evict_place(earlier, Mode::offline);
  evict_place(reader.place, Mode::idle);  // It may have been left behind, and must not be given up now.
  std::atomic_ref(reader.placed_in).store(view);
}

// Whether the process of the view in which the id is online is known to have ended.
bool Variable::has_died(Reader& reader, std::uint64_t view) const noexcept {
  return view != 0 && std::atomic_ref(reader.placed_in) == view &&
         !tracker_.roster.goes_on(std::atomic_ref(reader.place)) && !is_watched(view);
}

void Variable::note_registered() const noexcept { tracker_.header.unused_since = host::Instant{}; }

void Variable::note_unregistered(rte_rcu_qsbr& shared, unsigned id) const noexcept {
  const SharedLock lock(shared);
  // Without a home, nothing would prove that the domain has ended.
  if (shared.home_inode == 0 || has_ids(shared, id - std::min(id, 1U))) return;
  tracker_.header.unused_since = host::now();
  if (has_ids(shared)) note_registered();  // A registration takes no lock.
}

std::optional<host::Instant> Variable::unused_since() const noexcept {
  const host::Instant since = tracker_.header.unused_since;
  return since == host::Instant{} ? std::nullopt : std::optional(since);
}

bool Variable::try_placing(unsigned id) try {
  if (processors_[id] == nullptr) processors_[id] = &slots_.emplace_front();
  if (processors_[id]->is_empty()) lender_.run([&] { processors_[id]->fill(domain_, name_of(id)); });
  return true;
} catch (const host::DomainFull&) {
  give_up_places();
  return false;
}

// The processor may have been evicted, so it begins from offline. A stall report is to give the calling
// thread.
void Variable::go_online(rte_rcu_qsbr& shared, unsigned id) noexcept {
  note_registered();
  Processor& processor = processors_[id]->processor();
  host::Racy<host::Identity>& shown = tracker_.roster.actor(place_of(processor)).identity;
  host::Identity identity = shown.load();
  identity.thread = gettid();
  shown.store(identity);
  processor.offline();
  processor.busy();
  Reader& reader = readers_of(shared)[id];
  std::atomic_ref(reader.last_thread).store(0);
  std::atomic_ref(reader.place).store(life_token_of(id));
  reader.watch = processors_[id]->watch();
  std::atomic_ref(reader.placed_in).store(gracetree_dpdk_view(&shared));
  std::atomic_ref(reader.in_tree).store(true);
  // Pairs with the load in rte_rcu_qsbr_thread_offline(), by a thread whose id a copy has inherited.
  std::atomic_ref(reader.online_in).store(reader.placed_in, host::kRelease);
  host::full_fence();  // pairs with the one in start(), for a check that goes by the records
}

// The SharedLock keeps the place from passing to another id meanwhile.
void Variable::evict_place(std::uint64_t life_token, Mode shown) const noexcept {
  if (!tracker_.roster.goes_on(life_token)) return;
  const auto place = static_cast<host::ActorId>(life_token & host::kActorMask);
  tracker_.tree.record_of(place).section.store(host::SectionState::kOut);
  tracker_.tree.leave(place);
  tracker_.roster.actor(place).mode.store(shown);
}

std::uint64_t Variable::life_token_of(unsigned id) const noexcept {
  const host::ActorId place = place_of(processors_[id]->processor());
  return tracker_.roster.life(place).token(place);
}

host::ActorId Variable::place_of(Processor& processor) const noexcept {
  return tracker_.tree.place_of(*processor.watch().word);
}

void Variable::give_up_places() {
  for (ProcessorSlot* const slot : processors_) {
    if (slot == nullptr || slot->is_empty()) continue;
    if (tracker_.roster.actor(place_of(slot->processor())).mode.load() == Mode::offline)
      lender_.run([&] { slot->clear(); });
  }
}

Ticket Variable::start() const noexcept {
  // The readers may all be in processes that are stopped.
  if (tracker_.segment.tracking.header->used_processors.load(host::kRelaxed) != 0) keep_house();
  const Ticket ticket = tracker_.grace.ticket();
  tracker_.tree.start(ticket);
  return ticket;
}

bool Variable::outsiders_have_passed(rte_rcu_qsbr& shared, Ticket ticket) const noexcept {
  for (unsigned id = 0; id < shared.max_threads; ++id) {
    Reader& reader = readers_of(shared)[id];
    if (!is_outside_tree(reader) || has_passed(reader, ticket)) continue;
    if (has_died(reader, std::atomic_ref(reader.online_in))) continue;
    note_late(id, std::atomic_ref(reader.passed));
    return false;
  }
  return true;
}

// The patrol cannot read the record itself, since the program may have freed the variable.
void Variable::note_late(unsigned id, std::uint64_t passed) const noexcept {
  keep_house();
  const host::Instant time = host::now();
  const std::scoped_lock lock(stall_mutex_);
  if (!stall_ || stall_->id != id || stall_->passed != passed)
    stall_ = Stall{.id = id, .passed = passed, .first_seen = time};
  stall_->last_seen = time;
}

std::optional<Report> Variable::name_stall() {
  const std::scoped_lock lock(stall_mutex_);
  if (!stall_ || stall_->named) return std::nullopt;
  const host::Duration age = stall_->last_seen - stall_->first_seen;
  if (age < tracker_.options.stall_after) return std::nullopt;
  stall_->named = true;
  tracker_.header.stalls.fetch_add(1, host::kRelaxed);
  return Report{.kind = ReportKind::stall,
                .name = name_of(stall_->id),
                .age = age,
                .evidence = "it was online when it was registered, and has made no call since"};
}

// For the ids of which the tree knows too little, after a registration, a copy or a move. This follows the
// look at the tree, which an id may leave meanwhile. An id enters the tree only in a quiescent state.
bool Variable::records_have_passed(rte_rcu_qsbr& shared, Ticket ticket) const noexcept {
  if (std::atomic_ref(shared.checks_records) && !outsiders_have_passed(shared, ticket)) return false;
  if (copied_at_ && *copied_at_ >= ticket) return all_have_passed(shared, ticket);
  return !has_moved_ || std::ranges::all_of(readers_of(shared), [&](Reader& reader) {
    return has_passed(reader, ticket) || !is_watched(std::atomic_ref(reader.online_in).load());
  });
}

void Variable::watch_view(std::uint64_t view) {
  const std::scoped_lock lock(views_mutex_);
  watched_views_.insert(view);
  has_moved_ = true;
}

bool Variable::is_watched(std::uint64_t view) const noexcept {
  const std::scoped_lock lock(views_mutex_);
  return watched_views_.contains(view);
}

bool Variable::is_over(rte_rcu_qsbr& shared, Ticket ticket) const noexcept {
  return tree_has_passed(shared, ticket) && records_have_passed(shared, ticket);
}

bool Variable::tree_has_passed(rte_rcu_qsbr& shared, Ticket ticket) const noexcept {
  if (tracker_.segment.tracking.header->completed.load() >= ticket && !host::detecting_races()) return true;
  const host::Tree::Progress top = tracker_.tree.progress();
  if (top.completed >= ticket || top.started < ticket) return top.completed >= ticket;
  keep_house();
  const bool none_is_late = evict_offline_ids(tracker_, ticket);
  // The tree waits for an id that is on its way online, which holds nothing yet.
  return tracker_.grace.poll(ticket) || (none_is_late && all_have_passed(shared, ticket));
}

bool Variable::await(rte_rcu_qsbr& shared, Ticket ticket) const noexcept {
  if (tracker_.tree.completed() < ticket) {
    keep_house();
    if (tracker_.grace.wait(ticket, host::Urgency::expedited, kForever) != Status::ok) return false;
  }
  while (!records_have_passed(shared, ticket)) host::sleep_for(kRecordsPoll);
  return true;
}

void Variable::keep_house() const noexcept { host::Attachment::of(domain_).try_keeping_house(); }

void Variable::rest() const noexcept { host::Attachment::of(domain_).stop_idle_threads(); }

void Variable::remove_if_last() const noexcept try {
  const std::filesystem::path path =
      host::Segment::path_of(host::Attachment::of(domain_).name, kDefaultDirectory);
  if (tracker_.segment.descriptor() >= 0 && tracker_.segment.file().lock_alone(path) == F_UNLCK)
    std::filesystem::remove(path);
} catch (const std::exception&) {
  return;  // The next process to make a variable removes it.
}

}  // namespace gracetree::dpdk
