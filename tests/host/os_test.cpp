// What the library's threads and a forked child take over from the program.
#include "host/os/os.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <thread>

#include "host/os/machine.hpp"

namespace gracetree::host {
namespace {

// From the kernel's struct sched_attr. It is 0 before Linux 6.12.
Duration own_slice() {
  std::array<std::uint64_t, 6> attributes{};
  EXPECT_EQ(syscall(SYS_sched_getattr, 0, attributes.data(), sizeof attributes, 0), 0);
  return Duration{attributes[3]};
}

TEST(Inheritance, AServiceThreadDoesNotGetTheLongSliceOfAReaderThatStartsIt) {
  std::thread([] {
    const Duration usual = own_slice();
    ASSERT_TRUE(request_long_slice(100ms));
    start_service("test", allowed_cores(), [&] {
      EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
      EXPECT_EQ(own_slice(), usual);
    }).join();
  }).join();
}

TEST(Inheritance, AProcessDoesNotTakeTheClockThatItHasSetForItsChildren) {
  constexpr int kRefused = 77;
  const pid_t child = fork();
  if (child == 0) {
    if (!learn_clock_offset()) _exit(2);
    const Duration before = clock_offset;
    if (unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0 ||
        !(std::ofstream("/proc/self/timens_offsets") << "monotonic 86400 0" << std::endl))
      _exit(kRefused);
    _exit(learn_clock_offset() && clock_offset.load() == before ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  if (WEXITSTATUS(status) == kRefused) GTEST_SKIP() << "needs user and time namespaces";
  EXPECT_EQ(status, 0);
}

// The thread stands for one that waits for an allocator, whose own fork handler has locked it.
TEST(Inheritance, AForkDoesNotWaitForAThreadThatIsReadingTheTopology) {
  const std::string pipe = testing::TempDir() + "topology." + std::to_string(getpid());
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  setenv("HWLOC_XMLFILE", pipe.c_str(), 1);
  alarm(60);
  const std::jthread reader([] { EXPECT_FALSE(cores_in_topology_order().empty()); });
  const int held_open = open(pipe.c_str(), O_WRONLY);
  unlink(pipe.c_str());

  const pid_t child = fork();
  if (child == 0) _exit(cores_in_topology_order().size() >= allowed_cores().size() ? 0 : 1);
  int status = -1;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  close(held_open);
  alarm(0);
}

}  // namespace
}  // namespace gracetree::host
