#include "classifier/write/exchange.hpp"

#include "classifier/forest/follower.hpp"
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {

// The heap needs proof that a dead processor's root was published before its bits leave the slot. An erasure
// leaves that first, and this one then fails for its null block. The new tag tells a LongView that the slot
// has changed, even if the same root comes back.
void move_root(Processor& processor, Slot& slot, Ref root) {
  const Ref before = slot.load(), none;
  (void)processor.erase(slot, before, {.also_retire = {&none, 1}});
  word_of(slot) = root ? root.with_tag(before.tag() + 1).bits() : 0;
}

Status Editor::lend(HeldRules& rules) {
  if (const Status status = header_.root.load() ? Status::ok : rebuilder_.make_root(); status != Status::ok)
    return status;
  rebuilder_.cancel();
  if (!rebuilder_.retire_spare()) return Status::over_limit;
  rules = {header_.root.load(), table_.totals(), header_.load_phase().epoch(), workspace_.wear,
           workspace_.debris};
  return Status::ok;
}

// The first leap also passes the births of all the adopted versions. Otherwise this is a switch.
void Editor::adopt(const HeldRules& rules) {
  lock_.set_phase(std::max(header_.load_phase().epoch(), rules.epoch) + Lifetime::kReach + 1, false);
  before_ = table_.totals();
  after_ = rules.totals;
  write_totals();
  const auto slot = reinterpret_cast<std::byte*>(&header_.root) - table_.domain().base();
  journal_.swap.store({static_cast<std::uint64_t>(slot), header_.root.load()});
  journal_.kind = Journal::Kind::kSwap;
  move_root(processor_, header_.root, rules.root);
  workspace_.totals_in_use = journal_.totals.load();
  journal_.kind = Journal::Kind::kNone;
  leap();
  workspace_.wear = rules.wear;
  workspace_.debris = rules.debris;
  header_.tail().huge_pages.note_loaded(after_.bytes);
  Follower(table_, processor_).after_change(after_);
}

}  // namespace gracetree::classifier
