// What the records of sets mean, on hosts and on coordinators.
#include <fmt/format.h>

#include "classifier/cluster/sets/set_replica.hpp"
#include "classifier/lookup/vector.hpp"
#include "classifier/sets/moment.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

AnyMember coordinator() { return {small_domain(), {.threads = 1, .compact = true}}; }

Prefixes scattered(std::size_t count, std::uint64_t seed = 1) {
  Crowd crowd(seed);
  Prefixes prefixes;
  while (prefixes.size() < count)
    prefixes.push_back({Family::kIpv4, Address::of_ipv4(crowd.below(1ULL << 32)), 32});
  put_in_order(prefixes);
  return prefixes;
}

std::size_t chunks_of(const Domain& domain) {
  return static_cast<std::size_t>(std::ranges::count_if(
      sets::SetStore::find(domain)->chunks, [](const Slot& slot) { return static_cast<bool>(slot.load()); }));
}

void expect_same_members(const Domain& domain, const PlainSet& model, Clusters& clusters) {
  constexpr std::size_t kAsked = 77;
  const AddressSet set = AddressSet::open(domain, "a").value();
  const sets::Moment now(sets::SetStore::find(domain));
  std::array<std::uint32_t, kAsked> fours{};
  std::array<Address, kAsked> sixes;
  for (std::uint32_t& address : fours) address = clusters.address(Family::kIpv4).ipv4();
  for (Address& address : sixes) address = clusters.address(Family::kIpv6);
  std::array<bool, kAsked> has_four{}, has_six{};
  set.contains(fours, has_four);
  set.contains(sixes, has_six);
  for (std::size_t i = 0; i < kAsked; ++i) {
    ASSERT_EQ(has_four[i], plainly_contains(model, Family::kIpv4, Address::of_ipv4(fours[i])));
    ASSERT_EQ(has_six[i], plainly_contains(model, Family::kIpv6, sixes[i]));
    ASSERT_EQ(now.contains(now.named("a"), fours[i]), has_four[i]);
    ASSERT_EQ(now.contains(now.named("a"), sixes[i]), has_six[i]);
  }
}

TEST(Sets, FollowTheModelAndTakeTheSameRoomHoweverTheyCameToBe) {
  const Vectors widest = vectors_in_use;
  for (const std::uint64_t seed : {1, 2}) {
    vectors_in_use = seed == 1 ? widest : Vectors::kBaseline;
    Member host;
    AnyMember other = coordinator();
    Clusters clusters(seed);
    PlainSet model;
    ASSERT_EQ(create_set(host, "a"), create_set(other, "a"));
    for (int step = 0; step < 400; ++step) {
      const bool grows = step / 100 % 2 == 0;
      const std::size_t many = clusters.below(10) == 0 ? 200 : 4;
      const SetLists lists = clusters.change(model, clusters.below(grows ? 2 : 2 * many),
                                             clusters.below(grows ? many : 2), step < 200 ? 20 : 0);
      const Verdict verdict = change_set(host, {.name = "a"}, lists);
      ASSERT_TRUE(verdict.took_effect());
      ASSERT_EQ(change_set(other, {.name = "a"}, lists), verdict);
      host.replica->release(Position{host.position});
      restart_now_and_then(other, 20);
      ASSERT_EQ(prefixes_of(host.domain, "a"), Prefixes(model.begin(), model.end()));
      ASSERT_EQ(list_sets(host.domain), list_sets(other.domain)) << step;
      if (step % 4 == 0) {
        ASSERT_NO_FATAL_FAILURE(expect_same_members(host.domain, model, clusters));
      }
    }
    EXPECT_EQ(host.snapshot(), other.snapshot());
  }
  vectors_in_use = widest;
}

