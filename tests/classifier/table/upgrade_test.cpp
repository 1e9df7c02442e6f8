// Tables that earlier releases left open whole. samples/make_table.cpp says what is in them.
#include <sys/mman.h>

#include <csignal>

#include "classifier/index/search.hpp"
#include "classifier/support.hpp"
#include "classifier/table/layout.hpp"
#include "host/os/os.hpp"
#include "host/segment/layout.hpp"

namespace gracetree::classifier {
namespace {

// The parameter begins with the commit that made the sample. The samples with many tuples have 76 and 61.
class ReleasedTable : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
#ifndef __x86_64__
    GTEST_SKIP() << "the sample has x86-64's layout";
#endif
    unpack();
  }

  // As if it had been made in this boot, whose clock may be behind the sample's.
  void unpack() const {
    const std::string command = "tar -xJf '" GRACETREE_SOURCE_DIR "/tests/classifier/table/samples/" +
                                GetParam() + "-table.tar.xz' --no-same-owner -C " + folder_ / "";
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    std::fstream file(folder_ / "gracetree.sample", std::ios::in | std::ios::out | std::ios::binary);
    const auto header = std::make_unique<host::Header>();
    file.read(reinterpret_cast<char*>(header.get()), sizeof *header);
    header->shape.boot = host::boot_id();
    new (&header->reaping) host::JobLease{};
    header->normal_starts = header->expedited_starts = header->next_roll_call = host::Instant{};
    file.seekp(0).write(reinterpret_cast<const char*>(header.get()), sizeof *header);
    file.close();
    // From this version on a segment knows that it is a copy. Its table stays as the release left it.
    if (header->shape.version >= 3) Domain::vouch("sample", Origin::copy, {.directory = folder_ / ""});
  }

  Domain open() const {
    return Domain::open("sample", {.directory = folder_ / "", .create = false, .log_reports = false});
  }

  void expect_whole() const {
    const Domain domain = open();
    const Table table = Table::open(domain).value();
    Processor processor(domain, "test");
    std::ifstream lines(folder_ / "rules.txt");
    Totals totals{.revision = stored_revision()};
    std::array<std::uint32_t, 11> field{};
    for (; std::ranges::all_of(field, [&](std::uint32_t& value) { return !!(lines >> value); });
         ++totals.rules) {
      const auto [number, source, source_length, destination, destination_length, low, high, action, version,
                  bytes, answer] = field;
      const Match match{source,
                        destination,
                        {},
                        {static_cast<std::uint16_t>(low), static_cast<std::uint16_t>(high)},
                        static_cast<std::uint8_t>(source_length),
                        static_cast<std::uint8_t>(destination_length),
                        6,
                        0xFF};
      const Guard guard(processor);
      const Rule* const rule = table.find({number, match});
      ASSERT_NE(rule, nullptr);
      EXPECT_EQ(*rule, (Rule{{number, match}, action, version}));
      EXPECT_EQ(table.bytes_of(*rule), bytes);
      EXPECT_EQ(table.lookup(match.first_packet())->action, answer);
      totals.bytes += bytes;
    }
    EXPECT_EQ(totals.rules, rules_);
    EXPECT_EQ(table.totals(), totals);
    EXPECT_TRUE(Writer(table, processor).apply({Operation::kInsert, {1000}}));
    ASSERT_EQ(processor.barrier(), Status::ok);
    EXPECT_EQ(domain.census().live_blocks, table.summary().blocks);
  }

  // Formats 1 and 2 had no revision.
  std::uint64_t stored_revision() const {
    if (!GetParam().starts_with("77715f5")) return 0;
    return GetParam().ends_with("many_tuples") ? 1761 : 551;
  }

  const std::uint64_t rules_ = GetParam().ends_with("many_tuples") ? 1583 : 373;
  Folder folder_;
};

INSTANTIATE_TEST_SUITE_P(, ReleasedTable,
                         testing::Values("8e7dd89", "8e7dd89_many_tuples", "792eef5", "77715f5",
                                         "77715f5_many_tuples"),
                         [](const auto& test) { return test.param; });

TEST_P(ReleasedTable, OpensWholeAndAgain) {
  expect_whole();
  EXPECT_EQ(Table::create(open()).totals().rules, rules_ + 1);
}

#ifndef GRACETREE_SANITIZED  // a killed process leaves sanitizers with locks that they never saw released
TEST_P(ReleasedTable, OpensWholeAfterUpgradesThatWereKilled) {
  for (int round = 0; round < 8 && !HasFailure(); ++round) {
    unpack();
    const pid_t child = fork();
    if (child == 0) {
      // The frees of the old blocks show how far the upgrade has come.
      Options options{.directory = folder_ / "", .create = false, .log_reports = false};
      options.on_free = [left = std::make_shared<std::atomic<int>>(1 + 40 * round)](const Free&) {
        if (--*left == 0) raise(SIGKILL);
      };
      Table::open(Domain::open("sample", options));
      _exit(0);
    }
    ASSERT_EQ(waitpid(child, nullptr, 0), child);
    expect_whole();
  }
}

class Format3Table : public ReleasedTable {};
INSTANTIATE_TEST_SUITE_P(, Format3Table, testing::Values("77715f5_many_tuples"),
                         [](const auto& test) { return test.param; });

// Its upgrade frees nothing. Each one here is killed at its first write to a page: in the index by number,
// among the rules, and in the header.
TEST_P(Format3Table, OpensWholeAfterUpgradesThatWereKilled) {
  for (int round = 0; round < 3; ++round) {
    const pid_t child = fork();
    if (child == 0) {
      const Domain domain = open();
      auto& header = *reinterpret_cast<TableHeader*>(domain.find_region("classifier.table").data());
      const Index index = header.index_in(domain.base());
      std::array<const void*, 3> targets{index.buckets + index.bucket_count + 128, nullptr, &header};
      for_each_indexed(index, [&](const IndexEntry& entry) { targets[1] = index.rule(entry.held); });
      std::signal(SIGSEGV, [](int) { raise(SIGKILL); });
      const auto offset = static_cast<const std::byte*>(targets.at(round)) - domain.base();
      mprotect(domain.base() + offset / 4096 * 4096, 4096, PROT_READ);
      Table::open(domain);
      _exit(0);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_TRUE(WIFSIGNALED(status));
  }
  expect_whole();
}
#endif

}  // namespace
}  // namespace gracetree::classifier
