// Hands out the blocks of the sets, and takes them back after a grace period.
//
// All that it knows lies in private memory. A block is in use exactly if the root leads to it, so a new agent
// finds that out by a walk, and takes every other block for one that has just been dropped. No free is lost
// or made twice, wherever an agent is killed. Lookups give rules and never blocks of a set, so no reader on
// another host can hold one, and this host's grace period is enough.
#pragma once

#include <deque>
#include <functional>

#include "classifier/sets/layout.hpp"

namespace gracetree::classifier::sets {

// Calls `visit` once for each block that the edge leads to, itself among them.
void for_each_in_trie(const SetStore& store, Edge edge, const std::function<void(Edge)>& visit);

// For the applier's thread, outside read sections.
class Arena {
 public:
  // Makes the store if the domain has none. This and make() throw HeapFull, or Error if memory is short.
  explicit Arena(const Domain& domain);

  SetStore& store() const { return store_; }

  // A change makes and drops blocks, and then ends with one of the two calls that follow.
  template <typename Block>
  Edge make(const Block& contents) {
    const Edge edge = take(kSizeOf<Block>);
    store_.at<Block>(edge) = contents;
    return {edge.bits | (std::is_same_v<Block, Node> ? Edge::kNode : 0)};
  }
  // The block stays readable until the change has ended.
  void drop(Edge block);
  // The bytes made less those dropped, in the change so far.
  std::int64_t growth() const { return growth_; }
  void publish(Edge root);
  void abandon();

  // Starts a grace period for what has been dropped, and takes back what has had one.
  void collect();
  // The same, and then gives empty chunks back to the heap.
  void shrink();

  // Whether the live blocks keep many more chunks than they would fill. If so, the emptiest take no new block
  // until the next change ends, and that change should move theirs.
  bool begin_packing();
  bool must_move(Edge block) const { return chunks_[block.chunk()].is_closed; }

 private:
  struct Chunk {
    bool exists = false;
    bool is_closed = false;
    BlockSize size{};
    std::uint32_t live = 0;
    std::vector<std::uint16_t> free_lines = {};
  };
  struct Retired {
    Ticket ticket;
    std::vector<Edge> blocks;
  };

  Edge take(BlockSize size);
  Chunk* chunk_with_room(BlockSize size);
  void add_chunk(BlockSize size);
  Chunk& adopt(std::uint32_t number);
  void give_back(Edge block);
  void end_change();

  const Domain domain_;
  SetStore& store_;
  std::vector<Chunk> chunks_;
  std::array<std::uint32_t, kBlockBytes.size()> first_with_room_{};  // no earlier chunk has any of that size
  std::vector<Edge> unlinked_;                                       // and without a ticket yet
  std::deque<Retired> retired_;
  std::size_t dropped_since_packing_ = 0;

  // Of the change in hand.
  std::vector<Edge> made_, dropped_;
  std::int64_t growth_ = 0;
  bool is_packing_ = false;
};

}  // namespace gracetree::classifier::sets
