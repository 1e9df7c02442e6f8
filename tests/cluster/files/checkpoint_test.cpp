#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cluster/files/loading_rig.hpp"

namespace {
std::atomic<bool> first_hosts_disk_stalls{false};
}  // namespace

// Takes the place of the C library's in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int sync_file_range(int fd, off64_t offset, off64_t count, unsigned flags) {
  const auto path = [fd] {
    return std::filesystem::read_symlink("/proc/thread-self/fd/" + std::to_string(fd));
  };
  while (first_hosts_disk_stalls && path().string().find("/host0/") != std::string::npos)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return static_cast<int>(::syscall(SYS_sync_file_range, fd, offset, count, flags));
}

namespace gracetree::cluster {
namespace {

class Checkpoints : public testing::Test {
 protected:
  /// Leaves a cluster whose log holds none of `contents_`, and whose coordinators agree on a checkpoint.
  void fill(LoadingRig& rig) {
    rig.make_the_log_small();
    rig.start_all();
    ASSERT_TRUE(rig.load(contents_));
    rig.trim();
    ASSERT_TRUE(eventually([&] { return agree(rig); }));
  }

  static fs::path newest(const LoadingRig& rig, MemberIndex member) {
    const auto all = checkpoints_in(rig.config.directory_of(member));
    return all.empty() ? fs::path() : all.back();
  }

