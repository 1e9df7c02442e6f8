// The rule of capacity.hpp can be worked out by hand, and members can apply whatever it accepts.
#include "classifier/cluster/replica/capacity.hpp"

#include <latch>
#include <sstream>

#include "host/heap/tidying.hpp"
#include "host/segment/attachment.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;
constexpr std::uint64_t kHeap = 96 * kMiB, kCap = kHeap / 4;
constexpr std::uint64_t kPlainRule = 160;

// As an agent makes it.
Domain members_domain() {
  Options options{.heap_bytes = kHeap, .retired_limit = kCap, .max_processors = 64, .log_reports = false};
  options.membership = {Membership::State::joined};
  return Domain::anonymous(options);
}

std::uint64_t occupied(const Domain& domain) {
  return host::Tidying::occupied_bytes(host::Attachment::of(domain).tracker.heap);
}

RuleEdit insertion(std::uint32_t number, std::uint32_t bytes) {
  RuleEdit edit =
      parse_edit("insert 1 src 0.0.0.1" + (bytes > 512 ? " comment " + std::string(100, 'x') : ""));
  edit.number = number;
  edit.bytes = bytes;
  return edit;
}

std::string image_with(std::uint32_t rules, std::uint32_t bytes) {
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= rules; ++number) lines.push_back({{number, host_match(number)}});
  return image_of(lines, bytes);
}

// A host and a coordinator. No call is repeated: a record that meets a shortage fails the test.
class Capacity : public testing::Test {
 protected:
  Conditions conditions(TableId table, HeldRule rule = HeldRule::kOrdinary) const {
    Conditions own = room_;
    own.table = table;
    own.held_rule = rule;
    return own;
  }
  Rejection decide(const std::string& update) {
    const cluster::Record record{.update = update, .reclaimed = reclaimed_};
    const Verdict verdict = coordinator_.decide(record);
    EXPECT_EQ(host_.decide(record), verdict);
    return rejection_of(verdict);
  }
  Rejection change(TableId table, const std::vector<RuleEdit>& edits, HeldRule rule = HeldRule::kOrdinary) {
    return decide(encode_change(conditions(table, rule), edits));
  }
  Rejection change_tables(TableOperation operation, const std::string& name) {
    Conditions header = conditions(kMainTable);
    header.operation = operation;
    header.table_name = name;
    return decide(encode_change(header));
  }
  Rejection load(TableId table, std::uint32_t rules, std::uint32_t bytes = kMinRuleBytes) {
    const std::string image = image_with(rules, bytes);
    const auto on = [&](AnyMember& member) {
      EXPECT_EQ(member.stage(image, conditions(table)), cluster::Readiness::kReady);
      const Verdict verdict =
          member.decide({.update = member.header, .staged = &member.staged, .reclaimed = reclaimed_});
      if (!verdict.took_effect()) member.replica->discard(member.staged.load);
      return verdict;
    };
    const Verdict verdict = on(coordinator_);
    EXPECT_EQ(on(host_), verdict);
    return rejection_of(verdict);
  }
  void let_frees_run() {
    reclaimed_ = Position{host_.position};
    for (const AnyMember* member : {static_cast<AnyMember*>(&host_), &coordinator_}) {
      member->replica->release(reclaimed_);
      ASSERT_EQ(member->domain.barrier(), Status::ok);
    }
  }
  // Only ends a run that has failed.
  void await_tidiness(std::uint64_t most) {
    for (const auto deadline = std::chrono::steady_clock::now() + 60s;; std::this_thread::sleep_for(20ms)) {
      let_frees_run();
      if (std::max(occupied(host_.domain), occupied(coordinator_.domain)) <= most) return;
      ASSERT_LT(std::chrono::steady_clock::now(), deadline)
          << occupied(host_.domain) / kMiB << " and " << occupied(coordinator_.domain) / kMiB << " MiB";
    }
  }

  Member host_{members_domain(), {.threads = 1}};
  AnyMember coordinator_{members_domain(), {.threads = 1, .compact = true}};
  Conditions room_{.room = 64 * kMiB, .retired_reserve = kCap};
  Position reclaimed_{};
};

// A record has its room in whole MiB. Beside one named table, the least holds this many plain rules and 64
// bytes.
constexpr std::uint32_t kRulesInLeastRoom = 5734;

constexpr std::uint32_t kLarge = 64 << 10;  // 160 such rules take 10 MiB

