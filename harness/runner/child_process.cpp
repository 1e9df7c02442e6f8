#include "harness/runner/child_process.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <system_error>

#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

constexpr int kCannotRun = 127;

// All that a child needs between fork and exec, where it may make only async-signal-safe calls.
class Launch {
 public:
  Launch(const std::vector<std::string>& command, const ChildProcess::Options& options)
      : options_(options), cores_(options.cores) {
    if (access(command.at(0).c_str(), X_OK) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot run " + command[0]);
    }
    for (const std::string& word : command) arguments_.push_back(const_cast<char*>(word.c_str()));
    arguments_.push_back(nullptr);
  }

  void tie_to_parent() const {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent_) _exit(kCannotRun);
  }

  [[noreturn]] void exec() const {
    tie_to_parent();
    options_.own_session ? setsid() : setpgid(0, 0);
    std::signal(SIGTTOU, SIG_IGN);  // It may write to the terminal from outside the foreground group.
    if (!options_.cores.empty()) cores_.apply();
    if (options_.errors >= 0) dup2(options_.errors, STDERR_FILENO);
    dup2(options_.output >= 0 ? options_.output : STDERR_FILENO, STDOUT_FILENO);
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execv(arguments_[0], arguments_.data());
    _exit(kCannotRun);
  }

 private:
  const ChildProcess::Options& options_;
  std::vector<char*> arguments_;
  CoreMask cores_;
  pid_t parent_ = getpid();
};

pid_t fork_or_throw() {
  const pid_t pid = fork();
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  return pid;
}

// Answers each command's number with the new process's id, or with a negated errno.
[[noreturn]] void lead_session(int socket, const std::vector<Launch>& launches) {
  launches.front().tie_to_parent();
  setsid();
  for (std::size_t command = 0; TEMP_FAILURE_RETRY(recv(socket, &command, sizeof command, 0)) > 0;) {
    auto pid = static_cast<pid_t>(syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0));
    if (pid == 0) launches[command].exec();
    if (pid < 0) pid = -errno;
    send(socket, &pid, sizeof pid, MSG_NOSIGNAL);
  }
  _exit(0);
}

}  // namespace

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

SharedSession::SharedSession(const std::vector<std::vector<std::string>>& commands,
                             const ChildProcess::Options& options) {
  std::vector<Launch> launches;
  launches.reserve(commands.size());
  for (const auto& command : commands) launches.emplace_back(command, options);
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "socketpair");
  }
  socket_ = ends[0];
  const pid_t leader = fork_or_throw();
  if (leader == 0) lead_session(ends[1], launches);
  leader_.emplace(leader);
  close(ends[1]);
}

SharedSession::~SharedSession() { close(socket_); }

std::unique_ptr<ChildProcess> SharedSession::start(std::size_t command) {
  pid_t pid = -EPIPE;
  send(socket_, &command, sizeof command, MSG_NOSIGNAL);
  TEMP_FAILURE_RETRY(recv(socket_, &pid, sizeof pid, 0));
  if (pid < 0) throw std::system_error(-pid, std::generic_category(), "cannot start a process");
  return std::make_unique<ChildProcess>(pid);
}

ChildProcess::ChildProcess(const std::vector<std::string>& command, const Options& options) {
  const Launch launch(command, options);
  pid_ = fork_or_throw();
  if (pid_ == 0) launch.exec();
}

ChildProcess::~ChildProcess() {
  if (status_) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void ChildProcess::signal(int number) const {
  if (!status_) kill(pid_, number);
}

void ChildProcess::stop() const {
  if (status_) return;
  kill(pid_, SIGSTOP);
  siginfo_t info;
  while (waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT) < 0 && errno == EINTR) {
  }
}

std::optional<int> ChildProcess::poll() {
  if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
  return status_;
}

std::optional<int> ChildProcess::wait_until(Time deadline) {
  while (!poll() && Clock::now() < deadline) sleep_until(Clock::now() + std::chrono::milliseconds(1));
  return status_;
}

std::string describe_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with code {}", WEXITSTATUS(status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

}  // namespace gracetree::workload
