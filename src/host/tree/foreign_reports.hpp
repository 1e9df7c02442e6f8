// Shows ThreadSanitizer the order that passes through another process. Other builds have none of this.
//
// A section's end is a release of its processor's state or word. A sampler or climber acquires that, and
// carries the order to the top of the tree and so to the free. The sanitizer sees one process only, so the
// chain breaks if the carrier or the freer is in another. The thread that learns of a newly completed grace
// period then makes the carrier's loads itself. Nothing is ordered after a section that is still open, nor
// without a new grace period. A domain that one process has to itself gets no help at all.
// journal/classifier-changes.md has the case.
#pragma once

#include <utility>

#include "host/tree/tree.hpp"

#ifdef __has_feature
#if __has_feature(thread_sanitizer)
#define GRACETREE_THREAD_SANITIZER
#endif
#elif defined(__SANITIZE_THREAD__)
#define GRACETREE_THREAD_SANITIZER
#endif

namespace gracetree::host {

#ifdef GRACETREE_THREAD_SANITIZER
// Follows each reading of the tree's top, and each claim of a block that another process may have freed.
inline void acquire_foreign_reports(const Tree& tree, const Tracking& tracking) noexcept {
  if (tracking.header->processes.load(kRelaxed) < 2) return;
  thread_local std::pair<const Tree*, std::uint64_t> acquired;
  const std::pair newest{&tree, tracking.header->completed.word().load(kRelaxed)};
  if (std::exchange(acquired, newest) == newest) return;
  for (std::uint32_t place = 0; place < tracking.places.size() - kServiceActors; ++place) {
    if (tracking.places[place].process.load(kRelaxed) == 0) continue;  // never taken
    (void)tracking.places[place].section.load(kAcquire);
    (void)tree.word_of(ActorId{place}).load(kAcquire);
  }
}
#else
inline void acquire_foreign_reports(const Tree& /*tree*/, const Tracking& /*tracking*/) noexcept {}
#endif

}  // namespace gracetree::host
