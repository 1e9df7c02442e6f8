// Many swaps by a writer that has no rival for their slots, whose frees are heap frees behind a gate.
//
// Each swap has its own intent, so a kill finds it made or not, as with Processor::replace(). But the swaps
// share the fences that admit their bytes and announce their frees. An adopter announces a dead writer's.
#pragma once

#include "gracetree/processor.hpp"

namespace gracetree::host {

// A series lasts within one read section. The processor's other calls may come between its own.
class Series {
 public:
  explicit Series(Processor& processor) : writer_(processor.writer()) {}
  ~Series();
  Series(const Series&) = delete;
  Series& operator=(const Series&) = delete;

  static bool takes(const Change& how) {
    return how.disposal.kind == Kind::heap && how.disposal.gate != 0 && !how.keep_old && !how.moved &&
           how.also_publish.empty() && how.also_retire.empty();
  }
  // As Processor::replace() and Processor::erase(), for a change that takes() accepts.
  Status replace(Slot& slot, Ref expected, Draft& draft, const Disposal& disposal) noexcept;
  Status erase(Slot& slot, Ref expected, const Disposal& disposal) noexcept;

  // Starts fetching the heap's records of the blocks, and gives their sizes. What is no block has size 0.
  static constexpr std::size_t kMostPrefetched = 64;
  void prefetch(std::span<const Ref> blocks, std::span<std::uint32_t> bytes) const noexcept;
  // Fills the empty `drafts` with blocks of these sizes, or none for a size of 0. It stops at a shortage.
  void allocate(std::span<const std::uint32_t> bytes, Structure structure, std::span<Draft> drafts) noexcept;

 private:
  Writer& writer_;
};

}  // namespace gracetree::host