  static bool agree(const LoadingRig& rig) {
    try {
      for (MemberIndex member = 1; member < rig.config.coordinator_count(); ++member) {
        if (read_file(newest(rig, member)) != read_file(newest(rig, 0))) return false;
      }
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  static void damage(const LoadingRig& rig, MemberIndex member, double where) {
    for (const fs::path& path : checkpoints_in(rig.config.directory_of(member)))
      flip_byte(path, static_cast<std::uint64_t>(static_cast<double>(fs::file_size(path) - 1) * where));
  }

  /// So that a host has to fetch a checkpoint, and no root has the old log in memory.
  static void restart_with_empty_hosts(LoadingRig& rig, const std::function<void()>& before_hosts) {
    rig.lose_power();
    for (MemberIndex member = 0; member < rig.host(0); ++member) rig.start(member);
    for (MemberIndex member = 0; member < rig.host(0); ++member) ASSERT_TRUE(rig.joins(member));
    before_hosts();
    for (MemberIndex member = rig.host(0); member < rig.members(); ++member) {
      fs::remove_all(rig.config.directory_of(member) / "files");
      for (const fs::path& path : checkpoints_in(rig.config.directory_of(member))) fs::remove(path);
      rig.start(member);
    }
  }

  const std::string contents_ = random_lines(3 << 20, 1);
};

TEST_F(Checkpoints, AHostRestoresThoughEveryCopyIsDamagedInAnotherPlace) {
  LoadingRig rig(2);
  fill(rig);
  restart_with_empty_hosts(rig, [&] {
    for (MemberIndex member = 0; member < 3; ++member) damage(rig, member, 0.05 + 0.45 * member);
  });
  EXPECT_TRUE(rig.all_hold(contents_));
}

TEST_F(Checkpoints, AHostRestoresOneWithoutWaitingForItsDiskAndCachesItLater) {
  LoadingRig rig(1, 1);
  fill(rig);
  restart_with_empty_hosts(rig, [] { first_hosts_disk_stalls = true; });
  EXPECT_TRUE(rig.all_hold(contents_));
  EXPECT_TRUE(rig.joins(rig.host(0)));
  EXPECT_EQ(newest(rig, rig.host(0)), fs::path());
  first_hosts_disk_stalls = false;
  EXPECT_TRUE(eventually([&] { return !newest(rig, rig.host(0)).empty(); }));
}

TEST_F(Checkpoints, TheFirstRecordThatFindsTheLogFullWaitsForOne) {
  LoadingRig rig(1, 1);
  rig.make_the_log_small();
  rig.start_all();
  rig.replica(0).holds_checkpoint = true;
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const std::string half(rig.config.log_limit_bytes / 2, '#');
  EXPECT_TRUE(client.submit({.update = half}));
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(client.submit({.update = half}).outcome, Outcome::kStoreFull);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 500ms);
  rig.replica(0).holds_checkpoint = false;
  EXPECT_TRUE(eventually([&] { return bool(client.submit({.update = half})); }));
}

TEST_F(Checkpoints, ASurgeThatWaitsForOneLeavesTheReserveToAnEmergencyBehindIt) {
  LoadingRig rig(1, 1);
  rig.make_the_log_small();
  rig.start_all();
  rig.replica(0).holds_checkpoint = true;
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const std::string half(rig.config.log_limit_bytes / 2, '#');
  EXPECT_TRUE(client.submit({.update = half}));
  for (int i = 0; i < 12; ++i) client.submit({.update = half}, [](const Receipt&) {});
  EXPECT_EQ(client.submit({.update = "urgent", .emergency = true}).outcome, Outcome::kOk);
  rig.replica(0).holds_checkpoint = false;
}

TEST_F(Checkpoints, ACoordinatorAppliesRecordsWhileItWritesOne) {
  LoadingRig rig(1, 1);
  rig.start_all();
  LoadingReplica& coordinator = rig.replica(0);
  coordinator.holds_checkpoint = true;
  EXPECT_TRUE(rig.load(contents_));
  EXPECT_TRUE(eventually([&] { return coordinator.checkpoints_begun > 0; }));
  rig.submit("later");
  EXPECT_TRUE(rig.all_hold(contents_ + "later\n"));
  coordinator.holds_checkpoint = false;
  ASSERT_TRUE(eventually([&] { return !newest(rig, 0).empty(); }));
  restart_with_empty_hosts(rig, [] {});
  EXPECT_TRUE(rig.all_hold(contents_ + "later\n"));
}

TEST_F(Checkpoints, TheRootProposesWhileItStoresTheStateFromBeforeALoad) {
  LoadingRig rig(1, 1);
  rig.start_all();
  rig.replica(0).holds_image = true;
  EXPECT_TRUE(rig.load("loaded\n"));
  for (int megabytes = 0; megabytes < 6; ++megabytes)
    rig.submit(std::string(1 << 20, '#'));  // past the window
  rig.submit("ping");
  EXPECT_TRUE(eventually([&] { return rig.replica(rig.host(0)).text() == "loaded\nping\npong\n"; }));
  rig.replica(0).holds_image = false;
  EXPECT_TRUE(rig.all_hold("loaded\nping\npong\n"));
}

TEST_F(Checkpoints, NoProposalIsLostWhileTheRootStoresTheStateFromBeforeALoad) {
  constexpr int kPings = 10;
  LoadingRig rig(1, 1);
  rig.start_all();
  rig.replica(0).holds_image = true;
  EXPECT_TRUE(rig.load("loaded\n"));
  Client client(rig.config, rig.host(0), {.timeout = 60s, .wait_for_room = true});
  const std::uint64_t epoch = client.status().epoch;
  for (int ping = 0; ping < kPings; ++ping) client.submit({.update = "loud ping"}, [](Receipt) {});
  // A root that steps down, as when its disk stalls, loses what it has queued.
  EXPECT_TRUE(eventually([&] {
    return std::ranges::count(rig.replica(rig.host(0)).updates(), "pong") == kPings ||
           client.status().epoch != epoch;
  }));
  rig.replica(0).holds_image = false;
}

TEST_F(Checkpoints, TheOnlyCoordinatorReplacesACheckpointThatWasDamagedWhileItRan) {
  LoadingRig rig(1, 1);
  fill(rig);
  restart_with_empty_hosts(rig, [&] { damage(rig, 0, 0.5); });
  EXPECT_TRUE(rig.all_hold(contents_));
}

TEST_F(Checkpoints, CoordinatorsThatStartWithDamagedCopiesMendThemFromEachOther) {
  LoadingRig rig(1);
  fill(rig);
  rig.lose_power();
  damage(rig, 0, 0.3);
  damage(rig, 1, 1.0);
  damage(rig, 2, 0.9);
  rig.start_all();
  EXPECT_TRUE(rig.all_hold(contents_));
  EXPECT_TRUE(eventually([&] { return agree(rig); }));
}

/// Damages every member's copy of the file that starts with that text, in the same place.
void damage_everywhere(const LoadingRig& rig, const std::string& text) {
  for (MemberIndex member = 0; member < rig.members(); ++member) {
    for (const std::string& name : rig.files_of(member)) {
      const fs::path path = rig.config.directory_of(member) / "files" / name;
      // It may be collected meanwhile.
      error_of([&] {
        if (read_file(path).starts_with(text)) flip_byte(path, 10);
      });
    }
  }
}

TEST_F(Checkpoints, AnImageIsGivenUpOnlyWhenEveryCoordinatorSaysThatItHasNone) {
  LoadingRig rig(1);
  fill(rig);
  const std::string second = random_lines(1 << 20, 2);
  ASSERT_TRUE(rig.load(second));
  rig.trim();
  rig.stop(2);
  rig.stop(0);
  damage_everywhere(rig, contents_);
  rig.start(0);
  const auto status = [&] { return rig[0].agent->status(); };
  ASSERT_TRUE(
      eventually([&] { return status().disk_lacks.find("before the last load") != std::string::npos; }));
  EXPECT_FALSE(eventually([&] { return status().holds_data || status().state != "starting"; }, 4s));
  EXPECT_THAT(rig.named("rollback-lost"), testing::IsEmpty());

  rig.start(2);
  for (MemberIndex member = 0; member < rig.members(); ++member) ASSERT_TRUE(rig.joins(member));
  EXPECT_TRUE(eventually([&] { return rig.named("rollback-lost").size() == 3; }));
  rig.trim();
  EXPECT_TRUE(rig.all_hold(second));
}

/// Its snapshots of one state all differ, by a line that a restore skips.
class SaltedReplica : public LoadingReplica {
 public:
  void snapshot(std::ostream& out) override {
    out << "#salt " << random_id() << '\n';
    LoadingReplica::snapshot(out);
  }
  void restore(std::istream& in) override {
    if (std::string salt; in.peek() == '#') std::getline(in, salt);
    LoadingReplica::restore(in);
  }
};

TEST_F(Checkpoints, ReplicasThatOutliveTheirDisksKeepTheRollback) {
  LoadingRig rig(1);
  rig.make_replica = [] { return std::make_unique<SaltedReplica>(); };
  rig.start_all();
  rig.submit("before");
  ASSERT_TRUE(rig.load("after\n"));
  const auto holds = [&](MemberIndex member, const std::string& line) {
    return eventually([&] { return rig.replica(member).updates() == std::vector{line}; });
  };
  for (MemberIndex member = 0; member < 3; ++member) ASSERT_TRUE(holds(member, "after"));
  for (MemberIndex member = 0; member < 3; ++member) {
    rig.stop(member);
    fs::remove_all(rig.config.directory_of(member) / "files");
    rig.start(member);
    ASSERT_TRUE(rig.joins(member));
  }
  ASSERT_TRUE(rig.roll_back());
  EXPECT_TRUE(holds(rig.host(0), "before"));
}

TEST_F(Checkpoints, ANewHostTakesACheckpointInPlaceOfALostFileThoughTheLogIsNotTrimmed) {
  LoadingRig rig(3);
  rig.start_all();
  rig.stop(rig.host(1));  // It keeps the log from being trimmed.
  rig.lose_memory(rig.host(2));
  const std::string small = random_lines(1000, 2);
  ASSERT_TRUE(rig.load(small));
  ASSERT_TRUE(rig.all_hold(small));
  damage_everywhere(rig, small);
  rig.start(rig.host(2));
  ASSERT_TRUE(rig.joins(rig.host(2)));
  EXPECT_TRUE(rig.all_hold(small));
}

TEST_F(Checkpoints, ACoordinatorsDiskHoldsOnlyWhatIsPinned) {
  LoadingRig rig(1);
  fill(rig);
  for (unsigned load = 2; load < 5; ++load) ASSERT_TRUE(rig.load(random_lines(1 << 20, load)));
  rig.trim();
  rig.trim();
  // Two checkpoints and the image from before the last load.
  for (MemberIndex member = 0; member < 3; ++member)
    EXPECT_TRUE(eventually([&] { return rig.files_of(member).size() == 3; })) << member;
}

}  // namespace
}  // namespace gracetree::cluster
