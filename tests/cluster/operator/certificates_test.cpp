// Certificates through a cluster's life, with every member in a process of its own.
#include "cluster/config/certificates.hpp"

#include <atomic>

#include "cluster/commands.hpp"
#include "cluster/store/etcd/client.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {
namespace {

using testing::Not;

class Certificates : public Commands {
 protected:
  Config up(const std::string& hosts) {
    EXPECT_THAT(run({"up", "--hosts", hosts, "--heap", "64MiB"}), HasSubstr("are up"));
    return Config::load(file_);
  }

  static bool is_silent(const Config& config, const std::string& name) {
    const auto hosts = Client(config, 0).status().hosts;
    return std::ranges::any_of(hosts, [&](const auto& each) { return each.name == name && each.silent; });
  }
};

TEST_F(Certificates, ByDefaultEtcdServesOnlyCoordinatorsAndNobodyElseCanReadAKey) {
  const auto config = up("1");
  EXPECT_TRUE(etcd::Client(config, 1, 0).has_quorum(30s));
  EXPECT_THROW(etcd::Client(config, config.index_of("host0"), 0).status(), etcd::Unavailable);
  etcd::GrpcChannel plain(config.members[0], std::nullopt);
  EXPECT_THROW(plain.call("Maintenance/Status", {}, 2s), etcd::Unavailable);
  EXPECT_EQ(fs::status(config.certificate_directory()).permissions(), fs::perms::owner_all);
}

TEST_F(Certificates, AreRenewedAndTheirAuthorityReplacedWithNoRefusedWrite) {
  const auto config = up("2");
  const auto authority = [&] { return read_file(config.credentials_of(0).authority); };
  const auto before = authority();
  std::atomic<int> accepted = 0;
  {
    const std::jthread writer([&](const std::stop_token& stop) {
      Client client(config, config.index_of("host1"), {.timeout = 60s});
      for (; !stop.stop_requested(); ++accepted) ASSERT_TRUE(client.synchronize());
    });
    EXPECT_THAT(run({"certificates", "renew"}), HasSubstr("renewed 5 certificates"));
    for (const char* step : {"step 1 of 3", "step 2 of 3", "step 3 of 3"}) {
      EXPECT_THAT(run({"certificates", "rotate"}), HasSubstr(step));
      const int so_far = accepted;
      EXPECT_TRUE(eventually([&] { return accepted > so_far + 20; }));
    }
    std::this_thread::sleep_for(4s);  // Links of the old authority end, and each etcd restarts.
  }
  EXPECT_THAT(authority(), Not(HasSubstr(before)));
  signal("host0", SIGKILL);
  ASSERT_THAT(run({"up"}), HasSubstr("are up"));
  insert("7");
}

TEST_F(Certificates, ARevokedHostIsRefusedUntilItHasANewOne) {
  const auto config = up("2");
  EXPECT_THAT(run({"certificates", "revoke", "coordinator1"}), HasSubstr("is a coordinator"));
  EXPECT_THAT(run({"certificates", "revoke", "host1", "--host", "host0"}), HasSubstr("revoked"));
  for (MemberIndex member = 0; member < 3; ++member)
    EXPECT_TRUE(eventually([&] { return fs::exists(config.directory_of(member) / "revoked"); }));
  EXPECT_TRUE(eventually([&] { return is_silent(config, "host1"); }));
  EXPECT_FALSE(eventually([&] { return !is_silent(config, "host1"); }, 1500ms));
  run({"certificates", "renew", "host1"});
  insert("7");
  EXPECT_EQ(lookup("host1"), "7\n");
}

TEST_F(Certificates, AFenceCanRevokeOne) {
  const auto config = up("2");
  signal("host1", SIGKILL);
  ASSERT_TRUE(eventually([&] { return is_silent(config, "host1"); }));
  EXPECT_THAT(run({"host", "fence", "host1", "--revoke"}), HasSubstr("revoked the certificates of host1"));
  EXPECT_TRUE(eventually([&] { return fs::exists(config.directory_of(2) / "revoked"); }));
}

TEST_F(Certificates, AHostThatWasFencedByMistakeIsToldThoughItIsRevoked) {
  const auto config = up("2");
  signal("host1", SIGSTOP);
  ASSERT_TRUE(eventually([&] { return is_silent(config, "host1"); }));
  // In this order, so that no news of the fence waits for the host on its old link.
  EXPECT_THAT(run({"certificates", "revoke", "host1"}), HasSubstr("revoked the certificates"));
  for (MemberIndex member = 0; member < 4; ++member)
    ASSERT_TRUE(eventually([&] { return fs::exists(config.directory_of(member) / "revoked"); }));
  EXPECT_THAT(run({"host", "fence", "host1", "--host", "host0"}), HasSubstr("fenced incarnation"));
  signal("host1", SIGCONT);
  EXPECT_TRUE(eventually([&] { return !Folder::holder(config, 4); }));
  // It says why only after it has given up its folder.
  EXPECT_TRUE(eventually([&] {
    return read_file(config.directory_of(4) / "agent.log").find("was fenced while it still ran") !=
           std::string::npos;
  }));
  EXPECT_TRUE(eventually([&] {
    return std::ranges::count(Client(config, 0).status().reports, std::string("breach"), &Report::kind) == 1;
  }));
}

TEST_F(Certificates, OneWhoseAddressHasChangedIsNamedAndIssuedAgain) {
  auto config = Config::loopback(1, fs::path(file_).parent_path());
  config.tls_directory = fs::path(file_).replace_filename("tls");
  config.issue_certificates();
  config.members[0].address = "127.0.0.11";
  config.save(file_);
  EXPECT_THAT(run({"agent", "--name", "coordinator0"}),
              HasSubstr("coordinator0.crt is a certificate for another address"));
  EXPECT_THAT(run_alone({"init", fs::path(file_).parent_path()}), HasSubstr("has a certificate"));
  ASSERT_THAT(run({"up"}), HasSubstr("are up"));
  insert("7");
}

TEST_F(Certificates, ARevocationIsNotConfirmedByOneCoordinator) {
  const Config config = up("2");
  for (const char* name : {"coordinator1", "coordinator2"}) signal(name, SIGKILL);
  // A dying agent lets go of its folder before its socket.
  ASSERT_TRUE(eventually([&] { return running_members(config).size() == 3; }));
  EXPECT_THAT(run({"certificates", "revoke", "host1", "--timeout", "1"}),
              HasSubstr("not confirmed, since coordinator1, coordinator2 did not"));
}

class Issuing : public testing::Test {
 protected:
  Issuing() {
    config_.tls_directory = tls_;
    config_.issue_certificates();
  }

