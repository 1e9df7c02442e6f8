// The root's own decisions, one at a time.
#include "cluster/protocol/coordinator/sightings.hpp"
#include "cluster/protocol/host/finding_share.hpp"
#include "cluster/protocol/root_rig.hpp"

namespace gracetree::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using ProtocolRoot = RootRig;

class ProtocolTickets : public RootRig, public testing::WithParamInterface<int> {};

TEST_P(ProtocolTickets, AreNotUsedAgainAfterTheStoreIsPutBack) {
  clock_at_start = std::chrono::seconds(GetParam());
  const auto ticket = [this] {
    submit(1, {.handler_kind = 7});
    run_for(100ms);
    return std::pair(ledger.last_record(), ledger.handlers().at(ledger.last_record()).history);
  };
  start();
  join(1);
  const Position pending = ticket().first;
  EXPECT_FALSE(ledger.handlers().at(pending).maybe_ran);
  const std::pair backup(content, ledger);
  const Time copied_at = now;
  std::set<std::pair<Position, std::uint64_t>> tickets;
  for (int restore = 0; restore < 3; ++restore) {
    for (int i = 0; i < 40; ++i) EXPECT_TRUE(tickets.insert(ticket()).second);
    const std::pair lost(ledger.history(), ledger.last_record());
    std::tie(content, ledger) = backup;
    clock_at_start = std::chrono::seconds(GetParam()) - (now - copied_at);
    start();
    const auto fresh = ticket();
    EXPECT_TRUE(tickets.insert(fresh).second);
    EXPECT_FALSE(ledger.handlers().at(fresh.first).maybe_ran);
    EXPECT_TRUE(ledger.handlers().at(pending).maybe_ran) << "it may have run in the part that was lost";
    EXPECT_FALSE(ledger.includes(lost.first, lost.second));
  }
}

