#include "workload/child_process.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <system_error>

namespace gracetree::workload {

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

ChildProcess::ChildProcess(const std::vector<std::string>& command, const Options& options) {
  constexpr int kCannotRun = 127;
  if (access(command.at(0).c_str(), X_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot run " + command[0]);
  }
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (const int core : options.cores) CPU_SET(core, &cores);
  sigset_t none;
  sigemptyset(&none);

  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + command[0]);
  if (pid_ > 0) return;

  // Only async-signal-safe calls from here on.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kCannotRun);
  options.own_session ? setsid() : setpgid(0, 0);
  std::signal(SIGTTOU, SIG_IGN);  // It may write to the terminal from outside the foreground group.
  if (!options.cores.empty()) sched_setaffinity(0, sizeof cores, &cores);
  if (options.errors >= 0) dup2(options.errors, STDERR_FILENO);
  dup2(options.output >= 0 ? options.output : STDERR_FILENO, STDOUT_FILENO);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execv(arguments[0], arguments.data());
  _exit(kCannotRun);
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
