// Writers against writers, and readers against writers, in one process.
#include <barrier>
#include <thread>

#include "support.hpp"

namespace gracetree::classifier {
namespace {

class Race : public testing::Test {
 protected:
  static constexpr unsigned kThreads = 4;

  template <typename Work>
  void on_each_thread(Work work) {
    std::vector<std::jthread> threads;
    for (unsigned thread = 0; thread < kThreads; ++thread) {
      threads.emplace_back([&, thread] {
        Processor processor(domain_, "racer" + std::to_string(thread));
        Writer writer(table_, processor);
        work(thread, processor, writer);
      });
    }
  }

  bool running() const { return std::chrono::steady_clock::now() < end_ && !HasFailure(); }

  void expect_no_leak() {
    ASSERT_EQ(domain_.barrier(), Status::ok);
    EXPECT_EQ(domain_.census().live_blocks, table_.summary().rules);
  }

  Domain domain_ = small_domain();
  Table table_ = Table::create(domain_, 256);
  const std::chrono::steady_clock::time_point end_ =
      std::chrono::steady_clock::now() + std::chrono::seconds(2);
};

// All the keys share one probe sequence, so slots keep coming free ahead of an insertion.
TEST_F(Race, AKeyIsNeverInsertedTwice) {
  constexpr std::uint32_t kKeys = 12;
  std::array<std::atomic<int>, kKeys> owners{};
  std::atomic<std::uint64_t> insertions = 0;
  on_each_thread([&](unsigned thread, Processor& processor, Writer& writer) {
    for (Crowd crowd(thread); running(); processor.collect()) {
      const std::uint32_t key = crowd.below(crowd.below(kKeys) + 1);
      const Result result = writer.apply({Operation::kInsert, {key + 1}});
      if (result.outcome == Outcome::kExists) continue;
      ASSERT_TRUE(result) << describe(result);
      ASSERT_EQ(++owners[key], 1);
      ++insertions;
      ASSERT_EQ(writer.apply({Operation::kReplace, {key + 1}}).after.version, 2);
      --owners[key];
      ASSERT_EQ(writer.apply({Operation::kErase, {key + 1}}).before.version, 2);
    }
  });
  EXPECT_GT(insertions, 100);
  EXPECT_EQ(table_.summary().blocks, 0);
  expect_no_leak();
}

TEST_F(Race, NoReplacementIsLost) {
  std::atomic<std::uint32_t> replacements = 0;
  on_each_thread([&](unsigned, Processor& processor, Writer& writer) {
    writer.apply({Operation::kInsert, {1}, seal(1, 1)});
    for (; running(); processor.collect()) {
      const Result result = writer.apply({Operation::kReissue, {1}});
      ASSERT_TRUE(result) << describe(result);
      ++replacements;
      const Guard guard(processor);
      const Rule* answer = table_.lookup(Packet{});
      ASSERT_TRUE(is_sealed_answer(answer, 1));
      ASSERT_GE(answer->version, result.after.version);
    }
  });
  EXPECT_EQ(table_.find({1})->version, replacements + 1);
  expect_no_leak();
}

// The writer moves a rule back and forth between two tuples, making each before it breaks the other.
TEST_F(Race, ALookupNeverFallsBetweenAnInsertionAndTheErasureAfterIt) {
  const Packet packet{0x0A00'0001, 0x0B00'0001};
  const std::array<RuleKey, 4> keys = {{
      {1, {.source = packet.source, .source_length = 32}},
      {2, {.destination = packet.destination, .destination_length = 32}},
      {3, {packet.source, packet.destination, {}, {}, 32, 32}},
      {4, {packet.source, packet.destination, {}, {}, 32, 32}},
  }};
  std::barrier started(kThreads);
  std::atomic<std::uint64_t> moves = 0;
  on_each_thread([&](unsigned thread, Processor& processor, Writer& writer) {
    if (thread == 0) writer.apply({Operation::kInsert, keys[0]});
    started.arrive_and_wait();
    const std::vector<Packet> packets(thread * thread * thread * thread, packet);
    std::vector<const Rule*> answers(packets.size());
    for (; running(); processor.collect()) {
      if (thread == 0) {
        ASSERT_TRUE(writer.apply({Operation::kInsert, keys[(moves + 1) % keys.size()]}));
        ASSERT_TRUE(writer.apply({Operation::kErase, keys[moves++ % keys.size()]}));
      }
      const Guard guard(processor);
      table_.lookup(packets, answers);
      for (const Rule* answer : answers) ASSERT_NE(answer, nullptr);
    }
  });
  EXPECT_GT(moves, 100);
  expect_no_leak();
}

}  // namespace
}  // namespace gracetree::classifier
