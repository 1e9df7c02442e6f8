// The first bytes of a rule's block: the rule, its match in the form that lookups test, and its lifetime.
// Any details follow them.
#pragma once

#include <atomic>
#include <cstring>

#include "classifier/lookup/vector.hpp"
#include "classifier/rule.hpp"

namespace gracetree::classifier {

// Counts the changes that alter which keys a table has, or that touch several rules. See view.hpp.
using Epoch = std::uint64_t;

// The epochs in which a version is visible. Bits: unobserved 63, dead 62, in place 61, the low bits of the
// epoch of death (or 1 if that was called off) 60..48, whether the block has details 47, the epoch of
// birth 46..0.
class Lifetime {
 public:
  // A death is compared by its low bits, so only with epochs this close to it.
  static constexpr Epoch kReach = 1024;

  constexpr Lifetime() = default;
  static constexpr Lifetime from(Epoch birth) { return Lifetime{birth}; }
  // For a version that took the slot of the one before it, during epoch `birth`.
  static constexpr Lifetime in_place(Epoch birth) { return Lifetime{birth | kInPlace}; }

  constexpr Lifetime until(Epoch death) const {
    return Lifetime{(bits_ & (kInPlace | kDetailed | kBirthMask)) | kDead |
                    (death & kDeathMask) << kDeathShift | (death == birth() ? kUnobserved : 0)};
  }
  // For a version whose death, due after `now`, is called off. It has had no such lifetime before, so a late
  // compare-and-swap from an earlier one fails. To a reader of an earlier epoch it seems put in place since.
  static constexpr Lifetime revived(Epoch now) {
    return Lifetime{in_place(now).bits_ | std::uint64_t{1} << kDeathShift};
  }

  constexpr Epoch birth() const { return bits_ & kBirthMask; }
  constexpr bool is_in_place() const { return (bits_ & kInPlace) != 0; }
  constexpr bool dead() const { return (bits_ & kDead) != 0; }
  // Whether the free of the block is the end of no version that a lookup could return.
  constexpr bool unobserved() const { return (bits_ & kUnobserved) != 0; }
  // Whether the death is in that epoch, or a multiple of kCycle from it.
  static constexpr Epoch kCycle = 0x2000;
  constexpr bool may_end_in(Epoch epoch) const {
    return dead() && ((epoch - (bits_ >> kDeathShift)) & kDeathMask) == 0;
  }
  constexpr bool includes(Epoch epoch) const {
    return birth() <= epoch && !(dead() && ((epoch - (bits_ >> kDeathShift)) & kDeathMask) <= kDeathMask / 2);
  }

 private:
  friend struct StoredRule;
  static constexpr unsigned kDeathShift = 48;
  static constexpr std::uint64_t kDetailed = std::uint64_t{1} << (kDeathShift - 1);
  static constexpr std::uint64_t kBirthMask = kDetailed - 1;
  static constexpr std::uint64_t kDeathMask = kCycle - 1;
  static constexpr std::uint64_t kInPlace = std::uint64_t{1} << 61;
  static constexpr std::uint64_t kDead = kInPlace << 1;
  static constexpr std::uint64_t kUnobserved = kDead << 1;

  constexpr explicit Lifetime(std::uint64_t bits) : bits_(bits) {}
  constexpr bool detailed() const { return (bits_ & kDetailed) != 0; }
  constexpr Lifetime detailed_if(bool detailed) const {
    return Lifetime{(bits_ & ~kDetailed) | (detailed ? kDetailed : 0)};
  }

  std::uint64_t bits_ = 0;
};

// Seen as 16-bit numbers, a packet's addresses and ports must each lie in an interval, for a prefix as for
// a port range. The first 16 bytes of a Match hold the intervals' starts, so one subtraction and one
// comparison of vectors test them all. The packet's last four bytes are tested by a mask.
struct StoredRule {
  using Halves = std::uint16_t __attribute__((vector_size(16)));

  explicit StoredRule(const Rule& from, Lifetime visible = {}) : rule(from), life(visible) {
    const Match& match = from.key.match;
    const auto half = [](unsigned value) { return static_cast<std::uint16_t>(value); };
    const std::uint32_t source = ~prefix_mask(match.source_length);
    const std::uint32_t destination = ~prefix_mask(match.destination_length);
    const Halves all = {half(source),
                        half(source >> 16),
                        half(destination),
                        half(destination >> 16),
                        half(match.source_ports.high - match.source_ports.low),
                        0xFFFF,
                        half(match.destination_ports.high - match.destination_ports.low),
                        0xFFFF};
    // With no widths, a name would have to be a packet bit for bit.
    const Halves used = match.is_wide() ? Halves{} : all;
    std::memcpy(widths, &used, sizeof used);
    forbidden.store(match.protocol_mask | (match.tcp_flags_mask & ~match.tcp_flags) << 8 |
                        match.tcp_flags << 16 | (match.needs_transport_header() ? 1 << 24 : 0),
                    std::memory_order_relaxed);
  }

