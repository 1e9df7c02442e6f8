// Both ends of the remote API's calls for address sets.
#pragma once

#include <gracetree.grpc.pb.h>

#include "remote/link.hpp"
#include "remote/loads.hpp"

namespace gracetree::remote {

// The server's end. `change` is the first message of a Switch.
v1::Loaded change_set(ServedHost& host, Call& call, const v1::SetChange& change, const ReadPiece& read,
                      const std::function<void()>& confirm);
void list_sets(ServedHost& host, Call& call, const v1::Scope& scope, v1::Sets& out);
// `replaying` admits the call, and holds the memory for a replay.
using OpenForReplay = std::function<ServedHost::Service(const v1::Scope&)>;
void show_set(ServedHost& host, Call& call, const v1::SetRequest& request, const OpenForReplay& replaying,
              grpc::ServerWriter<v1::SetPiece>& writer);
void send_set_history(Call& call, const v1::SetRequest& request, const OpenForReplay& replaying,
                      grpc::ServerWriter<v1::PastSetChanges>& writer);

// The client's end. `run_switch` has `send` begin a change, and gives its receipt.
using SwitchStream = grpc::ClientReaderWriter<v1::SwitchRequest, v1::SwitchReply>;
using RunSwitch = std::function<classifier::ChangeReceipt(
    const Link::Route&, v1::Loaded&, const std::function<void(const v1::Scope&, SwitchStream&)>& send)>;
std::unique_ptr<service::SetService> sets_of_servers(Link& link, RunSwitch run_switch);

}  // namespace gracetree::remote
