// early_table DOMAIN: prints the rule that wins a packet, in a domain and a table that it makes if need be.
// With a second word it asks for a table of its own.
#include <cstdio>
#include <gracetree/classifier.hpp>

using namespace gracetree;

int main(int count, char** words) try {
  const Domain domain = Domain::open(words[1]);
  const auto table = count > 2 ? classifier::Table::create_own(domain) : classifier::Table::create(domain);
  Processor self(domain, "forwarder");
  const Guard guard(self);
  const classifier::Rule* const rule = table.lookup(classifier::Packet{});
  std::printf("rule %u\n", rule != nullptr ? rule->key.number : 0);
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
}
