// The handlers of the remote API.
#pragma once

#include <grpcpp/impl/service_type.h>

#include "remote/served_host.hpp"

namespace gracetree::remote {

// Heartbeats go with other calls, and are counted apart from them.
std::unique_ptr<grpc::Service> make_handlers(std::filesystem::path cluster_file, ServedHost& host,
                                             Calls& calls, Calls& heartbeats);

}  // namespace gracetree::remote
