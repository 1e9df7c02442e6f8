// Files that survive power loss. Every failure throws cluster::Error, naming the path and the cause.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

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
  /// An empty file that has no name and no disk.
  static File in_memory();

  [[nodiscard]] int fd() const { return fd_; }
  [[nodiscard]] std::uint64_t size() const;
  /// Short only at the end of the file.
  [[nodiscard]] std::string read_at(std::uint64_t offset, std::size_t bytes) const;
  /// Up to that many of the next bytes, also of a pipe. Empty only at the end.
  [[nodiscard]] std::string read(std::size_t bytes) const;
  void write_at(std::uint64_t offset, std::string_view bytes) const;
  void truncate(std::uint64_t size) const;
  /// The kernel reports a failed write only once. So after this or write_behind() has thrown, a later
  /// success says nothing of what was written before.
  void sync() const;
  /// As sync(), but leaves out the file's times.
  void sync_data() const;
  /// Waits for what the last call started, and starts writing out what has been written since.
  void write_behind() const;
  /// Writes out those bytes, and waits for them. It is no flush.
  void write_out(std::uint64_t offset, std::uint64_t bytes) const;
  /// Takes the lock that the kernel drops when this process dies. False if another process holds it.
  [[nodiscard]] bool try_lock() const;
  /// The process that holds that lock, if another does.
  [[nodiscard]] std::optional<pid_t> lock_holder() const;

 private:
  fs::path path_;
  int fd_ = -1;
};

/// Names a file through its open folder, since a socket's path is limited to 107 bytes.
std::string short_path_in(const File& folder, std::string_view name);

std::string read_file(const fs::path& path);
/// After a power loss the file holds either its old contents or all of the new.
void replace_file(const fs::path& path, std::string_view contents, mode_t mode = 0600);
void rename_durably(const fs::path& from, const fs::path& to);
/// Gives a file a second name, in place of any file that has it.
void link_durably(const fs::path& from, const fs::path& to);
/// Does nothing if there is no such file.
void remove_file(const fs::path& path);
/// Removes an empty directory, if it can. A symbolic link stays: it is the operator's, and may be shared.
void remove_if_empty(const fs::path& directory);
/// The names in a directory, sorted. None if there is no such directory.
std::vector<std::string> list_directory(const fs::path& path);
/// Creates what is missing of `path`, private to this user.
void make_directory(const fs::path& path);
/// Also closes one that exists to its group and to others. Throws Error if it, or a symbolic link of that
/// name, belongs to another user.
void make_private_directory(const fs::path& path);
void sync_directory(const fs::path& path);

/// To the hard limit.
void raise_open_file_limit();

/// Never zero.
std::uint64_t random_id();

}  // namespace gracetree::cluster
