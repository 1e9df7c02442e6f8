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

// Gives `take` the text of the pieces as a file. An InputError calls that `name`.
void receive_file(ServedHost& host, Call& call, const v1::LoadPiece& first, const ReadPiece& read,
                  std::string_view name, const std::function<void(const std::string& path)>& take);

// Returns once the client has shown that it still wants the change.
using Confirm = std::function<void()>;
using Switch = std::function<classifier::ChangeReceipt(const classifier::LoadOptions&)>;
// Runs a load or a rollback for as long as the call is wanted.
classifier::ChangeReceipt while_wanted(Call& call, classifier::LoadOptions options, const Confirm& confirm,
                                       const Switch& change);

}  // namespace gracetree::remote
