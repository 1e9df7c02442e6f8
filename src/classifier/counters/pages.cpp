#include "classifier/counters/pages.hpp"

#include "classifier/index/rebuild.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kProcessorName = "counters";

}  // namespace

Status make_page(const Domain& domain, Slot& slot) {
  Processor processor(domain, kProcessorName, Admission::exempt);
  return processor.replace(slot, processor.allocate_extent(kExtentUnitBytes));
}

PagedNumbers::PagedNumbers(Domain domain, std::span<Slot> pages, std::uint32_t in_page)
    : domain_(std::move(domain)), pages_(pages), in_page_(in_page) {
  for (std::size_t page = 0; page < pages_.size(); ++page) {
    if (pages_[page].load()) add_numbers_of(page);
  }
}

void PagedNumbers::add_numbers_of(std::size_t page) {
  used_.resize(std::max(used_.size(), page + 1));
  const auto first = static_cast<std::uint32_t>(page * in_page_);
  const auto after = free_.lower_bound(first);
  for (std::uint32_t number = first; number < first + in_page_; ++number) free_.insert(after, number);
}

std::optional<std::uint32_t> PagedNumbers::take(std::size_t pages) {
  if (free_.empty() || *free_.begin() / in_page_ >= pages) {
    const std::span allowed = pages_.first(std::min(pages, pages_.size()));
    const auto missing = std::ranges::find_if(allowed, [](const Slot& page) { return !page.load(); });
    if (missing == allowed.end() || make_page(domain_, *missing) != Status::ok) return std::nullopt;
    add_numbers_of(static_cast<std::size_t>(missing - allowed.begin()));
  }
  const std::uint32_t number = *free_.begin();
  claim(number);
  return number;
}

void PagedNumbers::claim(std::uint32_t number) {
  free_.erase(number);
  ++used_[number / in_page_];
}

void PagedNumbers::give_back(std::uint32_t number) {
  free_.insert(number);
  --used_[number / in_page_];
}

void PagedNumbers::free_empty_pages(std::size_t first) {
  for (std::size_t page = first; page < used_.size(); ++page) {
    if (used_[page] != 0 || !pages_[page].load()) continue;
    Processor processor(domain_, kProcessorName, Admission::exempt);
    if (processor.erase(pages_[page], pages_[page].load(), local_retirement(domain_)) != Status::ok) continue;
    const auto lowest = static_cast<std::uint32_t>(page * in_page_);
    free_.erase(free_.lower_bound(lowest), free_.lower_bound(lowest + in_page_));
  }
  while (!used_.empty() && !pages_[used_.size() - 1].load()) used_.pop_back();
}

}  // namespace gracetree::classifier
