#include "harness/fleet/reader_writes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "harness/fleet/launch.hpp"
#include "harness/fleet/submitter.hpp"

namespace gracetree::fleet {
namespace {

class ReaderWrites final : public workload::RemoteWrites {
 public:
  ReaderWrites(const Launch& launch, MemberIndex member, const std::string& pipe)
      : workload_(launch.workload()),
        pipe_(std::fopen(pipe.c_str(), "we"), std::fclose),
        submitter_(workload_, Serials(workload_).source_of_readers(workload_.machine.host_of_member(member)),
                   gracetree_fabric().gateway(launch.config(), member), [this](const Answer& answer) {
                     if (write(fileno(pipe_.get()), &answer, sizeof answer) != sizeof answer) std::abort();
                   }) {
    if (!pipe_) throw std::system_error(errno, std::generic_category(), "cannot open " + pipe);
  }

  void submit(std::uint32_t phase, std::uint64_t index) override {
    submitter_.submit(phase, index, workload::Clock::now());
  }

 private:
  workload::Workload workload_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> pipe_;
  Submitter submitter_;
};

}  // namespace

ReaderAnswers::ReaderAnswers() {
  constexpr int kBytes = 1 << 20;
  if (pipe2(pipe_.data(), O_CLOEXEC | O_NONBLOCK) != 0 || fcntl(pipe_[0], F_SETPIPE_SZ, kBytes) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot make a pipe");
  }
}

ReaderAnswers::~ReaderAnswers() {
  for (const int end : pipe_) close(end);
}

std::string ReaderAnswers::address(const std::filesystem::path& launch_file, MemberIndex member) const {
  return fmt::format("{} /proc/{}/fd/{} {}", member, getpid(), pipe_[1], launch_file.string());
}

void ReaderAnswers::read_into(Accounts& accounts) const {
  std::array<Answer, 256> answers;
  for (ssize_t bytes = 0; (bytes = read(pipe_[0], answers.data(), sizeof answers)) > 0;) {
    for (const Answer& answer : std::span(answers).first(bytes / sizeof(Answer))) accounts.replaced(answer);
  }
}

std::unique_ptr<workload::RemoteWrites> open_reader_writes(const workload::Plan& plan) {
  std::istringstream words(plan.remote_writes.str());
  MemberIndex member = 0;
  std::string pipe;
  std::string launch_file;
  std::getline(words >> member >> pipe >> std::ws, launch_file, '\0');
  return std::make_unique<ReaderWrites>(Launch::load(launch_file), member, pipe);
}

}  // namespace gracetree::fleet
