#include "harness/fleet/evidence.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "cluster/io/bytes.hpp"
#include "harness/fleet/member_board.hpp"

namespace gracetree::fleet {
namespace {

TEST(SerialSet, AgreesWithAPlainSet) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    std::array<SerialSet, 2> sets;
    std::array<std::set<std::uint64_t>, 2> plain;
    for (int step = 0; step < 120; ++step) {
      const std::uint64_t serial = random() % 100;
      ASSERT_EQ(sets[step % 2].insert(serial), plain[step % 2].insert(serial).second);
    }
    const auto shared =
        std::ranges::count_if(plain[0], [&](auto serial) { return plain[1].contains(serial); });
    ASSERT_EQ(sets[0].size(), plain[0].size());
    ASSERT_EQ(sets[0].count_shared_with(sets[1]), shared);
  }
}

TEST(AppliedSerials, CountsARepeatAndTravelsInASnapshot) {
  const MemberBoard board;
  const MemberBoard other;
  std::uint64_t position = 0;
  for (const std::uint64_t serial : {1, 2, 3, 7, 2}) board->applied.record(++position, serial, false);
  std::stringstream snapshot;
  board->applied.save(snapshot);
  other->applied.record(1, 99, false);
  other->applied.load(snapshot);
  for (AppliedSerials* applied : {&board->applied, &other->applied}) applied->record(6, 8, false);

  EXPECT_EQ(other->applied.records(), 6);
  EXPECT_EQ(other->applied.serials().size(), 5);
  EXPECT_EQ(other->applied.serials(), board->applied.serials());
  EXPECT_EQ(other->applied.history(), board->applied.history());
}

TEST(AppliedSerials, HistoryShowsADifferentOrder) {
  const MemberBoard a;
  const MemberBoard b;
  a->applied.record(1, 10, false);
  a->applied.record(2, 20, false);
  b->applied.record(1, 20, false);
  b->applied.record(2, 10, false);
  EXPECT_NE(a->applied.history(), b->applied.history());
}

TEST(AppliedSerials, SurvivesKillsAnywhere) {
  const auto serial_at = [](std::uint64_t position) { return position + position / 64; };
  const MemberBoard board;
  const auto carry_on = [&](std::uint64_t end) {
    for (bool again = true; board->last_update < end; again = false) {
      board->applied.record(board->last_update + 1, serial_at(board->last_update + 1), again);
      ++board->last_update;
    }
  };
  constexpr std::uint64_t kRecords = 30'000'000;
  for (int kills = 0; kills < 100; ++kills) {
    const std::uint64_t before = board->last_update;
    const pid_t child = fork();
    if (child == 0) {
      carry_on(kRecords);
      _exit(0);
    }
    while (board->last_update == before && before != kRecords) std::this_thread::yield();
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  const std::uint64_t end = board->last_update + 1;
  carry_on(end);

  const MemberBoard undisturbed;
  for (std::uint64_t position = 1; position <= end; ++position) {
    undisturbed->applied.record(position, serial_at(position), false);
  }
  EXPECT_EQ(board->applied.records(), end);
  EXPECT_EQ(board->applied.serials(), undisturbed->applied.serials());
  EXPECT_EQ(board->applied.history(), undisturbed->applied.history());
}

TEST(DirectorClock, NeverRunsAheadWhateverTheOffsetDelayAndDrift) {
  std::mt19937_64 random(2);
  for (const double rate : {0.9995, 1.0, 1.0005}) {
    const auto local = [rate](Nanoseconds time) {
      return static_cast<Nanoseconds>(static_cast<double>(time) * rate) - 86'400 * kSecond;
    };
    DirectorClock clock;
    for (Nanoseconds sent = 0; sent < 100 * kSecond; sent += kSecond) {
      clock.heard(sent, local(sent + static_cast<Nanoseconds>(random() % (50 * kMillisecond))));
      for (const Nanoseconds time : {sent - 10 * kSecond, sent, sent + 60 * kSecond}) {
        ASSERT_LE(clock.at_least(local(time)), time);
        ASSERT_GE(clock.at_least(local(time)), time - 200 * kMillisecond);
      }
    }
  }
}

TEST(Evidence, DecodersRefuseDamagedBytes) {
  WriterTick tick{.writer = 3};
  tick.accepted.insert(5);
  const std::string bytes = encode(Evidence(tick));
  EXPECT_EQ(std::get<WriterTick>(decode_evidence(bytes)).accepted, tick.accepted);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_evidence(bytes.substr(0, size)), cluster::Malformed);
  }
  EXPECT_THROW(decode_heartbeat(bytes), cluster::Malformed);
  EXPECT_THROW(decode_bulletin(bytes), cluster::Malformed);
}

}  // namespace
}  // namespace gracetree::fleet
