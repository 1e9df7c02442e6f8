#include "classifier/cluster/replica/compact/compact_store.hpp"

#include <map>

#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/cluster/replica/compact/leaf_editor.hpp"
#include "host/os/clock.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::classifier::compact {
namespace {

constexpr std::chrono::milliseconds kPauseForListing{50};

thread_local std::map<std::uint64_t, std::shared_ptr<Processor>> thread_processors;

}  // namespace

Store::~Store() { thread_processors.erase(id_); }

Processor& Store::processor() {
  std::shared_ptr<Processor>& own = thread_processors[id_];
  if (!own) own = replica_processor(domain_);
  return *own;
}

Leaf* Store::first_leaf() const {
  const Root* const root = header_.live(domain_);
  return root != nullptr ? domain_.get<Leaf>(root->first_leaf.load()) : nullptr;
}

std::shared_ptr<StagedRules> Store::staged() {
  const std::lock_guard lock(staged_mutex_);
  return staged_.lock();
}

template <typename Work>
void Store::editing(Work work) try {
  work();
} catch (...) {
  directory_ = {};  // It may have missed a leaf.
  if (const auto next = staged()) next->abandon();
  throw;
}

Root& Store::plant_root(Slot& slot, Processor& processor) {
  const bool may_go_back = !host::SharedSpans::are_allowed(processor.domain());
  Draft draft = processor.allocate(may_go_back ? Root::long_bytes() : sizeof(Root));
  require(draft.status());
  Root& root = *new (draft.data()) Root{};
  require(host::SharedSpans::begin_structure(processor, draft, root.structure));
  Draft leaf = processor.allocate(sizeof(Leaf), root.structure);
  require(leaf.status());
  new (leaf.data()) Leaf{.low = first_key(0)};
  new (&root.first_leaf) Slot(leaf.ref());
  require(processor.replace(slot, std::move(draft), {.also_publish = {&leaf, 1}}));
  return root;
}

void Store::drop_leftovers() {
  if (!header_.spare().load()) return;
  const std::lock_guard lock(staged_mutex_);
  if (staged_.expired())
    std::ignore = replica_processor(domain_)->erase(header_.spare(), header_.spare().load());
}

void Store::settle() {
  drop_leftovers();
  Root* const root = header_.live(domain_);
  if (root == nullptr) return;
  if (directory_.empty()) {
    Directory whole;
    for (Leaf* leaf = first_leaf(); leaf != nullptr; leaf = after(*leaf)) whole.insert(*leaf);
    directory_ = std::move(whole);
  }
  if (Root::has_steps_left(root->state)) editing([&] { make_steps(*root); });
  drop_many_steps(*root);
}

void Store::begin_batch(const std::function<void()>& /*before_waiting*/) {
  while (header_.listing_beats != listing_beats_) {
    listing_beats_ = header_.listing_beats;
    host::sleep_for(kPauseForListing);
  }
  settle();
}

void Store::end_batch() { processor().collect(); }

Structure Store::structure() const {
  const Root* const root = header_.live(domain_);
  return root != nullptr ? root->structure : Structure::none;
}

// A coordinator has no readers to wait for, so one step does it all. To a listing it is a change of no rule.
void Store::move_some(Move& move) {
  move.is_over = true;
  if (!move.plan.concerns(structure())) return;
  settle();
  Root& root = *header_.live(domain_);
  move.plan.prepare(root.structure);
  root.step_bytes = 0;
  root.begin_steps(root.totals());
  editing([&] {
    LeafEditor editor(root, directory_, processor(), wanted_frozen());
    for (Slot* link = &root.first_leaf; link->load(); link = &domain_.get<Leaf>(link->load())->next)
      editor.move(*link, move.plan);
    root.end_steps();
  });
  processor().collect();
}

// Two compact tables fit where a host's table does, unless edits have left the live one's leaves half empty.
bool Store::make_room_for_snapshot(std::uint64_t /*footprint*/) {
  if (!std::exchange(snapshot_was_short_, false)) return false;
  erase_live_root();
  return true;
}