TEST_F(Capacity, ALoadsRoomIsJudgedAtItsSwitch) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  ASSERT_EQ(load(1, 640, kLarge), Rejection::kNone);
  let_frees_run();
  const std::string image = image_with(320, kLarge);
  std::vector<RuleEdit> insertions, deletions;
  for (std::uint32_t number = 1000; number < 1160; ++number) {
    insertions.push_back(insertion(number, kLarge));
    deletions.push_back({Operation::kErase, number});
  }
  const auto switch_over = [&] {
    const Verdict verdict = host_.decide(
        {.update = host_.header, .staged = &host_.staged, .reclaimed = Position{host_.position}});
    if (!verdict.took_effect()) host_.replica->discard(host_.staged.load);
    return rejection_of(verdict);
  };
  ASSERT_EQ(host_.stage(image, conditions(kMainTable)), cluster::Readiness::kReady);
  ASSERT_TRUE(host_.change(insertions, conditions(1)).took_effect());
  EXPECT_EQ(switch_over(), Rejection::kNoRoom);

  // A load that had no room when it was staged has it at the switch. The applier then stages it again.
  ASSERT_EQ(host_.stage(image, conditions(kMainTable)), cluster::Readiness::kReady);
  ASSERT_TRUE(host_.change(deletions, conditions(1)).took_effect());
  EXPECT_THROW(switch_over(), Error);
  host_.replica->release(Position{host_.position});
  ASSERT_EQ(host_.stage(image, conditions(kMainTable)), cluster::Readiness::kReady);
  EXPECT_EQ(switch_over(), Rejection::kNone);
}

