// Zipf-distributed draws of rules, cheap enough to make for every lookup.
#pragma once

#include <array>

#include "classifier/hash.hpp"

namespace gracetree::classifier {

// A generator with one word of state, for use in each thread and in signal handlers.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(mix(seed)) {}

  constexpr std::uint64_t operator()() {
    state_ += 0xA076'1D64'78BD'642F;
    return multiply_fold(state_, state_ ^ 0xE703'7ED1'A0B4'28DB);
  }

 private:
  std::uint64_t state_;
};

// Gives `items` indexes a ranking that depends on the seed alone, and draws the one ranked r with
// probability in proportion to 1 / (r + 1)^skew. Immutable, so threads share one. It takes 16 KiB.
class Popularity {
 public:
  Popularity(std::uint32_t items, double skew, std::uint64_t seed);

  std::uint32_t draw(std::uint64_t random) const { return index_of_rank(rank(random)); }

  // Inverts the distribution by interpolating between its quantiles.
  std::uint32_t rank(std::uint64_t random) const {
    const Quantiles* quantiles = &body_;
    if (random >> kFractionBits == kSteps - 1) [[unlikely]] {
      quantiles = &tail_;
      random <<= kStepBits;
    }
    const std::uint64_t* step = &(*quantiles)[random >> kFractionBits];
    return static_cast<std::uint32_t>((step[0] + multiply_high(step[1] - step[0], random << kStepBits)) >>
                                      32);
  }

  // A permutation that puts neighbouring ranks far apart.
  std::uint32_t index_of_rank(std::uint32_t rank) const {
    const std::uint64_t place = rank * stride_ + start_;
    const std::uint64_t index = place - multiply_high(place, reciprocal_) * items_;
    return static_cast<std::uint32_t>(index >= items_ ? index - items_ : index);
  }

 private:
  static constexpr unsigned kStepBits = 10;
  static constexpr unsigned kSteps = 1 << kStepBits;
  static constexpr unsigned kFractionBits = 64 - kStepBits;
  using Quantiles = std::array<std::uint64_t, kSteps + 1>;  // ranks, scaled by 2^32

  std::uint64_t items_;
  std::uint64_t reciprocal_;
  std::uint64_t stride_;
  std::uint64_t start_;
  Quantiles body_;
  Quantiles tail_;  // the body's last step in detail, since a steep curve puts most ranks there
};

}  // namespace gracetree::classifier
