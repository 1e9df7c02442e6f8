// Takes an agent's log to standard error. A thread that blocks signals does the writing, from a bounded
// queue, so a stream that is full or closed costs only lines.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <mutex>

#include "host/recovery/report_log.hpp"

namespace gracetree::cluster {

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queue_.add({line.data(), line.size() - 1}, nullptr, 0);  // The queue ends the line itself.
    queue_.flush();
  }
  /// Tries again if no thread could be started for the lines that wait.
  void flush_() override { queue_.flush(); }

  const host::ServiceCores cores_ = host::service_cores({});
  host::ReportLog queue_{cores_, ""};
};

}  // namespace gracetree::cluster
