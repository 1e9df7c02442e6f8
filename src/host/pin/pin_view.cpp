#include "host/pin/pin_view.hpp"

#include "host/os/try_allocating.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint32_t kFewGroups = 32;  // which take about a microsecond to read
constexpr int kRestPerCopy = 10;

}  // namespace

Ticket PinView::catch_up(Ticket completed) noexcept {
  const bool few = pins_.extent().groups() <= kFewGroups;
  if (few && copy_.empty()) return completed;
  if (const Instant begin = now(); few || copy_.empty() || (copied_at_ < completed && begin >= next_copy_)) {
    renew();
    copied_at_ = completed;
    next_copy_ = begin + kRestPerCopy * (now() - begin);
  }
  return copy_.empty() ? completed : std::min(copied_at_, completed);
}

void PinView::renew() noexcept {
  const std::uint32_t groups = pins_.extent().groups();
  const auto make_room = [&] { copy_.assign(std::bit_ceil(std::size_t{2} * groups * kGroupPins), 0); };
  if (groups <= kFewGroups || !try_allocating(make_room)) return std::vector<std::uint64_t>().swap(copy_);
  pins_.for_each_block(groups, [&](BlockId block) { copy_[place_of(block)] = block.bits() + 1; });
}

Pins::Held PinView::held(std::span<const BlockVersion> blocks) const noexcept {
  if (copy_.empty()) return pins_.held(blocks);
  Pins::Held found;
  for (std::size_t i = 0; i < blocks.size(); ++i) found[i] = copy_[place_of(blocks[i].block)] != 0;
  return found;
}

std::size_t PinView::place_of(BlockId block) const noexcept {
  std::size_t place = Pins::hash(block, std::countr_zero(copy_.size()));
  while (copy_[place] != 0 && copy_[place] != block.bits() + 1) place = (place + 1) & (copy_.size() - 1);
  return place;
}

}  // namespace gracetree::host
