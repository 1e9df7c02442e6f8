#include "host/scenarios/support.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace gracetree::scenario {

bool eventually(const std::function<bool()>& condition, Clock::duration limit) {
  for (const auto deadline = Clock::now() + limit; !condition(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > deadline) return false;
  }
  return true;
}

Actor::Actor(const Domain& domain, const std::string& name) {
  thread_ = std::thread([this, domain, name] {
    Processor processor(domain, name);
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [this] { return step_ || stopping_; });
      if (stopping_) return;
      step_(processor);
      step_ = nullptr;
      changed_.notify_all();
    }
  });
  run([this](Processor&) { thread_id_ = gettid(); });
}

Actor::~Actor() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Actor::run(Step step) {
  std::unique_lock lock(mutex_);
  step_ = std::move(step);
  changed_.notify_all();
  changed_.wait(lock, [this] { return !step_; });
}

long Actor::context_switches() const {
  std::ifstream status("/proc/self/task/" + std::to_string(thread_id_) + "/status");
  long total = 0;
  for (std::string word; status >> word;) {
    if (long count = 0; word.ends_with("ctxt_switches:") && status >> count) total += count;
  }
  return total;
}

Child::Child(const std::function<void(const std::function<void()>&)>& body) {
  std::array<int, 2> pipe_ends{};
  if (pipe(pipe_ends.data()) != 0) throw Error("pipe failed");
  std::fflush(nullptr);
  pid_ = fork();
  if (pid_ < 0) throw Error("fork failed");
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      body([&] { close(pipe_ends[1]); });
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
    std::fflush(nullptr);
    _exit(::testing::Test::HasFailure() ? 1 : 0);
  }
  close(pipe_ends[1]);
  char nothing = 0;
  EXPECT_EQ(read(pipe_ends[0], &nothing, 1), 0);
  close(pipe_ends[0]);
}

void Child::stop() const {
  ::kill(pid_, SIGSTOP);
  int status = 0;
  waitpid(pid_, &status, WUNTRACED);
  EXPECT_TRUE(WIFSTOPPED(status)) << "the child had already ended, with status " << status;
}

void Child::resume() const { ::kill(pid_, SIGCONT); }

void Child::kill() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  wait();
}

int Child::wait() {
  int status = -1;
  waitpid(std::exchange(pid_, 0), &status, 0);
  return status;
}

void Child::sleep_forever() {
  for (;;) pause();
}

void Reports::add(const Report& report) {
  const std::scoped_lock lock(mutex_);
  reports_.push_back(report);
  changed_.notify_all();
}

std::optional<Report> Reports::await(ReportKind kind, const std::string& name, Clock::time_point deadline) {
  std::optional<Report> found;
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [&] {
    for (const auto& report : reports_) {
      if (!found && report.kind == kind && report.name == name) found = report;
    }
    return found.has_value();
  });
  return found;
}

std::vector<Report> Reports::all() {
  const std::scoped_lock lock(mutex_);
  return reports_;
}

DomainTest::DomainTest() {
  std::string pattern = std::string(kDefaultDirectory) + "/scenario-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) throw Error("cannot make " + pattern);
  directory_ = pattern;
}

DomainTest::~DomainTest() { std::filesystem::remove_all(directory_); }

Domain DomainTest::open(Options options) {
  options.directory = directory_;
  options.log_reports = false;
  options.on_report = [this](const Report& report) { reports_.add(report); };
  options.on_free = [this](const Free& free) {
    if (free.kind != Kind::heap) return;
    const auto* version = reinterpret_cast<const Version*>(free.bytes.data());
    ASSERT_EQ(version->complement, ~version->number) << "a block was damaged before its free";
    ++times_freed_.at(version->number);
  };
  return Domain::open(kName, options);
}

Domain DomainTest::open_as_guest() const {
  return Domain::open(
      kName, {.directory = directory_, .create = false, .housekeeping = false, .log_reports = false});
}

Child DomainTest::child_in_section(const std::string& name) const {
  return Child([&](const auto& ready) {
    Processor reader(open_as_guest(), name);
    reader.busy();
    ready();
    Child::sleep_forever();
  });
}

Status DomainTest::publish(Processor& writer, Slot& slot, std::size_t bytes) {
  Draft draft = writer.allocate(bytes);
  if (draft) new (draft.data()) Version{published_ + 1};
  const Status status = writer.replace(slot, std::move(draft));
  if (status == Status::ok) ++published_;
  return status;
}

bool DomainTest::is_live(const Version* version) const {
  return version->complement == ~version->number && times_freed(version->number) == 0;
}

void DomainTest::expect_all_old_versions_freed(const Domain& domain) {
  ASSERT_EQ(domain.barrier(kPatience), Status::ok);
  for (std::uint64_t number = 1; number < published(); ++number)
    ASSERT_EQ(times_freed(number), 1) << "version " << number;
  EXPECT_EQ(times_freed(published()), 0);
  EXPECT_EQ(domain.census().live_blocks, 1);
  EXPECT_EQ(domain.counters().retired_bytes, 0);
}

}  // namespace gracetree::scenario