void Store::erase_live_root() {
  thaw();
  Slot& live = live_slot();
  directory_ = {};
  if (live.load()) require(processor().erase(live, live.load()));
}

void Store::erase_table(const Disposal& /*disposal*/) {
  if (const auto next = staged()) next->abandon();
  drop_leftovers();
  erase_live_root();
  thread_processors.erase(id_);
}

// An agent may have been killed while both tables had the staged root.
void Store::pair_with(RuleStore& hidden) {
  const Ref spare = header_.spare().load();
  if (spare && spare.offset() == dynamic_cast<Store&>(hidden).live_slot().load().offset())
    move_root(*replica_processor(domain_), header_.spare(), {});
}

HeldRules Store::lend() {
  settle();
  thaw();
  return {live_slot().load(), totals()};
}

// A change with no steps gives the root its totals.
void Store::adopt(const HeldRules& rules) {
  directory_ = {};
  Root& root = *domain_.get<Root>(rules.root);
  root.step_bytes = 0;
  if (!Root::has_steps_left(root.state)) root.begin_steps(rules.totals);
  root.end_steps();
  move_root(*replica_processor(domain_), live_slot(), rules.root);
}

void Store::apply(const JudgedChange& change, const Terms& terms) {
  editing([&] {
    if (header_.live(domain_) == nullptr) {
      plant_root(live_slot(), processor());
      settle();
    }
    const Ref block = header_.live_block();
    Root& root = *domain_.get<Root>(block);
    root.step_bytes = bytes_of(change.steps);
    if (const Ref held = root.many_steps.load();
        root.step_bytes > (held ? domain_.block_bytes(held) : Root::room_for_steps(domain_, block))) {
      Draft steps = allocate(processor(), std::bit_ceil(root.step_bytes), root);
      require(processor().replace(root.many_steps, std::move(steps), {.moved = true}));
    }
    write_steps(change.steps, Root::steps(domain_, block));
    const Totals before = root.totals();
    root.begin_steps({terms.revision.value_or(before.revision + 1), change.totals.rules, change.totals.bytes,
                      terms.mark.value_or(before.mark)});
    make_steps(root);
    drop_many_steps(root);
  });
}

// A table keeps a block for its steps only if that is a small part of its size, and at most a span.
void Store::drop_many_steps(Root& root) {
  const Ref held = root.many_steps.load();
  if (held && domain_.block_bytes(held) > std::min<std::uint64_t>(16 * root.totals().rules, kExtentUnitBytes))
    std::ignore = processor().erase(root.many_steps, held, {.moved = true});
}

// As in Replacer, a rule that is alone with its number needs no judging.
std::uint64_t Store::replace(const Conditions& conditions, const RuleEdit& edit,
                             const cluster::Record& record) {
  if (is_observed_ || directory_.empty()) return 0;
  Leaf& leaf = directory_.leaf_for(first_key(edit.number));
  const std::uint64_t entries = leaf.entries_with(edit.number);
  if (leaf.next_number == edit.number || !std::has_single_bit(entries)) return 0;
  const unsigned entry = std::countr_zero(entries);
  if (leaf.details[entry].load() || !conditions.allows(leaf.bytes(entry))) return 0;
  Root& root = *header_.live(domain_);
  auto& step = *new (root.few_steps.data()) StoredStep;
  step.put.key.number = edit.number;
  step.put.key.match = leaf.bodies[entry].match;
  step.put.action = leaf.bodies[entry].action;
  step.put.version = leaf.bodies[entry].version;
  step.bytes = leaf.bytes(entry);
  step.detail_bytes = 0;
  replace_fields(step.put, edit);
  const bool moves = edit.match && *edit.match != leaf.bodies[entry].match;
  if (moves) step.erased = leaf.key(entry);
  root.step_bytes = sizeof step;
  Totals totals = root.totals();
  ++totals.revision;
  totals.mark = stamp_at(record.position, record.gate()).mark;
  root.begin_steps(totals);
  editing([&] {
    if (moves) return make_steps(root);
    LeafEditor::overwrite(leaf, entry, step.put, wanted_frozen());
    root.end_steps();
  });
  return totals.revision;
}

