// Picks the next bit of a node's mask: the one that best halves the cells that are still crowded, and that
// few entries leave free. Large nodes are judged by a sample.
#pragma once

#include <algorithm>
#include <cstring>
#include <span>

#include "classifier/forest/plan.hpp"

namespace gracetree::classifier {

// An entry within one cell.
template <std::size_t kWords>
struct Piece {
  Pattern<kWords> fixed;
  std::uint32_t id;
  std::uint32_t halvings;  // how often the entry was copied to both sides of a bit, on its way here
};

template <std::size_t kWords>
class BitChoice {
 public:
  static constexpr std::size_t kMostSampled = 1000;  // of one cell

  struct Best {
    unsigned bit = 0;
    float gain = 0;  // 1 if the bit halves every cell, and 0 if no bit separates anything
  };

  // Each halving takes `decay` bits off a piece's weight.
  explicit BitChoice(unsigned decay) : decay_(decay) {}

  // Counts `sampled` pieces of the cell, as standing for `represented` pieces.
  void add_cell(std::span<const Piece<kWords>> cell, std::size_t sampled, std::size_t represented) {
    const float scale = static_cast<float>(represented) / static_cast<float>(sampled);
    unsigned sum = 0;
    if (cell.size() <= kLeafLanes) {
      for (const Piece<kWords>& piece : cell) sum += weight_of(piece);
      total_ += scale * static_cast<float>(sum);
      return;
    }
    std::array<Counts, kQuarters> ones{}, fixed{};
    const auto size = static_cast<std::uint32_t>(cell.size());
    const std::uint64_t stride = (std::uint64_t{size} << 32) / sampled;
    for (std::uint32_t i = 0; i < sampled; ++i) {
      // An even stride would fall into step with lists that were made by loops.
      const Piece<kWords>& piece =
          cell[(i * stride + (stride - (1ULL << 32)) / 0x1'0000 * (stir(stir(i + 1)) >> 16)) >> 32];
      const std::uint16_t weight = weight_of(piece);
      sum += weight;
      const auto count = [weight](Counts& counts, const Key<kWords>& key, unsigned quarter) {
        std::uint16_t bits = 0;
        std::memcpy(&bits, reinterpret_cast<const std::byte*>(&key) + quarter * sizeof bits, sizeof bits);
        counts += Counts(Signs(bits * kToSign) >> 15) & weight;
      };
#pragma GCC unroll 20
      for (unsigned quarter = 0; quarter < kQuarters; ++quarter) {
        count(ones[quarter], piece.fixed.value, quarter);
        count(fixed[quarter], piece.fixed.mask, quarter);
      }
    }
    total_ += scale * static_cast<float>(sum);
    crowded_ += scale * static_cast<float>(sum);
    using ByBit = std::array<std::uint16_t, kBits>;
    const auto ones_by_bit = std::bit_cast<ByBit>(ones), fixed_by_bit = std::bit_cast<ByBit>(fixed);
    for (unsigned bit = 0; bit < kBits; ++bit) {
      const float one = ones_by_bit[bit], any = fixed_by_bit[bit];
      gains_[bit] += one * (any - one) * (4 * scale / static_cast<float>(sum));
      fixed_[bit] += any * scale;
    }
  }

  // Of equal bits, the highest.
  Best best() const {
    if (crowded_ == 0) return {};
    const float enough = crowded_ / 8, worth = kWorthOfFixing / enough;
    // These floats are not negative, so their bits have their order, and compilers can use vectors.
    const auto ordered = [](float value) { return std::bit_cast<std::int32_t>(value); };
    constexpr std::int32_t kNumberMask = std::bit_ceil(kBits) - 1;  // in place of a merit's last bits
    std::int32_t highest = 0;
    for (std::int32_t bit = 0; bit < std::int32_t{kBits}; ++bit) {
      const auto counted = std::bit_cast<float>(std::min(ordered(gains_[bit]), ordered(enough)));
      highest =
          std::max(highest, (ordered(gains_[bit] + worth * fixed_[bit] * counted) & ~kNumberMask) | bit);
    }
    const auto bit = static_cast<unsigned>(highest & kNumberMask);
    return {bit, gains_[bit] / total_};
  }

 private:
  static constexpr float kWorthOfFixing = 4;  // against that of halving
  // Of a key's words. No entry fixes a bit of the last quarter.
  static constexpr unsigned kQuarters = 4 * kWords - 1, kBits = 16 * kQuarters;

  // Each has a lane for each bit of a quarter.
  using Counts = std::uint16_t __attribute__((vector_size(32)));
  using Signs = std::int16_t __attribute__((vector_size(32)));
  static constexpr Counts kToSign = {0x8000, 0x4000, 0x2000, 0x1000, 0x800, 0x400, 0x200, 0x100,
                                     0x80,   0x40,   0x20,   0x10,   8,     4,     2,     1};

  std::uint16_t weight_of(const Piece<kWords>& piece) const {
    return static_cast<std::uint16_t>(64 >> std::min(6U, piece.halvings * decay_));
  }

  const unsigned decay_;
  std::array<float, kBits> gains_{}, fixed_{};
  float total_ = 0, crowded_ = 0;
};

}  // namespace gracetree::classifier
