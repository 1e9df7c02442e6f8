// One process of the one-host audit. It runs until its standard input closes.
//
// Roles: the "witness" fills the slots and records the domain's reports, a "worker" only works, and the
// "closer" drains the domain and counts what is left. The other arguments say how many threads do what.
#include "host.hpp"

int main(int count, char** arguments) {
  using namespace gracetree::audit;
  Client client(count, arguments);
  Host host(client);
  if (client.text("role") == "witness") host.fill();
  if (client.text("role") == "closer") host.take_stock();

  const std::initializer_list<std::pair<const char*, void (Host::*)(Word)>> bodies{
      {"wide_readers", &Host::wide_reader},
      {"busy_readers", &Host::busy_reader},
      {"guarded_readers", &Host::guarded_reader},
      {"writers", &Host::writer},
      {"interrupters", &Host::interrupter},
      {"waiters", &Host::waiter},
      {"flooders", &Host::flooder},
      {"visitors", &Host::visitors},
      {"sleepers", &Host::sleeper},
      {"slow_readers", &Host::slow_reader},
      {"hot_readers", &Host::hot_reader},
      {"hot_writers", &Host::hot_writer},
      {"spinning_readers", &Host::spinning_reader},
      {"rare_readers", &Host::rare_reader},
      {"executioners", &Host::executioner}};
  for (const auto& entry : bodies) {
    for (Word left = client.number(entry.first); left > 0; --left) {
      client.spawn([&host, body = entry.second](Word thread) { (host.*body)(thread); });
    }
  }
  client.record().note("ready", 0);

  for (Order order; order.read();) host.obey(order);
  client.stop();
  if (client.number("drains") != 0) host.barrier(0);
  client.record().note("done", 0);
  // Visitors' abandoned processors keep the library's threads running, so nothing may be destroyed.
  std::_Exit(0);
}
