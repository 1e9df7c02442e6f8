// A segment's open file, and the locks on it.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "gracetree/identity.hpp"
#include "host/segment/layout.hpp"
#include "host/segment/mapping_record.hpp"

namespace gracetree::host {

// Locks on the file from this offset on are the roster's, as proof of life. No other lock may cover one.
inline constexpr off_t kFirstProcessLock = off_t{1} << 56;
// Whoever removes the file's name holds this byte, so that the name cannot pass to another file meanwhile.
inline constexpr off_t kNameLock = (off_t{1} << 62) - 1;

// For a lock that others hold only for a step, unless they are paused.
inline constexpr Duration kLockPatience = 20s;

// The kernel can keep a process's hold on a file after that process has been reaped: a tool that was reading
// its files in /proc is then the last user of its mappings, and takes them down. So a step that needs the
// file to itself asks `is_alone` again and again before it refuses. False if that stays false for 2 s.
bool is_soon_alone(const std::function<bool()>& is_alone);

// On all of the file that is not the roster's.
inline struct flock whole_file(short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_len = kFirstProcessLock};
}
inline struct flock one_byte(off_t offset, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

// Past this the kernel would end the program with a signal.
std::size_t file_size_limit();

enum class Users : std::uint8_t {
  any,       // also a process that has the file locked, to upgrade, export or remove it
  admitted,  // only those that have found it sound
};

// The calls that take a path use it for their Errors.
class SegmentFile {
 public:
  SegmentFile() = default;
  SegmentFile(const SegmentFile&) = delete;
  SegmentFile& operator=(const SegmentFile&) = delete;
  ~SegmentFile() { reset(-1); }
  void reset(int descriptor) noexcept;
  int get() const noexcept { return descriptor_; }

  // Ends the set-up. The program may now close the descriptor, and its number may pass to another file.
  FileId identify(const std::filesystem::path& path);
  // Gives the descriptor a number from `lowest` on, if one is free.
  void renumber(int lowest) noexcept;
  // The descriptor if it is still this file's, or else -1.
  int checked() const noexcept;
  // Whether anybody else has the byte locked. Nothing if the program has closed the descriptor.
  std::optional<bool> is_locked(off_t offset) const noexcept;

  // Names a file that was opened with O_TMPFILE. False, with errno set, if it cannot.
  bool link_as(const std::filesystem::path& path) const;
  struct stat examine(const std::filesystem::path& path) const;
  // False if the path has come to name another file, or none.
  bool is_named(const std::filesystem::path& path) const;
  // Nothing if the file does not begin as a segment does.
  std::optional<Shape> shape(const std::filesystem::path& path) const;
  // F_UNLCK if the file is now locked against all others, or else the kind of lock that is in the way.
  short lock_alone(const std::filesystem::path& path) const;
  // Whether anybody else has the domain open.
  bool in_use(const std::filesystem::path& path, Users users = Users::any) const;

  void resize(std::size_t length) const;
  // Makes the file at least that long, even beside others that do the same, with a hole from `hole` on.
  void lengthen(std::size_t hole, std::size_t length) const;
  bool has_hole(const std::filesystem::path& path, std::size_t before) const;

 private:
  int descriptor_ = -1;
  std::optional<FileId> id_;
};

}  // namespace gracetree::host
