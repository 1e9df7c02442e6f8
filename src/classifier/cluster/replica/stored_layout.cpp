#include "classifier/cluster/replica/stored_layout.hpp"

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kRoot = "classifier.layout";
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kPageBytes = TableDirectory::kSmallSlotBytes;
constexpr std::size_t kMostPages = 800;

// An entry is its kind, a table, a name and a value. It replaces the earlier ones with that kind and table,
// or with that host's name. An empty value stands for none.
enum class Kind : std::uint8_t { kPadding, kAllLabels, kLabels, kRollout, kPlacement, kDecision };

template <typename Encode>
std::string entry(Kind kind, TableId table, std::string_view name, Encode encode) {
  std::string value, bytes;
  Encoder inner(value), out(bytes);
  encode(inner);
  out.byte(static_cast<unsigned>(kind));
  out.number(table);
  out.text(name);
  out.text(value);
  return bytes;
}

template <typename Value>
std::string entry_of(Kind kind, TableId table, std::string_view name, const Value* value) {
  return entry(kind, table, name, [&](Encoder& out) {
    if (value != nullptr) value->encode(out);
  });
}

std::string entry_of(const LayoutDecision& decision) {
  return entry(Kind::kDecision, kMainTable, {}, [&](Encoder& out) {
    out.number(static_cast<std::uint64_t>(decision.position));
    for (const auto& [table, revision, winner] : decision.steps) {
      out.number(table);
      out.number(revision);
      out.byte(winner ? 1 + static_cast<unsigned>(*winner) : 0);
    }
  });
}

LayoutDecision decode_decision(Decoder in) {
  LayoutDecision decision{cluster::Position{in.number<std::uint64_t>()}};
  while (!in.done()) {
    RolloutStep step{in.number(), in.number<std::uint64_t>(), std::nullopt};
    if (const unsigned winner = in.byte(); winner != 0) step.winner = static_cast<Side>(winner - 1);
    decision.steps.push_back(step);
  }
  return decision;
}

std::string entries_of(const Layout& layout) {
  std::string bytes =
      entry(Kind::kAllLabels, kMainTable, {}, [&](Encoder& out) { encode_labels(out, layout.labels); });
  for (const auto& [id, rollout] : layout.rollouts) bytes += entry_of(Kind::kRollout, id, {}, &rollout);
  for (const auto& [id, placement] : layout.placements)
    bytes += entry_of(Kind::kPlacement, id, placement.name, &placement);
  return bytes;
}

template <typename Value>
void put(std::map<TableId, Value>& all, TableId table, std::optional<Value> value) {
  all.erase(table);
  if (value) all.emplace(table, *std::move(value));
}

template <typename Value>
std::map<TableId, Value> decode_each(const std::map<TableId, std::string_view>& values) {
  std::map<TableId, Value> all;
  for (const auto& [table, bytes] : values) {
    if (Decoder in(bytes); !in.done()) all.emplace_hint(all.end(), table, Value::decode(in));
  }
  return all;
}

void put_labels(HostLabels& all, const std::string& host, HostLabels of_host) {
  all.erase(host);
  all.merge(of_host);
}

// It has the labels, and the rollouts and placements of the tables that are wanted.
template <typename IsWanted>
Layout replay(std::string_view entries, IsWanted is_wanted, LayoutDecision* decision = nullptr) {
  Layout layout;
  std::map<TableId, std::string_view> rollouts, placements;
  for (Decoder in(entries); !in.done();) {
    const auto kind = static_cast<Kind>(in.byte());
    if (kind == Kind::kPadding) continue;
    const TableId table = in.number();
    const std::string_view name = in.text();
    const std::string_view bytes = in.text();
    Decoder value(bytes);
    if (kind == Kind::kAllLabels) {
      layout.labels = decode_labels(value);
    } else if (kind == Kind::kLabels) {
      put_labels(layout.labels, std::string(name), decode_labels(value));
    } else if (kind == Kind::kDecision) {
      if (decision != nullptr) *decision = decode_decision(value);
    } else if (is_wanted(table, name)) {
      (kind == Kind::kRollout ? rollouts : placements)[table] = bytes;
    }
  }
  layout.rollouts = decode_each<Rollout>(rollouts);
  layout.placements = decode_each<Placement>(placements);
  return layout;
}

bool any_table(TableId /*table*/, std::string_view /*name*/) { return true; }

}  // namespace

struct StoredLayout::Block {
  struct Copy {
    host::Word& word_at(const Domain& domain, std::size_t at) const {
      return domain.get<host::Word>(pages[at / kPageBytes].load())[at % kPageBytes / kWordBytes];
    }

    // Release: pairs with the loads in read(). A reader that sees a later word also sees the later turn.
    void write(const Domain& domain, std::size_t from, std::string_view text) {
      const std::size_t end = from + (text.size() + kWordBytes - 1) / kWordBytes * kWordBytes;
      protocol::ensure(end <= kMostPages * kPageBytes, "a layout that the log accepts fits in its pages");
      for (std::size_t page = from / kPageBytes; page * kPageBytes < end; ++page)
        give_zeroed_block(domain, pages[page], kPageBytes);
      for (std::size_t at = 0; at < text.size(); at += kWordBytes) {
        std::uint64_t word = 0;
        text.copy(reinterpret_cast<char*>(&word), kWordBytes, at);
        word_at(domain, from + at).store(word, std::memory_order_release);
      }
      bytes.store(end, std::memory_order_release);
    }

    host::Word bytes;  // 0 for no layout
    std::array<Slot, kMostPages> pages;
  };

