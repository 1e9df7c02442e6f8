// The log after it has left etcd. No checkpoint is written here, so a new host needs every batch.
#include "cluster/store/archive.hpp"

#include <fcntl.h>
#include <malloc.h>

#include <csignal>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/rig.hpp"
#include "cluster/store/etcd/client.hpp"

namespace gracetree::cluster {
namespace {

class Archives : public testing::Test {
 protected:
  void SetUp() override {
    rig_.config.early_checkpoint_bytes = rig_.config.checkpoint_bytes;
    for (MemberIndex member = 0; member <= rig_.host(0); ++member) rig_.start(member);
    for (MemberIndex member = 0; member <= rig_.host(0); ++member) ASSERT_TRUE(rig_.joins(member));
    load_.emplace(rig_.config, rig_.host(0), 500);
  }

  /// How many batches there are, and whether etcd still has the one numbered `batch`.
  std::pair<std::uint64_t, bool> ask_etcd(MemberIndex member, std::uint64_t batch) {
    protocol::StoreReply reply;
    etcd::Client client(rig_.config, member, member);
    EXPECT_TRUE(eventually([&] {
      error_of([&] { reply = client.transact({.read = protocol::batches_between(batch - 1, batch)}); });
      return !reply.head.empty();
    }));
    return {protocol::decode_stored<protocol::Head>(reply.head).point.batches, !reply.values.empty()};
  }

  /// Writes, by default more than a root keeps to replay, and waits until all of it has left etcd.
  void write_and_evict(MemberIndex running, std::size_t records = 5000) {
    ASSERT_TRUE(load_->advances(records));
    const auto last = ask_etcd(running, 1).first;
    ASSERT_TRUE(eventually([&] { return !ask_etcd(running, last).second; }));
  }

  void restart(std::initializer_list<MemberIndex> members) {
    for (const auto member : members) rig_.lose_memory(member);
    for (const auto member : members) rig_.start(member);
    for (const auto member : members) ASSERT_TRUE(rig_.joins(member));
  }

  void expect_whole_log() {
    restart({0, 1, 2, rig_.host(1)});
    expect_agreement(rig_, *load_);
    EXPECT_EQ(rig_[rig_.host(1)].replica->restores, 0);
  }

  fs::path archive(MemberIndex member) { return rig_.config.directory_of(member) / "archive"; }

