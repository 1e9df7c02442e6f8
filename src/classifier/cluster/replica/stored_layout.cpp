#include "classifier/cluster/replica/stored_layout.hpp"

#include <fmt/format.h>

#include "classifier/table/heap_full.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kRoot = "classifier.layout";
constexpr std::size_t kCopyBytes = 1000 << 10;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

std::string encode(const Layout& layout, const LayoutDecision& decision) {
  std::string bytes;
  Encoder out(bytes);
  out.text(layout.encode());
  out.number(static_cast<std::uint64_t>(decision.position));
  for (const auto& [table, revision, winner] : decision.steps) {
    out.number(table);
    out.number(revision);
    out.byte(winner ? 1 + static_cast<unsigned>(*winner) : 0);
  }
  return bytes;
}

}  // namespace

struct StoredLayout::Block {
  struct Copy {
    host::Word bytes;  // 0 for no layout
    std::array<host::Word, kCopyBytes / kWordBytes> words;
  };

  // Acquire: pairs with the stores in write(). A reader that sees a later word also sees the later turn.
  std::string read() const {
    for (std::string text;;) {
      const std::uint64_t seen = turns.load(std::memory_order_acquire);
      const Copy& copy = copies[seen % 2];
      const std::size_t bytes = copy.bytes.load(std::memory_order_acquire);
      text.resize(bytes + kWordBytes);
      for (std::size_t at = 0; at < bytes; at += kWordBytes) {
        const std::uint64_t word = copy.words[at / kWordBytes].load(std::memory_order_acquire);
        std::memcpy(&text[at], &word, kWordBytes);
      }
      text.resize(bytes);
      if (turns.load(std::memory_order_acquire) == seen) return text;
    }
  }

  void write(std::string_view text) {
    protocol::ensure(text.size() <= kCopyBytes, "a layout that the log accepts fits in its block");
    Copy& copy = copies[(turns + 1) % 2];
    for (std::size_t at = 0; at < text.size(); at += kWordBytes) {
      std::uint64_t word = 0;
      text.copy(reinterpret_cast<char*>(&word), kWordBytes, at);
      copy.words[at / kWordBytes].store(word, std::memory_order_release);
    }
    copy.bytes.store(text.size(), std::memory_order_release);
    ++turns;
  }

  host::Word turns;
  StoredExchange exchange;
  std::array<Copy, 2> copies;
};

StoredLayout::Block* StoredLayout::find(const Domain& domain) {
  static_assert(sizeof(Block) <= kFootprint);
  return domain.get<Block>(domain.root(kRoot).load());
}

Layout StoredLayout::read(const Domain& domain) { return StoredLayout(domain).get().value_or(Layout{}); }

void StoredLayout::load() {
  if (is_loaded_) return;
  const Block* const block = find(domain_);
  if (const std::string bytes = block != nullptr ? block->read() : ""; !bytes.empty()) {
    Decoder in(bytes);
    layout_ = Layout::decode(in.text());
    decision_ = {cluster::Position{in.number<std::uint64_t>()}};
    while (!in.done()) {
      RolloutStep step{in.number(), in.number<std::uint64_t>(), std::nullopt};
      if (const unsigned winner = in.byte(); winner != 0) step.winner = static_cast<Side>(winner - 1);
      decision_.steps.push_back(step);
    }
  }
  is_loaded_ = true;
}

const std::optional<Layout>& StoredLayout::get() {
  load();
  return layout_;
}

const LayoutDecision& StoredLayout::last_decision() {
  load();
  return decision_;
}

void StoredLayout::set(std::optional<Layout> layout, LayoutDecision decision) {
  if (layout && find(domain_) == nullptr) {
    Processor processor(domain_, "tables", Admission::exempt);
    Draft draft = processor.allocate_extent(kFootprint);
    const Status status = draft ? processor.replace(domain_.root(kRoot), std::move(draft)) : draft.status();
    if (status != Status::ok)
      throw_refusal(status, fmt::format("cannot take memory for labels: {}", to_string(status)));
  }
  if (Block* const block = find(domain_)) block->write(layout ? encode(*layout, decision) : "");
  layout_ = std::move(layout);
  decision_ = std::move(decision);
  is_loaded_ = true;
}

StoredExchange* StoredLayout::exchange() const {
  Block* const block = find(domain_);
  return block != nullptr ? &block->exchange : nullptr;
}

bool may_have_placements(const Domain& domain) {
  const TableDirectory* const directory = TableDirectory::find(domain);
  return directory != nullptr && directory->may_have_placements;
}

HostProfile own_profile(const Domain& domain, const Layout& layout, const std::string& name) {
  const cluster::ResumeState* const agent = cluster::ResumeState::find(domain);
  return layout.profile_of(!name.empty() ? name : domain.owner().value_or(Owner{}).member,
                           agent != nullptr ? agent->site.data() : "");
}

HostLabels host_labels(const Domain& domain) { return StoredLayout::read(domain).labels; }

}  // namespace gracetree::classifier
