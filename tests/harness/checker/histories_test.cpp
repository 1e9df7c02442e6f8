// Scripted histories, through the real stream and the real checker: each planted bug is caught, and the
// nearest lawful history is not.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>

#include "harness/runner/check_stream.hpp"

namespace gracetree::check {
namespace {

using testing::Contains;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr Tag kA{101}, kB{102};
constexpr Tag kOld = original_tag(3);

class History : public testing::Test {
 protected:
  void replace(Tag old = kOld, Tag fresh = kA) {
    writer_.replace_begins(3, fresh, 77);
    writer_.replace_done(old);
  }
  void section(std::uint32_t rule, Tag tag, std::uint32_t answer) {
    reader_.begin_section(1);
    reader_.read(rule, tag, answer);
    reader_.end_section();
  }
  // Runs `script` in a child process, which then stops where it is.
  pid_t stopped_after(const std::function<void(Stream&)>& script) {
    const pid_t child = fork();
    if (child == 0) {
      Stream stream = session_.channel().attach(9);
      script(stream);
      raise(SIGSTOP);
      _exit(0);
    }
    waitpid(child, nullptr, WUNTRACED);
    return child;
  }
  void kill_now(pid_t child) {
    session_.process_dying(child);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  void killed_after(const std::function<void(Stream&)>& script) {
    const pid_t child = stopped_after(script);
    kill_now(child);
    session_.process_dead(child);
  }
  // More events than the stream holds, several times over, so that the checker drops what came before.
  void age() {
    for (int i = 0; i < 20'000; ++i) writer_.still_live(original_tag(0));
  }
  // Violations, wrong answers, lost frees, repeated frees.
  std::tuple<int, int, int, int> faults() {
    verdict_ = session_.finish();
    return {verdict_.violations, verdict_.wrong_answers, verdict_.lost, verdict_.repeated};
  }

  Session session_{{.rules = 10}};
  Stream reader_ = session_.channel().attach(17);
  Stream writer_ = session_.channel().attach();
  Verdict verdict_;
};

TEST_F(History, APinHoldsItsVersionOnly) {
  reader_.pinned(kOld);
  replace();
  replace(kA, kB);
  writer_.freed(kA);
  writer_.unpinned(kOld);
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
}

TEST_F(History, AFreeUnderTheLastOfTwoPinsIsCaught) {
  reader_.pinned(kOld);
  reader_.pinned(kOld);
  replace();
  reader_.unpinned(kOld);
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
  EXPECT_THAT(verdict_.findings, Contains(HasSubstr("had a pin on it")));
}

TEST_F(History, APinAfterTheFreeIsCaught) {
  replace();
  writer_.freed(kOld);
  reader_.pinned(kOld);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, APinEndsWithItsProcessAndNoSooner) {
  const pid_t holder = stopped_after([](Stream& stream) {
    stream.pinned(kOld);
    stream.pinned(original_tag(4));
  });
  replace();
  writer_.freed(kOld);
  kill_now(holder);
  writer_.replace_begins(4, kB, 77);
  writer_.replace_done(original_tag(4));
  writer_.freed(original_tag(4));
  session_.process_dead(holder);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, ASectionMaySeeEitherSideOfAReplacement) {
  reader_.begin_section(3);
  reader_.read(3, kOld, 3);
  replace();
  reader_.read(3, kA, 77);
  reader_.read(kNoRule, Tag::kNone, 0);
  reader_.end_section();
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_THAT(std::tie(verdict_.reads, verdict_.sections, verdict_.accepted, verdict_.ran_once),
              FieldsAre(3, 1, 1, 1));
}

TEST_F(History, AnEarlyFreeIsCaughtThoughTheSectionNeverReadIt) {
  reader_.begin_section(0);
  replace();
  writer_.freed(kOld);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
  EXPECT_THAT(verdict_.findings, Contains(HasSubstr("reader 17")));
}

TEST_F(History, ASectionThatBeganAfterTheRetirementMayOutliveTheFree) {
  replace();
  reader_.begin_section(0);
  writer_.freed(kOld);
  age();
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
}

TEST_F(History, AnEarlyFreeIsCaughtAfterALongStall) {
  reader_.begin_section(1);
  reader_.read(3, kOld, 3);
  replace();
  writer_.freed(kOld);
  age();
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(2, 0, 0, 0));
}

TEST_F(History, AnEarlyFreeIsCaughtBeforeItsWriterReports) {
  reader_.begin_section(0);
  writer_.replace_begins(3, kA, 77);
  writer_.freed(kOld);
  reader_.end_section();
  age();
  writer_.replace_done(kOld);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, AVersionReadDuringItsReplacementIsProtected) {
  writer_.replace_begins(3, kA, 77);
  reader_.begin_section(1);
  reader_.read(3, kOld, 3);
  writer_.replace_done(kOld);
  writer_.freed(kOld);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, AHandlersSectionDoesNotEndTheOneItInterrupted) {
  Stream handler = session_.channel().attach(17);
  reader_.begin_section(0);
  replace();
  handler.begin_section(0);
  handler.end_section();
  writer_.freed(kOld);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, EveryKindOfWrongAnswerIsCaught) {
  section(3, kA, 77);  // from the future
  replace();
  section(3, kOld, 3);             // stale
  section(3, kA, 78);              // damaged
  section(4, kA, 77);              // another rule
  section(4, original_tag(5), 5);  // another original
  section(4, original_tag(4), 5);  // a damaged original
  section(4, Tag::kNone, 0);       // a missed match
  writer_.freed(kOld);
  const auto [violations, wrong, lost, repeated] = faults();
  // A version from the future is a violation instead if it is judged before the checker has heard of it.
  EXPECT_GE(wrong, 6);
  EXPECT_EQ(violations + wrong, 7);
}

TEST_F(History, GarbageIsCaught) {
  section(3, Tag{0xDEAD}, 3);
  section(3, original_tag(10), 3);
  EXPECT_THAT(faults(), FieldsAre(2, 0, 0, 0));
}

TEST_F(History, ARefusedVersionMustNotBeSeen) {
  writer_.replace_begins(3, kA, 77);
  section(3, kA, 77);
  writer_.replace_refused();
  EXPECT_THAT(faults(), FieldsAre(0, 1, 0, 0));
}

TEST_F(History, ALostFreeIsCaught) {
  replace();
  EXPECT_THAT(faults(), FieldsAre(0, 0, 1, 0));
  EXPECT_EQ(verdict_.ran_once, 0);
}

TEST_F(History, ARepeatedFreeIsCaughtHoweverLate) {
  replace();
  writer_.freed(kOld);
  age();
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 1));
}

TEST_F(History, FreeingALiveVersionIsCaught) {
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, RetiringAVersionTwiceIsCaught) {
  replace(kOld, kA);
  replace(kOld, kB);
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

void stall(Stream& stream) {
  stream.begin_section(1);
  stream.read(3, kOld, 3);
}

TEST_F(History, AKilledReadersSectionEndsAtItsDeath) {
  const pid_t child = stopped_after(stall);
  replace();
  kill_now(child);
  writer_.freed(kOld);
  age();
  session_.process_dead(child);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_EQ(verdict_.reads, 1);
}

TEST_F(History, SkippingAPausedReaderIsCaughtThoughItNeverResumes) {
  const pid_t child = stopped_after(stall);
  replace();
  writer_.freed(kOld);
  age();
  kill_now(child);
  session_.process_dead(child);
  EXPECT_GE(std::get<0>(faults()), 1);
}

void begin_replacing(Stream& stream) { stream.replace_begins(3, kA, 77); }

TEST_F(History, AKilledWritersReplacementMayNotHaveHappened) {
  killed_after(begin_replacing);
  writer_.still_live(kOld);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_EQ(verdict_.accepted, 0);
}

TEST_F(History, AKilledWritersReplacementMayHaveHappened) {
  killed_after(begin_replacing);
  replace(kA, kB);
  writer_.freed(kA);
  writer_.freed(kOld);
  age();
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_THAT(std::tie(verdict_.accepted, verdict_.ran_once, verdict_.interrupted), FieldsAre(2, 2, 0));
}

TEST_F(History, AKilledWritersReplacementMayBeTakenUpAgain) {
  killed_after(begin_replacing);
  replace();
  writer_.freed(kOld);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_EQ(verdict_.accepted, 1);
}

TEST_F(History, AnUnfinishedReplacementThatHappenedOwesAFree) {
  begin_replacing(writer_);
  reader_.still_live(kA);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 1, 0));
}

