#include "classifier/sets/arena.hpp"

#include <fmt/format.h>

#include "classifier/index/rebuild.hpp"
#include "classifier/sets/moment.hpp"
#include "classifier/table/directory.hpp"
#include "classifier/table/heap_full.hpp"

namespace gracetree::classifier::sets {
namespace {

constexpr std::uint32_t kLinesInChunk = kExtentUnitBytes / kLineBytes;

std::size_t index_of(BlockSize size) { return static_cast<std::size_t>(size); }
std::uint32_t lines_of(BlockSize size) { return kBlockBytes[index_of(size)] / kLineBytes; }
std::uint32_t blocks_in_chunk(BlockSize size) { return (kLinesInChunk - 1) / lines_of(size); }
Edge edge_to(std::size_t chunk, std::uint32_t line) {
  return {static_cast<std::uint32_t>(chunk) << Edge::kChunkShift | line << Edge::kLineShift};
}

// From the last to the first.
template <typename Visit>
void for_each_line(BlockSize size, Visit visit) {
  for (std::uint32_t block = blocks_in_chunk(size); block-- > 0;)
    visit(static_cast<std::uint16_t>(1 + block * lines_of(size)));
}

SetStore& make_store(const Domain& domain) {
  give_zeroed_block(domain, domain.root(SetStore::kName), sizeof(SetStore));
  return *SetStore::find(domain);
}

}  // namespace

void for_each_in_trie(const SetStore& store, Edge edge, const std::function<void(Edge)>& visit) {
  if (!edge) return;
  visit(edge);
  if (!edge.is_node()) return;
  for (Edge last; const Edge child : store.at<Node>(edge).edges) {
    if (std::exchange(last, child.target()) != child.target()) for_each_in_trie(store, last, visit);
  }
}

Arena::Arena(const Domain& domain) : domain_(domain), store_(make_store(domain)) {
  for (std::uint32_t number = 0; number < SetStore::kMostChunks; ++number) {
    if (store_.chunks[number].load()) adopt(number);
  }
  std::vector<bool> is_live(chunks_.size() * kLinesInChunk);
  const auto mark = [&](Edge block) {
    is_live[block.bits >> Edge::kLineShift] = true;
    ++chunks_[block.chunk()].live;
  };
  if (const Edge root = store_.root) {
    mark(root);
    for (Edge edge : store_.at<Root>(root).buckets) {
      for (; edge; edge = store_.at<StoredSet>(edge).next) {
        mark(edge);
        for (const Edge trie : store_.at<StoredSet>(edge).tries) for_each_in_trie(store_, trie, mark);
      }
    }
  }
  for (std::size_t number = 0; number < chunks_.size(); ++number) {
    if (!chunks_[number].exists) continue;
    for_each_line(chunks_[number].size, [&](std::uint16_t line) {
      if (!is_live[number * kLinesInChunk + line]) unlinked_.push_back(edge_to(number, line));
    });
  }
  dropped_since_packing_ = unlinked_.size();
  collect();
}

Arena::Chunk& Arena::adopt(std::uint32_t number) {
  const ChunkHead* const head = domain_.get<ChunkHead>(store_.chunks[number].load());
  store_.distances[number] = reinterpret_cast<std::uintptr_t>(head) -
                             reinterpret_cast<std::uintptr_t>(&store_) - number * kExtentUnitBytes;
  chunks_.resize(std::max<std::size_t>(chunks_.size(), number + 1));
  return chunks_[number] = {.exists = true, .size = head->size};
}

void Arena::add_chunk(BlockSize size) {
  const auto number =
      static_cast<std::uint32_t>(std::ranges::find(chunks_, false, &Chunk::exists) - chunks_.begin());
  if (number == SetStore::kMostChunks)
    throw HeapFull("the address sets have as much memory as they can name");
  Processor processor(domain_, "sets", Admission::exempt);
  Draft draft = processor.allocate_extent(kExtentUnitBytes);
  if (draft) draft.as<ChunkHead>()->size = size;
  const Status status = draft ? processor.replace(store_.chunks[number], std::move(draft)) : draft.status();
  if (status != Status::ok)
    throw_refusal(status, fmt::format("cannot take memory for an address set: {}", to_string(status)));
  Chunk& chunk = adopt(number);
  for_each_line(size, [&](std::uint16_t line) { chunk.free_lines.push_back(line); });
  first_with_room_[index_of(size)] = number;
}

// Taking the first lets the later chunks drain.
Arena::Chunk* Arena::chunk_with_room(BlockSize size) {
  for (std::uint32_t& number = first_with_room_[index_of(size)]; number < chunks_.size(); ++number) {
    Chunk& chunk = chunks_[number];
    if (chunk.size == size && !chunk.free_lines.empty() && !chunk.is_closed) return &chunk;
  }
  return nullptr;
}

Edge Arena::take(BlockSize size) {
  Chunk* chunk = chunk_with_room(size);
  if (chunk == nullptr) [[unlikely]] {
    collect();
    while ((chunk = chunk_with_room(size)) == nullptr) add_chunk(size);
  }
  made_.push_back(edge_to(static_cast<std::size_t>(chunk - chunks_.data()), chunk->free_lines.back()));
  chunk->free_lines.pop_back();
  growth_ += kBlockBytes[index_of(size)];
  return made_.back();
}

void Arena::drop(Edge block) {
  dropped_.push_back(block);
  growth_ -= kBlockBytes[index_of(chunks_[block.chunk()].size)];
}

void Arena::give_back(Edge block) {
  Chunk& chunk = chunks_[block.chunk()];
  chunk.free_lines.push_back(static_cast<std::uint16_t>(block.line()));
  std::uint32_t& first = first_with_room_[index_of(chunk.size)];
  first = std::min(first, block.chunk());
}

void Arena::publish(Edge root) {
  unlinked_.insert(unlinked_.end(), dropped_.begin(), dropped_.end());
  store_.root = root;
  for (const Edge block : made_) ++chunks_[block.chunk()].live;
  for (const Edge block : dropped_) --chunks_[block.chunk()].live;
  dropped_since_packing_ = is_packing_ ? 0 : dropped_since_packing_ + dropped_.size();
  end_change();
}

void Arena::abandon() {
  for (const Edge block : made_) give_back(block);
  end_change();
}

void Arena::end_change() {
  constexpr std::size_t kKeptBlocks = 1 << 16;
  for (std::vector<Edge>* blocks : {&made_, &dropped_}) {
    blocks->clear();
    if (blocks->capacity() > kKeptBlocks) blocks->shrink_to_fit();
  }
  growth_ = 0;
  if (!std::exchange(is_packing_, false)) return;
  for (Chunk& chunk : chunks_) chunk.is_closed = false;
  first_with_room_ = {};
}

void Arena::collect() {
  if (!unlinked_.empty() && !store_.keeps_earlier_roots)
    retired_.push_back({domain_.start_grace_period(), std::exchange(unlinked_, {})});
  for (; !retired_.empty() && domain_.poll(retired_.front().ticket); retired_.pop_front()) {
    for (const Edge block : retired_.front().blocks) give_back(block);
  }
}

// Small changes copy mostly nodes, and would need one chunk of those again at once.
void Arena::shrink() {
  collect();
  bool has_spare = false;
  std::optional<Processor> processor;
  for (std::size_t number = 0; number < chunks_.size(); ++number) {
    Chunk& chunk = chunks_[number];
    if (!chunk.exists || chunk.free_lines.size() != blocks_in_chunk(chunk.size)) continue;
    if (chunk.size == BlockSize::kLarge && !std::exchange(has_spare, true)) continue;
    if (!processor) processor.emplace(domain_, "sets", Admission::exempt);
    Slot& slot = store_.chunks[number];
    const Guard never_waits(*processor);
    if (processor->erase(slot, slot.load(), local_retirement(domain_)) != Status::ok) return;
    chunk = {};
  }
}

bool Arena::begin_packing() {
  std::array<std::size_t, kBlockBytes.size()> live{}, kept{};
  for (const Chunk& chunk : chunks_) {
    live[index_of(chunk.size)] += chunk.live;
    kept[index_of(chunk.size)] += chunk.live != 0 ? 1 : 0;
  }
  // Packing walks every block, so the changes must have done a part of that work.
  if (dropped_since_packing_ < (live[0] + live[1] + live[2]) / 4) return false;
  for (const BlockSize size : {BlockSize::kSmall, BlockSize::kMedium, BlockSize::kLarge}) {
    const std::size_t needed = live[index_of(size)] / blocks_in_chunk(size) + 1;
    // The copies of the latest changes lie in chunks that the next ones empty.
    if (kept[index_of(size)] <= needed + needed / 2 + (size == BlockSize::kLarge ? 2 : 0)) continue;
    std::vector<Chunk*> by_use;
    for (Chunk& chunk : chunks_) {
      if (chunk.exists && chunk.size == size) by_use.push_back(&chunk);
    }
    std::ranges::sort(by_use, std::greater{}, &Chunk::live);
    // The others must have the room, or the blocks would move into new chunks.
    std::size_t room = 0, moving = live[index_of(size)];
    for (Chunk* chunk : by_use) {
      chunk->is_closed = room >= moving && chunk->live != 0;
      is_packing_ = is_packing_ || chunk->is_closed;
      if (room >= moving) continue;
      room += chunk->free_lines.size();
      moving -= chunk->live;
    }
  }
  return is_packing_;
}

}  // namespace gracetree::classifier::sets
