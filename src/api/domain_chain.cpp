#include "api/domain_chain.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <span>

#include "api/default_domain.hpp"
#include "api/environment.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/os/shortage.hpp"
#include "host/os/threads.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::compat::domain_chain {
namespace {

constexpr unsigned kFirstPlaces = 4096;
constexpr unsigned kGrowth = 4;

struct Link {
  Domain domain;
  Options options;
  const Link* older;
};

constinit std::atomic<const Link*> newest_link{nullptr};
constinit std::atomic<bool> older_link_full{false};  // for the next writer, which sees only the newest's cap
constinit std::atomic<unsigned> fallback_sections{0};
// Each of those is also in one of these counts. New watched sections avoid the count that is being awaited.
constinit std::atomic<unsigned> short_sections{0};
constinit std::array<std::atomic<unsigned>, 2> watched_sections{};
constinit std::atomic<unsigned> watched_phase{0};
constinit thread_local unsigned own_phase = 0;

// How the stall detector learns of a section that has no place. Nothing but the report depends on it.
struct Notice {
  std::atomic<int> thread{0};  // 0 if the notice is free
  std::array<std::atomic<char>, 16> name{};
  std::atomic<const char*> evidence{nullptr};
  std::atomic<host::Duration> since{};  // set last, and cleared first or by the report
};
constinit std::array<Notice, kFirstPlaces> notices{};
constinit std::atomic<unsigned> notices_used{0};  // the rest were never touched
constinit thread_local Notice* own_notice = nullptr;
constinit thread_local unsigned own_watched_sections = 0;

Notice* post_notice(const char* evidence) noexcept {
  const int thread = gettid();
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  for (unsigned index = 0; index < notices.size(); ++index) {
    Notice& notice = notices[index];
    if (int none = 0; !notice.thread.compare_exchange_strong(none, thread)) continue;
    for (unsigned used = notices_used; used <= index;) notices_used.compare_exchange_weak(used, index + 1);
    std::ranges::copy(name, notice.name.begin());
    notice.evidence = evidence;
    notice.since = host::now().time_since_epoch();
    return &notice;
  }
  return nullptr;
}

void withdraw(Notice& notice) noexcept {
  notice.since = host::Duration{};
  notice.thread = 0;
}

std::optional<Report> find_fallback_stall(host::Tracker& tracker, host::Instant time) {
  for (Notice& notice : std::span(notices).first(notices_used)) {
    host::Duration since = notice.since;
    const host::Duration age = time.time_since_epoch() - since;
    if (since == host::Duration{} || age < tracker.options.stall_after) continue;
    std::array<char, 16> name{};
    std::copy(notice.name.begin(), notice.name.end() - 1, name.begin());
    Report report{.kind = ReportKind::stall,
                  .name = name.data(),
                  .process = getpid(),
                  .thread = notice.thread,
                  .age = age,
                  .evidence = notice.evidence.load()};
    if (!notice.since.compare_exchange_strong(since, {})) continue;
    ++tracker.header.stalls;
    return report;
  }
  return std::nullopt;
}

// Racing threads each make a domain and all but one drop theirs: a lock here could be held across fork().
const Link& link_after(const Link* older) {
  if (const Link* newest = newest_link.load(); newest != older) {
    host::note_acquire(&newest_link);
    return *newest;
  }
  const host::CancellationHeld held;
  Options options = older ? older->options : options_from_environment();
  options.max_processors =
      older ? std::min<unsigned>(kGrowth * options.max_processors, kMaxProcessors) : kFirstPlaces;
  // Regions cannot fail, so the domain needs no descriptor and no thread.
  options.housekeeping = false;
  const std::optional<Domain> named = older ? std::nullopt : open_named_by_environment(options);
  auto made =
      std::make_unique<Link>(Link{named ? *named : host::Attachment::without_heap(options), options, older});
  host::Attachment& attachment = host::Attachment::of(made->domain);
  attachment.closures.also_await(fallback_sections);
  if (older == nullptr)
    attachment.stall_detector.watch(std::bind_front(find_fallback_stall, std::ref(attachment.tracker)));
  host::note_release(&newest_link);
  if (newest_link.compare_exchange_strong(older, made.get())) return *made.release();
  host::note_acquire(&newest_link);
  return *older;
}

// The newest domain that can have a reader of what the caller has unlinked.
const Link& newest_with_readers() {
  // Pairs with the fences of lock() and of open_fallback_section(): a reader that is missed sees the unlink.
  host::full_fence();
  start_threads();
  return link_after(nullptr);
}

auto null_if_memory_fails(auto make) -> decltype(make()) {
  try {
    return make();
  } catch (const std::bad_alloc&) {
    return nullptr;
  } catch (const host::Shortage&) {
    return nullptr;
  }
}

// For a wait. Null if there was no domain, nor the memory to make one, so that no reader had a place.
const Link* newest_to_await() {
  return null_if_memory_fails([] { return &link_after(nullptr); });
}

void count_section(std::atomic<unsigned>& count) noexcept {
  ++fallback_sections;
  ++count;
  host::full_fence();  // pairs with the one in newest_with_readers()
}

void uncount_section(std::atomic<unsigned>& count) noexcept {
  host::note_release(&fallback_sections);
  --count;
  --fallback_sections;
}

// Each count must be seen at 0 once. The phase matters only to how soon it is.
void await_fallback_sections() {
  constexpr std::chrono::microseconds kPoll{100};
  while (short_sections != 0) host::sleep_for(kPoll);
  for (std::array<bool, 2> ended{};; host::sleep_for(kPoll)) {
    for (const unsigned phase : {0U, 1U}) ended[phase] = ended[phase] || watched_sections[phase] == 0;
    if (ended[0] && ended[1]) break;
    if (const unsigned other = 1 - watched_phase; watched_sections[other] == 0) watched_phase = other;
  }
  host::note_acquire(&fallback_sections);
}

// Hands the deleter from domain to domain, newest first. False if one was at its cap, and took it uncounted.
// The fence in newest_with_readers() is [A] for them all.
bool defer(const Link& link, std::function<void()>&& deleter, std::size_t bytes, const void* object) {
  if (link.older != nullptr) {
    deleter = [&link, bytes, object, run = std::move(deleter)]() mutable {
      if (!defer(*link.older, std::move(run), bytes, object)) older_link_full = true;
    };
  }
  host::Attachment& attachment = host::Attachment::of(link.domain);
  return attachment.closures.add(std::move(deleter), bytes, host::Closures::Refusal::never, attachment,
                                 object) == Status::ok;
}

}  // namespace

