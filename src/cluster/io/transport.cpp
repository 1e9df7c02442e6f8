#include "cluster/io/transport.hpp"

#include <fmt/chrono.h>
#include <netinet/tcp.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <thread>

#include "cluster/config/certificates.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/names.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr std::size_t kMaxGreetingBytes = 1024;
constexpr std::size_t kMaxBytesFromRevoked = 64 << 10;
constexpr std::size_t kMaxQueuedBytes = 2 * kMaxFrameBytes;
/// What TCP grows to by itself. The part of a batch that does not fit waits for the next flush to end.
constexpr int kUnixBufferBytes = 4 << 20;
constexpr std::size_t kMaxConnectionsOfLink = 3;
constexpr std::size_t kMaxStrangers = 2048;
constexpr auto kGreetingTimeout = 10s;
constexpr auto kLongestHandshake = 6s;
constexpr auto kSweepPeriod = 1s;
// It counts for the link and again for the name, and a silent host must still be named within 2 s.
constexpr auto kMostForStarvedHost = 200ms;
constexpr auto kIdleTimeout = 10s;
constexpr auto kRedialPause = 50ms;

// TCP backs off for as long as a partition has lasted. Giving up on it early and dialling afresh is what lets
// a link recover within a second of the heal.
constexpr auto kDialTimeout = 700ms;
constexpr auto kUnacknowledgedTimeout = 1500ms;

constexpr auto kRivalMemory = 5s;

constexpr std::string_view kRemoved =
    "this host has been removed from the cluster; stop its agent, or admit it anew with `gracetree host add`";
constexpr std::string_view kRevoked = "its certificate is revoked; see `gracetree certificates renew`";

std::string home_of(const Member& member) { return fmt::format("{} port {}", member.address, member.port); }

bool is_operators(MemberId link) { return link > kMaxMemberId && !protocol::is_added_coordinator(link); }

Member with_id(const Config& config, MemberIndex place) {
  Member member = config.members.at(place);
  member.id = config.ids()[place];
  return member;
}

tcp::endpoint listen_endpoint(const Member& member) { return {listen_address(member.address), member.port}; }

/// The Unix socket that stands for a loopback port. Its name is abstract, so like the port it belongs to the
/// network namespace and ends with its process.
asio::local::stream_protocol::endpoint unix_twin(const tcp::endpoint& port) {
  return {'\0' + fmt::format("gracetree/{}/{}", port.address().to_string(), port.port())};
}

/// Empty for a Unix socket, or one that has been reset.
std::optional<asio::ip::address> peer_address(Connection::Socket& socket) {
  tcp::endpoint peer;
  auto size = static_cast<socklen_t>(peer.capacity());
  if (::getpeername(socket.native_handle(), peer.data(), &size) != 0 || peer.data()->sa_family == AF_UNIX)
    return std::nullopt;
  if (peer.address().is_v6() && peer.address().to_v6().is_v4_mapped())
    return make_address_v4(asio::ip::v4_mapped, peer.address().to_v6());
  return peer.address();
}

}  // namespace

Transport::Transport(asio::io_context& io, const Config& config, MemberIndex self, spdlog::logger& log,
                     Handlers handlers)
    : io_(io),
      config_(config),
      directory_(config),
      self_(with_id(config, self)),
      coordinators_(directory_.coordinators()),
      folder_(config.directory_of(self)),
      log_(log),
      handlers_(std::move(handlers)),
      tls_(provide_credentials(config, self)),
      revocations_(config, self),
      lookup_poll_(io),
      sweep_(io) {
  const auto& member = config.members.at(self);
  restore_coordinators();
  const Listener::Handlers listening{
      .accepted = [this](Connection::Socket socket) { adopt(std::move(socket), std::nullopt); },
      .failed = [this](const std::string& reason) { log_.warn("cannot accept a connection: {}", reason); }};
  try {
    tcp_listener_.emplace(io, listen_endpoint(member), listening);
    if (coordinators_.all().size() == 1 && config.is_on_loopback())
      unix_listener_.emplace(io, unix_twin(listen_endpoint(member)), listening);
  } catch (const std::system_error& error) {
    throw Error(
        fmt::format("cannot listen on {} port {}: {}", member.address, member.port, error.code().message()));
  }
  suggest_address(member.address, asio::ip::address_v4::loopback());  // A coordinator dials its own etcd.
  for (MemberId each = 0; each < config.coordinator_count(); ++each)
    addresses_of(config.members[each].address);
  note_revocations();
  sweep();
}

