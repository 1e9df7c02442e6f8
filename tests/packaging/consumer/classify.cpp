#include <gracetree/classifier.hpp>

int main() {
  const auto domain = gracetree::Domain::anonymous();
  const auto table = gracetree::classifier::Table::create(domain);
  gracetree::Processor self(domain, "reader");
  const gracetree::Guard guard(self);
  return table.lookup(gracetree::classifier::Packet{}) == nullptr ? 0 : 1;
}
