// Gives a replica of the caller's own a checkpoint and the log after it, as an agent would.
#pragma once

#include "cluster/history/source.hpp"

namespace gracetree::cluster::history {

/// Each may be empty, and returns whether to go on.
struct ReplayHooks {
  std::function<bool(const protocol::Delivery&)> before_batch;
  std::function<bool(const Record&)> before_record;
  std::function<bool(const Record&, const Verdict&)> after_record;
};

/// Throws Error if the checkpoint is another application's.
void restore_base(Source& source, const Base& base, Replica& replica);
/// The replica must be at `after`, and nobody may read it meanwhile.
void replay_log(Source& source, const LogPoint& after, const LogPoint& end, Replica& replica,
                const ReplayHooks& hooks = {});

}  // namespace gracetree::cluster::history
