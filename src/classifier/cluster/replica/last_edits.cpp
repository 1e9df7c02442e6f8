// Stored records are judged by when a page is full and by how many a table keeps, so those must never change.
//
// Throughout, release keeps the stores in program order for the successor of a killed agent.
#include "classifier/cluster/replica/last_edits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/cluster/replica/tidier.hpp"
#include "classifier/index/rebuild.hpp"
#include "classifier/table/directory.hpp"
#include "classifier/table/heap_full.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr auto kRelease = std::memory_order_release;

static_assert(kMaxEditsInRecord <= EditedRules::kNumbersInPage, "a change fits in an empty page");

// Enough for one edit of each rule, while the newest page is still empty.
std::size_t pages_for(std::uint64_t rules) {
  return std::min<std::uint64_t>(2 + rules / EditedRules::kNumbersInPage, EditedRules::kMostPages);
}

std::uint64_t cell_for(std::uint32_t number, std::uint64_t offset) {
  return std::uint64_t{number} << 32 | offset;
}
std::uint32_t number_in(std::uint64_t cell) { return static_cast<std::uint32_t>(cell >> 32); }

bool is_in_use(const StoredLastEdits::Page& page) { return page.last.load(kRelaxed) != 0; }

// It is marked as moved so that Options::on_free does not take the cells for a rule.
Change retirement(const Domain& domain) {
  return {.disposal = local_retirement(domain).disposal, .moved = true};
}

void require(Status status) {
  if (status != Status::ok)
    throw_refusal(status, fmt::format("cannot remember a table's edits: {}", to_string(status)));
}

Draft zeroed_draft(Processor& processor, std::size_t bytes) {
  Draft draft = processor.allocate(bytes);
  require(draft.status());
  std::memset(draft.data(), 0, bytes);
  return draft;
}

}  // namespace

LastEdits::Cell& LastEdits::Cells::cell_of(std::uint32_t number) const {
  for (std::size_t place = home_of(number);; place = (place + 1) & (all.size() - 1)) {
    const std::uint64_t held = all[place].load(kRelaxed);
    if (held == 0 || number_in(held) == number) return all[place];
  }
}

LastEdits::Cells LastEdits::cells_of(const Page& page) const {
  const Ref block = page.cells.load();
  return {{domain_.get<Cell>(block), domain_.block_bytes(block) / sizeof(Cell)}, page.seed};
}

LastEdits::Answer LastEdits::ask(std::uint32_t number, std::uint64_t since, std::uint64_t revision) {
  settle();
  std::uint64_t horizon = revision;
  for (const Page& page : stored_.pages) {
    if (!is_in_use(page)) continue;
    horizon = stored_.horizon;
    if (page.last <= since) continue;
    const std::uint64_t held = cells_of(page).cell_of(number).load(kRelaxed);
    if (held != 0 && page.base + static_cast<std::uint32_t>(held) > since) return Answer::kChanged;
  }
  return since >= horizon ? Answer::kUnchanged : Answer::kForgotten;
}

// A page that has the revision already was found to have room before the change was interrupted.
bool LastEdits::needs_page(std::span<const RuleEdit> edits, std::uint64_t revision) {
  if (newest_ == nullptr) [[unlikely]]
    find_newest();
  if (newest_ == nullptr || revision - newest_->base.load(kRelaxed) > UINT32_MAX) return true;
  if (numbers_ + stored_.waiting.size() + edits.size() <= EditedRules::kNumbersInPage ||
      newest_->last == revision)
    return false;
  settle();
  const std::uint32_t left = EditedRules::kNumbersInPage - numbers_;
  const auto is_new = [this](const RuleEdit& edit) {
    return cells_.cell_of(edit.number).load(kRelaxed) == 0;
  };
  return std::cmp_greater(std::ranges::count_if(edits, is_new), left);
}

void LastEdits::add_page(std::uint64_t revision, std::uint64_t rules) {
  settle();
  if (newest_ == nullptr) stored_.horizon = revision - 1;
  const auto age = [](const Page& page) { return is_in_use(page) ? page.last.load() : UINT64_MAX; };
  while (std::cmp_greater_equal(std::ranges::count_if(stored_.pages, is_in_use), pages_for(rules))) {
    Page& oldest = *std::ranges::min_element(stored_.pages, {}, age);
    stored_.horizon = oldest.last.load();
    oldest.last = 0;
  }
  begin_page(revision - 1, revision);
}

void LastEdits::note(std::span<const RuleEdit> edits, std::uint64_t revision) {
  newest_->last.store(revision, kRelease);
  const std::uint64_t offset = revision - newest_->base.load(kRelaxed);
  for (const RuleEdit& edit : edits) {
    if (is_newest_small()) {
      put(cell_for(edit.number, offset));
      continue;
    }
    if (stored_.waiting_count.load(kRelaxed) == stored_.waiting.size()) [[unlikely]]
      settle();
    const std::uint32_t count = stored_.waiting_count.load(kRelaxed);
    stored_.waiting[count].store(cell_for(edit.number, offset), kRelaxed);
    stored_.waiting_count.store(count + 1, kRelease);
  }
}

