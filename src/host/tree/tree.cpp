#include "host/tree/tree.hpp"

#include <algorithm>
#include <limits>

#include "host/tree/foreign_reports.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint64_t kLinked = ChildWord::kLinked;
constexpr std::uint64_t kAdvice = ChildWord::kAdvice;
constexpr std::int64_t kNone = std::numeric_limits<std::int64_t>::max();

// One look at a node: the least watermark of its active children, and their advice. Idle if none is
// active. No branch depends on one child, since which of them are idle is unpredictable.
[[gnu::always_inline]] inline ChildWord look_at(const Node& node, Mark near) noexcept {
  touch(&node, Access::read);
  std::array<std::uint64_t, kMaxFanout> children;
  std::uint64_t differences = 0;
#pragma GCC unroll 8
  for (unsigned i = 0; i < kMaxFanout; ++i) {
    children[i] = node.children[i].load();
    differences |= children[i] ^ children[0];
  }
  if (differences == 0 && ChildWord{children[0]}.active())  // a busy node whose last child has just reported
    return ChildWord::at(ChildWord{children[0]}.passed(), children[0] & kAdvice);
  std::int64_t least = kNone;
  std::uint64_t flags = 0;
#pragma GCC unroll 8
  for (const std::uint64_t bits : children) {
    const std::uint64_t idle = (bits & ChildWord::kActive) - 1;
    least = std::min(least, static_cast<std::int64_t>(((bits - near.bits()) & ~idle) | idle >> 1));
    flags |= bits;
  }
  return least == kNone ? ChildWord{0}
                        : ChildWord::at(Mark::from_bits(near.bits() + static_cast<std::uint64_t>(least)),
                                        flags & kAdvice);
}

// A child that is seen idle may enter at once, and hold what a later number covers. So a summary counts only
// up to a number that had started before the look. A watermark past `known` shows that its number has, for
// the next look.
[[gnu::always_inline]] inline ChildWord summarise(const Node& node, Mark& known) noexcept {
  for (;;) {
    const ChildWord sum = look_at(node, known);
    if (!sum.active() || !(known < sum.passed())) return sum;
    known = sum.passed();
  }
}

bool change(Word& word, ChildWord seen, ChildWord next) noexcept {
  touch(&word, Access::write);
  return swap_if(word, seen.bits(), next.bits());
}

}  // namespace

Tree::Tree(Segment& segment)
    : tracking_(segment.tracking),
      fanout_(tree_fanout(segment.shape())),
      processors_(segment.shape().processors) {
  std::size_t first = 0;
  for (const std::uint32_t width : tree_widths(segment.shape()))
    levels_.push_back(tracking_.nodes.subspan(std::exchange(first, first + width), width));
}

Tree::Progress Tree::progress() const noexcept {
  Progress progress{.started = started()};
  const Mark newest{progress.started};
  const ChildWord sum = look_at(top(), newest);
  Mark least = newest;
  if (sum.behind(newest)) least = sum.has(ChildWord::kUnclimbed) ? gather(newest) : sum.passed();
  progress.sampled = sum.has(ChildWord::kSampled);
  // An entrant may bring an older number than the top has shown before.
  Watermark& completed = tracking_.header->completed;
  touch(&completed, completed.raise_to(least.near(progress.started)) ? Access::write : Access::read);
  progress.completed = completed.load();
  acquire_foreign_reports(*this, tracking_);
  note_all_done();
  progress.started = std::max(progress.started, progress.completed);
  return progress;
}

