#include <gmock/gmock.h>

#include "cluster/protocol/coordinator/coverage.hpp"
#include "cluster/protocol/flow/outbox.hpp"

namespace gracetree::protocol {
namespace {

Identity identity(std::uint64_t id, std::vector<std::uint32_t> kinds = {}, bool near_root = false) {
  return {
      "host" + std::to_string(id), static_cast<Address>(id + 2), {id}, {1}, "", std::move(kinds), near_root};
}

Claim claim(std::uint64_t passed, std::initializer_list<MemberBit> slots) {
  Claim result{{passed}};
  for (const MemberBit slot : slots) result.cover.insert(slot);
  return result;
}

class ProtocolLedger : public testing::Test {
 protected:
  void commit(std::vector<Control> controls, std::vector<protocol::Run> runs = {}, Position freed = {}) {
    ledger.apply(*encode_batch({ledger.point(), {1}, freed, std::move(runs), std::move(controls)}));
  }
  void join(Identity who) { commit({Join{std::move(who), ledger.point().position}}); }
  void submit(std::uint64_t origin, const Record& record) {
    protocol::Run run;
    run.origin = {origin};
    run.session = {1};
    run.append(record);
    commit({}, {run});
  }
  void pad_to(std::uint64_t position) {
    while (ledger.point().position.value < position) commit({});
  }
  std::uint64_t complete(const std::vector<Claim>& claims) {
    std::vector<const Claim*> pointers;
    pointers.reserve(claims.size());
    for (const Claim& each : claims) pointers.push_back(&each);
    return complete_through(ledger, pointers, {}).value;
  }
  std::vector<std::uint64_t> seats() {
    std::vector<std::uint64_t> ids;
    for (const Member& member : ledger.members()) ids.push_back(member.identity.incarnation.value);
    return ids;
  }

