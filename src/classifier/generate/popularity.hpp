// Zipf-distributed draws of rules, cheap enough to make for every lookup.
#pragma once

#include <array>
#include <span>

#include "classifier/hash.hpp"

namespace gracetree::classifier {

// A generator with one word of state, for use in each thread and in signal handlers.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(mix(seed)) {}

  constexpr std::uint64_t operator()() { return mix(++state_); }

 private:
  std::uint64_t state_;
};

// Gives `items` indexes a ranking that depends on the seed alone, and draws the one ranked r with
// probability in proportion to 1 / (r + 1)^skew. Immutable, so threads share one. It takes 8 KiB.
class Popularity {
 public:
  Popularity(std::uint32_t items, double skew, std::uint64_t seed);

  std::uint32_t draw(std::uint64_t random) const noexcept;
  // The same for each of `indexes`, and several times faster.
  void draw(Random& random, std::span<std::uint32_t> indexes) const noexcept;

  // A permutation that puts neighbouring ranks far apart.
  std::uint32_t index_of_rank(std::uint32_t rank) const noexcept;

 private:
  static constexpr unsigned kStepBits = 10;
  static constexpr unsigned kSteps = 1 << kStepBits;

  static std::uint32_t step_of(std::uint32_t random);
  std::uint32_t rank_between(float low, float high, std::uint32_t random) const;
  std::uint32_t permute(std::uint32_t rank) const;

  std::uint32_t items_;
  std::uint32_t stride_;
  std::uint32_t scaled_stride_;  // stride_ / items_, scaled by 2^32
  std::uint32_t start_;
  // Fractional ranks at equal steps of probability. The last step is divided as finely again, since a steep
  // curve puts most ranks there.
  std::array<float, 2 * kSteps> quantiles_;
};

}  // namespace gracetree::classifier
