// The event loop's link to a real etcd.
#include "cluster/store/etcd/write_link.hpp"

#include <gmock/gmock.h>

#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

using protocol::StoreReply;

class EtcdWriteLink : public Etcd {
 protected:
  void SetUp() override {
    start_all();
    ASSERT_TRUE(link_.connect());
  }

  void write(const std::string& before, const std::string& head, std::size_t bytes = 100) {
    ++open_;
    link_.write({.if_head = before,
                 .puts = {{"bulk", std::make_shared<const std::string>(std::string(bytes, 'x'))},
                          {protocol::kHeadKey, std::make_shared<const std::string>(head)}}},
                [this](StoreReply reply) {
                  --open_;
                  replies_.push_back(std::move(reply));
                });
  }

  std::vector<StoreReply> await_replies() {
    io_.restart();
    while (open_ > 0) io_.run_one();
    return std::exchange(replies_, {});
  }

  asio::io_context io_;
  std::chrono::milliseconds allowance_ = 60s;
  WriteLink link_{io_, write_socket(config_, 0), [this] { return allowance_; }};
  int open_ = 0;
  std::vector<StoreReply> replies_;
};

TEST_F(EtcdWriteLink, CarriesAChainOfWritesOfAnySize) {
  constexpr std::size_t kWrites = 30;
  const auto head = [](std::size_t count) { return std::string(count, 'h'); };
  // etcd may still let one overtake another, and then the rest are sent again.
  for (std::size_t done = 0; done < kWrites;) {
    for (std::size_t next = done; next < kWrites; ++next)
      write(head(next), head(next + 1), next % 10 == 5 ? 1 << 20 : 100);
    const std::size_t before = done;
    for (const StoreReply& reply : await_replies()) {
      ASSERT_EQ(reply.error, std::nullopt);
      done = std::max(done, reply.head.size());
    }
    ASSERT_GT(done, before);
  }
  write("another", "head");
  EXPECT_EQ(await_replies().at(0).head, head(kWrites));
  EXPECT_EQ(get(1), head(kWrites));
}

TEST_F(EtcdWriteLink, FailsEveryWriteWhenEtcdEndsAndThenConnectsAgain) {
  const pid_t pid = pause(0);
  write("", "1");
  write("1", "2");
  ::kill(pid, SIGKILL);
  const auto replies = await_replies();
  ASSERT_EQ(replies.size(), 2U);
  for (const StoreReply& reply : replies) EXPECT_NE(reply.error, std::nullopt);
  EXPECT_TRUE(eventually([&] {
    if (!link_.connect()) return false;
    write(get(1), "3");
    return await_replies().at(0).head == "3";
  }));
}

TEST_F(EtcdWriteLink, GivesUpOnAnEtcdThatIsPaused) {
  allowance_ = 0ms;
  pause(0);
  write("", "1");
  EXPECT_THAT(await_replies().at(0).error, testing::Optional(testing::HasSubstr("timed out")));
  EXPECT_FALSE(link_.is_refused());
}

TEST_F(EtcdWriteLink, ItsSocketIsPrivateAndGoesWithEtcd) {
  const fs::path folder = write_socket(config_, 0).parent_path();
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
  stop_cleanly(0);
  EXPECT_FALSE(fs::exists(folder));
}

}  // namespace
}  // namespace gracetree::cluster::etcd
