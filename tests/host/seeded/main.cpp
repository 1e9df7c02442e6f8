// Plays seeded rounds of readers as real processes, and exits with 1 if any breaks a promise. A round's seed
// fixes what its processes do, but not how they are scheduled.
#include "scene.hpp"

int main(int count, char** arguments) {
  using namespace gracetree::seeded;
  const std::string scene = count == 4 ? arguments[1] : "";
  if (scene != "door" && scene != "crowd") {
    std::puts("usage: seeded-readers (door | crowd) FIRST_SEED ROUNDS");
    return 2;
  }
  const unsigned long first = std::stoul(arguments[2]);
  const unsigned long rounds = std::stoul(arguments[3]);
  unsigned long failed = 0;
  for (unsigned long seed = first; seed < first + rounds; ++seed) {
    std::printf("seed %lu: ", seed);
    if (const char* fault = (scene == "door" ? play_door : play_crowd)(Dice(seed))) {
      std::printf("seed %lu FAILED: %s\n", seed, fault);
      ++failed;
    }
  }
  std::printf("%lu passed, %lu failed\n", rounds - failed, failed);
  return failed != 0 ? 1 : 0;
}
