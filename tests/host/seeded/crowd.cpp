// Readers that share cores with each other and with other programs, go idle at random, and drop out in their
// turns.
#include "scene.hpp"

namespace gracetree::seeded {
namespace {

constexpr long kLongestPauseUs = 3'000'000;  // a round is at most 1.2 s
constexpr long kBeforeFatesUs = 3'000'000;

enum class Fate : std::uint8_t { goes_on, sleeps, killed, stopped, reads_elsewhere };

struct CrowdBoard {
  std::array<std::atomic<long>, Scene::kMostReaders> pausing_since, longest_pause;
  std::atomic<bool> fates_due;
};

struct Habit {
  std::vector<int> cores;
  long spell;  // in sections
  long idle_us;
  long spread;  // of both, in hundredths
  Fate fate;

  long vary(long usual, Dice& dice) const { return usual * dice.between(100 - spread, 100 + spread) / 100; }
};

void read(const Scene& scene, CrowdBoard& crowd, std::size_t index, const Habit& habit, Dice dice) {
  Processor self(scene.open(dice.of({Sharing::yield, Sharing::yield_long_slice})), "reader");
  Processor elsewhere(Domain::anonymous({.heap_bytes = 1, .max_processors = 1, .housekeeping = false}),
                      "other");
  const Slot& slot = self.domain().root(kSlot);
  run_on(habit.cores);
  const auto work = [&](long sections) {
    for (; sections > 0; --sections) {
      scene.hold(self, slot, index, 10);
      const long begin = crowd.pausing_since[index] = now_us();
      self.quiescent();
      crowd.pausing_since[index] = 0;
      crowd.longest_pause[index] = std::max(crowd.longest_pause[index].load(), now_us() - begin);
    }
  };
  for (;;) {
    self.busy();
    work(habit.vary(habit.spell, dice));
    if (crowd.fates_due && habit.fate != Fate::goes_on) break;
    self.idle();
    if (const long idle_us = habit.vary(habit.idle_us, dice); idle_us > 50)
      usleep(static_cast<useconds_t>(idle_us));
  }
  if (habit.fate == Fate::reads_elsewhere) {
    for (const Guard guard(elsewhere);;) work(1);
  }
  if (habit.fate != Fate::sleeps) raise(habit.fate == Fate::killed ? SIGKILL : SIGSTOP);
  self.idle();
  self.busy();  // an empty poll, and a last burst
  work(5);
  self.idle();
  pause();
}

void hog(int core, Dice dice) {
  run_on({core});
  for (const long longest_rest_us = dice.of({0, 5000, 50'000});;) {
    spin_us(dice.between(0, 5000));
    if (longest_rest_us != 0) usleep(static_cast<useconds_t>(dice.between(0, longest_rest_us)));
  }
}

}  // namespace

const char* play_crowd(Dice dice) {
  Scene scene(500);
  auto& crowd = shared<CrowdBoard>();
  std::vector<int> cores = own_cores();
  cores.erase(cores.begin(), cores.end() - std::min(dice.of({1L, 1L, 2L}), std::ssize(cores)));
  const auto readers = static_cast<std::size_t>(dice.between(5, Scene::kMostReaders));
  const Habit usual{cores, dice.of({100, 100, 1000}), dice.of({150, 1000, 1000}), dice.of({30, 30, 100}),
                    Fate::goes_on};
  const auto dropouts = static_cast<std::size_t>(dice.between(1, 2));
  std::vector<pid_t> dropped;
  for (std::size_t index = 0; index < readers; ++index) {
    Habit habit = usual;
    if (dice.one_in(2)) habit.cores = {cores[index % cores.size()]};
    if (index < dropouts)
      habit.fate = dice.of({Fate::sleeps, Fate::killed, Fate::stopped, Fate::reads_elsewhere});
    const pid_t reader = scene.start([&, own = dice.another()] { read(scene, crowd, index, habit, own); });
    if (habit.fate == Fate::stopped) dropped.push_back(reader);
  }
  const long hogs = dice.of({0, 1, 2});
  for (long i = 0; i < hogs; ++i)
    scene.start([&, own = dice.another()] { hog(cores[static_cast<std::size_t>(i) % cores.size()], own); });

  scene.run_for(kBeforeFatesUs);
  crowd.fates_due = true;
  scene.run_for(kLongestPauseUs + 1'000'000);
  long longest = 0;
  for (std::size_t index = dropouts; index < readers; ++index) {
    const long since = crowd.pausing_since[index];
    longest = std::max({longest, since == 0 ? 0 : now_us() - since, crowd.longest_pause[index].load()});
  }
  if (longest > kLongestPauseUs) scene.fail("a healthy reader slept for over 3 s in quiescent()");
  for (const pid_t reader : dropped) kill(reader, SIGKILL);
  for (std::size_t index = dropouts; index < readers; ++index)
    scene.expect_rise(scene.board.sections[index], "a healthy reader stopped");
  scene.expect_rise(scene.board.frees, "frees stopped");
  std::printf(
      "%zu readers and %ld other programs on %zu cores, %ld sections, %ld frees, longest pause %ld ms\n",
      readers, hogs, cores.size(), scene.sections(), scene.board.frees.load(), longest / 1000);
  return scene.board.fault;
}

}  // namespace gracetree::seeded
