// Runs the real programs on a workload given as text.
#pragma once

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "harness/runner/child_process.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {

using Json = nlohmann::json;

class Launch {
 public:
  // `command` is a program of the build and its arguments; the workload file and --json are added. `files`
  // are written beside the workload.
  Launch(std::vector<std::string> command, const std::string& workload,
         const std::map<std::string, std::string>& files = {}) {
    std::string pattern = std::filesystem::temp_directory_path() / "gracetree-run-test-XXXXXX";
    directory_ = mkdtemp(pattern.data());
    std::ofstream(directory_ / "job.toml") << workload;
    for (const auto& [name, text] : files) std::ofstream(directory_ / name) << text;
    command.front() = GRACETREE_BINARY_DIR "/" + command.front();
    command.insert(command.end(), {directory_ / "job.toml", "--json"});
    const File output(std::fopen((directory_ / "output").c_str(), "we"), std::fclose);
    const File errors(std::fopen((directory_ / "errors").c_str(), "we"), std::fclose);
    child_.emplace(
        command, ChildProcess::Options{
                     .cores = some_cores(), .output = fileno(output.get()), .errors = fileno(errors.get())});
  }
  Launch(const Launch&) = delete;
  Launch& operator=(const Launch&) = delete;
  ~Launch() {
    child_.reset();
    std::filesystem::remove_all(directory_);
  }

  ChildProcess& child() { return child_.value(); }
  std::string errors() const { return text_of("errors"); }

  int status() { return child().wait_until(Clock::now() + std::chrono::minutes(5)).value_or(-1); }
  int exit_code() {
    const int ended = status();
    return WIFEXITED(ended) ? WEXITSTATUS(ended) : -1;
  }

  Json report(int expected_exit_code = 0) {
    const int code = exit_code();
    EXPECT_EQ(code, expected_exit_code) << errors() << text_of("output");
    return Json::parse(text_of("output"));
  }

 private:
  using File = std::unique_ptr<FILE, int (*)(FILE*)>;

  // Four cores, picked by process id so that tests which run side by side seldom share them.
  static std::vector<int> some_cores() {
    constexpr std::size_t kCores = 4;
    std::vector<int> cores = allowed_cores();
    std::rotate(cores.begin(), cores.begin() + static_cast<std::ptrdiff_t>(getpid() * kCores % cores.size()),
                cores.end());
    cores.resize(std::min(cores.size(), kCores));
    return cores;
  }

  std::string text_of(const char* name) const {
    std::ostringstream text;
    text << std::ifstream(directory_ / name).rdbuf();
    return text.str();
  }

  std::filesystem::path directory_;
  std::optional<ChildProcess> child_;
};

// A small machine and table, then the start of a light phase. Keys that follow belong to that phase.
inline std::string small_job(const std::string& duration, int processors = 24, const std::string& table = "",
                             int per_thread = 1) {
  return "[machine]\nprocessors = " + std::to_string(processors) +
         "\nprocessors_per_thread = " + std::to_string(per_thread) +
         "\nprocesses = " + std::to_string(std::min(processors, 3)) +
         "\nwriters = 2\n[table]\nsize = '8MB'\n" + table + "\n[[phase]]\nduration = '" + duration +
         "'\nreplaces_per_second = 2000\n";
}

}  // namespace gracetree::workload
