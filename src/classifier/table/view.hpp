// How a reader sees the table as it stood in one epoch, while changes go on.
//
// A change from epoch E links its new versions as born in E + 1 and marks its old ones as dead from E + 1.
// One swap of the phase then commits it. After that it unlinks the old versions, noting each in a ring
// first.
//
// So a reader that began in E finds every version of E either in the index or in the ring, and can tell the
// versions of other epochs by their lifetimes. A ring entry with a death after E was retired after the
// reader's section began, and is safe to read. The reader waits for nobody. It starts again in three rare
// cases:
//  - more versions were unlinked meanwhile than the ring holds, or the writers have moved to another ring;
//  - the epoch has moved by more than Lifetime::kReach, which a switch to another table always makes it do;
//  - it meets a version that was put in place in a later epoch, whose predecessor is in neither place.
// The last case keeps a lookup from returning a version that a newer rule has always outranked.
//
// Replacements in place do not end an epoch, so a burst could hold a version from before one of them and a
// version from after the next. Each marks the old version first. A burst looks at its answers' marks once it
// has them all, and finds the marked ones again, until one pass changes nothing. Every answer was then in the
// table before that pass and during it, or until the epoch ended, and so all were there at one moment.
//
// A lookup that must start again takes a LongView, which no number of staged changes can upset while it keeps
// up with the unlink log. If that fails too, it asks writers to stage their replacements for a while.
#pragma once

#include "classifier/index/search.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// Keeps the buckets' plain vector loads, and the relaxed loads of lifetimes and marks, before the loads that
// follow. It pairs with the swaps that follow a change's first store of the phase, or its mark.
inline void end_search() {
#ifdef GRACETREE_SANITIZED
  std::atomic_signal_fence(std::memory_order_seq_cst);
#else
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
}

inline const StoredRule& version_of(const Rule& rule) { return reinterpret_cast<const StoredRule&>(rule); }

// Takes the marked answers from the index again. False if the view is lost, or replacements keep coming.
template <typename AnyView>
[[gnu::noinline]] bool refresh(AnyView& view, std::span<const Rule*> answers) {
  constexpr int kMostPasses = 8;
  const auto visible = [&](const StoredRule& version) { return view.sees(version); };
  for (int pass = 0; pass < kMostPasses; ++pass) {
    bool changed = false;
    for (auto answer = answers.begin(); answer != answers.end(); ++answer) {
      const Rule* const old = *answer;
      if (old == nullptr || (version_of(*old).notes() & StoredRule::kDoomed) == 0) continue;
      const std::optional<IndexEntry> entry = locate(view.index(), old->key, visible);
      if (!entry) return false;
      if (view.index().rule(entry->held) == old) continue;
      std::replace(answer, answers.end(), old, view.index().rule(entry->held));
      changed = true;
    }
    end_search();
    if (!changed) return view.holds();
  }
  return false;
}

// Makes answers of the view's epoch those of one moment, or returns false.
template <typename AnyView>
bool confirm(AnyView& view, std::span<const Rule*> answers) {
  if (answers.size() < 2) return true;
  end_search();
  std::uint32_t notes = 0;
#pragma GCC unroll 8
  for (const Rule* answer : answers) notes |= answer != nullptr ? version_of(*answer).notes() : 0;
  return (notes & StoredRule::kDoomed) == 0 || refresh(view, answers);
}

class View {
 public:
  View(const TableHeader& header, std::byte* heap)
      : header_(header),
        phase_(header.load_phase()),
        root_(header.root_in(heap)),
        index_(root_ != nullptr ? root_->index_in(heap) : Index{}) {}

  const Index& index() const { return index_; }
  const TableRoot& root() const { return *root_; }  // if there is an index
  Phase phase() const { return phase_; }

  // After a search: whether the index held exactly the view's versions throughout.
  bool undisturbed() const { return !phase_.mixed() && phase_now() == phase_; }

  bool sees(const StoredRule& version) {
    const Lifetime life = version.lifetime();
    lost_ |= life.is_in_place() && life.birth() > phase_.epoch();
    return life.includes(phase_.epoch());
  }

  // After a search: calls `visit(version)` for each version of the view that has left the index, perhaps
  // twice. False if the search must be made again with a new view.
  template <typename Visit>
  bool complete(Visit visit) {
    if (phase_now().epoch() == phase_.epoch()) return !lost_;
    // Acquire, all through: pairs with the stores in Editor::unlink(), and keeps these loads in order.
    const UnlinkRing& ring = header_.workspace_at(phase_.source()).unlinked;
    for (std::uint64_t place = ring.count.load(std::memory_order_acquire); place-- > 0;) {
      const UnlinkRing::Entry& entry = ring.entries[place % UnlinkRing::kSize];
      const Epoch death = entry.death.load(std::memory_order_acquire);
      const Ref block = Ref::from_bits(entry.block.load(std::memory_order_acquire));
      if (ring.count.load(std::memory_order_acquire) - place >= UnlinkRing::kSize) return false;
      if (death <= phase_.epoch()) break;
      if (index_ && sees(index_.stored(block))) visit(index_.stored(block));
    }
    return holds();
  }

  // Whether all that sees() has said is right.
  bool holds() const {
    const Phase now = phase_now();
    return !lost_ && now.epoch() - phase_.epoch() <= Lifetime::kReach &&
           now.handovers() == phase_.handovers();
  }

 private:
  Phase phase_now() const {
    end_search();
    return header_.load_phase();
  }

  const TableHeader& header_;
  const Phase phase_;
  const TableRoot* const root_;
  const Index index_;
  bool lost_ = false;
};

}  // namespace gracetree::classifier
