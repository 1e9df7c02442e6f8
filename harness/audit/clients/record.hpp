// What one client process saw, in a mapped file that outlives a kill. auditor/record.py reads it.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <system_error>

namespace gracetree::audit {

using Word = std::uint64_t;

constexpr Word word(auto value) { return static_cast<Word>(value); }

inline Word now() noexcept { return std::chrono::steady_clock::now().time_since_epoch().count(); }

// Maps a sparse file for the life of the process.
template <class T>
T& map_file(const std::filesystem::path& path) {
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  void* memory = MAP_FAILED;
  if (file >= 0 && ::ftruncate(file, sizeof(T)) == 0) {
    memory = ::mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  }
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path.string());
  ::close(file);
  return *static_cast<T*>(memory);
}

// Up to eight letters, packed so that the judge reads them as text.
struct Label {
  constexpr Label(std::string_view text) {
    for (std::size_t i = 0; i < text.size() && i < sizeof(Word); ++i) {
      word |= Word{static_cast<unsigned char>(text[i])} << (8 * i);
    }
  }
  constexpr Label(const char* text) : Label(std::string_view{text}) {}
  Word word = 0;
};

using Values = std::array<Word, 4>;

// An event with no label was cut short by a kill. One with no end is a call that never returned.
struct Event {
  std::atomic<Word> label;
  Word thread;
  Word begin;
  std::atomic<Word> end;
  Values values;

  // Release: the judge reads after this process has ended, so only the order of the stores matters.
  void finish(Word outcome) noexcept {
    values.back() = outcome;
    end.store(now(), std::memory_order_release);
  }
};

// Async-signal-safe, and safe from any thread.
struct Record {
  static constexpr std::size_t kThreads = 255;
  static constexpr std::size_t kEvents = std::size_t{1} << 23;

  // The section that a thread is in, which is all that a kill leaves of it.
  struct OpenSection {
    std::atomic<Word> since;
    std::atomic<Word> mark;
  };

  std::atomic<Word> count;
  std::atomic<Word> last_alive;
  std::array<OpenSection, kThreads> open;
  std::array<Event, kEvents> events;

  Event& add(Label label, Word thread, Word begin, Word end, const Values& values) noexcept {
    const Word index = count.fetch_add(1, std::memory_order_relaxed);
    if (index >= kEvents) std::abort();
    Event& event = events[index];
    event.thread = thread;
    event.begin = begin;
    event.end.store(end, std::memory_order_relaxed);
    event.values = values;
    event.label.store(label.word, std::memory_order_release);  // As in Event::finish.
    return event;
  }
  void note(Label label, Word thread, const Values& values = {}) noexcept {
    const Word time = now();
    add(label, thread, time, time, values);
  }
  // Written before the call is made. Event::finish adds its outcome.
  Event& call(Label label, Word thread, const Values& values = {}) noexcept {
    return add(label, thread, now(), 0, values);
  }
};

}  // namespace gracetree::audit
