// For `gracetree-remote`.
#include <openssl/crypto.h>

#include "cli/remote/api.hpp"

namespace {

// gRPC's threads outlive main(), and may still be in OpenSSL. This must come before any other use of it.
[[gnu::constructor]] void keep_openssl_through_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

gracetree::cli::RemoteApi gracetree::cli::remote_api() { return {remote::connect, remote::serve}; }
