#include "cluster/io/tls.hpp"

#include <sys/stat.h>

#include <array>
#include <map>
#include <mutex>

#include "cluster/config/certificates.hpp"

namespace gracetree::cluster {
namespace {

/// The expiry of each certificate from `certificate` up to an authority of `context`; empty if there is no
/// such chain.
std::vector<std::chrono::sys_seconds> chain_of(SSL_CTX* context, X509& certificate,
                                               unsigned long flags = X509_V_FLAG_NO_CHECK_TIME) {
  constexpr std::string_view kAction = "check a certificate";
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(openssl_check(X509_STORE_CTX_new(), kAction));
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  openssl_check(
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), &certificate, intermediates),
      kAction);
  X509_STORE_CTX_set_flags(check.get(), flags);
  std::vector<std::chrono::sys_seconds> expiries;
  if (X509_verify_cert(check.get()) == 1) {
    const auto* chain = X509_STORE_CTX_get0_chain(check.get());
    for (int i = 0; i < sk_X509_num(chain); ++i) expiries.push_back(x509::expiry(*sk_X509_value(chain, i)));
  }
  ERR_clear_error();
  return expiries;
}

using Stamps = std::array<std::array<std::int64_t, 4>, 3>;

Stamps stamps_of(const Credentials& files) {
  const auto stamp = [](const std::filesystem::path& file) -> Stamps::value_type {
    struct stat status {};
    if (::stat(file.c_str(), &status) != 0) return {};  // Loading it will say why.
    return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
            status.st_ctim.tv_nsec};
  };
  return {stamp(files.authority), stamp(files.certificate), stamp(files.key)};
}

}  // namespace

TlsContext::TlsContext(const Credentials& credentials)
    : context_(openssl_check(SSL_CTX_new(TLS_method()), "set up TLS"), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  if (const auto most = SSL_CTX_get_max_proto_version(context); most != 0 && most < TLS1_3_VERSION)
    throw Error(
        "members need TLS 1.3, which MaxProtocol in this system's OpenSSL settings forbids; raise it, or "
        "name other settings in OPENSSL_CONF");
  openssl_check(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                    SSL_CTX_set_num_tickets(context, 0),
                "set up TLS");
  openssl_check(SSL_CTX_load_verify_file(context, credentials.authority.c_str()),
                "load " + credentials.authority.string());
  openssl_check(SSL_CTX_use_certificate_chain_file(context, credentials.certificate.c_str()),
                "load " + credentials.certificate.string());
  openssl_check(SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM),
                "load " + credentials.key.string());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Otherwise each handshake builds a chain up to the authority, and sends that too, which the peer has.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // A key of another type than the certificate's is loaded beside it without complaint.
  openssl_check(SSL_CTX_check_private_key(context), "load " + credentials.key.string());
  authorities_ = x509::read_all_as_pem(credentials.authority);
}

TlsContext TlsContext::offering(std::string_view application) const {
  auto copy = *this;
  copy.application_ = application;
  return copy;
}

bool TlsContext::trusts(X509& certificate) const { return !chain_of(get(), certificate).empty(); }

bool TlsContext::is_valid_now() const { return !chain_of(get(), certificate(), 0).empty(); }

std::chrono::sys_seconds TlsContext::expiry() const {
  auto soonest = x509::expiry(certificate());
  for (const auto each : chain_of(get(), certificate())) soonest = std::min(soonest, each);
  return soonest;
}

std::string TlsContext::certificates_and_key() const {
  auto text = x509::to_pem(certificate());
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(get(), &intermediates);
  for (int i = 0; i < sk_X509_num(intermediates); ++i) text += x509::to_pem(*sk_X509_value(intermediates, i));
  return text + x509::to_pem(*SSL_CTX_get0_privatekey(get()));
}

struct TlsSource::Shared {
  explicit Shared(Credentials credentials)
      : files(std::move(credentials)), loaded(stamps_of(files)), context(files) {}

  static std::shared_ptr<Shared> of(const Credentials& files) {
    static std::mutex all_mutex;
    static std::map<std::filesystem::path, std::weak_ptr<Shared>> all;
    const std::lock_guard lock(all_mutex);
    auto& known = all[files.certificate];
    auto shared = known.lock();
    if (!shared) known = shared = std::make_shared<Shared>(files);
    return shared;
  }

