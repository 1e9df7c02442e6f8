#include "cluster/agent/lock_list.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <memory>
#include <span>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

/// Well under the kernel's page, so that a read comes short only at the end of the list.
constexpr std::size_t kReadBytes = 3072;
constexpr std::size_t kSharedEntries = 8;
constexpr int kMostReadings = 32;
constexpr int kWeightNeeded = 8;

/// How a read lies to the one before. Each value is what a whole reading of that kind weighs.
enum Seam : std::uint8_t {
  kBroken = 0,
  /// The shared entries have other numbers. They might be locks that were dropped and taken again further
  /// down.
  kShifted = 1,
  kExact = 4,
};

struct Entry {
  std::string number;
  std::string lock;

  friend bool operator==(const Entry&, const Entry&) = default;
};

/// The entries of one read, and whether it reached the end of the list.
struct Part {
  std::vector<Entry> entries;
  bool last = false;
};

class Cursor {
 public:
  explicit Cursor(LockListReader read) : read_(std::move(read)) {}

  Part next(std::size_t bytes) {
    const std::string text = read_(bytes);
    Part part{.last = text.size() < bytes && read_(bytes).empty()};
    // A line that the last read had begun is of that read's moment. The other cursor has it whole.
    std::size_t begin = in_line_ ? std::min(text.find('\n'), text.size()) + 1 : 0;
    for (std::size_t end = 0; (end = text.find('\n', begin)) != std::string::npos; begin = end + 1) {
      const std::string line = text.substr(begin, end - begin);
      const std::size_t gap = std::min(line.find(' '), line.size());
      part.entries.push_back({line.substr(0, gap), line.substr(gap) + ' '});
    }
    in_line_ = !text.empty() && text.back() != '\n';
    return part;
  }

 private:
  LockListReader read_;
  bool in_line_ = false;
};

Seam seam_between(const Part& earlier, const Part& later) {
  Seam best = kBroken;
  for (std::size_t at = 0; at + kSharedEntries <= later.entries.size() && best != kExact; ++at) {
    const auto run = std::span(later.entries).subspan(at, kSharedEntries);
    const auto has_run = [&](auto same) {
      const auto& all = earlier.entries;
      return std::search(all.begin(), all.end(), run.begin(), run.end(), same) != all.end();
    };
    if (has_run(std::equal_to<>())) {
      best = kExact;
    } else if (has_run([](const Entry& a, const Entry& b) { return a.lock == b.lock; })) {
      best = kShifted;
    }
  }
  return best;
}

bool lists(const Part& part, const std::string& word) {
  return std::ranges::any_of(part.entries, [spaced = ' ' + word + ' '](const Entry& entry) {
    return entry.lock.find(spaced) != std::string::npos;
  });
}

}  // namespace

LockListReader open_lock_list() {
  return [file = std::make_shared<File>("/proc/locks", O_RDONLY)](std::size_t bytes) {
    return file->read(bytes);
  };
}

bool is_unlocked(const std::string& sought, const std::string& own,
                 const std::function<LockListReader()>& open) {
  int weight = 0;
  for (int reading = 0; reading < kMostReadings && weight < kWeightNeeded; ++reading) {
    std::array cursors{Cursor(open()), Cursor(open())};
    Part part = cursors[0].next(kReadBytes);
    if (!part.last) cursors[1].next(kReadBytes / 2);
    Seam worst = kExact;
    bool lists_own = false;
    for (std::size_t turn = 1;; turn ^= 1) {
      if (lists(part, sought)) return false;
      lists_own = lists_own || lists(part, own);
      if (part.last || worst == kBroken) break;
      Part next = cursors.at(turn).next(kReadBytes);
      worst = std::min(worst, seam_between(part, next));
      part = std::move(next);
    }
    if (lists_own) weight += worst;
  }
  return weight >= kWeightNeeded;
}

}  // namespace gracetree::cluster
