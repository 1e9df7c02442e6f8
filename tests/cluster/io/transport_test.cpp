#include "cluster/io/transport.hpp"

#include <malloc.h>

#include <asio/write.hpp>
#include <fstream>
#include <future>
#include <random>

#include "cluster/config/certificates.hpp"
#include "cluster/io/requests.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;

Deadline soon() { return Deadline::clock::now() + 60s; }

class Links : public testing::Test {
 protected:
  struct End {
    End(Links& test, Config own, MemberIndex self)
        : config(std::move(own)),
          transport(
              test.io_, config, self, test.log_,
              {.receive = [this](MemberIndex, const Frame& message) { received.emplace_back(message.body); },
               .unreachable = [this](MemberIndex) { ++losses; }}) {}

    Config config;
    std::vector<std::string> received;
    int losses = 0;
    Transport transport;
  };

  Links() {
    config_.tls_directory = folder_.path() / "tls";
    config_.issue_certificates();
  }

  End& open(MemberIndex self, const Config& config) { return ends_.emplace_back(*this, config, self); }

  Member member(MemberId id) const { return Directory(config_).find(id).value(); }

  std::unique_ptr<Stream> dial_stream(MemberIndex from, MemberId to, StreamKind kind) const {
    TlsSource tls(config_.credentials_of(from));
    return open_stream(config_.id, member(from), member(to), kind, tls.current(), soon(), {}, &tls);
  }

  /// A file that lists the coordinators and one host, which no other file lists.
  Config file_of_newcomer(const std::string& name, MemberId id) const {
    auto own = config_;
    own.members.back() = Config::loopback(1, folder_.path()).members.back();
    own.members.back().name = name;
    own.members.back().id = id;
    own.issue_certificates();
    return own;
  }

  template <typename Condition>
  bool run_until(Condition condition) {
    return eventually([&] {
      io_.run_for(5ms);
      return condition();
    });
  }

  /// Checks that `victim` drops what `offend` sends, and still serves a proper peer.
  template <typename Offend>
  void expect_refusal(End& victim, Offend offend) {
    const auto before = victim.transport.traffic().refused_peers;
    offend();
    EXPECT_TRUE(run_until([&] { return victim.transport.traffic().refused_peers > before; }));
    EXPECT_TRUE(victim.received.empty());
    if (friend_ == nullptr) friend_ = &open(2, config_);
    friend_->transport.send(0, Channel::kProtocol, "still here");
    EXPECT_TRUE(run_until([&] { return !victim.received.empty(); }));
    EXPECT_THAT(std::exchange(victim.received, {}), ElementsAre("still here"));
  }

  void send_raw(const std::string& bytes) {
    auto& socket = raw_.emplace_back(io_);
    socket.connect({asio::ip::address_v4::loopback(), config_.members[0].port});
    asio::write(socket, asio::buffer(bytes));
  }

  ScratchFolder folder_;
  Config config_ = Config::loopback(1, folder_.path());
  spdlog::logger log_{"test"};
  asio::io_context io_;
  std::deque<asio::ip::tcp::socket> raw_;
  std::deque<End> ends_;
  End* friend_ = nullptr;
};

