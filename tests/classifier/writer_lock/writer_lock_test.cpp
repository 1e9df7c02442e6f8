// Writers that are stopped at one exact instruction, by a fault on a protected page or a failed allocation.
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>
#include <deque>
#include <random>
#include <thread>

#include "classifier/table/fixture.hpp"
#include "classifier/write/editor.hpp"
#include "host/os/threads.hpp"

namespace {
thread_local bool out_of_memory = false;                        // for the next allocation
thread_local bool out_of_pages = false;                         // for the heap
thread_local const std::function<void()>* on_commit = nullptr;  // of pages
// While it is set, the thread's clock moves only by its sleeps, and by a little at each reading.
thread_local std::optional<std::chrono::nanoseconds> simulated_time;
}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (!simulated_time || clock != CLOCK_MONOTONIC)
    return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const auto now = std::lldiv((*simulated_time += std::chrono::nanoseconds(50)).count(), std::nano::den);
  *time = {now.quot, now.rem};
  return 0;
}
extern "C" int nanosleep(const timespec* time, timespec* left) {
  if (!simulated_time) return static_cast<int>(syscall(SYS_nanosleep, time, left));
  *simulated_time += std::chrono::seconds(time->tv_sec) + std::chrono::nanoseconds(time->tv_nsec);
  return 0;
}
extern "C" int madvise(void* address, std::size_t bytes, int advice) noexcept {
  if (on_commit != nullptr) (*on_commit)();
  if (!out_of_pages) return static_cast<int>(syscall(SYS_madvise, address, bytes, advice));
  errno = ENOMEM;
  return -1;
}

[[gnu::noinline]] void* operator new(std::size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  return std::exchange(out_of_memory, false) ? nullptr : std::malloc(std::max<std::size_t>(bytes, 1));
}
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  void* const block = operator new(bytes, std::nothrow);
  return block != nullptr ? block : throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*bytes*/) noexcept { std::free(block); }

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

// Runs `work` on a thread of its own, up to its first access to these pages that `allowed` does not cover.
class PausedWriter {
 public:
  template <typename Work>
  PausedWriter(const Table& table, const std::function<std::span<std::byte>()>& pages, int allowed,
               Work work) {
    stage_ = Stage::kRunning;
    struct sigaction action {};
    action.sa_handler = pause;
    sigaction(SIGSEGV, &action, &earlier_);
    thread_ = std::thread([&table, &pages, allowed, work] {
      Processor processor(table.domain(), "paused");
      pages_ = pages();
      EXPECT_EQ(mprotect(pages_.data(), pages_.size(), allowed), 0);
      work(processor);
      EXPECT_EQ(stage_.exchange(Stage::kResumed), Stage::kResumed) << "the writer was never paused";
    });
    while (stage_ == Stage::kRunning) std::this_thread::yield();
  }
  ~PausedWriter() {
    stage_ = Stage::kResumed;
    thread_.join();
    sigaction(SIGSEGV, &earlier_, nullptr);
  }
  PausedWriter(const PausedWriter&) = delete;
  PausedWriter& operator=(const PausedWriter&) = delete;

 private:
  enum class Stage : std::uint8_t { kRunning, kPaused, kResumed };

  static void pause(int /*signal*/) {
    mprotect(pages_.data(), pages_.size(), PROT_READ | PROT_WRITE);
    stage_ = Stage::kPaused;
    while (stage_ == Stage::kPaused) std::this_thread::yield();
  }

  static inline std::span<std::byte> pages_;
  static inline std::atomic<Stage> stage_;
  struct sigaction earlier_ {};
  std::thread thread_;
};

std::span<std::byte> pages_from(void* address, std::size_t bytes = 1) {
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  return {static_cast<std::byte*>(address) - reinterpret_cast<std::uintptr_t>(address) % page, bytes};
}

// Enough of them make the index be replaced within one change.
std::vector<Edit> insertions(std::uint32_t first, std::uint32_t count) {
  std::vector<Edit> edits;
  for (std::uint32_t number = first; number < first + count; ++number)
    edits.push_back({Operation::kInsert, {number, {.source = number, .source_length = 32}}});
  return edits;
}

class WriterLocks : public TableFixture {
 protected:
  WriterLocks() { EXPECT_TRUE(writer_.apply(insertions(1, 2))); }

  TableHeader& header_ = TableAccess::header(table_);
  const RuleKey first_ = insertions(1, 1).front().key;
};