Transport::~Transport() {
  for (auto& [key, peer] : peers_) peer.connection->close();
}

void Transport::send(MemberId to, Channel channel, std::string_view head, std::string_view tail) {
  if (to == self_.id)
    return send_shared(to, channel,
                       std::make_shared<const std::string>(std::move(std::string(head).append(tail))));
  if (Connection* connection = route(to, channel, head, tail))
    connection->send(static_cast<std::uint8_t>(channel), head, tail);
}

void Transport::send_shared(MemberId to, Channel channel, const SharedBytes& message) {
  if (to == self_.id)
    return asio::post(io_, [this, channel, message] {
      handlers_.receive(self_.id, {static_cast<std::uint8_t>(channel), *message, &message});
    });
  if (Connection* connection = route(to, channel, *message, {}))
    connection->send_shared(static_cast<std::uint8_t>(channel), message);
}

Connection* Transport::route(MemberId to, Channel channel, std::string_view head, std::string_view tail) {
  if (slowness_.poll()) {
    for (const auto& [key, peer] : peers_) {
      if (peer.greeted && peer.member && link_up(*peer.member)) send_starvation(*peer.connection);
    }
  }
  if (!link_up(to)) return nullptr;
  ++traffic_.messages_sent;
  traffic_.bytes_sent += head.size() + tail.size();
  auto& link = links_[to];
  link.used = true;
  const auto type = static_cast<std::uint8_t>(channel);
  // Requests are paced by their callers, and one that was dropped would cost its whole timeout.
  if (link.connections.empty()) dial(to, channel == Channel::kRequest ? 0ms : kRedialPause);
  if (link.connections.empty()) {
    const bool under_way = link.dialling || unresolved_.contains(to);
    if (under_way && link.waiting.size() < kMaxFrameBytes) put_frame(link.waiting, type, head, tail);
  } else if (link.connections.back()->queued_bytes() < kMaxQueuedBytes) {
    return link.connections.back().get();
  }
  return nullptr;
}

std::unique_ptr<Stream> Transport::open_stream(MemberId to, StreamKind kind, TlsSource& tls,
                                               Deadline deadline, ShouldCancel should_cancel) {
  deadline += slowness_.handshake_allowance(to);
  auto homes = directory_.homes(to);
  if (homes.empty()) asio::post(io_, [this, to] { ask_who_is(to); });
  for (; homes.empty(); homes = directory_.homes(to)) {
    if (Clock::now() >= deadline || (should_cancel && should_cancel()))
      throw Error("no coordinator gives its address");
    std::this_thread::sleep_for(kLookupPoll);
  }
  const auto open = [&](const Member& home, Deadline until) {
    return cluster::open_stream(config_.id, self_, home, kind, tls.current(), until, should_cancel, &tls);
  };
  if (homes.size() == 1) return open(homes.front(), deadline);
  try {
    return open(homes.front(), deadline - (deadline - Clock::now()) / 2);
  } catch (const std::runtime_error&) {
    return open(homes.back(), deadline);
  }
}

void Transport::flush() {
  for (const auto& [key, peer] : peers_) peer.connection->flush();
}

