#include "harness/fleet/serials.hpp"

#include <algorithm>

#include "harness/fleet/applied_serials.hpp"

namespace gracetree::fleet {
namespace {

constexpr std::uint32_t kFirstVersion = 2;
constexpr std::uint64_t kCountMask = (std::uint64_t{1} << kSerialCountBits) - 1;

}  // namespace

Serials::Serials(const workload::Workload& workload)
    : writers_(workload.machine.writers), sources_(writers_), first_count_{1} {
  const workload::Machine& machine = workload.machine;
  for (const workload::Phase& phase : workload.phases) {
    const double fraction = phase.reader_replace_fraction;
    if (fraction > 0) sources_ = writers_ + machine.hosts;
    const double host_processors = std::ceil(static_cast<double>(machine.processors) / machine.hosts);
    const double largest_share =
        std::max((1 - fraction) / std::max(writers_, 1U),
                 fraction * std::min(1.0, host_processors / std::max(phase.busy, 1U)));
    const double most = phase.replaces_per_second * largest_share * workload::seconds(phase.duration);
    first_count_.push_back(first_count_.back() + static_cast<std::uint64_t>(most) + 2 * phase.replace_batch);
  }
}

bool Serials::fit() const {
  return sources_ <= kMaxWriters && first_count_.back() * sources_ <= UINT32_MAX - kFirstVersion;
}

std::uint64_t Serials::serial(std::uint32_t source, std::uint32_t phase, std::uint64_t index) const {
  return std::uint64_t{source} << kSerialCountBits | (first_count_[phase] + index);
}

std::uint32_t Serials::version_of(std::uint64_t serial) const {
  return static_cast<std::uint32_t>(kFirstVersion + (serial & kCountMask) * sources_ +
                                    (serial >> kSerialCountBits));
}

std::uint64_t Serials::serial_of(std::uint32_t version) const {
  version -= kFirstVersion;
  return std::uint64_t{version % sources_} << kSerialCountBits | version / sources_;
}

}  // namespace gracetree::fleet
