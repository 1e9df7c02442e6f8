// Checks of invariants, which stay on in every build.
#pragma once

#include <stdexcept>
#include <string>

namespace gracetree::protocol {

/// A bug in gracetree. Nothing catches it: an agent that ends holds frees, and never frees early.
class BrokenInvariant : public std::logic_error {
 public:
  explicit BrokenInvariant(const char* invariant)
      : std::logic_error(std::string("an invariant of gracetree is broken: ") + invariant) {}
};

/// For conditions that no input can make false. Input is checked with require().
inline void ensure(bool condition, const char* invariant) {
  if (!condition) [[unlikely]]
    throw BrokenInvariant(invariant);
}

}  // namespace gracetree::protocol