  // Fills a new block of `bytes`, which has room for the details; see block_bytes().
  static StoredRule& write(std::byte* block, std::uint32_t bytes, const Rule& rule, Lifetime life,
                           const PackedDetails* details) {
    std::memset(block + sizeof(StoredRule), 0, bytes - sizeof(StoredRule));
    if (details != nullptr) std::memcpy(block + sizeof(StoredRule), details, details->size());
    return *new (block) StoredRule(rule, life.detailed_if(details != nullptr));
  }

  // Begins the next version, in a cleared block of this one's size. The caller alters its rule, and then
  // calls renew().
  StoredRule& copy_to(std::byte* block) const {
    std::memcpy(block, this, sizeof *this);
    if (const PackedDetails* const own = details()) std::memcpy(block + sizeof *this, own, own->size());
    return *std::launder(reinterpret_cast<StoredRule*>(block));
  }
  void renew(Lifetime visible, bool same_match) {
    visible = visible.detailed_if(lifetime().detailed());
    if (!same_match) {
      const Rule altered = rule;  // Copied first: the new-expression ends this object's life.
      new (this) StoredRule(altered, visible);
      return;
    }
    set_maker(0);
    life.store(visible, std::memory_order_relaxed);
  }

  // Null if there are none, which this tells from the block's first line.
  const PackedDetails* details() const {
    return lifetime().detailed() ? reinterpret_cast<const PackedDetails*>(this + 1) : nullptr;
  }

  const PackedDetails& wide_terms() const { return *reinterpret_cast<const PackedDetails*>(this + 1); }

  // Whether the packet matches, for any rule. The quicker tests below are for rules that are not wide.
  bool contains(const WidePacket& packet) const {
    return rule.key.match.is_wide() ? wide_terms().contains(packet) : rule.key.match.contains(packet);
  }

  // All zero exactly if the packet's addresses and ports match.
  Halves excess(const Packet& packet) const {
    Halves halves, starts, limits;
    std::memcpy(&halves, &packet, sizeof halves);
    std::memcpy(&starts, &rule.key.match, sizeof starts);
    std::memcpy(&limits, widths, sizeof limits);
    const Halves offsets = __builtin_shufflevector(halves, halves, 0, 1, 2, 3, 4, 4, 5, 5) - starts;
#ifdef GRACETREE_CLASSIFIER_X86
    return Halves(_mm_subs_epu16(__m128i(offsets), __m128i(limits)));
#else
    return Halves(offsets > limits);
#endif
  }

  // Zero exactly if the packet's protocol, flags and place in its datagram match.
  std::uint32_t stray_bits(const Packet& packet) const {
    std::uint32_t last = 0;
    std::memcpy(&last, reinterpret_cast<const std::byte*>(&packet) + offsetof(Packet, protocol), sizeof last);
    return (last ^ rule.key.match.protocol) & notes();
  }

  // Zero exactly if rule.key.match.contains(packet).
  std::uint64_t distance(const Packet& packet) const {
    return nonzero_halves(excess(packet)) | stray_bits(packet);
  }

  // Two bits for each half that is not zero.
  static std::uint32_t nonzero_halves(Halves halves) {
#ifdef GRACETREE_CLASSIFIER_X86
    return static_cast<std::uint32_t>(_mm_movemask_epi8(__m128i(halves == 0))) ^ 0xFFFF;
#else
    std::uint32_t bits = 0;
    for (int i = 0; i < 8; ++i) bits |= (halves[i] != 0 ? 3U : 0U) << 2 * i;
    return bits;
#endif
  }

  // Relaxed: a birth is ordered by the swap that links the block, and a death by the swap of the next phase.
  Lifetime lifetime() const { return life.load(std::memory_order_relaxed); }
  bool change_lifetime(Lifetime from, Lifetime to) {
    return life.compare_exchange_strong(from, to.detailed_if(from.detailed()));
  }

  // The top seven bits of `forbidden` meet only zeros in a packet, and so are free for two notes.
  static constexpr std::uint32_t kDoomed = 1U << 31;
  static constexpr unsigned kMakerShift = 25;
  static constexpr std::uint32_t kMostMakers = 63;
  std::uint32_t notes() const { return forbidden.load(std::memory_order_relaxed); }

  // Comes before every swap that replaces this version in place, and stays if that fails. Relaxed: the swap
  // releases it, and pairs with the fence in confirm(). Rivals all store the same word.
  void doom() { forbidden.store(notes() | kDoomed, std::memory_order_relaxed); }

  // Which lane published the version, from 1, or 0 for none. It is set while the block is a draft.
  std::uint32_t maker() const { return notes() >> kMakerShift & kMostMakers; }
  void set_maker(std::uint32_t maker) {
    forbidden.store((notes() & ((1U << kMakerShift) - 1)) | maker << kMakerShift, std::memory_order_relaxed);
  }

  Rule rule;
  std::atomic<std::uint32_t> forbidden;
  std::uint16_t widths[8];
  std::atomic<Lifetime> life;
};
static_assert(sizeof(StoredRule) == kMinRuleBytes && sizeof(Packet) == 16 &&
              offsetof(Match, source_length) == 16);

}  // namespace gracetree::classifier