TEST_F(WriterLocks, AReplacementThatIsPausedAcrossTheEndOfARebuildIsNotLost) {
  std::optional<PausedWriter> paused;
  {
    const WriterLock lock(table_, processor_, Grip::kLoose, 1s, 0);
    const Guard guard(processor_);
    Editor editor(table_, lock, processor_);
    ASSERT_EQ(editor.settle(1s), Status::ok);
    paused.emplace(
        table_, [&] { return pages_from(&lock.workspace().closed); }, PROT_NONE,
        [&](Processor& own) {
          EXPECT_TRUE(Writer(table_, own).apply({Operation::kReplace, first_, 7}));
        });
    const std::uint64_t before = table_.index().id();
    ASSERT_TRUE(editor.change(insertions(10, 2000), {}));
    ASSERT_NE(table_.index().id(), before);
  }
  paused.reset();
  const Guard guard(processor_);
  EXPECT_EQ(table_.find(first_)->action, 7);
}

TEST_F(WriterLocks, ARebuildThatIsPausedAcrossASwitchLeavesTheNewTableAlone) {
  {
    // The new index will lie in the same span as this block.
    std::byte* const room = [&] {
      const Structure structure = header_.root_in(domain_.base())->structure;
      const Draft alike = processor_.allocate(IndexShape::for_rules(3000).bytes(), structure);
      return alike.data();
    }();
    const PausedWriter paused(
        table_,
        [&] {
          return pages_from(room - reinterpret_cast<std::uintptr_t>(room) % kExtentUnitBytes,
                            kExtentUnitBytes);
        },
        PROT_READ,
        [&](Processor& own) {
          const WriterLock lock(table_, own, Grip::kLoose, 1s, 0);
          const Guard guard(own);
          Editor editor(table_, lock, own);
          ASSERT_EQ(editor.settle(1s), Status::ok);
          EXPECT_EQ(editor.change(insertions(10, 2000), {}).status, Status::conflict);
        });
    TableBuilder builder(table_, 1);
    builder.add(std::array{NewRule{sealed_rule(first_)}});
    ASSERT_TRUE(writer_.switch_to(builder));
  }
  expect_no_leak();
  EXPECT_TRUE(writer_.apply(insertions(10, 2000)));
  expect_no_leak();
}

// A writer that lost its lock while it began a rebuild may link its index at any time. Here one does so just
// after the holder has cleared the place for its own.
TEST_F(WriterLocks, AnIndexThatIsLinkedLateRefusesNoChange) {
  TableRoot& root = *header_.root_in(domain_.base());
  Slot& spare = root.indexes[root.indexes[0].load() ? 1 : 0];
  const auto link_late = [&](Processor& processor) {
    Draft draft = processor.allocate(IndexShape::for_rules(0).bytes(), root.structure);
    EXPECT_EQ(processor.replace(spare, {}, draft), Status::ok);
  };
  {
    const PausedWriter paused(
        table_, [&] { return pages_from(&header_.tail().old_index); }, PROT_READ,
        [&](Processor& own) {
          const WriterLock lock(table_, own, Grip::kLoose, 1s, 0);
          const Guard guard(own);
          Editor editor(table_, lock, own);
          ASSERT_EQ(editor.settle(1s), Status::ok);
          link_late(own);
          lock.workspace().debris = 1000;  // so that the change needs a new index
          const Result result = editor.change(std::array{Edit{Operation::kReplace, first_, 7}}, {});
          EXPECT_EQ(result.status, Status::conflict) << describe(result);
        });
    link_late(processor_);
  }
  EXPECT_EQ(writer_.apply({Operation::kInsert, {10}}).revision, 2);
  expect_no_leak();
}

// The gate stands for readers that the domain does not know, and they may hold the block that is copied.
TEST_F(WriterLocks, ABlockThatIsCopiedToPassAPausedWriterWaitsForThatWritersGate) {
  constexpr std::uint64_t kGate = (std::uint64_t{1} << 40) + 5;
  const IndexEntry entry =
      locate(table_.index(), first_, [](const StoredRule&) { return true; }).value_or(IndexEntry{});
  {
    const PausedWriter paused(
        table_, [&] { return pages_from(&table_.index().slot(entry.position)); }, PROT_READ,
        [&](Processor& own) {
          EXPECT_TRUE(
              Writer(table_, own).apply({Operation::kReplace, first_, 7}, {.disposal = {.gate = kGate}}));
        });
    ASSERT_TRUE(writer_.apply(insertions(10, 1)));
    ASSERT_NE(table_.index().slot(entry.position).load(), entry.held) << "the writer was not passed";
  }
  domain_.open_gate(kGate - 1);
  ASSERT_EQ(processor_.synchronize(), Status::ok);
  EXPECT_EQ(processor_.barrier(200ms), Status::timed_out);
  EXPECT_EQ(domain_.census().live_blocks, table_.summary().blocks + 2) << "the block and its copy both wait";
  domain_.open_gate(kGate);
  expect_no_leak();
}

