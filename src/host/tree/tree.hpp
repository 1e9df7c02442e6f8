// The combining tree, in which the last processor to report climbs. Nobody scans it.
//
// Down, whoever starts a grace period stores its number in a few copies, which processors only read. A
// starter that was paused can set a copy back for a while, so a processor ignores a number that it has
// passed. Up, a node is one cache line with a word for each child. A processor has a word in a leaf, by its
// place. It changes that word and then reads its neighbours'; if it was the last, it changes the leaf's word
// in the node above, and so on.
//
// Invariants:
//  1. A word's watermark is p only if every section under it began after p started. That stays true for ever,
//     so anyone may raise a watermark at any time, and a climb that is paused or killed can be finished by
//     another.
//  2. While a processor is in a section, its word and every word above it are active.
//
// Safety. A retirement unlinks, fences [A], and takes the newest number plus one. A climber knows that a
// number n has started, and then reads the children. An entrant makes its words active, fences [C], and reads
// pointers. If the climber finds a child idle, [C] is still to come, after [A] of every ticket up to n, so
// the entrant cannot see what those unlinked. A report of n follows an acquiring read of n, which orders [A]
// before later reads.
//
// Going idle. A climber clears a word's `linked`, reads the children again, and swaps the word for an idle
// one. An entrant changes the child and then reads the word. If `linked` is set, the climber has yet to read
// the child. If not, the entrant raises the word's count, so that the swap fails, and sets `linked` on its
// way back down.
//
// Gathering. A climber waits for a cache miss in each grace period, which readers that take turns on crowded
// cores cannot spare. On a machine of few cores, few of those are in the tree at once. So they only store
// their words, and mark the way up `unclimbed`. Whoever reads the top reads on below the words so marked. By
// the two invariants, that look is as good as a climber's.
//
// For example, processors A and B share a leaf, and both have passed 41 when 42 starts. A reports 42, finds B
// at 41 and returns. B reports 42, finds nobody behind, and raises the leaf's word to 42. Were B paused
// before that, a Descent would raise it instead. Every access of theirs is sequentially consistent, so if A
// and B report at once, at least one sees the other.
#pragma once

#include <optional>
#include <vector>

#include "host/os/steps.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {

class Tree {
 public:
  struct Progress {
    Ticket started;
    Ticket completed;
    bool sampled;  // the oldest open grace period may be waiting for a processor that will not report
  };

  // Gathering is for machines with up to this many cores. It reads no more nodes than this on one level.
  static constexpr unsigned kMostGathered = 64;

  explicit Tree(Segment& segment);

  // The writer's side.
  Ticket started() const noexcept {
    touch(&tracking_.header->started, Access::read);
    return tracking_.header->started.load();
  }
  Progress progress() const noexcept;
  Ticket completed() const noexcept { return progress().completed; }
  // Starts the grace period, which is at most one past started(). False if it had started already.
  bool start(Ticket ticket) const noexcept;
  // Starts fetching the lines that start() writes first, and that progress() writes last.
  void prefetch_start() const noexcept {
    prefetch_to_write(&tracking_.header->started);
    prefetch_to_write(&tracking_.header->completed);
  }
  // Finishes the start of a thread that was paused or killed.
  void pass_down(Ticket started) const noexcept;
  // Starts a grace period that has each processor sample its neighbours as it reports.
  void ask_for_samples() const noexcept;

  // The processor's side. All async-signal-safe.
  Word& word_of(ActorId id) const noexcept {
    return levels_[0][index_of(id) / fanout_].children[index_of(id) % fanout_];
  }
  ActorId place_of(Word& word) const noexcept {
    const Node& leaf = node_of(word);
    return static_cast<ActorId>((&leaf - levels_[0].data()) * fanout_ + (&word - leaf.children.data()));
  }
  const Watermark& copy_for(ActorId id) const noexcept;
  PlaceRecord& record_of(ActorId id) const noexcept { return tracking_.places[index_of(id)]; }
  // Changes the processor's word so that a sampler's late swap fails, and makes it active. `flags` is
  // advice.
  void activate(ActorId id, std::uint64_t flags) const noexcept;
  // Then makes every word above it active, and fences. Returns how many of those it changed.
  unsigned link(ActorId id) const noexcept;
  // Starts fetching the nodes for those two calls, if link() is to change `height` words.
  void prefetch_entry(ActorId id, unsigned height) const noexcept;
  // The processor, which is active and behind, has ended every section that began before `number` started.
  void report(Word& word, Ticket number, std::uint64_t flags) const noexcept {
    touch(&word, Access::write);
    // Either way a release, so that the sections' reads precede the free. Pairs with the loads of a look.
    const std::uint64_t passed = ChildWord::at(Mark{number}, flags).bits();
    if ((flags & ChildWord::kUnclimbed) != 0) return word.store(passed, kRelease);
    const ChildWord was{word.exchange(passed)};
    step("report.made");
    if (neighbour_of(word).load() != was.bits()) climb(word, was.passed(), Mark{number});
  }
  void leave(ActorId id) const noexcept;
  // Makes another's word idle, unless it has changed since it was `seen`.
  void evict(ActorId id, ChildWord seen) const noexcept;

  // For descents. Level 0 is the leaves, and the last is the top.
  std::span<const std::span<Node>> levels() const noexcept { return levels_; }
  Node& top() const noexcept { return tracking_.nodes.back(); }
  unsigned fanout() const noexcept { return fanout_; }
  // Brings the word above a node up to date, and no other. `started` is any number that has. True if it
  // changed.
  bool refresh(Node& node, Ticket started) const noexcept;

 private:
  static Node& node_of(Word& word) noexcept {
    return *reinterpret_cast<Node*>(reinterpret_cast<std::byte*>(&word) -
                                    reinterpret_cast<std::uintptr_t>(&word) % sizeof(Node));
  }
  static Word& neighbour_of(Word& word) noexcept {
    Node& node = node_of(word);
    return node.children[static_cast<std::size_t>(&word + 1 - node.children.data()) % kMaxFanout];
  }

  Mark gather(Mark newest) const noexcept;
  ChildWord entered(ChildWord seen, Mark number, std::uint64_t flags) const noexcept;
  void climb(Word& moved, Mark was, Mark known) const noexcept;
  bool raise_above(Node& node, Mark& was, Mark& known) const noexcept;
  std::optional<Mark> idle_above(Node& node, Mark& known) const noexcept;
  unsigned link_above(Word& child, Mark passed, std::uint64_t flags) const noexcept;
  Ticket start_after(Mark mark) const noexcept;

  const Tracking& tracking_;
  std::vector<std::span<Node>> levels_;
  unsigned fanout_;
  std::uint32_t processors_;
};

}  // namespace gracetree::host
