// How the threads that move and build files keep out of the way of readers and of the log.
#pragma once

#include "cluster/agent/context.hpp"
#include "cluster/files/workers.hpp"

namespace gracetree::cluster {

/// The calling thread, and those that it starts, keep to the member's housekeeping cores if it has any, and
/// never take a core from a running thread. It is only a wish, which the system may turn down.
void work_in_background(const Context& context);

/// The calling thread, and those that it starts, also get only a tenth of a core that another thread wants.
/// For a coordinator's replica, which no grace period waits for.
void give_way();

/// Gives each stream of that kind to `serve`, on such a thread. With no worker free, the stream is closed,
/// and its member asks another. The caller ends this with Transport::serve_streams().
void serve_in_background(Context& context, StreamKind kind, Workers& workers, const char* thread_name,
                         std::function<void(MemberIndex, Stream&)> serve);

}  // namespace gracetree::cluster
