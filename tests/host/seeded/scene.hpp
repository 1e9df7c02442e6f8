// What the seeded scenes share: a block that one process replaces without pause, and the record of what went
// wrong. They use only the public interface, so they also build against an earlier release.
#pragma once

#include <random>

#include "cases/lib/case.hpp"

namespace gracetree::seeded {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}
  long between(long least, long most) {
    return least + static_cast<long>(random_() % static_cast<std::uint64_t>(most - least + 1));
  }
  bool one_in(long count) { return between(1, count) == 1; }
  template <class T>
  T of(std::initializer_list<T> choices) {
    return choices.begin()[between(0, static_cast<long>(choices.size()) - 1)];
  }
  Dice another() { return Dice(random_()); }

 private:
  std::mt19937_64 random_;
};

// One domain, and the processes that play in it.
class Scene {
 public:
  static constexpr std::size_t kMostReaders = 10;

  // In memory that they all share.
  struct Board {
    std::atomic<const char*> fault;
    std::atomic<long> frees;
    std::array<std::atomic<long>, kMostReaders> sections;
  };

  // `rest_us` is the writer's, between replacements.
  explicit Scene(long rest_us);
  ~Scene();
  Scene(const Scene&) = delete;
  Scene& operator=(const Scene&) = delete;

  template <class Body>
  pid_t start(Body body) {
    return children_.emplace_back(spawn(body));
  }
  Domain open(Sharing sharing = Sharing::yield_long_slice) const;
  // Reads the block in the caller's section, and holds it for a while. Async-signal-safe.
  void hold(const Processor& self, const Slot& slot, std::size_t reader, long length_us) const;
  // Async-signal-safe. The first fault is kept.
  void fail(const char* fault) const;
  // Fails unless the count rises soon.
  void expect_rise(const std::atomic<long>& count, const char* fault) const;
  // Returns early at a fault.
  void run_for(long length_us) const;
  long sections() const;

  Board& board = shared<Board>();

 private:
  void write(long rest_us) const;

  std::string name_ = "seeded-" + std::to_string(getpid());
  std::vector<pid_t> children_;
};

inline constexpr const char* kSlot = "block";
inline constexpr long kPatienceUs = 20'000'000;

// Each plays one round, prints a line, and returns its fault or null.
const char* play_door(Dice dice);
const char* play_crowd(Dice dice);

}  // namespace gracetree::seeded