  Ledger ledger;
};

TEST_F(ProtocolLedger, APositionCompletesOnlyWhenClaimsCoverEveryMember) {
  for (std::uint64_t id = 1; id <= 3; ++id) join(identity(id));
  pad_to(20);
  EXPECT_EQ(complete({claim(15, {0, 1}), claim(12, {2})}), 12U);
  EXPECT_EQ(complete({claim(15, {0, 1}), claim(15, {1})}), 2U) << "one member twice is not two members";
  EXPECT_EQ(complete({claim(15, {0, 1}), claim(9, {1, 2}), claim(14, {2})}), 14U)
      << "a stale route is ignored";
  EXPECT_EQ(complete({claim(99, {0, 1, 2})}), 20U);
  EXPECT_EQ(complete({}), 0U);
}

TEST_F(ProtocolLedger, ANewcomerOwesNothingBeforeItsJoinAndInheritsNoClaim) {
  join(identity(1));
  join(identity(2));
  pad_to(9);
  commit({Remove{{2}, Departure::kFenced}});
  join(identity(3));
  pad_to(20);
  ASSERT_EQ(ledger.find({3})->slot, 1U);
  EXPECT_EQ(complete({claim(20, {0})}), 10U);
  EXPECT_EQ(complete({claim(20, {0}), claim(9, {1})}), 10U);
}

TEST_F(ProtocolLedger, MachinesThatRebootInAnotherOrderKeepTheirParentsUntilTheFence) {
  const auto above = [this](std::uint64_t id) {
    std::vector<Address> addresses;
    for (const Member* each : ledger.ancestors(*ledger.find({id}), {.fanout = 2}))
      addresses.push_back(each->identity.address);
    return addresses;
  };
  for (std::uint64_t id = 1; id <= 7; ++id) join(identity(id));
  for (std::uint64_t id = 7; id >= 1; --id) {
    Identity rebooted = identity(id);
    rebooted.incarnation = {100 + id};
    join(rebooted);
  }
  for (std::uint64_t id = 1; id <= 7; ++id) EXPECT_EQ(above(100 + id), above(id)) << id;
}

TEST_F(ProtocolLedger, TheTreeStaysFullAndWritersSitAtTheTop) {
  for (std::uint64_t id = 1; id <= 7; ++id) join(identity(id, {}, id == 6));
  EXPECT_THAT(seats(), testing::ElementsAre(6, 2, 3, 4, 5, 1, 7));
  const auto above = ledger.ancestors(*ledger.find({7}), {.fanout = 2});
  ASSERT_EQ(above.size(), 2U);
  EXPECT_EQ(above[0]->identity.name, "host3");
  EXPECT_EQ(above[1]->identity.name, "host6");
  commit({Remove{{2}}});
  EXPECT_THAT(seats(), testing::ElementsAre(6, 7, 3, 4, 5, 1));
}

TEST_F(ProtocolLedger, ALateJoinNeverBringsBackADepartedIncarnation) {
  const Join early{identity(1), {}};
  commit({early});
  commit({Remove{{1}}, Remove{{2}, Departure::kFenced}});
  EXPECT_FALSE(ledger.accepts(early));
  for (std::uint64_t id = 10; id < 10 + 2 * kMaxMembers; ++id) commit({Remove{{id}}});
  ASSERT_FALSE(ledger.departure({1}));
  EXPECT_FALSE(ledger.accepts(early));
  EXPECT_FALSE(ledger.accepts(Join{identity(2), ledger.point().position}));
  EXPECT_TRUE(ledger.accepts(Join{identity(3), ledger.point().position}));
}

TEST_F(ProtocolLedger, AHandlerWaitsForAnAbleOwnerAndMovesOnlyWhenItDies) {
  join(identity(1));
  submit(1, {.handler_kind = 7, .handler_payload = "file"});
  const PendingHandler& handler = ledger.handlers().begin()->second;
  EXPECT_EQ(handler.owner, Incarnation{});
  join(identity(2, {7}));
  commit({}, {}, ledger.point().position);
  join(identity(3, {7}));
  EXPECT_EQ(handler.owner, Incarnation{2});
  EXPECT_FALSE(handler.maybe_ran);
  commit({Remove{{2}, Departure::kFenced}});
  EXPECT_EQ(handler.owner, Incarnation{3});
  EXPECT_TRUE(handler.maybe_ran);
  commit({Handled{{ledger.handlers().begin()->first}}});
  EXPECT_EQ(ledger.load().handlers, 0U);
}

TEST_F(ProtocolLedger, RetiredBytesAreNeverUnderstatedAndTheLedgerStaysSmall) {
  join(identity(1));
  for (int i = 0; i < 5000; ++i) submit(1, {.update = "x", .retired_bytes = 10});
  EXPECT_LT(encode(ledger).size(), 5000U);
  commit({}, {}, {ledger.last_record().value - 4000});
  EXPECT_GE(ledger.load().retired, 2000U * 10);
  commit({}, {}, ledger.last_record());
  EXPECT_EQ(ledger.load().retired, 0U);
}

TEST_F(ProtocolLedger, RetiredBytesFallSteadilyAsALongHoldIsWorkedOff) {
  join(identity(1));
  constexpr std::uint64_t kRecords = 20'000;
  std::vector<Position> positions;
  for (std::uint64_t i = 0; i < kRecords; ++i) {
    submit(1, {.update = "x", .retired_bytes = 10});
    positions.push_back(ledger.last_record());
  }
  for (std::uint64_t freed = 100; freed <= kRecords; freed += 100) {
    commit({}, {}, positions[freed - 1]);
    ASSERT_GE(ledger.load().retired, (kRecords - freed) * 10);
    ASSERT_LE(ledger.load().retired, (kRecords - freed + freed / 50) * 10);
  }
}

TEST_F(ProtocolLedger, SurvivesEncoding) {
  for (std::uint64_t id = 1; id <= 70; ++id) join(identity(id, {1}));
  submit(3, {.update = "u", .retired_bytes = 9, .handler_kind = 1, .client = 5, .client_sequence = 6});
  commit({Remove{{64}, Departure::kFenced}, Remove{{33}}});
  const auto copy = decode<Ledger>(encode(ledger));
  EXPECT_EQ(encode(copy), encode(ledger));
  EXPECT_EQ(copy.slots(), ledger.slots());
  EXPECT_EQ(copy.load().retired, 9U);
  EXPECT_EQ(copy.load().handlers, kHandlerOverheadBytes);
  EXPECT_EQ(copy.find({70})->slot, 69U);
  EXPECT_EQ(copy.departure({64}), Departure::kFenced);
  ClientSearch search{5, 6};
  EXPECT_TRUE(copy.clients().search("host3", {}, search));
  EXPECT_EQ(search.number, ledger.last_record().value);
}

class ProtocolResend : public ProtocolLedger {
 protected:
  ProtocolResend() {
    join(self);
    join(identity(2));
  }
  void crowd(std::uint64_t origin, std::uint64_t clients) {
    for (std::uint64_t i = 0; i < clients; ++i)
      submit(origin, {.client = ++last_client, .client_sequence = 1});
  }
  std::optional<Admission> resend(std::uint64_t sequence, Position sent_after = {}) {
    return outbox.recall({.client = 1, .client_sequence = sequence, .resent = true, .sent_after = sent_after},
                         ledger);
  }

