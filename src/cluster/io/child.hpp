// A child process, run without a shell.
#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace gracetree::cluster {

/// `program` itself if it has a slash, otherwise its place on PATH. Throws Error if it cannot be run.
std::filesystem::path find_program(const std::filesystem::path& program);

/// What a program prints. Throws Error if it fails, or has not ended within `patience`.
std::string output_of(std::vector<std::string> arguments, std::chrono::milliseconds patience);

class Child {
 public:
  enum class Lifetime {
    kBound,     ///< Killed when this object, or the thread that made it, ends.
    kGroup,     ///< As kBound, in a process group of its own, all of which is killed with a child that still
                ///< runs.
    kDetached,  ///< In a session of its own, and left running.
  };

  /// Output is appended to `log`. With no `environment`, it inherits this process's, and likewise its working
  /// `directory`.
  Child(std::vector<std::string> arguments, const std::filesystem::path& log, Lifetime lifetime,
        std::optional<std::vector<std::string>> environment = std::nullopt,
        const std::filesystem::path& directory = {});
  ~Child();
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  [[nodiscard]] pid_t pid() const { return pid_; }
  /// Its exit status, or 128 plus the signal that ended it. Empty while it runs.
  std::optional<int> exit_status();

 private:
  void tie_group();
  void untie_group();

  Lifetime lifetime_;
  std::array<int, 2> tie_{-1, -1};
  pid_t pid_ = -1;
  std::optional<int> exit_status_;
};

}  // namespace gracetree::cluster
