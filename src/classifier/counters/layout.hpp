// A member's counters, as they lie in its heap. Readers add to cells, and the agent writes all the rest.
//
// A counter is found by a hash of its table and its rule's key, so the rule's block says only that there is
// one, and every version with that key shares it. Each counter has a home, whose size is the same on every
// host. As a rule it also has a column, with a cell for each core. A counter with no column is as exact, but
// all cores add to its home. So no change waits for a column, or for the memory of one.
//
// A name may pass to a later counter, so a counter is known by its name and the table's revision at which it
// began. Coordinators keep homes too, in which nothing is counted, so that checkpoints can give that
// revision.
//
// Invariants:
//  - A count is the home's cell, plus the column's cells if the home has a column, or else the home's rest.
//  - A column is read for the last time, or used again, only a grace period after the index last led to it.
//  - A home is used again at once. Its cell only rises, and rises between owners, so a late addition fails.
#pragma once

#include "classifier/hash.hpp"
#include "gracetree/classifier/table.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

struct CounterName {
  TableId table = kMainTable;
  RuleKey key;

  // Never 0, and the same on every host.
  std::uint64_t hash() const { return hash_of(table, key); }
  static std::uint64_t hash_of(TableId id, const RuleKey& rule) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(rule.match);
    const std::uint64_t first = std::uint64_t{id} << 32 | rule.number;
    return multiply_fold(multiply_fold(first ^ 0x9E37'79B9'7F4A'7C15, words[0] ^ 0xD6E8'FEB8'6659'FD93),
                         multiply_fold(words[1] ^ 0xA076'1D64'78BD'E42F, words[2] ^ 0xE703'7ED1'A0B4'28DB)) |
           1;
  }
};

// Where a counter is added to: the number of a home or of a column, under the top 44 bits of the name's hash.
class CounterPlace {
 public:
  static constexpr std::uint32_t kNumbers = 1 << 18;

  CounterPlace() = default;
  static CounterPlace home(std::uint64_t hash, std::uint32_t number) { return {hash, kHome | number}; }
  static CounterPlace column(std::uint64_t hash, std::uint32_t number) { return {hash, kColumn | number}; }

  explicit operator bool() const { return bits_ != 0; }
  bool is_for(std::uint64_t hash) const { return (bits_ ^ hash) <= kLowBits; }
  bool is_column() const { return (bits_ & kColumn) != 0; }
  std::uint32_t number() const { return bits_ % kNumbers; }
  bool operator==(const CounterPlace&) const = default;

 private:
  static constexpr std::uint64_t kHome = kNumbers, kColumn = 2 * kHome, kLowBits = 2 * kColumn - 1;

  CounterPlace(std::uint64_t hash, std::uint64_t low_bits) : bits_((hash & ~kLowBits) | low_bits) {}

  std::uint64_t bits_ = 0;
};

// Open addressing by lines. A place never moves, so a search finds it whatever else comes and goes.
class CounterIndex {
 public:
  struct alignas(64) Line {
    std::array<std::atomic<CounterPlace>, 7> places;
    // A byte of the hash of each place, or of its last. The top byte is at least how many places lie past
    // this line though their search meets it, and sticks at its most.
    host::Word hints;
  };

  const Line& first_line(std::uint64_t hash) const { return lines_[start(hash)]; }

  // Acquire: pairs with the stores in set(), which follow the making of the home or column.
  CounterPlace find(std::uint64_t hash) const {
    constexpr std::uint64_t kOnes = 0x0001'0101'0101'0101;
    for (std::size_t line = start(hash), left = kLines; left > 0; --left, line = (line + 1) % kLines) {
      const std::uint64_t hints = lines_[line].hints.load(std::memory_order_relaxed);
      const std::uint64_t differences = hints ^ (hash >> 56) * kOnes;
      for (std::uint64_t zeros = (differences - kOnes) & ~differences & kOnes << 7; zeros != 0;
           zeros &= zeros - 1) {
        const CounterPlace place =
            lines_[line].places[std::countr_zero(zeros) / 8].load(std::memory_order_acquire);
        if (place.is_for(hash)) return place;
      }
      if (hints < kOnePassed) break;
    }
    return {};
  }

  // Adds, changes or removes the hash's place. A kill can only leave too many counted as passed.
  void set(std::uint64_t hash, CounterPlace place) {
    const CounterPlace old = find(hash);
    for (std::size_t line = start(hash);; line = (line + 1) % kLines) {
      auto& [places, hints] = lines_[line];
      const auto found = std::ranges::find(places, old, [](const auto& each) { return each.load(); });
      if (found == places.end()) {
        if (!old && hints < kMostPassed) hints += kOnePassed;
        continue;
      }
      const auto shift = 8 * (found - places.begin());
      hints = (hints & ~(std::uint64_t{0xFF} << shift)) | hash >> 56 << shift;
      *found = place;
      for (std::size_t before = start(hash); !place && before != line; before = (before + 1) % kLines) {
        if (lines_[before].hints < kMostPassed) lines_[before].hints -= kOnePassed;
      }
      return;
    }
  }

