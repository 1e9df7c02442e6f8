// A server's end of loads, rollbacks, and the making and deleting of tables.
//
// The root logs a switch only once the loader has shown that it outlived the log's last record. Here the
// loader is the server, so it shows that only after its client has answered a question.
#pragma once

#include <gracetree.grpc.pb.h>

#include "remote/served_host.hpp"

namespace gracetree::remote {

void switch_table(ServedHost& host, Call& call,
                  grpc::ServerReaderWriter<v1::SwitchReply, v1::SwitchRequest>& stream);

}  // namespace gracetree::remote