TEST_F(Capacity, AFullRoomIsRestoredAndAdvancedToAndThenJudgedAlike) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  ASSERT_EQ(load(1, 400, kLarge), Rejection::kNone);
  std::uint32_t next = 1;
  while (change(kMainTable, {insertion(next, next % 2 == 0 ? kLarge : 4096)}) == Rejection::kNone) ++next;
  for (std::uint32_t number = 4; number < next; number += 4)
    ASSERT_EQ(change(kMainTable, {{Operation::kErase, number}}), Rejection::kNone);
  let_frees_run();

  Member late(members_domain(), {.threads = 1});
  late.restore(coordinator_.snapshot());
  EXPECT_TRUE(late.snapshot() == host_.snapshot());
  while (change(kMainTable, {insertion(next, 20'000)}) == Rejection::kNone) ++next;
  late.position = host_.position;
  late.replica->release(Position{late.position - 1});
  std::istringstream later(coordinator_.snapshot());
  late.replica->advance_to(later, Position{late.position});
  EXPECT_TRUE(late.snapshot() == host_.snapshot());

  late.replica->release(Position{late.position});
  for (Rejection verdict = Rejection::kNone; verdict == Rejection::kNone; ++next) {
    const std::string update = encode_change(conditions(kMainTable), {{insertion(next, 256)}});
    verdict = decide(update);
    ASSERT_EQ(rejection_of(late.decide({.update = update, .reclaimed = reclaimed_})), verdict);
  }
}

TEST_F(Capacity, ARollbackNeedsRoomAsALoadDoes) {
  ASSERT_EQ(load(kMainTable, 640, kLarge), Rejection::kNone);
  const auto roll_back_to = [&](std::uint32_t rules) {
    host_.replica->release(Position{host_.position});
    return rejection_of(host_.load(image_with(rules, kLarge), conditions(kMainTable), true));
  };
  EXPECT_EQ(roll_back_to(640), Rejection::kNoRoom);
  EXPECT_EQ(roll_back_to(480), Rejection::kNone);
}

TEST_F(Capacity, TheRoomTakesExactlyWhatTheSizesSay) {
  room_.room = kMiB;
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  EXPECT_EQ(load(1, kRulesInLeastRoom + 1), Rejection::kNoRoom);
  ASSERT_EQ(load(1, 2000), Rejection::kNone);
  ASSERT_EQ(load(kMainTable, kRulesInLeastRoom - 2001), Rejection::kNone);
  EXPECT_EQ(change(1, {insertion(5000, 144)}), Rejection::kNoRoom);
  EXPECT_EQ(change(1, {insertion(5000, 128)}), Rejection::kNone);
  EXPECT_EQ(change(kMainTable, {insertion(5000, 64)}), Rejection::kNoRoom);
  EXPECT_EQ(change_tables(TableOperation::kCreate, "more"), Rejection::kNoRoom);
  ASSERT_EQ(change(1, {{Operation::kErase, 1}, {Operation::kErase, 2}}), Rejection::kNone);
  EXPECT_EQ(change(kMainTable, {insertion(5000, 224)}), Rejection::kNone)
      << "any deletion makes room for any rule";
  EXPECT_EQ(change(kMainTable, {{.number = 5000, .bytes = 240}}), Rejection::kNoRoom);
}

TEST_F(Capacity, ALoadNeedsRoomForBothTablesButASmallOneForNoMoreThanItself) {
  constexpr std::uint32_t kBlock = 64 << 10;
  room_.room = 48 * kMiB;  // With 8 MiB more, that holds 894 such rules.
  ASSERT_EQ(load(kMainTable, 500, kBlock), Rejection::kNone);
  EXPECT_EQ(load(kMainTable, 395, kBlock), Rejection::kNoRoom);
  ASSERT_EQ(load(kMainTable, 394, kBlock), Rejection::kNone);
  let_frees_run();
  room_.room = kMiB;
  EXPECT_EQ(load(kMainTable, 128, kBlock), Rejection::kNoRoom);
  EXPECT_EQ(load(kMainTable, 127, kBlock), Rejection::kNone);
}

TEST_F(Capacity, ATableMayAlwaysHaveAFewRules) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  ASSERT_EQ(load(kMainTable, 10'000), Rejection::kNone);
  room_.room = kMiB;
  EXPECT_EQ(load(1, kOwnRoom / kPlainRule + 1), Rejection::kNoRoom);
  EXPECT_EQ(load(1, kOwnRoom / kPlainRule - 1), Rejection::kNone);
  EXPECT_EQ(change(1, {insertion(5000, 64)}), Rejection::kNone);
  EXPECT_EQ(change(1, {insertion(5001, 64)}), Rejection::kNoRoom);
}

TEST_F(Capacity, ADeletedTableKeepsItsRoomUntilItIsFreedButNotFromAnEmergency) {
  room_.room = kMiB;
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  ASSERT_EQ(load(1, 1000), Rejection::kNone);
  ASSERT_EQ(load(kMainTable, kRulesInLeastRoom - 1001), Rejection::kNone);
  ASSERT_EQ(change_tables(TableOperation::kDelete, "t"), Rejection::kNone);
  restart_now_and_then(coordinator_, 1);
  EXPECT_EQ(change(kMainTable, {insertion(5000, 64)}), Rejection::kNone);
  EXPECT_EQ(change(kMainTable, {insertion(5001, 64)}), Rejection::kNoRoom);
  EXPECT_EQ(change(kMainTable, {insertion(5001, 64)}, HeldRule::kEmergency), Rejection::kNone);
  let_frees_run();
  EXPECT_EQ(change(kMainTable, {insertion(5002, 64)}), Rejection::kNone);
}

TEST_F(Capacity, SmallTablesShareSpans) {
  constexpr TableId kTables = 200;
  const auto fill = [&](TableId table) {
    ASSERT_EQ(change_tables(TableOperation::kCreate, std::to_string(table)), Rejection::kNone);
    for (std::uint32_t number = 1; number <= 10; ++number)
      ASSERT_EQ(change(table, {insertion(number, 64)}), Rejection::kNone);
  };
  fill(1);
  let_frees_run();
  const std::uint64_t blocks = host_.domain.census().bytes, spans = occupied(host_.domain);
  for (TableId table = 2; table <= kTables + 1; ++table) fill(table);
  EXPECT_LT((host_.domain.census().bytes - blocks) / kTables, 64'000);
  EXPECT_LT(occupied(host_.domain) - spans, kTables * kBytesOfTable / 2 + 4 * kMiB);
  const auto rules = contents(Table::open(host_.domain, "7").value());
  for (TableId table = 8; table <= kTables + 1; ++table)
    ASSERT_EQ(change_tables(TableOperation::kDelete, std::to_string(table)), Rejection::kNone);
  const std::uint64_t before = host_.domain.census().live_blocks;
  let_frees_run();
  EXPECT_LE(host_.domain.census().live_blocks, before - (kTables - 6) * 12);
  EXPECT_EQ(contents(Table::open(host_.domain, "7").value()), rules);
}

// The tables of the earlier level have spans of their own, which are then worth more than their rules.
TEST_F(Capacity, TablesFromBeforeTheUpgradeGiveUpTheirSpans) {
  host_.level = coordinator_.level = cluster::FeatureLevel::k0_7;
  for (TableId table = 1; table <= 5; ++table) {
    ASSERT_EQ(change_tables(TableOperation::kCreate, std::to_string(table)), Rejection::kNone);
    ASSERT_EQ(change(table, {insertion(1, 64), insertion(2, 128)}), Rejection::kNone);
  }
  host_.level = coordinator_.level = cluster::FeatureLevel::k0_8;
  for (TableId table = 1; table <= 5; ++table) {
    for (std::uint32_t bytes = 256; bytes <= 32 << 10; bytes *= 2)
      ASSERT_EQ(change(table, {insertion(bytes, bytes)}), Rejection::kNone);
  }
  const std::string snapshot = host_.snapshot();
  ASSERT_GT(occupied(host_.domain), kHeap);
  await_tidiness(kHeap);
  EXPECT_TRUE(host_.snapshot() == snapshot);
  EXPECT_TRUE(coordinator_.snapshot() == snapshot);
}

// Each size in turn fills the room, and then loses all but one rule in each span.
TEST_F(Capacity, HolesOfOneSizeServeAnother) {
  std::uint32_t next = 1;
  for (const std::uint32_t bytes : {64, 4096, 8192, 16'384, 32'768, 65'536}) {
    const std::uint32_t first = next, at_once = std::min<std::uint32_t>(4096, kMiB / bytes);
    for (;; next += at_once) {
      std::vector<RuleEdit> edits;
      for (std::uint32_t number = next; number < next + at_once; ++number)
        edits.push_back(insertion(number, bytes));
      if (bytes == 64)
        std::ranges::for_each(edits, [](RuleEdit& edit) { edit.match = host_match(edit.number); });
      if (change(kMainTable, edits) != Rejection::kNone) break;
    }
    EXPECT_GT(list_tables(host_.domain).front().size_bytes, room_.room - 2 * kMiB);
    await_tidiness(kHeap);
    for (std::uint32_t number = first; number < next;) {
      std::vector<RuleEdit> edits;
      for (const std::uint32_t end = number + at_once; ++number < end;)
        edits.push_back({Operation::kErase, number});
      ASSERT_EQ(change(kMainTable, edits), Rejection::kNone);
    }
    let_frees_run();
  }
  EXPECT_TRUE(host_.snapshot() == coordinator_.snapshot());
}

// An index shrinks only by further edits, and none come.
TEST_F(Capacity, AnIndexThatHasLostItsRulesIsMadeAnew) {
  ASSERT_EQ(load(kMainTable, 40'000), Rejection::kNone);
  std::vector<RuleEdit> edits;
  for (std::uint32_t number = 101; number <= 40'000; ++number) edits.push_back({Operation::kErase, number});
  ASSERT_EQ(change(kMainTable, edits), Rejection::kNone);
  ASSERT_GT(host_.table.index().shape().bytes(), kMiB);
  const auto rules = contents(host_.table);
  // Each size takes a span, and so the spans in use pass the heap.
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  for (std::uint32_t bytes = 128; bytes < 32 << 10; bytes += bytes / 8)
    ASSERT_EQ(change(1, {insertion(bytes, bytes)}), Rejection::kNone);
  Processor reader(host_.domain, "reader");
  const auto index_bytes = [&] {
    const Guard section(reader);
    return host_.table.index().shape().bytes();
  };
  for (const auto deadline = std::chrono::steady_clock::now() + 60s; index_bytes() > kBytesOfTable / 2;) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    let_frees_run();
    std::this_thread::sleep_for(20ms);
  }
  const Guard section(reader);
  EXPECT_EQ(contents(host_.table), rules);
}

class RandomHistories : public Capacity, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr TableId kTables = 5;
  using Rules = std::map<std::uint32_t, std::uint32_t>;  // the blocks, by number

  // As an operator would work it out.
  static std::uint64_t size_of(const Rules& rules) {
    std::uint64_t size = 0;
    for (const auto& [number, block] : rules) size += block + 96;
    return size;
  }
  std::uint64_t used() const {
    std::uint64_t sum = kTables * (128 << 10);
    for (const Rules& rules : tables_) sum += size_of(rules);
    return sum;
  }
  std::uint32_t any_block() {
    const std::uint32_t least = 64U << dice_.below(14);
    return static_cast<std::uint32_t>(Domain::rounded_bytes(least + (dice_.below(4) == 0 ? least / 2 : 0)));
  }

  void load_any(TableId table) {
    const std::uint32_t block = any_block();
    const std::uint64_t old = size_of(tables_[table]), others = used() - old;
    const auto count = static_cast<std::uint32_t>(
        std::min<std::uint64_t>(dice_.below(left_of(room_.room, used()) + 12 * kMiB) / (block + 96), 30'000));
    const std::uint64_t next = std::uint64_t{count} * (block + 96);
    const bool fits = old + next - std::min({old, next, 8 * kMiB}) <=
                      std::max({left_of(room_.room, others), old, std::uint64_t{32 << 10}});
    ASSERT_EQ(load(table, count, block), fits ? Rejection::kNone : Rejection::kNoRoom);
    if (!fits) return;
    unfreed_ += old;
    tables_[table].clear();
    for (std::uint32_t number = 1; number <= count; ++number) tables_[table][number] = block;
  }

  // Insertions, deletions of most rules, or replacements with another size.
  void edit_any(TableId table) {
    const std::uint32_t kind = dice_.below(4), block = any_block();
    const std::uint64_t most =
        std::min<std::uint64_t>(1 + dice_.below(4096), cap_left_ / share_of_span(block));
    Rules after = tables_[table];
    std::vector<RuleEdit> edits;
    while (kind < 2 && edits.size() < most) {
      edits.push_back(insertion(++last_number_, block));
      edits.back().match = host_match(last_number_);
      after[last_number_] = block;
    }
    for (const auto& [number, old] : tables_[table]) {
      if (kind == 2 && edits.size() < kMaxEditsInRecord && dice_.below(10) != 0) {
        edits.push_back({Operation::kErase, number});
        after.erase(number);
      } else if (kind == 3 && edits.size() < most && block >= 256 && dice_.below(3) == 0) {
        edits.push_back({.number = number, .bytes = after[number] = block});
      }
    }
    const std::uint64_t old = size_of(tables_[table]), next = size_of(after);
    const bool fits = next <= old || next <= 32 << 10 || used() + unfreed_ + next - old <= room_.room;
    ASSERT_EQ(change(table, edits), fits ? Rejection::kNone : Rejection::kNoRoom);
    refusals_ += fits ? 0 : 1;
    if (!fits) return;
    tables_[table] = std::move(after);
    if (kind != 2) cap_left_ -= edits.size() * share_of_span(block);
  }

  Crowd dice_{GetParam()};
  std::array<Rules, kTables + 1> tables_;
  std::uint64_t unfreed_ = 0, cap_left_ = 0;
  std::uint32_t last_number_ = 100'000;
  int refusals_ = 0;
};

// In each round a reader stalls while the tables take a load and as much as the cap lets in.
TEST_P(RandomHistories, AreJudgedAsTheManualSaysAndAppliedBehindAStalledReader) {
  for (TableId table = 1; table <= kTables; ++table)
    ASSERT_EQ(change_tables(TableOperation::kCreate, std::to_string(table)), Rejection::kNone);
  for (int round = 0; round < 25 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    unfreed_ = 0;
    cap_left_ = kCap;
    {
      std::latch entered{1}, done{1};
      const std::jthread reader([&] {
        Processor processor(host_.domain, "stalled");
        const Guard section(processor);
        entered.count_down();
        done.wait();
      });
      const std::shared_ptr<void> end_stall(nullptr, [&](void* /*unused*/) { done.count_down(); });
      entered.wait();
      if (dice_.below(3) == 0) load_any(dice_.below(kTables + 1));
      for (int step = 0; step < 12 && !HasFailure(); ++step) edit_any(dice_.below(kTables + 1));
    }
    let_frees_run();
  }
  EXPECT_GT(refusals_, 0);
  // Each size of block may leave one span partly empty.
  std::set<std::uint32_t> blocks;
  for (const Rules& rules : tables_) {
    for (const auto& [number, block] : rules) blocks.insert(block);
  }
  await_tidiness(kHeap + blocks.size() * kExtentUnitBytes);
  EXPECT_TRUE(host_.snapshot() == coordinator_.snapshot());
  for (const TableInfo& table : list_tables(host_.domain))
    EXPECT_EQ(table.size_bytes, size_of(tables_[table.id]));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistories, testing::Values(1, 2, 3));

}  // namespace
}  // namespace gracetree::classifier
