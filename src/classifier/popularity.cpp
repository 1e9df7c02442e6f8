#include "classifier/popularity.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <stdexcept>
#include <vector>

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
  if (items == 0 || !(skew >= 0 && skew <= 2)) {
    throw std::invalid_argument("a popularity ranking needs an item, and a skew from 0 to 2");
  }
  reciprocal_ = UINT64_MAX / items_;
  start_ = mix(seed) % items_;
  stride_ = static_cast<std::uint64_t>(items / std::numbers::phi);
  while (std::gcd(stride_, items_) != 1) ++stride_;

  const Weights weights(items, skew);
  const std::uint64_t end = items_ << 32;
  const auto scaled = [&](double share) {
    return std::min(static_cast<std::uint64_t>(weights.quantile(share) * 0x1p32), end - 1);
  };
  for (unsigned step = 0; step < kSteps; ++step) {
    const double share = static_cast<double>(step) / kSteps;
    body_[step] = scaled(share);
    tail_[step] = scaled((kSteps - 1 + share) / kSteps);
  }
  body_.back() = tail_.back() = end - 1;
}

}  // namespace gracetree::classifier
