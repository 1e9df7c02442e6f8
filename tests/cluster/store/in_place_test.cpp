// Restarts that keep a member's folder, and what the supervisor must leave alone.
#include <fcntl.h>
#include <sys/resource.h>

#include <asio/ip/tcp.hpp>
#include <fstream>

#include "cluster/config/certificates.hpp"
#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

class EtcdInPlace : public Etcd {
 protected:
  void lose_the_third() {
    start_all();
    put(0, "old");
    stop(2);
    put(0, "on two disks");
    await_rounds();
  }

  fs::path log_file(MemberIndex member) {
    for (const auto& entry : fs::recursive_directory_iterator(disk(member))) {
      if (entry.path().extension() == ".wal") return entry.path();
    }
    return {};
  }

  void expect_no_vote_until_the_third_returns(const std::string& value) {
    ASSERT_TRUE(comes_to_say(1, "waiting for coordinator2"));
    EXPECT_FALSE(eventually([&] { return supervisors_[1]->health().pid != 0; }, 1s));
    start(2);
    ASSERT_TRUE(comes_to_serve(1));
    EXPECT_EQ(get(1), value);
  }
};

TEST_F(EtcdInPlace, TwoServeAfterOneOfTheirEtcdsCrashes) {
  lose_the_third();
  for (const MemberIndex member : {0, 1, 0, 0}) {
    const auto before = identity(member);
    ASSERT_TRUE(serves_after_signal(member, SIGKILL));
    EXPECT_EQ(get(member), "on two disks");
    EXPECT_EQ(identity(member), before);
  }
}

TEST_F(EtcdInPlace, TwoServeAfterEachRestartsCleanly) {
  lose_the_third();
  for (const MemberIndex member : {1, 0, 0}) {
    stop_cleanly(member);
    start(member);
    ASSERT_TRUE(comes_to_serve(member));
    EXPECT_EQ(get(member), "on two disks");
    await_rounds();
  }
}

TEST_F(EtcdInPlace, AWitnessThatIsSlowToAnswerStillGivesASeal) {
  lose_the_third();
  const pid_t witness = pause(1);
  const std::jthread waker([witness] {
    std::this_thread::sleep_for(1s);
    ::kill(witness, SIGCONT);
  });
  stop_cleanly(0);
  start(0);
  ASSERT_TRUE(comes_to_serve(0));
  EXPECT_EQ(get(0), "on two disks");
}

TEST_F(EtcdInPlace, ACopyOfASealedDiskCannotUseTheSealAgain) {
  lose_the_third();
  stop_cleanly(1);
  const auto backup = folder_.path() / "backup";
  fs::copy(disk(1), backup, fs::copy_options::recursive);
  start(1);
  ASSERT_TRUE(comes_to_serve(1));
  put(1, "after the backup");
  stop_cleanly(1);
  fs::remove_all(disk(1));
  fs::rename(backup, disk(1));
  start(1);
  expect_no_vote_until_the_third_returns("after the backup");
}

TEST_F(EtcdInPlace, AWordWaitsForTheWitnessOfASealThatAnEarlierAgentTook) {
  lose_the_third();
  stop_cleanly(1);
  stop(0);
  for (int life = 0; life < 2; ++life) {
    if (life > 0) stop(1);
    start(1);
    ASSERT_TRUE(comes_to_say(1, "waiting for"));
  }
  ASSERT_EQ(supervisors_[1]->take_operators_word(), Vouching::kTaken);
  ASSERT_TRUE(comes_to_say(1, "seal to expire"));
  EXPECT_FALSE(supervisors_[1]->state().whole);
  EXPECT_EQ(supervisors_[1]->health().pid, 0);
  start(0);
  ASSERT_TRUE(eventually([&] { return supervisors_[0]->take_operators_word() == Vouching::kTaken; }));
  ASSERT_TRUE(comes_to_serve(1));
  EXPECT_EQ(get(1), "on two disks");
}

TEST_F(EtcdInPlace, AFolderThatIsSwappedUnderItsAgentIsNotTrusted) {
  lose_the_third();
  const auto backup = folder_.path() / "backup";
  fs::copy(disk(1), backup, fs::copy_options::recursive);
  put(1, "after the backup");
  const pid_t pid = pid_of(1);
  fs::rename(disk(1), folder_.path() / "gone");
  fs::rename(backup, disk(1));
  ::kill(pid, SIGKILL);  // Unless its supervisor has seen the swap, and ended it already.
  expect_no_vote_until_the_third_returns("after the backup");
}

