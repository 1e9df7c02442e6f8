// What the day's readers and writers record, in shared files of the folder that they are given.
// Times are nanoseconds of the monotonic clock, which all the processes share.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <system_error>

namespace gracetree::day {

using Time = std::int64_t;

inline Time now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}
inline std::string host_name(unsigned host) { return "host" + std::to_string(host); }
inline std::string table_name(unsigned table) { return "table" + std::to_string(table); }

// The writer fills each field once. A time stays 0 if its step was never reached.
struct Change {
  Time due, sent, verdict, healthy, in_force;
  std::uint64_t revision;
  std::uint16_t table;
  bool applied;
  bool ahead_of_some;                       // Its healthy wait ended before it was in force.
  std::array<std::uint16_t, 6> stragglers;  // The first hosts that it then named, each plus 1.
};

// A reader, between two read sections, saw a table at a new revision. It had last looked at `before`.
struct Sighting {
  Time at, before;
  std::uint64_t revision;
  std::uint64_t table;
};

// One name in an answer of hosts_behind(), which a writer asks for when a wait has ended ahead of some host.
struct Naming {
  static constexpr std::int64_t kNobody = -1;
  Time asked;
  std::int64_t host;
};

// A sparse file, mapped for the life of the process. It begins as zeros.
template <typename Item>
std::span<Item> map_file(const std::string& path, std::size_t count) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0 || ftruncate(file, static_cast<off_t>(count * sizeof(Item))) != 0)
    throw std::system_error(errno, std::generic_category(), path);
  void* memory = mmap(nullptr, count * sizeof(Item), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  close(file);
  return {static_cast<Item*>(memory), count};
}

// One process appends. Others read it once that process has ended.
template <typename Item>
class Log {
 public:
  explicit Log(const std::string& path)
      : count_(map_file<std::uint64_t>(path + ".count", 1).front()),
        items_(map_file<Item>(path, kMostItems)) {}

  Item& add(const Item& item) {
    if (count_ == kMostItems) throw std::length_error("the day is too long to record");
    return items_[count_++] = item;
  }
  std::span<Item> items() const { return items_.first(count_); }

 private:
  static constexpr std::size_t kMostItems = 1 << 25;
  std::uint64_t& count_;
  std::span<Item> items_;
};

// The sizes that every process of a day agrees on.
struct Shape {
  std::string folder;
  unsigned tables = 0;
  std::uint32_t rules = 0;  // in each table

  // For each table and rule, the newest version that a writer knows to be in force.
  std::span<std::atomic<std::uint32_t>> versions_in_force() const {
    return map_file<std::atomic<std::uint32_t>>(folder + "/in-force", std::size_t{tables} * rules);
  }
  template <typename Item>
  Log<Item> log(const std::string& kind, unsigned host) const {
    return Log<Item>(folder + "/" + kind + "-" + host_name(host));
  }
};

// Each takes the words after the shape, and returns the exit status.
int run_reader(const Shape& shape, std::span<const std::string> words);
int run_crowd(const Shape& shape, std::span<const std::string> words);
int run_writer(const Shape& shape, std::span<const std::string> words);
int run_burst(const Shape& shape, std::span<const std::string> words);
int run_shift(const Shape& shape, std::span<const std::string> words);
int run_judge(const Shape& shape, std::span<const std::string> words);
int run_delay(std::span<const std::string> words);

}  // namespace gracetree::day
