// Writers against writers, and readers against writers, in one process.
#include <barrier>
#include <set>
#include <thread>

#include "classifier/write/writer_lock.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

class Race : public testing::Test {
 protected:
  static constexpr unsigned kThreads = 4;

  ~Race() override { paused_after = usual_; }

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
    EXPECT_EQ(domain_.census().live_blocks, table_.summary().blocks);
    EXPECT_EQ(table_.totals().rules, table_.summary().rules);
  }

  // Writers keep taking the lock from each other, as they otherwise do only on a crowded machine.
  const std::chrono::nanoseconds usual_ = std::exchange(paused_after, std::chrono::microseconds(2));
  Domain domain_ = small_domain();
  Table table_ = Table::create(domain_);
  const std::chrono::steady_clock::time_point end_ =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(1500);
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
      const Result replaced = writer.apply({Operation::kReplace, {key + 1}});
      ASSERT_EQ(replaced.after.version, 2) << describe(replaced);
      --owners[key];
      const Result erased = writer.apply({Operation::kErase, {key + 1}});
      ASSERT_EQ(erased.before.version, 2) << describe(erased);
    }
  });
  EXPECT_GT(insertions, 100);
  EXPECT_EQ(table_.summary().rules, 0);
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
  EXPECT_EQ(table_.revision(), replacements + 1);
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

// Each host has one rule, of one of several shapes.
class Hosts : public Race {
 protected:
  static constexpr std::uint32_t kHosts = 40;

