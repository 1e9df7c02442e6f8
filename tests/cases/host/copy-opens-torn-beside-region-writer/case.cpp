// A handle with no housekeeper and no processor keeps rewriting a region, so that at any instant its pages
// differ by at most one. The segment is copied meanwhile, or with CONTROL=1 after the handle is closed.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;

struct alignas(4096) Page {
  std::atomic<long> round;
};
constexpr std::size_t kPages = 16384;

std::span<Page> pages_of(const Domain& domain) {
  return {reinterpret_cast<Page*>(domain.region("pages", kPages * sizeof(Page)).data()), kPages};
}

int main() {
  const bool control = std::getenv("CONTROL") != nullptr;
  const auto copy = [] {
    if (std::system("cp --sparse=always /dev/shm/gracetree.live /dev/shm/gracetree.copy") != 0) std::_Exit(2);
  };
  {
    const Domain domain = Domain::open("live", {.heap_bytes = 256 << 20, .housekeeping = false});
    const std::jthread writer([pages = pages_of(domain)](const std::stop_token& stop) {
      for (long round = 1; !stop.stop_requested(); ++round)
        for (Page& page : pages) page.round = round;
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    if (!control) copy();
  }
  if (control) copy();
  try {
    if (control) Domain::vouch("copy", Origin::copy);
    const Domain domain = Domain::open("copy", {.create = false});
    const auto [low, high] =
        std::ranges::minmax_element(pages_of(domain), {}, [](Page& page) { return +page.round; });
    const bool torn = high->round - low->round > 1;
    std::printf("%s: the copy opened, with pages of rounds %ld to %ld\n", torn ? "BUG" : "right", +low->round,
                +high->round);
    return torn;
  } catch (const Error& error) {
    std::printf("refused: %s\n", error.what());
    return control ? 2 : 0;
  }
}
