// The next compact table, which is built under the header's spare root.
#include <cstring>

#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "classifier/cluster/replica/compact/leaf_editor.hpp"
#include "classifier/cluster/replica/compact/line_matcher.hpp"
#include "classifier/cluster/replica/loaded_lines.hpp"
#include "classifier/in_order.hpp"
#include "classifier/table/heap_full.hpp"
#include "gracetree/structure.hpp"

namespace gracetree::classifier::compact {
namespace {

constexpr std::string_view kProcessorName = "load";
// One thread fills the leaves, and keeps no more than these busy decoding.
constexpr unsigned kMostDecoders = 3;

}  // namespace

class Store::Staged final : public StagedRules {
 public:
  explicit Staged(Store& store) : store_(store), domain_(store.domain_) {}
  ~Staged() override { Staged::abandon(); }
  Staged(const Staged&) = delete;
  Staged& operator=(const Staged&) = delete;

  bool build_load(ImageReader& image, const LoadContext& context) override {
    try {
      State building = State::kBuilding;
      if (build(image, context.stop) && state_.compare_exchange_strong(building, State::kBuilt)) return true;
    } catch (...) {
      drop_spare_root();
      throw;
    }
    drop_spare_root();
    return false;
  }

  void build_snapshot(ImageReader& image) override try { build_load(image, {}); } catch (const HeapFull&) {
    store_.snapshot_was_short_ = true;
    throw;
  }

  void abandon() override {
    const State was = state_.exchange(State::kOver);
    if (was == State::kBuilt || was == State::kFinished) drop_spare_root();
  }

  bool finish() override {
    store_.settle();
    if (state_ != State::kBuilt) return state_ == State::kFinished;
    if (matcher_) {
      matcher_->resolve(store_.first_leaf(), domain_);
      resolve_lines_with_no_partner();
    }
    state_ = State::kFinished;
    return true;
  }

  BlockSizes sizes() const override { return tally_.sizes(); }

  void publish(const Terms& terms) override {
    store_.thaw();
    seal(terms);
    ++store_.header_.switches;
    store_.directory_ = std::move(directory_);
    abandon();  // The spare root is now the old table's.
  }

  void publish_in(RuleStore& hidden, const Terms& terms) override {
    auto& other = dynamic_cast<Store&>(hidden);
    seal(terms);
    move_root(other.processor(), other.live_slot(), store_.header_.spare().load());
    other.directory_ = std::move(directory_);
    store_.pair_with(other);
    state_ = State::kOver;
  }

 private:
  enum class State : std::uint8_t { kBuilding, kBuilt, kFinished, kOver };

  void seal(const Terms& terms) {
    const Totals before = store_.totals();
    root_->stored_totals[0].store({terms.revision.value_or(before.revision + 1), lines_, tally_.bytes(),
                                   terms.mark.value_or(before.mark)});
    if (matcher_) std::ignore = domain_.free_now(matcher_memory_);
  }

  bool build(ImageReader& image, const std::stop_token& stop) {
    const Totals& totals = image.totals();
    drop_spare_root();
    std::ignore = domain_.barrier(std::chrono::seconds(10));  // Only a listing can hold an earlier table.
    Processor processor(domain_, kProcessorName, Admission::exempt);
    root_ = &store_.plant_root(store_.header_.spare(), processor);
    leaves_ = {domain_.get<Leaf>(root_->first_leaf.load())};
    Builder builder(processor, root_->structure);
    domain_.reserve(totals.rules / Leaf::kRules * Domain::rounded_bytes(sizeof(Leaf)));

    InOrder<std::vector<ImageRule>> decoders(
        threads_for(threads_for_image(store_.threads_, image.totals().rules), kMostDecoders),
        [&](const std::vector<ImageRule>& rules) {
          tally_.add(ImageTally::sizes_of(rules), totals);
          for (const ImageRule& rule : rules) append(rule, builder);
        });
    for (ImagePiece piece; !(piece = image.next()).blocks.empty();) {
      if (state_ != State::kBuilding || stop.stop_requested()) return false;
      decoders.add([piece = std::move(piece)] { return piece.decode(); });
    }
    decoders.finish();
    tally_.end(image);

    for (Leaf* leaf : leaves_) directory_.insert(*leaf);
    if (takes_from_live_) {
      const Block memory = builder.add_extent(LineMatcher::bytes_for(lines_));
      require(memory.status);
      matcher_memory_ = memory.ref;
      matcher_.emplace(leaves_, lines_, memory.data);
    }
    return true;
  }

  void append(const ImageRule& rule, Builder& builder) {
    const RuleLine& line = rule.line;
    const unsigned entry = lines_ % Leaf::kRules;
    if (entry == 0 && lines_ != 0) {
      const Block block = builder.add(sizeof(Leaf));
      require(block.status);
      leaves_.back()->next_number = line.key.number;
      new (&leaves_.back()->next) Slot(block.ref);
      leaves_.push_back(new (block.data) Leaf{.low = line.key});
    }
    ++lines_;
    Leaf& leaf = *leaves_.back();
    const auto bytes = static_cast<std::uint32_t>(Domain::rounded_bytes(rule.bytes));
    leaf.numbers[entry] = line.key.number;
    leaf.bodies[entry] = {line.key.match, line.action.value_or(0), line.version};
    leaf.set_bytes(entry, bytes);
    leaf.lack_actions |= std::uint64_t{line.action ? 0U : 1U} << entry;
    takes_from_live_ = takes_from_live_ || !line.action || line.version == 0;
    if (!line.details) return;
    const Block block = builder.add(block_for(*line.details, bytes));
    require(block.status);
    std::memcpy(block.data, line.details.get(), line.details->size());
    new (&leaf.details[entry]) Slot(block.ref);
  }

  void resolve_lines_with_no_partner() {
    for (Leaf* leaf : leaves_) {
      for (unsigned entry = 0; entry < Leaf::kRules; ++entry) resolve_entry(*leaf, entry, nullptr);
    }
  }

  // If this fails, the store's next batch or build drops the root.
  void drop_spare_root() noexcept try {
    Slot& spare = store_.header_.spare();
    if (const Ref root = spare.load())
      std::ignore = Processor(domain_, kProcessorName, Admission::exempt).erase(spare, root);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }

  Store& store_;
  const Domain& domain_;
  std::atomic<State> state_ = State::kBuilding;

  // These belong to the build until the state is kBuilt, and then to the applier.
  Root* root_ = nullptr;
  std::vector<Leaf*> leaves_;
  Directory directory_;
  std::uint32_t lines_ = 0;
  ImageTally tally_;
  bool takes_from_live_ = false;
  Ref matcher_memory_;
  std::optional<LineMatcher> matcher_;
};

std::shared_ptr<StagedRules> Store::stage() {
  auto next = std::make_shared<Staged>(*this);
  const std::lock_guard lock(staged_mutex_);
  staged_ = next;
  return next;
}

}  // namespace gracetree::classifier::compact
