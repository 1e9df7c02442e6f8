#include "classifier/replica.hpp"

#include <thread>

#include "classifier/placement.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

const GeneratorSpec kBase{1, 3000, {64, 512}};

struct Member {
  explicit Member(ReplicaOptions options = {.base = kBase}, const Options& domain_options = small_options())
      : domain(Domain::anonymous(domain_options)),
        replica(make_replica(domain, std::move(options))),
        table(Table::create(domain, 0)) {}

  void apply(std::string_view update) {
    const cluster::Record record{Position{++position}, update};
    replica->begin_batch({&record, 1});
    replica->apply(record);
    replica->end_batch();
  }
  std::string snapshot() const {
    std::ostringstream out;
    replica->snapshot(out);
    return out.str();
  }
  void restore(const std::string& bytes) const {
    std::istringstream in(bytes);
    replica->restore(in);
  }

  // Edits of every kind, to generated rules and others. Returns what the table should then hold.
  Model churn(std::uint64_t seed) {
    Model model{contents(table)};
    Crowd crowd(seed);
    for (int i = 0; i < 1500; ++i) {
      const Edit edit = model.random_edit(crowd, kBase.rules);
      model.apply(edit);
      apply(encode_edits({&edit, 1}));
    }
    return model;
  }

  Domain domain;
  std::unique_ptr<cluster::Replica> replica;
  Table table;
  std::uint64_t position = 0;
};

TEST(Replica, FreesNothingBeforeItIsReleased) {
  std::atomic<std::uint64_t> freed = 0;
  Options options = small_options();
  options.on_free = [&](const Free& free) {
    EXPECT_EQ(free.note[1], rule_in(free.bytes.data()).tag());
    freed += free.note[0];
  };
  std::vector<std::uint64_t> tags;
  Member member({.base = kBase,
                 .before_edit =
                     [&](Position, auto before, auto after) {
                       tags.insert(tags.end(), {before, after});
                     }},
                options);
  member.apply(encode_reissue(0, 64));
  member.apply(encode_reissue(0, 64));
  EXPECT_THAT(tags, testing::ElementsAre(0x1'0000'0001, 0x1'0000'0002, 0x1'0000'0002, 0x1'0000'0003));
  ASSERT_EQ(member.domain.synchronize(), Status::ok);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_EQ(freed, 0);
  member.replica->release(Position{1});
  while (freed == 0) std::this_thread::yield();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_EQ(freed, 1);
  member.replica->release(Position{2});
  ASSERT_EQ(member.domain.barrier(), Status::ok);
  EXPECT_EQ(freed, 1 + 2);
}

TEST(Replica, ASnapshotRestoresOverAnyState) {
  for (const ReplicaOptions& options : {ReplicaOptions{.base = kBase}, ReplicaOptions{.headroom = 2000}}) {
    Member source(options);
    const std::string fresh = source.snapshot();
    const TableSummary at_start = source.table.summary();
    EXPECT_LT(fresh.size(), 20);
    const Model model = source.churn(1);
    EXPECT_EQ(contents(source.table), model.rules);

    Member newcomer(options);
    newcomer.restore(source.snapshot());
    EXPECT_EQ(contents(newcomer.table), model.rules);
    newcomer.restore(fresh);
    EXPECT_EQ(newcomer.table.summary().digest, at_start.digest);

    Member target(options);
    target.churn(2);
    target.restore(source.snapshot());
    EXPECT_EQ(contents(target.table), model.rules);
    EXPECT_EQ(target.table.summary().digest, source.table.summary().digest);
    target.restore(fresh);
    EXPECT_EQ(target.table.summary().digest, at_start.digest);
    target.replica->release(Position{target.position});
    ASSERT_EQ(target.domain.barrier(), Status::ok);
    EXPECT_EQ(target.domain.census().live_blocks, target.table.summary().blocks);
  }
}

TEST(Replica, ABatchDoesWhatItsRecordsDoOneByOne) {
  Member member;
  Model model{contents(member.table)};
  Crowd crowd(4);
  std::vector<std::string> updates = {"", "nonsense"};
  for (std::uint32_t size = 0; size < 100; ++size) {
    std::vector<Edit> edits;
    for (std::uint32_t i = 0; i < (size % 10 == 0 ? size : 1); ++i) {
      edits.push_back(model.random_edit(crowd, kBase.rules));
      model.apply(edits.back());
    }
    updates.push_back(encode_edits(edits));
  }
  std::vector<cluster::Record> records;
  records.reserve(updates.size());
  for (const std::string& update : updates) records.push_back({Position{records.size() + 1}, update});
  member.replica->begin_batch(records);
  for (const cluster::Record& record : records) member.replica->apply(record);
  member.replica->end_batch();
  EXPECT_EQ(contents(member.table), model.rules);
  EXPECT_EQ(rejection_at(member.domain, Position{2}), Outcome::kRefused);
  EXPECT_EQ(member.domain.synchronize(), Status::ok);
}

TEST(Replica, ABadSnapshotChangesNothing) {
  Member member;
  member.churn(3);
  const TableSummary before = member.table.summary();
  EXPECT_THROW(member.restore(member.snapshot().substr(0, 100)), FormatError);
  EXPECT_THROW(member.restore(Member({.base = GeneratorSpec{2, 3000, {64, 512}}}).snapshot()), Error);
  EXPECT_EQ(member.table.summary(), before);
}

TEST(Replica, SkipsNonsenseAndRemembersWhy) {
  Member member({.headroom = 1});
  const std::vector<Edit> edits = {{Operation::kInsert, {1}},
                                   {Operation::kInsert, {1}},
                                   {Operation::kInsert, {2}},
                                   {Operation::kErase, {3}}};
  for (const Edit& edit : edits) member.apply(encode_edits({&edit, 1}));
  member.apply(encode_reissue(0, 64));
  std::vector<std::optional<Outcome>> outcomes;
  for (std::uint64_t position = 1; position <= 5; ++position)
    outcomes.push_back(rejection_at(member.domain, Position{position}));
  EXPECT_THAT(outcomes, testing::ElementsAre(std::nullopt, Outcome::kExists, std::nullopt, Outcome::kAbsent,
                                             Outcome::kRefused));
  EXPECT_EQ(member.table.summary().rules, 2);
}

}  // namespace
}  // namespace gracetree::classifier
