// Both ends of a backup through the remote API. The server makes one in its host's folder, and sends the
// files.
#pragma once

#include <gracetree.grpc.pb.h>

#include "gracetree/classifier/backup.hpp"
#include "remote/link.hpp"
#include "remote/served_host.hpp"

namespace gracetree::remote {

void send_backup(const ServedHost& host, Call& call, const v1::Scope& scope,
                 grpc::ServerWriter<v1::BackupPiece>& writer);

// The folder must be new or empty. It gets the whole backup or nothing.
classifier::BackupEnd receive_backup(Link& link, const std::filesystem::path& folder);

}  // namespace gracetree::remote
