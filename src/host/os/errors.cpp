#include "host/os/errors.hpp"

#include <poll.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "gracetree/types.hpp"

namespace gracetree::host {

void throw_errno(const std::string& what, int error) {
  throw Error(what + ": " + std::generic_category().message(error));
}

void write_last_words(const char* message) noexcept {
  constexpr int kPatienceMs = 200;  // A stream that nobody drains must not keep the process alive.
  pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  for (const std::string_view part : {"gracetree: ", message, "\n"}) {
    if (poll(&stream, 1, kPatienceMs) == 0 || write(STDERR_FILENO, part.data(), part.size()) < 0) break;
  }
}

void die(const char* message) noexcept {
  write_last_words(message);
  std::abort();
}

}  // namespace gracetree::host
