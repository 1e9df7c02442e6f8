#include "host/free/adopter.hpp"

#include "host/write/intent.hpp"

namespace gracetree::host {

using Phase = IntentWord::Phase;

bool Adopter::adopt_if_dead(ActorId id, bool closely) noexcept {
  const std::optional<Place> dead = tracker_.roster.dead(id, closely);
  if (!dead) return false;
  judge_intent(*dead);
  step("adopt.judged");
  publish_drafts(*dead);
  if (tracker_.roster.is_processor(id)) leave_tree(*dead);
  step("adopt.left");
  if (tracker_.roster.actor(id).has_queues.load()) {
    for (Queue& queue : tracker_.queues.in_use()) tracker_.queues.release(queue, dead->life.token(id));
  }
  // These fail only if no queue can be had. The actor then stays dead until a later roll call.
  if (finish_intent(*dead) && requeue_claim(*dead)) {
    step("adopt.queued");
    free_drafts(*dead);
    tracker_.structures.abandon(id, [&] { return unchanged(*dead); });
    step("adopt.finished");
    const std::uint64_t cached = tracker_.roster.actor(id).cached_bytes.exchange(0);
    tracker_.roster.vacate(*dead);
    tracker_.heap.note_lost_hints(cached);
  }
  appender_.release_queues();
  tracker_.header.reaping.summon(now());
  return true;
}

void Adopter::judge_intent(Place dead) noexcept {
  Actor& actor = tracker_.roster.actor(dead.id);
  const IntentWord word{actor.intent_word.load()};
  const Intent intent = actor.intent.load();
  if (word.phase() != Phase::prepared || !unchanged(dead)) return;
  judge(tracker_.segment, actor, word, intent);
}

// Before the dead writer's section ends, so that whoever unlinks a block and waits finds it live.
void Adopter::publish_drafts(Place dead) noexcept {
  const Actor& actor = tracker_.roster.actor(dead.id);
  const IntentWord word{actor.intent_word.load()};
  const Intent intent = actor.intent.load();
  // A swap in a slot that could not be read may have happened after all, so neither side is freed.
  const bool in_doubt = word.phase() == Phase::aborted && intent.slot_offset == kPrivateSlot;
  if (word.phase() != Phase::committed && !in_doubt) return;
  std::array<BlockVersion, kMaxDrafts> drafts;
  for (std::size_t i = 0; i < drafts.size(); ++i) drafts[i] = actor.drafts[i].load();
  if (!unchanged(dead)) return;
  for_each_bit(intent.drafts, [&](unsigned index) { tracker_.heap.advance(drafts[index], Use::live); });
  step("adopt.published");
}

void Adopter::leave_tree(Place dead) noexcept {
  const ChildWord word{tracker_.tree.word_of(dead.id).load()};
  if (unchanged(dead)) tracker_.tree.evict(dead.id, word);
}

bool Adopter::finish_intent(Place dead) noexcept {
  const Actor& actor = tracker_.roster.actor(dead.id);
  const IntentWord word{actor.intent_word.load()};
  const Intent intent = actor.intent.load();
  if (word.phase() != Phase::committed) return true;
  const FreeParams terms = actor.terms.load();
  std::array<BlockVersion, kMaxAlsoRetired + 1> retiring;
  for (std::size_t i = 0; i < retiring.size(); ++i) retiring[i] = actor.retiring[i].load();
  if (!unchanged(dead) || intent.retired == 0) return true;
  return enqueue(terms, first_free(dead.id, word.operation()), tracker_.grace.ticket(),
                 std::span(retiring).first(intent.retired));
}

void Adopter::free_drafts(Place dead) noexcept {
  for (const auto& record : tracker_.roster.actor(dead.id).drafts) {
    const BlockVersion draft = record.load();
    // A record may name a claim that was never made, and that the place's next thread could make.
    if (draft.state.use() == Use::draft && tracker_.heap.state(draft.block) == draft.state &&
        unchanged(dead)) {
      tracker_.heap.release(draft);
    }
  }
}

bool Adopter::requeue_claim(Place dead) noexcept {
  const Actor& actor = tracker_.roster.actor(dead.id);
  if (actor.freeing.load() % 2 == 0) return true;
  const Entry entry = actor.in_hand.load();
  const BlockVersion held{entry.claim().block, entry.state.then(Use::freeing, dead.id)};
  const bool claimed = tracker_.heap.state(held.block) == held.state;
  if (!unchanged(dead)) return true;
  if (claimed && !enqueue({entry.target, entry.gate, entry.note}, entry.id, entry.ticket, {&held, 1}))
    return false;
  tracker_.heap.hint(held.block);
  // For barriers. Raised even if the claim is gone, since an earlier adopter may have died just before this.
  tracker_.header.redone_frees.fetch_add(1);
  return true;
}

bool Adopter::enqueue(const FreeParams& terms, FreeId id, Ticket ticket,
                      std::span<const BlockVersion> blocks) noexcept {
  // A queue that is chosen for these terms, so that no other free's closed gate holds these up.
  appender_.release_queues();
  Appender::Lane* lane = appender_.reserve(terms.target.kind(), blocks.size(), terms.gate);
  if (lane == nullptr) return false;
  appender_.append(*lane, terms, id, ticket, blocks);
  tracker_.queues.announce(*lane->queue);
  return true;
}

}  // namespace gracetree::host