TEST_F(EtcdInPlace, FilesThatItDidNotMakeAreLeftAlone) {
  for (MemberIndex member = 0; member < 3; ++member) {
    make_directory(disk(member) / "lost+found");
    make_directory(disk(member) / "backup/member/wal/0000000000000000-0000000000000000.wal");
    replace_file(disk(member) / "0123456789abcdef", "a note");
  }
  start_all();
  put(0, "kept");
  stop_all();
  start_all();
  await_rounds();
  EXPECT_EQ(get(0), "kept");
  for (MemberIndex member = 0; member < 3; ++member) {
    for (const char* name : {"lost+found", "backup/member", "0123456789abcdef"})
      EXPECT_TRUE(fs::exists(disk(member) / name)) << name;
  }
}

TEST_F(EtcdInPlace, APortThatIsTakenIsNamedAndNeverCalled) {
  asio::io_context io;
  asio::ip::tcp::acceptor other(io, {asio::ip::address_v4::loopback(), config_.members[0].etcd_client_port});
  other.non_blocking(true);
  for (MemberIndex member = 0; member < 3; ++member) start(member);
  ASSERT_TRUE(comes_to_say(0, "etcd cannot listen on 127.0.0.1 port"));
  const auto is_called = [&] {
    asio::error_code nobody;
    other.accept(nobody);
    return !nobody;
  };
  EXPECT_FALSE(eventually(is_called, 500ms));
  other.close();
  EXPECT_TRUE(comes_to_serve(0));
}

#ifndef GRACETREE_SANITIZED  // UBSan needs a pipe to check an object's type.
TEST_F(EtcdInPlace, AShortageOfDescriptorsEndsNoEtcd) {
  start_all();
  put(0, "kept");
  const auto pids = [&] {
    return std::array{supervisors_[0]->health().pid, supervisors_[1]->health().pid,
                      supervisors_[2]->health().pid};
  };
  const auto before = pids();
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  const bool changed = eventually([&] { return pids() != before; }, 1500ms);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_FALSE(changed);
  EXPECT_EQ(get(1), "kept");
}
#endif

TEST_F(EtcdInPlace, DamageInTheMiddleOfALogIsNotTakenForItsEnd) {
  start_all();
  put(0, "the damaged entry");
  for (int i = 0; i < 10; ++i) put(0, fmt::format("later {}", i));
  stop_all();
  MemberIndex member = 0;
  while (read_file(log_file(member)).find("later 9") == std::string::npos) ++member;
  const auto file = log_file(member);
  const auto folder = file.parent_path().parent_path().parent_path();
  File(file, O_WRONLY).write_at(read_file(file).find("the damaged entry"), "T");
  EXPECT_THAT(error_of([&] { Wal{folder}; }), HasSubstr("is damaged at byte"));
  start_all();
  EXPECT_EQ(get(member), "later 9");
  EXPECT_TRUE(
      eventually([&] { return fs::exists(disk(member) / ("damaged-" + folder.filename().string())); }));
}

TEST_F(EtcdInPlace, AnUnknownReleaseIsRefusedBeforeAnyFileIsTouched) {
  config_.etcd_program = folder_.path() / "etcd";
  replace_file(config_.etcd_program, "#!/bin/sh\necho 'etcd Version: 3.3.25'\n", 0700);
  EXPECT_THAT(error_of([&] { start(0); }), HasSubstr("must be etcd 3.4, 3.5 or 3.6"));
  EXPECT_FALSE(fs::exists(disk(0)));
}

// The pauses are 0, 0.25, 0.5, 1 and 2 s at least, so a slow machine can only make fewer attempts.
TEST_F(EtcdInPlace, AMemberWhoseEtcdCannotStartJoinsEverMoreRarely) {
  const auto attempts = folder_.path() / "attempts";
  const auto real = find_program("etcd");
  config_.etcd_program = folder_.path() / "etcd";
  replace_file(
      config_.etcd_program,
      fmt::format(
          "#!/bin/sh\ncase $* in *--name=coordinator2*) echo >>'{}'; exit 1;; esac\nexec '{}' \"$@\"\n",
          attempts.string(), real.string()),
      0700);
  for (MemberIndex member = 0; member < 3; ++member) start(member);
  ASSERT_TRUE(eventually([&] { return fs::exists(attempts); }));
  std::this_thread::sleep_for(3s);
  EXPECT_LE(fs::file_size(attempts), 6);
  EXPECT_TRUE(comes_to_serve(1));
}

