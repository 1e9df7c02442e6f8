// The heap takes no wishes about where a block lies. So, for each size, fillers first take every block that
// it has. Those below the line under which all the rules fit are then freed, and the rules above it are
// copied.
//
// The fillers form a list, each holding the Ref of the one before. A kill loses at most one, until the next
// switch.
#include "classifier/cluster/replica/lookup/packer.hpp"

#include <map>
#include <set>

#include "classifier/cluster/replica/overdraft.hpp"
#include "classifier/table/upgrade.hpp"
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {
namespace {

using Link = std::atomic<std::uint64_t>;

constexpr std::size_t kMovesInSection = 256;

// The spans of an earlier index count as the lowest, so that packing leaves the free spans in one run.
class Line {
 public:
  // Above every block.
  Line() = default;
  // Just above the lowest `count` of the blocks.
  Line(const Domain& domain, std::vector<Ref> blocks, std::size_t count) {
    if (const std::span<std::byte> index = earlier_index(domain); !index.empty())
      bottom_ = static_cast<std::uint64_t>(index.data() - domain.base());
    const auto last = blocks.begin() + static_cast<std::ptrdiff_t>(count - 1);
    std::ranges::nth_element(blocks, last, {}, [this](Ref block) { return height_of(block); });
    height_ = height_of(*last);
  }

  bool is_above(Ref block) const { return height_of(block) <= height_; }

 private:
  std::uint64_t height_of(Ref block) const { return block.offset() - bottom_; }  // It may wrap.

  std::uint64_t bottom_ = 0;
  std::uint64_t height_ = UINT64_MAX;
};

void free_fillers_below(const Domain& domain, SharedState& shared, Line line) {
  for (Link* link = &shared.last_filler(); *link != 0;) {
    const Ref filler = Ref::from_bits(*link);
    Link* const next = domain.get<Link>(filler);
    if (!line.is_above(filler)) {
      link = next;
      continue;
    }
    *link = next->load();
    (void)domain.free_now(filler);
  }
}

void add_filler(Processor& processor, SharedState& shared, Draft draft) {
  new (draft.data()) Link(shared.last_filler().load());
  shared.last_filler() = processor.keep(std::move(draft)).bits();
}

// Returns the line below which the rules and the fillers have a block for each rule.
Line fill_heap(const Domain& domain, Processor& processor, SharedState& shared, Structure structure,
               std::size_t bytes, std::span<const IndexEntry> rules) {
  std::vector<Ref> blocks;
  for (const IndexEntry& rule : rules) blocks.push_back(rule.held);
  while (Draft draft = processor.allocate(bytes, structure)) {
    blocks.push_back(draft.ref());
    add_filler(processor, shared, std::move(draft));
  }
  return {domain, std::move(blocks), rules.size()};
}

// Blocks above the line come free meanwhile, the moved rules' own among them, and become fillers too. It
// stops at the first failure, and a later packing does the rest.
void move_down(const Table& table, Processor& processor, SharedState& shared, Structure structure, Line line,
               std::span<const IndexEntry> rules) {
  for (std::size_t first = 0; first < rules.size(); first += kMovesInSection, processor.collect()) {
    const WriterLock lock(table, processor, Grip::kFirm, {}, 0);
    if (!lock) return;
    const Guard guard(processor);
    Editor editor(table, lock, processor);
    if (editor.settle({}) != Status::ok) return;
    for (const IndexEntry& rule : rules.subspan(first, std::min(kMovesInSection, rules.size() - first))) {
      const std::size_t bytes = table.domain().block_bytes(rule.held);
      Draft draft;
      while ((draft = processor.allocate(bytes, structure)) && !line.is_above(draft.ref()))
        add_filler(processor, shared, std::move(draft));
      if (!draft || editor.relocate(rule, draft, local_retirement(table.domain()).disposal) != Status::ok)
        return;
    }
  }
}

bool are_scattered(std::span<const IndexEntry> rules, std::size_t bytes) {
  std::set<std::uint64_t> spans;
  for (const IndexEntry& rule : rules) spans.insert(rule.held.offset() / kExtentUnitBytes);
  return (spans.size() - 1) * (kExtentUnitBytes / bytes) >= rules.size();
}

}  // namespace

void free_fillers(const Domain& domain, SharedState& shared) { free_fillers_below(domain, shared, {}); }

// No section is needed between moves: nobody else retires rules, indexes and tables.
void pack_rules(const Table& table, Processor& processor, SharedState& shared, Packing which) {
  const Domain& domain = table.domain();
  const Index index = table.index();
  if (!index) return;
  std::map<std::size_t, std::vector<IndexEntry>> by_size;
  for (std::uint32_t bucket = 0; bucket < index.bucket_count; ++bucket) {
    for (unsigned slot = 0; slot < Bucket::kSlots; ++slot) {
      if (const Ref held = index.buckets[bucket].slots[slot].load(); is_block(held))
        by_size[domain.block_bytes(held)].push_back({Index::position_of(bucket, slot), held});
    }
  }
  const Structure structure = TableAccess::header(table).root_in(domain.base())->structure;
  const std::uint64_t overdraft = close_overdraft(domain);  // or the fillers would take it all
  for (auto& [bytes, rules] : by_size) {
    if (which == Packing::kScattered && !are_scattered(rules, bytes)) continue;
    const Line line = fill_heap(domain, processor, shared, structure, bytes, rules);
    free_fillers_below(domain, shared, line);
    std::erase_if(rules, [line](const IndexEntry& rule) { return line.is_above(rule.held); });
    move_down(table, processor, shared, structure, line, rules);
    free_fillers(domain, shared);
  }
  allow_overdraft(domain, overdraft);
}

}  // namespace gracetree::classifier
