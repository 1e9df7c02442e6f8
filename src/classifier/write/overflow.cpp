// A staged change that touches more versions than the journal lists. Only a firm lock makes one.
//
// The journal then lists the latest touches, among them the only one that can be half made. The earlier ones
// wait in the writer's private memory, so a large change needs no heap but that of its rules. A successor
// finds them again by their lifetimes, in one pass over the index.
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {

void Editor::empty_journal() {
  for (const auto& entry : std::span(journal_.touches).first(header_.touches_in_journal()))
    overflow_.push_back(entry.load());
  journal_.overflowed = true;
  journal_.touched = 0;
}

// The journal lists nothing. False if no touch is left.
bool Editor::refill_journal() {
  overflow_ = take_overflow();
  const std::size_t count = std::min(overflow_.size(), header_.touches_in_journal());
  for (std::size_t i = count; i-- > 0; overflow_.pop_back()) journal_.touches[i].store(overflow_.back());
  journal_.touched = static_cast<std::uint32_t>(count);
  journal_.overflowed = !overflow_.empty();
  return count != 0;
}

// The touches that the journal does not list, and perhaps some that it does.
std::vector<Journal::Touch> Editor::take_overflow() {
  if (journal_.overflowed && overflow_.empty()) {
    for_each_indexed(index_, [this, epoch = journal_.epoch.load()](const IndexEntry& entry) {
      const Lifetime life = index_.stored(entry.held).lifetime();
      if (life.dead() || life.birth() == epoch) overflow_.push_back({entry.position, entry.held});
    });
  }
  return std::exchange(overflow_, {});
}

}  // namespace gracetree::classifier
