#include "harness/runner/child_process.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <system_error>

#include "cluster/io/launch.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

using cluster::Launch;

Launch::Options launch_options(const ChildProcess::Options& options) {
  const auto place = [options, cores = CoreMask(options.cores)] {
    options.own_session ? setsid() : setpgid(0, 0);
    std::signal(SIGTTOU, SIG_IGN);  // It may write to the terminal from outside the foreground group.
    if (!options.cores.empty()) cores.apply();
  };
  return {.output = options.output >= 0 ? options.output : STDERR_FILENO,
          .errors = options.errors,
          .last_step = place};
}

// Answers each command's number with the new process's id, or with a negated errno.
[[noreturn]] void lead_session(int socket, const std::deque<Launch>& launches) {
  launches.front().bind_to_parent();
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
  std::deque<Launch> launches;
  for (const auto& command : commands) launches.emplace_back(command.at(0), command, launch_options(options));
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "socketpair");
  }
  socket_ = ends[0];
  const pid_t leader = fork();
  if (leader < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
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

ChildProcess::ChildProcess(const std::vector<std::string>& command, const Options& options)
    : pid_(Launch(command.at(0), command, launch_options(options)).start()) {}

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
