#include "host/heap/tidying.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

// With fewer blocks than fill so many spans, the unused end of a structure's last span is worth saving.
constexpr std::uint64_t kFewSpans = 32;

template <class Visit>
void for_each_in_use(const Heap& heap, std::uint32_t span, unsigned size_class, Visit visit) {
  for (std::uint32_t index = 0; index < kClasses[size_class].blocks; ++index) {
    if (const BlockState state = heap.state({span, index}); state.use() != Use::free) visit(state);
  }
}

}  // namespace

std::uint64_t Tidying::occupied_bytes(const Heap& heap) {
  std::uint64_t spans = 0;
  for (const std::uint32_t span : heap.spans()) {
    std::uint32_t in_use = 0;
    spans += heap.empty(span, heap.format(span), in_use) ? 0 : 1;
  }
  return spans * kSpanBytes + heap.frontier().region_units * Frontier::kUnitBytes -
         std::uint64_t{heap.annexed().size()} * kSpanBytes;
}

bool Tidying::is_closed(Ref block) const {
  const std::optional<BlockId> id = heap_.locate(block);
  return id && heap_.format(id->span()).closed();
}

Tidying::Tidying(Tracker& tracker, std::span<const Structure> structures, Aim aim)
    : tracker_(tracker), heap_(tracker.heap) {
  std::set<Pool> pools{Pool::shared};
  for (const Structure structure : structures) pools.insert(Structures::pool_of(structure));

  std::map<Group, std::vector<Candidate>> groups;
  std::uint64_t needed = 0;  // spans, if all were full
  for (const std::uint32_t span : heap_.spans()) {
    const Format format = heap_.format(span);
    std::uint32_t in_use = 0;
    if (heap_.empty(span, format, in_use)) {
      if (format.cut_up()) heap_.disown(span);  // Such spans are taken lowest first.
    } else if (!format.cut_up() || !pools.contains(format.pool())) {
      ++needed;
    } else {
      Candidate& found = groups[{format.pool(), format.size_class()}].emplace_back(Candidate{span, 0});
      for_each_in_use(heap_, span, format.size_class(), [&](BlockState) { ++found.blocks; });
    }
  }
  for (const auto& [group, spans] : groups) {
    std::uint64_t blocks = 0;
    for (const Candidate& each : spans) blocks += each.blocks;
    needed += divide_up(blocks, kClasses[group.second].blocks);
  }
  if (aim == Aim::kRun) line_ = static_cast<std::uint32_t>(needed);
  // Pool::shared comes last.
  for (auto& [group, spans] : groups)
    choose(group, spans, group.first == Pool::shared ? leaving_[group.second] : 0);
}

void Tidying::choose(Group group, std::vector<Candidate>& spans, std::uint64_t arriving) {
  const std::uint32_t in_span = kClasses[group.second].blocks;
  std::uint64_t blocks = arriving;
  for (const Candidate& each : spans) blocks += each.blocks;
  const bool has_shrunk =
      group.first != Pool::shared && blocks < kFewSpans * in_span && tracker_.structures.allows_sharing();
  const std::uint64_t kept = has_shrunk ? blocks / in_span : divide_up(blocks, in_span);
  std::ranges::stable_sort(spans, std::greater(), [this](const Candidate& each) {
    return each.span < line_ || each.span >= heap_.frontier().spans ? each.blocks : 0;
  });
  for (std::size_t rank = 0; rank < spans.size(); ++rank) {
    const auto [span, in_use] = spans[rank];
    const bool closes = rank >= kept || (span >= line_ && span < heap_.frontier().spans);
    set_closed(span, group, closes);
    if (!closes || !has_shrunk) continue;
    leaving_[group.second] += in_use;
    shrunk_.insert(group);
  }
}

void Tidying::set_closed(std::uint32_t span, Group group, bool closes) {
  const auto [pool, size_class] = group;
  const SpanWord word = heap_.span_word(span);
  if (!word.format().in(pool) || word.format().size_class() != size_class) return;
  if (word.format().closed() != closes && heap_.set_closed(span, word, closes)) heap_.hint_span(span);
  if (!closes) return;
  if (pool != Pool::shared) return static_cast<void>(owners_.insert(pool));
  for_each_in_use(heap_, span, size_class,
                  [this](BlockState state) { owners_.insert(static_cast<Pool>(state.owner())); });
}

void Tidying::prepare(Structure structure) const {
  const Pool pool = Structures::pool_of(structure);
  for (auto group = shrunk_.lower_bound({pool, 0}); group != shrunk_.end() && group->first == pool; ++group)
    tracker_.structures.choose_spans(structure, group->second, Spans::shared);
}

}  // namespace gracetree::host
