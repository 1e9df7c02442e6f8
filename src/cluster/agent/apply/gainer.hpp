// Gives a host's PartialReplica the parts that it lacks, from a checkpoint that is read on a thread of its
// own.
//
// The applier never waits for a part, so a move holds up no other change and no free.
#pragma once

#include "cluster/agent/checkpoints/checkpoints.hpp"

namespace gracetree::cluster {

/// The calls belong on the applier's thread, between batches.
class Gainer {
 public:
  /// `wake` is called on another thread, and should have step() called.
  Gainer(Context& context, MemberFiles& files, PartialReplica& replica, std::function<void()> wake,
         std::function<void(const LastLoad&)> set_last_load)
      : context_(context),
        files_(files),
        replica_(replica),
        wake_(std::move(wake)),
        set_last_load_(std::move(set_last_load)) {}
  ~Gainer();

  /// Begins, serves or ends an attempt. It must see every point that the replica comes to.
  void step(const protocol::LogPoint& applied);
  /// Ends the attempt, if there is one.
  void cancel();

 private:
  struct Attempt;

  void run(Attempt& attempt, protocol::Position at_least);
  void gain_from(Attempt& attempt, const CheckpointHeader& header, std::istream& snapshot);
  void serve(Attempt& attempt);

  Context& context_;
  MemberFiles& files_;
  PartialReplica& replica_;
  const std::function<void()> wake_;
  const std::function<void(const LastLoad&)> set_last_load_;
  std::shared_ptr<Attempt> attempt_;
  bool must_end_ = false;  // PartialReplica::end_gaining() is due.
  std::string problem_;    // The last that was logged. It belongs to the attempts' threads.
};

}  // namespace gracetree::cluster
