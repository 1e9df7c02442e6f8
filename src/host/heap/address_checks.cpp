#include "host/heap/address_checks.hpp"

#include <atomic>

// NOLINTBEGIN(bugprone-reserved-identifier): the sanitizer's names
extern "C" [[gnu::weak]] void __asan_poison_memory_region(const volatile void* address, std::size_t bytes);
extern "C" [[gnu::weak]] void __asan_unpoison_memory_region(const volatile void* address, std::size_t bytes);
// NOLINTEND(bugprone-reserved-identifier)

namespace gracetree::host {
namespace {

constinit std::atomic<bool> wanted{false};

}  // namespace

void AddressChecks::turn_on() noexcept { wanted = __asan_poison_memory_region != nullptr; }

AddressChecks::AddressChecks(std::span<std::byte> heap, bool is_anonymous) noexcept
    : on_(wanted && is_anonymous), heap_(heap), forbidden_end_(heap.data()) {}

// The addresses may be mapped again.
AddressChecks::~AddressChecks() { allow({heap_.data(), forbidden_end_}); }

void AddressChecks::mark(std::span<std::byte> block, std::size_t allowed) noexcept {
  const std::scoped_lock lock(mutex_);
  if (allowed < block.size()) {
    __asan_poison_memory_region(block.data(), block.size());
    forbidden_end_ = std::max(forbidden_end_, std::to_address(block.end()));
  }
  __asan_unpoison_memory_region(block.data(), allowed);
}

}  // namespace gracetree::host

extern "C" void gracetree_check_addresses() { gracetree::host::AddressChecks::turn_on(); }
