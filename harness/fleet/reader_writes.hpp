// Replacements that a host's busy readers make. Each reader process submits its own, and passes the answers
// to the supervisor through a pipe, in writes small enough that a kill cannot cut one short.
#pragma once

#include "harness/fleet/accounts.hpp"
#include "harness/runner/remote_writes.hpp"

namespace gracetree::fleet {

// The supervisor's end.
class ReaderAnswers {
 public:
  ReaderAnswers();
  ReaderAnswers(const ReaderAnswers&) = delete;
  ReaderAnswers& operator=(const ReaderAnswers&) = delete;
  ~ReaderAnswers();

  // For Plan::remote_writes.
  [[nodiscard]] std::string address(const std::filesystem::path& launch_file, MemberIndex member) const;
  // Enters the answers that have arrived.
  void read_into(Accounts& accounts) const;

 private:
  std::array<int, 2> pipe_{};
};

// A reader process's end.
std::unique_ptr<workload::RemoteWrites> open_reader_writes(const workload::Plan& plan);

}  // namespace gracetree::fleet
