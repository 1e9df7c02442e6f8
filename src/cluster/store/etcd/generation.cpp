#include "cluster/store/etcd/generation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {

KnownGeneration::KnownGeneration(fs::path file, LogEnd end) : file_(std::move(file)) {
  std::uint32_t recorded = 0;
  std::ifstream(file_) >> recorded;
  generation_ = Generation{std::max(recorded, static_cast<std::uint32_t>(end.term >> kGenerationShift))};
}

void KnownGeneration::raise(Generation generation) {
  if (generation <= generation_) return;
  replace_file(file_, fmt::format("{}\n", static_cast<std::uint32_t>(generation)));
  generation_ = generation;
}

}  // namespace gracetree::cluster::etcd
