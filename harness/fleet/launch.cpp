#include "harness/fleet/launch.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/io/files.hpp"
#include "gracetree/types.hpp"
#include "harness/fleet/layout.hpp"

namespace gracetree::fleet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Launch, workload_text, workload_origin, seed, cluster_file, fabric, check,
                                   heap_bytes, local_table, shipped_agent, director, shares_machine,
                                   keep_files, run_id)

Launch Launch::load(const std::filesystem::path& file) {
  return nlohmann::json::from_msgpack(cluster::read_file(file));
}

void Launch::save(const std::filesystem::path& file) const {
  std::string bytes;
  nlohmann::json::to_msgpack(*this, bytes);
  cluster::replace_file(file, bytes);
}

workload::Workload Launch::workload() const {
  workload::Workload workload = workload::parse_workload(workload_text, workload_origin);
  workload.seed = seed;
  return workload;
}

cluster::Config Launch::config() const {
  cluster::Config config = cluster::Config::load(cluster_file);
  const std::string run = fmt::format("run-{:016x}", run_id);
  config.tls_directory = config.certificate_directory();
  config.id = run_id;
  config.state_directory /= run;
  const workload::Workload job = workload();
  config.retired_limit_bytes = job.table.retired_limit;
  // A cluster keeps a part of its heap for loads and for retired rules.
  config.heap_bytes = std::max(2 * heap_bytes, 4 * job.table.retired_limit);
  // Beyond the readers: those that a kill left behind.
  config.max_processors = static_cast<std::uint32_t>(
      std::min<std::size_t>(2 * (job.machine.processors / job.machine.hosts + 8), kMaxProcessors));
  for (cluster::Member& member : config.members) member.domain = run + "-" + member.name;
  return config;
}

std::uint64_t Launch::fingerprint() const {
  const std::string all =
      fmt::format("{} {} {} {} {}", fabric, local_table, seed, to_string(check), workload_text);
  return XXH64(all.data(), all.size(), 0);
}

}  // namespace gracetree::fleet
