#include "cluster/io/child.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sstream>
#include <utility>

#include "cluster/io/files.hpp"
#include "cluster/io/launch.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {

fs::path find_program(const fs::path& program) {
  if (program.has_parent_path()) {
    if (::access(program.c_str(), X_OK) != 0) throw_errno("run", program);
    return program;
  }
  const char* search = std::getenv("PATH");
  std::istringstream directories(search != nullptr ? search : "/usr/bin:/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    auto candidate = fs::path(directory) / program;
    if (::access(candidate.c_str(), X_OK) == 0 && !fs::is_directory(candidate)) return candidate;
  }
  throw Error("cannot find " + program.string() + " on PATH");
}

// The output is kept in memory, since a disk may be full.
std::string output_of(std::vector<std::string> arguments, std::chrono::milliseconds patience) {
  const std::string program = arguments.at(0);
  const int memory = ::memfd_create("output", MFD_CLOEXEC);
  if (memory < 0) throw_errno("run", program);
  const std::unique_ptr<const int, void (*)(const int*)> closer(&memory, [](const int* fd) { ::close(*fd); });
  const auto output = "/proc/thread-self/fd/" + std::to_string(memory);
  Child child(std::move(arguments), output, Child::Lifetime::kBound, std::vector<std::string>());
  for (const auto deadline = std::chrono::steady_clock::now() + patience; !child.exit_status();) {
    if (std::chrono::steady_clock::now() > deadline) throw Error(program + " does not end");
    host::sleep_for(std::chrono::milliseconds(1));
  }
  auto text = read_file(output);
  if (child.exit_status() != 0) throw Error(program + " failed: " + text.substr(0, text.find('\n')));
  return text;
}

Child::Child(std::vector<std::string> arguments, const fs::path& log, Lifetime lifetime,
             std::optional<std::vector<std::string>> environment, const fs::path& directory)
    : lifetime_(lifetime) {
  const auto program = find_program(arguments.at(0));
  const fs::path path = directory.empty() ? program : fs::absolute(program);
  const File output(log, O_WRONLY | O_CREAT | O_APPEND);
  const File input("/dev/null", O_RDONLY);
  const bool bound = lifetime != Lifetime::kDetached;
  const auto isolate = [lifetime, &directory] {
    if (!directory.empty() && ::chdir(directory.c_str()) != 0) ::_exit(Launch::kCannotExecute);
    if (lifetime != Lifetime::kBound) ::setsid();
    ::closefrom(STDERR_FILENO + 1);
    // An ignored signal stays so across exec(). SIGHUP must, or this would undo `nohup`.
    for (int signal = 1; signal < NSIG; ++signal) {
      if (signal != SIGHUP) ::signal(signal, SIG_DFL);
    }
  };
  try {
    pid_ = Launch(path, std::move(arguments),
                  {bound, input.fd(), output.fd(), output.fd(), std::move(environment), isolate})
               .start();
  } catch (const std::system_error& error) {
    errno = error.code().value();
    throw_errno("start", program);
  }
  if (lifetime == Lifetime::kGroup) tie_group();
}

// If this process dies, one end of the pipe closes first, and the kernel signals the other's owner.
void Child::tie_group() {
  if (::pipe2(tie_.data(), O_CLOEXEC) != 0) return;
  for (const int end : tie_) {
    if (::fcntl(end, F_SETOWN, -pid_) == 0 && ::fcntl(end, F_SETSIG, SIGKILL) == 0)
      ::fcntl(end, F_SETFL, O_ASYNC);
  }
}

void Child::untie_group() {
  if (tie_[0] < 0) return;
  for (const int end : tie_) ::fcntl(end, F_SETFL, 0);
  for (int& end : tie_) ::close(std::exchange(end, -1));
}

Child::~Child() {
  if (lifetime_ == Lifetime::kDetached || exit_status()) return;
  ::kill(pid_, SIGKILL);
  if (lifetime_ == Lifetime::kGroup) ::kill(-pid_, SIGKILL);
  untie_group();
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::optional<int> Child::exit_status() {
  if (exit_status_) return exit_status_;
  int status = 0;
  const pid_t reaped = ::waitpid(pid_, &status, WNOHANG);
  if (reaped == pid_) exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  // Someone else reaped it, so its status is unknown and must not pass for success.
  if (reaped < 0 && errno == ECHILD) exit_status_ = Launch::kCannotExecute;
  if (exit_status_) untie_group();
  return exit_status_;
}

}  // namespace gracetree::cluster