// The least watermark under the top, up to `newest`. It goes a level at a time, so that the misses overlap.
[[gnu::noinline]] Mark Tree::gather(Mark newest) const noexcept {
  std::array<std::array<std::uint32_t, kMostGathered>, 2> nodes;
  std::size_t level = levels_.size() - 1;
  nodes[level % 2][0] = 0;
  Mark least = newest;
  for (std::size_t count = 1; count != 0; --level) {
    for (const std::uint32_t index : std::span(nodes[level % 2]).first(std::exchange(count, 0))) {
      const Node& node = levels_[level][index];
      touch(&node, Access::read);
      for (std::uint32_t i = 0; i < kMaxFanout; ++i) {
        const ChildWord word{node.children[i].load()};
        if (!word.behind(least)) continue;
        if (level == 0 || !word.has(ChildWord::kUnclimbed) || count == kMostGathered) {
          least = word.passed();
        } else {
          const std::uint32_t child = nodes[(level - 1) % 2][count++] = index * fanout_ + i;
          __builtin_prefetch(&levels_[level - 1][child]);
        }
      }
    }
  }
  return least;
}

bool Tree::start(Ticket ticket) const noexcept {
  if (started() >= ticket) return false;
  touch(&tracking_.header->started, Access::write);
  if (!tracking_.header->started.raise_to(ticket)) return false;
  step("grace.started");
  // Plain stores overlap their misses, and swaps cannot. But they may undo a later start's.
  for (Copy& copy : tracking_.copies) {
    touch(&copy, Access::write);
    copy.started.store(ticket);
  }
  step("grace.copied");
  full_fence();  // pairs with the later starter's raise: either that is seen here, or its stores come after
                 // these
  if (const Ticket newest = started(); newest != ticket) pass_down(newest);
  return true;
}

void Tree::pass_down(Ticket started) const noexcept {
  for (Copy& copy : tracking_.copies)
    touch(&copy, copy.started.raise_to(started) ? Access::write : Access::read);
}

void Tree::ask_for_samples() const noexcept {
  const Ticket ticket = started().next();
  tracking_.header->asks_for_samples.store(ticket);
  for (Copy& copy : tracking_.copies) copy.asks_for_samples.store(ticket);
  start(ticket);
}

// A number past `mark`, which has started.
Ticket Tree::start_after(Mark mark) const noexcept {
  const Ticket newest = started();
  const Ticket ticket = Mark{newest} == mark ? newest.next() : newest;
  start(ticket);
  return ticket;
}

const Watermark& Tree::copy_for(ActorId id) const noexcept {
  return tracking_.copies[std::size_t{index_of(id)} * tracking_.copies.size() / processors_].started;
}

// What an entrant that knows of `number` makes of a word. An idle word's watermark can be so old that it
// seems to lie ahead of every number.
ChildWord Tree::entered(ChildWord seen, Mark number, std::uint64_t flags) const noexcept {
  const bool stale = !seen.active() &&
                     (seen.passed() < number || (number < seen.passed() && Mark{started()} < seen.passed()));
  return stale ? ChildWord::at(number, flags) : seen.counted().with(ChildWord::kActive | flags);
}

void Tree::activate(ActorId id, std::uint64_t flags) const noexcept {
  Word& word = word_of(id);
  for (;;) {
    const ChildWord seen{word.load()};
    touch(&copy_for(id), Access::read);
    // Half of the count is kept for an active word, which cannot take a new watermark without a climb.
    const bool spent = !seen.active() && seen.count_half_used();
    const ChildWord next =
        entered(seen.without(kAdvice), Mark{spent ? start_after(seen.passed()) : copy_for(id).load()}, flags);
    if (change(word, seen, next)) break;
  }
  step("enter.active");
}

void Tree::prefetch_entry(ActorId id, unsigned height) const noexcept {
  Word* word = &word_of(id);
  for (unsigned level = 0; level <= height && word != nullptr; ++level, word = node_of(*word).above())
    prefetch_to_write(word);
  if (word != nullptr) __builtin_prefetch(word);
}

unsigned Tree::link(ActorId id) const noexcept {
  Word& word = word_of(id);
  const ChildWord own{word.load()};
  const unsigned height = link_above(word, own.passed(), own.bits() & kAdvice);
  fence_after_swap();  // [C], pairs with [A] by way of the loads in look_at()
  return height;
}

