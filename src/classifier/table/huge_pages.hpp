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
  // A load leaves nothing in reserve, so the first pages after one are due early.
  bool are_due(std::uint64_t bytes) const {
    const std::uint64_t reserved_at = reserved_at_;
    const std::uint64_t step = reserved_at == loaded_ ? kFirstGrowth : ahead_of(bytes) / 4;
    return bytes > std::max(reserved_at + step, kLeastTable) || bytes + kLeastTable < reserved_at / 2;
  }
  static bool is_large(std::uint64_t bytes) { return bytes > kLeastTable / 2; }
  void note_loaded(std::uint64_t bytes) { reserved_at_ = loaded_ = bytes; }

  void reserve_if_due(const Domain& domain, std::uint64_t bytes) try {
    if (!are_due(bytes)) return;
    if (reserved_at_.exchange(bytes) < bytes) {
      domain.reserve(ahead_of(bytes));
    } else {
      loaded_ = bytes;
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): small pages are only slower
  }

 private:
  static constexpr std::uint64_t kLeastTable = 16 << 20;
  static constexpr std::uint64_t kFirstGrowth = 256 << 10;

  std::uint64_t ahead_of(std::uint64_t bytes) const {
    const std::uint64_t growth = bytes - std::min(bytes, loaded_.load());
    return std::clamp<std::uint64_t>(std::min(bytes / 4, growth), 16 << 20, 256 << 20);
  }

  std::atomic<std::uint64_t> reserved_at_;
  std::atomic<std::uint64_t> loaded_;  // or what was left when the table last shrank by half
};

}  // namespace gracetree::classifier
