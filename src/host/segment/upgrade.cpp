#include "host/segment/upgrade.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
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
  std::uint16_t slot_draft;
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
static_assert(sizeof(Header) == kOldHeaderBytes && sizeof(Presence) == 64 && sizeof(Span) == 16 &&
              sizeof(Queue) == 32896 && kQueuesPerActor == 4 && sizeof(Actor) == 1664);

constexpr unsigned kVersion3NoteShift = 8;
constexpr std::size_t kVersion3StartedWord = 16;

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
                      .slot_draft = old.slot_draft < old.drafts.size() ? old.slot_draft : kMaxDrafts,
                      .retired = old.retired});
  for (std::size_t i = 0; i < old.retiring.size(); ++i) actor.retiring[i].store(old.retiring[i]);
  for (std::size_t i = 0; i < old.drafts.size(); ++i) actor.drafts[i].store(old.drafts[i]);
  actor.cached_bytes = old.has_queues ? kOldCachedBytes : 0;
  actor.freeing = old.freeing;
  actor.in_hand.store(old.in_hand);
}

// The dead among the actors are adopted later, as usual.
void upgrade_actors(Segment& segment) noexcept {
  for (std::size_t i = 0; i < segment.actors.size(); ++i) {
    OldActor old;
    std::memcpy(&old, &segment.old.actors[i * kOldActorBytes], sizeof old);
    convert(old, segment.actors[i]);
  }
}

// The old tree is dropped, and with it the sections that kept the slots of dead writers' swaps from being
// freed. So those swaps get their verdicts first.
void judge_old_intents(Segment& segment) noexcept {
  for (Actor& actor : segment.actors) {
    const IntentWord word{actor.intent_word.load()};
    if (word.phase() == IntentWord::Phase::prepared) judge(segment, actor, word, actor.intent.load());
  }
}

// Version 3 had a word for it, at the start of its tracking. Before that membership was not enforced, and a
// member's domain admits no reader until its agent has joined.
Membership old_membership(const Segment& segment, const Directory& directory) {
  if (segment.shape().version == 3) {
    const std::uint64_t word = segment.old.tracking[0].load();
    return {static_cast<Membership::State>(word % bit(kVersion3NoteShift) >> 1), word >> kVersion3NoteShift};
  }
  const bool had_agent = !directory.find_region("gracetree.agent").empty();
  return {had_agent ? Membership::State::joining : Membership::State::standalone};
}

Ticket newest_grace_period(const Segment& segment) {
  return segment.shape().version == 3 ? Ticket{segment.old.tracking[kVersion3StartedWord].load()}
                                      : segment.header->old_started.load();
}

// Runs `step` at a moment when nobody else has the file open. An old program reads the version before it
// takes its lock, so the lock alone cannot keep it out. False, with errno EAGAIN, if no such moment comes
// soon.
bool run_as_only_opener(int file, const std::function<void()>& step) {
  // An opener that meets the lease signals its holder. SIGURG is ignored by default, and SIGIO is not.
  if (fcntl(file, F_SETSIG, SIGURG) != 0) return false;
  bool leased = false;
  is_soon_alone([&] {
    leased = fcntl(file, F_SETLEASE, F_WRLCK) == 0;
    return leased || errno != EAGAIN;
  });
  if (!leased) return false;
  step();
  fcntl(file, F_SETLEASE, F_UNLCK);
  return true;
}

[[noreturn]] void refuse_beside_old_program(const std::filesystem::path& path) {
  throw Error(path.string() +
              " is in use by an earlier release; stop every process that has it open, then try again");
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

std::size_t version_3_tracking_bytes(const Shape& shape) {
  constexpr std::size_t kRecordBytes = 128;
  const std::size_t fanout = std::min<std::size_t>(shape.fanout, 8);
  const std::size_t leaves = divide_up(shape.processors, fanout);
  std::size_t nodes = leaves;
  for (std::size_t width = leaves; width > 1; nodes += width) width = divide_up(width, fanout);
  const std::size_t actors = std::size_t{shape.processors} + kServiceActors;
  std::size_t bytes = 7 * kRecordBytes;
  for (const std::size_t count : {std::min<std::size_t>(leaves, 16), nodes, actors, actors, actors})
    bytes = round_up(bytes, 256) + count * kRecordBytes;
  return bytes;
}

// May leave the file locked against all others, for mark_in_use() to share again. False if another process
// has it so, and needs this one to close it.
bool Segment::upgrade(const std::filesystem::path& path, std::optional<Origin> vouched) {
  const auto is_current = [&] { return is_upgraded() && shape().version >= kSegmentVersion; };
  short rival = F_UNLCK;
  const auto has_no_old_user = [&] {
    rival = file_.lock_alone(path);
    return rival != F_RDLCK || is_current();
  };
  if (!is_soon_alone(has_no_old_user)) refuse_beside_old_program(path);
  if (rival == F_WRLCK) return false;
  if (is_current()) return true;
  if (is_upgraded()) {
    switch_version(path);
    return true;
  }
  if (shape().version < kLastLayoutVersion) {
    const auto length = file_.examine(path).st_size;
    try {
      convert_records(path, vouched);
    } catch (const Error&) {
      // So that the earlier release still opens it.
      if (file_.examine(path).st_size != length) std::ignore = ftruncate(file_.get(), length);
      throw;
    }
  }
  if (!commit_records()) throw_errno("cannot upgrade " + path.string(), errno);
  remove_old_side_file(path);
  for (Futex& word : sentinels_) word.store(0, kRelaxed);
  raise(back_->openings, 1);
  front_->openings.store(1);
  return true;
}

void Segment::convert_records(const std::filesystem::path& path, std::optional<Origin> vouched) {
  const auto require = [&](bool succeeded) {
    if (!succeeded) throw_errno("cannot upgrade " + path.string(), errno);
  };
  const std::uint32_t version = shape().version;
  // The file may be a copy, with holes for its zeros.
  require(commit(old.header, sizeof(Header)));
  if (version == 3) {
    require(commit(old.tracking.data(), kPageBytes) && commit(old.uses_at_end, sizeof(Word)));
    notice_version_3_restore(path);
  }
  file_.resize(length_after(0));
  require(commit_records());
  if (version == 1) {
    require(commit(old.actors.data(), old.actors.size()));
    upgrade_actors(*this);
  }
  const bool needs_identity = judge_old_segment(path, vouched);

  std::memcpy(static_cast<void*>(header), old.header, sizeof(Header));
  Heap contents(*this);
  Directory directory(*this, contents);
  directory.settle_old_regions();
  if (needs_identity) require(commit_contents());
  judge_old_intents(*this);  // a root's offset is still that in the old header
  for (Presence& presence : presences) presence.turnstile.store(0);
  std::ranges::fill(tracking.bytes, std::byte{0});
  tracking.initialise(newest_grace_period(*this), old_membership(*this, directory));
  for (std::size_t place = 0; place < presences.size(); ++place) {
    if (presences[place].life.load() != 0) set_bit(tracking.used_places[place / 64], place);
  }
  if (needs_identity) take_identity();
  switch_version(path);
}

void Segment::switch_version(const std::filesystem::path& path) {
  holdings.header->home.settle(directory_);
  if (run_as_only_opener(file_.get(), [&] { std::atomic_ref(front_->shape.version).store(kSegmentVersion); }))
    return;
  if (errno == EAGAIN) refuse_beside_old_program(path);
  throw_errno("cannot upgrade " + path.string(), errno);
}

}  // namespace gracetree::host
