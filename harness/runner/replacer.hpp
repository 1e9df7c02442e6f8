// Makes one thread's replacements, and keeps the counts and the checker's stream in step with them.
#pragma once

#include <optional>

#include "classifier/write/writer.hpp"
#include "harness/runner/tracker.hpp"

namespace gracetree::workload {

class Replacer {
 public:
  static constexpr std::size_t kMostPerSection = 16;

  Replacer(const Worker& worker, TrackedThread& thread, const std::string& name, std::uint64_t seed);

  // Whether the external checker can take a call of each of the next two now. Wait for it idle, or a slow
  // checker looks like a stall.
  bool has_room() const {
    return worker_.channel() == nullptr || worker_.events().has_event_room(kEventsPerStep);
  }
  void wait_for_room() const {
    if (!has_room()) worker_.events().wait_for_event_room(kEventsPerStep);
  }

  // Makes a replacement for each of up to kMostPerSection due times, in one section of the thread, which
  // is busy or idle as `busy` says. Only a writer's lateness is recorded, and a writer is idle.
  void replace(std::uint32_t phase, std::span<const Time> due, bool busy);
  // Returns how many of the thread's frees still wait.
  std::size_t collect(std::uint32_t phase);

 private:
  static constexpr std::uint32_t kEventsPerStep = 512;

  bool replace_one(const classifier::Edit& edit, Time began, Duration& in_tracker);
  classifier::Result replace_in_halves(const classifier::Edit& edit);
  Status publish(classifier::Replacement& replacement, const Note& note, Duration& in_tracker);
  std::uint32_t next_version();

  const Worker& worker_;
  TrackedThread& thread_;
  Traits traits_;
  std::optional<Processor> own_processor_;  // for the heap, where the tracker has no processor
  classifier::Writer writer_;
  classifier::Random random_;
  std::uint32_t version_ = 0;
  std::uint32_t versions_left_ = 0;
};

}  // namespace gracetree::workload