class Lanes : public WriterLocks {
 protected:
  // As if the writer had stopped for good between its swap and its count.
  void replace_without_counting(std::uint32_t bytes) {
    const Guard guard(processor_);
    const Rule* const before = table_.find(first_);
    const auto entry =
        locate(table_.index(), first_, [&](const StoredRule& each) { return &each.rule == before; });
    const std::uint64_t number = kWorkspaces + header_.lanes_taken;
    ASSERT_TRUE(Writer(table_, processor_).apply({Operation::kReplace, first_, 7, bytes}));
    Lane& lane = header_.lanes[number];
    --lane.changes;
    lane.block = entry.value_or(IndexEntry{}).held.bits();
  }
};

TEST_F(Lanes, AConditionalChangeCountsAReplacementWhoseWriterHasNot) {
  const Totals before = table_.totals();
  replace_without_counting(1024);
  const Edit edit{Operation::kReplace, first_, 8};
  EXPECT_EQ(writer_.apply({&edit, 1}, {.if_revision = before.revision}).outcome, Outcome::kOtherRevision);
  EXPECT_EQ(table_.totals(), (Totals{before.revision + 1, before.rules, before.bytes + 1024 - 64}));
}

TEST_F(Lanes, TheTotalsCountAReplacementWhoseWriterHasNot) {
  const Totals before = table_.totals();
  replace_without_counting(1024);
  EXPECT_EQ(table_.totals(), (Totals{before.revision + 1, before.rules, before.bytes + 1024 - 64}));
  ASSERT_EQ(writer_.settle(), Status::ok);
  EXPECT_EQ(table_.revision(), before.revision + 1);
}

TEST_F(Lanes, AReplacementCountsTheOneBeforeIt) {
  const Totals before = table_.totals();
  replace_without_counting(1024);
  ASSERT_TRUE(writer_.apply({Operation::kReplace, first_, 8, 128}));
  ASSERT_EQ(writer_.settle(), Status::ok);
  EXPECT_EQ(table_.totals(), (Totals{before.revision + 2, before.rules, before.bytes + 128 - 64}));
}

// Thousands of first changes would otherwise sleep in every lane, and send all the others to the lock.
TEST_F(WriterLocks, AWritersFirstChangeTakesItsQueueBeforeItsLaneOrLock) {
  std::deque<Processor> newcomers;
  for (const Edit& edit : {Edit{Operation::kReplace, first_, 7}, Edit{Operation::kErase, first_}}) {
    Writer writer(table_, newcomers.emplace_back(domain_, "newcomer"));
    int commits = 0;
    const std::function<void()> expect_nothing_held = [&] {
      ++commits;
      for (TableLocks::Mutex& mutex : TableAccess::locks(table_).lanes) EXPECT_TRUE(Held(mutex, processor_));
    };
    on_commit = &expect_nothing_held;
    EXPECT_TRUE(writer.apply(edit));
    on_commit = nullptr;
    EXPECT_GT(commits, 0);
  }
}

TEST(LockQueue, SpacesTheLooksOfAllWaitersAndForgetsThoseOfAnotherBoot) {
  LockQueue queue{};
  const host::Instant now{1h};
  for (int waiter = 0; waiter < 4096; ++waiter) ASSERT_EQ(queue.book_look(now), waiter * LockQueue::kLookGap);
  EXPECT_EQ(queue.book_look(now + 1s), 0ns);
  EXPECT_EQ(queue.book_look(now - 1min), 0ns);
}

TEST(LockQueue, OneWaiterPassesAPausedHolderByWhatAllHaveSeen) {
  LockQueue queue{};
  const host::Instant paused{1h};
  EXPECT_EQ(queue.time_to_pass(7, paused, paused + 50us, 200us), 150us);
  EXPECT_EQ(queue.time_to_pass(7, paused + 190us, paused + 200us, 200us), 0us);
  EXPECT_EQ(queue.time_to_pass(7, paused, paused + 210us, 200us), 190us);
  EXPECT_EQ(queue.time_to_pass(7, paused, paused + 400us, 200us), 0us);  // the first was paused too
  EXPECT_EQ(queue.time_to_pass(8, paused + 900us, paused + 910us, 200us), 190us);
}

