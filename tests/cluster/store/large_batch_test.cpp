// Batches that are kept as files. No checkpoint is written here, so a new host needs every batch.
#include <fcntl.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/rig.hpp"
#include "cluster/store/etcd/client.hpp"
#include "cluster/store/recent_batches.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::size_t kLarge = protocol::kLargeRunBytes + 1;

std::shared_ptr<const protocol::Batch> batch_after(const protocol::LogPoint& previous, std::size_t bytes) {
  protocol::BatchBody body{previous};
  body.runs.emplace_back().append({.update = std::string(bytes, 'x')});
  return protocol::encode_batch(std::move(body));
}

TEST(ArchivedFiles, ATrimRemovesThemAndThoseThatWereNeverCommitted) {
  const ScratchFolder folder;
  const auto first = batch_after({}, kLarge);
  const auto second = batch_after(first->point, kLarge);
  BatchFiles(folder.path()).write_if_absent(*batch_after({}, kLarge + 1));
  replace_file(folder.path() / "large/draft-1", "half");
  Archive archive(folder.path());
  archive.update(0, {first, second});
  EXPECT_GT(archive.bytes(), 3 * kLarge);
  archive.update(1, {});
  EXPECT_THAT(list_directory(folder.path() / "large"), testing::ElementsAre(testing::StartsWith("2-")));
  EXPECT_TRUE(archive.read(protocol::batches_between(0, 2)).frames ==
              std::vector<std::string_view>{*second->frame});
}

TEST(ArchivedFiles, OneThatIsDamagedOrMissingIsNoticed) {
  const ScratchFolder folder;
  const auto batch = batch_after({}, kLarge);
  Archive(folder.path()).update(0, {batch, batch_after(batch->point, 1)});
  const fs::path file = folder.path() / "large" / list_directory(folder.path() / "large").at(0);
  File(file, O_WRONLY).write_at(kLarge / 2, "y");
  EXPECT_THAT(error_of([&] { return Archive(folder.path()).read(protocol::batches_between(0, 1)); }),
              HasSubstr("damaged"));
  remove_file(file);
  const Archive archive(folder.path());
  EXPECT_EQ(archive.find_missing_file(), batch->point);
  EXPECT_TRUE(archive.read(protocol::batches_between(0, 2)).frames.empty());
}

TEST(ArchivedFiles, NoFlippedBitOfAReferenceGoesUnnoticed) {
  const auto batch = batch_after({3, {9}, 1234, 500}, 1);
  const std::string value = BatchReference{batch->previous, batch->point}.value();
  EXPECT_EQ(BatchReference::to(protocol::share(value)).point, batch->point);
  for (std::size_t bit = 0; bit < 8 * value.size(); ++bit) {
    std::string damaged = value;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THROW(BatchReference::to(protocol::share(damaged)), protocol::Malformed) << bit;
    EXPECT_THROW(BatchReference::to(protocol::share(value.substr(0, bit / 8))), protocol::Malformed) << bit;
  }
}

TEST(RecentBatches, GiveOnlyWhatLeadsToTheStoresHead) {
  const auto first = batch_after({}, 1);
  const auto second = batch_after(first->point, 1);
  const auto other_second = batch_after(first->point, 2);
  RecentBatches recent;
  recent.add(first);
  EXPECT_TRUE(recent.are_coming(0, second->point));
  recent.add(second);
  EXPECT_EQ(recent.between(0, second->point), (Batches{first, second}));
  EXPECT_EQ(recent.between(0, other_second->point), Batches{});
  const auto other_third = batch_after(other_second->point, 1);
  recent.add(other_third);
  EXPECT_EQ(recent.between(0, other_third->point), Batches{});
  EXPECT_EQ(recent.between(2, other_third->point), Batches{other_third});
}

class Deposits : public testing::Test {
 protected:
  void SetUp() override {
    rig_.config.early_checkpoint_bytes = rig_.config.checkpoint_bytes;
    start({0, 1, 2, rig_.host(0)});
  }

  void start(std::initializer_list<MemberIndex> members) {
    for (const auto member : members) rig_.start(member);
    for (const auto member : members) ASSERT_TRUE(rig_.joins(member));
  }

  bool submit() {
    return bool(Client(rig_.config, rig_.host(0), {.timeout = 60s, .wait_for_room = true})
                    .submit({.update = update_}));
  }

