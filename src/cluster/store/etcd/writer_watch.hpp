// Tells whether anything but etcd has had the newest file of its log open for writing. A file that is
// overwritten keeps its inode, and whoever watches may be paused while etcd goes on and ends. But the kernel
// queues each close by a writer meanwhile, and etcd closes the file once.
#pragma once

#include <map>

#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {

class WriterWatch {
 public:
  WriterWatch() = default;
  ~WriterWatch();
  WriterWatch(const WriterWatch&) = delete;
  WriterWatch& operator=(const WriterWatch&) = delete;

  /// To be called before etcd starts or while it runs, with the file to which it writes. Returns whether that
  /// file is new to the watch. It then counts only if etcd has not ended by the time that this returns.
  bool follow(const fs::path& newest);
  /// Once etcd has ended. False if that file was not watched.
  [[nodiscard]] bool was_only_etcd(const fs::path& newest);
  /// Forgets the file, and what has happened to it.
  void end();
  /// Becomes readable when follow() has something to do.
  [[nodiscard]] int fd() const { return fd_; }

 private:
  void read();

  int fd_ = -1;  // It outlasts end(), since closing it takes the kernel several milliseconds.
  int folder_watch_ = -1;
  int file_watch_ = -1;
  fs::path file_;
  std::map<std::string, int> closes_;  // By the file's name.
  bool has_missed_events_ = false;
};

}  // namespace gracetree::cluster::etcd