Processor* take_place(const char* name) {
  return null_if_memory_fails([name] {
    for (const Link* newest = nullptr;;) {
      newest = &link_after(newest);
      for (const Link* link = newest; link != nullptr; link = link->older) {
        try {
          return new Processor(link->domain, name);
        } catch (const Error&) {
          continue;
        }
      }
    }
  });
}

void open_fallback_section() noexcept { count_section(short_sections); }

void close_fallback_section() noexcept { uncount_section(short_sections); }

void open_watched_section(const char* evidence) noexcept {
  const host::SignalsBlocked blocked;
  if (own_watched_sections++ != 0) return;
  own_phase = watched_phase;
  count_section(watched_sections[own_phase]);
  own_notice = post_notice(evidence);
}

void close_watched_section() noexcept {
  const host::SignalsBlocked blocked;
  if (--own_watched_sections != 0) return;
  uncount_section(watched_sections[own_phase]);
  if (own_notice != nullptr) withdraw(*std::exchange(own_notice, nullptr));
}

bool schedule(std::function<void()>&& deleter, std::size_t bytes, const void* object) {
  const Link& newest = newest_with_readers();
  bytes = std::min<std::size_t>(bytes + kQueuedBytes, newest.options.retired_limit);
  return defer(newest, std::move(deleter), bytes, object) &&
         !(older_link_full && older_link_full.exchange(false));
}

Status synchronize() {
  host::full_fence();  // as in newest_with_readers()
  if (newest_to_await() != nullptr) start_threads();
  Status status = Status::ok;
  for (const Link* link = newest_to_await(); link != nullptr && status == Status::ok; link = link->older)
    status = link->domain.synchronize();
  if (status == Status::ok) await_fallback_sections();
  return status;
}

// In the order in which deleters travel.
Status barrier() {
  Status status = Status::ok;
  for (const Link* link = newest_to_await(); link != nullptr && status == Status::ok; link = link->older)
    status = link->domain.barrier();
  return status;
}

void await_deleters(std::chrono::nanoseconds limit) {
  const host::Instant begin = host::now();
  for (const Link* link = &link_after(nullptr); link != nullptr; link = link->older) {
    host::Attachment& attachment = host::Attachment::of(link->domain);
    if (attachment.may_wait() != Status::ok) return;
    for (auto accepted = attachment.closures.accepted(); !attachment.closures.ran_all(accepted);) {
      const host::Duration waited = host::now() - begin;
      if (waited >= limit) return;
      host::back_off(waited, limit - waited);
    }
  }
}

const Domain& first_domain() {
  const Link* link = &link_after(nullptr);
  while (link->older != nullptr) link = link->older;
  return link->domain;
}

const Options& options() { return link_after(nullptr).options; }

const host::ServiceCores& service_cores() {
  return host::Attachment::of(first_domain()).tracker.segment.service_cores();
}

void start_threads() {
  for (const Link* link = &link_after(nullptr); link != nullptr; link = link->older)
    host::Attachment::of(link->domain).try_keeping_house();
}

void stop_idle_threads() noexcept {
  for (const Link* link = newest_link.load(); link != nullptr; link = link->older)
    host::Attachment::of(link->domain).stop_idle_threads();
}

bool has_pending() noexcept {
  for (const Link* link = newest_link.load(); link != nullptr; link = link->older) {
    if (host::Attachment::of(link->domain).closures.pending() != 0) return true;
  }
  return false;
}

bool exist() noexcept { return newest_link.load() != nullptr; }

void forget() noexcept {
  newest_link.store(nullptr, std::memory_order_relaxed);
  fallback_sections = short_sections = watched_sections[0] = watched_sections[1] = 0;
  for (Notice& notice : std::span(notices).first(notices_used)) withdraw(notice);
  own_notice = nullptr;
  own_watched_sections = 0;
}

}  // namespace gracetree::compat::domain_chain