// A handshake that advances is slow, not stuck. Beginning it again would add to the load that slows it.
// So is one with a starved peer, which can say so only afterwards. Each that is given up earns the next more
// time.
void Transport::reset(MemberId member) {
  links_[member].waiting.clear();
  const auto now = Clock::now();
  for (const auto& connection : std::vector(links_[member].connections)) {
    const Peer& peer = peers_.at(connection.get());
    if (now < peer.spared_until) continue;
    if (!peer.greeted)
      links_[member].handshake_time = std::min<Clock::duration>(3 * (now - peer.opened), kLongestHandshake);
    drop(*connection, {});
  }
}

bool Transport::is_sending(MemberId member) const {
  const auto link = links_.find(member);
  return link != links_.end() && std::ranges::any_of(link->second.connections, [this](const auto& each) {
           return has_moving_backlog(peers_.at(each.get()).socket);
         });
}

bool Transport::link_up(MemberId member) const {
  if (is_operators(member)) return links_.contains(member);
  return !handlers_.link_up || handlers_.link_up(member);
}

void Transport::lose(MemberId member) {
  if (link_up(member) && links_[member].connections.empty()) handlers_.unreachable(member);
}

void Transport::dial(MemberId to, std::chrono::milliseconds pause) {
  auto& link = links_[to];
  const auto now = Clock::now();
  const auto wait = link.dialling ? kDialTimeout + slowness_.round_trip(to) : pause;
  if (unresolved_.contains(to) || now - link.dialled < wait) return;
  if (link.dialling) {
    if (!link.overdue || now - link.overdue_since > kLongestRoundTrip) {
      std::swap(link.overdue, link.dialling);
      link.overdue_since = now;
    }
    if (link.dialling) link.dialling->close();
    link.dialling.reset();
    link.endpoints.pop_back();
  }
  link.dialled = now;
  link.waiting.clear();
  if (!link.endpoints.empty()) return connect(to);
  if (!directory_.find(to)) ask_who_is(to);
  connect_by_name(to);
}

void Transport::connect_by_name(MemberId to) {
  auto& link = links_[to];
  const auto homes = directory_.homes(to);
  if (homes.empty() && Clock::now() - link.dialled > kDialTimeout) return;
  bool is_pending = homes.empty();
  std::string failure;
  for (const Member& home : homes) {
    const auto known = addresses_of(home.address);
    is_pending = is_pending || known.is_pending();
    failure = known.failure;
    for (const auto& address : known.addresses)
      link.endpoints.emplace(link.endpoints.begin(), address, home.port);
    link.heard_endpoints = coordinators_.is_one(to) && &home != &homes.front() ? known.addresses.size() : 0;
  }
  if (!link.endpoints.empty()) return connect(to);
  if (is_pending) {
    if (unresolved_.empty()) await_lookups();
    unresolved_.insert(to);
    return;
  }
  log_.warn("{}", failure);
  link.dialled = Clock::now() + 1s;
}

void Transport::ask_who_is(MemberId id) {
  for (const MemberId coordinator : coordinators_.all()) {
    if (coordinator != self_.id) send(coordinator, Channel::kWhoIs, pack(id));
  }
}

void Transport::introduce(Peer& peer, const std::optional<Member>& member) {
  if (member)
    peer.connection->send(static_cast<std::uint8_t>(Channel::kIntroduction),
                          Greeting{config_.id, *member}.encode());
}

void Transport::await_lookups() {
  lookup_poll_.expires_after(kLookupPoll);
  lookup_poll_.async_wait([this](asio::error_code cancelled) {
    if (cancelled) return;
    for (const auto member : std::exchange(unresolved_, {})) connect_by_name(member);
  });
}

bool Transport::connect_by_unix_socket(MemberId to) {
  const Listener::Protocol::endpoint twin = unix_twin(links_[to].endpoints.back());
  Connection::Socket socket(io_);
  asio::error_code error;
  socket.open(twin.protocol(), error);
  if (!error) socket.non_blocking(true, error);  // A paused member's backlog may be full.
  if (error || ::connect(socket.native_handle(), twin.data(), static_cast<socklen_t>(twin.size())) != 0)
    return false;
  adopt(std::move(socket), to);
  return true;
}

