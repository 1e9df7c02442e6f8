#include "host/os/errors.hpp"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "host/os/shortage.hpp"

namespace gracetree::host {

void throw_errno(const std::string& what, int error) {
  const std::string message = what + ": " + std::generic_category().message(error);
  if (error == ENOMEM || error == EAGAIN) throw Shortage(message);
  throw Error(message);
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
