#include "host/segment/openings.hpp"

#include <unistd.h>

#include <random>
#include <span>
#include <utility>
#include <vector>

#include "host/os/errors.hpp"

namespace gracetree::host {
namespace {

constexpr off_t kFirstOpeningLock = off_t{3} << 61;  // past the roster's locks, and short of an agent's
constexpr unsigned kNumberBits = 40;
constexpr unsigned kDomainBits = 20;
constexpr off_t kOpeningLocksEnd = kFirstOpeningLock + (off_t{1} << (kDomainBits + kNumberBits));
constexpr unsigned kFlecks = 6;
constexpr std::uint64_t kClosingMark = 2;  // flecks are odd
constexpr std::size_t kWordsInARead = 8192;

off_t lock_offset(const Opening& opening) {
  const std::uint64_t domain = opening.domain.words[0] >> (64 - kDomainBits);
  return kFirstOpeningLock + static_cast<off_t>(domain << kNumberBits | opening.number % bit(kNumberBits));
}

bool is_any_locked(const SegmentFile& file, off_t first, off_t end) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = end - first};
  if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0) throw_errno("cannot examine the segment's locks", errno);
  return lock.l_type == F_RDLCK && lock.l_len == 1;  // not a tool's lock on the whole file
}

}  // namespace

void lock_opening(const SegmentFile& file, const Opening& opening) {
  const struct flock lock = one_byte(lock_offset(opening), F_RDLCK);
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0) throw_errno("cannot mark the segment as in use", errno);
}

// Openings are numbered from 1.
bool has_unknown_handle(const SegmentFile& file, const Opening& latest) {
  return is_any_locked(file, kFirstOpeningLock, lock_offset({latest.domain, 1})) ||
         is_any_locked(file, lock_offset(latest) + 1, kOpeningLocksEnd);
}

void Flecks::scatter(const Opening& opening) const noexcept {
  std::mt19937_64 random(opening.domain.words[1] + opening.number);
  const std::uint64_t value = random() | 1;
  for (unsigned fleck = 0; fleck < kFlecks; ++fleck) {
    const std::size_t place = offset_ + random() % (bytes_ / sizeof value) * sizeof value;
    std::ignore = TEMP_FAILURE_RETRY(pwrite(file_.get(), &value, sizeof value, static_cast<off_t>(place)));
  }
}

template <class Test>
bool Flecks::any_word(const std::filesystem::path& path, Test test) const {
  std::vector<std::uint64_t> words(kWordsInARead);
  const std::size_t step = std::span(words).size_bytes();
  for (std::size_t done = 0; done < bytes_; done += step) {
    const ssize_t got =
        TEMP_FAILURE_RETRY(pread(file_.get(), words.data(), step, static_cast<off_t>(offset_ + done)));
    if (got < 0) throw_errno("cannot read " + path.string(), errno);
    for (const std::uint64_t word : std::span(words).first(static_cast<std::size_t>(got) / sizeof words[0])) {
      if (word != 0 && test(word)) return true;
    }
  }
  return false;
}

unsigned Flecks::count_openings(const std::filesystem::path& path) const {
  std::uint64_t first = 0;
  const auto is_of_another = [&](std::uint64_t word) {
    if (word == kClosingMark) return false;
    if (first == 0) first = word;
    return word != first;
  };
  if (any_word(path, is_of_another)) return 2;
  return first != 0 ? 1 : 0;
}

bool Flecks::leave_closing_mark() const noexcept try {
  const std::size_t end = offset_ + bytes_;
  if (end > file_size_limit()) return false;
  const off_t hole = lseek(file_.checked(), static_cast<off_t>(offset_), SEEK_HOLE);
  if (hole < 0 || static_cast<std::size_t>(hole) + sizeof kClosingMark > end) return false;
  return TEMP_FAILURE_RETRY(pwrite(file_.checked(), &kClosingMark, sizeof kClosingMark, hole)) ==
         sizeof kClosingMark;
} catch (const std::exception&) {
  return false;
}

bool Flecks::has_closing_mark(const std::filesystem::path& path) const {
  return any_word(path, [](std::uint64_t word) { return word == kClosingMark; });
}

}  // namespace gracetree::host
