#include "harness/fleet/part.hpp"

#include <cstdio>

#include "cluster/io/frames.hpp"

namespace gracetree::fleet {

Part::Part(Launch launched, const Fabric& carrier, MemberIndex index, const std::string& board_path)
    : launch(std::move(launched)),
      workload(launch.workload()),
      config(launch.config()),
      fabric(carrier),
      member(index),
      board(board_path) {}

void Part::tell(const Evidence& evidence) const {
  std::string frame;
  cluster::put_frame(frame, 0, encode(evidence));
  const std::lock_guard lock(output_);
  std::fwrite(frame.data(), 1, frame.size(), stdout);
  std::fflush(stdout);
}

}  // namespace gracetree::fleet
