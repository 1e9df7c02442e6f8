// One line of a record, as JSON. Its time is CLOCK_MONOTONIC in ns.
#pragma once

#include <unistd.h>

#include <chrono>
#include <gracetree/classifier.hpp>
#include <mutex>
#include <string>
#include <vector>

using Numbers = std::vector<std::uint64_t>;

inline std::uint64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

// As mix() in model.py.
inline std::uint64_t mix(const gracetree::classifier::Rule& rule) {
  return (rule.action + 1'000'003ULL * rule.version) * (2ULL * rule.key.number + 1) % 1'000'000'007;
}

inline std::string json(std::string_view text) {
  std::string out = "\"";
  for (const char each : text) {
    if (each == '"' || each == '\\') out += '\\';
    if (each >= ' ') out += each;
  }
  return out + '"';
}
template <class T>
requires std::is_integral_v<T> || std::is_enum_v<T> std::string json(T value) {
  return std::to_string(static_cast<std::uint64_t>(value));
}
template <class T>
std::string json(const std::vector<T>& list) {
  std::string out;
  for (const T& each : list) out += (out.empty() ? "" : ",") + json(each);
  return '[' + out + ']';
}

// Goes to standard output when it is destroyed.
class Entry {
 public:
  explicit Entry(const char* kind) : line_("{\"k\":" + json(kind)) { (*this)("t", now()); }
  ~Entry() {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    line_ += "}\n";
    for (std::string_view rest = line_; !rest.empty();) {
      const ssize_t written = write(STDOUT_FILENO, rest.data(), rest.size());
      if (written < 0) _exit(3);
      rest.remove_prefix(written);
    }
  }

  Entry& operator()(const char* key, const auto& value) {
    line_ += ',' + json(key) + ':' + json(value);
    return *this;
  }

 private:
  std::string line_;
};