void Transport::connect(MemberId to) {
  if (unix_listener_ && connect_by_unix_socket(to)) return;
  const auto socket = std::make_shared<tcp::socket>(io_);
  links_[to].dialling = socket;
  socket->async_connect(links_[to].endpoints.back(), [this, to, socket](asio::error_code error) {
    auto& link = links_[to];
    if (link.overdue == socket) {
      if (!error) slowness_.note_round_trip(to, round_trip_of(socket->native_handle()));
      link.overdue.reset();
    }
    if (link.dialling != socket) return;
    link.dialling.reset();
    if (error) {
      link.endpoints.pop_back();
      if (!link.endpoints.empty()) return connect(to);
      link.waiting = {};
      directory_.forget_hearsay(to);
      slowness_.note_starvation(to, 0ms);
      lose(to);
    } else {
      adopt(std::move(*socket), to);
    }
  });
}

void Transport::adopt(Connection::Socket socket, std::optional<MemberId> dialled) {
  asio::error_code ignored;
  socket.set_option(tcp::no_delay(true), ignored);
  const auto source = peer_address(socket);
  if (!source) socket.set_option(asio::socket_base::send_buffer_size(kUnixBufferBytes), ignored);
  const int descriptor = socket.native_handle();
  const auto round_trip = round_trip_of(descriptor);
  const auto timeout_ms = static_cast<unsigned>((kUnacknowledgedTimeout + 4 * round_trip).count());
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
  const auto trust_changes = tls_.changes();
  TlsSession tls(tls_.current(), dialled ? TlsSession::Side::kClient : TlsSession::Side::kServer);
  const auto connection = std::make_shared<Connection>(std::move(socket), std::move(tls), kMaxGreetingBytes);
  auto& peer = peers_[connection.get()] = Peer{.connection = connection,
                                               .member = dialled,
                                               .name = dialled ? directory_.name_of(*dialled) : "",
                                               .opened = Clock::now(),
                                               .trust_changes = trust_changes,
                                               .source = source,
                                               .socket = descriptor};
  if (dialled) {
    peer.dialled_by_hearsay = links_[*dialled].endpoints.size() <= links_[*dialled].heard_endpoints;
    slowness_.note_round_trip(*dialled, round_trip);
    peer.spared_until = peer.opened + std::max<Clock::duration>(slowness_.handshake_allowance(*dialled),
                                                                links_[*dialled].handshake_time);
  }
  strangers_.push_back(connection);
  connection->start({.frame = [this, &peer](Connection&, Frame frame) { receive(peer, frame); },
                     .closed =
                         [this, &peer](Connection& closed, const std::string& fault) {
                           const auto member = peer.member;
                           if (!peer.greeted && !fault.empty()) ++certificate_.failed_handshakes;
                           // Whatever answered at that address is not the member.
                           if (member && !peer.greeted && !links_[*member].dialling &&
                               !links_[*member].endpoints.empty())
                             links_[*member].endpoints.pop_back();
                           drop(closed, fault);
                           if (member) lose(*member);
                         },
                     .established =
                         [this, &peer] {
                           peer.spared_until = std::max(peer.spared_until, Clock::now() + kDialTimeout);
                           if (peer.member) check_certificate(peer);
                         },
                     .arriving =
                         [this, &peer] {
                           if (peer.greeted && peer.member && handlers_.arriving && link_up(*peer.member))
                             handlers_.arriving(*peer.member);
                         }});
  if (dialled) {
    greet(peer, *dialled);
    attach(*dialled, connection);
  }
  if (strangers_.size() > kMaxStrangers) drop_strangers();
}

