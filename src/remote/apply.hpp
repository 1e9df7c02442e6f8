// A server's end of a stream of changes.
#pragma once

#include <gracetree.grpc.pb.h>

#include "remote/served_host.hpp"

namespace gracetree::remote {

// Each change that it has passed on gets its receipt, also if it then throws.
void apply(ServedHost& host, Call& call, grpc::ServerReaderWriter<v1::Receipts, v1::Changes>& stream);

}  // namespace gracetree::remote
