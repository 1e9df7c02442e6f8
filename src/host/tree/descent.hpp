// The backstop: a walk down the children that are behind, for what no climber will do.
//
// It evicts processors that linger in the tree between their sections, finishes the climbs of threads that
// were paused or killed, and finds the readers that are late. Every step is one that a climber or a leaver
// could have taken, so any number of descents may run at once and be stopped anywhere. None reads more than
// its budget of places.
//
// Eviction. The sampler reads the processor's word, swaps its state from kReady to kOut, and swaps the word
// for an idle one. A guard that finds kOut changes the word before it reads, so either that swap fails or the
// guard finds the word idle and enters afresh.
//
// Sampling is spread through the tree when there is much of it. A waiter that has evicted many asks for
// samples, and each processor that is awake then descends once, in its own part of the tree.
#pragma once

#include <functional>

#include "host/tree/tree.hpp"

namespace gracetree::host {

// A processor that is in a section and has not passed a grace period.
struct LateReader {
  ActorId id;
  ChildWord word;
  PlaceRecord& record;

  // The same for as long as the section lasts.
  std::uint64_t key() const { return word.bits(); }
};

struct Descent {
  Ticket ticket;              // only children that have not passed it are visited. It must have started
  unsigned budget = 0;        // places
  std::uint32_t from = 0;     // the first place; afterwards where to go on, or 0 if the last has been reached
  bool only_sampled = false;  // leave alone the children under which every processor reports
  std::function<void(const LateReader&)> on_late;
  bool changed = false;  // afterwards: whether it has moved any word
  unsigned evicted = 0;  // afterwards

  void run(const Tree& tree) noexcept;
};

// Evicts a few of the processors near the caller's word that linger and have not passed `ticket`, which must
// have started. Async-signal-safe.
void sample_neighbours(const Tree& tree, Word& own, Ticket ticket) noexcept;

}  // namespace gracetree::host
