// A processor's write side: drafts, replace and retire. intent.hpp has the argument for crash safety.
#pragma once

#include "gracetree/processor.hpp"
#include "host/appender.hpp"
#include "host/freer.hpp"
#include "host/sections.hpp"

namespace gracetree::host {

class Writer {
 public:
  Writer(Tracker& tracker, Place place, Sections& sections);

  Draft allocate(std::size_t bytes) noexcept;
  void drop(Draft& draft) noexcept;
  Ref keep(Draft& draft) noexcept;

  // With no `expected`, replaces whatever is there. With no `draft`, erases.
  Status replace(Slot& slot, std::optional<Ref> expected, Draft* draft, const Change& change) noexcept;
  Status retire(Ref block, const Disposal& disposal) noexcept;
  Status defer(std::span<const std::byte> payload, const Disposal& disposal) noexcept;
  std::size_t collect() noexcept;

  void release_queues() noexcept { appender_.release_queues(); }
  void drop_drafts() noexcept;

 private:
  struct Attempt;

  template <class Try>
  Status held_at_cap(Try attempt) noexcept;
  std::optional<Status> try_replace(Slot& slot, std::optional<Ref> expected, Draft* draft,
                                    const Change& change) noexcept;
  Status gather(Ref old, const Change& change, Attempt& attempt) noexcept;
  bool swap(Slot& slot, std::uint64_t old, Draft* draft, const Change& change, Attempt& attempt) noexcept;
  Status reserve(std::span<const Claim> blocks, const Disposal& disposal, Appender::Lane*& lane) noexcept;
  void enqueue(Appender::Lane& lane, Entry model, std::span<const Claim> blocks) noexcept;
  void after_retiring() noexcept;
  void collect_at(Instant time) noexcept;

  std::optional<Claim> published(Ref block) noexcept;
  void witness_erase(Slot& slot, std::uint64_t tombstone) noexcept;
  std::uint64_t offset_of(const Slot& slot) const noexcept;
  std::uint64_t next_operation(std::size_t frees) noexcept;
  Entry model_for(const Disposal& disposal, std::uint64_t operation) const noexcept;
  bool valid(const Disposal& disposal) const noexcept;
  void forget(Draft& draft) noexcept;

  Tracker& tracker_;
  ActorId id_;
  Actor& actor_;
  Sections& sections_;
  Appender appender_;
  Freer freer_;
  Allocator allocator_;
  std::array<Claim, kMaxDrafts> drafts_{};
  std::array<Claim, kMaxAlsoRetired + 1> retiring_{};  // by the current call
  std::uint32_t drafts_held_ = 0;                      // a bit for each of drafts_
  Ticket newest_;                                      // of this writer's latest retirement
  Queue* appended_ = nullptr;                          // by the current call, if the free is not gated
};

}  // namespace gracetree::host
