#include "host/read/beats.hpp"

#include <algorithm>
#include <utility>

#include "host/os/atomics.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kJitter = 5us;
constexpr Duration kShortestBeat = 6us;  // waiting for a shorter one would cost more than it saves
constexpr Duration kLongestStretch = 100us;
constexpr std::uint16_t kTrusted = 5;
constexpr std::uint16_t kMostCredit = 8;
// Each proposal costs readers a wait, so they grow rare until one proves true.
constexpr Duration kShortestProposalGap = 2ms;
constexpr Duration kLongestProposalGap = 500ms;

std::uint32_t phase_of(Instant time) {
  return static_cast<std::uint32_t>((time.time_since_epoch() % Beats::kFrame).count());
}

}  // namespace

Beats::Beat Beats::after(Instant time) const noexcept {
  const Instant frame = time - Duration{phase_of(time)};
  Beat next;
  for (std::size_t place = 0; place < records_.size(); ++place) {
    const Record record = records_[place].load(kRelaxed);
    Instant due = frame + Duration{record.phase_ns};
    if (due <= time) due += kFrame;
    if (record.credit != 0 && due < next.due) next = {due, place, record};
  }
  return next;
}

void Beats::propose(Instant begin, Duration length) noexcept {
  if (begin < next_proposal_.load(kRelaxed) || length > kLongestStretch) return;
  if (after(begin - kLongestStretch).due <= begin + length + kShortestSuspect) return;
  const Duration gap =
      std::clamp(proposal_gap_.load(kRelaxed) * 5 / 4, kShortestProposalGap, kLongestProposalGap);
  proposal_gap_.store(gap, kRelaxed);
  next_proposal_.store(begin + gap, kRelaxed);
  const Record proposal{phase_of(begin), static_cast<std::uint16_t>(length / 1us + 1), 1};
  for (std::atomic<Record>& record : records_) {
    Record seen = record.load(kRelaxed);
    if (seen.credit == 0 && record.compare_exchange_strong(seen, proposal, kRelaxed)) return;
  }
}

Duration Beats::sit_out(const Beat& beat, Instant& time) noexcept {
  const Instant latest = beat.due + beat.record.doubt_us * 1us + kJitter;
  while (time < latest) {
    const Instant before = std::exchange(time, now());
    if (time - before < kShortestBeat || time < beat.due) continue;
    // A pause that began sooner has hidden the beat, and says nothing about it.
    if (before >= beat.due - kJitter) heard(beat, before);
    return time - before;
  }
  missed(beat);
  return {};
}

// Every thread that watched starts from the same record, so an occurrence counts once.
void Beats::heard(const Beat& beat, Instant begin) noexcept {
  const Instant due = beat.record.doubt_us != 0 ? begin : beat.due + (begin - beat.due) / 2;
  const auto credit = std::min<std::uint16_t>(beat.record.credit + 1, kMostCredit);
  records_[beat.place].store({phase_of(due), 0, credit}, kRelaxed);
  if (credit != kTrusted) return;
  proposal_gap_.store({}, kRelaxed);
  next_proposal_.store({}, kRelaxed);
}

void Beats::missed(const Beat& beat) noexcept {
  Record seen = beat.record;
  Record doubted = seen;
  --doubted.credit;
  records_[beat.place].compare_exchange_strong(seen, doubted, kRelaxed);
}

}  // namespace gracetree::host
