#include "cluster/protocol/config.hpp"

#include <stdexcept>

#include "cluster/protocol/log/batch.hpp"

namespace gracetree::protocol {

void Config::adopt(const Settings& settings) {
  const auto set = [&]<class Field>(const char* name, Field& field, Field for_zero = {}) {
    const auto found = settings.find(name);
    using Value = std::conditional_t<std::is_same_v<Field, std::optional<Duration>>, Duration, Field>;
    if (found != settings.end()) field = found->second == 0 ? for_zero : static_cast<Value>(found->second);
  };
  const Config usual;
  set("fanout", fanout, fanout);
  if (settings.contains("fanout")) fanout_grows = settings.at("fanout") == 0;
  set("root_fanout", root_fanout);
  set("direct_writers", direct_writers);
  set("batch_period_us", batch_interval, usual.batch_interval);
  set("max_batch_delay_us", max_batch_delay, usual.max_batch_delay);
  set("submit_period_us", submit_interval, usual.submit_interval);
  set("max_waves", max_waves, usual.max_waves);
  set("retired_limit_bytes", retired_limit);
  set("log_limit_bytes", log_limit);
  set("checkpoint_bytes", checkpoint_bytes);
  set("early_checkpoint_bytes", early_checkpoint_bytes);
  if (private_blocks) set("reclaim", reclaims_by_host);
}

void Config::validate() const {
  const auto need = [](bool condition, const char* rule) {
    if (!condition) throw std::invalid_argument(rule);
  };
  need(!coordinators.voters().empty(), "a cluster needs a coordinator");
  need(application.size() <= kMaxTextBytes, "the application's name is too long");
  need(fanout >= 2, "fanout must be at least 2");
  need(max_waves >= 1, "max_waves must be at least 1");
  need(batch_interval.value_or(Duration(0)).count() >= 0 && submit_interval.count() >= 0,
       "an interval must not be negative");
  need(batch_bytes >= 1 && batch_bytes <= kMaxFrameBytes / 16, "batch_bytes must be between 1 and 1 MiB");
  need(queue_time.count() > 0 && apply_lag.count() > 0 && burst_work > 0,
       "queue_time, apply_lag and burst_work must be positive");
  need(retired_limit <= kMaxRetiredBytes, "retired_limit must be at most 1 TiB");
  need(handler_limit <= kMaxFrameBytes / 4, "handler_limit must be at most 4 MiB");
  need(checkpoint_bytes >= 1 && checkpoint_bytes <= log_limit / 2,
       "checkpoint_bytes must be at most half of log_limit");
  need(window_bytes >= 4 && window_bytes <= cache_bytes, "window_bytes must be between 4 and cache_bytes");
  need(backlog_bytes >= window_bytes, "backlog_bytes must be at least window_bytes");
  need(heartbeat.count() > 0 && link_timeout >= 3 * heartbeat,
       "link_timeout must be at least three heartbeats");
  need(store_timeout >= link_timeout, "store_timeout must be at least link_timeout");
}

}  // namespace gracetree::protocol
