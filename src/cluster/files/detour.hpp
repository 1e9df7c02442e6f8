// Carries a load's words up the tree of the log, for a host that reaches no coordinator.
// All of it belongs to the event loop.
#pragma once

#include "cluster/files/file_fetcher.hpp"

namespace gracetree::cluster {

/// Whether another host sends this one the log.
bool follows_a_host(const Context& context);

/// Asks a coordinator a FileQuestion through this host's parents.
void ask_by_detour(Context& context, MemberIndex coordinator, std::string_view question,
                   Requests::Respond respond);

/// Tells each of those parents, and the coordinators, through which member the file comes. They forget it
/// unless it is repeated.
void show_detour(Context& context, const FileId& file);

void serve_detours(Context& context, FileFetcher& fetcher);

}  // namespace gracetree::cluster
