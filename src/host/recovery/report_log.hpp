// Writes reports to standard error on a thread of its own, so that a stream nobody drains holds up no report.
#pragma once

#include <memory>
#include <string>

#include "host/os/atomics.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::host {

class ReportLog {
 public:
  explicit ReportLog(const ServiceCores& cores, std::string prefix = "gracetree: ");
  // Waits briefly for the lines that are left, and abandons them if the stream is blocked.
  ~ReportLog();
  ReportLog(const ReportLog&) = delete;
  ReportLog& operator=(const ReportLog&) = delete;

  // Of the processes that add the same `logged` and `key`, the first whose stream has room writes the line.
  // A null `logged` is for what only this process knows. Past a limit, lines are counted and dropped.
  void add(std::string line, Word* logged, std::uint64_t key);
  // Starts the thread if lines wait. If no thread can be had, they wait for the next call.
  void flush() noexcept;

 private:
  struct Backlog;

  const ServiceCores& cores_;
  std::shared_ptr<Backlog> backlog_;
};

}  // namespace gracetree::host
