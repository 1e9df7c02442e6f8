// Messages between members: authenticated, in order on one connection, and lost when a link fails.
//
// A link is dialled on first use and carries both directions. Each side opens with a Greeting. The address of
// a member that the Directory does not know is asked of the coordinators.
//
// A member that greets with another address than the Directory's has either moved, or is a second machine
// under that name. It is served only while nobody answers at the listed address.
//
// A lone coordinator and its hosts on loopback link by Unix sockets, which cost less than TCP, under the same
// TLS. A member that has none is dialled by TCP. See journal/one-process-or-two.md.
#pragma once

#include <spdlog/logger.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <map>

#include "cluster/config/revocations.hpp"
#include "cluster/io/connection.hpp"
#include "cluster/io/directory.hpp"
#include "cluster/io/greeting.hpp"
#include "cluster/io/listener.hpp"
#include "cluster/io/slowness.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::cluster {

/// What `status` shows of a member's certificate.
struct CertificateHealth {
  std::chrono::sys_seconds expiry{};  ///< Of the certificate in use, or of its authority if that is sooner.
  std::uint64_t failed_handshakes = 0;
  std::string warning;  ///< Empty unless an operator should act.
};

class Transport {
 public:
  struct Handlers {
    /// The frame's type is its Channel. Throwing Malformed drops the connection that it came on.
    std::function<void(MemberId from, const Frame& message)> receive;
    /// The member refused a connection, or closed its last one.
    std::function<void(MemberId)> unreachable;
    /// While it returns false, messages to and from that member are lost. May be empty.
    std::function<bool(MemberId)> link_up;
    /// A protocol message from a revoked host, which goes nowhere else. Returns the only answer that the host
    /// gets, if any. May be empty.
    std::function<std::optional<std::string>(MemberId from, const std::string& name,
                                             std::string_view message)>
        answer_revoked;
    /// Part of a message from that member has come. May be empty.
    std::function<void(MemberId)> arriving;
  };

  Transport(asio::io_context& io, const Config& config, MemberIndex self, spdlog::logger& log,
            Handlers handlers);
  ~Transport();

  void send(MemberId to, Channel channel, std::string_view head, std::string_view tail = {});
  /// The same, with no copy of a long message.
  void send_shared(MemberId to, Channel channel, const SharedBytes& message);
  /// Starts to write what has been sent now, not at the end of the loop's iteration.
  void flush();
  /// Drops the connections to a member and whatever waits in them.
  void reset(MemberId member);
  /// Whether messages to a member are queued for a link that is carrying earlier ones.
  [[nodiscard]] bool is_sending(MemberId member) const;
  /// `accept` gets each connection that a member makes with open_stream, to use on another thread.
  using AcceptStream = std::function<void(MemberId from, std::unique_ptr<Stream>)>;
  void serve_streams(StreamKind kind, AcceptStream accept) { accept_stream_[kind] = std::move(accept); }

  /// The other end of that. Blocks, and throws Error. Any thread may call it, with its own `tls`.
  std::unique_ptr<Stream> open_stream(MemberId to, StreamKind kind, TlsSource& tls, Deadline deadline,
                                      ShouldCancel should_cancel = {});

  /// Refuses the certificates that a host was given by `time`, and tells every linked member. Returns once
  /// that is on disk. It is in force even if this throws Error.
  void revoke(const std::string& host, std::chrono::sys_seconds time);
  /// The same, but leaves the links and the disk to the next second's review.
  void learn_revocation(const std::string& host, std::chrono::sys_seconds time);

