#include "cluster/agent/submit/verdicts.hpp"

#include <algorithm>
#include <atomic>

#include "cluster/config/domains.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/batch.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cluster {
namespace {

constexpr const char* kRingRegion = "gracetree.verdicts";
/// Holds the barred tickets if they are in no region.
constexpr const char* kBarredRoot = "gracetree.barred-extent";

/// A batch needs one run if its verdicts count revisions, and at worst one for each record.
constexpr std::uint64_t kRuns = 65'535;
constexpr std::uint64_t kRunsSaved = 1024;
/// Twice what the cap on pending handlers allows, since a batch adds some before it marks others handled.
constexpr std::size_t kTickets = 2 * (4 << 20) / protocol::kHandlerOverheadBytes;
/// A ticket is stored doubled, with this bit set once it is handled, so that the list stays sorted.
constexpr std::uint64_t kHandled = 1;

}  // namespace

struct Verdicts::Ring {
  /// Runs ever appended. The place after the newest may be half written, so the oldest does not count.
  std::atomic<std::uint64_t> count;
  std::array<VerdictRun, kRuns> runs;

  [[nodiscard]] const VerdictRun& operator[](std::uint64_t number) const { return runs[number % kRuns]; }
};

struct Verdicts::Barred {
  struct List {
    std::atomic<std::uint64_t> count;
    std::array<std::uint64_t, kTickets> tickets;

    std::span<std::uint64_t> all() { return {tickets.data(), count}; }
    void push(std::uint64_t ticket) {
      tickets.at(count) = ticket;
      ++count;
    }
  };

  std::atomic<std::uint64_t> current;
  std::array<List, 2> lists;

  List& list() { return lists[current & 1]; }
  void drop_handled() {
    List& fresh = lists[~current & 1];
    fresh.count = 0;
    for (const std::uint64_t ticket : list().all()) {
      if ((ticket & kHandled) == 0) fresh.push(ticket);
    }
    current ^= 1;
  }
};

Verdicts::Verdicts(Domain domain, protocol::Position applied)
    : domain_(std::move(domain)),
      ring_(reinterpret_cast<Ring*>(domain_.region(kRingRegion, sizeof(Ring)).data())),
      barred_(reinterpret_cast<Barred*>(domain_.find_region(kBarredRegion).data())) {
  if (const Ref extent = domain_.root(kBarredRoot).load()) barred_ = domain_.get<Barred>(extent);
  if (ring_->count == 0) append({.first = applied.next().value});
  newest_ = (*ring_)[ring_->count - 1];
}

void Verdicts::append(const VerdictRun& run) {
  ring_->runs[ring_->count % kRuns] = newest_ = run;
  ++ring_->count;
}

void Verdicts::begin_run(protocol::Position position, Verdict verdict) {
  const bool counts_revisions = verdict.cause == 0 && verdict.value != 0;
  const std::lock_guard lock(mutex_);
  if (position > awaited_) {
    overflow_.clear();
  } else if (ring_->count >= kRuns - 1) {
    overflow_.push_back((*ring_)[oldest_in_ring()]);
  }
  append({position.value, verdict.value, verdict.cause, counts_revisions ? 1U : 0U});
}

std::uint64_t Verdicts::oldest_in_ring() const {
  const std::uint64_t end = ring_->count;
  return end - std::min(end, kRuns - 1);
}

const Verdicts::VerdictRun& Verdicts::run_at(std::uint64_t number) const {
  const std::uint64_t oldest = oldest_in_ring();
  return number >= oldest ? (*ring_)[number] : overflow_[overflow_.size() - (oldest - number)];
}

void Verdicts::answered(protocol::Position through) {
  const std::lock_guard lock(mutex_);
  while (!overflow_.empty() && run_at(oldest_in_ring() - overflow_.size() + 1).first <= through.next().value)
    overflow_.pop_front();
}

