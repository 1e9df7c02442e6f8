#include "cluster/agent/fencing/lock_list.hpp"

#include <fcntl.h>

#include <algorithm>
#include <memory>
#include <span>

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {
namespace {

/// Twice this is well under the kernel's page, so a read comes short only at the list's end or before a long
/// entry.
constexpr std::size_t kStepBytes = 1536;
constexpr std::size_t kCrowdBytes = 512;
constexpr std::size_t kSharedEntries = 8;
constexpr int kFewestTries = 64;
/// Until the own lock has been seen. Each read holds up every file lock on the machine.
constexpr int kFewestBlindTries = 4;
constexpr int kWeightNeeded = 32;

/// How a read lies to the one before. Each value is what a whole reading of that kind weighs.
enum Seam : std::uint8_t {
  kBroken = 0,
  /// A lock and its waiters are one entry, which may be too long for any read to reach across.
  kCrowded = 1,
  /// The shared entries have other numbers. They might be locks that were dropped and taken again further
  /// down.
  kShifted = 4,
  kExact = 16,
};

struct Entry {
  std::string number;
  std::string lock;

  friend bool operator==(const Entry&, const Entry&) = default;
};

/// What one read gave.
struct Part {
  std::vector<Entry> entries;
  std::string text;  ///< Of all its lines, with the start of the first from the read before.
  bool crowded = false;
  bool came_short = false;
  bool empty = false;
};

class Cursor {
 public:
  explicit Cursor(LockListReader read) : read_(std::move(read)) {}

  /// How far it has come, without the lines of waiters.
  [[nodiscard]] std::size_t place() const { return place_; }

  /// Reads to about a step past `other`.
  Part overtake(const Cursor& other) {
    const std::size_t bytes =
        kStepBytes + std::min(kStepBytes, other.place_ - std::min(other.place_, place_));
    const std::string fresh = read_(bytes);
    Part part{.text = unended_ + fresh, .came_short = fresh.size() < bytes, .empty = fresh.empty()};
    std::size_t waiters = 0;
    std::size_t begin = 0;
    for (std::size_t end = 0; (end = part.text.find('\n', begin)) != std::string::npos; begin = end + 1) {
      const std::string line = part.text.substr(begin, end + 1 - begin);
      const bool waits = line.find("->") != std::string::npos;
      (waits ? waiters : place_) += line.size();
      // A line that the last read had begun is of that read's moment.
      if (waits || (begin == 0 && !unended_.empty())) continue;
      const std::size_t gap = std::min(line.find(' '), line.size());
      part.entries.push_back({line.substr(0, gap), line.substr(gap)});
    }
    unended_ = part.text.substr(begin);
    part.crowded = waiters + unended_.size() >= kCrowdBytes;
    return part;
  }

 private:
  LockListReader read_;
  std::size_t place_ = 0;
  std::string unended_;
};

Seam seam_between(const Part& earlier, const Part& later) {
  Seam best = earlier.crowded || later.crowded ? kCrowded : kBroken;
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
  return part.text.find(' ' + word + ' ') != std::string::npos;
}

}  // namespace

LockListReader open_lock_list(std::stop_token stop) {
  return [file = std::make_shared<File>("/proc/locks", O_RDONLY), stop = std::move(stop)](std::size_t bytes) {
    if (stop.stop_requested()) throw Error("the agent is stopping");
    return file->read(bytes);
  };
}

bool is_unlocked(const std::string& sought, const std::string& own,
                 const std::function<LockListReader()>& open, std::chrono::milliseconds patience) {
  int weight = 0;
  int fewest_tries = kFewestBlindTries;
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (int reading = 0; weight < kWeightNeeded; ++reading) {
    if (reading >= fewest_tries && std::chrono::steady_clock::now() > deadline) return false;
    Cursor ahead(open());
    Cursor behind(open());
    Part part = ahead.overtake(behind);
    Seam worst = kExact;
    bool lists_own = false;
    for (;;) {
      if (lists(part, sought)) return false;
      lists_own = lists_own || lists(part, own);
      if (part.empty || worst == kBroken) break;
      // After a short read the same cursor goes on, to see whether that was the end.
      if (!part.came_short && behind.place() < ahead.place()) std::swap(ahead, behind);
      Part next = ahead.overtake(behind);
      if (!part.came_short || !next.empty) worst = std::min(worst, seam_between(part, next));
      part = std::move(next);
    }
    if (!lists_own && worst == kExact) return false;
    if (!lists_own) continue;
    weight += worst;
    fewest_tries = kFewestTries;
  }
  return true;
}

}  // namespace gracetree::cluster