  const Config config;
  const Identity self = identity(1);
  Outbox outbox{config, self};
  std::uint64_t last_client = 1;
};

TEST_F(ProtocolResend, TellsFoundFromSkippedFromNew) {
  EXPECT_FALSE(resend(1));
  submit(1, {.client = 1, .client_sequence = 3});
  const Position position = ledger.last_record();
  submit(1, {.client = 1, .client_sequence = 1});
  EXPECT_EQ(resend(3).value().position, position);
  EXPECT_EQ(resend(1).value().position, ledger.last_record()) << "it came late, from an earlier incarnation";
  EXPECT_EQ(resend(2).value().refusal, Refusal::kBusy);
  EXPECT_FALSE(resend(4));
}

TEST_F(ProtocolResend, ALoggedRecordIsNeverRefusedHoweverManyClientsCameBetween) {
  submit(1, {.client = 1, .client_sequence = 1});
  crowd(1, 2 * ClientTable::kMaxSpans);
  submit(1, {.client = 1, .client_sequence = 2});
  EXPECT_EQ(resend(1).value().refusal, Refusal::kForgotten);
  EXPECT_EQ(resend(2).value().position, ledger.last_record());
}

TEST_F(ProtocolResend, ClientsThatHaveGoneDoNotMakeANewRecordUnknown) {
  crowd(1, 3 * ClientTable::kMaxSpans);
  EXPECT_FALSE(resend(1, ledger.point().position));
  EXPECT_LT(encode(ledger).size(), 10 * ClientTable::kMaxSpans);
}

TEST_F(ProtocolResend, ANamesakeCastsDoubtOnlyOnWhatWasSentBeforeThisIncarnationJoined) {
  Record record{.client = 1, .client_sequence = 1, .resent = true};
  EXPECT_EQ(outbox.recall(record, ledger, /*has_namesake=*/true).value().refusal, Refusal::kForgotten);
  record.sent_after = ledger.find(self.incarnation)->joined_at;
  EXPECT_FALSE(outbox.recall(record, ledger, /*has_namesake=*/true));
}

TEST_F(ProtocolResend, ACrowdOnAnotherHostForgetsNothingOfThisOne) {
  submit(1, {.client = 1, .client_sequence = 1});
  const Position position = ledger.last_record();
  crowd(2, 3 * ClientTable::kMaxSpans);
  EXPECT_EQ(resend(1).value().position, position);
  EXPECT_FALSE(resend(2));
}

TEST_F(ProtocolLedger, TheFirstApplicationToJoinBarsEveryOther) {
  EXPECT_TRUE(ledger.admits("classifier"));
  commit({Join{identity(1), {}, ""}, Join{identity(2), {}, "classifier"}, Join{identity(3), {}, ""}});
  EXPECT_THAT(seats(), testing::ElementsAre(1, 3));
  EXPECT_FALSE(decode<Ledger>(encode(ledger)).admits("classifier"));
}

TEST_F(ProtocolLedger, KnowsWhichHistoriesItExtends) {
  commit({Begin{{11}}});
  pad_to(5);
  commit({Begin{{12}}});
  EXPECT_EQ(ledger.history(), History{12});
  EXPECT_TRUE(ledger.includes({11}, {5}));
  EXPECT_FALSE(ledger.includes({11}, {6})) << "that position was lost, and used again";
  EXPECT_TRUE(ledger.includes({12}, {6}));
  EXPECT_FALSE(ledger.includes({12}, {7}));
  EXPECT_FALSE(ledger.includes({13}, {1}));
}

TEST_F(ProtocolLedger, TellsAForgottenHistoryFromALostOne) {
  commit({Begin{{1}}});
  pad_to(5);
  for (std::uint64_t root = 2; root <= 256; ++root) commit({Begin{{root}}});
  EXPECT_TRUE(ledger.includes({1}, {5}));
  EXPECT_FALSE(ledger.has_forgotten_root_of({5}));
  commit({Begin{{257}}});
  EXPECT_FALSE(ledger.includes({1}, {5}));
  EXPECT_TRUE(ledger.has_forgotten_root_of({5}));
  EXPECT_FALSE(ledger.has_forgotten_root_of({6})) << "a later root wrote that position, so root 1's was lost";
}

TEST_F(ProtocolLedger, FilesThatAMemberHasYetToPassTakeUpToHalfOfTheLogsRoom) {
  constexpr std::uint64_t kMiB = 1 << 20;
  const Config config{.log_limit = 100 * kMiB};
  const auto load = [&](std::uint64_t bytes) {
    BatchBody body{ledger.point(), {1}};
    body.switches_to = Stage{.load = {1}, .origin = {1}, .file = {.bytes = bytes}};
    body.runs.emplace_back().append({});
    ledger.apply(*encode_batch(std::move(body)));
    ledger = decode<Ledger>(encode(ledger));
  };
  const auto has_room = [&](std::uint64_t log = 0) {
    return ledger.files().has_room_for_load(ledger.freed_through(), log, config.log_limit);
  };
  const auto counted = [&] { return ledger.load_with_files(config).log / kMiB; };
  join(identity(1));
  EXPECT_TRUE(has_room(100 * kMiB));
  load(30 * kMiB);
  const Position first = ledger.last_record();
  EXPECT_EQ(counted(), 0U);
  EXPECT_TRUE(has_room());
  EXPECT_FALSE(has_room(80 * kMiB));
  load(500 * kMiB);
  EXPECT_EQ(counted(), 30U);
  EXPECT_FALSE(has_room());
  commit({}, {}, first);
  EXPECT_EQ(counted(), 0U);
  load(kMiB);  // As a rollback may.
  EXPECT_EQ(counted(), 50U);
  commit({}, {}, ledger.last_record());
  EXPECT_EQ(counted(), 0U);
  EXPECT_TRUE(has_room());
}

}  // namespace
}  // namespace gracetree::protocol
