#include "cluster/store/etcd/write_link.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <list>

#include "cluster/io/files.hpp"
#include "cluster/store/etcd/transaction.hpp"

namespace gracetree::cluster::etcd {
namespace {

using Clock = std::chrono::steady_clock;
using Socket = asio::local::stream_protocol::socket;

/// Output leaves in pieces of about this size, so that a large write holds the loop only briefly.
constexpr std::size_t kPieceBytes = 96 << 10;

}  // namespace

/// Its handlers keep it alive, and do nothing once it is closed.
class WriteLink::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, Allowance allowance)
      : socket_(std::move(socket)), timer_(socket_.get_executor()), allowance_(std::move(allowance)) {}

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

  void start() {
    send();
    read();
  }

  void add(Write write) {
    waiting_.push_back({std::move(write), Clock::now()});
    watch_deadline();
    send();
  }

  /// Returns the writes that have no answer, and now get none.
  std::vector<Write> close() {
    asio::error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
    open_.splice(open_.end(), waiting_);
    std::vector<Write> unanswered;
    for (Pending& each : std::exchange(open_, {})) unanswered.push_back(std::move(each.write));
    return unanswered;
  }

 private:
  struct Pending {
    Write write;
    Clock::time_point since;
    GrpcSession::Call call{};
  };

  bool goes_on(asio::error_code error) {
    if (error) fail(error.message());
    return is_open();
  }

  void fail(std::string_view why) {
    for (const Write& write : close()) write.done(failure(why));
  }

  static protocol::StoreReply failure(std::string_view why) {
    return {.error = fmt::format("etcd {}: {}", kTransactionMethod, why)};
  }

  static protocol::StoreReply reply_of(GrpcSession::Call& call) try {
    call.require_success(kTransactionMethod);
    protocol::StoreReply reply = failure("it gave an empty answer");
    call.deliver([&](std::string_view response) { reply = decode_reply(response, false); });
    return reply;
  } catch (const std::exception& error) {
    return failure(error.what());
  }

  void read() {
    socket_.async_read_some(asio::buffer(input_), [self = shared_from_this()](auto error, std::size_t size) {
      if (self->goes_on(error)) self->take_input(size);
    });
  }

  void take_input(std::size_t size) {
    try {
      session_.input({input_.data(), size});
    } catch (const Error& error) {
      return fail(error.what());
    }
    for (auto each = open_.begin(); each != open_.end();) {
      if (!each->call.has_ended()) {
        ++each;
        continue;
      }
      if (!each->call.has_status()) return fail("the call was cut short");
      const Done done = std::move(each->write.done);
      protocol::StoreReply reply = reply_of(each->call);
      each = open_.erase(each);
      done(std::move(reply));
    }
    send();
    read();
  }

  void send() try {
    if (!output_.empty()) return;  // Its handler comes back here.
    do {
      for (std::string_view bytes; output_.size() < kPieceBytes && !(bytes = session_.output()).empty();)
        output_ += bytes;
    } while (output_.size() < kPieceBytes && begin_next());
    if (output_.empty()) return;
    asio::async_write(socket_, asio::buffer(output_), [self = shared_from_this()](auto error, std::size_t) {
      self->output_.clear();
      if (self->goes_on(error)) self->send();
    });
  } catch (const Error& error) {
    asio::post(socket_.get_executor(),
               [self = shared_from_this(), why = std::string(error.what())] { self->fail(why); });
  }

  /// Returns whether the session has more output.
  bool begin_next() {
    if (waiting_.empty()) return false;
    if (!open_.empty()) {
      if (!open_.back().call.is_sent()) return false;
      if (!std::exchange(has_asked_, true)) return session_.ask_for_receipt(), true;
      if (session_.awaits_receipt()) return false;
    }
    has_asked_ = false;
    open_.splice(open_.end(), waiting_, waiting_.begin());
    session_.begin(open_.back().call, kTransactionMethod, open_.back().write.transaction);
    return true;
  }

  // The timer is not moved for each write. It finds out when it ends whether any is late.
  void watch_deadline() {
    if (is_timing_ || (open_.empty() && waiting_.empty())) return;
    is_timing_ = true;
    timer_.expires_at(deadline());
    timer_.async_wait([self = shared_from_this()](asio::error_code) {
      self->is_timing_ = false;
      if (self->open_.empty() && self->waiting_.empty()) return;
      if (Clock::now() < self->deadline()) return self->watch_deadline();
      self->fail(asio::error_code(asio::error::timed_out).message());
    });
  }

  [[nodiscard]] Clock::time_point deadline() const {
    return (open_.empty() ? waiting_ : open_).front().since + kTransactionTimeout + allowance_();
  }

  Socket socket_;
  asio::steady_timer timer_;
  Allowance allowance_;
  std::list<Pending> open_;     // The session refers to these.
  std::list<Pending> waiting_;  // They are all later.
  GrpcSession session_{false};
  bool has_asked_ = false;  // For a receipt, since the last write began.
  bool is_timing_ = false;
  std::string output_;  // Being written, unless it is empty.
  std::array<char, 16 << 10> input_{};
};

WriteLink::WriteLink(asio::io_context& io, std::filesystem::path socket, Allowance allowance)
    : io_(io), socket_(std::move(socket)), allowance_(std::move(allowance)) {}

WriteLink::~WriteLink() try {
  if (connection_) connection_->close();
} catch (const std::system_error&) {
  // Cancelling a timer does not fail.
}

// asio's own connect() would wait while etcd's queue of connections is full.
bool WriteLink::connect() try {
  if (connection_ && connection_->is_open()) return true;
  was_refused_ = false;
  const File folder(socket_.parent_path(), O_PATH | O_DIRECTORY);
  const asio::local::stream_protocol::endpoint address(short_path_in(folder, socket_.filename().native()));
  const int made = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (made < 0) return false;
  Socket socket(io_, address.protocol(), made);
  if (::connect(made, address.data(), static_cast<socklen_t>(address.size())) != 0) {
    was_refused_ = errno == ECONNREFUSED;
    return false;
  }
  connection_ = std::make_shared<Connection>(std::move(socket), allowance_);
  connection_->start();
  return true;
} catch (const std::runtime_error&) {
  return false;
}

void WriteLink::write(const protocol::StoreRequest& request, Done done) {
  connection_->add({encode_transaction(request), std::move(done)});
}

std::vector<WriteLink::Write> WriteLink::take_unanswered() {
  return connection_ ? connection_->close() : std::vector<Write>();
}

}  // namespace gracetree::cluster::etcd