TEST(Sets, AnEditIsJudgedWholeAndOnlyADifferenceMakesARevision) {
  Member host;
  EXPECT_EQ(rejection_of(change_set(host, {.name = "a"})), Rejection::kNoSet);
  ASSERT_EQ(create_set(host, "a"), (Verdict{0, 0}));
  EXPECT_EQ(rejection_of(create_set(host, "a")), Rejection::kSetExists);
  EXPECT_EQ(change_set(host, {.name = "a"}, {.added = entries({"10.0.0.0/8", "10.1.0.0/16", "::/0"})}),
            (Verdict{0, 1}));
  EXPECT_EQ(change_set(host, {.name = "a"}, {.added = entries({"10.0.0.0/8"})}), (Verdict{0, 1}));
  EXPECT_EQ(change_set(host, {.name = "a"}, {entries({"10.0.0.0/8", "10.2.0.0/16"}), entries({"11.0.0.1"})}),
            rejected(Rejection::kAbsent, 1, 1));
  EXPECT_EQ(change_set(host, {.name = "a", .revision = 0}, {.added = entries({"11.0.0.1"})}),
            rejected(Rejection::kOtherRevision, 1));
  EXPECT_EQ(rejection_of(change_set(host, {.name = "a", .id = 2}, {.added = entries({"11.0.0.1"})})),
            Rejection::kNoSet);
  EXPECT_EQ(change_set(host, {.name = "a", .id = 1, .revision = 1}, {entries({"10.0.0.0/8"})}),
            (Verdict{0, 2}));
  EXPECT_EQ(prefixes_of(host.domain, "a"), entries({"10.1.0.0/16", "::/0"}));
  EXPECT_EQ(change_set(host, {SetOperation::kReplace, "a"}, {.added = entries({"::/0", "1.2.3.4"})}),
            (Verdict{0, 3}));
  EXPECT_EQ(change_set(host, {SetOperation::kReplace, "a"}, {.added = entries({"::/0", "1.2.3.4"})}),
            (Verdict{0, 3}));
  EXPECT_EQ(prefixes_of(host.domain, "a"), entries({"1.2.3.4", "::/0"}));
}

TEST(Sets, ARuleNeedsItsSetAndKeepsItFromDeletion) {
  Member host;
  AnyMember other = coordinator();
  for (AnyMember* member : {static_cast<AnyMember*>(&host), &other}) {
    const std::vector lines{parse_rule_line("5 dst not @b action 1")};
    EXPECT_EQ(member->change({parse_edit("insert 1 any"), parse_edit("insert 2 src @a")}, in_table(0)),
              rejected(Rejection::kNoSet, 0, 1));
    EXPECT_EQ(rejection_of(member->load(image_of(lines))), Rejection::kNoSet);
    ASSERT_TRUE(create_set(*member, "a").took_effect() && create_set(*member, "b").took_effect() &&
                member->create("t").took_effect());
    ASSERT_TRUE(member->edit("insert 7 src @a", 1).took_effect() &&
                member->load(image_of(lines)).took_effect());
    AnyMember restored = coordinator();
    restored.restore(member->snapshot());
    for (AnyMember* each : {member, &restored}) {
      EXPECT_EQ(delete_set(*each, "a"), rejected(Rejection::kSetInUse, std::uint64_t{1} << 32 | 7));
      EXPECT_EQ(delete_set(*each, "b"), rejected(Rejection::kSetInUse, 5));
      ASSERT_TRUE(each->edit("replace 7 src 10.0.0.0/8", 1).took_effect());
      EXPECT_TRUE(delete_set(*each, "a").took_effect());
      EXPECT_EQ(rejection_of(each->edit("replace 7 src @a", 1)), Rejection::kNoSet);
    }
  }
}

TEST(Sets, WithPlacedTablesADeletionClosesTheSetUntilAHolderOfAllHasAnswered) {
  Member host;
  // Runs one record through a replica of the sets that takes every table for placed.
  const auto with_placing = [&](bool holds_all, const auto& work) {
    host.replica.reset();
    {
      TableSet tables(host.domain, {.threads = 1});
      SetReplica sets(tables);
      sets.placing = {[] { return true; }, [](const TableReplica&) { return true; },
                      [=] { return holds_all; }};
      work(sets);
    }
    host.replica = make_replica(host.domain, {.threads = 1});
  };
  const auto delete_and_propose = [&] {
    with_placing(false, [&](SetReplica& sets) {
      EXPECT_EQ(sets.decide({Position{++host.position}, set_record({SetOperation::kDelete, "a"})}),
                (Verdict{0, kDeletionIsPending}));
      EXPECT_FALSE(sets.propose({}));
    });
    EXPECT_EQ(rejection_of(host.edit("insert 9 dst @a")), Rejection::kNoSet);
    Member restored;
    restored.restore(host.snapshot());
    EXPECT_TRUE(restored.replica->propose({}));
    std::string outcome;
    with_placing(true, [&](SetReplica& sets) { outcome = sets.propose({}).value().update; });
    return outcome;
  };
  ASSERT_TRUE(create_set(host, "a").took_effect() && host.edit("insert 7 src @a").took_effect());
  const std::string refusal = delete_and_propose();
  ASSERT_TRUE(host.decide({.update = refusal}).took_effect());
  EXPECT_EQ(sets::copy_of_set(host.domain, "a").value().last_user, 7U);
  ASSERT_TRUE(host.edit("replace 7 dst @a").took_effect() && host.edit("delete 7").took_effect());
  const std::string consent = delete_and_propose();
  EXPECT_FALSE(host.decide({.update = refusal}).took_effect());
  ASSERT_TRUE(host.decide({.update = consent}).took_effect());
  EXPECT_TRUE(list_sets(host.domain).empty() && !host.replica->propose({}));
}

