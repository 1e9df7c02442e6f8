// A file that the processes of a run map whole.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <span>
#include <string>
#include <system_error>

namespace gracetree::workload {

class SharedFile {
 public:
  // Opens the file whose path() this is.
  explicit SharedFile(std::string path) : SharedFile() {
    path_ = std::move(path);
    file_ = open(path_.c_str(), O_RDWR | O_CLOEXEC);
    require(file_ >= 0, "cannot open ");
    map(static_cast<std::size_t>(status().st_size));
  }

  // Makes a zeroed file. With no `path` it has only a `label`, and can be opened while this process lives.
  SharedFile(const char* label, std::size_t bytes, const std::string& path = {}) : SharedFile() {
    file_ = path.empty() ? memfd_create(label, MFD_CLOEXEC)
                         : open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
    path_ = path.empty() ? "/proc/" + std::to_string(getpid()) + "/fd/" + std::to_string(file_) : path;
    require(file_ >= 0 && ftruncate(file_, static_cast<off_t>(bytes)) == 0, "cannot create ");
    map(bytes);
  }

  SharedFile(const SharedFile&) = delete;
  SharedFile& operator=(const SharedFile&) = delete;
  ~SharedFile() {
    if (!memory_.empty()) munmap(memory_.data(), memory_.size());
    if (file_ >= 0) close(file_);
  }

  const std::string& path() const { return path_; }
  int descriptor() const noexcept { return file_; }
  std::size_t size() const noexcept { return memory_.size(); }
  std::size_t resident_bytes() const { return static_cast<std::size_t>(status().st_blocks) * S_BLKSIZE; }
  template <class T>
  T* at(std::size_t offset = 0) const noexcept {
    return reinterpret_cast<T*>(memory_.data() + offset);
  }

 private:
  SharedFile() = default;  // delegated to, so that the destructor runs if a constructor throws

  void require(bool succeeded, const char* failure) const {
    if (!succeeded) throw std::system_error(errno, std::generic_category(), failure + path_);
  }
  struct stat status() const {
    struct stat status {};
    require(fstat(file_, &status) == 0, "cannot examine ");
    return status;
  }
  void map(std::size_t bytes) {
    void* base = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file_, 0);
    require(base != MAP_FAILED, "cannot map ");
    memory_ = {static_cast<std::byte*>(base), bytes};
  }

  std::string path_;
  int file_ = -1;
  std::span<std::byte> memory_;
};

}  // namespace gracetree::workload
