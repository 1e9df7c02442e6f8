#include "harness/runner/replacer.hpp"

#include <fmt/format.h>

namespace gracetree::workload {

Replacer::Replacer(const Worker& worker, TrackedThread& thread, const std::string& name, std::uint64_t seed)
    : worker_(worker),
      thread_(thread),
      traits_(find_tracker(worker.plan().tracker.str()).traits),
      writer_(worker.job().table(), thread.processor() != nullptr
                                        ? *thread.processor()
                                        : own_processor_.emplace(worker.domain(), name)),
      random_(seed) {}

// Versions are unique across writers, refusals and restarts, as the checker's tags must be.
std::uint32_t Replacer::next_version() {
  constexpr std::uint32_t kAtOnce = 256;
  constexpr std::uint32_t kFirst = 2;
  do {
    if (versions_left_ == 0) {
      version_ = worker_.board().control().versions_issued.fetch_add(kAtOnce);
      versions_left_ = kAtOnce;
    }
    --versions_left_;
  } while (++version_ < kFirst);
  return version_;
}

// Other trackers are charged only for retire(): the swap is the domain's code, and not their doing.
Status Replacer::publish(classifier::Replacement& replacement, const Note& note, Duration& in_tracker) {
  if (traits_.frees_in_domain) {
    const Time before = Clock::now();
    const Status status = writer_.commit(replacement, {.disposal = {.note = note}});
    in_tracker += Clock::now() - before;
    return status;
  }
  const Ref old = replacement.plan().old_block;
  const auto bytes = static_cast<std::int64_t>(worker_.domain().block_bytes(old));
  std::atomic<std::int64_t>& retired_bytes = worker_.board().control().retired_bytes;
  const bool fits = retired_bytes.fetch_add(bytes, std::memory_order_relaxed) + bytes <=
                    static_cast<std::int64_t>(worker_.plan().retired_limit);
  const Status status = fits ? writer_.commit(replacement, {.keep_old = true}) : Status::over_limit;
  if (status != Status::ok) {
    retired_bytes.fetch_sub(bytes, std::memory_order_relaxed);
    return status;
  }
  const Time before = Clock::now();
  thread_.retire({old, note});
  in_tracker += Clock::now() - before;
  return status;
}

classifier::Result Replacer::replace_in_halves(const classifier::Edit& edit) {
  using namespace classifier;
  const Result erased =
      writer_.apply({.operation = Operation::kErase, .key = edit.key, .target = Target::kNumber});
  if (erased)
    writer_.apply(
        {Operation::kInsert, edit.key, seal(edit.key.number, edit.version), edit.bytes, edit.version});
  return erased;
}

bool Replacer::replace_one(const classifier::Edit& edit, Time began, Duration& in_tracker) {
  check::Stream* const events = worker_.channel() != nullptr ? &worker_.events() : nullptr;
  if (events != nullptr) {
    const classifier::Rule next = classifier::sealed_rule(edit.key, edit.version);
    events->replace_begins(checked_rule(edit.key.number), checked_tag(next), checked_answer(next));
  }
  if (traits_.splits_changes && edit.target == classifier::Target::kNumberWithNewMatch) {
    const classifier::Result result = replace_in_halves(edit);
    if (events != nullptr)
      result ? events->replace_done(checked_tag(result.before)) : events->replace_refused();
    return static_cast<bool>(result);
  }
  for (;;) {
    classifier::Replacement replacement = writer_.prepare(edit);
    const classifier::Result& plan = replacement.plan();
    const Status status = plan ? publish(replacement, note_at(began), in_tracker) : plan.status;
    if (status == Status::conflict) continue;
    const bool accepted = plan && status == Status::ok;
    if (events != nullptr)
      accepted ? events->replace_done(checked_tag(plan.before)) : events->replace_refused();
    if (status == Status::heap_full || status == Status::memory_full || status == Status::invalid) {
      throw Error(fmt::format("cannot replace a rule: {}", to_string(status)));
    }
    return accepted;
  }
}

void Replacer::replace(std::uint32_t phase, std::span<const Time> due, bool busy) {
  worker_.note_counting_thread();
  Tally& tally = worker_.board().tally(worker_.process(), phase);
  std::atomic<std::uint64_t>& accepted_ever = worker_.board().processes()[worker_.process()].accepted;
  // All count from here, so that no wait falls between being late and being retired.
  const Time began = Clock::now();
  busy ? thread_.begin_section() : thread_.enter();
  Duration in_tracker = Clock::now() - began;

  std::array<classifier::Edit, kMostPerSection> storage;
  const auto edits = std::span(storage).first(due.size());
  for (classifier::Edit& edit : edits) {
    edit = worker_.job().draw_replacement(phase, random_);
    edit.version = next_version();
  }
  if (edits.size() > 1) writer_.prefetch(edits);
  std::uint64_t accepted = 0;
  for (const classifier::Edit& edit : edits) {
    if (!replace_one(edit, began, in_tracker)) continue;
    accepted_ever.fetch_add(1, std::memory_order_relaxed);
    ++accepted;
  }

  if (busy) {
    thread_.end_section();
  } else {
    const Time before = Clock::now();
    thread_.leave();
    in_tracker += Clock::now() - before;
    for (const Time time : due) tally.writer_late.record_shared((began - time).count());
  }
  tally.replaced.fetch_add(accepted, std::memory_order_relaxed);
  if (accepted < due.size()) tally.refused += due.size() - accepted;
  tally.charge(in_tracker);
}

std::size_t Replacer::collect(std::uint32_t phase) {
  const Time before = Clock::now();
  const std::size_t waiting = thread_.collect();
  worker_.board().tally(worker_.process(), phase).charge(Clock::now() - before);
  return waiting;
}

}  // namespace gracetree::workload
