// Waits out the programs that have a domain open only for a moment, as a server or `status` has at each look.
#pragma once

#include <chrono>
#include <vector>

#include "host/os/clock.hpp"

namespace gracetree::cli {

/// Calls `try_remove` for each item until it returns true. Returns those whose domains stayed in use.
template <typename Item, typename TryRemove>
std::vector<Item> remove_once_closed(std::vector<Item> items, const TryRemove& try_remove) {
  constexpr std::chrono::seconds kPatience{2};
  constexpr std::chrono::milliseconds kPoll{20};
  for (const auto deadline = std::chrono::steady_clock::now() + kPatience;; host::sleep_for(kPoll)) {
    std::erase_if(items, try_remove);
    if (items.empty() || std::chrono::steady_clock::now() >= deadline) return items;
  }
}

}  // namespace gracetree::cli
