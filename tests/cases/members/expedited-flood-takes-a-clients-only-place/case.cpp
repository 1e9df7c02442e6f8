// One thread floods a client with expedited requests, and another asks it for normal grace periods.
// The client has max_in_flight = 1, or 2 in the control.
#include "case.hpp"

#include <gracetree/cluster_client.hpp>
#include <optional>
using namespace gracetree::cluster;

int main() {
  const Config config = Config::load(std::getenv("GRACETREE_CLUSTER"));
  std::optional<Client> client;
  try {
    client.emplace(config, config.index_of("host0"), ClientOptions{.max_in_flight = control() ? 2u : 1u});
  } catch (const std::exception& error) {
    std::printf("right: refused: %s\n", error.what());
    finish(false);
  }
  if (!client->synchronize()) set_up_failed("no grace period before the flood");
  std::atomic<long> expedited{0};
  std::thread([&] {
    for (;;) client->synchronize(Urgency::kExpedited, [&](Receipt receipt) { expedited += receipt ? 1 : 0; });
  }).detach();
  usleep(200'000);
  long asked = 0, refused = 0;
  for (const long begin = now_us(); now_us() - begin < 3'000'000; usleep(1000), ++asked)
    refused += client->synchronize().outcome == Outcome::kBusy ? 1 : 0;
  const bool bug = 2 * refused > asked;
  std::printf("%s: %ld of %ld normal requests were refused, while %ld expedited ones were granted\n",
              bug ? "BUG" : "right", refused, asked, expedited.load());
  finish(bug);
}
