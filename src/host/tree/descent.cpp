#include "host/tree/descent.hpp"

namespace gracetree::host {
namespace {

class Walk {
 public:
  Walk(const Tree& tree, Descent& descent)
      : tree_(tree), descent_(descent), first_(std::exchange(descent.from, 0)) {}

  // `each` is the number of places under one child of the node. False once the budget is spent.
  bool visit(std::size_t level, std::uint32_t index, std::uint32_t each) {
    Node& node = tree_.levels()[level][index];
    touch(&node, Access::read);
    bool more = true;
    bool any = false;
    for (std::uint32_t i = 0; i < tree_.fanout() && more; ++i) {
      const std::uint32_t child = index * tree_.fanout() + i;
      const ChildWord word{node.children[i].load()};
      if (!wanted(word) || (child + 1) * each <= first_) continue;
      any = true;
      if (descent_.budget == 0) {
        descent_.from = std::max(child * each, first_);
        more = false;
      } else if (level == 0) {
        sample(ActorId{child}, word);
      } else {
        more = visit(level - 1, child, each / tree_.fanout());
      }
    }
    if (!any && descent_.budget > 0) --descent_.budget;
    step("descent.visited");
    if (!descent_.only_sampled) descent_.changed |= tree_.refresh(node, descent_.ticket);
    return more;
  }

 private:
  bool wanted(ChildWord word) const {
    return word.behind(Mark{descent_.ticket}) && (!descent_.only_sampled || word.has(ChildWord::kSampled));
  }

  void sample(ActorId id, ChildWord word) {
    PlaceRecord& record = tree_.record_of(id);
    touch(&record, Access::sample);
    --descent_.budget;
    // Sequentially consistent, and so an acquire: pairs with the store that ended the last guard.
    SectionState state = record.section.load();
    if (state == SectionState::kReady) record.section.compare_exchange_strong(state, SectionState::kOut);
    if (!may_be_reading(state)) {
      step("descent.evicting");
      tree_.evict(id, word);
      descent_.changed = true;
      ++descent_.evicted;
    } else if (descent_.on_late) {
      descent_.on_late({id, word, record});
    }
  }

  const Tree& tree_;
  Descent& descent_;
  std::uint32_t first_;
};

}  // namespace

void Descent::run(const Tree& tree) noexcept {
  const std::size_t top = tree.levels().size() - 1;
  std::uint32_t each = 1;
  for (std::size_t level = 0; level < top; ++level) each *= tree.fanout();
  Walk(tree, *this).visit(top, 0, each);
}

void sample_neighbours(const Tree& tree, Word& own, Ticket ticket) noexcept {
  constexpr unsigned kNeighbours = 16;
  const std::size_t level = std::min<std::size_t>(tree.levels().size() - 1, 1);
  const std::uint32_t each = level == 0 ? 1 : tree.fanout();
  const std::uint32_t place = index_of(tree.place_of(own));
  Descent descent{.ticket = ticket, .budget = kNeighbours, .from = place, .only_sampled = true};
  // From its own place on, so that processors under one node begin apart, and then from the node's first.
  for (int pass = 0; pass < 2 && descent.budget != 0; ++pass)
    Walk(tree, descent).visit(level, place / each / tree.fanout(), each);
}

}  // namespace gracetree::host