void Transport::receive(Peer& peer, Frame frame) {
  if (peer.revoked) return receive_from_revoked(peer, frame);
  const auto channel = static_cast<Channel>(frame.type);
  if (channel == Channel::kShutOut && peer.member) {
    shut_out_ = frame.body;
    throw Malformed(shut_out_);
  }
  if (!peer.greeted || !peer.member) return check_greeting(peer, frame);
  if (is_operators(*peer.member) && channel != Channel::kRequest)
    throw Malformed("an operator only makes requests");
  if (channel == Channel::kWhoIs) return introduce(peer, directory_.find(take<MemberId>(frame.body)));
  if (channel == Channel::kIntroduction) return directory_.note_hearsay(Greeting::decode(frame.body).from);
  if (channel == Channel::kNameTaken) return;  // This is the machine that has the name.
  if (channel == Channel::kRevocation) return receive_revocation(frame.body);
  if (channel == Channel::kCoordinators) return receive_coordinators(peer, frame.body);
  if (channel == Channel::kStarved) {
    const std::chrono::milliseconds asked(take<std::uint32_t>(frame.body));
    const bool is_host = !coordinators_.is_one(*peer.member);
    return slowness_.note_starvation(*peer.member, is_host ? std::min(asked, kMostForStarvedHost) : asked);
  }
  if (channel == Channel::kGreeting || channel > Channel::kReply)
    throw Malformed("a frame of an unknown type");
  if (!link_up(*peer.member)) return;
  links_[*peer.member].used = true;
  ++traffic_.messages_received;
  traffic_.bytes_received += frame.body.size();
  handlers_.receive(*peer.member, frame);
}

void Transport::check_greeting(Peer& peer, Frame frame) {
  if (static_cast<Channel>(frame.type) == Channel::kNameTaken && peer.member) {
    name_taken_at_ = Clock::now();
    throw Malformed("another machine answers it as " + self_.name);
  }
  const auto kind = static_cast<StreamKind>(frame.type);
  const bool is_stream =
      (kind == StreamKind::kFile || kind == StreamKind::kArchive || kind == StreamKind::kHistory) &&
      !peer.member;
  if (static_cast<Channel>(frame.type) != Channel::kGreeting && !is_stream)
    throw Malformed("it is no gracetree member");
  const auto [cluster, from, to, growth] = Greeting::decode(frame.body);
  if (cluster != config_.id) throw Malformed("it belongs to another cluster");
  const auto listed = directory_.find_listed(from.id);
  if (to != self_.id || from.id != peer.member.value_or(from.id) || (listed && listed->name != from.name) ||
      is_operators(from.id) != (from.name == kOperatorName)) {
    throw Malformed("its cluster file lists other members than ours");
  }
  if (!peer.member) peer.name = from.name;
  if (const auto& tls = peer.connection->tls();
      !is_stream && !peer.member && tls && tls->peer_name() == from.name &&
      (revocations_.covers(*tls->peer_certificate()) || directory_.is_removed(from))) {
    peer.revoked = from.id;
    return peer.connection->set_frame_limit(kMaxBytesFromRevoked);
  }
  check_certificate(peer);
  if (is_operators(from.id)) return admit_operator(peer);
  check_membership(peer, from);
  if (is_stream) return hand_over(peer, from.id, kind);
  refuse_outgrown_founder(from.id, growth);
  check_home(peer, from);
  directory_.note_hearsay(from);
  if (coordinators_.is_one(from.id)) shut_out_.clear();
  slowness_.note_round_trip(from.id, round_trip_of(peer.socket));
  links_[from.id].handshake_time = {};
  // The first answer may take as long as the handshake did.
  peer.spared_until = Clock::now() + std::min<Clock::duration>(Clock::now() - peer.opened,
                                                               kDialTimeout + slowness_.allowance(from.id));
  peer.greeted = true;
  peer.connection->set_frame_limit(kMaxFrameBytes);
  // Its listed address is tried first again, unless a dial is under way.
  if (peer.dialled_by_hearsay && !links_[from.id].dialling) links_[from.id].endpoints.clear();
  if (peer.member) return send_news(peer, from.id);
  peer.member = from.id;
  if (!peer.elsewhere && peer.source) suggest_address(from.address, *peer.source);
  greet(peer, from.id);
  send_news(peer, from.id);
  attach(from.id, peer.connection);
}

