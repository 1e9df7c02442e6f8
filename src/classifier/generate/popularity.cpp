#include "classifier/generate/popularity.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>
#include <stdexcept>
#include <vector>

#include "classifier/lookup/vector.hpp"

namespace gracetree::classifier {
namespace {

// The cumulative weight of the ranks: an exact sum for the first ones, and an integral after them.
class Weights {
 public:
  Weights(std::uint32_t items, double skew) : power_(1 - skew), sums_(std::min(items, kExactRanks) + 1) {
    for (std::size_t rank = 1; rank < sums_.size(); ++rank) {
      sums_[rank] = sums_[rank - 1] + std::pow(static_cast<double>(rank), -skew);
    }
    const double span = std::log((items + 0.5) / edge());
    total_ = sums_.back() + scale() * (power_ == 0 ? span : std::expm1(power_ * span) / power_);
  }

  // The fractional rank below which `share` of the weight lies.
  double quantile(double share) const {
    const double weight = share * total_;
    if (weight < sums_.back()) {
      const auto below = std::upper_bound(sums_.begin(), sums_.end(), weight) - 1;
      return static_cast<double>(below - sums_.begin()) + (weight - below[0]) / (below[1] - below[0]);
    }
    const double rest = (weight - sums_.back()) / scale();
    return edge() * std::exp(power_ == 0 ? rest : std::log1p(power_ * rest) / power_) - 0.5;
  }

 private:
  static constexpr std::uint32_t kExactRanks = 1024;

  double edge() const { return static_cast<double>(sums_.size()) - 0.5; }
  double scale() const { return std::pow(edge(), power_); }

  double power_;
  std::vector<double> sums_;
  double total_;
};

}  // namespace

Popularity::Popularity(std::uint32_t items, double skew, std::uint64_t seed) : items_(items) {
  if (items == 0 || items > 1U << 30 || !(skew >= 0 && skew <= 2)) {
    throw std::invalid_argument("a popularity ranking needs 1 to 2^30 items, and a skew from 0 to 2");
  }
  start_ = static_cast<std::uint32_t>(mix(seed) % items);
  stride_ = static_cast<std::uint32_t>(items / std::numbers::phi);
  while (std::gcd(stride_, items_) != 1) ++stride_;
  scaled_stride_ = static_cast<std::uint32_t>((std::uint64_t{stride_} << 32) / items);

  const Weights weights(items, skew);
  for (unsigned step = 0; step < kSteps; ++step) {
    const double share = static_cast<double>(step) / kSteps;
    if (step < kSteps - 1) quantiles_[step] = static_cast<float>(weights.quantile(share));
    quantiles_[kSteps - 1 + step] = static_cast<float>(weights.quantile((kSteps - 1 + share) / kSteps));
  }
  quantiles_.back() = static_cast<float>(items);
}

inline std::uint32_t Popularity::step_of(std::uint32_t random) {
  const std::uint32_t step = random >> (32 - kStepBits);
  return step + (step == kSteps - 1 ? (random >> (32 - 2 * kStepBits)) % kSteps : 0);
}

// A float cannot hold every rank, but it can hold every distance from the start of a step.
inline std::uint32_t Popularity::rank_between(float low, float high, std::uint32_t random) const {
  const auto whole = static_cast<std::int32_t>(low);
  const float fraction = static_cast<float>(static_cast<std::int32_t>(random >> 8)) * 0x1p-24F;
  const auto rest = static_cast<std::int32_t>(low - static_cast<float>(whole) + (high - low) * fraction);
  return std::min(static_cast<std::uint32_t>(whole + rest), items_ - 1);
}

// (rank * stride_ + start_) % items_, by Shoup's multiplication.
inline std::uint32_t Popularity::permute(std::uint32_t rank) const {
  const auto reduced = [items = items_](std::uint32_t value) { return std::min(value, value - items); };
  return reduced(reduced(rank * stride_ - multiply_high(rank, scaled_stride_) * items_) + start_);
}

std::uint32_t Popularity::index_of_rank(std::uint32_t rank) const noexcept { return permute(rank); }

std::uint32_t Popularity::draw(std::uint64_t random) const noexcept {
  const std::uint32_t step = step_of(static_cast<std::uint32_t>(random >> 32));
  return permute(rank_between(quantiles_[step], quantiles_[step + 1], static_cast<std::uint32_t>(random)));
}

// In three loops, since only the middle one cannot use vectors.
void Popularity::draw(Random& random, std::span<std::uint32_t> indexes) const noexcept {
  if (indexes.size() < kFewForVectors) {
    for (std::uint32_t& index : indexes) index = draw(random());
    return;
  }
  vectorized([&] {
    constexpr std::uint32_t kAtOnce = 64;
    std::array<std::uint32_t, kAtOnce> steps, fractions;
    std::array<std::array<float, 2>, kAtOnce> ends;
    for (std::size_t first = 0; first < indexes.size(); first += kAtOnce) {
      const auto count = static_cast<std::uint32_t>(std::min<std::size_t>(kAtOnce, indexes.size() - first));
      const std::uint64_t key = random();
      for (std::uint32_t i = 0; i < count; ++i) {
        const std::uint32_t value = stir(stir(static_cast<std::uint32_t>(key) + i * 0x9E37'79B9U) ^
                                         static_cast<std::uint32_t>(key >> 32));
        steps[i] = step_of(value);
        fractions[i] = stir(value);
      }
#pragma GCC unroll 8
      for (std::uint32_t i = 0; i < count; ++i) std::memcpy(&ends[i], &quantiles_[steps[i]], sizeof ends[i]);
      for (std::uint32_t i = 0; i < count; ++i)
        steps[i] = permute(rank_between(ends[i][0], ends[i][1], fractions[i]));
      std::memcpy(&indexes[first], steps.data(), count * sizeof steps[0]);
    }
  });
}

}  // namespace gracetree::classifier
