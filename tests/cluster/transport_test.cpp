#include "cluster/io/transport.hpp"

#include <asio/write.hpp>
#include <random>

#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;

class Links : public testing::TestWithParam<bool> {
 protected:
  struct End {
    End(Links& test, Config own, MemberIndex self)
        : config(std::move(own)),
          transport(test.io_, config, self, test.log_,
                    {.receive = [this](MemberIndex, Channel,
                                       std::string_view message) { received.emplace_back(message); },
                     .unreachable = [this](MemberIndex) { ++losses; }}) {}

    Config config;
    std::vector<std::string> received;
    int losses = 0;
    Transport transport;
  };

  Links() {
    if (!GetParam()) return;
    config_.tls_directory = folder_.path() / "tls";
    config_.issue_certificates();
  }

  End& open(MemberIndex self, const Config& config) { return ends_.emplace_back(*this, config, self); }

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

TEST_P(Links, CarryMessagesOfEverySizeInOrderBothWays) {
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

TEST_P(Links, ReportARefusedDialAndRecover) {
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

TEST_P(Links, RefuseNoiseAndOversizedFrames) {
  auto& victim = open(0, config_);
  std::string greeted;
  put_frame(greeted, 0, greeting(config_, 1, 0));
  std::string noise(4096, '\0');
  std::generate(noise.begin(), noise.end(), std::mt19937(7));
  for (const auto& bytes :
       {noise, std::string("GET / HTTP/1.1\r\n\r\n"), std::string(8, '\0'),
        greeted + pack(std::uint32_t{0xffffffff}), greeted + pack(std::uint32_t{1}, std::uint8_t{99})}) {
    expect_refusal(victim, [&] { send_raw(bytes); });
  }
}

TEST_P(Links, RefuseAMemberOfAnotherCluster) {
  auto other = config_;
  ++other.id;
  expect_refusal(open(0, config_), [&] { open(1, other).transport.send(0, Channel::kProtocol, "forged"); });
}

INSTANTIATE_TEST_SUITE_P(PlainAndTls, Links, testing::Bool());

class TlsLinks : public Links {};

TEST_P(TlsLinks, RefuseAPeerWithNoCertificate) {
  expect_refusal(open(0, config_), [&] {
    const Owned<SSL_CTX, SSL_CTX_free> bare(SSL_CTX_new(TLS_client_method()));
    const Owned<SSL, SSL_free> ssl(SSL_new(bare.get()));
    send_raw("");
    raw_.back().non_blocking(true);
    SSL_set_fd(ssl.get(), raw_.back().native_handle());
    ASSERT_TRUE(run_until([&] { return SSL_connect(ssl.get()) == 1; }));
  });
}

TEST_P(TlsLinks, RefuseACertificateOfAnotherAuthority) {
  auto other = config_;
  other.tls_directory = folder_.path() / "other";
  other.issue_certificates();
  fs::copy(config_.credentials_of(1).authority, other.credentials_of(1).authority,
           fs::copy_options::overwrite_existing);
  expect_refusal(open(0, config_), [&] { open(1, other).transport.send(0, Channel::kProtocol, "forged"); });
}

TEST_P(TlsLinks, RefuseAMemberThatClaimsAnothersName) {
  const auto own = config_.credentials_of(3);
  const auto claimed = config_.credentials_of(1);
  fs::copy(own.certificate, claimed.certificate, fs::copy_options::overwrite_existing);
  fs::copy(own.key, claimed.key, fs::copy_options::overwrite_existing);
  expect_refusal(open(0, config_), [&] { open(1, config_).transport.send(0, Channel::kProtocol, "forged"); });
}

INSTANTIATE_TEST_SUITE_P(Tls, TlsLinks, testing::Values(true));

}  // namespace
}  // namespace gracetree::cluster
