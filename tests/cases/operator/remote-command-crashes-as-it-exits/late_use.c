// Uses OpenSSL after the exit handlers have run, as a thread of gRPC may on a busy machine.
#include <openssl/ssl.h>
#include <stdlib.h>

__attribute__((destructor)) static void use_openssl(void) {
  if (!SSL_CTX_new(TLS_method())) abort();
}
