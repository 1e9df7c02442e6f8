// The forwarder of docs/guide/mitigating.md, with a line of hexadecimal on standard input for each IP packet.
// It asks the table `ddos` and then `main` in the domain that it is given, and prints each packet's action.
#include <gracetree/classifier.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int count, char** words) {
  if (count != 2) return 2;
  const Domain domain = Domain::open(words[1], {.create = false});
  const std::array tables = {Table::open(domain, "ddos"), Table::open(domain)};
  Processor self(domain, "forwarder");
  for (std::string line; std::getline(std::cin, line);) {
    std::vector<std::uint8_t> frame;
    for (std::size_t i = 0; i < line.size(); i += 2)
      frame.push_back(static_cast<std::uint8_t>(std::stoi(line.substr(i, 2), nullptr, 16)));
    const std::optional<WidePacket> packet = parse_frame(frame, Link::kRawIp);
    if (!packet) return 1;
    const Guard section(self);
    const Rule* rule = nullptr;
    for (const std::optional<Table>& table : tables) {
      if (rule != nullptr || !table) break;
      rule = table->lookup_wide(*packet);
      table->count({&rule, 1}, std::array{static_cast<std::uint32_t>(frame.size())});
    }
    std::cout << (rule != nullptr ? std::to_string(rule->action) : "none") << '\n';
  }
}