// A host may have been started before a coordinator was given another address. Coordinators are introduced
// only to hosts, so what a coordinator passes on is first-hand.
void Transport::send_news(Peer& peer, MemberId to) {
  send_revocations(*peer.connection);
  send_coordinators(*peer.connection);
  if (!coordinators_.is_one(self_.id) || coordinators_.is_one(to)) return;
  for (const MemberId other : coordinators_.all()) introduce(peer, directory_.find_heard(other));
}

void Transport::greet(Peer& peer, MemberId to) {
  peer.connection->send(static_cast<std::uint8_t>(Channel::kGreeting),
                        Greeting{config_.id, self_, to, known_growth()}.encode());
}

void Transport::admit_operator(Peer& peer) {
  peer.greeted = true;
  peer.member = kMaxMemberId + 1 + operators_++ % kMaxMemberId;
  peer.connection->set_frame_limit(kMaxFrameBytes);
  greet(peer, kOperatorId);
  attach(*peer.member, peer.connection);
}

// A host that was fenced by mistake must be told so, or it keeps its readers. Its first message asks to
// attach.
void Transport::receive_from_revoked(Peer& peer, Frame frame) {
  const auto from = peer.revoked.value_or(self_.id);
  if (static_cast<Channel>(frame.type) == Channel::kProtocol && handlers_.answer_revoked && link_up(from)) {
    if (const auto answer = handlers_.answer_revoked(from, peer.name, frame.body)) {
      greet(peer, from);
      peer.connection->send(static_cast<std::uint8_t>(Channel::kProtocol), *answer);
    }
  }
  peer.connection->send(static_cast<std::uint8_t>(Channel::kShutOut),
                        directory_.is_removed({.name = peer.name, .id = from}) ? kRemoved : kRevoked);
  peer.connection->flush();
  throw Malformed("the certificate of " + peer.name + " is revoked");
}

// The handshake went by the authorities of the moment when the connection was made.
void Transport::check_certificate(const Peer& peer) const {
  const auto& name = peer.name;
  const auto& tls = peer.connection->tls();
  if (!tls || tls->peer_name() != name) throw Malformed("its certificate is another member's");
  if (revocations_.covers(*tls->peer_certificate()))
    throw Malformed("the certificate of " + name + " is revoked");
  if (peer.trust_changes != tls_.changes() && !tls_.accepts(*tls->peer_certificate()))
    throw Malformed("the certificate of " + name + " is of a former authority");
}

// An authority of the operator's own may sign for much else than this cluster's members.
void Transport::check_membership(const Peer& peer, const Member& claimed) {
  if (directory_.is_removed(claimed)) throw Malformed(claimed.name + " has been removed");
  const auto& tls = peer.connection->tls();
  // A member with an empty disk may know of no coordinator that is left. etcd trusts that name too.
  if (protocol::is_added_coordinator(claimed.id)) {
    if (tls && is_admitted_by_etcd(*tls->peer_certificate())) return;
    throw Malformed("it is no coordinator");
  }
  if (const auto known = directory_.find(claimed.id); known && known->name == claimed.name) return;
  if (tls && x509::names_address(*tls->peer_certificate(), hosts_name(config_))) return;
  ask_who_is(claimed.id);
  throw Malformed("it is not known to be a member");
}

