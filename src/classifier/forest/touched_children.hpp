// The children of a node whose cells an entry touches.
#pragma once

#include <algorithm>
#include <utility>

#include "classifier/forest/tree.hpp"

namespace gracetree::classifier {

// The bits that all the keys of an entry share.
template <std::size_t kWords>
struct Outline {
  explicit Outline(const Entry<kWords>& entry) : fixed(entry.fixed) {
    for (unsigned side = 0; side < entry.ports.size(); ++side) {
      const auto [low, high] = entry.ports[side];
      const std::uint64_t shared = 0xFFFF & 0xFFFF << std::bit_width<std::uint32_t>(low ^ high);
      fixed.mask.back() |= shared << 16 * side;
      fixed.value.back() |= (low & shared) << 16 * side;
      if (high - low + shared != 0xFFFF) of_ranges |= std::uint64_t{0xFFFF} << 16 * side;
    }
  }

  bool fixes(const Key<kWords>& mask) const {
    std::uint64_t free = 0;
    for (std::size_t word = 0; word < kWords; ++word) free |= mask[word] & ~fixed.mask[word];
    return free == 0;
  }

  // A bound on the number of a node's children that the entry touches.
  std::size_t fewest_children(Key<kWords> mask) const {
    mask.back() &= ~of_ranges;
    int free = 0;
    for (std::size_t word = 0; word < kWords; ++word)
      free += AnyMachineBits::count(mask[word] & ~fixed.mask[word]);
    return std::size_t{1} << free;
  }

  Pattern<kWords> fixed;
  std::uint64_t of_ranges = 0;  // in the transport word, each port whose range is no prefix
};

template <std::size_t kWords>
class TouchedChildren {
 public:
  // `cell` is the node's, and the entry touches it.
  TouchedChildren(const Entry<kWords>& entry, const Outline<kWords>& outline, const Node<kWords>& node,
                  const Pattern<kWords>& cell)
      : entry_(entry), cell_(cell) {
    const Pattern<kWords>& fixed = outline.fixed;
    const std::uint64_t of_ranges = outline.of_ranges;
    first_ = node.child_for(fixed.value);
    auto steps = ~static_cast<std::uint32_t>(node.child_for(fixed.mask));
    for (std::uint8_t word = kWords; word-- > 0;) {
      cell_.mask[word] |= node.mask[word] & fixed.mask[word];
      cell_.value[word] |= node.mask[word] & fixed.value[word];
      host::for_each_bit(node.mask[word] & ~fixed.mask[word], [&](std::uint8_t bit) {
        free_[free_count_++] = {steps & -steps, word, bit, word == kWords - 1 && (of_ranges >> bit & 1) != 0};
        steps &= steps - 1;
      });
    }
  }

  // Calls `visit(child, cell)` for each, in order, while that returns true.
  template <typename Visit>
  bool for_each(const Visit& visit) {
    return for_each_from(free_count_, first_, visit);
  }

 private:
  // A bit of the node's mask that the entry does not fix.
  struct FreeBit {
    std::uint32_t step;  // what it adds to a child's number
    std::uint8_t word, bit;
    bool is_of_range;  // of ports that is no prefix, so that one value of the bit may lie outside it
  };

  // Tries both values of the highest of `left` bits.
  template <typename Visit>
  bool for_each_from(unsigned left, std::size_t child, const Visit& visit) {
    if (left == 0) return visit(child, std::as_const(cell_));
    const FreeBit free = free_[left - 1];
    const auto try_side = [&](std::size_t number) {
      const bool touched =
          !free.is_of_range || entry_.has_port_within(free.bit / 16, cell_.mask.back(), cell_.value.back());
      return !touched || for_each_from(left - 1, number, visit);
    };
    const std::uint64_t flag = host::bit(free.bit);
    cell_.mask[free.word] ^= flag;
    bool goes_on = try_side(child);
    cell_.value[free.word] ^= flag;
    goes_on = goes_on && try_side(child + free.step);
    cell_.value[free.word] ^= flag;
    cell_.mask[free.word] ^= flag;
    return goes_on;
  }

  const Entry<kWords>& entry_;
  Pattern<kWords> cell_;
  std::size_t first_ = 0;
  unsigned free_count_ = 0;
  std::array<FreeBit, 32> free_;  // a node lies in a block of under 4 GiB
};

}  // namespace gracetree::classifier