void Store::make_steps(Root& root) {
  LeafEditor editor(root, directory_, processor(), wanted_frozen());
  std::array<const StoredStep*, Directory::kMostFetched> steps;
  std::array<std::uint32_t, Directory::kMostFetched> numbers;
  std::size_t count = 0;
  const auto make_gathered = [&] {
    for (const StoredStep* step : std::span(steps).first(std::exchange(count, 0))) {
      if (step->erased.number != 0) editor.erase(step->erased);
      if (step->put.key.number != 0) editor.put(step->put, step->bytes, step->details());
    }
  };
  for_each_step(Root::steps(domain_, header_.live_block()), [&](const StoredStep& step) {
    numbers[count] = std::max(step.erased.number, step.put.key.number);
    steps[count++] = &step;
    if (count < steps.size()) return;
    directory_.prefetch(numbers);
    make_gathered();
  });
  make_gathered();
  root.end_steps();
}

void Store::prefetch(std::span<const RuleEdit> edits) {
  if (directory_.empty()) return;
  std::array<std::uint32_t, Directory::kMostFetched> numbers;
  std::ranges::transform(edits, numbers.begin(), &RuleEdit::number);
  directory_.prefetch(std::span(numbers).first(edits.size()));
}

std::optional<NewRule> Store::find(const RuleKey& key) const {
  if (directory_.empty()) return std::nullopt;
  const Leaf& leaf = directory_.leaf_for(key);
  const std::optional<unsigned> entry = leaf.find(key);
  return entry ? std::optional(leaf.copy(*entry, domain_)) : std::nullopt;
}

bool Store::is_counted(const RuleKey& key) {
  if (directory_.empty()) settle();
  const std::optional<NewRule> rule = find(key);
  return rule && has_counter(rule->details.get());
}

void Store::for_each_numbered(std::uint32_t number, const std::function<bool(NewRule)>& visit) const {
  if (directory_.empty()) return;
  for (const Leaf* leaf = &directory_.leaf_for(first_key(number));; leaf = after(*leaf)) {
    for (std::uint64_t bits = leaf->entries_with(number); bits != 0; bits &= bits - 1) {
      if (visit(leaf->copy(std::countr_zero(bits), domain_))) return;
    }
    if (leaf->next_number > number) return;
  }
}

BlockSizes Store::count_sizes() const {
  BlockSizes sizes;
  for (const Leaf* leaf = first_leaf(); leaf != nullptr; leaf = after(*leaf)) {
    for (const unsigned entry : leaf->in_order()) sizes.add(leaf->bytes(entry));
  }
  return sizes.rebuilt();
}

void Store::read_in_order(const RuleVisitor& visit) {
  settle();
  for (const Leaf* leaf = first_leaf(); leaf != nullptr; leaf = after(*leaf)) {
    for (const unsigned entry : leaf->in_order()) visit(leaf->line(entry, domain_));
  }
}

RuleSource Store::freeze() {
  settle();
  thaw();
  const auto frozen = std::make_shared<FrozenLeaves>(domain_, directory_.in_order());
  frozen_ = frozen;
  return [frozen](const RuleVisitor& visit) { frozen->read(visit); };
}

FrozenLeaves* Store::wanted_frozen() {
  // Dropping the last reference acquires. That pairs with the reader's drop, so later edits follow its reads.
  if (frozen_.use_count() == 1) frozen_.reset();
  return frozen_.get();
}

void Store::thaw() {
  if (FrozenLeaves* const frozen = wanted_frozen()) frozen->save_all();
  frozen_.reset();
}

}  // namespace gracetree::classifier::compact