  static Packet packet_to(std::uint32_t host) { return {0x0A00'0001, host << 16, 1000, 80, 6}; }
  // Both the number and the match depend on the generation, which is the rule's action.
  static RuleKey key_of(std::uint32_t host, std::uint32_t generation) {
    const auto length = static_cast<std::uint8_t>(16 + 8 * ((host + generation) % 3));
    return {1 + host + kHosts * (generation % 5), {.destination = host << 16, .destination_length = length}};
  }

  // Every burst must find all the first `hosts` hosts in one generation, and generations never go back.
  void read(Processor& processor, unsigned thread, std::uint32_t hosts) {
    std::vector<Packet> packets(
        std::min<std::size_t>(3 * thread * thread * thread * thread, Table::kMaxBurst));
    for (std::uint32_t i = 0; i < packets.size(); ++i) packets[i] = packet_to(i % hosts);
    std::vector<const Rule*> answers(packets.size());
    std::vector<const Rule*> found;
    for (std::uint32_t newest = 0; running();) {
      const Guard guard(processor);
      table_.lookup(packets, answers);
      ASSERT_NE(answers[0], nullptr);
      ASSERT_GE(answers[0]->action, newest);
      newest = answers[0]->action;
      for (std::uint32_t i = 0; i < packets.size(); ++i) {
        ASSERT_NE(answers[i], nullptr);
        ASSERT_EQ(answers[i]->action, newest);
        ASSERT_EQ(answers[i]->key, key_of(i % hosts, newest));
      }
    }
  }

  template <typename Step>
  void run(std::uint32_t hosts, Step step) {
    std::barrier started(kThreads);
    std::uint32_t generation = 0;
    on_each_thread([&](unsigned thread, Processor& processor, Writer& writer) {
      for (std::uint32_t host = 0; thread == 0 && host < hosts; ++host)
        writer.apply({Operation::kInsert, key_of(host, 0)});
      started.arrive_and_wait();
      if (thread != 0) return read(processor, thread, hosts);
      for (; running(); processor.collect()) ASSERT_NO_FATAL_FAILURE(step(writer, ++generation));
    });
    EXPECT_GT(generation, 10);
    expect_no_leak();
  }

  static std::vector<Edit> advance(std::uint32_t hosts, std::uint32_t generation) {
    std::vector<Edit> edits;
    for (std::uint32_t host = 0; host < hosts; ++host) {
      edits.push_back({Operation::kErase, key_of(host, generation - 1)});
      edits.push_back({Operation::kInsert, key_of(host, generation), generation});
    }
    return edits;
  }
};

TEST_F(Hosts, NoLookupSeesHalfASmallChange) {
  run(3, [](Writer& writer, std::uint32_t generation) { ASSERT_TRUE(writer.apply(advance(3, generation))); });
}

TEST_F(Hosts, NoLookupSeesHalfAChangeThroughAnOlderForest) {
  run(3, [&](Writer& writer, std::uint32_t generation) {
    ASSERT_TRUE(writer.apply(advance(3, generation)));
    if (generation % 4 != 0) return;
    thread_local Processor processor(domain_, "compiler");
    ASSERT_EQ(compile(table_, processor), Status::ok);
  });
}

TEST_F(Hosts, NoLookupSeesHalfALargeChangeOrAnyOfAFailedOne) {
  run(2 * kHosts, [](Writer& writer, std::uint32_t generation) {
    std::vector<Edit> edits = advance(2 * kHosts, generation);
    edits.push_back({Operation::kErase, {kMaxRuleNumber}});
    ASSERT_EQ(writer.apply(edits).outcome, Outcome::kAbsent);
    edits.pop_back();
    ASSERT_TRUE(writer.apply(edits));
  });
}

TEST_F(Hosts, NoLookupSeesHalfALoad) {
  run(kHosts, [&](Writer& writer, std::uint32_t generation) {
    if (generation % 3 != 0) {
      ASSERT_TRUE(writer.apply(advance(kHosts, generation)));
      return;
    }
    TableBuilder builder(table_, kHosts);
    for (std::uint32_t host = 0; host < kHosts; ++host) {
      const NewRule rule{{key_of(host, generation), generation, 1}};
      builder.add({&rule, 1});
    }
    ASSERT_TRUE(writer.switch_to(builder));
  });
}

// The low rule has action 1 only while the high rule hides it.
TEST_F(Race, ALookupNeverReturnsAVersionThatNeverWon) {
  const Packet packet{0x0A00'0001, 0x0B00'0001};
  const RuleKey high{1, {.source = packet.source, .source_length = 32}};
  const RuleKey low{2, {.destination = packet.destination, .destination_length = 32}};
  std::barrier started(kThreads);
  on_each_thread([&](unsigned thread, Processor& processor, Writer& writer) {
    if (thread == 0) writer.apply({Operation::kInsert, high});
    if (thread == 0) writer.apply({Operation::kInsert, low});
    started.arrive_and_wait();
    const std::vector<Packet> packets(thread * thread * thread * thread, packet);
    std::vector<const Rule*> answers(packets.size());
    for (; running(); processor.collect()) {
      if (thread == 0) {
        for (const Edit& edit : {Edit{Operation::kErase, high}, Edit{Operation::kInsert, high},
                                 Edit{Operation::kReplace, low, 1}, Edit{Operation::kReplace, low, 0}})
          ASSERT_TRUE(writer.apply(edit));
      }
      const Guard guard(processor);
      table_.lookup(packets, answers);
      for (const Rule* answer : answers) ASSERT_TRUE(answer != nullptr && answer->action == 0);
    }
  });
  expect_no_leak();
}

// One thread inserts, two replace by key and by number, with and without a new match, and one reads.
TEST_F(Race, TheTableGrowsUnderReadersAndWriters) {
  const Generator generator({3, 300'000, kSmallRules});
  std::atomic<std::uint32_t> inserted = 0;
  std::atomic<std::uint64_t> changes = 0;
  std::set<std::uint32_t> sizes;
  on_each_thread([&](unsigned thread, Processor& processor, Writer& writer) {
    std::array<std::uint32_t, 32> numbers{};
    std::array<Packet, 32> packets;
    std::array<const Rule*, 32> answers{};
    for (Crowd crowd(thread); running() || (inserted < 5000 && !HasFailure()); processor.collect()) {
      const std::uint32_t count = inserted;
      if (thread == 0) {
        if (count == generator.size()) return;
        ASSERT_TRUE(writer.apply({Operation::kInsert, generator.key(count), seal(count + 1, 1)}));
        ++inserted, ++changes;
        const Guard guard(processor);
        sizes.insert(table_.index().bucket_count);
      } else if (count != 0 && thread < 3) {
        const std::uint32_t index = crowd.below(count);
        Edit edit =
            crowd.below(16) == 0 ? generator.rematch(index, changes) : generator.replacement(index, 0);
        edit.target = std::max(edit.target, Target::kNumber);
        const Result result = writer.apply(edit);
        ASSERT_TRUE(result) << describe(result);
        ++changes;
      } else if (count != 0) {
        for (std::size_t i = 0; i < packets.size(); ++i) {
          numbers[i] = 1 + crowd.below(count);
          packets[i] = generator.packet(numbers[i] - 1);
        }
        const Guard guard(processor);
        table_.lookup(packets, answers);
        ASSERT_TRUE(are_sealed_answers(answers, numbers.data()));
      }
    }
  });
  EXPECT_GT(sizes.size(), 3);
  EXPECT_EQ(table_.totals(), (Totals{changes, inserted, std::uint64_t{inserted} * kMinRuleBytes}));
  std::uint64_t versions = 0;
  table_.for_each([&](const Rule& rule, Ref) { versions += rule.version; });
  EXPECT_EQ(versions, changes);
  expect_no_leak();
}

}  // namespace
}  // namespace gracetree::classifier
