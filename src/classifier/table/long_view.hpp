// A view for a search that takes long beside the changes; see view.hpp. It reads the unlink log in place of
// the ring, and may do so bit by bit while the search goes on.
//
// What the index held when the view began is of its epoch or later, or died in that very epoch. So a version
// is visible if it was born by then and did not die just then, however far the table has moved on.
#pragma once

#include "classifier/table/view.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

// Before a search is made again. From the third retry on it asks, for twice as many epochs each time.
inline void ask_for_staging(TableHeader& header, unsigned retries_made) {
  constexpr unsigned kQuietTries = 2;
  constexpr Epoch kFewestStaged = 256;
  constexpr unsigned kMostDoublings = 12;
  if (retries_made < kQuietTries) return;
  host::raise(
      header.staging_until,
      header.load_phase().epoch() + (kFewestStaged << std::min(retries_made - kQuietTries, kMostDoublings)));
}

class LongView {
 public:
  // The members are loaded in this order, and the phase again after them. So the unlink log from `next_` on
  // has all that later epochs unlink, and nothing that was retired before the caller's section began.
  LongView(const TableHeader& header, std::byte* heap, const UnlinkLog& unlink_log)
      : header_(header),
        unlink_log_(unlink_log),
        root_(header.root.load()),
        phase_(header.load_phase()),
        next_(unlink_log.count.load()),
        index_(root_ ? root_in(heap).index_in(heap) : Index{}),
        lost_(header.load_phase().epoch() != phase_.epoch()) {}

  const Index& index() const { return index_; }
  const TableRoot& root() const { return root_in(index_.heap); }  // if there is an index
  Phase phase() const { return phase_; }
  bool lost() const { return lost_; }

  bool was_born(Lifetime life) {
    lost_ |= life.is_in_place() && life.birth() > phase_.epoch();
    return life.birth() <= phase_.epoch();
  }

  // For a version in the index.
  bool sees(const StoredRule& version) {
    const Lifetime life = version.lifetime();
    if (!was_born(life)) return false;
    if (!life.may_end_in(phase_.epoch())) return true;
    end_search();
    lost_ |= header_.load_phase().epoch() + 1 - phase_.epoch() >= Lifetime::kCycle;
    return false;
  }

  // Whether the unlink log should be followed before the search goes on.
  bool is_behind() const { return unlink_log_.count.load() - next_ > UnlinkLog::kSize / 4; }

  // Calls `visit(version)` for each version that has left the index since the last call, and may be of the
  // view. was_born() then says whether it is.
  template <typename Visit>
  void follow(Visit visit) {
    end_search();
    for (const std::uint64_t end = unlink_log_.count.load(); next_ < end && !lost_; ++next_) {
      const UnlinkLog::Entry entry = unlink_log_.entries[next_ % UnlinkLog::kSize].load();
      const bool is_own = is_of_own_table(next_);
      lost_ = unlink_log_.count.load() - next_ >= UnlinkLog::kSize;
      if (lost_ || !is_own || entry.died_in(phase_.epoch())) continue;
      const StoredRule& version = index_.stored(entry.block());
      const Lifetime life = version.lifetime();
      if (life.birth() <= phase_.epoch() || life.is_in_place()) visit(version);
    }
  }

  // Whether all that the view has said is right.
  bool holds() const {
    end_search();
    return !lost_ && header_.root.load() == root_ &&
           header_.load_phase().epoch() - phase_.epoch() < UnlinkLog::kReach;
  }

 private:
  bool is_of_own_table(std::uint64_t place) const {
    return !header_.has_small_slot() ||
           static_cast<const SharedUnlinkLog&>(unlink_log_).tags[place % UnlinkLog::kSize] ==
               header_.ring_tag;
  }
  const TableRoot& root_in(std::byte* heap) const {
    return *reinterpret_cast<TableRoot*>(heap + root_.offset());
  }

  const TableHeader& header_;
  const UnlinkLog& unlink_log_;
  const Ref root_;
  const Phase phase_;
  std::uint64_t next_;
  const Index index_;
  bool lost_;
};

}  // namespace gracetree::classifier
