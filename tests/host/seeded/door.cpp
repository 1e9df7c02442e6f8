// A membership word that opens and closes under readers, whose signal handlers read too.
#include <sys/time.h>

#include "scene.hpp"

namespace gracetree::seeded {
namespace {

struct DoorBoard {
  std::atomic<bool> empty;  // the door is closed, and readers() has listed nobody
  std::atomic<bool> stay_open;
  std::atomic<long> closings, emptyings, handled;
};

enum class Way : std::uint8_t { busy, timed_busy, guard, timed_guard, interrupt, manual };

class Reader {
 public:
  Reader(const Scene& scene, DoorBoard& door, std::size_t index, Dice dice)
      : scene_(scene), door_(door), index_(index), dice_(dice) {}

  [[noreturn]] void run() {
    if (const long every_us = dice_.of({0, 150, 1000}); every_us != 0) take_signals(every_us);
    for (;;) {
      const Way way =
          dice_.of({Way::busy, Way::timed_busy, Way::guard, Way::timed_guard, Way::interrupt, Way::manual});
      for (long left = dice_.of({1, 20}); left > 0; --left) read(way, dice_.of({0, 30, 30}));
    }
  }

 private:
  void take_signals(long every_us) {
    static Reader* const own = this;
    signal(SIGALRM, [](int) {
      const int error = errno;
      own->read(++own->door_.handled % 2 == 0 ? Way::interrupt : Way::manual, 5);
      errno = error;
    });
    const itimerval timer{{0, every_us}, {0, every_us}};
    setitimer(ITIMER_REAL, &timer, nullptr);
  }

  void read(Way way, long length_us) {
    if (way == Way::interrupt) {
      const Interrupt interrupt(self_);
      { const Guard inner(self_); }  // which must not end the section
      hold(length_us);
    } else if (way == Way::manual) {
      const InterruptToken token = self_.enter_interrupt();
      hold(length_us);
      self_.exit_interrupt(token);
    } else if (way == Way::guard || way == Way::timed_guard) {
      if (way == Way::guard) self_.lock();
      if (way == Way::timed_guard && self_.try_lock(dice_.between(0, 100) * 1us) != Status::ok) return;
      hold(length_us);
      self_.unlock();
    } else {
      if (way == Way::busy) self_.busy();
      if (way == Way::timed_busy && self_.try_busy(dice_.between(0, 100) * 1us) != Status::ok) return;
      hold(length_us);
      self_.quiescent();
      hold(0);
      self_.idle();
    }
  }

  void hold(long length_us) const {
    scene_.hold(self_, slot_, index_, length_us);
    if (door_.empty) scene_.fail("a section was open behind a closed door, and readers() had not listed it");
  }

  const Scene& scene_;
  DoorBoard& door_;
  std::size_t index_;
  Dice dice_;
  Processor self_{scene_.open(dice_.of({Sharing::never_yield, Sharing::yield_long_slice})), "reader"};
  const Slot& slot_ = self_.domain().root(kSlot);
};

void await_no_readers(const Scene& scene, const Domain& domain, DoorBoard& door) {
  for (const long begin = now_us(); !domain.readers().empty(); usleep(20)) {
    if (now_us() - begin > kPatienceUs) return scene.fail("a reader stayed listed behind a closed door");
  }
  door.empty = true;
  spin_us(100);
  door.empty = false;
  ++door.emptyings;
}

// Most openings are over before a reader that they wake can run.
void keep_door(const Scene& scene, DoorBoard& door, Dice dice) {
  using enum Membership::State;
  const Domain domain = scene.open();
  const long longest_open_us = dice.of({10, 30, 300});
  for (Membership open; !door.stay_open; ++door.closings) {
    const Membership closed{dice.of({joining, leaving, left, fenced}), open.note + 1};
    if (!domain.change_membership(open, closed)) scene.fail("the membership word changed by itself");
    dice.one_in(20) ? await_no_readers(scene, domain, door) : spin_us(dice.between(0, 100));
    open = {joined, closed.note};
    if (!domain.change_membership(closed, open)) scene.fail("the membership word changed by itself");
    spin_us(dice.between(0, longest_open_us));
  }
  pause();
}

}  // namespace

const char* play_door(Dice dice) {
  Scene scene(0);
  auto& door = shared<DoorBoard>();
  const auto readers = static_cast<std::size_t>(dice.of({1, 1, 2, 4}));
  for (std::size_t index = 0; index < readers; ++index)
    scene.start([&, own = dice.another()] { Reader(scene, door, index, own).run(); });
  scene.start([&, own = dice.another()] { keep_door(scene, door, own); });
  scene.expect_rise(door.emptyings, "the door's keeper did not start");
  scene.run_for(500'000);
  door.stay_open = true;
  for (std::size_t index = 0; index < readers; ++index)
    scene.expect_rise(scene.board.sections[index], "a reader stayed out with the door open");
  scene.expect_rise(scene.board.frees, "frees stopped");
  std::printf("%zu readers, %ld sections, %ld signals, %ld closings of which %ld were awaited, %ld frees\n",
              readers, scene.sections(), door.handled.load(), door.closings.load(), door.emptyings.load(),
              scene.board.frees.load());
  return scene.board.fault;
}

}  // namespace gracetree::seeded
