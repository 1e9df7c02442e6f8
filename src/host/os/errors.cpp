#include "host/os/errors.hpp"

#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "gracetree/types.hpp"

namespace gracetree::host {

void throw_errno(const std::string& what, int error) {
  throw Error(what + ": " + std::generic_category().message(error));
}

void die(const char* message) noexcept {
  for (const std::string_view part : {"gracetree: ", message, "\n"}) {
    if (write(STDERR_FILENO, part.data(), part.size()) < 0) break;
  }
  std::abort();
}

}  // namespace gracetree::host