TEST(Sets, NeedTheFeatureLevel) {
  Member host;
  const std::string before = host.snapshot();
  for (const std::string& record :
       {set_record({SetOperation::kCreate, "a"}),
        encode_change(kAmpleRoom, std::vector{parse_edit("insert 1 src not 10.0.0.0/8")})})
    EXPECT_EQ(rejection_of(host.decide({.update = record, .feature_level = cluster::FeatureLevel::k0_7})),
              Rejection::kMalformed);
  EXPECT_EQ(host.snapshot(), before);
  EXPECT_EQ(TableAccess::header(host.table).format(), TableHeader::kFormat);
  ASSERT_TRUE(host.edit("insert 1 src not 10.0.0.0/8").took_effect());
  EXPECT_EQ(TableAccess::header(host.table).format(), TableHeader::kFormatWithAddressTerms);
  EXPECT_TRUE(Table::open(host.domain));
}

TEST(Sets, KeepToTheirQuotaAndShareTheRoomWithTheTables) {
  constexpr std::uint64_t kRoom = 24 << 20;
  Member host;
  ASSERT_TRUE(change_set(host, {.operation = SetOperation::kCreate, .name = "a", .quota = 160},
                         {.added = entries({"1.0.0.1", "::1"})})
                  .took_effect());
  EXPECT_EQ(rejection_of(change_set(host, {.name = "a"}, {.added = entries({"1.0.0.2"})})),
            Rejection::kOverQuota);
  EXPECT_EQ(rejection_of(change_set(host, {.operation = SetOperation::kSetQuota, .name = "a", .quota = 159})),
            Rejection::kOverQuota);
  EXPECT_EQ(change_set(host, {SetOperation::kSetQuota, "a"}), (Verdict{0, 0}));
  EXPECT_EQ(change_set(host, {.name = "a", .room = kRoom}, {.added = scattered(2'000'000)}),
            rejected(Rejection::kNoRoom, 0));
  EXPECT_LE(chunks_of(host.domain) * kExtentUnitBytes, kRoom);
  ASSERT_TRUE(change_set(host, {.name = "a", .room = kRoom}, {.added = scattered(300'000)}).took_effect());
  host.replica = make_replica(host.domain, {.threads = 1});
  const std::vector<RuleEdit> insert{{Operation::kInsert, 1, Match{}, {}, {}, 1 << 20}};
  EXPECT_EQ(rejection_of(host.change(insert, in_table(kMainTable, 12 << 20))), Rejection::kNoRoom);
  // A set that is past the room can still shrink.
  EXPECT_TRUE(change_set(host, {.name = "a", .room = 4 << 20}, {scattered(300'000)}).took_effect());
  EXPECT_TRUE(host.change(insert, in_table(kMainTable, 12 << 20)).took_effect());
}

TEST(Sets, AClusterHasAsManyAsPromised) {
  Member host;
  const auto own = [](std::uint32_t number) {
    return Prefixes{{Family::kIpv4, Address::of_ipv4(number), 32}};
  };
  for (std::uint32_t number = 0; number < kMaxSets; ++number)
    ASSERT_TRUE(create_set(host, fmt::format("s{}", number), own(number)).took_effect());
  EXPECT_EQ(rejection_of(create_set(host, "more")), Rejection::kTooManySets);
  for (std::uint32_t number = 0; number < kMaxSets; number += 2)
    ASSERT_TRUE(delete_set(host, fmt::format("s{}", number)).took_effect());
  ASSERT_TRUE(create_set(host, "s0").took_effect());
  Member restored;
  restored.restore(host.snapshot());
  EXPECT_EQ(list_sets(restored.domain), list_sets(host.domain));
  EXPECT_EQ(list_sets(host.domain).front().id, kMaxSets + 1);
  for (std::uint32_t number = 1; number < kMaxSets; number += 2)
    ASSERT_EQ(prefixes_of(restored.domain, fmt::format("s{}", number)), own(number));
}

TEST(Sets, OldBlocksWaitForAReaderAndThenGoBackToTheHeap) {
  Member host;
  const Prefixes all = scattered(1'500'000);
  ASSERT_TRUE(create_set(host, "a", all).took_effect());
  const std::size_t whole = chunks_of(host.domain);
  Prefixes most, rest;
  for (std::size_t i = 0; i < all.size(); ++i) (i / 40 % 50 == 0 ? rest : most).push_back(all[i]);
  {
    Processor reader(host.domain, "reader");
    const Guard section(reader);
    const sets::Moment before(sets::SetStore::find(host.domain));
    ASSERT_TRUE(change_set(host, {.name = "a"}, {most}).took_effect());
    ASSERT_TRUE(create_set(host, "b", scattered(100'000, 2)).took_effect() &&
                delete_set(host, "b").took_effect());
    host.replica = make_replica(host.domain, {.threads = 1});
    host.replica->release(Position{host.position});
    ASSERT_TRUE(create_set(host, "b", scattered(100'000, 3)).took_effect() &&
                delete_set(host, "b").took_effect());
    EXPECT_EQ(before.prefixes(*before.named("a")), all);
  }
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(host.domain.synchronize(), Status::ok);
    host.replica->release(Position{host.position});
  }
  EXPECT_GT(whole, 20U);
  EXPECT_LE(chunks_of(host.domain), 5U);
  EXPECT_EQ(prefixes_of(host.domain, "a"), rest);
}

TEST(Sets, ALargeChangeComesAsALoad) {
  Member host;
  ASSERT_TRUE(create_set(host, "a", entries({"::1"})).took_effect());
  std::string lists;
  Encoder out(lists);
  encode(out, SetLists{.added = scattered(1000)});
  const std::string record = set_record({SetOperation::kReplace, "a"});
  host.header = record.substr(0, record.size() - 4);
  for (const std::string& file : {lists.substr(1), lists}) {
    host.staged = {cluster::LoadId{++host.loads}, file.size(), host.header, false, {}, cluster::kNoPart};
    std::istringstream in(file);
    ASSERT_EQ(host.replica->stage(host.staged, in, {}), cluster::Readiness::kReady);
    EXPECT_EQ(rejection_of(host.switch_over()), file == lists ? Rejection::kNone : Rejection::kMalformed);
  }
  EXPECT_EQ(prefixes_of(host.domain, "a"), scattered(1000));
}

TEST(Sets, DamagedRecordsAndSnapshotsAreRefusedOrMeanSomethingWhole) {
  Member host;
  Clusters clusters(5);
  PlainSet model;
  ASSERT_TRUE(create_set(host, "a", clusters.change(model, 0, 100).added).took_effect());
  const auto damaged = [&](std::string bytes) {
    for (std::uint32_t left = 1 + clusters.below(3); left > 0; --left)
      bytes[1 + clusters.below(bytes.size() - 1)] = static_cast<char>(clusters.below(256));
    return clusters.below(4) == 0 ? bytes.substr(0, 1 + clusters.below(bytes.size())) : bytes;
  };
  int applied = 0;
  for (int round = 0; round < 20'000; ++round) {
    applied += host.decide({.update = damaged(set_record({.name = "a"}, clusters.change(model, 0, 2)))})
                       .took_effect()
                   ? 1
                   : 0;
    if (list_sets(host.domain).empty()) create_set(host, "a");
  }
  EXPECT_GT(applied, 100);
  const Prefixes found = prefixes_of(host.domain, "a");
  EXPECT_TRUE(std::ranges::all_of(found, &IpPrefix::valid) &&
              std::ranges::adjacent_find(found, std::greater_equal{}) == found.end());
  Member small, target;
  ASSERT_TRUE(create_set(small, "a", clusters.change(model, 0, 20).added).took_effect());
  const std::string snapshot = small.snapshot();
  for (int round = 0; round < 1000; ++round) try {
      target.restore(damaged(snapshot));
    } catch (const FormatError&) {  // NOLINT(bugprone-empty-catch): that is the refusal
    }
  target.restore(snapshot);
  EXPECT_EQ(target.snapshot(), snapshot);
}

}  // namespace
}  // namespace gracetree::classifier
