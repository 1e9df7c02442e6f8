#include "host/tree/tree.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

constexpr std::uint64_t kEnlisted = SeatWord::kEnlisted;

constexpr std::uint64_t member_bit(unsigned place) { return bit(place + 1); }

}  // namespace

struct Tree::Pass {
  const Scan& how;
  Ticket newest;
  unsigned seats = 0;
};

Tree::Tree(Segment& segment)
    : header_(*segment.header),
      tracking_(*segment.tracking.header),
      seats_(segment.tracking.seats),
      core_records_(segment.cores),
      levels_{nullptr},
      fanout_(segment.shape().fanout),
      cores_(segment.shape().cores),
      core_seats_(cores_ * kSeatsPerCore),
      generation_(member_bit(fanout_)) {
  const std::vector<std::uint32_t> widths = tree_widths(segment.shape());
  Node* level = segment.tracking.nodes.data();
  for (std::size_t height = 1; height < widths.size(); level += widths[height++]) levels_.push_back(level);
  for (unsigned seats = fanout_; seats * fanout_ <= kSubtreeSeats; seats *= fanout_) ++subtree_height_;
}

Tree::Taken Tree::take_seat(ActorId actor, unsigned core) noexcept {
  Taken taken{&seats_[core_seats_ + index_of(actor)], false};
  std::uint32_t index = core;
  while (index < core_seats_ && !try_seat(seats_[index], actor)) index += cores_;
  if (index < core_seats_) {
    taken.seat = &seats_[index];
  } else {
    taken.borrowed = !try_seat(*taken.seat, actor);
    if (taken.borrowed) full_fence();  // [C], which the interrupted context may not have reached
  }
  step("seat.taken");
  settle(*taken.seat, core);
  return taken;
}

bool Tree::try_seat(Seat& seat, ActorId actor) noexcept {
  touch(&seat, Access::write);
  std::uint64_t word = seat.word.load(kRelaxed);
  while (SeatWord{word}.vacant()) {
    if (seat.word.compare_exchange_weak(word, SeatWord{word}.taken_by(actor).bits())) {
      fence_after_swap();  // [C], pairs with [B] in scan()
      return true;
    }
  }
  return false;
}

// Repeatable, so that a handler can finish it for the context that it interrupted.
void Tree::settle(Seat& seat, unsigned core) noexcept {
  Watermark& leaf = node(leaf_of(seat)).started;
  const SeatWord word{seat.word.load(kRelaxed)};
  if (!word.enlisted()) [[unlikely]] {
    enlist({0, index_of_seat(seat)});
    step("seat.enlisted");
    seat.word.store(word.bits() | kEnlisted, kRelease);
    const Ticket newest = started();  // nothing was passed down while the leaf was parked
    full_fence();                     // as [B] in scan(): pairs with [A] for whoever reads the leaf's copy
    leaf.raise_to(newest);
  }
  touch(&leaf, Access::read);
  seat.core.store(core, kRelaxed);
  // The seat's earlier watermark holds until here. It is older, so it only makes scanners wait.
  // A borrower may store too: the context that it interrupted holds no reference.
  seat.passed.store(leaf.load());
}

void Tree::enlist(NodeId child) noexcept {
  const NodeId parent = parent_of(child);
  Word& members = node(parent).members;
  touch(&members, Access::write);
  std::uint64_t before = members.load(kRelaxed);
  while (!members.compare_exchange_weak(before, (before + generation_) | member_bit(child.index % fanout_))) {
  }
  fence_after_swap();  // [C], pairs with [B] in scan()
  step("enlist.joined");
  if ((before & kEnlisted) != 0 || parent.height == root().height) return;
  enlist(parent);
  step("enlist.climbed");
  members.fetch_or(kEnlisted);  // safe from parkers: the node is not empty while this thread is seated
}

Ticket Tree::scan(NodeId top, const Scan& how) noexcept {
  Pass pass{how, top.height == root().height ? started() : node(top).started.load()};
  full_fence();  // [B], pairs with [C] in try_seat() and enlist()
  step("scan.numbered");
  const Ticket passed = combine(top, pass);
  step("scan.combined");
  Watermark& watermark = node(top).passed;
  if (how.sample && watermark.raise_to(passed)) touch(&watermark, Access::write);
  return watermark.load();
}