TEST_F(History, AKillExcusesOnlyItsVictimsLastFree) {
  replace(kOld, kA);
  replace(kA, kB);
  killed_after([](Stream& stream) {
    stream.freed(kOld);
    stream.freed(kA);
  });
  writer_.freed(kOld);
  writer_.freed(kA);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 1));
  EXPECT_EQ(verdict_.interrupted, 1);
}

TEST_F(History, AKillExcusesNoMissingFree) {
  replace();
  killed_after([](Stream&) {});
  EXPECT_THAT(faults(), FieldsAre(0, 0, 1, 0));
}

TEST_F(History, AnotherHostMayFreeWhatEverySectionHereHasPassed) {
  writer_.applying(5);
  reader_.begin_section(0);
  writer_.applying(9);
  writer_.freed_elsewhere(5);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
}

TEST_F(History, AnotherHostMayNotFreeBehindASectionHere) {
  writer_.applying(5);
  reader_.begin_section(0);
  writer_.applying(9);
  writer_.freed_elsewhere(6);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, AHostThatWasSkippedMayNotReadUntilItCatchesUp) {
  writer_.applying(5);
  writer_.freed_elsewhere(6);
  section(3, kOld, 3);
  writer_.applying(6);
  section(3, kOld, 3);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, ABatchWithNoRecordNeedsNoGracePeriod) {
  writer_.applying(5);
  reader_.begin_section(0);
  writer_.nothing_to_apply(6);
  writer_.freed_elsewhere(6);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
}

