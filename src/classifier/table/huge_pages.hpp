// Keeps huge pages ready ahead of a table that grows by insertions. Getting one can take a second on a busy
// machine, so no writer does that. The table's Compiler does.
#pragma once

#include <algorithm>
#include <atomic>

#include "gracetree/domain.hpp"

namespace gracetree::classifier {

// `bytes` are those of the table's rules.
class HugePages {
 public:
  bool are_due(std::uint64_t bytes) const {
    return bytes > std::max(reserved_at_ + ahead_of(bytes) / 4, kLeastTable) ||
           bytes + kLeastTable < reserved_at_ / 2;
  }
  void note_reserved(std::uint64_t bytes) { reserved_at_ = bytes; }

  void reserve_if_due(const Domain& domain, std::uint64_t bytes) try {
    if (are_due(bytes) && reserved_at_.exchange(bytes) < bytes) domain.reserve(ahead_of(bytes));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): small pages are only slower
  }

 private:
  static constexpr std::uint64_t kLeastTable = 16 << 20;

  static std::uint64_t ahead_of(std::uint64_t bytes) {
    return std::clamp<std::uint64_t>(bytes / 4, 16 << 20, 256 << 20);
  }

  std::atomic<std::uint64_t> reserved_at_;
};

}  // namespace gracetree::classifier