Ticket Tree::combine(NodeId id, Pass& pass) noexcept {
  Node& self = node(id);
  if (id.height == subtree_height_ && pass.how.delegate != nullptr && pass.seats > kSubtreeSeats) {
    touch(&self.started, Access::write);
    touch(&self.passed, Access::read);
    self.started.raise_to(pass.newest);
    const Ticket passed = self.passed.load();
    if (passed < pass.newest) (*pass.how.delegate)(id);
    return std::min(passed, pass.newest);
  }
  touch(&self.members, Access::read);
  const std::uint64_t members = self.members.load(kAcquire);
  Ticket passed = pass.newest;
  if (id.height == 1) {
    passed = sample_leaf(id, members, pass);
  } else {
    for_each_bit(children(members),
                 [&](unsigned place) { passed = std::min(passed, combine(child_of(id, place), pass)); });
  }
  if (pass.how.park) park_children(id);
  if (pass.how.sample && pass.how.publish && self.passed.raise_to(passed)) touch(&self.passed, Access::write);
  return passed;
}

Ticket Tree::sample_leaf(NodeId leaf, std::uint64_t members, Pass& pass) noexcept {
  Watermark& copy = node(leaf).started;
  touch(&copy, copy.raise_to(pass.newest) ? Access::write : Access::read);
  pass.seats += static_cast<unsigned>(std::popcount(children(members)));
  if (!pass.how.sample) return pass.newest;
  // No branch depends on a seat, so that all of the leaf's cache misses overlap.
  std::int64_t lag = 0;
  for_each_bit(children(members), [&](unsigned place) {
    const Seat& seat = seats_[child_of(leaf, place).index];
    touch(&seat, Access::sample);
    // Acquire, twice: pairs with release_seat() and with the occupant's report.
    const auto occupied = static_cast<std::int64_t>(!SeatWord{seat.word.load(kAcquire)}.vacant());
    lag = std::max(lag, (pass.newest - seat.passed.load()) & -occupied);
  });
  return Ticket{pass.newest.number() - static_cast<std::uint64_t>(lag)};
}

void Tree::park_children(NodeId id) noexcept {
  Word& members = node(id).members;
  const std::uint64_t before = members.load();
  std::uint64_t parked = 0;
  for_each_bit(children(before), [&](unsigned place) {
    if (mark_parked(child_of(id, place))) parked |= member_bit(place);
  });
  if (parked == 0) return;
  step("park.marked");
  touch(&members, Access::write);
  swap_if(members, before, before & ~parked);
  step("park.removed");
}

// True if the child is unused and its `enlisted` bit is clear, by this call or an earlier parker's.
bool Tree::mark_parked(NodeId id) noexcept {
  Word& word = id.height == 0 ? seats_[id.index].word : node(id).members;
  const std::uint64_t seen = word.load();
  if (id.height == 0) {
    // A seat is parked only once two passes have found it vacant with no sitting between.
    if (!SeatWord{seen}.vacant()) return false;
    if (seats_[id.index].vacant_word.exchange(seen | kEnlisted, kRelaxed) != (seen | kEnlisted)) return false;
  } else if (children(seen) != 0) {
    return false;
  }
  return swap_if(word, seen, seen & ~kEnlisted);
}

void Tree::for_each_behind(Ticket ticket, const std::function<void(const Sitting&)>& visit) const {
  visit_behind(root(), ticket, visit);
}

void Tree::visit_behind(NodeId id, Ticket ticket, const std::function<void(const Sitting&)>& visit) const {
  if (id.height == 0) {
    Seat& seat = seats_[id.index];
    const Sitting sitting{seat, SeatWord{seat.word.load(kAcquire)}, seat.passed.load()};
    if (!sitting.word.vacant() && sitting.passed < ticket) visit(sitting);
  } else if (node(id).passed.load() < ticket) {
    for_each_bit(children(node(id).members.load(kAcquire)),
                 [&](unsigned place) { visit_behind(child_of(id, place), ticket, visit); });
  }
}

NodeInfo Tree::describe(NodeId id, std::vector<NodeInfo>& nodes) const {
  if (id.height == 0) {
    const Seat& seat = seats_[id.index];
    const bool vacant = SeatWord{seat.word.load(kAcquire)}.vacant();
    return {.occupied_seats = vacant ? 0U : 1U, .passed = vacant ? started() : seat.passed.load()};
  }
  const std::size_t position = nodes.size();
  NodeInfo info = nodes.emplace_back(NodeInfo{.height = id.height, .index = id.index, .passed = started()});
  for_each_bit(children(node(id).members.load(kAcquire)), [&](unsigned place) {
    const NodeInfo child = describe(child_of(id, place), nodes);
    ++info.children;
    info.occupied_seats += child.occupied_seats;
    info.passed = std::min(info.passed, child.passed);
  });
  return nodes[position] = info;
}

}  // namespace gracetree::host