unsigned Tree::link_above(Word& child, Mark passed, std::uint64_t flags) const noexcept {
  Word* const above = node_of(child).above();
  if (above == nullptr) return 0;
  const bool top = node_of(*above).above() == nullptr;
  for (;;) {
    touch(above, Access::read);
    const ChildWord seen{above->load()};
    if (seen.has(kLinked | flags)) return 0;
    const ChildWord next = entered(seen, passed, flags);
    if (change(*above, seen, top ? next.with(kLinked) : next)) break;
  }
  step("enter.climbed");
  if (top) return 1;
  const unsigned height = 1 + link_above(*above, passed, flags);
  step("enter.linking");
  above->fetch_or(kLinked);  // the word is still active, since this processor is
  return height;
}

void Tree::leave(ActorId id) const noexcept {
  Word& word = word_of(id);
  for (ChildWord seen{word.load()}; seen.active(); seen = ChildWord{word.load()}) evict(id, seen);
}

void Tree::evict(ActorId id, ChildWord seen) const noexcept {
  Word& word = word_of(id);
  if (!seen.active() || !change(word, seen, seen.idled())) return;
  step("leave.idle");
  climb(word, seen.passed(), seen.passed());
}

// `moved` has just gone idle, or risen from `was`.
void Tree::climb(Word& moved, Mark was, Mark known) const noexcept {
  for (Node* node = &node_of(moved); node->above() != nullptr; node = &node_of(*node->above())) {
    if (!raise_above(*node, was, known)) return;
    step("climb.raised");
    if (const ChildWord next{neighbour_of(*node->above()).load()}; next.active() && !(was < next.passed()))
      return;
  }
}

bool Tree::refresh(Node& node, Ticket started) const noexcept {
  constexpr std::uint64_t kLongAgo = bit(46);
  Mark known{started};
  Mark was{Ticket{started.number() - kLongAgo}};
  return node.above() != nullptr && raise_above(node, was, known);
}

// True if it changes the word above, and `was` is then the watermark that the word had. An active child that
// is no further than `was` has yet to move, and will climb when it does.
[[gnu::always_inline]] inline bool Tree::raise_above(Node& node, Mark& was, Mark& known) const noexcept {
  Word& above = *node.above();
  for (;;) {
    const ChildWord sum = summarise(node, known);
    if (sum.active() && !(was < sum.passed())) return false;
    prefetch_to_write(&above);  // or the load would fetch the line shared, and the swap fetch it again
    step("climb.summed");
    const ChildWord seen{above.load()};
    if (!seen.active() || (sum.active() && !(seen.passed() < sum.passed()))) return false;
    if (sum.active()) {
      if (!change(above, seen, sum.with(seen.bits() & kLinked))) continue;
      was = seen.passed();
      return true;
    }
    if (const std::optional<Mark> earlier = idle_above(node, known)) {
      was = *earlier;
      return true;
    }
  }
}

// Makes the word above idle, unless it is already or a child turns out to be active. Gives the watermark that
// the word had, if it has gone idle or risen.
[[gnu::noinline]] std::optional<Mark> Tree::idle_above(Node& node, Mark& known) const noexcept {
  Word& above = *node.above();
  std::optional<Mark> earlier;
  for (ChildWord seen{above.load()}; seen.active(); seen = ChildWord{above.load()}) {
    if (seen.count_stopped()) known = Mark{start_after(seen.passed())};
    const ChildWord sum =
        summarise(node, known);  // after the word, so that an entrant since then fails the swap
    step("leave.summed");
    if (sum.active() && !earlier) break;
    if (sum.active()) {  // an entrant has come since this climber raised the word
      if (!(seen.passed() < sum.passed()) || change(above, seen, sum.with(seen.bits() & kLinked))) break;
    } else if (seen.count_stopped()) {
      if (change(above, seen, ChildWord::at(known, seen.bits() & kLinked)))
        earlier = earlier.value_or(seen.passed());
    } else if (seen.has(kLinked)) {
      change(above, seen, seen.counted().without(kLinked));
    } else if (change(above, seen, seen.idled())) {
      return earlier.value_or(seen.passed());
    }
  }
  return earlier;
}

}  // namespace gracetree::host
