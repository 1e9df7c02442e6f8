// Files that survive power loss. Every failure throws cluster::Error, naming the path and the cause.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace gracetree::cluster {

namespace fs = std::filesystem;

/// Throws Error("cannot `action` `subject`: " + the text of errno).
[[noreturn]] void throw_errno(std::string_view action, const fs::path& subject);

class File {
 public:
  File() = default;
  File(fs::path path, int flags, mode_t mode = 0600);
  File(File&& other) noexcept : path_(std::move(other.path_)), fd_(std::exchange(other.fd_, -1)) {}
  File& operator=(File&& other) noexcept {
    std::swap(path_, other.path_);
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~File();

  [[nodiscard]] int fd() const { return fd_; }
  [[nodiscard]] std::uint64_t size() const;
  /// Short only at the end of the file.
  [[nodiscard]] std::string read_at(std::uint64_t offset, std::size_t bytes) const;
  void write_at(std::uint64_t offset, std::string_view bytes) const;
  void truncate(std::uint64_t size) const;
  void sync() const;
  /// Takes the lock that the kernel drops when this process dies. False if another process holds it.
  [[nodiscard]] bool try_lock() const;
  /// The process that holds that lock, if another does.
  [[nodiscard]] std::optional<pid_t> lock_holder() const;

 private:
  fs::path path_;
  int fd_ = -1;
};

std::string read_file(const fs::path& path);
/// After a power loss the file holds either its old contents or all of the new.
void replace_file(const fs::path& path, std::string_view contents, mode_t mode = 0600);
void rename_durably(const fs::path& from, const fs::path& to);
/// Creates what is missing of `path`, private to this user.
void make_directory(const fs::path& path);
void sync_directory(const fs::path& path);

/// To the hard limit.
void raise_open_file_limit();

/// Never zero.
std::uint64_t random_id();

}  // namespace gracetree::cluster
