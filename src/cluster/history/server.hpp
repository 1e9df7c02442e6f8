// A coordinator's side of wire.hpp. Each stream has a background thread, so no commit waits for a backup.
#pragma once

#include "cluster/history/keeper.hpp"

namespace gracetree::cluster::history {

class Server {
 public:
  Server(Context& context, FileStore& store, const Keeper& keeper);
  ~Server();

 private:
  class Answer;

  void serve(MemberIndex to, Stream& stream);
  void send_checkpoint(Answer& answer, protocol::Position at_least);
  void send_log(Answer& answer, LogPoint after);
  /// Waits until the history has reached the position.
  std::shared_ptr<const Index> await_index(Answer& answer, protocol::Position at_least);

  Context& context_;
  FileStore& store_;
  const Keeper& keeper_;
  StopFlag stop_;
  Workers workers_{16};
};

}  // namespace gracetree::cluster::history
