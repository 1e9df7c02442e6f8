// Records from before feature level 0.8 keep the verdicts of span_rule.hpp. What those accept, a replica can
// apply even if its heap has no slack.
#include <sys/mman.h>
#include <unistd.h>

#include "classifier/cluster/replica/kept_sizes.hpp"
#include "classifier/cluster/replica/lookup/lookup_store.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;

RuleEdit insertion(std::uint32_t number, std::optional<std::uint32_t> bytes = {}) {
  return {.operation = Operation::kInsert, .number = number, .match = host_match(number), .bytes = bytes};
}

std::vector<RuleLine> lines_for(std::uint32_t rules) {
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= rules; ++number) lines.push_back({{number, host_match(number)}});
  return lines;
}

// A member with the heap, the cap and the room that a cluster file would give it.
struct SizedMember : Member {
  explicit SizedMember(std::uint64_t heap_bytes)
      : Member(Domain::anonymous({.heap_bytes = heap_bytes,
                                  .retired_limit = heap_bytes / 4,
                                  .max_processors = 64,
                                  .log_reports = false})) {
    level = cluster::FeatureLevel::k0_7;
    cluster::Config config;
    config.heap_bytes = heap_bytes;
    room = room_for(domain, config);
  }

  // As the agent does, it frees what it may and tries again after a shortage.
  Verdict apply(const std::vector<RuleEdit>& edits, bool frees = true) {
    const std::string update = encode_change(room, edits);
    for (int tries = 0;; ++tries) {
      if (frees) replica->release(Position{position});
      try {
        return decide({.update = update, .interrupted = tries != 0});
      } catch (const Error&) {
        if (tries == 10) throw;
      }
      replica->release(Position{position});
      EXPECT_EQ(domain.barrier(20s), Status::ok);
    }
  }

  std::uint64_t footprint() const { return SharedState::of(domain).footprint(table.totals()); }

  // Returns how many rules of this size were taken before the first refusal.
  std::uint32_t fill(std::uint32_t first, std::uint32_t bytes, std::uint32_t at_once) {
    for (std::uint32_t next = first;; next += at_once) {
      std::vector<RuleEdit> edits;
      for (std::uint32_t i = 0; i < at_once; ++i) edits.push_back(insertion(next + i, bytes));
      if (const Verdict verdict = apply(edits); !verdict.took_effect()) {
        EXPECT_EQ(rejection_of(verdict), Rejection::kNoRoom);
        return next - first;
      }
    }
  }

  Conditions room;
};

// Reading each rule would stop a large table's replica for seconds.
TEST(Room, BeginsCountingWithoutReadingTheRules) {
  constexpr std::uint32_t kLarge = 256 << 10;
  SizedMember member(64 * kMiB);
  member.room.retired_reserve.reset();
  for (std::uint32_t number = 1; number <= 20; ++number)
    ASSERT_TRUE(member.apply({insertion(number, number % 2 == 0 ? 1024 : kLarge)}).took_effect());
  ASSERT_EQ(SharedState::of(member.domain).sizes().footprint, 0);

  member.replica.reset();  // Ends its compiler's thread, which may read any rule.
  void* const rule = const_cast<Rule*>(member.table.find({1, host_match(1)}));
  const auto page = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  ASSERT_EQ(::mprotect(rule, page, PROT_NONE), 0);
  const LookupStore store(member.table, SharedState::of(member.domain), {});
  KeptSizes kept(store, SharedState::of(member.domain));
  kept.begin_counting();
  ASSERT_EQ(::mprotect(rule, page, PROT_READ | PROT_WRITE), 0);
  const std::array<BlockSizes::Size, 2> expected{{{1024, 10, 10}, {kLarge, 10, 10}}};
  EXPECT_EQ(kept.get(), BlockSizes(expected, 0));
}

TEST(Room, CountsTheHolesThatDeletionsLeave) {
  SizedMember member(64 * kMiB);
  const std::uint32_t rules = member.fill(1, 4096, 100);
  for (std::uint32_t number = 1; number <= rules; ++number) {
    if (number % 20 != 0) member.apply({{Operation::kErase, number}});
  }
  EXPECT_LT(member.fill(1'000'000, 1024, 100), 4096);
  EXPECT_GE(member.fill(2'000'000, 4096, 1), rules / 20 * 19) << "the holes serve their own size";
}

