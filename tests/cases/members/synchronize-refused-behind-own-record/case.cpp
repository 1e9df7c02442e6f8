// A record waits at the cap on retired bytes, while another client floods its host. A synchronize behind that
// record retires nothing, so the cap must not refuse it.
#include "case.hpp"

#include <array>
#include <future>
#include <gracetree/cluster.hpp>
#include <list>

using namespace gracetree::cluster;

int main() {
  const Config config = Config::load(default_cluster_file());
  const MemberIndex host = config.index_of("host0");
  const auto domain = gracetree::Domain::open(config.members[host].domain, {.create = false});
  gracetree::Processor reader(domain, "reader");
  reader.busy();
  const Submission large{"change", static_cast<std::uint32_t>(config.retired_limit_bytes / 4)};
  Client filler(config, host);
  for (const long began = now_us(); filler.submit(large).outcome != Outcome::kRetiredLimit;) {
    if (now_us() - began > 60'000'000) set_up_failed("the cap is never reached");
  }

  std::thread([&] {
    for (; !control(); std::this_thread::sleep_for(1ms)) {
      for (int each = 0; each < 50; ++each) filler.submit({.update = "change", .steps = 1000}, {});
    }
  }).detach();

  std::array<std::promise<Receipt>, 8> records, synchronized;
  std::list<Client> clients;
  for (std::size_t i = 0; i < records.size(); ++i, std::this_thread::sleep_for(37ms)) {
    Client& client = clients.emplace_back(config, host, ClientOptions{.timeout = 3s, .wait_for_room = true});
    client.submit(large, [&, i](Receipt receipt) { records[i].set_value(receipt); });
    client.synchronize(Urgency::kNormal, [&, i](Receipt receipt) { synchronized[i].set_value(receipt); });
  }
  for (auto& record : records) record.get_future().wait();
  reader.idle();
  const auto refused = std::ranges::count(synchronized, Outcome::kRetiredLimit,
                                          [](auto& each) { return each.get_future().get().outcome; });
  std::printf("%td calls of synchronize were refused for the cap\n", refused);
  finish(refused != 0);
}
