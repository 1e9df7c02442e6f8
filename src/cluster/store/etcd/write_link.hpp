// Takes the root's writes from the event loop to this coordinator's etcd, with no thread in between.
//
// etcd serves TLS through a general web server, and a plain socket through gRPC's own, which is much cheaper.
// So the link is a Unix socket in a private folder: whoever can reach it can also read etcd's key and data.
//
// etcd starts a goroutine for each request, and of two that it reads together the later one usually runs
// first. So a write that follows an open one leaves only once etcd has said that it has read that one. This
// makes overtaking rare. The writes' conditions make it harmless.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>

#include "cluster/protocol/log/store.hpp"
#include "cluster/store/etcd/grpc.hpp"

namespace gracetree::cluster::etcd {

/// For the event loop only.
class WriteLink {
 public:
  /// The reply has no id. Its error is set if the write failed, whether or not it took effect.
  using Done = std::function<void(protocol::StoreReply)>;
  struct Write {
    std::string transaction;  ///< From encode_transaction(). It reads no range.
    Done done;
  };

  WriteLink(asio::io_context& io, std::filesystem::path socket, Allowance allowance);
  ~WriteLink();
  WriteLink(const WriteLink&) = delete;
  WriteLink& operator=(const WriteLink&) = delete;

  /// Connects if need be, without waiting. False if etcd does not listen.
  [[nodiscard]] bool connect();
  /// Whether etcd's socket is there with nobody behind it, which shows at once that etcd has ended.
  [[nodiscard]] bool is_refused() { return !connect() && was_refused_; }
  /// Only straight after connect() has succeeded. `done` is called once, by a later handler of the loop.
  void write(const protocol::StoreRequest& request, Done done);
  /// Gives up on the writes that have no answer yet, and returns them in order. They may still take effect.
  std::vector<Write> take_unanswered();

 private:
  class Connection;

  asio::io_context& io_;
  std::filesystem::path socket_;
  Allowance allowance_;
  std::shared_ptr<Connection> connection_;
  bool was_refused_ = false;  // The last try to connect.
};

}  // namespace gracetree::cluster::etcd
