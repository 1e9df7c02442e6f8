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