  void read_again(const Stamps& found) {
    TlsContext fresh(files);
    if (stamps_of(files) != found) return;  // It may be a mix of two sets. The next call reads them again.
    const auto name = files.certificate.string();
    if (x509::common_name(fresh.certificate()) != x509::common_name(context.certificate()))
      throw Error(name + " is now another member's certificate");
    if (is_admitted_by_etcd(context.certificate()) && !is_admitted_by_etcd(fresh.certificate()))
      throw Error(name + " lacks the name " + std::string(kCoordinatorsName));
    if (!fresh.trusts(fresh.certificate()))
      throw Error(name + " was not issued by " + files.authority.string());
    if (!fresh.is_valid_now() && context.is_valid_now())
      throw Error(name + ", or its authority, is not valid at this machine's date");
    context = std::move(fresh);
    loaded = found;
    problem.clear();
    ++changes;
  }

  const Credentials files;
  std::mutex mutex;  // Guards the rest.
  Stamps loaded;
  TlsContext context;
  std::string problem;
  Refusal refusal;
  std::uint64_t changes = 1;
};

TlsSource::TlsSource(const Credentials& credentials, std::string_view application)
    : shared_(Shared::of(credentials)), application_(application) {}

const TlsContext& TlsSource::current() {
  const std::lock_guard lock(shared_->mutex);
  try {
    if (const auto found = stamps_of(shared_->files); found != shared_->loaded) shared_->read_again(found);
  } catch (const std::runtime_error& error) {
    shared_->problem = error.what();
  }
  if (!context_ || context_->get() != shared_->context.get())
    context_ = shared_->context.offering(application_);
  return *context_;
}

std::string TlsSource::problem() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->problem;
}

void TlsSource::refuse(Refusal refusal) {
  const std::lock_guard lock(shared_->mutex);
  shared_->refusal = std::move(refusal);
  ++shared_->changes;
}

bool TlsSource::accepts(X509& certificate) const {
  const std::lock_guard lock(shared_->mutex);
  return !(shared_->refusal && shared_->refusal(certificate)) && shared_->context.trusts(certificate);
}

std::uint64_t TlsSource::changes() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->changes;
}

TlsSession::TlsSession(const TlsContext& context, Side side, std::uint64_t records_per_key)
    : ssl_(openssl_check(SSL_new(context.get()), "start TLS")), records_per_key_(records_per_key) {
  SSL_set0_rbio(ssl_.get(), openssl_check(BIO_new(BIO_s_mem()), "start TLS"));
  SSL_set0_wbio(ssl_.get(), openssl_check(BIO_new(BIO_s_mem()), "start TLS"));
  if (side == Side::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    if (const auto& application = context.application(); !application.empty()) {
      const auto list = static_cast<char>(application.size()) + application;
      openssl_check(SSL_set_alpn_protos(ssl_.get(), reinterpret_cast<const unsigned char*>(list.data()),
                                        list.size()) == 0,
                    "start TLS");
    }
    SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());
  }
}

void TlsSession::decrypt(std::string_view wire, std::string& plain) {
  std::size_t done = 0;
  openssl_check(BIO_write_ex(SSL_get_rbio(ssl_.get()), wire.data(), wire.size(), &done), "buffer TLS input");
  ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (SSL_read_ex(ssl_.get(), record.data(), record.size(), &done) == 1) {
    plain.append(record.data(), done);
    ++records_;
  }
  if (const auto verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    ERR_clear_error();
    throw Error(std::string("its certificate is refused: ") + X509_verify_cert_error_string(verdict));
  }
  openssl_check(SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ, "keep up TLS");
  established_ = established_ || SSL_is_init_finished(ssl_.get()) != 0;
}

void TlsSession::encrypt(std::string_view plain) {
  if (records_ >= records_per_key_ && SSL_is_init_finished(ssl_.get()) != 0) {
    openssl_check(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_REQUESTED), "update TLS keys");
    records_ = 0;
    ++key_updates_;
  }
  records_ += 1 + plain.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  std::size_t done = 0;
  openssl_check(SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &done), "encrypt");
}

void TlsSession::drain(std::string& wire) {
  BIO* out = SSL_get_wbio(ssl_.get());
  const auto ready = BIO_ctrl_pending(out);
  if (ready == 0) return;
  wire.resize(wire.size() + ready);
  BIO_read(out, wire.data() + wire.size() - ready, static_cast<int>(ready));
}

std::string TlsSession::peer_name() const {
  return peer_certificate() != nullptr ? x509::common_name(*peer_certificate()) : std::string();
}

}  // namespace gracetree::cluster