  [[nodiscard]] const Revocations& revocations() const { return revocations_; }
  [[nodiscard]] MemberId own_id() const { return self_.id; }
  [[nodiscard]] Directory& directory() { return directory_; }
  [[nodiscard]] const Slowness& slowness() const { return slowness_; }
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }
  [[nodiscard]] const CertificateHealth& certificate() const { return certificate_; }
  /// Whether a peer has lately refused this member because another machine answers under its name.
  [[nodiscard]] bool name_taken() const;
  /// Why other members refuse this one for good. Empty if none has said so since a coordinator accepted it.
  [[nodiscard]] const std::string& shut_out() const { return shut_out_; }
  /// Takes a later list, stores it, and on a coordinator tells every peer.
  void learn_coordinators(const CoordinatorList& list);
  [[nodiscard]] const protocol::Coordinators& coordinators() const { return coordinators_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Link {
    /// Newest last, which is the one to send on. There are several when both ends dialled at once.
    std::vector<std::shared_ptr<Connection>> connections;
    std::shared_ptr<asio::ip::tcp::socket> dialling;
    /// An attempt that was given up. If it is answered after all, it shows how far away the member is.
    std::shared_ptr<asio::ip::tcp::socket> overdue;
    Clock::time_point overdue_since{};
    /// What the member's name resolved to, less those that have failed since. The last is dialled.
    std::vector<asio::ip::tcp::endpoint> endpoints;
    std::size_t heard_endpoints =
        0;  ///< So many at the front are only where a coordinator was last heard of.
    Clock::time_point dialled{};
    Clock::duration handshake_time{};        ///< reset() spares the next handshake for this long.
    bool used = false;                       // Since the last check for idle links.
    std::string waiting;                     // Frames for the connection being dialled.
    std::optional<std::string> listed_home;  // What the machine at the listed address calls its address.
    Clock::time_point asked_home{};          // When that machine was last dialled on account of a rival.
  };

  struct Peer {
    std::shared_ptr<Connection> connection;
    std::optional<MemberId> member;  // From the start if we dialled; otherwise once it has greeted.
    std::string name;                // Likewise.
    bool greeted = false;
    std::optional<MemberId> revoked;  // It has greeted as this host, and gets no link.
    bool elsewhere = false;           // It is not the machine at the listed address.
    bool dialled_by_hearsay = false;  // So its answer shows nothing about the listed address.
    Clock::time_point opened;
    std::uint64_t trust_changes = 0;  // TlsSource::changes() as it was opened.
    std::optional<asio::ip::address> source;
    Clock::time_point spared_until{};  ///< By reset().
    int socket = -1;                   // The connection owns it.
  };

  void dial(MemberId to, std::chrono::milliseconds pause);
  void connect_by_name(MemberId to);
  void ask_who_is(MemberId id);
  void introduce(Peer& peer, const std::optional<Member>& member);
  // transport_coordinators.cpp
  void restore_coordinators();
  void store_coordinators();
  void send_coordinators(Connection& connection);
  void receive_coordinators(const Peer& peer, std::string_view body);
  [[nodiscard]] Growth known_growth() const;
  void refuse_outgrown_founder(MemberId from, Growth growth) const;

  void send_news(Peer& peer, MemberId to);
  void await_lookups();
  bool connect_by_unix_socket(MemberId to);
  void connect(MemberId to);
  void adopt(Connection::Socket socket, std::optional<MemberId> dialled);
  void receive(Peer& peer, Frame frame);
  void check_greeting(Peer& peer, Frame frame);
  void check_certificate(const Peer& peer) const;
  void check_membership(const Peer& peer, const Member& claimed);
  void greet(Peer& peer, MemberId to);
  void admit_operator(Peer& peer);
  void receive_from_revoked(Peer& peer, Frame frame);
  void check_home(Peer& peer, const Member& claimed);
  void hand_over(Peer& peer, MemberId from, StreamKind kind);
  void review_certificates();
  void receive_revocation(std::string_view body);
  void note_revocations();
  /// The connection that is to carry this message. With none, the message has been dropped or left to wait.
  Connection* route(MemberId to, Channel channel, std::string_view head, std::string_view tail);
  void send_revocations(Connection& connection);
  void send_starvation(Connection& connection);
  void drop_distrusted();
  void attach(MemberId member, const std::shared_ptr<Connection>& connection);
  void drop(Connection& connection, const std::string& fault);
  void drop_strangers();
  void sweep();
  void lose(MemberId member);
  [[nodiscard]] bool link_up(MemberId member) const;

  asio::io_context& io_;
  const Config& config_;
  Directory directory_;
  const Member self_;
  protocol::Coordinators coordinators_;  // The directory's.
  const std::filesystem::path folder_;
  bool must_store_coordinators_ = false;
  spdlog::logger& log_;
  Handlers handlers_;
  std::map<StreamKind, AcceptStream> accept_stream_;
  TlsSource tls_;
  Revocations revocations_;
  bool revocations_changed_ = false;  // Since they were last passed on.
  CertificateHealth certificate_;
  std::optional<Listener> tcp_listener_, unix_listener_;
  asio::steady_timer lookup_poll_;
  std::set<MemberId> unresolved_;  // To be dialled once their addresses are known.
  asio::steady_timer sweep_;
  std::uint64_t reviewed_changes_ = 0;
  Clock::time_point last_idle_check_ = Clock::now();
  MemberId next_informant_ = 0;
  MemberId operators_ = 0;  // Each of their connections has a link of its own, past the ids of members.
  std::map<MemberId, Link> links_;
  std::map<const Connection*, Peer> peers_;
  std::deque<std::weak_ptr<Connection>> strangers_;  // Not known to have greeted; oldest first.
  Clock::time_point last_complaint_{};
  std::optional<Clock::time_point> name_taken_at_;
  std::string shut_out_;
  Traffic traffic_;
  Slowness slowness_;
};

}  // namespace gracetree::cluster
