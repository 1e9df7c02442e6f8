#include "host/segment/upgrade.hpp"

#include <fcntl.h>

#include <csignal>

#include "host/segment/directory.hpp"
#include "host/write/intent.hpp"

namespace gracetree::host {
namespace {

struct alignas(128) OldActor {
  Identity identity;
  Mode mode;
  bool has_queues;
  std::uint32_t manual_depth;
  Duration housekeeper_cpu;
  std::array<std::uint64_t, 2> kinds;
  std::uint64_t operations;

  std::uint64_t intent_word;
  std::uint64_t slot_offset;
  std::uint64_t desired;
  std::uint32_t published;
  std::uint16_t witness;
  std::uint16_t retired;
  Entry model;
  std::array<BlockVersion, 16> retiring;
  std::array<BlockVersion, 16> drafts;

  std::uint64_t freeing;
  Entry in_hand;
  std::uint64_t logged_freeing;
};
static_assert(sizeof(OldActor) == kOldActorBytes);

// The records that all versions share.
static_assert(sizeof(Header) == 166400 && sizeof(Presence) == 64 && sizeof(Span) == 16 &&
              sizeof(Queue) == 32896 && kQueuesPerActor == 4 && sizeof(Actor) == 1664);

// The most that a writer could leave free and unhinted.
constexpr std::uint64_t kOldCachedBytes = 2 << 20;

// Copies what an adopter or the place's next thread reads.
void convert(const OldActor& old, Actor& actor) noexcept {
  actor.identity.store(old.identity);
  actor.has_queues = old.has_queues;
  actor.operations = old.operations;
  actor.intent_word = old.intent_word;
  actor.terms.store({old.model.target, old.model.gate, old.model.note});
  actor.intent.store({.slot_offset = old.slot_offset,
                      .desired = old.desired,
                      .drafts = old.published,
                      .witness = old.witness < old.drafts.size() ? old.witness : kMaxDrafts,
                      .retired = old.retired});
  for (std::size_t i = 0; i < old.retiring.size(); ++i) actor.retiring[i].store(old.retiring[i]);
  for (std::size_t i = 0; i < old.drafts.size(); ++i) actor.drafts[i].store(old.drafts[i]);
  actor.cached_bytes = old.has_queues ? kOldCachedBytes : 0;
  actor.freeing = old.freeing;
  actor.in_hand.store(old.in_hand);
}

}  // namespace

std::size_t old_tree_bytes(const Shape& shape) {
  std::size_t width = std::size_t{shape.cores} * 4 + shape.processors;
  std::size_t bytes = (width + 1) / 2 * 256;
  while (width > 1) {
    width = (width + shape.fanout - 1) / shape.fanout;
    bytes += width * 256;
  }
  return bytes;
}

void upgrade_actors(Segment& segment) noexcept {
  for (std::size_t i = 0; i < segment.actors.size(); ++i) {
    OldActor old;
    std::memcpy(&old, &segment.old_actors[i * kOldActorBytes], sizeof old);
    convert(old, segment.actors[i]);
  }
}

void judge_old_intents(Segment& segment) noexcept {
  for (Actor& actor : segment.actors) {
    const IntentWord word{actor.intent_word.load()};
    if (word.phase() == IntentWord::Phase::prepared) judge(segment, actor, word, actor.intent.load());
  }
}

Membership old_membership(Segment& segment) {
  Heap heap(segment);
  const bool had_agent = !Directory(segment, heap).find_region("gracetree.agent").empty();
  return {had_agent ? Membership::State::joining : Membership::State::standalone};
}

bool run_as_only_opener(int file, const std::function<void()>& step) {
  const Instant deadline = now() + 2s;
  // An opener that meets the lease signals its holder. SIGURG is ignored by default, and SIGIO is not.
  if (fcntl(file, F_SETSIG, SIGURG) != 0) return false;
  while (fcntl(file, F_SETLEASE, F_WRLCK) != 0) {
    if (errno != EAGAIN || now() > deadline) return false;
    sleep_for(1ms);
  }
  step();
  fcntl(file, F_SETLEASE, F_UNLCK);
  return true;
}

}  // namespace gracetree::host
