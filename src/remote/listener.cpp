#include "remote/listener.hpp"

#include <netinet/tcp.h>

#include "cluster/io/address.hpp"
#include "gracetree/classifier/details.hpp"
#include "host/os/clock.hpp"

namespace gracetree::remote {
namespace {

using asio::ip::tcp;

constexpr std::chrono::milliseconds kPauseInShortage{50};
// A client whose machine acknowledges no byte for this long has gone.
constexpr int kUnacknowledgedMilliseconds = 60'000;

}  // namespace

Listener::Listener(const std::string& address, Sockets& sockets, Take take)
    : sockets_(sockets), take_(std::move(take)) {
  const std::size_t colon = address.rfind(':');
  std::string name = address.substr(0, colon);
  if (name.starts_with('[') && name.ends_with(']')) name = name.substr(1, name.size() - 2);
  if (!name.empty() && name != "0" && cluster::is_misspelt_ipv4(name))
    throw classifier::InputError("address " + name +
                                 " must be four numbers from 0 to 255, with no leading zeros");
  asio::error_code unknown_name;
  for (const auto& entry : tcp::resolver(io_).resolve(name, address.substr(colon + 1),
                                                      tcp::resolver::numeric_service, unknown_name)) {
    const tcp::endpoint endpoint = entry.endpoint();
    if (!endpoint.address().is_unspecified()) {
      listen_at(endpoint);
    } else if (!listen_at({tcp::v6(), endpoint.port()})) {  // Either wildcard stands for both families.
      listen_at({tcp::v4(), endpoint.port()});
    }
  }
  if (acceptors_.empty()) {
    throw classifier::InputError("cannot listen on " + address +
                                 ": the port is taken, or the address is not this machine's");
  }
  thread_ = std::jthread([this] { io_.run(); });
}

bool Listener::listen_at(tcp::endpoint endpoint) try {
  if (port_ != 0) endpoint.port(port_);
  tcp::acceptor acceptor(io_);
  cluster::listen_at(acceptor, endpoint);
  port_ = acceptor.local_endpoint().port();
  accept(acceptors_.emplace_back(std::move(acceptor)));
  return true;
} catch (const std::system_error&) {
  return false;
}

void Listener::accept(tcp::acceptor& acceptor) {
  acceptor.async_accept([this, &acceptor](asio::error_code error, tcp::socket socket) {
    if (error) {
      host::sleep_for(kPauseInShortage);
    } else {
      hand_over(std::move(socket));
    }
    accept(acceptor);
  });
}

void Listener::hand_over(tcp::socket socket) {
  asio::error_code error;
  const tcp::endpoint peer = socket.remote_endpoint(error);
  if (!error) socket.native_non_blocking(true, error);
  if (!error) socket.set_option(tcp::no_delay(true), error);
  if (error || !sockets_.add(socket.native_handle(), peer)) return;
  const int descriptor = socket.release();
  setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedMilliseconds, sizeof(int));
  take_(descriptor);
}

}  // namespace gracetree::remote
