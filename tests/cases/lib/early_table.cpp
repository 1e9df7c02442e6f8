// early_table DOMAIN: prints the rule that wins a packet, in a domain and a table that it makes if need be.
#include <cstdio>
#include <gracetree/classifier.hpp>

using namespace gracetree;

int main(int, char** words) try {
  const Domain domain = Domain::open(words[1]);
  const auto table = classifier::Table::create(domain);
  Processor self(domain, "forwarder");
  const Guard guard(self);
  const classifier::Rule* const rule = table.lookup(classifier::Packet{});
  std::printf("rule %u\n", rule != nullptr ? rule->key.number : 0);
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
}
