// Choosing the shape of trees in private memory, and then writing them into a forest's block.
#pragma once

#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include "classifier/forest/scratch.hpp"
#include "classifier/forest/tree.hpp"

namespace gracetree::classifier {

template <std::size_t kWords>
struct TreePlan {
  // With a mask, a node whose children are listed from `first` on. With none, a tip with `count` entries.
  struct Vertex {
    bool is_node() const { return std::reduce(node.mask.begin(), node.mask.end(), 0ULL, std::bit_or{}) != 0; }

    Node<kWords> node{};
    std::uint32_t first = 0, count = 0;
  };

  // Writes the tree at offset `used` of the block, and advances that. With no block it only advances.
  Edge lay_out(std::span<const Entry<kWords>> entries, std::byte* block, std::uint64_t& used,
               unsigned threads = 1) const;
  // Divides a large root's children into boughs, which share no leaf and so can be written at once.
  void find_boughs(unsigned threads);

  std::uint32_t root = 0;
  Scratch<Vertex> vertices{Vertex{}};  // the first is an empty tip
  Scratch<std::uint32_t> lists;        // of vertices and of entries
  std::vector<std::uint64_t> bough_bytes;
};

// Is called often during long work, which it ends by returning false.
using KeepGoing = std::function<bool()>;

// `entries` are in order of score. Equal lists give equal plans, on any number of threads. If the work was
// ended, the plans lack entries. With more than one thread, several may call `keep_going` at once.
template <std::size_t kWords>
std::vector<TreePlan<kWords>> plan_trees(std::span<const Entry<kWords>> entries, const KeepGoing& keep_going,
                                         unsigned threads);
// One tree for a cell that all the entries touch.
template <std::size_t kWords>
TreePlan<kWords> plan_subtree(std::span<const Entry<kWords>> entries, const Pattern<kWords>& cell);

}  // namespace gracetree::classifier
