// A lookup searches all that the index holds. Only if a change was under way does it look at lifetimes.
#include <algorithm>

#include "classifier/lookup/compiled.hpp"
#include "classifier/table/long_view.hpp"

namespace gracetree::classifier {
namespace {

// Calls `work(search)` with the quickest means of searching the view's index, which must exist.
template <typename AnyView, typename Work>
auto with_search(const AnyView& view, const sets::Moment& sets, Work work) {
  const Index& index = view.index();
  if (const Ref block = view.root().forest.load()) {
    const auto& forest = *reinterpret_cast<const Forest*>(index.heap + block.offset());
    if (forest.is_current() && forest.serves(index)) return work(ForestSearch(index, forest, sets));
  }
  return work(HashSearch(index, {}, {}, sets));
}

// Gives a view that has just been made its sets, if it needs any. False if it must be made again.
template <typename AnyView>
bool take_sets(const TableHeader& header, const AnyView& view, sets::Moment& sets) {
  if (header.sets.load() == 0 || !view.index()) [[likely]]
    return true;
  const auto found = sets_for_view(header, view.index().heap, view.phase().epoch(), &view.root());
  sets = found.value_or(sets);
  return found.has_value();
}

template <typename AnyView, typename AnyPacket>
const Rule* find_visible(AnyView& view, const sets::Moment& sets, const AnyPacket& packet) {
  return with_search(view, sets, [&](const auto& search) {
    return search.find(packet, [&](const StoredRule& version) { return view.sees(version); });
  });
}

// Turns the winners among all the index's versions into those among the view's. False if the view is lost.
template <typename AnyPacket>
[[gnu::noinline]] bool correct(View& view, sets::Moment sets, std::span<const AnyPacket> packets,
                               const Rule** answers) {
  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (answers[i] != nullptr && !view.sees(version_of(*answers[i])))
      answers[i] = find_visible(view, sets, packets[i]);
  }
  return view.complete([&](const StoredRule& version) {
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (beats(version, packets[i], answers[i], sets)) answers[i] = &version.rule;
    }
  });
}

template <typename AnyPacket>
bool answer_quickly(const TableHeader& header, std::byte* heap, std::span<const AnyPacket> packets,
                    std::span<const Rule*> answers) {
  View view(header, heap);
  sets::Moment sets;
  if (!take_sets(header, view, sets)) return false;
  if (view.index()) [[likely]] {
    with_search(view, sets, [&](const auto& search) { search.find_all(packets, answers.data()); });
  } else {
    std::ranges::fill(answers, nullptr);
  }
  return (view.undisturbed() || correct(view, sets, packets, answers.data())) && confirm(view, answers);
}

// A packet at a time, so that the unlink log can be followed between them.
template <typename AnyPacket>
bool answer_slowly(const TableHeader& header, LongView view, std::span<const AnyPacket> packets,
                   std::span<const Rule*> answers) {
  sets::Moment sets;
  if (!take_sets(header, view, sets)) return false;
  std::ranges::fill(answers, nullptr);
  if (!view.index()) return view.holds();
  const auto offer = [&](const StoredRule& version) {
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (beats(version, packets[i], answers[i], sets) && view.was_born(version.lifetime()))
        answers[i] = &version.rule;
    }
  };
  for (std::size_t i = 0; i < packets.size() && !view.lost(); ++i) {
    const Rule* const found = find_visible(view, sets, packets[i]);
    if (found != nullptr && beats(version_of(*found), packets[i], answers[i], sets)) answers[i] = found;
    if (view.is_behind()) view.follow(offer);
  }
  view.follow(offer);
  return view.holds() && confirm(view, answers);
}

// After the first try has failed.
template <typename AnyPacket>
[[gnu::noinline]] void answer_again(TableHeader& header, std::byte* heap, std::span<const AnyPacket> packets,
                                    std::span<const Rule*> answers) {
  const UnlinkLog* const unlink_log = header.unlink_log_in(heap);
  for (unsigned tries = 0;; ++tries) {
    ask_for_staging(header, tries);
    if (unlink_log != nullptr ? answer_slowly(header, {header, heap, *unlink_log}, packets, answers)
                              : answer_quickly(header, heap, packets, answers))
      return;
  }
}

template <typename AnyPacket>
void answer_bursts(TableHeader& header, TableId id, std::byte* heap, std::span<const AnyPacket> packets,
                   std::span<const Rule*> answers) {
  for (std::size_t first = 0; first < packets.size(); first += kBatch) {
    const auto burst = packets.subspan(first, std::min(kBatch, packets.size() - first));
    const auto found = answers.subspan(first, burst.size());
    if (!answer_quickly(header, heap, burst, found)) [[unlikely]]
      answer_again(header, heap, burst, found);
    if (header.occupant.load() != id) [[unlikely]]
      std::ranges::fill(found, nullptr);
  }
}

}  // namespace

void Table::lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept {
  answer_bursts(*header_, id_, domain_.base(), packets, answers);
}

void Table::lookup_wide(std::span<const WidePacket> packets, std::span<const Rule*> answers) const noexcept {
  answer_bursts(*header_, id_, domain_.base(), packets, answers);
}

const Rule* Table::lookup_wide(const WidePacket& packet) const noexcept {
  const Rule* found = nullptr;
  lookup_wide({&packet, 1}, {&found, 1});
  return found;
}

const Rule* Table::lookup(const Packet& packet) const noexcept {
  const Rule* answer = nullptr;
  lookup({&packet, 1}, {&answer, 1});
  return answer;
}

}  // namespace gracetree::classifier
