// A server's end of loads, rollbacks, and the making and deleting of tables.
//
// The root logs a switch only once the loader has shown that it outlived the log's last record. Here the
// loader is the server, so it shows that only after its client has answered a question.
#pragma once

#include <gracetree.grpc.pb.h>

#include "remote/served_host.hpp"

namespace gracetree::remote {

// Gives a rule file's next piece, or false at the stream's end.
using ReadPiece = std::function<bool(v1::LoadPiece&)>;

// Reads a rule file as for a load, and throws InputError if it is too large for one.
std::vector<classifier::RuleLine> receive_rules_to_compare(ServedHost& host, Call& call,
                                                           const v1::LoadPiece& first, const ReadPiece& read);

void switch_table(ServedHost& host, Call& call,
                  grpc::ServerReaderWriter<v1::SwitchReply, v1::SwitchRequest>& stream);

}  // namespace gracetree::remote
