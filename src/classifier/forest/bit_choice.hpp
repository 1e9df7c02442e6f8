// Picks the next bit of a node's mask: the one that best halves the cells that are still crowded, and that
// few entries leave free. Large nodes are judged by a sample.
#pragma once

#include <algorithm>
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

  // Only bytes with a bit of `candidates` are counted. Each halving takes `decay` bits off a piece's weight.
  BitChoice(const Key<kWords>& candidates, unsigned decay) : decay_(decay) {
    for (unsigned byte = 0; byte < kBytes; ++byte) {
      if (byte_of(candidates, byte) != 0) bytes_[byte_count_++] = static_cast<std::uint8_t>(byte);
    }
  }

  // Counts `sampled` pieces of the cell, as standing for `represented` pieces.
  void add_cell(std::span<const Piece<kWords>> cell, std::size_t sampled, std::size_t represented) {
    std::array<Counts, kBytes> ones, fixed;
    std::fill_n(ones.begin(), byte_count_, Counts{});
    std::fill_n(fixed.begin(), byte_count_, Counts{});
    const unsigned counted = cell.size() > kLeafLanes ? byte_count_ : 0;
    unsigned sum = 0;
    for (std::size_t i = 0; i < sampled; ++i) {
      // An even stride would fall into step with lists that were made by loops.
      const Piece<kWords>& piece =
          cell[sampled == cell.size() ? i : (i * cell.size() + mix(i) % (cell.size() - sampled)) / sampled];
      const auto weight = static_cast<std::uint16_t>(64 >> std::min(6U, piece.halvings * decay_));
      sum += weight;
      for (unsigned j = 0; j < counted; ++j) {
        ones[j] += std::bit_cast<Counts>(kSpread[byte_of(piece.fixed.value, bytes_[j])]) & weight;
        fixed[j] += std::bit_cast<Counts>(kSpread[byte_of(piece.fixed.mask, bytes_[j])]) & weight;
      }
    }
    const float scale = static_cast<float>(represented) / static_cast<float>(sampled);
    total_ += scale * static_cast<float>(sum);
    crowded_ += counted != 0 ? scale * static_cast<float>(sum) : 0;
    for (unsigned j = 0; j < counted; ++j) {
      const Sums one = __builtin_convertvector(ones[j], Sums), any = __builtin_convertvector(fixed[j], Sums);
      gains_[j] += one * (any - one) * (4 * scale / static_cast<float>(sum));
      fixed_[j] += any * scale;
    }
  }

  Best best() const {
    Best best;
    float highest = 0;
    for (unsigned j = byte_count_; j-- > 0;) {
      for (unsigned bit = 8; bit-- > 0;) {
        const float gain = gains_[j][bit];
        if (gain <= 0) continue;
        const float merit = gain + kWorthOfFixing * fixed_[j][bit] * std::min(1.0F, 8 * gain / crowded_);
        if (merit > highest) best = {8U * bytes_[j] + bit, gain / total_};
        highest = std::max(highest, merit);
      }
    }
    return best;
  }

 private:
  static constexpr float kWorthOfFixing = 4;  // against that of halving
  static constexpr unsigned kBytes = 8 * kWords;
  using Counts = std::uint16_t __attribute__((vector_size(16)));  // one for each bit of a byte
  using Sums = float __attribute__((vector_size(32)));

  static constexpr auto kSpread = [] {
    std::array<std::array<std::uint16_t, 8>, 256> spread{};
    for (unsigned byte = 0; byte < spread.size(); ++byte) {
      for (unsigned bit = 0; bit < 8; ++bit) spread[byte][bit] = (byte >> bit & 1) != 0 ? 0xFFFF : 0;
    }
    return spread;
  }();

  static std::uint8_t byte_of(const Key<kWords>& key, unsigned byte) {
    return reinterpret_cast<const std::uint8_t*>(&key)[byte];
  }

  const unsigned decay_;
  std::array<std::uint8_t, kBytes> bytes_{};
  unsigned byte_count_ = 0;
  std::array<Sums, kBytes> gains_{}, fixed_{};
  float total_ = 0, crowded_ = 0;
};

}  // namespace gracetree::classifier