// The clock is simulated, so every try is judged, and a busy machine cannot fail one.
TEST_F(WriterLocks, APausedHolderIsPassedWhenTheManualSays) {
  std::uint32_t number = 10;
  std::chrono::nanoseconds start = std::chrono::steady_clock::now().time_since_epoch();
  for (const auto& [flags, promised] : {std::pair(0U, 200us), std::pair(Workspace::kSlow, 25'600us)}) {
    for (std::uint32_t tries = 0; tries < 20; ++tries) {
      const WriterLock paused(table_, processor_, Grip::kLoose, 1s, 0);
      ASSERT_TRUE(paused);
      paused.set(flags, true);
      const Edit edit =
          tries % 2 == 0 ? Edit{Operation::kReplace, first_} : Edit{Operation::kInsert, {++number}};
      simulated_time = start += 100ms;  // Like a real clock, it never goes back.
      const Result result = writer_.apply(edit);
      const auto took = std::exchange(simulated_time, std::nullopt).value_or(start) - start;
      ASSERT_TRUE(result);
      EXPECT_GE(took.count(), (promised + 0ns).count());
      EXPECT_LE(took.count(), (promised + 2us + 0ns).count());
    }
  }
}

// The smaller index is begun, and gets no more memory while the table grows again.
TEST_F(WriterLocks, AShrinkingRebuildThatIsShortOfMemoryIsNotOverfilled) {
  constexpr std::uint32_t kRules = 600'000;
  const auto is_rebuilding = [&] {
    return (header_.workspace_at(header_.load_phase().workspace()).closed & Workspace::kRebuilding) != 0;
  };
  TableBuilder builder(table_, kRules, {.threads = 1});
  std::vector<NewRule> rules;
  for (const Edit& edit : insertions(1, kRules)) rules.push_back({sealed_rule(edit.key)});
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  std::ranges::shuffle(rules, std::mt19937(1));  // so that no span is given back
  std::uint32_t left = kRules;
  for (; !is_rebuilding(); processor_.collect())
    ASSERT_TRUE(writer_.apply({Operation::kErase, rules.at(--left).rule.key}));
  ASSERT_EQ(processor_.barrier(), Status::ok);
  out_of_pages = true;
  while (left < kRules && writer_.apply({Operation::kInsert, rules[left].rule.key})) ++left;
  out_of_pages = false;
  ASSERT_EQ(left, kRules);
  alarm(60);  // An index that is overfilled has no slot to find.
  for (std::uint32_t first = kRules + 1; is_rebuilding(); first += 4096)
    ASSERT_TRUE(writer_.apply(insertions(first, 4096)));
  alarm(0);
  EXPECT_EQ(table_.summary().rules, table_.totals().rules);
}

TEST_F(WriterLocks, MorePausedHoldersThanWorkspacesArePassedAndTheirSpareWorkspacesAreUsedAgain) {
  for (std::uint32_t round = 0; round < 3; ++round) {
    std::array<std::optional<WriterLock>, 20> paused;
    for (std::uint32_t i = 0; i < paused.size(); ++i) {
      ASSERT_TRUE(paused[i].emplace(table_, processor_, Grip::kLoose, 1s, 0));
      ASSERT_TRUE(writer_.apply({Operation::kInsert, {100 * round + i + 10}}));
    }
    for (const auto& lock : paused) EXPECT_FALSE(lock && (lock->kept() || lock->set_phase(1, true)));
  }
  EXPECT_EQ(table_.totals().rules, 2 + 3 * 20);
  EXPECT_TRUE(domain_.find_region("classifier.desk.24").empty());
}

// As if the writer had entered its swap in the journal, checked its lock, and stopped.
TEST_F(WriterLocks, ASwitchThatIsPausedBeforeItsSwapIsPassedAndThenFails) {
  TableBuilder builder(table_, 0);
  const Totals contents = builder.finish();
  std::optional<WriterLock> paused(std::in_place, table_, processor_, Grip::kLoose, 1s, 0);
  const Ref root = header_.root.load();
  Journal& journal = paused->workspace().journal;
  journal.totals = paused->workspace().totals_in_use + 1;
  journal.swap.store(
      {static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(&header_.root) - domain_.base()), root});
  journal.kind = Journal::Kind::kSwap;
  const std::uint64_t revision = table_.revision();
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {10}}));
  TableAccess::with_root(builder, table_, [&](Processor& processor, Draft& next) {
    EXPECT_EQ(processor.replace(header_.root, root, next), Status::conflict);
  });
  paused.reset();
  EXPECT_EQ(table_.totals(), (Totals{revision + 1, 3, std::uint64_t{3} * kMinRuleBytes}));
  ASSERT_TRUE(writer_.switch_to(builder));
  EXPECT_EQ(table_.totals().rules, contents.rules);
  expect_no_leak();
}

