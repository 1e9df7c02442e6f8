// What every process of a run is started with.
#pragma once

#include <filesystem>
#include <string>

#include "gracetree/cluster_config.hpp"
#include "harness/fleet/link.hpp"
#include "harness/runner/report.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::fleet {

struct Launch {
  std::string workload_text;
  std::string workload_origin;
  std::uint64_t seed = 0;
  std::string cluster_file;
  std::string fabric;
  workload::CheckLevel check = workload::CheckLevel::kEveryRead;
  std::uint64_t heap_bytes = 0;
  bool local_table = false;    // each member builds the starting table, which is otherwise loaded
  bool shipped_agent = false;  // members run `gracetree agent`, and not an agent inside the runner
  bool keep_files = false;
  Address director;
  bool shares_machine = false;  // every member runs on this machine
  std::uint64_t run_id = 0;     // drawn by the director

  static Launch load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  [[nodiscard]] workload::Workload workload() const;
  // The cluster file's members, with an identity, folders and domains that belong to this run alone. So a
  // run neither sees nor harms the data of another run, or of a cluster in service.
  [[nodiscard]] cluster::Config config() const;
  // Equal on machines that were given the same run.
  [[nodiscard]] std::uint64_t fingerprint() const;
};

}  // namespace gracetree::fleet
