#include "classifier/popularity.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>
#include <stdexcept>
#include <vector>

#include "classifier/vector.hpp"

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
  if (items == 0 || items > INT32_MAX || !(skew >= 0 && skew <= 2)) {
    throw std::invalid_argument("a popularity ranking needs 1 to 2^31 items, and a skew from 0 to 2");
  }
  reciprocal_ = 1.0 / items;
  start_ = static_cast<std::int64_t>(mix(seed) % items);
  stride_ = static_cast<std::int64_t>(items / std::numbers::phi);
  while (std::gcd(stride_, items_) != 1) ++stride_;

  const Weights weights(items, skew);
  for (unsigned step = 0; step < kSteps; ++step) {
    const double share = static_cast<double>(step) / kSteps;
    if (step < kSteps - 1) quantiles_[step] = static_cast<float>(weights.quantile(share));
    quantiles_[kSteps - 1 + step] = static_cast<float>(weights.quantile((kSteps - 1 + share) / kSteps));
  }
  quantiles_.back() = static_cast<float>(items);
}

inline std::uint64_t Popularity::step_of(std::uint64_t random) {
  const std::uint64_t step = random >> (64 - kStepBits);
  return step + (step == kSteps - 1 ? (random >> 32) % kSteps : 0);
}

inline std::uint64_t Popularity::ends_of(std::uint64_t step) const {
  static_assert(std::endian::native == std::endian::little);
  std::uint64_t ends = 0;
  std::memcpy(&ends, &quantiles_[step], sizeof ends);
  return ends;
}

inline std::int64_t Popularity::rank_within(std::uint64_t ends, std::uint64_t random) const {
  const double low = std::bit_cast<float>(static_cast<std::uint32_t>(ends));
  const double high = std::bit_cast<float>(static_cast<std::uint32_t>(ends >> 32));
  const double fraction = static_cast<double>(static_cast<std::int64_t>(random & UINT32_MAX)) * 0x1p-32;
  return std::min(static_cast<std::int64_t>(low + (high - low) * fraction), items_ - 1);
}

// The quotient is taken a half low, so that rounding can only leave the remainder one period too high.
inline std::uint32_t Popularity::permute(std::int64_t rank) const {
  const std::int64_t place = rank * stride_ + start_;
  const std::int64_t index =
      place - static_cast<std::int64_t>(static_cast<double>(place) * reciprocal_ - 0.5) * items_;
  return static_cast<std::uint32_t>(index >= items_ ? index - items_ : index);
}

std::uint32_t Popularity::index_of_rank(std::uint32_t rank) const noexcept { return permute(rank); }

std::uint32_t Popularity::draw(std::uint64_t random) const noexcept {
  return permute(rank_within(ends_of(step_of(random)), random));
}

// In three loops, since only the middle one cannot use vectors.
void Popularity::draw(Random& random, std::span<std::uint32_t> indexes) const noexcept {
  vectorized([&] {
    constexpr std::size_t kAtOnce = 64;
    std::array<std::uint64_t, kAtOnce> randoms, ends;
    Random local = random;
    for (std::size_t first = 0; first < indexes.size(); first += kAtOnce) {
      const std::size_t count = std::min(kAtOnce, indexes.size() - first);
      for (std::size_t i = 0; i < count; ++i) ends[i] = step_of(randoms[i] = local());
#pragma GCC unroll 8
      for (std::size_t i = 0; i < count; ++i) ends[i] = ends_of(ends[i]);
      for (std::size_t i = 0; i < count; ++i) indexes[first + i] = permute(rank_within(ends[i], randoms[i]));
    }
    random = local;
  });
}

}  // namespace gracetree::classifier
