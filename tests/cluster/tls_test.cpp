#include "cluster/io/tls.hpp"

#include <openssl/conf.h>

#include <fstream>

#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

class KeyExchange : public testing::Test {
 protected:
  KeyExchange() {
    config_.tls_directory = folder_.path() / "tls";
    config_.issue_certificates();
  }

  /// The group on which the two ends agree, in one round trip.
  static int agreed_group(const TlsContext& client_context, const TlsContext& server_context) {
    const Owned<SSL, SSL_free> client(SSL_new(client_context.get()));
    const Owned<SSL, SSL_free> server(SSL_new(server_context.get()));
    BIO* client_end = nullptr;
    BIO* server_end = nullptr;
    BIO_new_bio_pair(&client_end, 0, &server_end, 0);
    SSL_set_bio(client.get(), client_end, client_end);
    SSL_set_bio(server.get(), server_end, server_end);
    SSL_connect(client.get());
    SSL_accept(server.get());
    EXPECT_EQ(SSL_connect(client.get()), 1);
    EXPECT_EQ(SSL_accept(server.get()), 1);
    return static_cast<int>(SSL_get_negotiated_group(server.get()));
  }

  ScratchFolder folder_;
  Config config_ = Config::loopback(1, folder_.path());
};

TEST_F(KeyExchange, IsTheCheapOneWhereTheSystemPrefersADearOne) {
  const fs::path settings = folder_.path() / "openssl.cnf";
  std::ofstream(settings) << "openssl_conf = top\n[top]\nssl_conf = ssl\n[ssl]\nsystem_default = all\n"
                             "[all]\nGroups = P-384:P-256:X25519\n";
  ASSERT_EQ(OPENSSL_init_ssl(OPENSSL_INIT_LOAD_CONFIG, nullptr), 1);
  ASSERT_EQ(CONF_modules_load_file(settings.c_str(), nullptr, 0), 1);
  EXPECT_EQ(agreed_group(TlsContext(config_.credentials_of(3)), TlsContext(config_.credentials_of(0))),
            NID_X25519);
}

TEST_F(KeyExchange, FollowsAnEarlierReleaseThatOffersTheDearOne) {
  const TlsContext earlier(config_.credentials_of(3));
  ASSERT_EQ(SSL_CTX_set1_groups_list(earlier.get(), "P-384:P-256:X25519"), 1);
  EXPECT_EQ(agreed_group(earlier, TlsContext(config_.credentials_of(0))), NID_secp384r1);
}

}  // namespace
}  // namespace gracetree::cluster
