#include "classifier/cluster/replica/history.hpp"

#include <cstring>

namespace gracetree::classifier {
namespace {

using host::kAcquire;
using host::kRelaxed;
using host::kRelease;

constexpr std::string_view kRegion = "classifier.history";
constexpr std::uint64_t kPageBytes = 256 << 10;
constexpr std::uint64_t kMostPages = 256;
constexpr std::uint64_t kStretchBytes = 16 << 10;
// The ring is cold, and the applier's next locked instruction waits for the stores to it.
constexpr std::uint64_t kFetchedAhead = 256;

std::string page_name(std::size_t page) { return std::string(kRegion) + '.' + std::to_string(page); }

}  // namespace

struct History::Header {
  host::Word pages;
  host::Word start;      // what lies before this is forgotten
  host::Word end;        // of the last published entry
  host::Word draft_end;  // above `end` while there is a draft
  host::Word reach;      // nothing has been written from here on
  std::array<host::Word, kMostPages * kPageBytes / kStretchBytes> entries;  // the first of each stretch
};

std::uint64_t History::later_bytes(const Domain& domain) {
  constexpr std::uint64_t kForOtherRegions = 3 << 20;
  const std::uint64_t share =
      std::max(domain.counters().heap_bytes / 64, kForOtherRegions) - kForOtherRegions;
  return std::min(share / 3 / kExtentUnitBytes * kExtentUnitBytes, (kMostPages - 1) * kPageBytes);
}

bool History::attach() {
  if (header_ == nullptr) header_ = reinterpret_cast<Header*>(domain_.find_region(kRegion).data());
  while (header_ != nullptr && pages_.size() < header_->pages)
    pages_.push_back(domain_.find_region(page_name(pages_.size())).data());
  return header_ != nullptr;
}

// Until the ring has wrapped, an offset lies in the same place however many pages there are.
void History::grow_for(std::size_t bytes) try {
  while (!attach()) domain_.region(kRegion, sizeof(Header));
  while (capacity() < header_->end + bytes) {
    may_grow_ = header_->reach <= capacity() && capacity() <= later_bytes(domain_);
    if (!may_grow_) return;
    pages_.push_back(domain_.region(page_name(pages_.size()), kPageBytes).data());
    header_->pages = pages_.size();
  }
} catch (const Error&) {
  may_grow_ = false;  // The rules need the memory more.
}

std::uint64_t History::capacity() const { return pages_.size() * kPageBytes; }

template <typename Copy>
void History::for_each_piece(std::uint64_t offset, std::size_t bytes, Copy copy) const {
  for (std::size_t done = 0; done < bytes;) {
    const std::uint64_t at = offset + done;
    const std::size_t piece = std::min(bytes - done, kPageBytes - at % kPageBytes);
    copy(pages_[at / kPageBytes % pages_.size()] + at % kPageBytes, done, piece);
    done += piece;
  }
}

void History::put(std::uint64_t offset, const void* from, std::size_t bytes) const {
  for_each_piece(offset, bytes, [from](std::byte* place, std::size_t done, std::size_t piece) {
    std::memcpy(place, static_cast<const std::byte*>(from) + done, piece);
  });
}

void History::draft(std::string_view record) {
  if (may_grow_) grow_for(sizeof(Head) + record.size());
  if (header_ == nullptr) return;
  const std::uint64_t start = header_->end.load(kRelaxed);
  const std::uint64_t end = start + sizeof(Head) + record.size();
  if (end - start > capacity()) return header_->draft_end.store(start, kRelaxed);
  reach(end);
  put(start + sizeof(Head), record.data(), record.size());
  header_->draft_end.store(end, kRelease);
}

void History::reach(std::uint64_t end) {
  header_->reach.store(std::max(header_->reach.load(kRelaxed), end), kRelease);
  std::atomic_thread_fence(kRelease);  // Keeps the bytes after the reach, and pairs with the fence in get().
}

void History::publish(const Head& head) {
  if (header_ == nullptr && !attach()) return;
  const std::uint64_t start = header_->end.load(kRelaxed);
  const std::uint64_t end = header_->draft_end.load(kRelaxed);
  if (end <= start) return;
  Head whole = head;
  whole.bytes = static_cast<std::uint32_t>(end - start - sizeof head);
  put(start, &whole, sizeof whole);
  end_entry(start, end);
}

void History::end_entry(std::uint64_t start, std::uint64_t end) {
  header_->end.store(end, kRelease);  // pairs with the load in read()
  if (end / kStretchBytes != start / kStretchBytes)
    header_->entries[end / kStretchBytes % header_->entries.size()].store(end, kRelease);
}

// Nearly every entry lies on the page of the one before.
void History::append(const Head& head, std::string_view record) {
  const std::uint64_t start = page_ != nullptr ? header_->end.load(kRelaxed) : 0;
  const std::uint64_t end = start + sizeof head + record.size();
  if (end > page_end_) [[unlikely]] {
    draft(record);
    publish(head);
    const std::uint64_t written = header_ != nullptr ? header_->end.load(kRelaxed) : 0;
    if (written == 0) return;
    const std::uint64_t page = (written - 1) / kPageBytes;
    page_ = pages_[page % pages_.size()];
    page_end_ = (page + 1) * kPageBytes;
    return;
  }
  std::byte* const place = page_ + start % kPageBytes;
  const auto bytes = static_cast<std::uint32_t>(record.size());
  header_->draft_end.store(start, kRelaxed);  // Any draft is overwritten.
  reach(end);
  std::memcpy(place, &head, sizeof head);
  std::memcpy(place + offsetof(Head, bytes), &bytes, sizeof bytes);
  std::memcpy(place + sizeof head, record.data(), bytes);
  end_entry(start, end);
  prefetch_to_write(page_ + (end + kFetchedAhead) % kPageBytes);
}

void History::forget() {
  if (attach()) header_->start = header_->end.load();
}

std::uint64_t History::oldest_offset() const {
  const std::uint64_t reach = header_->reach;
  return std::max(header_->start.load(), reach - std::min(reach, header_->pages * kPageBytes));
}

bool History::get(std::uint64_t offset, void* to, std::size_t bytes) const {
  for_each_piece(offset, bytes, [to](const std::byte* place, std::size_t done, std::size_t piece) {
    std::memcpy(static_cast<std::byte*>(to) + done, place, piece);
  });
  std::atomic_thread_fence(kAcquire);  // pairs with the fence in draft()
  return offset >= oldest_offset();
}

bool History::read(std::uint64_t& cursor, Head& head, std::string& record) {
  while (header_ != nullptr || attach()) {
    const std::uint64_t end = header_->end.load(kAcquire);
    attach();  // to the pages that hold all before `end`
    if (const std::uint64_t oldest = oldest_offset(); cursor < oldest) {
      cursor = header_->start == oldest ? oldest : end;
      for (const std::uint64_t entry : header_->entries)
        cursor = entry >= oldest ? std::min(cursor, entry) : cursor;
    }
    if (cursor >= end) break;
    if (!get(cursor, &head, sizeof head)) continue;
    record.resize(head.bytes);
    if (!get(cursor + sizeof head, record.data(), head.bytes)) continue;
    cursor += sizeof head + head.bytes;
    return true;
  }
  return false;
}

}  // namespace gracetree::classifier