void Transport::check_home(Peer& peer, const Member& claimed) {
  const MemberId from = claimed.id;
  const auto home = home_of(claimed);
  const auto listed = home_of(directory_.find(from).value_or(claimed));
  auto& link = links_[from];
  if (peer.member && !peer.dialled_by_hearsay) link.listed_home = home;
  peer.elsewhere = home != link.listed_home.value_or(listed);
  if (!peer.elsewhere) {
    for (const auto& other : std::vector(link.connections)) {
      if (peers_.at(other.get()).elsewhere) drop(*other, {});
    }
    return;
  }
  const auto now = Clock::now();
  for (const auto& other : link.connections) {
    if (const auto& rival = peers_.at(other.get()); rival.elsewhere || !rival.greeted) continue;
    link.used = true;
    link.asked_home = {};
    // Nothing else may be sent on that connection, and only a send shows whether its far end has gone.
    other->send(static_cast<std::uint8_t>(Channel::kNameTaken), {});
    peer.connection->send(static_cast<std::uint8_t>(Channel::kNameTaken), {});
    peer.connection->flush();
    throw Malformed(
        fmt::format("it calls itself {}, at {:?}, but that member answers at {}", peer.name, home, listed));
  }
  if (peer.dialled_by_hearsay) return;  // The listed address was tried first.
  if (now - link.asked_home > kRivalMemory) {
    link.asked_home = now;
    dial(from, 0ms);
  }
  if (now - link.asked_home < kDialTimeout) throw Malformed("");
}

bool Transport::name_taken() const { return name_taken_at_ && Clock::now() - *name_taken_at_ < kRivalMemory; }

void Transport::hand_over(Peer& peer, MemberId from, StreamKind kind) {
  const auto connection = peer.connection;
  const auto& accept = accept_stream_[kind];
  if (!accept || !link_up(from)) return drop(*connection, {});
  auto [socket, tls] = connection->release();
  drop(*connection, {});
  std::unique_ptr<Stream> stream;
  try {
    stream = std::make_unique<Stream>(socket, listen_endpoint(self_).protocol(), std::move(tls));
    stream->keep_checking(tls_);
    // A new socket has room for this, so it does not wait.
    stream->send(static_cast<std::uint8_t>(Channel::kGreeting), Greeting{config_.id, self_, from}.encode(),
                 {}, Clock::now() + kRedialPause);
  } catch (const std::runtime_error& error) {
    return log_.warn("lost a connection from {}: {}", directory_.name_of(from), error.what());
  }
  accept(from, std::move(stream));
}

void Transport::receive_revocation(std::string_view body) {
  const std::chrono::sys_seconds time(std::chrono::seconds(take<std::int64_t>(body)));
  if (may_be_revoked(config_, body)) learn_revocation(std::string(body), time);
}

void Transport::learn_revocation(const std::string& host, std::chrono::sys_seconds time) {
  if (!revocations_.add(host, time)) return;
  log_.warn("the certificates of {} are revoked", host);
  note_revocations();
}

void Transport::note_revocations() {
  tls_.refuse([known = revocations_](const X509& certificate) { return known.covers(certificate); });
  revocations_changed_ = true;
}

void Transport::revoke(const std::string& host, std::chrono::sys_seconds time) {
  learn_revocation(host, time);
  if (revocations_changed_) drop_distrusted();
  revocations_.write(host);
}

void Transport::send_revocations(Connection& connection) {
  for (const auto& [name, time] : revocations_.times())
    connection.send(static_cast<std::uint8_t>(Channel::kRevocation),
                    pack(std::int64_t{time.time_since_epoch().count()}), name);
}

void Transport::send_starvation(Connection& connection) {
  connection.send(static_cast<std::uint8_t>(Channel::kStarved),
                  pack(static_cast<std::uint32_t>(slowness_.own_starvation().count())));
}

void Transport::drop_distrusted() {
  reviewed_changes_ = tls_.changes();
  std::vector<std::shared_ptr<Connection>> distrusted;
  for (const auto& [key, peer] : peers_) {
    const auto& tls = peer.connection->tls();
    if (!tls || !tls->established()) continue;
    if (!tls_.accepts(*tls->peer_certificate())) {
      distrusted.push_back(peer.connection);
    } else if (revocations_changed_ && peer.greeted) {
      send_revocations(*peer.connection);
    }
  }
  revocations_changed_ = false;
  for (const auto& connection : distrusted) drop(*connection, {});
}