TEST(Room, CountsTheIndexOfDeletedRules) {
  SizedMember member(32 * kMiB);
  const std::uint32_t rules = member.fill(1, 64, 4096);
  for (std::uint32_t first = 1; first <= rules; first += 4096) {
    std::vector<RuleEdit> edits;
    for (std::uint32_t i = 0; i < 4096; ++i) edits.push_back({Operation::kErase, first + i});
    ASSERT_TRUE(member.apply(edits).took_effect());
  }
  EXPECT_GE(member.footprint(), std::uint64_t{rules} * 96);
  EXPECT_GT(member.fill(1, 65'536, 8), 0);
}

TEST(Room, CountsTheUnusedEndsOfSpans) {
  SizedMember member(64 * kMiB);
  EXPECT_EQ(rejection_of(member.load(image_of(lines_for(50), 700'000), member.room)), Rejection::kNoRoom);
  ASSERT_TRUE(member.load(image_of(lines_for(36), 700'000), member.room).took_effect());
  std::vector<RuleEdit> edits;
  for (std::uint32_t number = 1; number <= 36; ++number) edits.push_back({.number = number, .action = 1});
  EXPECT_EQ(rejection_of(member.apply(edits)), Rejection::kNoRoom);
  edits.resize(16);
  EXPECT_TRUE(member.apply(edits).took_effect());
}

TEST(Room, OfATableThatAnEarlierReleaseLeftPastItStillBoundsAChange) {
  SizedMember member(64 * kMiB);
  ASSERT_TRUE(member.load(image_of(lines_for(48), 700'000), {.room = member.room.room}).took_effect());
  std::vector<RuleEdit> edits;
  for (std::uint32_t number = 1; number <= 16; ++number) edits.push_back({.number = number, .action = 1});
  EXPECT_EQ(rejection_of(member.apply(edits)), Rejection::kNoRoom);
  edits.resize(4);
  EXPECT_TRUE(member.apply(edits).took_effect());
}

TEST(Room, OfARollbackIsLargerOnlyForATableThatIsItselfPastIt) {
  SizedMember member(64 * kMiB);
  const std::string past = image_of(lines_for(40), kMaxRuleBytes),
                    half = image_of(lines_for(20), kMaxRuleBytes);
  EXPECT_EQ(rejection_of(member.load(past, member.room)), Rejection::kNoRoom);
  EXPECT_TRUE(member.load(past, member.room, true).took_effect());
  for (const std::string& image : {image_of(lines_for(1)), half}) {
    member.expect_no_leak();
    ASSERT_TRUE(member.load(image, member.room).took_effect());
  }
  EXPECT_EQ(rejection_of(member.load(half, member.room, true)), Rejection::kNoRoom);
}

TEST(Room, LeavesSpansForASmallLoadUnderAnyCap) {
  const SizedMember member(64 * kMiB);
  cluster::Config config;
  config.heap_bytes = 64 * kMiB;
  config.retired_limit_bytes = kMiB;
  EXPECT_LE(room_for(member.domain, config).room, 52 * kMiB);
}

// The largest change that is accepted also needs a new index.
TEST(Room, LeavesOutTheAgentsRegions) {
  for (const bool handlers : {false, true}) {
    SizedMember member(32 * kMiB);
    cluster::Verdicts verdicts(member.domain, {});
    if (handlers) verdicts.expect_handlers();
    member.room = room_for(member.domain, {});
    ASSERT_TRUE(member.apply({insertion(1000, 128)}).took_effect());
    const std::uint32_t rules = member.fill(1, kMaxRuleBytes, 1);
    std::vector<RuleEdit> edits;
    for (std::uint32_t number = 1001; number <= 4000; ++number) edits.push_back(insertion(number, 128));
    for (std::uint32_t i = 0; i < 12; ++i) edits.push_back({.number = 1 + i % rules, .action = 1});
    ASSERT_NO_THROW(while (!member.apply(edits).took_effect()) edits.pop_back()) << handlers;
    EXPECT_GT(edits.size(), 3004);
  }
}

TEST(Room, ARejectedHandlerIsBarredThoughABlockLiesAtTheTopOfTheHeap) {
  const Domain domain = Domain::anonymous({.heap_bytes = 32 * kMiB, .retired_limit = 8 * kMiB});
  cluster::Verdicts verdicts(domain, {});
  {
    Processor processor(domain, "filler");
    std::vector<Ref> blocks;
    while (Draft draft = processor.allocate(kMaxRuleBytes))
      blocks.push_back(processor.keep(std::move(draft)));
    std::ranges::sort(blocks, {}, &Ref::offset);
    blocks.pop_back();
    for (const Ref block : blocks) ASSERT_EQ(domain.free_now(block), Status::ok);
  }
  ASSERT_NO_THROW(verdicts.note({1}, rejected(Rejection::kAbsent, 0), true));
  EXPECT_TRUE(domain.find_region(cluster::Verdicts::kBarredRegion).empty());
  EXPECT_TRUE(cluster::Verdicts(domain, {1}).bars_handler({1}));
}

// The stage finds no room, and so builds nothing. Then deletions make room before the switch.
TEST(Room, ALoadThatHasRoomOnlyAtItsSwitchIsBuiltThen) {
  SizedMember member(64 * kMiB);
  const std::uint32_t rules = member.fill(1, kMaxRuleBytes, 1);
  const std::string image = image_of(lines_for(30), kMaxRuleBytes);
  ASSERT_EQ(member.stage(image, member.room), cluster::Readiness::kReady);
  for (std::uint32_t number = 1; number <= rules; ++number) member.apply({{Operation::kErase, number}});
  ASSERT_THROW(member.switch_over(), Error);
  member.replica->release(Position{member.position});
  EXPECT_TRUE(member.load(image, member.room).took_effect());
}

// Only the applier opens the gate that holds the old table, and it waits for this build.
TEST(Room, ASwitchThatIsNextDoesNotWaitForItsOwnFrees) {
  SizedMember member(64 * kMiB);
  const std::string image = image_of(lines_for(18), kMaxRuleBytes);
  const std::string header = encode_change({.room = 50 * kMiB, .retired_reserve = 0});
  const auto stage = [&] {
    std::istringstream in(image);
    return member.replica->stage({cluster::LoadId{9}, image.size(), header, false, [] { return true; }}, in,
                                 {});
  };
  for (int loads = 0; loads < 2; ++loads) {
    member.expect_no_leak();
    ASSERT_TRUE(member.load(image, {.room = 50 * kMiB, .retired_reserve = 0}).took_effect());
  }
  const auto began = std::chrono::steady_clock::now();
  EXPECT_THROW(stage(), OutOfRoom);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 9s);
  member.replica->release(Position{member.position});
  EXPECT_EQ(stage(), cluster::Readiness::kReady);
}

TEST(Room, CountsASpanForEachSize) {
  SizedMember member(64 * kMiB);
  std::uint32_t taken = 0;
  for (std::uint32_t number = 1; number <= 100; ++number)
    taken += member.apply({insertion(number, 64 + number * number * 16)}).took_effect() ? 1 : 0;
  EXPECT_THAT(taken, testing::AllOf(testing::Gt(10), testing::Lt(100)));
}

TEST(Room, OfTheLeastHeapTakesInsertionsAndLoads) {
  SizedMember member(16 * kMiB);
  EXPECT_TRUE(member.apply({insertion(1)}).took_effect());
  EXPECT_TRUE(member.load(image_of(lines_for(5000)), member.room).took_effect());
  EXPECT_GT(member.fill(10'000, 64, 1000), 20'000);
}

void advance(Member& member, const std::string& snapshot, std::uint64_t position) {
  std::istringstream in(snapshot);
  member.replica->advance_to(in, Position{position});
}

TEST(Room, ThatLacksASecondTableLeavesReadersTheirOldOne) {
  SizedMember ahead(64 * kMiB);
  SizedMember behind(64 * kMiB);
  ahead.fill(1, 4096, 100);
  behind.restore(ahead.snapshot());
  const TableSummary old = behind.table.summary();
  ahead.apply({{Operation::kErase, 1}});
  EXPECT_THROW(advance(behind, ahead.snapshot(), ahead.position), Error);
  EXPECT_EQ(behind.table.summary().digest, old.digest);
}

TEST(Room, ForTwoTablesIsEnoughToRepeatAnAdvance) {
  SizedMember ahead(64 * kMiB);
  SizedMember behind(64 * kMiB);
  ASSERT_TRUE(ahead.load(image_of(lines_for(5500), 4096), ahead.room).took_effect());
  behind.restore(ahead.snapshot());
  ahead.apply({{Operation::kErase, 1}});
  for (int attempt = 0; attempt < 3; ++attempt) advance(behind, ahead.snapshot(), ahead.position);
  EXPECT_EQ(behind.snapshot(), ahead.snapshot());
  EXPECT_EQ(behind.domain.barrier(50ms), Status::timed_out) << "the old table waits for its gate";
  behind.position = ahead.position;
  behind.expect_no_leak();
}

TEST(Room, ForCountersIsKeptByATableThatAnAdvanceLeavesAsItIs) {
  Member ahead;
  ASSERT_TRUE(ahead.edit("insert 1 dport 1 counter").took_effect());
  ASSERT_TRUE(ahead.edit("insert 2 dport 2 counter expires-in 1h").took_effect());
  Member behind;
  behind.restore(ahead.snapshot());
  advance(behind, ahead.snapshot(), ++ahead.position);
  behind.position = ahead.position;
  for (const char* edit : {"delete 1", "replace 2 no-counter until never"}) {
    EXPECT_TRUE(ahead.edit(edit).took_effect()) << edit;
    EXPECT_TRUE(behind.edit(edit).took_effect()) << edit;
  }
  EXPECT_EQ(behind.snapshot(), ahead.snapshot());
}

TEST(Room, ForEmptyTablesIsEnoughToRestoreThem) {
  SizedMember ahead(64 * kMiB);
  while (
      ahead.change_tables(TableOperation::kCreate, std::to_string(ahead.position), ahead.room).took_effect())
    continue;
  ASSERT_GT(ahead.position, 30);
  SizedMember restored(64 * kMiB);
  restored.restore(ahead.snapshot());
  EXPECT_EQ(restored.snapshot(), ahead.snapshot());
  SizedMember advanced(64 * kMiB);
  advance(advanced, ahead.snapshot(), ahead.position + 1);
  EXPECT_EQ(advanced.snapshot(), ahead.snapshot());
}

// Two members with seven tables, and the room to load one of them again.
class RoomForOneLoad : public testing::Test {
 protected:
  static constexpr TableId kTables = 7;

  void SetUp() override {
    const std::string image = image_of(lines_for(4000), 4096);
    for (TableId table = 1; table <= kTables; ++table) ahead_.create(std::to_string(table));
    for (TableId load = 0; load <= kTables; ++load) {
      Conditions conditions = ahead_.room;
      conditions.table = 1 + load % kTables;
      ASSERT_TRUE(ahead_.load(image, conditions).took_effect());
      ahead_.replica->release(Position{ahead_.position});
    }
    behind_.restore(ahead_.snapshot());
  }

  SizedMember ahead_{256 * kMiB};
  SizedMember behind_{256 * kMiB};
};

TEST_F(RoomForOneLoad, IsEnoughToAdvanceTheOneTableThatChanged) {
  ahead_.edit("delete 1", kTables);
  advance(behind_, ahead_.snapshot(), ahead_.position + 1);
  EXPECT_EQ(behind_.snapshot(), ahead_.snapshot());
}

TEST_F(RoomForOneLoad, IsEnoughToAdvanceEveryTableOnceTheRecordsAreReleased) {
  for (TableId table = 1; table <= kTables; ++table) ahead_.edit("delete 1", table);
  const std::string snapshot = ahead_.snapshot();
  behind_.replica->release(Position{ahead_.position - 1});
  EXPECT_THROW(advance(behind_, snapshot, ahead_.position + 1), Error);
  EXPECT_EQ(behind_.domain.barrier(50ms), Status::timed_out) << "the old tables wait for the last record";
  behind_.replica->release(Position{ahead_.position});
  ASSERT_EQ(behind_.domain.barrier(20s), Status::ok);
  advance(behind_, snapshot, ahead_.position + 1);
  EXPECT_EQ(behind_.snapshot(), snapshot);
}

TEST(Room, IsJudgedAlikeAfterARestoreOrARestart) {
  SizedMember first(64 * kMiB);
  const std::uint32_t rules = first.fill(1, 4096, 100);
  for (std::uint32_t number = 2; number <= rules; number += 2) first.apply({{Operation::kErase, number}});
  SizedMember second(64 * kMiB);
  second.restore(first.snapshot());
  first.replica = make_replica(first.domain);
  EXPECT_EQ(first.fill(1'000'000, 512, 100), second.fill(1'000'000, 512, 100));
  EXPECT_EQ(first.snapshot(), second.snapshot());
}

// One member has applied the earlier release's records, and the other has its snapshot.
TEST(Room, IsCountedFromTheFirstRecordThatAsksForIt) {
  SizedMember first(64 * kMiB);
  const Conditions earlier{.room = first.room.room};
  for (std::uint32_t number = 1; number <= 1000; ++number)
    first.change({insertion(number, number % 2 == 0 ? 16'384 : 64)}, earlier);
  for (std::uint32_t number = 1; number <= 500; ++number) first.change({{Operation::kErase, number}}, {});
  const std::string snapshot = first.snapshot();
  std::istringstream image(snapshot);
  TableList::skip(image);
  EXPECT_FALSE(ImageReader(image).sizes()) << "as in the earlier release's format";
  SizedMember second(64 * kMiB);
  second.restore(snapshot);
  for (SizedMember* member : {&first, &second}) member->apply({insertion(1)});
  EXPECT_EQ(first.footprint(), 12 * kMiB);
  EXPECT_EQ(first.snapshot(), second.snapshot());
}

TEST(Room, OfAChangeThatFailedIsNotKept) {
  SizedMember member(32 * kMiB);
  ASSERT_TRUE(member.apply({insertion(1)}).took_effect());
  const std::uint64_t before = member.footprint();
  std::vector<RuleEdit> edits;
  for (std::uint32_t number = 2; number < 60; ++number) edits.push_back(insertion(number, kMaxRuleBytes));
  EXPECT_THROW(member.change(edits, {.room = kAmpleRoom.room, .retired_reserve = 0}), Error);
  ASSERT_TRUE(member.apply({{.number = 1, .action = 1}}).took_effect());
  ASSERT_TRUE(member.apply({insertion(2)}).took_effect());
  EXPECT_EQ(member.footprint(), before);
}

// Each size in turn has all its versions at once, as behind a stalled reader, and is left spread over twice
// the spans.
void spread_rules(SizedMember& member) {
  std::uint32_t next = 1;
  for (const std::uint32_t bytes : {8192, 16'384, 32'768, 65'536, 131'072}) {
    const std::uint32_t first = next;
    for (; (next - first) * bytes < 6 * kMiB; ++next)
      ASSERT_TRUE(member.apply({insertion(next, bytes)}).took_effect());
    for (std::uint32_t round = 0; round < 4; ++round) {
      for (std::uint32_t number = first; number < next; ++number) {
        if (number % 5 > round) member.apply({{.number = number, .action = round}}, false);
      }
    }
    member.expect_no_leak();
  }
}

TEST(Room, RulesThatReplacementsHaveSpreadAreGatheredForALoad) {
  SizedMember member(64 * kMiB);
  spread_rules(member);
  const std::uint64_t left = member.room.room - member.footprint();
  EXPECT_TRUE(member.load(image_of(lines_for(left / 65'536 + 32), 65'536), member.room).took_effect());
  member.expect_no_leak();
}

TEST(Room, RulesThatReplacementsHaveSpreadAreGathered) {
  SizedMember member(64 * kMiB);
  spread_rules(member);
  const auto before = contents(member.table);
  EXPECT_GT(member.fill(1'000'000, 4096, 100), 1000);
  EXPECT_THAT(contents(member.table), testing::IsSupersetOf(before));
  member.expect_no_leak();
}

// Each batch takes up to the cap, and nothing of it is freed unless one of its records fails.
TEST(Room, RandomHistoriesThatFillItAreApplied) {
  constexpr std::array<std::uint32_t, 9> kSizes = {64,     256,     1024,    3000,   10'000,
                                                   40'000, 100'000, 300'000, 700'000};
  for (std::uint64_t seed = 6; seed <= 9; ++seed) {
    SizedMember member((32 << seed % 2) * kMiB);
    Crowd crowd(seed);
    std::map<std::uint32_t, std::vector<std::uint32_t>> numbers;  // by size
    std::uint32_t next = 1;
    std::uint64_t left = 0;  // of the cap
    for (int step = 0; step < 300; ++step) {
      const std::uint32_t bytes = kSizes[crowd.below(kSizes.size())];
      const bool new_batch = left < share_of_span(bytes) || crowd.below(15) == 0;
      if (new_batch) left = member.room.retired_reserve.value_or(0);
      std::vector<std::uint32_t> after = numbers[bytes];
      const std::uint32_t most = 1 + crowd.below(std::min<std::uint64_t>(4096, left / share_of_span(bytes)));
      const std::uint32_t kind = after.empty() ? 0 : crowd.below(4);
      std::vector<RuleEdit> edits;
      while (edits.size() < (kind < 2 ? most / 4 + 1 : most) && (kind == 0 || !after.empty())) {
        if (kind == 0) {
          edits.push_back(insertion(after.emplace_back(next++), bytes));
          continue;
        }
        std::swap(after[crowd.below(after.size())], after.back());
        edits.push_back({kind == 1 ? Operation::kErase : Operation::kReplace, after.back()});
        if (kind == 1) after.pop_back();
      }
      left -= kind == 1 ? 0 : edits.size() * share_of_span(bytes);
      Verdict verdict;
      ASSERT_NO_THROW(verdict = member.apply(edits, new_batch)) << "seed " << seed << ", step " << step;
      if (verdict.took_effect()) numbers[bytes] = after;
      ASSERT_THAT(rejection_of(verdict), testing::AnyOf(Rejection::kNone, Rejection::kNoRoom));
    }
    member.expect_no_leak();
  }
}

// They were counted against the cap before a load made the blocks larger, and all come in one batch.
TEST(Room, ReplacementsThatFindLargerBlocksAreTakenOnlyWithinAnAllowance) {
  SizedMember first(64 * kMiB);
  ASSERT_TRUE(first.load(image_of(lines_for(10), 65'536), first.room).took_effect());
  const std::vector<RuleEdit> edits{{.number = 7, .action = 1}};
  ASSERT_TRUE(first.change(edits, {.assumed_block = 64}).took_effect());
  SizedMember second(64 * kMiB);
  second.restore(first.snapshot());
  for (SizedMember* member : {&first, &second}) {
    std::map<Rejection, int> verdicts;
    for (int i = 0; i < 2000; ++i) ++verdicts[rejection_of(member->change(edits, {.assumed_block = 64}))];
    EXPECT_EQ(verdicts, (std::map<Rejection, int>{{Rejection::kNone, 127}, {Rejection::kOutgrown, 1873}}));
    EXPECT_TRUE(member->change(edits, {.assumed_block = 65'536}).took_effect());
  }
}

TEST(Room, OldIndexesDoNotPileUpWhileFreesAreHeld) {
  SizedMember member(256 * kMiB);
  ASSERT_TRUE(member.load(image_of(lines_for(1000)), member.room).took_effect());
  member.replica->release(Position{member.position});
  constexpr std::uint32_t kChanges = 20'000;
  for (std::uint32_t i = 0; i < kChanges; ++i)
    member.change({{.number = 5, .match = host_match(10'000 + i)}}, {});
  EXPECT_LT(member.domain.counters().retired_bytes, kChanges * kMinRuleBytes + kMiB);
}

}  // namespace
}  // namespace gracetree::classifier