// Only a page of the full size has cells waiting, so this needs no memory.
void LastEdits::settle() {
  const auto waiting = std::span(stored_.waiting).first(stored_.waiting_count.load(kRelaxed));
  if (waiting.empty()) return;
  if (newest_ == nullptr) find_newest();
  for (const Cell& cell : waiting) {
    const std::size_t home = cells_.home_of(number_in(cell.load(kRelaxed)));
    __builtin_prefetch(&cells_.all[home], 1);
    __builtin_prefetch(&cells_.all[(home + 64 / sizeof(Cell)) & (cells_.all.size() - 1)], 1);
  }
  for (const Cell& cell : waiting) put(cell.load(kRelaxed));
  stored_.waiting_count.store(0, kRelease);
}

void LastEdits::put(std::uint64_t cell) {
  if (numbers_ == cells_.all.size() / 4 * 3 && is_newest_small()) [[unlikely]]
    enlarge_newest();
  Cell& place = cells_.cell_of(number_in(cell));
  numbers_ += place.load(kRelaxed) == 0 ? 1 : 0;
  place.store(cell, kRelease);
}

[[gnu::noinline]] void LastEdits::enlarge_newest() {
  const std::shared_ptr<Processor> processor = replica_processor(domain_);
  const std::size_t cells = 4 * cells_.all.size();
  Draft draft = zeroed_draft(*processor, cells * sizeof(Cell));
  const Cells larger{{draft.as<Cell>(), cells}, cells_.seed};
  for (const Cell& cell : cells_.all) {
    if (const std::uint64_t held = cell.load(kRelaxed); held != 0) larger.cell_of(number_in(held)) = held;
  }
  require(processor->replace(newest_->cells, std::move(draft), retirement(domain_)));
  cells_ = larger;
}

void LastEdits::find_newest() {
  Page& page =
      *std::ranges::max_element(stored_.pages, {}, [](const Page& each) { return each.last.load(); });
  if (!is_in_use(page)) return;
  newest_ = &page;
  cells_ = cells_of(page);
  const auto is_taken = [](const Cell& cell) { return cell.load(kRelaxed) != 0; };
  numbers_ = static_cast<std::uint32_t>(std::ranges::count_if(cells_.all, is_taken));
}

// Pages take their blocks in order and keep them, so the first that is not in use has one if any has.
void LastEdits::begin_page(std::uint64_t base, std::uint64_t last) {
  Page& page = *std::ranges::find_if_not(stored_.pages, is_in_use);
  if (const Ref block = page.cells.load()) {
    std::memset(domain_.get<std::byte>(block), 0, domain_.block_bytes(block));
  } else {
    const std::shared_ptr<Processor> processor = replica_processor(domain_);
    // A heap with no slack has no spans to spare for the smaller sizes, unless several tables share them.
    const bool starts_small =
        &page == stored_.pages.data() && (has_slack(domain_) || TableDirectory::find(domain_) != nullptr);
    const std::uint64_t bytes = starts_small ? kSmallPageBytes : kPageBytes;
    require(processor->replace(page.cells, zeroed_draft(*processor, bytes)));
  }
  page.seed = std::random_device()();
  page.base = base;
  page.last = last;
  newest_ = &page;
  cells_ = cells_of(page);
  numbers_ = 0;
}

void LastEdits::forget() {
  stored_.waiting_count = 0;
  newest_ = nullptr;
  for (Page& page : stored_.pages) page.last = 0;
}

EditedRules LastEdits::copy() {
  settle();
  EditedRules edited;
  for (const Page& page : stored_.pages) {
    if (!is_in_use(page)) continue;
    edited.horizon = stored_.horizon;
    EditedRules::Page& copied = edited.pages.emplace_back(EditedRules::Page{page.base, page.last});
    for (const Cell& cell : cells_of(page).all) {
      if (const std::uint64_t held = cell.load(kRelaxed); held != 0)
        copied.entries.push_back({number_in(held), static_cast<std::uint32_t>(held)});
    }
  }
  std::ranges::sort(edited.pages, {}, &EditedRules::Page::last);
  return edited;
}

void LastEdits::restore(const EditedRules& edited) {
  forget();
  if (edited.pages.empty()) return;
  stored_.horizon = edited.horizon;
  for (const EditedRules::Page& page : edited.pages) {
    begin_page(page.base, page.last);
    for (const auto [number, offset] : page.entries) put(cell_for(number, offset));
  }
}

std::uint64_t LastEdits::bytes() const {
  std::uint64_t sum = 0;
  for (const Page& page : stored_.pages)
    sum += page.cells.load() ? domain_.block_bytes(page.cells.load()) : 0;
  return sum;
}

void LastEdits::free_pages() {
  forget();
  for (Page& page : stored_.pages) {
    if (const Ref block = page.cells.load())
      require(replica_processor(domain_)->erase(page.cells, block, retirement(domain_)));
  }
}

}  // namespace gracetree::classifier