TEST_F(EtcdInPlace, EachReleaseGetsTheFlagsThatItKnows) {
  const auto flags = [&](const char* version) {
    return command_line(config_, 0, parse_version(fmt::format("etcd Version: {}\n", version)).release, {});
  };
  EXPECT_THAT(flags("3.4.23"), testing::Contains("--experimental-backend-bbolt-freelist-type=map"));
  EXPECT_THAT(flags("3.5.16"), testing::Contains("--backend-bbolt-freelist-type=map"));
  EXPECT_THAT(flags("3.6.6"),
              testing::Not(testing::Contains(testing::ContainsRegex("experimental|enable-v2"))));
}

// As etcd leaves them after one failed read each.
TEST_F(EtcdInPlace, SnapshotsThatEtcdTookForBrokenAreUsedAgain) {
  start_all();
  for (int value = 0; value <= 200; ++value) put(0, std::to_string(value));
  stop_all();
  std::vector<fs::path> snapshots;
  for (const fs::path& path : fs::recursive_directory_iterator(folder_.path())) {
    if (path.extension() == ".snap") snapshots.push_back(path);
  }
  ASSERT_FALSE(snapshots.empty());
  for (const fs::path& path : snapshots) fs::rename(path, path.string() + ".broken");
  start_all();
  EXPECT_EQ(get(1), "200");
  for (MemberIndex member = 0; member < 3; ++member)
    EXPECT_THAT(list_directory(disk(member)), testing::Not(testing::Contains(HasSubstr("damaged"))));
}

TEST(EtcdRelease, OneWithKnownFaultsIsRefused) {
  const auto complaint = [](const std::string& version) {
    return error_of([&] { parse_version("etcd Version: " + version + "\n"); });
  };
  for (const char* early : {"3.4.9", "3.4.15", "3.5.2", "3.5.x", "3.6.5"})
    EXPECT_THAT(complaint(early), HasSubstr(early));
  for (const char* sound : {"3.4.16", "3.5.6", "3.6.6"})
    EXPECT_NO_THROW(parse_version(std::string("etcd Version: ") + sound));
}

// Peers send snapshots to the peer port, so nothing may listen there while the database is rewritten.
TEST_F(EtcdInPlace, AMemberCannotBeSentASnapshotWhileItShrinks) {
  start_all();
  put(0, "kept");
  Client client(config_, 0, 0);
  ASSERT_NO_FATAL_FAILURE(put_64_mib(client, "kept"));
  const int first = supervisors_[0]->health().pid;
  ASSERT_TRUE(eventually([&] { return succeeds([&] { client.erase({"a", "b"}); }); }));
  std::string shrinker;
  ASSERT_TRUE(eventually([&] {
    const int pid = supervisors_[0]->health().pid;
    std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
    return pid != first && std::getline(arguments, shrinker) &&
           shrinker.find("--data-dir") != std::string::npos;
  }));
  EXPECT_THAT(shrinker, HasSubstr("--listen-peer-urls=https://127.0.0.1:0"));
  EXPECT_TRUE(eventually([&] {
    return supervisors_[0]->health().serving && supervisors_[0]->health().database_bytes < 24 << 20;
  }));
}

TEST_F(EtcdInPlace, TheAuthorityIsReplacedWithNoChangeOfMembers) {
  start_all();
  const auto before = std::array{identity(0), identity(1), identity(2)};
  for (const auto step : {AuthorityStep::kTrustBoth, AuthorityStep::kReissue, AuthorityStep::kDropOld}) {
    ASSERT_EQ(advance_authority(config_), step);
    for (MemberIndex member = 0; member < 3; ++member) {
      ASSERT_TRUE(eventually([&] {
        return read_file(trusted_by_etcd(config_, member)) == read_file(config_.credentials_of(0).authority);
      }));
    }
    for (MemberIndex member = 0; member < 3; ++member) put(member, fmt::format("through {}", member));
  }
  EXPECT_EQ((std::array{identity(0), identity(1), identity(2)}), before);
}

}  // namespace
}  // namespace gracetree::cluster::etcd
