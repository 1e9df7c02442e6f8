// A server's end of loads, rollbacks, and the making and deleting of tables.
//
// The root logs a switch only once the loader has shown that it outlived the log's last record. Here the
// loader is the server, so it shows that only after `confirm` has returned.
#pragma once

#include <gracetree.grpc.pb.h>

#include "remote/served_host.hpp"

namespace gracetree::remote {

using Confirm = std::function<void()>;

// Asks the client for each confirmation.
void switch_table(ServedHost& host, Call& call,
                  grpc::ServerReaderWriter<v1::SwitchReply, v1::SwitchRequest>& stream);
// With no confirmation, these go by what sessions.hpp says.
v1::Loaded load(ServedHost& host, Call& call, grpc::ServerReader<v1::LoadPiece>& reader);
v1::Receipt roll_back(ServedHost& host, Call& call, const v1::RollBackRequest& request,
                      const Confirm& confirm = {});
v1::Receipt create_table(ServedHost& host, Call& call, const v1::Scope& scope, const Confirm& confirm = {});
v1::Receipt delete_table(ServedHost& host, Call& call, const v1::Scope& scope, const Confirm& confirm = {});

}  // namespace gracetree::remote