Verdicts::Stretch Verdicts::find_stretch(protocol::Position position) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t end = ring_->count;
  const std::uint64_t oldest = oldest_in_ring() - overflow_.size();
  std::uint64_t begin = oldest;
  while (begin < end) {
    const std::uint64_t middle = begin + (end - begin) / 2;
    if (run_at(middle).first <= position.value) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  const std::uint64_t count = begin == ring_->count ? UINT64_MAX : run_at(begin).first - position.value;
  if (begin == oldest) return {.count = count};
  const VerdictRun& found = run_at(begin - 1);
  return {found.at(position), found.step, count};
}

// A region needs the top of the heap, where a single live block may lie for good. An extent may be anywhere.
void Verdicts::make_barred_list() {
  static_assert(sizeof(Barred::List::tickets) * 2 == kBarredHandlersBytes);
  if (barred_ != nullptr) return;
  try {
    barred_ = reinterpret_cast<Barred*>(domain_.region(kBarredRegion, sizeof(Barred)).data());
  } catch (const gracetree::Error&) {
    Processor processor(domain_, "verdicts", Admission::exempt);
    Slot& root = domain_.root(kBarredRoot);
    Draft extent = processor.allocate_extent(sizeof(Barred));
    if (!extent || processor.replace(root, std::move(extent)) != gracetree::Status::ok) throw;
    barred_ = domain_.get<Barred>(root.load());
  }
}

void Verdicts::expect_handlers() {
  const std::lock_guard lock(mutex_);
  try {
    make_barred_list();
  } catch (const gracetree::Error&) {
    return;  // A member whose heap is full must still start. bar_handler() tries again.
  }
}

void Verdicts::bar_handler(protocol::Position ticket) {
  const std::lock_guard lock(mutex_);
  make_barred_list();
  const auto all = barred_->list().all();
  if (!all.empty() && all.back() / 2 >= ticket.value) return;
  if (all.size() == kTickets) barred_->drop_handled();
  barred_->list().push(2 * ticket.value);
}

std::uint64_t* Verdicts::find_barred(protocol::Position ticket) const {
  if (barred_ == nullptr) return nullptr;
  const auto all = barred_->list().all();
  const auto found = std::lower_bound(all.begin(), all.end(), 2 * ticket.value);
  return found != all.end() && *found / 2 == ticket.value ? &*found : nullptr;
}

void Verdicts::forget_handler(protocol::Position ticket) {
  const std::lock_guard lock(mutex_);
  if (auto* barred = find_barred(ticket)) *barred |= kHandled;
}

bool Verdicts::bars_handler(protocol::Position ticket) const {
  const std::lock_guard lock(mutex_);
  return find_barred(ticket) != nullptr;
}

// The count of runs (64 bits), each run's fields in order, and then the barred tickets (64 each).
std::string Verdicts::save() const {
  const std::lock_guard lock(mutex_);
  const std::uint64_t end = ring_->count;
  const std::uint64_t runs = std::min(end, kRunsSaved);
  std::string out = pack(runs);
  for (std::uint64_t number = end - runs; number < end; ++number) {
    const VerdictRun& run = (*ring_)[number];
    put(out, run.first, run.value, run.cause, run.step);
  }
  if (barred_ == nullptr) return out;
  for (const std::uint64_t ticket : barred_->list().all()) {
    if ((ticket & kHandled) == 0) put(out, ticket / 2);
  }
  return out;
}

void Verdicts::restore(std::string_view saved, protocol::Position through) {
  {
    const std::lock_guard lock(mutex_);
    ring_->count = 0;
    overflow_.clear();
    if (barred_ != nullptr) barred_->list().count = 0;
    if (saved.empty()) return append({.first = through.next().value});
    for (auto runs = take<std::uint64_t>(saved); runs > 0; --runs) {
      append({take<std::uint64_t>(saved), take<std::uint64_t>(saved), take<std::uint32_t>(saved),
              take<std::uint32_t>(saved)});
    }
  }
  while (!saved.empty()) bar_handler({take<std::uint64_t>(saved)});
}

}  // namespace gracetree::cluster