  std::string read(const Domain& domain) const {
    for (std::string text;;) {
      const std::uint64_t seen = turns.load(std::memory_order_acquire);
      const Copy& copy = copies[seen % 2];
      text.resize(copy.bytes.load(std::memory_order_acquire));
      for (std::size_t page = 0; page < text.size(); page += kPageBytes) {
        const host::Word* words = &copy.word_at(domain, page);
        for (std::size_t at = page; at < std::min(page + kPageBytes, text.size()); at += kWordBytes) {
          const std::uint64_t word = (words++)->load(std::memory_order_acquire);
          std::memcpy(&text[at], &word, kWordBytes);
        }
      }
      if (turns.load(std::memory_order_acquire) == seen) return text;
    }
  }

  host::Word turns;
  StoredExchange exchange;
  std::array<Copy, 2> copies;
};

StoredLayout::Block* StoredLayout::find(const Domain& domain) {
  static_assert(sizeof(Block) <= kPageBytes);
  return domain.get<Block>(domain.root(kRoot).load());
}

std::string StoredLayout::read_entries(const Domain& domain) {
  const Block* const block = find(domain);
  return block != nullptr ? block->read(domain) : "";
}

Layout StoredLayout::read(const Domain& domain) { return replay(read_entries(domain), any_table); }

Layout StoredLayout::read(const Domain& domain, TableId table) {
  return replay(read_entries(domain), [&](TableId each, std::string_view /*name*/) { return each == table; });
}

Layout StoredLayout::read_placed(const Domain& domain, std::string_view name) {
  if (!may_have_placements(domain)) return {};
  return replay(read_entries(domain), [&](TableId /*table*/, std::string_view each) { return each == name; });
}

void StoredLayout::load() {
  if (is_loaded_) return;
  if (const std::string entries = read_entries(domain_); !entries.empty())
    layout_ = replay(entries, any_table, &decision_);
  index_placements();
  is_loaded_ = true;
}

void StoredLayout::index_placements() {
  placed_ids_.clear();
  allotted_ = {};
  if (!layout_) return;
  for (const auto& [id, placement] : layout_->placements) count(id, placement, 1);
}

// All modulo 2^64.
void StoredLayout::count(TableId id, const Placement& placement, int times) {
  if (times > 0) {
    placed_ids_[placement.name] = id;
  } else {
    placed_ids_.erase(placement.name);
  }
  allotted_.bytes += times * placement.allotted.bytes;
  allotted_.counters += times * std::uint64_t{placement.allotted.counters};
  allotted_.tables += times * std::uint64_t{placement.allotted.second_side ? 2U : 1U};
}

const std::optional<Layout>& StoredLayout::get() {
  load();
  return layout_;
}

const LayoutDecision& StoredLayout::last_decision() {
  load();
  return decision_;
}

TableId StoredLayout::id_of_placed(std::string_view name) {
  load();
  const auto found = placed_ids_.find(name);
  return found != placed_ids_.end() ? found->second : kMainTable;
}

const StoredLayout::Allotted& StoredLayout::allotted() {
  load();
  return allotted_;
}

void StoredLayout::write_anew(std::string_view entries) {
  if (entries.empty() && find(domain_) == nullptr) return;
  give_zeroed_block(domain_, domain_.root(kRoot), kPageBytes);
  Block& block = *find(domain_);
  block.copies[(block.turns + 1) % 2].write(domain_, 0, entries);
  ++block.turns;
  bytes_when_new_ = entries.size();
}

void StoredLayout::set(std::optional<Layout> layout, LayoutDecision decision) {
  write_anew(layout ? entries_of(*layout) + entry_of(decision) : "");
  layout_ = std::move(layout);
  decision_ = std::move(decision);
  index_placements();
  is_loaded_ = true;
}

Layout& StoredLayout::append(std::string entries, LayoutDecision decision) {
  constexpr std::size_t kLeastSlack = 4 * kPageBytes;
  load();
  if (decision != decision_ || !layout_) entries += entry_of(decision);
  Block* const block = find(domain_);
  const std::size_t most = std::min(bytes_when_new_ * 3 / 2 + kLeastSlack, (kMostPages - 1) * kPageBytes);
  if (Block::Copy* const copy = layout_ ? &block->copies[block->turns % 2] : nullptr;
      copy != nullptr && copy->bytes + entries.size() <= most) {
    copy->write(domain_, copy->bytes, entries);
  } else {
    write_anew((layout_ ? entries_of(*layout_) + entry_of(decision_) : "") + entries);
  }
  decision_ = std::move(decision);
  return layout_ ? *layout_ : layout_.emplace();
}

void StoredLayout::set_labels(const std::string& host, const Labels& labels, LayoutDecision decision) {
  HostLabels own;
  if (!labels.empty()) own[host] = labels;
  std::string bytes = entry(Kind::kLabels, kMainTable, host, [&](Encoder& out) { encode_labels(out, own); });
  put_labels(append(std::move(bytes), std::move(decision)).labels, host, own);
}

void StoredLayout::set_rollout(TableId table, std::optional<Rollout> rollout, LayoutDecision decision) {
  Layout& layout =
      append(entry_of(Kind::kRollout, table, {}, rollout ? &*rollout : nullptr), std::move(decision));
  put(layout.rollouts, table, std::move(rollout));
}

void StoredLayout::set_placement(TableId table, std::optional<Placement> placement, LayoutDecision decision) {
  const std::string name = placement ? placement->name : get().value().placements.at(table).name;
  Layout& layout =
      append(entry_of(Kind::kPlacement, table, name, placement ? &*placement : nullptr), std::move(decision));
  if (const auto old = layout.placements.find(table); old != layout.placements.end())
    count(table, old->second, -1);
  if (placement) count(table, *placement, 1);
  put(layout.placements, table, std::move(placement));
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

HostLabels host_labels(const Domain& domain) { return StoredLayout::read(domain, kMainTable).labels; }

}  // namespace gracetree::classifier
