// Whether a processor is in a section, as its signal handlers and the tree's samplers see it.
#pragma once

#include "gracetree/processor.hpp"

namespace gracetree::host {

// The processor moves it anywhere. A sampler only swaps kReady for kOut.
enum class SectionState : std::uint64_t {
  kOut,                             // its word in the tree is idle, or any sampler may make it so
  kReady = SafePointWatch::kReady,  // in the tree, between two guards
  kChanging,                        // on its way into or out of the tree
  kBorrowed,                        // the same, and a signal handler has since put it in the tree
  kIn = SafePointWatch::kIn,        // plus the level of the interrupt that is to end the section, if one is
};

constexpr SectionState in_section_until(std::uint32_t level) {
  return SectionState{static_cast<std::uint64_t>(SectionState::kIn) + level};
}
constexpr bool may_be_reading(SectionState state) { return state > SectionState::kReady; }

}  // namespace gracetree::host
