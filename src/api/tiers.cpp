#include "api/tiers.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "api/default_domain.hpp"
#include "api/environment.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::compat::tiers {
namespace {

constexpr unsigned kFirstPlaces = 4096;
constexpr unsigned kGrowth = 4;

struct Tier {
  Domain domain;
  Options options;
  const Tier* older;
};

constinit std::atomic<const Tier*> newest_tier{nullptr};
constinit std::atomic<bool> older_tier_full{false};  // for the next writer, which sees only the newest's cap
constinit std::atomic<unsigned> unplaced_sections{0};
// The thread that has the inherited section, or 0. Its name is written while the child has no other thread.
constinit std::atomic<int> heir{0};
constinit std::array<char, 16> heir_name{};

// The stall detector finds only sections that have a place.
void watch_inherited_section(host::Attachment& attachment) {
  attachment.stall_detector.watch([&tracker = attachment.tracker, since = host::now(),
                                   named = false](host::Instant time) mutable -> std::optional<Report> {
    const int thread = heir;
    if (thread == 0 || time - since < tracker.options.stall_after || std::exchange(named, true))
      return std::nullopt;
    ++tracker.header.stalls;
    return Report{.kind = ReportKind::stall,
                  .name = heir_name.data(),
                  .process = getpid(),
                  .thread = thread,
                  .age = time - since,
                  .evidence = "it has not left the section in which it called fork()"};
  });
}

// Racing threads each make a tier and all but one drop theirs: a lock here could be held across fork().
const Tier& tier_after(const Tier* older) {
  if (const Tier* newest = newest_tier.load(); newest != older) {
    host::note_acquire(&newest_tier);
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
      std::make_unique<Tier>(Tier{named ? *named : host::Attachment::without_heap(options), options, older});
  host::Attachment& attachment = host::Attachment::of(made->domain);
  attachment.closures.also_await(unplaced_sections);
  if (older == nullptr && heir != 0) watch_inherited_section(attachment);
  host::note_release(&newest_tier);
  if (newest_tier.compare_exchange_strong(older, made.get())) return *made.release();
  host::note_acquire(&newest_tier);
  return *older;
}

// The newest tier that can have a reader of what the caller has unlinked.
const Tier& newest_with_readers() {
  // Pairs with the fences of lock() and of open_unplaced_section(): a reader that is missed sees the unlink.
  host::full_fence();
  start_threads();
  return tier_after(nullptr);
}

void await_unplaced_sections() {
  while (unplaced_sections != 0) host::sleep_for(std::chrono::microseconds(100));
  host::note_acquire(&unplaced_sections);
}

// Hands the deleter from tier to tier, newest first. False if one was at its cap, and took it uncounted.
bool defer(const Tier& tier, std::function<void()> deleter, std::size_t bytes) {
  if (tier.older != nullptr) {
    deleter = [&tier, bytes, run = std::move(deleter)] {
      if (!defer(*tier.older, run, bytes)) older_tier_full = true;
    };
  }
  host::Attachment& attachment = host::Attachment::of(tier.domain);
  return attachment.closures.add(std::move(deleter), bytes, host::Closures::Refusal::never, attachment) ==
         Status::ok;
}

}  // namespace

Processor* take_place(const char* name) {
  for (const Tier* newest = nullptr;;) {
    newest = &tier_after(newest);
    for (const Tier* tier = newest; tier != nullptr; tier = tier->older) {
      try {
        return new Processor(tier->domain, name);
      } catch (const Error&) {
        continue;
      }
    }
  }
}

void open_unplaced_section() noexcept {
  ++unplaced_sections;
  host::full_fence();  // pairs with the one in newest_with_readers()
}

void close_unplaced_section() noexcept {
  host::note_release(&unplaced_sections);
  --unplaced_sections;
}

void open_inherited_section() noexcept {
  prctl(PR_GET_NAME, heir_name.data());
  heir = gettid();
  open_unplaced_section();
}

void close_inherited_section() noexcept {
  heir = 0;
  close_unplaced_section();
}

bool schedule(std::function<void()>&& deleter, std::size_t bytes) {
  const Tier& newest = newest_with_readers();
  bytes = std::min<std::size_t>(bytes + kQueuedBytes, newest.options.retired_limit);
  return defer(newest, std::move(deleter), bytes) && !(older_tier_full && older_tier_full.exchange(false));
}

Status synchronize() {
  Status status = Status::ok;
  for (const Tier* tier = &newest_with_readers(); tier != nullptr && status == Status::ok; tier = tier->older)
    status = tier->domain.synchronize();
  if (status == Status::ok) await_unplaced_sections();
  return status;
}

// In the order in which deleters travel.
Status barrier() {
  Status status = Status::ok;
  for (const Tier* tier = &tier_after(nullptr); tier != nullptr && status == Status::ok; tier = tier->older)
    status = tier->domain.barrier();
  return status;
}

void await_deleters(std::chrono::nanoseconds limit) {
  const host::Instant begin = host::now();
  for (const Tier* tier = &tier_after(nullptr); tier != nullptr; tier = tier->older) {
    host::Attachment& attachment = host::Attachment::of(tier->domain);
    if (attachment.may_wait() != Status::ok) return;
    for (const auto accepted = attachment.closures.accepted(); !attachment.closures.ran_all(accepted);) {
      const host::Duration waited = host::now() - begin;
      if (waited >= limit) return;
      host::back_off(waited, limit - waited);
    }
  }
}

const Domain& first_domain() {
  const Tier* tier = &tier_after(nullptr);
  while (tier->older != nullptr) tier = tier->older;
  return tier->domain;
}

const Options& options() { return tier_after(nullptr).options; }

const std::vector<unsigned>& service_cores() {
  return host::Attachment::of(first_domain()).tracker.options.housekeeping_cores;
}

void start_threads() {
  for (const Tier* tier = &tier_after(nullptr); tier != nullptr; tier = tier->older)
    host::Attachment::of(tier->domain).try_keeping_house();
}

void stop_idle_threads() noexcept {
  for (const Tier* tier = newest_tier.load(); tier != nullptr; tier = tier->older)
    host::Attachment::of(tier->domain).stop_idle_threads();
}

bool has_pending() noexcept {
  for (const Tier* tier = newest_tier.load(); tier != nullptr; tier = tier->older) {
    if (host::Attachment::of(tier->domain).closures.pending() != 0) return true;
  }
  return false;
}

bool exist() noexcept { return newest_tier.load() != nullptr; }

void forget() noexcept {
  newest_tier.store(nullptr, std::memory_order_relaxed);
  unplaced_sections = 0;
  heir = 0;
}

}  // namespace gracetree::compat::tiers
