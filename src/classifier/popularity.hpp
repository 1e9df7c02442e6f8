// Zipf-distributed draws of rules, cheap enough to make for every lookup.
#pragma once

#include <array>
#include <span>

#include "classifier/hash.hpp"

namespace gracetree::classifier {

// A generator with one word of state, for use in each thread and in signal handlers. A loop of calls
// vectorizes.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(mix(seed)) {}

  constexpr std::uint64_t operator()() {
    std::uint64_t value = state_ += 0x9E37'79B9'7F4A'7C15;
    value = (value ^ value >> 32) * 0xD6E8'FEB8'6659'FD93;
    value = (value ^ value >> 32) * 0xD6E8'FEB8'6659'FD93;
    return value ^ value >> 32;
  }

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

  static std::uint64_t step_of(std::uint64_t random);
  std::uint64_t ends_of(std::uint64_t step) const;
  std::int64_t rank_within(std::uint64_t ends, std::uint64_t random) const;
  std::uint32_t permute(std::int64_t rank) const;

  std::int64_t items_;
  double reciprocal_;
  std::int64_t stride_;
  std::int64_t start_;
  // Fractional ranks at equal steps of probability. The last step is divided as finely again, since a steep
  // curve puts most ranks there.
  std::array<float, 2 * kSteps> quantiles_;
};

}  // namespace gracetree::classifier