TEST_F(TableFixture, AFirstSwitchThatIsPausedBeforeItsSwapIsPassedAndThenFails) {
  TableHeader& header = TableAccess::header(table_);
  TableBuilder builder(table_, 0);
  builder.finish();
  const WriterLock paused(table_, processor_, Grip::kLoose, 1s, 0);
  Journal& journal = paused.workspace().journal;
  paused.workspace().totals[1].revision = 100;
  journal.totals = 1;
  journal.swap.store(
      {static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(&header.root) - domain_.base()), {}});
  journal.kind = Journal::Kind::kSwap;
  ASSERT_EQ(writer_.settle(), Status::ok);
  TableAccess::with_root(builder, table_, [&](Processor& processor, Draft& next) {
    EXPECT_EQ(processor.replace(header.root, {}, next), Status::conflict);
  });
  EXPECT_EQ(table_.totals(), Totals{});
}

// No wait can pass the holder here, so only the proof of its death does.
TEST_F(WriterLocks, ADeadHolderIsPassedWithoutWaiting) {
  const auto usual = std::exchange(paused_after, 1h);
  for (const Edit& edit : {Edit{Operation::kReplace, first_, 7}, Edit{Operation::kInsert, {10}}}) {
    alignas(WriterLock) std::array<std::byte, sizeof(WriterLock)> never_destroyed{};
    std::optional<Processor> dead;
    std::thread([&] {
      new (never_destroyed.data()) WriterLock(table_, dead.emplace(domain_, "dead"), Grip::kLoose, 1s, 0);
    }).join();
    EXPECT_TRUE(writer_.apply(edit));
  }
  paused_after = usual;
}

TEST_F(WriterLocks, AMutexThatADeadThreadOfAnEarlierReleaseLeftIsFree) {
  TableLocks::Mutex& mutex = TableAccess::locks(table_).upgrade;
  auto* const earlier = reinterpret_cast<pthread_mutex_t*>(&mutex);
  host::make_robust(*earlier);
  std::thread([&] { EXPECT_EQ(pthread_mutex_trylock(earlier), 0); }).join();  // and dies with it
  const Held held(mutex, processor_);
  EXPECT_TRUE(held);
  EXPECT_FALSE(Held(mutex, processor_));
}

// It first allocates when the journal is full. The refused try has grown the index.
TEST_F(WriterLocks, AChangeThatThrowsIsUndone) {
  Writer sole = TableAccess::sole_writer(table_, processor_);
  std::vector<Edit> edits = insertions(10, 3 * kMaxEditsInChange);
  ASSERT_TRUE(sole.apply(edits));
  for (Edit& edit : edits) edit.operation = Operation::kErase;
  edits.push_back(edits.front());
  ASSERT_EQ(sole.apply(edits).outcome, Outcome::kAbsent);
  const auto before = table_.summary();
  out_of_memory = true;
  EXPECT_THROW(sole.apply(std::span(edits).first(2 * kMaxEditsInChange + 1)), std::bad_alloc);
  EXPECT_TRUE(TableAccess::header(table_).load_phase().mixed());
  ASSERT_EQ(writer_.settle(), Status::ok);
  EXPECT_EQ(table_.summary().digest, before.digest);
  EXPECT_EQ(table_.totals().rules, before.rules);
}

TEST_F(WriterLocks, AnAmbiguousChangeIsUndoneWithoutMemory) {
  std::vector<Edit> namesakes = insertions(10, 100);
  for (Edit& edit : namesakes) edit.key.number = 5;
  ASSERT_TRUE(writer_.apply(namesakes));
  const std::array edits{Edit{Operation::kErase, first_},
                         Edit{.operation = Operation::kErase, .key = {5}, .target = Target::kNumber}};
  out_of_memory = true;
  const Outcome outcome = writer_.apply(edits).outcome;
  EXPECT_TRUE(std::exchange(out_of_memory, false));
  EXPECT_EQ(outcome, Outcome::kAmbiguous);
  ASSERT_EQ(writer_.settle(), Status::ok);
  const Guard guard(processor_);
  EXPECT_NE(table_.find(first_), nullptr);
  EXPECT_EQ(table_.totals().rules, table_.summary().rules);
}

}  // namespace
}  // namespace gracetree::classifier