  Rig rig_{2};
  std::optional<Load> load_;
};

TEST_F(Archives, TheLogOutlivesEveryDiskInTurn) {
  write_and_evict(0);
  for (MemberIndex member = 0; member < 3; ++member) {
    rig_.lose_disk(member);
    restart({member});
  }
  expect_whole_log();
}

TEST_F(Archives, CoordinatorsFillEachOthersGaps) {
  rig_.stop(0);
  write_and_evict(2);
  restart({0});
  rig_.stop(1);
  write_and_evict(2);
  rig_.lose_disk(2);
  expect_whole_log();
}

TEST_F(Archives, NothingLeavesEtcdThatOnlyOneArchiveHolds) {
  rig_.stop(2);
  rig_[1].cut_off = true;  // Its etcd still votes, but it cannot say what it has archived.
  ASSERT_TRUE(eventually([&] { return rig_[0].agent->status().is_root(); }));
  ASSERT_TRUE(load_->advances());
  const auto last = ask_etcd(0, 1).first;
  EXPECT_FALSE(eventually([&] { return !ask_etcd(0, last).second; }, 2s));
  rig_[1].cut_off = false;
  EXPECT_TRUE(eventually([&] { return !ask_etcd(0, last).second; }));
}

TEST_F(Archives, ADamagedArchiveIsSetAsideAndCopiedAgain) {
  write_and_evict(0);
  for (MemberIndex member = 0; member < 3; ++member) rig_.lose_memory(member);
  // One has a changed record, which only a reader can notice, and one is no database at all.
  int changed = 0;
  for (const auto& file : fs::directory_iterator(archive(0))) {
    if (file.is_directory()) continue;
    const auto bytes = read_file(file.path());
    for (auto at = bytes.find("3:10."); at != bytes.npos; at = bytes.find("3:10.", at + 1), ++changed)
      File(file.path(), O_WRONLY).write_at(at, "3:66.");
  }
  ASSERT_GT(changed, 0);
  EXPECT_THAT(error_of([&] { return Archive(archive(0)).read(protocol::batches_between(0, 1000)); }),
              HasSubstr("damaged"));
  fs::remove_all(archive(1));
  make_directory(archive(1));
  replace_file(archive(1) / "log.sqlite", std::string(4096, 'x'));
  expect_whole_log();
  EXPECT_TRUE(fs::exists(rig_.config.directory_of(1) / "unreadable-archive"));
}

#ifndef GRACETREE_SANITIZED  // Sanitizers bring their own allocators.
TEST_F(Archives, ACoordinatorsAllocatorGivesALargeBatchsMemoryBack) {
  load_->finish();
  // Larger than any free block that an arena has by now, and within what glibc would learn to keep.
  constexpr std::size_t kBytes = 30 << 20;
  for (int round = 0; round < 3; ++round) {
    const std::string batch(kBytes, 'x');
    EXPECT_GE(::mallinfo2().hblkhd, batch.size()) << batch.back() << round;
  }
}
#endif

TEST(StoredValue, NoFlippedBitGoesUnnoticed) {
  const protocol::Head head{.cluster_id = 77, .writes = 5, .point = {3, {9}, 1234, 500}};
  const std::string stored = protocol::with_checksum(protocol::encode(head));
  EXPECT_EQ(protocol::decode_stored<protocol::Head>(stored), head);
  for (std::size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::string damaged = stored;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THROW(protocol::decode_stored<protocol::Head>(damaged), protocol::Malformed) << bit;
  }
}

// A clean stop restarts etcd in place, so no lone member reads that database before the others rely on it.
TEST_F(Archives, ACoordinatorWhoseDatabaseIsDamagedCopiesASoundOne) {
  write_and_evict(0);
  load_->finish();
  const MemberIndex member = (rig_.root() + 1) % 3;
  const fs::path home = rig_.config.directory_of(member) / "etcd";
  const auto stored_ledger = [&] {
    protocol::StoreReply reply;
    EXPECT_TRUE(eventually([&] {
      error_of([&] {
        reply = etcd::Client(rig_.config, member, member).transact({.read = {{"ledger", "ledger~"}}});
      });
      return !reply.values.empty();
    }));
    return *reply.values.at(0);
  };
  const auto is_set_aside = [&] {
    return std::ranges::any_of(list_directory(home),
                               [](const auto& name) { return name.starts_with("damaged-"); });
  };
  // A takeover writes the ledger again, and a witness that answers late has the member rejoin anyway.
  for (int attempt = 0; attempt < 4 && !is_set_aside(); ++attempt) {
    const std::string value = stored_ledger();
    rig_.stop(member);
    const fs::path database = home / list_directory(home).at(0) / "member/snap/db";
    const std::string bytes = read_file(database);
    for (auto at = bytes.find(value); at != bytes.npos; at = bytes.find(value, at + 1))
      File(database, O_WRONLY).write_at(at + 1, std::string(1, static_cast<char>(value[1] ^ 1)));
    rig_.start(member);
    eventually(is_set_aside, 12s);
  }
  ASSERT_TRUE(is_set_aside());
  ASSERT_TRUE(rig_.joins(member));
  EXPECT_NO_THROW(protocol::decode_stored<protocol::Ledger>(stored_ledger()));
}

TEST_F(Archives, ACoordinatorIsNotReadyWhileItLacksPartOfTheLog) {
  write_and_evict(0);
  for (MemberIndex member = 0; member < 3; ++member) rig_.lose_memory(member);
  const auto kept = rig_.folder.path() / "kept";
  fs::rename(archive(2), kept);
  for (const MemberIndex member : {0, 1}) fs::remove_all(archive(member));
  for (MemberIndex member = 0; member < 3; ++member) rig_.start(member);
  for (MemberIndex member = 0; member < 3; ++member) {
    const auto status = [&] { return rig_[member].agent->status(); };
    ASSERT_TRUE(eventually([&] { return status().detail.find("has archived log/") != std::string::npos; }));
    EXPECT_EQ(status().state, "starting");
  }
  rig_.stop(2);
  fs::remove_all(archive(2));
  fs::rename(kept, archive(2));
  expect_whole_log();
}

TEST_F(Archives, ACoordinatorThatWasReadyIsNotOnceItsArchiveHasAGap) {
  const auto root = rig_.root();
  const MemberIndex behind = (root + 1) % 3;
  const auto status = [&] { return rig_[behind].agent->status(); };
  const int etcd = status().etcd_pid;
  ASSERT_GT(etcd, 0);
  ::kill(etcd, SIGSTOP);
  rig_[behind].cut_off = true;
  write_and_evict(root, 200);
  ::kill(etcd, SIGCONT);
  ASSERT_TRUE(eventually([&] { return status().detail.find("has archived log/") != std::string::npos; }));
  EXPECT_EQ(status().state, "starting");
  rig_[behind].cut_off = false;
  EXPECT_TRUE(rig_.joins(behind));
}

// The second may stop while the first has left etcd and has not yet been given its new vote.
TEST_F(Archives, ASecondCoordinatorDiesWhileTheFirstRejoins) {
  for (const auto delay : {0ms, 30ms, 100ms, 250ms, 500ms}) {
    ASSERT_TRUE(load_->advances(2000));
    const auto second = rig_.root();
    const MemberIndex first = (second + 1) % 3;
    rig_.lose_disk(first);
    rig_.start(first);
    std::this_thread::sleep_for(delay);
    restart({second});
    ASSERT_TRUE(rig_.joins(first));
  }
  expect_whole_log();
}

}  // namespace
}  // namespace gracetree::cluster