INSTANTIATE_TEST_SUITE_P(WithARightAndAWrongClock, ProtocolTickets, testing::Values(1'800'000'000, 0));

TEST(ProtocolSightings, AClockThatStoodStillMakesNoneLaterAndADelayMakesNoneOlder) {
  constexpr Incarnation kHost{7};
  const Time start(100s);
  const Duration behind = 40s;  // The standby's clock.
  Sightings root(1);
  Sightings standby(2);
  root.note(kHost, start);
  ASSERT_TRUE(standby.learn(0, root.answer(standby.ask(start - behind), start), start - behind + 3s));
  standby.compare_clocks(0, root.ask(start + 4s), start - behind + 4s);
  EXPECT_EQ(standby.last(kHost), start - behind);

  // The standby's machine is paused for 5 s, with a question of its own on the way.
  const RecallAnswer late = root.answer(standby.ask(start - behind + 4s), start + 4s);
  const Time now = start + 10s;
  const Time its_now = now - behind - 5s;
  for (int round = 0; round < 2; ++round) {
    const RecallQuestion question = root.ask(now);
    standby.compare_clocks(0, question, its_now);
    ASSERT_TRUE(root.learn(1, standby.answer(question, its_now), now));
    EXPECT_EQ(root.last(kHost), start);
    EXPECT_FALSE(standby.learn(0, late, its_now));
    EXPECT_EQ(standby.last(kHost), its_now - 10s);
  }
}

TEST_F(ProtocolRoot, PositionsHaveNoGapsWithoutHandlers) {
  start();
  join(1);
  start();
  submit(1, {.update = "rule"});
  run_for(100ms);
  EXPECT_EQ(ledger.last_record(), Position{2});
}

class ProtocolNamesakes : public RootRig {
 protected:
  ProtocolNamesakes() {
    start();
    join(1);
    Identity next = host(2);
    next.name = host(1).name;
    request(Join{next, ledger.point().position, ""});
  }

  bool is_taken(std::uint64_t id) {
    const Sequence before = ledger.find({id})->accepted;
    submit(id, {.update = "rule"});
    run_for(100ms);
    return ledger.find({id})->accepted != before;
  }
};

TEST_F(ProtocolNamesakes, TheEarlierOnesLateRecordNeverFollowsTheLaterOnes) {
  EXPECT_TRUE(is_taken(1));
  EXPECT_TRUE(is_taken(2));
  EXPECT_FALSE(is_taken(1));
  start();
  EXPECT_FALSE(is_taken(1));
  EXPECT_TRUE(is_taken(2));
}

TEST_F(ProtocolNamesakes, NorDoesOneThatHasWaitedAtACap) {
  submit(1, {.update = "fills the cap", .retired_bytes = 1'000'000'000});
  run_for(100ms);
  submit(1, {.update = "waits", .retired_bytes = 1});
  run_for(100ms);
  EXPECT_TRUE(is_taken(2));
  answering = {1, 2};
  run_for(1s);
  EXPECT_EQ(ledger.load().retired, 0U);
  EXPECT_EQ(ledger.find({1})->accepted, Sequence{1});
}

TEST_F(ProtocolNamesakes, TheEarlierOnesLoadIsAborted) {
  request(Stage{.load = {9}, .origin = {1}, .session = {1}});
  ASSERT_TRUE(ledger.files().staged());
  EXPECT_TRUE(is_taken(2));
  EXPECT_FALSE(ledger.files().staged());
}

TEST_F(ProtocolNamesakes, TheOrderHoldsWithinOneBatch) {
  submit(2, {.update = "later"});
  EXPECT_FALSE(is_taken(1));
  EXPECT_EQ(ledger.find({2})->accepted, Sequence{1});
}

TEST_F(ProtocolRoot, ItsOwnFrozenTimeIsNobodysSilence) {
  start();
  join(1);
  join(2);
  answering = {1};
  run_for(2s);
  ASSERT_THAT(alerts, ElementsAre("silent-host host2"));
  const Duration before = status().members[1].silent_for.value();
  answering = {};
  run_for(config.link_timeout + config.heartbeat);
  now += 900ms;
  run_for(300ms);
  ASSERT_EQ(status().epoch, Epoch{1});
  EXPECT_FALSE(status().members[0].silent_for);
  EXPECT_LT(status().members[1].silent_for.value(), before + 1200ms);
}

TEST_F(ProtocolRoot, ASecondMachineUnderALiveNameIsRefusedAndNamed) {
  start();
  join(1);
  answering = {1};
  run_for(100ms);
  for (int i = 0; i < 10; ++i) {
    tell(1, Attach{.link = {2}, .name = "host1", .incarnation = {99}});
    EXPECT_EQ(status().children, 1U);
    if (i == 0) {
      EXPECT_EQ(refusals.at(1).reason, Reason::kBusy) << "it may be a quick restart";
    }
    run_for(300ms);
  }
  EXPECT_EQ(refusals.at(1).reason, Reason::kNameTaken);
  EXPECT_THAT(alerts, ElementsAre("duplicate-host host1"));
}

TEST_F(ProtocolRoot, ALateReportDoesNotMakeARestartADuplicate) {
  start();
  join(1);
  for (int i = 0; i < 2; ++i) {
    report(1);
    run_for(10ms);
    tell(1, Attach{.link = {2}, .name = "host1", .incarnation = {99}});
    EXPECT_EQ(refusals.at(1).reason, Reason::kBusy);
    run_for(3s);
  }
}

TEST_F(ProtocolRoot, AMembersForeignCacheIsNoSignOfALostLog) {
  start();
  join(1);
  Attach attach{.link = {1}, .name = "host1", .incarnation = {1}, .have = ledger.point(), .cached = true};
  ++attach.have.hash;
  tell(1, attach);
  EXPECT_EQ(refusals.at(1).reason, Reason::kLogDiffers);
  EXPECT_THAT(alerts, IsEmpty());
  attach.cached = false;
  tell(1, attach);
  EXPECT_THAT(alerts, ElementsAre("log-lost host1"));
}

TEST_F(ProtocolRoot, ARebootProvesNothingOfAMemberThatWasHeardAfterIt) {
  start();
  join(1);
  answering = {1};
  run_for(5s);
  request(Remove{{1}, Departure::kProvenGone, 1});
  answering = {};
  run_for(5s);
  EXPECT_EQ(ledger.members().size(), 1U);
  request(Remove{{1}, Departure::kProvenGone, 4000});
  EXPECT_THAT(ledger.members(), IsEmpty());

  join(2);
  answering = {2};
  run_for(5s);
  answering = {};
  run_for(5s);
  request(Remove{{2}, Departure::kProvenGone, 9000});
  EXPECT_EQ(ledger.members().size(), 1U);
  // The clone is known for good: to a later root, and if it boots again.
  start();
  run_for(5s);
  for (const std::uint64_t booted_ms_ago : {14'000, 4000})
    request(Remove{{2}, Departure::kProvenGone, booted_ms_ago});
  EXPECT_EQ(ledger.members().size(), 1U);
  request(Remove{{2}, Departure::kProvenGone});
  EXPECT_THAT(ledger.members(), IsEmpty());
}

TEST_F(ProtocolRoot, ARebootWithNoFirmwareUuidCountsOnlyOnTheRootsOwnKernel) {
  start();
  join(1);
  run_for(1s);
  request(Remove{{1}, Departure::kProvenGone, 1, "another boot"});
  EXPECT_EQ(ledger.members().size(), 1U);
  request(Remove{{1}, Departure::kProvenGone, 1, "this boot"});
  EXPECT_THAT(ledger.members(), IsEmpty());
}

TEST_F(ProtocolRoot, ACloneThatIsFirstAtAColdStartDoesNotRemoveTheOriginal) {
  start();
  join(1);
  start();
  request(Remove{{1}, Departure::kProvenGone, 3'600'000});
  EXPECT_EQ(ledger.members().size(), 1U);
}

TEST_F(ProtocolRoot, AReportThatWaitedOutAPauseIsNoWordFromItsSender) {
  config.store_timeout = 20s;  // It stays the root through the pause.
  start();
  join(1);
  answering = {1};
  run_for(1s);
  answering = {};
  now += 10s;
  ProgressAck queued{.link = {1}, .batches = ledger.point().batches, .offset = ledger.point().offset};
  queued.claim.cover.insert(ledger.find({1})->slot);
  tell(1, queued);
  run_for(2s);
  request(Remove{{1}, Departure::kProvenGone, 7000});
  EXPECT_THAT(ledger.members(), IsEmpty());
}

TEST_F(ProtocolRoot, ALostLogOutlastsItsHostsSilenceAndTheRootAndAddsNoBatch) {
  start();
  join(1);
  join(2);
  answering = {2};
  const LogPoint end = ledger.point();
  Attach attach{.link = {1}, .name = "host1", .incarnation = {1}, .have = end};
  ++attach.have.hash;
  tell(1, attach);
  run_for(10s);
  start();
  submit(2, {.update = "refused"});
  run_for(10s);
  EXPECT_THAT(alerts, ElementsAre("log-lost host1", "log-lost host1"));
  EXPECT_THAT(status().lost_copies, ElementsAre(LostCopy{"host1", {1}}));
  EXPECT_FALSE(status().members.front().silent_for);
  EXPECT_EQ(ledger.point(), end);

  coordinator->fence({1}, FencedBy::kOperator);
  run_for(1s);
  EXPECT_EQ(ledger.records(), 1U);
  start();
  EXPECT_THAT(status().lost_copies, IsEmpty());
}

TEST_F(ProtocolRoot, NoLoadIsAbortedAndNoSettingMadeWhileTheLogIsLost) {
  start();
  join(1);
  join(2);
  answering = {2};
  request(Stage{.load = {5}, .origin = {2}, .session = {1}});
  ASSERT_TRUE(ledger.files().staged());
  const LogPoint end = ledger.point();
  Attach attach{.link = {1}, .name = "host1", .incarnation = {1}, .have = end};
  ++attach.have.hash;
  tell(1, attach);
  request(Abort{{5}, "its loader has gone"});
  request(Set{ledger.sets(), {{"fanout", 3}}});
  request(Withdraw{{2}, {1}, {}});
  coordinator->propose(Enlist{{"host3", "10.0.0.3", 7410, ""}});
  run_for(20s);
  EXPECT_EQ(ledger.point(), end);

  coordinator->fence({1}, FencedBy::kOperator);
  run_for(1s);
  EXPECT_FALSE(ledger.files().staged());
}

TEST_F(ProtocolRoot, AReplicaThatTheLogKnowsNothingOfIsALostCopyUntilAnotherTakesItsPlace) {
  start();
  for (int i = 0; i < 2; ++i) {
    tell(1, Attach{.link = {1}, .name = "host1", .incarnation = {99}, .have = {.batches = 9}});
    run_for(1s);
  }
  ASSERT_EQ(status().lost_copies.size(), 1U);
  EXPECT_EQ(status().lost_copies.front().incarnation, Incarnation{99});
  join(1);
  answering = {1};
  run_for(1s);
  EXPECT_THAT(status().lost_copies, IsEmpty());
}

TEST_F(ProtocolRoot, ALaterRootKnowsWhichHostsTheProgramHasPoweredOff) {
  start();
  join(1);
  join(2);
  coordinator->fence({1}, FencedBy::kProgram);
  coordinator->fence({2}, FencedBy::kOperator);
  run_for(100ms);
  start();
  EXPECT_THAT(status().powered_off, ElementsAre("host1"));
  Identity back = host(1);
  back.incarnation = {11};
  request(Join{back, ledger.point().position, ""});
  EXPECT_THAT(status().powered_off, IsEmpty());
}

TEST_F(ProtocolRoot, TwoHostsThatTakeTheLastRoomForHandlersBothGoOn) {
  config.handler_limit = 1000;
  start();
  const std::string payload(900, 'p');
  for (const std::uint64_t id : {1, 2}) join(id);
  for (const std::uint64_t id : {1, 2}) submit(id, {.handler_kind = 7, .handler_payload = payload});
  run_for(100ms);
  EXPECT_EQ(ledger.handlers().size(), 2U);
}

TEST(ProtocolFindings, EveryHostGetsItsShareOfThePlacesAndEveryFindingItsTurn) {
  Findings all;
  for (std::uint64_t id = 0; id < 2 * kMaxFindings; ++id)
    all.findings.push_back({{1}, {.kind = "stall", .id = id}});
  all.findings.push_back({{2}, {.kind = "stall", .id = 2 * kMaxFindings}});
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::set<std::uint64_t> sent;
  for (int round = 0; round < 30; ++round) {
    const Findings chosen = share_places(all, random);
    ASSERT_EQ(chosen.findings.size(), kMaxFindings);
    EXPECT_TRUE(chosen.partial);
    EXPECT_EQ(std::ranges::count(chosen.findings, Incarnation{2}, &Finding::incarnation), 1);
    for (const Finding& finding : chosen.findings) sent.insert(finding.notice.id);
  }
  EXPECT_EQ(sent.size(), all.findings.size());
}

TEST_F(ProtocolRoot, ARunOverALoweredCapGoesOnceNothingElseIsRetired) {
  config.retired_limit = 100'000;
  start();
  join(1);
  answering = {1};
  submit(1, {.update = "large", .retired_bytes = 500'000});
  run_for(100ms);
  submit(1, {.update = "small", .retired_bytes = 1});
  run_for(100ms);
  EXPECT_EQ(ledger.records(), 2U);
}

TEST_F(ProtocolRoot, SmallRunsDoNotStarveALargeOneNearTheCap) {
  config.retired_limit = 1000;
  start();
  join(1);
  join(2);
  answering = {1, 2};
  submit(2, {.update = "small", .retired_bytes = 100});
  run_for(50ms);
  // Frees lag two rounds behind, so something is always retired while the small runs keep coming.
  std::deque<Position> lag(2, ledger.point().position);
  for (int round = 0; round < 20 && ledger.find({1})->accepted == Sequence{}; ++round) {
    pass_at_most = lag.front();
    lag.pop_front();
    submit(2, {.update = "small", .retired_bytes = 100});
    if (round == 5) submit(1, {.update = "large", .retired_bytes = 950});
    run_for(50ms);
    lag.push_back(ledger.point().position);
    EXPECT_LE(ledger.load().retired, 1000U);
  }
  EXPECT_EQ(ledger.find({1})->accepted, Sequence{1});
}

TEST_F(ProtocolRoot, ARunThatIsNeverWithdrawnDoesNotKeepTheCapClosed) {
  config.retired_limit = 1000;
  start();
  join(1);
  join(2);
  answering = {2};
  submit(2, {.update = "held", .retired_bytes = 500});
  run_for(50ms);
  submit(1, {.update = "too large, and its origin falls silent", .retired_bytes = 600});
  submit(2, {.update = "fits", .retired_bytes = 100});
  run_for(700ms);
  EXPECT_EQ(ledger.load().retired, 600U);
  EXPECT_EQ(ledger.find({1})->accepted, Sequence{});
}

TEST_F(ProtocolRoot, ATakeoverEndsThoughEachSliceOfItsReplayOutlastsItsPlace) {
  start();
  join(1);
  for (int i = 0; i < 9; ++i) {
    submit(1, {.update = std::string(100'000, 'x')});
    run_for(100ms);
  }
  const Position end = ledger.point().position;
  restart();
  // Six quick polls claim the head, read a page and apply a slice. Then the process is held up for too long.
  for (int round = 0; round < 20 && !status().is_root; ++round) {
    now += 2 * config.store_timeout;
    run_for(6ms);
  }
  ASSERT_TRUE(status().is_root);
  EXPECT_GT(status().epoch, Epoch{3});
  EXPECT_EQ(status().committed, end);
}

std::string from_hex(std::string_view hex) {
  std::string bytes;
  for (; !hex.empty(); hex.remove_prefix(2))
    bytes.push_back(static_cast<char>(std::stoi(std::string(hex.substr(0, 2)), nullptr, 16)));
  return bytes;
}

// The values are as release 0.3.0 stored them: two joins and a leave, and then three records.
class ProtocolFormat1 : public RootRig, public testing::WithParamInterface<bool> {
 protected:
  ProtocolFormat1() {
    config.cluster_id = 9;
    content[batch_key(1)] = share(from_hex(
        "010a00000000010000030005686f737430030b010570726f6f66010701000005686f737431040c0100000000010c00"));
    content[batch_key(2)] = share(from_hex(
        "010a0101e5efcdc3f78aa2ab6faf020101010b0101001c0a0566697273748002050105067365636f6e6407046669"
        "6c6508000000"));
    std::string head = from_hex("010901004d020102059bc2f5c289a68ac59b01e3040200");
    if (GetParam()) {
      content["ledger"] = share(from_hex(
          "0102059bc2f5c289a68ac59b01e304000000000104020105686f737430030b010570726f6f660107010001010301"
          "00010c000100010480040103070466696c650b000105000101020200"));
    } else {
      head[head.size() - 2] = 0;
    }
    content[kHeadKey] = share(head);
  }
};

TEST_P(ProtocolFormat1, OpensWhole) {
  std::vector<std::string> records;
  for (const std::uint64_t number : {1, 2}) {
    const Delivery batch(open_batch(content[batch_key(number)]));
    EXPECT_TRUE(batch.format1());
    batch.for_each_record([&](const LoggedRecord& record) {
      records.push_back(std::to_string(record.position.value) + " " + std::string(record.update) + " " +
                        std::to_string(record.retired_bytes) + " " + std::string(record.handler_payload));
    });
    ledger.apply(*open_batch(batch.frame()));
  }
  EXPECT_THAT(records, ElementsAre("2 first 256 ", "3 second 256 file", "4  0 "));
  EXPECT_EQ(ledger.departure({12}), Departure::kLeft);

  start();
  EXPECT_EQ(status().records, 2U);
  EXPECT_EQ(status().retired_bytes, 512U);
  EXPECT_EQ(status().pending_handlers, 1U);
  EXPECT_EQ(status().members.at(0).identity.evidence, "proof");
  submit(11, {.update = "third"});
  run_for(100ms);
  start();
  EXPECT_EQ(status().records, 3U);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutASavedLedger, ProtocolFormat1, testing::Bool());

}  // namespace
}  // namespace gracetree::protocol