TEST_F(History, ABatchWithNoRecordStillWaitsForTheOneBefore) {
  reader_.begin_section(0);
  writer_.applying(5);
  writer_.nothing_to_apply(6);
  writer_.freed_elsewhere(6);
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, AListOfRestoredVersionsMayBeginAgain) {
  writer_.restored(3, kA, 77);
  writer_.restored(4, kB, 78);
  writer_.restore_begins();
  writer_.restored(3, kA, 77);
  section(3, kA, 77);
  section(4, original_tag(4), 4);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
}

TEST_F(History, AVersionFromAnAbandonedListMayNotBeRead) {
  writer_.restored(3, kA, 77);
  writer_.restore_begins();
  writer_.restored(3, kB, 78);
  section(3, kA, 77);
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, ARestoreDoesNotHideAStaleRead) {
  writer_.restored(3, kA, 77);
  section(3, kOld, 3);
  writer_.restore_begins();
  EXPECT_GE(std::get<0>(faults()), 1);
}

TEST_F(History, ATableMayNotBeRestoredUnderAReader) {
  reader_.begin_section(0);
  writer_.restore_begins();
  reader_.end_section();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, ARestoreDoesNotHideAFreeWithNoRetirement) {
  writer_.freed(kOld);
  writer_.restore_begins();
  EXPECT_THAT(faults(), FieldsAre(2, 0, 0, 0));
}

TEST_F(History, ATableInUseMayNotBeRestored) {
  replace();
  writer_.freed(kOld);
  writer_.restore_begins();
  EXPECT_THAT(faults(), FieldsAre(1, 0, 0, 0));
}

TEST_F(History, ReplicasThatHoldTheSameVersionsHaveOneDigest) {
  const auto restored_digest = [](Tag tag) {
    Session other({.rules = 10});
    Stream stream = other.channel().attach();
    stream.restored(3, tag, 77);
    stream.still_live(tag);
    return other.finish().table_digest;
  };
  replace();
  writer_.still_live(kA);
  const std::uint64_t digest = session_.finish().table_digest;
  EXPECT_EQ(digest, restored_digest(kA));
  EXPECT_NE(digest, restored_digest(kB));
}

TEST_F(History, StreamsAreReused) {
  for (int i = 0; i < 1000; ++i) {
    reader_ = session_.channel().attach();
    section(3, kOld, 3);
  }
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_EQ(verdict_.reads, 1000);
}

TEST_F(History, AProducerCanTellThatItWouldWait) {
  kill(session_.checker_pid(), SIGSTOP);
  waitpid(session_.checker_pid(), nullptr, WUNTRACED);
  std::uint64_t reads = 0;
  for (; reader_.has_room(1); ++reads) section(3, kOld, 3);
  while (writer_.has_event_room(1)) writer_.still_live(kOld);
  kill(session_.checker_pid(), SIGCONT);
  writer_.wait_for_event_room(1024);
  section(3, kOld, 3);
  EXPECT_THAT(faults(), FieldsAre(0, 0, 0, 0));
  EXPECT_EQ(verdict_.reads, reads + 1);
}

TEST_F(History, ACheckerThatDiesGivesNoVerdict) {
  kill(session_.checker_pid(), SIGKILL);
  EXPECT_THROW(session_.finish(), std::runtime_error);
}

TEST_F(History, AMalformedStreamGivesNoVerdict) {
  reader_.read(3, kOld, 3);
  EXPECT_THROW(session_.finish(), std::runtime_error);
}

}  // namespace
}  // namespace gracetree::check
