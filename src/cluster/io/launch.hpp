// Starting a program, with no shell. posix_spawn cannot set a parent-death signal, so this forks. Everything
// is prepared first, since only async-signal-safe calls may follow the fork.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

namespace gracetree::cluster {

class Launch {
 public:
  static constexpr int kCannotExecute = 127;

  struct Options {
    bool bound = true;  ///< The child is killed when the thread that started it ends.
    int input = -1;     ///< These become its standard streams. With -1 it shares this process's.
    int output = -1;
    int errors = -1;
    std::optional<std::vector<std::string>> environment;  ///< By default, this process's.
    std::function<void()> last_step;                      ///< In the child, so it must be async-signal-safe.
  };

  Launch(std::string program, std::vector<std::string> arguments, Options options)
      : program_(std::move(program)),
        arguments_(std::move(arguments)),
        options_(std::move(options)),
        argv_(pointers_to(arguments_)) {
    if (::access(program_.c_str(), X_OK) != 0) fail("cannot run ");
    if (options_.environment) envp_ = pointers_to(*options_.environment);
  }
  Launch(const Launch&) = delete;
  Launch& operator=(const Launch&) = delete;

  /// Gives the child's id. Like the constructor, it throws std::system_error.
  [[nodiscard]] pid_t start() const {
    const pid_t child = ::fork();
    if (child < 0) fail("cannot start ");
    if (child == 0) exec();
    return child;
  }

  /// The child's two halves, for a caller that makes the process itself.
  void bind_to_parent() const {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_) ::_exit(kCannotExecute);
  }
  [[noreturn]] void exec() const {
    if (options_.bound) bind_to_parent();
    if (options_.input >= 0) ::dup2(options_.input, STDIN_FILENO);
    if (options_.errors >= 0) ::dup2(options_.errors, STDERR_FILENO);
    if (options_.output >= 0) ::dup2(options_.output, STDOUT_FILENO);
    if (options_.last_step) options_.last_step();
    sigset_t none;
    ::sigemptyset(&none);
    ::sigprocmask(SIG_SETMASK, &none, nullptr);
    ::execve(program_.c_str(), argv_.data(), envp_.empty() ? environ : envp_.data());
    ::_exit(kCannotExecute);
  }

 private:
  static std::vector<char*> pointers_to(std::vector<std::string>& strings) {
    std::vector<char*> pointers;
    pointers.reserve(strings.size() + 1);
    for (auto& string : strings) pointers.push_back(string.data());
    pointers.push_back(nullptr);
    return pointers;
  }
  [[noreturn]] void fail(const char* what) const {
    const int error = errno;
    throw std::system_error(error, std::generic_category(), what + program_);
  }

  std::string program_;
  std::vector<std::string> arguments_;
  Options options_;
  std::vector<char*> argv_;
  std::vector<char*> envp_;
  pid_t parent_ = ::getpid();
};

}  // namespace gracetree::cluster