  /// Gives a certificate that many more days, under the authority's signature.
  void set_days_left(const fs::path& file, int days) const {
    const auto certificate = std::move(x509::read_certificates(file).at(0));
    X509_time_adj_ex(X509_getm_notAfter(certificate.get()), days, 0, nullptr);
    X509_sign(certificate.get(), x509::read_key(tls_ / "ca.key").get(), EVP_sha256());
    replace_file(file, x509::to_pem(*certificate));
  }

  ScratchFolder folder_;
  fs::path tls_ = folder_.path() / "tls";
  Config config_ = Config::loopback(1, folder_.path());
};

TEST_F(Issuing, AStepThatWasNotAnnouncedIsRepeated) {
  for (const auto step : {AuthorityStep::kTrustBoth, AuthorityStep::kReissue, AuthorityStep::kDropOld}) {
    EXPECT_THROW(advance_authority(config_, [](AuthorityStep) { throw Error("cut short"); }), Error);
    const auto authorities = read_file(tls_ / "ca.crt");
    EXPECT_EQ(advance_authority(config_), step);
    EXPECT_EQ(read_file(tls_ / "ca.crt"), authorities);
  }
}

TEST_F(Issuing, ARotationEndsThoughTheMembersFilesWereMovedAway) {
  advance_authority(config_);
  advance_authority(config_);
  fs::remove(config_.credentials_of(3).certificate);
  EXPECT_EQ(advance_authority(config_), AuthorityStep::kDropOld);
}

TEST_F(Issuing, ARotationWaitsForTheNewAuthoritysKey) {
  advance_authority(config_);
  const auto old_key = read_file(tls_ / "ca.key");
  fs::rename(tls_ / "ca.key.next", folder_.path() / "safe");
  EXPECT_THROW(advance_authority(config_), Error);
  replace_file(tls_ / "ca.key.next", "");
  EXPECT_THROW(advance_authority(config_), Error);
  EXPECT_EQ(read_file(tls_ / "ca.key"), old_key);
  fs::rename(folder_.path() / "safe", tls_ / "ca.key.next");
  EXPECT_EQ(advance_authority(config_), AuthorityStep::kReissue);
}

TEST_F(Issuing, TheOldKeyIsRefusedAfterStepTwoAndALostOneIsReplaced) {
  const auto old_key = read_file(tls_ / "ca.key");
  advance_authority(config_);
  advance_authority(config_);
  replace_file(tls_ / "ca.key", old_key);
  EXPECT_THROW(advance_authority(config_), Error);
  EXPECT_THROW(renew_certificates(config_, std::array<MemberIndex, 1>{3}), Error);
  replace_file(tls_ / "ca.key", "");
  for (const auto step : {AuthorityStep::kTrustBoth, AuthorityStep::kReissue, AuthorityStep::kDropOld}) {
    EXPECT_EQ(advance_authority(config_), step);
    EXPECT_TRUE(TlsContext(config_.credentials_of(3)).is_valid_now());
  }
  EXPECT_EQ(x509::read_certificates(tls_ / "ca.crt").size(), 1);
}

TEST_F(Issuing, AFirstAuthorityThatWasCutShortIsFinished) {
  const auto key = read_file(tls_ / "ca.key");
  fs::rename(tls_ / "ca.crt", tls_ / "ca.crt.first");
  config_.issue_certificates();
  EXPECT_EQ(read_file(tls_ / "ca.key"), key);
  EXPECT_TRUE(TlsContext(config_.credentials_of(0)).is_valid_now());
}

TEST_F(Issuing, AnExpiringAuthorityIsProlongedAndItsFilesFitInAnyOrder) {
  set_days_left(tls_ / "ca.crt", 10);
  const auto own = config_.credentials_of(0);
  const Credentials old{folder_.path() / "ca.crt", folder_.path() / "own.crt", own.key};
  fs::copy(own.authority, old.authority);
  fs::copy(own.certificate, old.certificate);
  renew_certificates(config_, std::array<MemberIndex, 1>{0});
  EXPECT_GT(TlsContext(own).expiry(), std::chrono::system_clock::now() + std::chrono::years(9));
  EXPECT_TRUE(TlsContext({old.authority, own.certificate, own.key}).is_valid_now());
  EXPECT_TRUE(TlsContext({own.authority, old.certificate, own.key}).is_valid_now());
  EXPECT_TRUE(is_admitted_by_etcd(TlsContext(own).certificate()));
}

TEST_F(Issuing, AnExpiredCertificateDoesNotReplaceAValidOne) {
  TlsSource source(config_.credentials_of(3));
  set_days_left(config_.credentials_of(3).certificate, -1);
  EXPECT_TRUE(source.current().is_valid_now());
  EXPECT_THAT(source.problem(), HasSubstr("not valid at this machine's date"));
}

TEST_F(Issuing, ASelfIssuedFolderIsMadePrivate) {
  config_.tls_directory.clear();
  fs::create_directories(config_.certificate_directory());
  fs::permissions(config_.certificate_directory(), fs::perms::all);
  provide_credentials(config_, 0);
  EXPECT_EQ(fs::status(config_.certificate_directory()).permissions(), fs::perms::owner_all);
}

TEST(TlsKeys, AreUpdatedWhileDataFlowsBothWays) {
  const ScratchFolder folder;
  const auto config = Config::loopback(1, folder.path(), 1);
  const TlsContext context(provide_credentials(config, 0));
  TlsSession client(context, TlsSession::Side::kClient, 10);
  TlsSession server(context, TlsSession::Side::kServer, 7);
  const auto pass = [](TlsSession& from, TlsSession& to) {
    std::string wire;
    std::string plain;
    from.drain(wire);
    if (!wire.empty()) to.decrypt(wire, plain);
    return plain;
  };
  while (!client.established() || !server.established()) pass(client, server), pass(server, client);
  for (std::size_t round = 1; round <= 200; ++round) {
    const std::string message(round * 331, static_cast<char>(round));
    client.encrypt(message);
    server.encrypt(message);
    ASSERT_TRUE(pass(client, server) == message && pass(server, client) == message);
  }
  EXPECT_GE(client.key_updates(), 50);
}

}  // namespace
}  // namespace gracetree::cluster
