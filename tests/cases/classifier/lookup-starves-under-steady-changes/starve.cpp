// One reader classifies bursts of 256 packets, each in a few milliseconds, while one writer changes the match
// of a rule that none of them matches, 50,000 times a second for 8 s. With CONTROL it makes 1,000 a second.
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <random>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main() {
  const long rate = std::getenv("CONTROL") != nullptr ? 1000 : 50'000;
  const Domain domain = Domain::anonymous({});
  const Table table = Table::create(domain);
  Processor self(domain, "reader");
  std::mt19937 random(1);
  std::vector<NewRule> rules;
  for (const RuleLine& line : read_rule_file("generated.rules")) rules.push_back({{line.key, 0, 1}});
  Match match = parse_match("@10.0.0.0/8 0.0.0.0/0 0 : 65535 0 : 65535 0x06/0xFF");
  for (std::uint32_t i = 0; i < 6000; ++i) {
    match.destination_ports = {std::uint16_t(1024 + random() % 30'000),
                               std::uint16_t(33'000 + random() % 30'000)};
    rules.push_back({{{1'000'000 + i, match}, 0, 1}});
  }
  TableBuilder builder(table, rules.size());
  builder.add(rules);
  if (!Writer(table, self).switch_to(builder)) return 2;
  std::vector<Packet> packets;
  while (packets.size() < 256) packets.push_back({0x0A010203, 0x01020304, 40000, std::uint16_t(random()), 6});

  const auto begin = Clock::now(), end = begin + 8s;
  std::jthread thread([&] {
    Processor processor(domain, "writer");
    Writer writer(table, processor);
    RuleKey key{2'000'000, parse_match("@203.0.113.1/32 203.0.113.2/32 1 : 1 1 : 1 0x06/0xFF")};
    (void)writer.apply(Edit{Operation::kInsert, key});
    for (long changes = 0; Clock::now() < end;) {
      if (Clock::now() - begin < changes * 1'000'000'000ns / rate) continue;
      key.match.source ^= 2, ++changes;
      (void)writer.apply(
          Edit{.operation = Operation::kReplace, .key = key, .target = Target::kNumberWithNewMatch});
    }
  });
  std::vector<const Rule*> answers(packets.size());
  Clock::duration worst{};
  long bursts = 0;
  for (self.busy(); Clock::now() < end; self.quiescent(), ++bursts) {
    const auto before = Clock::now();
    table.lookup(packets, answers);
    worst = std::max(worst, Clock::now() - before);
  }
  self.idle();
  std::printf("%s: %ld lookup calls returned in 8 s, and the longest took %ld ms\n",
              worst > 1s ? "BUG" : "right", bursts, long(worst / 1ms));
  return worst > 1s;
}