TEST_F(Links, CarryMessagesOfEverySizeInOrderBothWays) {
  auto& first = open(0, config_);
  auto& second = open(1, config_);
  std::vector<std::string> sent;
  for (const std::size_t bytes : {0, 1, 16383, 16384, 300'000, 7, 16 << 20}) {
    sent.emplace_back(bytes, static_cast<char>(sent.size()));
    first.transport.send(1, Channel::kProtocol, sent.back());
  }
  ASSERT_TRUE(run_until([&] { return second.received.size() == sent.size(); }));
  EXPECT_TRUE(second.received == sent);
  second.transport.send(0, Channel::kProtocol, "back");
  ASSERT_TRUE(run_until([&] { return !first.received.empty(); }));
  EXPECT_THAT(first.received, ElementsAre("back"));
}

TEST_F(Links, LeadAHostWithAnOldFileToCoordinatorsThatHaveMoved) {
  auto moved = config_;
  moved.members[0].address = "127.0.0.11";
  moved.members[1].address = "127.0.0.12";
  moved.issue_certificates();
  auto& first = open(0, moved);
  auto& second = open(1, moved);
  auto& host = open(3, config_);
  const auto reaches = [this](End& from, MemberId id, End& to) {
    return run_until([&] {
      from.transport.send(id, Channel::kProtocol, "here");
      return !std::exchange(to.received, {}).empty();
    });
  };
  ASSERT_TRUE(reaches(second, 0, first));
  ASSERT_TRUE(reaches(first, 3, host));
  EXPECT_TRUE(reaches(host, 1, second));

  ASSERT_TRUE(run_until([&, before = first.losses] {
    host.transport.reset(0);
    return first.losses > before;
  }));
  EXPECT_TRUE(reaches(host, 0, first));
}

TEST_F(Links, ReachAStarvedPeerThoughTheyAreResetBetweenItsTurns) {
  asio::io_context starved_io;
  bool received = false;
  Transport starved(
      starved_io, config_, 0, log_,
      {.receive = [&](MemberIndex, const Frame&) { received = true; }, .unreachable = [](MemberIndex) {}});
  auto& caller = open(1, config_);
  for (int turn = 0; turn < 60 && !received; ++turn) {
    caller.transport.reset(0);
    caller.transport.send(0, Channel::kProtocol, "anyone there?");
    io_.run_for(200ms);
    starved_io.poll();
  }
  EXPECT_TRUE(received);
}

TEST_F(Links, SendALongMessageInSlicesWithoutCopyingIt) {
  auto& first = open(0, config_);
  auto& second = open(1, config_);
  first.transport.send(1, Channel::kProtocol, "before");
  ASSERT_TRUE(run_until([&] { return !second.received.empty(); }));
  std::string noise(8 << 20, '\0');
  std::generate(noise.begin(), noise.end(), std::mt19937(7));
  const auto message = std::make_shared<const std::string>(noise);
  const auto allocated = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const auto before = allocated();
  first.transport.send_shared(1, Channel::kProtocol, message);
  first.transport.send(1, Channel::kProtocol, "between");
  first.transport.send_shared(1, Channel::kProtocol, message);
  io_.poll_one();
  EXPECT_LT(allocated(), before + noise.size() / 2);
  ASSERT_TRUE(run_until([&] { return second.received.size() == 4; }));
  EXPECT_TRUE(second.received == (std::vector<std::string>{"before", noise, "between", noise}));
}

TEST_F(Links, DoNotKeepTheMemoryOfALongMessage) {
  auto& first = open(0, config_);
  auto& second = open(1, config_);
  first.transport.send(1, Channel::kProtocol, "before");
  ASSERT_TRUE(run_until([&] { return !second.received.empty(); }));
  const auto message = std::make_shared<const std::string>(8 << 20, 'x');
  const auto allocated = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const auto before = allocated();
  first.transport.send_shared(1, Channel::kProtocol, message);
  ASSERT_TRUE(run_until([&] { return second.received.size() == 2; }));
  EXPECT_TRUE(second.received.back() == *message);
  second.received.clear();
  EXPECT_LT(allocated(), before + message->size());
}

TEST_F(Links, ReportARefusedDialAndRecover) {
  auto& first = open(0, config_);
  first.transport.send(1, Channel::kProtocol, "lost");
  ASSERT_TRUE(run_until([&] { return first.losses == 1; }));
  auto& second = open(1, config_);
  ASSERT_TRUE(run_until([&] {
    first.transport.send(1, Channel::kProtocol, "arrives");
    return !second.received.empty();
  }));
  EXPECT_EQ(second.received.front(), "arrives");
}

TEST_F(Links, RefuseNoiseAndOversizedFrames) {
  auto& victim = open(0, config_);
  std::string greeted;
  put_frame(greeted, 0, Greeting{config_.id, member(1), 0}.encode());
  std::string noise(4096, '\0');
  std::generate(noise.begin(), noise.end(), std::mt19937(7));
  for (const auto& bytes :
       {noise, std::string("GET / HTTP/1.1\r\n\r\n"), std::string(8, '\0'),
        greeted + pack(std::uint32_t{0xffffffff}), greeted + pack(std::uint32_t{1}, std::uint8_t{99})}) {
    expect_refusal(victim, [&] { send_raw(bytes); });
  }
}

TEST_F(Links, RefuseBadFramesFromAMemberThatHasGreeted) {
  auto& victim = open(0, config_);
  std::string greeted;
  put_frame(greeted, 0, Greeting{config_.id, member(1), 0}.encode());
  const TlsContext tls(config_.credentials_of(1));
  for (const auto& bad : {pack(std::uint32_t{0xffffffff}), pack(std::uint32_t{1}, std::uint8_t{99})}) {
    std::future<std::unique_ptr<Stream>> sent;
    expect_refusal(victim, [&] {
      sent = std::async([&] {
        auto stream = std::make_unique<Stream>(config_.members[0], config_.members[0].port, &tls, soon());
        stream->write(greeted + bad, soon());
        return stream;
      });
    });
  }
}

TEST_F(Links, HandOverAStreamThatCarriesFramesBothWays) {
  std::unique_ptr<Stream> served;
  open(0, config_)
      .transport.serve_streams(StreamKind::kFile, [&](MemberIndex from, std::unique_ptr<Stream> stream) {
        EXPECT_EQ(from, 3);
        served = std::move(stream);
      });
  const std::string large(5 << 20, 'x');
  auto answer = std::async([&] {
    const auto stream = dial_stream(3, 0, StreamKind::kFile);
    stream->send(7, "head", large, soon());
    stream->send(8, "next", {}, soon());
    return std::string(stream->receive(soon()).body);
  });
  ASSERT_TRUE(run_until([&] { return served != nullptr; }));
  EXPECT_TRUE(served->receive(soon()).body == "head" + large);
  EXPECT_EQ(served->receive(soon()).type, 8);
  served->send(9, "back", {}, soon());
  EXPECT_EQ(answer.get(), "back");
}

TEST_F(Links, RefuseAMemberOfAnotherCluster) {
  auto other = config_;
  ++other.id;
  expect_refusal(open(0, config_), [&] { open(1, other).transport.send(0, Channel::kProtocol, "forged"); });
}

TEST_F(Links, RefuseAPeerWithNoCertificate) {
  expect_refusal(open(0, config_), [&] {
    const Owned<SSL_CTX, SSL_CTX_free> bare(SSL_CTX_new(TLS_client_method()));
    const Owned<SSL, SSL_free> ssl(SSL_new(bare.get()));
    send_raw("");
    raw_.back().non_blocking(true);
    SSL_set_fd(ssl.get(), raw_.back().native_handle());
    ASSERT_TRUE(run_until([&] { return SSL_connect(ssl.get()) == 1; }));
  });
}

TEST_F(Links, RefuseACertificateOfAnotherAuthority) {
  auto other = config_;
  other.tls_directory = folder_.path() / "other";
  other.issue_certificates();
  fs::copy(config_.credentials_of(1).authority, other.credentials_of(1).authority,
           fs::copy_options::overwrite_existing);
  expect_refusal(open(0, config_), [&] { open(1, other).transport.send(0, Channel::kProtocol, "forged"); });
}

TEST_F(Links, RefuseAMemberThatClaimsAnothersName) {
  const auto own = config_.credentials_of(3);
  const auto claimed = config_.credentials_of(1);
  fs::copy(own.certificate, claimed.certificate, fs::copy_options::overwrite_existing);
  fs::copy(own.key, claimed.key, fs::copy_options::overwrite_existing);
  expect_refusal(open(0, config_), [&] { open(1, config_).transport.send(0, Channel::kProtocol, "forged"); });
}

TEST_F(Links, ReachAHostThatOnlyACoordinatorHasHeardOf) {
  auto& coordinator = open(0, config_);
  auto& first = open(3, file_of_newcomer("first", 700));
  auto& second = open(3, file_of_newcomer("second", 701));
  first.transport.send(0, Channel::kProtocol, "here");
  ASSERT_TRUE(run_until([&] { return !coordinator.received.empty(); }));
  EXPECT_TRUE(run_until([&] {
    second.transport.send(700, Channel::kProtocol, "hello");
    return !first.received.empty();
  }));
}

TEST_F(Links, RefuseANewcomerWithAnothersId) {
  auto& victim = open(0, config_);
  expect_refusal(
      victim, [&] { open(3, file_of_newcomer("other", 3)).transport.send(0, Channel::kProtocol, "forged"); });
}

TEST_F(Links, RefuseAStrangerWhoseCertificateIsNotForThisCluster) {
  auto& victim = open(0, config_);
  auto stranger = file_of_newcomer("stranger", 77);
  auto another_cluster = stranger;
  ++another_cluster.id;
  renew_certificates(another_cluster, std::array{MemberIndex{3}});
  expect_refusal(victim, [&] { open(3, stranger).transport.send(0, Channel::kProtocol, "forged"); });
}

auto this_second() { return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()); }