// An expired certificate ends no link, so the cluster serves on while an operator renews it.
void Transport::review_certificates() {
  const auto& context = tls_.current();
  std::string warning;
  try {
    revocations_.write_unwritten();
    if (revocations_.refresh()) note_revocations();
  } catch (const std::runtime_error& error) {
    warning = fmt::format("it cannot keep its revocations, and goes on trying: {}", error.what());
  }
  if (reviewed_changes_ != tls_.changes()) drop_distrusted();
  certificate_.expiry = context.expiry();
  if (const auto now = std::chrono::system_clock::now(); certificate_.expiry < now + kRenewalMargin) {
    warning = fmt::format("its certificate {} on {:%F at %R} UTC; see `gracetree certificates`",
                          certificate_.expiry < now ? "expired" : "expires",
                          fmt::gmtime(std::chrono::system_clock::to_time_t(certificate_.expiry)));
  }
  if (revocations_.covers(context.certificate())) warning = "its certificate is revoked";
  if (!tls_.problem().empty()) warning = "it keeps its old certificate: " + tls_.problem();
  if (warning != certificate_.warning && !warning.empty()) log_.warn("{}", warning);
  certificate_.warning = std::move(warning);
}

void Transport::attach(MemberId member, const std::shared_ptr<Connection>& connection) {
  auto& link = links_[member];
  if (link.connections.size() == kMaxConnectionsOfLink) drop(*link.connections.front(), {});
  link.connections.push_back(connection);
  link.used = true;
  connection->send_framed(std::exchange(link.waiting, {}));
}

void Transport::drop(Connection& connection, const std::string& fault) {
  const auto keep = connection.shared_from_this();
  const auto member = peers_.at(&connection).member;
  connection.close();
  peers_.erase(&connection);
  if (member) std::erase(links_[*member].connections, keep);
  if (member && is_operators(*member)) links_.erase(*member);
  if (fault.empty()) return;
  ++traffic_.refused_peers;
  if (const auto now = Clock::now(); now - last_complaint_ > 1s) {
    last_complaint_ = now;
    log_.warn("dropped a connection with {}: {}", member ? directory_.name_of(*member) : "a stranger", fault);
  }
}

void Transport::drop_strangers() {
  for (; !strangers_.empty(); strangers_.pop_front()) {
    const auto connection = strangers_.front().lock();
    const auto peer = peers_.find(connection.get());
    if (peer == peers_.end() || peer->second.greeted) continue;
    if (strangers_.size() <= kMaxStrangers && Clock::now() - peer->second.opened < kGreetingTimeout) break;
    drop(*connection, {});
  }
}

void Transport::sweep() {
  drop_strangers();
  review_certificates();
  store_coordinators();
  // What a handshake met may have been a queue, and not distance.
  for (const auto& [key, peer] : peers_) {
    if (!peer.member || slowness_.round_trip(*peer.member) == 0ms) continue;
    slowness_.note_round_trip(*peer.member,
                              std::min(slowness_.round_trip(*peer.member), round_trip_of(peer.socket)));
  }
  if (const auto now = Clock::now(); now - last_idle_check_ >= kIdleTimeout) {
    last_idle_check_ = now;
    std::vector<MemberId> idle;
    for (auto& [member, link] : links_) {
      if (!std::exchange(link.used, false)) idle.push_back(member);
    }
    for (const MemberId member : idle) reset(member);
    // A host that has left has no other way to hear of a revocation.
    if (peers_.empty() && self_.role == Role::kHost)
      dial(coordinators_.all()[next_informant_++ % coordinators_.all().size()], 0ms);
  }
  sweep_.expires_after(kSweepPeriod);
  sweep_.async_wait([this](asio::error_code cancelled) {
    if (!cancelled) sweep();
  });
}

}  // namespace gracetree::cluster