  void expect_a_new_host_to_get_it() {
    for (const MemberIndex member : {0U, 1U, 2U, rig_.host(0)}) rig_.lose_memory(member);
    start({0, 1, 2, rig_.host(1)});
    EXPECT_TRUE(rig_[rig_.host(1)].replica->updates() == std::vector{update_});
  }

  fs::path files(MemberIndex member) { return rig_.config.directory_of(member) / "archive/large"; }

  void remove_files(MemberIndex member) { fs::rename(files(member), aside(member)); }
  fs::path aside(MemberIndex member) { return rig_.folder.path() / ("aside" + std::to_string(member)); }
  bool holds_data(MemberIndex member) { return Client(rig_.config, member).node_status().holds_data; }

  /// A coordinator that starts is not ready until it has archived the whole log.
  void archive_everywhere() {
    for (const MemberIndex member : {0, 1, 2}) rig_.stop(member);
    start({0, 1, 2});
  }

  Rig rig_{2};
  const std::string update_ = std::string(kLarge, 'x');
};

TEST_F(Deposits, ALargeRecordOutlivesEveryDiskInTurn) {
  rig_.stop(2);
  ASSERT_TRUE(submit());
  rig_.lose_disk(0);
  start({0, 2});
  for (const MemberIndex member : {1, 2}) {
    rig_.lose_disk(member);
    start({member});
    EXPECT_THAT(list_directory(files(member)), testing::Contains(testing::MatchesRegex("[0-9]+-.*")));
  }
  expect_a_new_host_to_get_it();
}

TEST_F(Deposits, ARecordThatNoSecondDiskTakesGoesThroughEtcd) {
  const MemberIndex root = rig_.root();
  const std::array others{(root + 1) % 3, (root + 2) % 3};
  for (const MemberIndex member : others) {
    fs::remove(files(member));
    replace_file(files(member), "no folder");
  }
  ASSERT_TRUE(submit());
  rig_.lose_disk(root);
  for (const MemberIndex member : others) remove_file(files(member));
  start({root});
  expect_a_new_host_to_get_it();
}

TEST_F(Deposits, ACoordinatorSaysThatAFileHasVanishedAndCopiesItAgain) {
  ASSERT_TRUE(submit());
  archive_everywhere();
  ASSERT_TRUE(eventually([&] { return holds_data(0); }));
  rig_[0].cut_off = true;
  remove_files(0);
  EXPECT_FALSE(holds_data(0));
  rig_[0].cut_off = false;
  EXPECT_TRUE(eventually([&] { return holds_data(0) && !list_directory(files(0)).empty(); }));
}

TEST_F(Deposits, AFileThatNoDiskHasCostsNoOtherBatch) {
  ASSERT_TRUE(submit());
  archive_everywhere();
  for (const MemberIndex member : {0, 1, 2}) rig_.lose_memory(member);
  for (const MemberIndex member : {0, 1, 2}) remove_files(member);
  for (const MemberIndex member : {0, 1, 2}) rig_.start(member);
  for (const MemberIndex member : {0, 1, 2}) {
    const auto status = [&] { return rig_[member].agent->status(); };
    ASSERT_TRUE(eventually([&] { return status().detail.find("that answers has") != std::string::npos; }));
    EXPECT_EQ(status().state, "starting");
  }
  for (const auto& name : list_directory(aside(0))) fs::rename(aside(0) / name, files(0) / name);
  for (const MemberIndex member : {0, 1, 2})
    ASSERT_FALSE(fs::exists(rig_.config.directory_of(member) / "unreadable-archive"));
  expect_a_new_host_to_get_it();
}

TEST_F(Deposits, ACoordinatorThatCannotTrimTakesOnlyAFew) {
  const MemberIndex stuck = (rig_.root() + 1) % 3;
  rig_.stop(stuck);
  asio::io_context io;
  const asio::ip::tcp::acceptor in_etcds_way(io, {asio::ip::make_address(rig_.config.members[stuck].address),
                                                  rig_.config.members[stuck].etcd_client_port});
  rig_.start(stuck);
  for (int count = 0; count < 12; ++count) ASSERT_TRUE(submit());
  rig_.stop(stuck);
  EXPECT_LE(list_directory(files(stuck)).size(), 8);
}

}  // namespace
}  // namespace gracetree::cluster
