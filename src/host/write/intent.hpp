// How an adopter learns whether a dead writer's swap happened.
//
// What a writer swaps in is unique: a draft in its own name, or a null that carries its name and operation
// number. Whoever is about to unlink such a value first leaves proof that it was published, by making the
// draft live or by marking the intent committed. So the swap happened if the value is still in the slot,
// or else if that proof exists. The writer's section keeps the slot's memory valid until there is a verdict.
#pragma once

#include "host/os/steps.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {

// Operation number 63..2, phase 1..0.
class IntentWord {
 public:
  enum class Phase : std::uint8_t { none, prepared, committed, aborted };

  constexpr explicit IntentWord(std::uint64_t bits) : bits_(bits) {}
  constexpr IntentWord(std::uint64_t operation, Phase phase)
      : bits_(operation << 2 | static_cast<std::uint64_t>(phase)) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Phase phase() const { return static_cast<Phase>(bits_ & 3); }
  constexpr std::uint64_t operation() const { return bits_ >> 2; }
  constexpr IntentWord in(Phase phase) const { return {operation(), phase}; }

 private:
  std::uint64_t bits_;
};

// The null that an erase leaves: mark 47, operation number 46..18, actor 17..1.
struct Tombstone {
  static constexpr std::uint64_t kMark = bit(Ref::kTagShift - 1);

  static constexpr std::uint64_t of(ActorId actor, std::uint64_t operation) {
    return kMark | ((operation << kActorBits | index_of(actor)) << 1 & (kMark - 1));
  }
  static constexpr bool is(std::uint64_t null_bits) { return (null_bits & kMark) != 0; }
  static constexpr ActorId author(std::uint64_t bits) { return static_cast<ActorId>(bits >> 1 & kActorMask); }
};

// An operation's frees have consecutive numbers, from its own.
constexpr FreeId first_free(ActorId actor, std::uint64_t operation) {
  return FreeId{operation << kActorBits | index_of(actor)};
}

// Intent::slot_offset for a slot outside the segment. No adopter can read it, though readers may.
inline constexpr std::uint64_t kPrivateSlot = 0;

inline Word& word_of(Slot& slot) noexcept {
  static_assert(std::is_standard_layout_v<Slot> && sizeof(Slot) == sizeof(Word));
  return *reinterpret_cast<Word*>(&slot);
}

// Gives a dead actor's prepared intent its verdict, unless it has one by now.
inline void judge(const Segment& segment, Actor& actor, IntentWord word, const Intent& intent) noexcept {
  // The slot first: whoever takes the value out of it has left proof beforehand.
  bool swapped = intent.slot_offset != kPrivateSlot &&
                 reinterpret_cast<Word*>(segment.base() + intent.slot_offset)->load() == intent.desired;
  step("adopt.read_slot");
  if (!swapped && intent.slot_draft < kMaxDrafts) {
    const BlockVersion draft = actor.drafts[intent.slot_draft].load();
    swapped = segment.side_table()[draft.block].load() != draft.state.bits();
  }
  using enum IntentWord::Phase;
  swap_if(actor.intent_word, word.bits(), word.in(swapped ? committed : aborted).bits());
}

}  // namespace gracetree::host
