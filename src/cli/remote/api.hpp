// The commands' way to the remote API. Loading gRPC would slow every command and enlarge every agent, so
// `gracetree` hands these commands over to `gracetree-remote`, which is the same program with gRPC.
#pragma once

#include <CLI/CLI.hpp>
#include <charconv>

#include "remote/remote.hpp"

namespace gracetree::cli {

struct RemoteApi {
  decltype(&remote::connect) connect;
  decltype(&remote::serve) serve;
};

// Loading the library may start the command anew, so call this before any input or output.
RemoteApi remote_api();

inline std::string check_endpoint(const std::string& text) {
  if (text.find_first_of(" /") != std::string::npos) return "give ADDRESS:PORT, with no space or slash";
  const std::size_t colon = text.rfind(':');
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(&text[colon + 1], text.data() + text.size(), port);
  return colon != std::string::npos && colon != 0 && error == std::errc{} && *end == '\0'
             ? ""
             : "give ADDRESS:PORT";
}

// --server and --credentials, for a command that has --cluster.
inline void add_servers(CLI::App& command, remote::Servers& servers) {
  CLI::Option* const credentials = command.add_option("--credentials", servers.credentials,
                                                      "The folder from `gracetree certificates client`");
  CLI::Option* const server = command.add_option(
      "--server", servers.addresses, "Go through the first of these servers that answers: ADDRESS:PORT,...");
  server->delimiter(',')
      ->allow_extra_args(false)
      ->check(check_endpoint)
      ->needs(credentials)
      ->each([](const std::string&) { remote_api(); });
  credentials->needs(server);
  if (CLI::Option* host = command.get_option_no_throw("--host")) server->excludes(host);
}

}  // namespace gracetree::cli
