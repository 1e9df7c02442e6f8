#include "host/recovery/report_log.hpp"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "host/os/os.hpp"
#include "host/os/try_allocating.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kMostLines = kMaxProcessors;
constexpr Duration kPatienceAtClose = 200ms;

void wait_for_room() {
  pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  poll(&stream, 1, -1);
}

// Not through stdio, whose lock a blocked thread would keep from the program.
void write_whole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written < 0 && errno != EAGAIN && errno != EINTR) return;
    text.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(written, 0)));
    if (!text.empty()) wait_for_room();
  }
}

}  // namespace

// Shared with the thread, which may outlive the domain. The words in `lines` are used only under the mutex.
struct ReportLog::Backlog {
  struct Line {
    std::string text;  // as it is written
    Word* logged;
    std::uint64_t key;
  };

  void add_count_of_dropped() {
    lines.push_back({prefix + std::to_string(dropped) + " more reports were not logged\n", nullptr, 0});
    dropped = 0;
  }

  void write_all() {
    for (;;) {
      wait_for_room();
      std::unique_lock lock(mutex);
      if (lines.empty() && dropped != 0) try_allocating([this] { add_count_of_dropped(); });
      if (lines.empty()) {
        writing = false;
        finished.notify_all();
        return;
      }
      const Line line = std::move(lines.front());
      lines.pop_front();
      if (line.logged != nullptr && line.logged->exchange(line.key) == line.key) continue;
      lock.unlock();
      write_whole(line.text);
    }
  }

  const std::string prefix;
  std::mutex mutex;
  std::condition_variable finished;
  std::deque<Line> lines;
  std::uint64_t dropped = 0;
  bool writing = false;
};

ReportLog::ReportLog(const ServiceCores& cores, std::string prefix)
    : cores_(cores), backlog_(new Backlog{std::move(prefix)}) {}

ReportLog::~ReportLog() {
  std::unique_lock lock(backlog_->mutex);
  backlog_->finished.wait_for(lock, kPatienceAtClose, [&] { return !backlog_->writing; });
  backlog_->lines.clear();
}

void ReportLog::add(std::string line, Word* logged, std::uint64_t key) {
  const std::lock_guard lock(backlog_->mutex);
  if (backlog_->lines.size() < kMostLines) {
    backlog_->lines.push_back({backlog_->prefix + std::move(line) + "\n", logged, key});
  } else {
    ++backlog_->dropped;
  }
}

void ReportLog::flush() noexcept {
  const std::lock_guard lock(backlog_->mutex);
  if (backlog_->writing || backlog_->lines.empty()) return;
  try {
    start_service("gracetree-log", cores_, [backlog = backlog_] { backlog->write_all(); }).detach();
    backlog_->writing = true;
  } catch (const std::exception&) {
    return;
  }
}

}  // namespace gracetree::host
