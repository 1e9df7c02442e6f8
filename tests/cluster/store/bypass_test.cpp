// The way around a member of a real etcd whose disk hangs.
#include "cluster/store/etcd/bypass.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <asio/local/stream_protocol.hpp>

#include "cluster/store/etcd/transaction.hpp"
#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

using protocol::StoreReply;
using protocol::StoreRequest;
using testing::ElementsAre;
using testing::IsEmpty;
using Clock = FlushGauge::Clock;

/// A gauge whose one flush hangs, since its file is a pipe with no reader.
class HungDisk {
 public:
  HungDisk() {
    EXPECT_EQ(::mkfifo(pipe_.c_str(), 0600), 0);
    gauge.measure(0);
    EXPECT_TRUE(eventually([this] { return gauge.of(0) > 2 * protocol::kSlowFlush; }));
  }
  ~HungDisk() { reader_ = File(pipe_, O_RDONLY | O_NONBLOCK); }

  void note_quick(Coordinator peer) { gauge.note(peer, {Clock::now(), 1ms}); }

 private:
  ScratchFolder folder_;
  fs::path pipe_ = folder_.path() / "etcd.gauge";
  File reader_;

 public:
  FlushGauge gauge{folder_.path(), 0};
};

TEST(FlushGauge, APeerIsFarQuickerOnlyByAFlushThatItMadeDuringTheSlowOne) {
  const auto long_before = Clock::now() - 1s;
  HungDisk disk;
  disk.gauge.note(1, {long_before, 1ms});
  disk.gauge.note(2, {Clock::now(), 1h});
  EXPECT_THAT(disk.gauge.far_quicker_peers(), IsEmpty());
  disk.note_quick(1);
  EXPECT_THAT(disk.gauge.far_quicker_peers(), ElementsAre(1));
}

TEST(FlushGauge, NoPeerIsFarQuickerThanADiskThatHasNoSlowFlush) {
  const ScratchFolder folder;
  FlushGauge gauge(folder.path(), 0);
  gauge.note(1, {Clock::now(), 0ms});
  EXPECT_THAT(gauge.far_quicker_peers(), IsEmpty());
}

class EtcdBypass : public Etcd {
 protected:
  void SetUp() override {
    start_all();
    ASSERT_TRUE(usual_.connect());
  }

  static StoreRequest change(const std::string& before, const std::string& head) {
    return {.if_head = before, .puts = {{protocol::kHeadKey, std::make_shared<const std::string>(head)}}};
  }

  bool opens(bool is_root = true) {
    bypass_.poll(is_root);
    io_.run_for(10ms);
    return bypass_.is_open();
  }

  void open() {
    for (const Coordinator peer : {1, 2}) disk_.note_quick(peer);
    ASSERT_TRUE(eventually([this] { return opens(); }));
  }

  StoreReply await_reply() {
    while (!reply_) io_.run_one();
    return *std::exchange(reply_, std::nullopt);
  }

  StoreReply write(const std::string& before, const std::string& head) {
    bypass_.write({encode_transaction(change(before, head)), keep_reply_});
    return await_reply();
  }

  /// A busy machine may make any one call time out, and the bypass is then opened anew.
  void commit(const std::string& before, const std::string& head) {
    ASSERT_TRUE(
        eventually([&] { return (bypass_.is_open() || opens()) && write(before, head).head == head; }));
  }

  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> guard_{io_.get_executor()};
  HungDisk disk_;
  File sockets_{folder_.path(), O_PATH | O_DIRECTORY};
  asio::local::stream_protocol::acceptor mute_etcd_{io_, {short_path_in(sockets_, "mute")}};
  WriteLink usual_{io_, folder_.path() / "mute", [] { return 1h; }};
  Bypass bypass_{io_, config_, 0, disk_.gauge, [this] { return Voters::of(config_); }, usual_, logs_[0]};
  std::optional<StoreReply> reply_;
  WriteLink::Done keep_reply_ = [this](StoreReply reply) { reply_ = std::move(reply); };
};

TEST_F(EtcdBypass, MakesTheCoordinatorBeforeThisOneTheLeader) {
  // On a busy machine, the supervisors may call an election of their own just afterwards.
  EXPECT_TRUE(eventually([this] {
    bypass_.poll(false);
    if (bypass_.is_open()) return false;
    open();
    return Client(config_, 0, 2).leads(30s);
  }));
}

TEST_F(EtcdBypass, TakesOverTheWriteThatWaits) {
  usual_.write(change("", "first"), keep_reply_);
  open();
  const StoreReply reply = await_reply();
  EXPECT_TRUE(reply.error || reply.head == "first") << reply.head;
  commit("", "first");
  commit("first", "second");
  EXPECT_EQ(get(0), "second");
}

TEST_F(EtcdBypass, IsOnlyForARootThatKnowsOfAQuickMajority) {
  disk_.note_quick(1);
  for (int look = 0; look < 50; ++look) ASSERT_FALSE(opens());
  disk_.note_quick(2);
  for (int look = 0; look < 50; ++look) ASSERT_FALSE(opens(false));
  open();
  EXPECT_TRUE(eventually([this] { return !opens(false); }));
}

TEST_F(EtcdBypass, NeverReachesALaterProcessOfThatPeer) {
  open();
  bypass_.write({encode_transaction(change("none", "none")), keep_reply_});
  await_reply();
  ASSERT_TRUE(serves_after_signal(2, SIGKILL));
  bypass_.write({encode_transaction(change("", "first")), [](const StoreReply&) {}});
  EXPECT_NE(write("", "first").error, std::nullopt);
  EXPECT_FALSE(bypass_.is_open());
  EXPECT_EQ(get(0), "");
}

TEST_F(EtcdBypass, ReadsAreOrderedUntilTheOwnMemberHasCaughtUp) {
  const auto is_ordered = [this](bool fails = false) {
    bool ordered = false;
    succeeds([&] {
      bypass_.ask_in_order({}, [&](const StoreRequest& request) {
        ordered = request.ordered;
        return fails ? throw Unavailable("it is slow") : StoreReply{};
      });
    });
    return ordered;
  };
  open();
  EXPECT_FALSE(is_ordered());
  commit("", "first");
  EXPECT_TRUE(is_ordered(true));
  EXPECT_TRUE(is_ordered());
  EXPECT_FALSE(is_ordered());
}

}  // namespace
}  // namespace gracetree::cluster::etcd
