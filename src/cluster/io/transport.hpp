// Messages between members: authenticated, in order on one connection, and lost when a link fails.
//
// A link is dialled on first use and carries both directions. Each side opens with a greeting that names the
// cluster and both ends; the certificate must bear the name that the greeting claims.
//
// A greeting also gives the sender's own address. A member that gives another than this cluster file does has
// either moved, or is a second machine under that name. It is served only while nobody answers at the listed
// address.
#pragma once

#include <spdlog/logger.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <map>

#include "cluster/config/revocations.hpp"
#include "cluster/io/connection.hpp"
#include "cluster/io/stream.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::cluster {

enum class Channel : std::uint8_t {
  kGreeting,
  kProtocol,
  kRequest,
  kReply,
  kFileGreeting,
  kRevocation,
  kNameTaken,
  kArchiveGreeting,
};

/// What a stream is for. Each is the type of the stream's first frame.
enum class StreamKind : std::uint8_t {
  kFile = static_cast<std::uint8_t>(Channel::kFileGreeting),
  kArchive = static_cast<std::uint8_t>(Channel::kArchiveGreeting),
};

std::string greeting(const Config& config, MemberIndex from, MemberIndex to);

/// A connection of the caller's own to the agent of `to`, which gets its end from Transport::serve_streams.
/// Both ends are authenticated as on a link. Blocks, and throws Error. Any thread may call it, with its own
/// `tls`.
std::unique_ptr<Stream> open_stream(const Config& config, MemberIndex self, MemberIndex to, StreamKind kind,
                                    TlsSource& tls, Deadline deadline, ShouldCancel should_cancel = {});

/// What `status` shows of a member's certificate.
struct CertificateHealth {
  std::chrono::sys_seconds expiry{};  ///< Of the certificate in use, or of its authority if that is sooner.
  std::uint64_t failed_handshakes = 0;
  std::string warning;  ///< Empty unless an operator should act.
};

class Transport {
 public:
  struct Handlers {
    /// Throwing Malformed drops the connection that the message came on.
    std::function<void(MemberIndex from, Channel channel, std::string_view message)> receive;
    /// The member refused a connection, or closed its last one.
    std::function<void(MemberIndex)> unreachable;
    /// While it returns false, messages to and from that member are lost. May be empty.
    std::function<bool(MemberIndex)> link_up;
    /// A protocol message from a revoked host, which goes nowhere else. Returns the only answer that the host
    /// gets, if any. May be empty.
    std::function<std::optional<std::string>(MemberIndex from, std::string_view message)> answer_revoked;
    /// Part of a message from that member has come. May be empty.
    std::function<void(MemberIndex)> arriving;
  };

  Transport(asio::io_context& io, const Config& config, MemberIndex self, spdlog::logger& log,
            Handlers handlers);
  ~Transport();

  void send(MemberIndex to, Channel channel, std::string_view head, std::string_view tail = {});
  /// Drops the connections to a member and whatever waits in them.
  void reset(MemberIndex member);
  /// `accept` gets each connection that a member makes with open_stream, to use on another thread.
  using AcceptStream = std::function<void(MemberIndex from, std::unique_ptr<Stream>)>;
  void serve_streams(StreamKind kind, AcceptStream accept) { accept_stream_[kind] = std::move(accept); }

  /// Refuses the certificates that a host was given by `time`, and tells every linked member. Returns once
  /// that is on disk. It is in force even if this throws Error.
  void revoke(MemberIndex host, std::chrono::sys_seconds time);

  [[nodiscard]] const Traffic& traffic() const { return traffic_; }
  [[nodiscard]] const CertificateHealth& certificate() const { return certificate_; }
  /// Whether a peer has lately refused this member because another machine answers under its name.
  [[nodiscard]] bool name_taken() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Link {
    /// Newest last, which is the one to send on. There are several when both ends dialled at once.
    std::vector<std::shared_ptr<Connection>> connections;
    std::shared_ptr<asio::ip::tcp::socket> dialling;
    /// What the member's name resolved to, less those that have failed since. The last is dialled.
    std::vector<asio::ip::tcp::endpoint> endpoints;
    Clock::time_point dialled{};
    bool used = false;                       // Since the last check for idle links.
    std::string waiting;                     // Frames for the connection being dialled.
    std::optional<std::string> listed_home;  // What the machine at the listed address calls its address.
    Clock::time_point asked_home{};          // When that machine was last dialled on account of a rival.
  };

  struct Peer {
    std::shared_ptr<Connection> connection;
    std::optional<MemberIndex> member;  // From the start if we dialled; otherwise once it has greeted.
    bool greeted = false;
    std::optional<MemberIndex> revoked;  // It has greeted as this host, and gets no link.
    bool elsewhere = false;              // It is not the machine at the listed address.
    Clock::time_point opened;
    std::uint64_t trust_changes = 0;  // TlsSource::changes() as it was opened.
    asio::ip::address source;
  };

  void accept();
  void dial(MemberIndex to, std::chrono::milliseconds pause);
  void connect_by_name(MemberIndex to);
  void await_lookups();
  void connect(MemberIndex to);
  void adopt(asio::ip::tcp::socket socket, std::optional<MemberIndex> dialled);
  void receive(Peer& peer, Frame frame);
  void check_greeting(Peer& peer, Frame frame);
  void check_certificate(const Peer& peer, MemberIndex member) const;
  void receive_from_revoked(Peer& peer, Frame frame);
  void check_home(Peer& peer, MemberIndex from, std::string_view home);
  void hand_over(Peer& peer, MemberIndex from, StreamKind kind);
  void review_certificates();
  void receive_revocation(std::string_view body);
  void learn_revocation(const std::string& host, std::chrono::sys_seconds time);
  void note_revocations();
  void send_revocations(Connection& connection);
  void drop_distrusted();
  void attach(MemberIndex member, const std::shared_ptr<Connection>& connection);
  void drop(Connection& connection, const std::string& fault);
  void drop_strangers();
  void sweep();
  void lose(MemberIndex member);
  [[nodiscard]] bool link_up(MemberIndex member) const;

  asio::io_context& io_;
  const Config& config_;
  MemberIndex self_;
  spdlog::logger& log_;
  Handlers handlers_;
  std::map<StreamKind, AcceptStream> accept_stream_;
  TlsSource tls_;
  Revocations revocations_;
  bool revocations_changed_ = false;  // Since they were last passed on.
  CertificateHealth certificate_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer lookup_poll_;
  std::set<MemberIndex> unresolved_;  // To be dialled once the first lookup of their names has ended.
  asio::steady_timer accept_pause_;
  asio::steady_timer sweep_;
  std::uint64_t reviewed_changes_ = 0;
  Clock::time_point last_idle_check_ = Clock::now();
  MemberIndex next_informant_ = 0;
  std::vector<Link> links_;
  std::map<const Connection*, Peer> peers_;
  std::deque<std::weak_ptr<Connection>> strangers_;  // Not known to have greeted; oldest first.
  Clock::time_point last_complaint_{};
  std::optional<Clock::time_point> name_taken_at_;
  Traffic traffic_;
};

}  // namespace gracetree::cluster
