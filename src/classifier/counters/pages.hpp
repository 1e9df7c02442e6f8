// Hands out the numbers of items that lie in pages of the heap, the lowest first, so that later pages empty.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "gracetree/domain.hpp"

namespace gracetree::classifier {

// Gives Status::ok once the slot holds a zeroed page.
Status make_page(const Domain& domain, Slot& slot);

class PagedNumbers {
 public:
  // Every number of the pages that exist begins as free.
  PagedNumbers(Domain domain, std::span<Slot> pages, std::uint32_t in_page);

  // A number in one of the first `pages` pages. Nothing if those are full, or if memory is short.
  std::optional<std::uint32_t> take(std::size_t pages);
  // For a number that was in use before this object was made.
  void claim(std::uint32_t number);
  void give_back(std::uint32_t number);
  // Retires the pages from `first` on that have no number in use. One that cannot be retired now stays.
  void free_empty_pages(std::size_t first);
  // No page exists from this one on.
  std::size_t end() const { return used_.size(); }

 private:
  void add_numbers_of(std::size_t page);

  const Domain domain_;
  const std::span<Slot> pages_;
  const std::uint32_t in_page_;
  std::set<std::uint32_t> free_;
  std::vector<std::uint32_t> used_;  // how many, by page
};

}  // namespace gracetree::classifier