 private:
  static constexpr std::size_t kLines = 24'576;
  static constexpr std::uint64_t kOnePassed = std::uint64_t{1} << 56, kMostPassed = 0xFF * kOnePassed;

  // By the bits that a place does not keep.
  static std::size_t start(std::uint64_t hash) { return (hash & 0xF'FFFF) * kLines >> 20; }

  std::array<Line, kLines> lines_;
};

struct CounterSum {
  std::uint64_t packets = 0, bytes = 0;  // modulo 2^64

  CounterSum operator+(CounterSum other) const { return {packets + other.packets, bytes + other.bytes}; }
};

struct CounterCell {
  CounterSum load() const { return {packets, bytes}; }
  // Relaxed: the store of the home's owner releases these.
  void store(CounterSum sum) {
    packets.store(sum.packets, std::memory_order_relaxed);
    bytes.store(sum.bytes, std::memory_order_relaxed);
  }

  host::Word packets, bytes;
};

// A counter's first revision, and a count of the stores to its home's owner. Bits: whether the revision is
// known 63, the revision 62..16, the count 15..0.
class CounterStamp {
 public:
  CounterStamp() = default;

  // 0 for a counter that release 0.6 made.
  std::uint64_t first_revision() const { return bits_ >= kKnown ? (bits_ - kKnown) / kCounts : 0; }
  CounterStamp begun_at(std::uint64_t revision) const {
    return CounterStamp(kKnown | revision * kCounts | bits_ % kCounts);
  }
  CounterStamp raised() const { return CounterStamp(bits_ - bits_ % kCounts + (bits_ + 1) % kCounts); }
  bool operator==(const CounterStamp&) const = default;

 private:
  static constexpr std::uint64_t kKnown = std::uint64_t{1} << 63, kCounts = 1 << 16;

  explicit CounterStamp(std::uint64_t bits) : bits_(bits) {}

  std::uint64_t bits_ = 0;
};

struct CounterHome {
  CounterCell cell;
  std::atomic<CounterPlace> owner;  // this home or its column, or nothing if the home is free
  std::atomic<CounterStamp> stamp;  // Raised after each store to `owner`, for read_counters().
  CounterCell rest;
  host::Racy<CounterName> name;
};

// Homes and columns lie in pages, each of which is the least extent. A page of columns has a row for each
// core, and then one for threads that have just been moved.
struct CounterSet {
  static constexpr std::string_view kRoot = "classifier.counts";
  static constexpr std::uint32_t kMostCores = 8191;  // Any others use the last row.
  static constexpr std::uint32_t kHomesInPage = kExtentUnitBytes / sizeof(CounterHome);
  // A change adds its counters before it removes any.
  static constexpr std::uint32_t kHomePages = (2 * kMaxCounters + kHomesInPage - 1) / kHomesInPage;

  // Null until a rule has had a counter.
  static CounterSet* find(const Domain& domain) { return domain.get<CounterSet>(domain.root(kRoot).load()); }

  // Before the first page is made. Rows share no pair of lines, since processors fetch those together.
  void lay_out(std::uint32_t host_cores) {
    constexpr std::uint32_t kInTwoLines = 128 / sizeof(CounterCell);
    cores = std::clamp(host_cores, 1U, kMostCores);
    columns = kExtentUnitBytes / sizeof(CounterCell) / (cores + 1) / kInTwoLines * kInTwoLines;
    per_column = (std::uint64_t{1} << 40) / columns + 1;
  }

  // These two give null if the page has been freed.
  CounterHome* home(const Domain& domain, std::uint32_t number) const {
    auto* const page = domain.get<CounterHome>(home_pages[number / kHomesInPage].load());
    return page != nullptr ? page + number % kHomesInPage : nullptr;
  }
  CounterCell* cell(const Domain& domain, std::uint32_t column, std::uint32_t row) const {
    const std::size_t number = column * per_column >> 40;
    auto* const page = domain.get<CounterCell>(column_pages[number % column_pages.size()].load());
    return page != nullptr ? page + (std::size_t{row} * columns + column - number * columns) : nullptr;
  }
  CounterSum sum_of_column(const Domain& domain, std::uint32_t column) const {
    CounterSum sum;
    if (const CounterCell* const first = cell(domain, column, 0)) {
      for (std::size_t row = 0; row <= cores; ++row) sum = sum + first[row * columns].load();
    }
    return sum;
  }

  // Visits the homes that have owners, with their numbers. A page that is freed meanwhile stays mapped.
  template <typename Visit>
  void for_each_home(const Domain& domain, Visit visit) const {
    for (std::uint32_t number = 0; number < homes_used; ++number) {
      if (CounterHome* const each = home(domain, number); each != nullptr && each->owner.load())
        visit(*each, number);
    }
  }

  std::uint32_t cores;
  std::uint32_t columns;     // in a page
  std::uint64_t per_column;  // 2^40 / columns, rounded up
  std::array<Slot, kHomePages> home_pages;
  std::array<Slot, 4096> column_pages;
  alignas(64) std::atomic<std::uint32_t> homes_used;  // No later one has ever had an owner.
  CounterIndex index;
};
static_assert(sizeof(CounterSet) <= kExtentUnitBytes);

}  // namespace gracetree::classifier