TEST_F(Links, SendNothingToARevokedHostThatTheyDial) {
  auto& dialler = open(0, config_);
  auto& revoked = open(3, config_);
  dialler.transport.revoke("host0", this_second());
  dialler.transport.send(3, Channel::kProtocol, "secret");
  ASSERT_TRUE(run_until([&] { return dialler.losses == 1; }));
  io_.run_for(100ms);
  EXPECT_TRUE(revoked.received.empty());
}

TEST_F(Links, OpenNoStreamToARevokedHost) {
  open(0, config_).transport.revoke("host0", this_second());
  bool served = false;
  open(3, config_).transport.serve_streams(StreamKind::kFile, [&](auto, auto) { served = true; });
  auto opened = std::async([&] { dial_stream(0, 3, StreamKind::kFile); });
  ASSERT_TRUE(run_until([&] { return opened.wait_for(0s) == std::future_status::ready; }));
  EXPECT_THROW(opened.get(), Error);
  EXPECT_FALSE(served);
}

TEST_F(Links, EndAWaitingStreamWhenItsAuthorityIsDropped) {
  std::unique_ptr<Stream> served;
  open(0, config_).transport.serve_streams(StreamKind::kArchive, [&](auto, auto stream) {
    served = std::move(stream);
  });
  auto opened = std::async([&] { return dial_stream(1, 0, StreamKind::kArchive); });
  ASSERT_TRUE(run_until([&] { return served != nullptr; }));
  auto waiting = std::async([&] { served->receive(soon()); });
  for (int step = 0; step < 3; ++step) advance_authority(config_);
  ASSERT_TRUE(run_until([&] { return waiting.wait_for(0s) == std::future_status::ready; }));
  EXPECT_THAT([&] { waiting.get(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("former authority")));
}

TEST_F(Links, ACallOnAStreamDoesNotTakeARevocationForItsReply) {
  End& server = open(0, config_);
  server.transport.revoke("host0",
                          std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  auto reply = std::async(std::launch::async, [&] {
    return Requests::call_on(*dial_stream(1, 0, StreamKind::kOperator), Service::kRoster, "question", soon());
  });
  const auto has_returned = [&] { return reply.wait_for(0s) == std::future_status::ready; };
  ASSERT_TRUE(run_until([&] { return !server.received.empty() || has_returned(); }));
  server.transport.send(1, Channel::kReply, pack(std::uint64_t{}, std::uint8_t{1}), "answer");
  ASSERT_TRUE(run_until(has_returned));
  EXPECT_EQ(reply.get(), "answer");
}

TEST_F(Links, AHostWithNoLinkStillHearsOfARevocation) {
  config_ = Config::loopback(2, folder_.path() / "two");
  open(0, config_).transport.revoke("host0", this_second());
  open(4, config_);
  EXPECT_TRUE(run_until([&] { return !list_directory(config_.directory_of(4) / "revoked").empty(); }));
}

class LoneLinks : public Links {
 protected:
  LoneLinks() {
    config_ = Config::loopback(1, folder_.path() / "lone", 1);
    config_.tls_directory = folder_.path() / "lone-tls";
    config_.issue_certificates();
  }

  /// The coordinator's listener, and each connection that it has accepted.
  int count_unix_sockets() const {
    const auto name = fmt::format("@gracetree/{}/{}", config_.members[0].address, config_.members[0].port);
    std::ifstream sockets("/proc/net/unix");
    int count = 0;
    for (std::string word; sockets >> word;) count += word == name ? 1 : 0;
    return count;
  }
};

TEST_F(LoneLinks, CarryTheFirstMessageOverAUnixSocketAndReportALoss) {
  auto& host = open(1, config_);
  auto& coordinator = open(0, config_);
  const std::vector<std::string> sent{"first", std::string(4 << 20, 'x'), "last"};
  for (const auto& message : sent) host.transport.send(0, Channel::kProtocol, message);
  ASSERT_TRUE(run_until([&] { return coordinator.received.size() == sent.size(); }));
  EXPECT_TRUE(coordinator.received == sent);
  EXPECT_TRUE(eventually([&] { return count_unix_sockets() == 2; }));
  io_.run_for(1s);  // A reset spares a new link for as long as its handshake took, up to 700 ms.
  ASSERT_EQ(host.losses, 0);
  coordinator.transport.reset(1);
  EXPECT_TRUE(run_until([&] { return host.losses == 1; }));
}

TEST_F(LoneLinks, ReachAMemberThatHasNoUnixSocket) {
  auto elsewhere = config_;
  elsewhere.members.push_back({.name = "far", .address = "0.0.0.0", .port = 7400});
  auto& coordinator = open(0, elsewhere);
  open(1, config_).transport.send(0, Channel::kProtocol, "by TCP");
  ASSERT_TRUE(run_until([&] { return !coordinator.received.empty(); }));
  EXPECT_EQ(count_unix_sockets(), 0);
}

TEST_F(LoneLinks, RefuseACertificateOfAnotherAuthority) {
  auto foreign = config_;
  foreign.tls_directory = folder_.path() / "foreign";
  foreign.issue_certificates();
  fs::copy_file(config_.credentials_of(1).authority, foreign.credentials_of(1).authority,
                fs::copy_options::overwrite_existing);
  auto& coordinator = open(0, config_);
  open(1, foreign).transport.send(0, Channel::kProtocol, "forged");
  EXPECT_TRUE(run_until([&] { return coordinator.transport.traffic().refused_peers > 0; }));
  EXPECT_TRUE(coordinator.received.empty());
}

}  // namespace
}  // namespace gracetree::cluster
