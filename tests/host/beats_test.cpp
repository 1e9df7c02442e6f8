// Learning when a hypervisor ticks. The times are made up, so that the tests need no hypervisor.
#include "host/read/beats.hpp"

#include "host/support.hpp"

namespace gracetree::test {
namespace {

using host::Beats;
using host::Instant;

constexpr Instant kStart{1000 * Beats::kFrame + 7ms};

// Proposes the 100 us from `begin`.
void slow_stretch(Beats& beats, Instant begin) { beats.timed(begin, begin + 140us, 100us); }

bool knows_any(const Beats& beats) { return beats.after(kStart).due != Instant::max(); }

TEST(Beats, OnlyAShortStretchThatWasMuchSlowerThanUsualIsProposed) {
  Beats beats;
  beats.timed(kStart, kStart + 105us, 100us);
  beats.timed(kStart, kStart + 9ms, 5ms);
  EXPECT_FALSE(knows_any(beats));
  slow_stretch(beats, kStart);
  EXPECT_EQ(beats.after(kStart).due, kStart + Beats::kFrame);
}

TEST(Beats, AFalseProposalIsWatchedOnce) {
  Beats beats;
  slow_stretch(beats, kStart);
  beats.missed(beats.after(kStart));
  EXPECT_FALSE(knows_any(beats));
}

TEST(Beats, ADriftingOneIsFoundAndFollowed) {
  for (const host::Duration drift : {-1us, 0us, 1us}) {
    Beats beats;
    slow_stretch(beats, kStart);
    Instant pause = kStart + 60us;
    for (int frame = 0; frame < 30'000; ++frame) {
      pause += Beats::kFrame + drift;
      const Beats::Beat beat = beats.after(pause - 1ms);
      ASSERT_LE(std::chrono::abs(beat.due - pause), frame == 0 ? 100us : 3us);
      beats.heard(beat, pause);
    }
  }
}

TEST(Beats, OneThatStaysAwayIsForgottenAndManyWatchersCountAsOne) {
  Beats beats;
  slow_stretch(beats, kStart);
  for (int frame = 0; frame < 100; ++frame) beats.heard(beats.after(kStart), kStart + Beats::kFrame);
  int frames = 0;
  for (; knows_any(beats) && frames < 100; ++frames) {
    const Beats::Beat beat = beats.after(kStart);
    for (int watcher = 0; watcher < 30; ++watcher) beats.missed(beat);
  }
  EXPECT_EQ(frames, 8);
}

TEST(Beats, FalseProposalsGrowRare) {
  Beats beats;
  int in_the_last_ten_seconds = 0;
  for (Instant time = kStart; time < kStart + 20s; time += 1ms) {
    slow_stretch(beats, time);
    if (!knows_any(beats)) continue;
    beats.missed(beats.after(time));
    in_the_last_ten_seconds += time >= kStart + 10s ? 1 : 0;
  }
  EXPECT_EQ(in_the_last_ten_seconds, 20);
}

TEST(Beats, SittingOutJudgesTheBeatByWhenThePauseBegan) {
  const Instant begin = host::now() - 3 * Beats::kFrame;
  Beats beats;
  slow_stretch(beats, begin);
  const Instant due = beats.after(begin).due;

  // Each of these times is long past, so the clock's next reading looks like the end of a pause.
  Instant time = due - 20us;
  EXPECT_GE(beats.sit_out(beats.after(begin), time), Beats::kFrame);
  EXPECT_EQ(beats.after(begin).due, due);

  time = due + 40us;
  beats.sit_out(beats.after(begin), time);
  EXPECT_EQ(beats.after(begin + 1ms).due, due + 40us);

  for (int miss = 0; miss < 2; ++miss) EXPECT_EQ(beats.sit_out(beats.after(begin + 1ms), time), 0ns);
  EXPECT_FALSE(knows_any(beats));
}

}  // namespace
}  // namespace gracetree::test
