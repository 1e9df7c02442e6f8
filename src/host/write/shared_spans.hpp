// Structures that share spans, as a cluster's tables do. structures.hpp says how they are freed.
#pragma once

#include "gracetree/processor.hpp"

namespace gracetree::host {

struct SharedSpans {
  // Release 0.7.0 can read such a structure, but cannot add to it. Throws Error if memory is short.
  static void allow(const Domain& domain);
  static bool are_allowed(const Domain& domain);
  // As Processor::begin_structure(). Once that is allowed, the structure takes spans of its own only for its
  // extents, and for each size of which a Builder adds several spans' worth.
  static Status begin_structure(Processor& self, const Draft& root, Structure& structure) noexcept;
};

}  // namespace gracetree::host
