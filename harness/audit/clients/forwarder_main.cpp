// A forwarder on a host that `gracetree agent` runs. For each table, a thread looks the same packets up again
// and again, counts them, and records each burst. It runs until its standard input closes.
#include <fstream>
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/rule_file.hpp>
#include <gracetree/cluster_client.hpp>

#include "client.hpp"

namespace gracetree::audit {
namespace {

using classifier::Rule;
using classifier::Table;

// The judge has the same length and the same print.
constexpr std::uint32_t kPacketBytes = 100;

Word print_of(std::span<const Rule* const> answers) {
  Word print = 0;
  for (const Rule* rule : answers)
    print = mix(print + (rule != nullptr ? mix(rule->tag()) + Word{rule->action} * 2 : 0));
  return print;
}

class Forwarder {
 public:
  explicit Forwarder(Client& client)
      : client_(client), domain_(Domain::open(client.text("domain"), {.create = false})) {
    std::ifstream file(client.folder() / "packets");
    for (std::string line; std::getline(file, line);) packets_.push_back(classifier::parse_wide_packet(line));
  }

  void run() {
    std::istringstream names(client_.text("tables"));
    for (std::string name; std::getline(names, name, ',');)
      client_.spawn([this, name](Word thread) { forward(name, thread); });
    client_.record().note("ready", 0);
    for (Order order; order.read();) stalled_until_ = now() + order.milliseconds * 1'000'000;
    client_.stop();
  }

 private:
  void forward(const std::string& name, Word thread) {
    std::optional<Table> table;
    while (client_.running() && !(table = Table::open(domain_, name))) sleep_us(10'000);
    if (!table) return;
    Processor processor(domain_, client_.name_of(thread));
    const cluster::Staleness staleness(domain_);
    std::vector<const Rule*> answers(packets_.size());
    const std::vector<std::uint32_t> lengths(packets_.size(), kPacketBytes);
    for (Dice dice = client_.dice(thread); client_.running(); sleep_us(dice.below(4000))) {
      const Guard guard(processor);
      const Word begin = now();
      const Word age = std::chrono::nanoseconds(staleness.get().value_or(24h)).count();
      table->lookup_wide(packets_, answers);
      const Word print = print_of(answers);
      Event& burst = client_.record().add("burst", thread, begin, 0, {print, table->revision(), age});
      // Counting last means that the rule has often been replaced by then.
      sleep_us(dice.below(dice.one_in(20) ? 100'000 : 8000));
      while (now() < stalled_until_) sleep_us(10'000);
      table->count(answers, lengths);
      burst.finish(Word{print_of(answers) == print});
    }
  }

  Client& client_;
  Domain domain_;
  std::vector<classifier::WidePacket> packets_;
  std::atomic<Word> stalled_until_{0};
};

}  // namespace
}  // namespace gracetree::audit

int main(int count, char** arguments) {
  gracetree::audit::Client client(count, arguments);
  gracetree::audit::Forwarder(client).run();
  // The client's heartbeat is still running, so it may not be destroyed.
  std::_Exit(0);
}
