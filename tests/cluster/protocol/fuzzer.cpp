// The libFuzzer entry for the frame, ledger and checkpoint decoders. tests/cluster/protocol/fuzz builds and
// runs it.
#include <cstdint>
#include <cstdlib>
#include <fstream>

#include "cluster/protocol/fuzz_targets.hpp"

using namespace gracetree::fuzz;

/// Seeds the corpus, which is the last argument.
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  std::vector<std::string> samples = sample_frames();
  samples.push_back(sample_ledger());
  samples.push_back(sample_checkpoint());
  for (std::size_t i = 0; i < samples.size(); ++i) {
    std::ofstream(std::string((*argv)[*argc - 1]) + "/sample" + std::to_string(i), std::ios::binary)
        << samples[i];
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  try_frame(bytes);
  try_ledger(bytes);
  try_checkpoint(bytes);
  return 0;
}
