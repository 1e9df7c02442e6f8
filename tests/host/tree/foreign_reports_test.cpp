// A reader and a writer in one process, and a grace period that another process carries. The two threads take
// steps through a relaxed counter, so ThreadSanitizer sees no order between them but the library's.
#include "host/tree/foreign_reports.hpp"

#include <sys/wait.h>

#include "host/tree/guards.hpp"

namespace gracetree::test {
namespace {

Options roomy(bool housekeeping = false) {
  return {.heap_bytes = 64 << 20, .max_processors = 64, .housekeeping = housekeeping};
}

// Another process, which makes one call on the domain when it is told to. It is forked before any thread.
class Neighbour {
 public:
  using Call = Status (Domain::*)(std::chrono::nanoseconds) const noexcept;

  Neighbour(const std::string& name, Call call) {
    EXPECT_EQ(pipe(told_.data()), 0);
    if ((pid_ = fork()) != 0) return;
    close(told_[1]);
    char byte = 0;
    const bool done =
        read(told_[0], &byte, 1) == 1 && (Domain::open(name, roomy(true)).*call)(kPatience) == Status::ok;
    _exit(done ? 0 : 1);
  }

  void run() const {
    int status = -1;
    EXPECT_EQ(write(told_[1], "!", 1), 1);
    EXPECT_EQ(waitpid(pid_, &status, 0), pid_);
    EXPECT_EQ(status, 0);
    for (const int end : told_) close(end);
  }

 private:
  std::array<int, 2> told_{};
  pid_t pid_;
};

class Scene {
 public:
  explicit Scene(Neighbour::Call call) : neighbour(name.get(), call) {
    EXPECT_EQ(writer.replace(slot_, writer.make<long>(7)), Status::ok);
    reader_ = std::thread([this] {
      Processor self(domain, "reader");
      guard_until_it_stays(self);
      await(kEnter);
      {
        const Guard guard(self);
        EXPECT_EQ(*reinterpret_cast<const long*>(domain.base() + slot_.load().offset()), 7);
        stage_.store(kIn, host::kRelaxed);
        await(kLeave);
      }
      stage_.store(kOut, host::kRelaxed);
      await(kEnd);
    });
  }
  ~Scene() {
    stage_.store(kEnd, host::kRelaxed);
    reader_.join();
  }

  void begin_section() { stage_.store(kEnter, host::kRelaxed), await(kIn); }
  void end_section() { stage_.store(kLeave, host::kRelaxed), await(kOut); }
  // Returns the block that the reader has read.
  Ref unlink(const Change& how) {
    const Ref old = slot_.load();
    EXPECT_EQ(writer.erase(slot_, old, how), Status::ok);
    return old;
  }
  // Allocates, and so writes, blocks until it gets this one.
  bool reuses(Ref old) {
    for (int tries = 0; tries < 100'000; ++tries) {
      if (writer.keep(writer.make<long>(8)) == old) return true;
    }
    return false;
  }
  // What an early free leads to.
  void overwrite(Ref old) {
    writer.collect();
    const Draft other = writer.make<long>();
    *reinterpret_cast<volatile long*>(domain.base() + old.offset()) = 8;
  }

 private:
  enum Stage : std::uint8_t { kStart, kEnter, kIn, kLeave, kOut, kEnd };
  void await(Stage stage) const {
    while (stage_.load(host::kRelaxed) < stage) std::this_thread::yield();
  }

 public:
  const ScratchName name;
  const Neighbour neighbour;
  const Domain domain = Domain::open(name.get(), roomy());
  Processor writer{domain, "writer"};

 private:
  Slot& slot_ = *reinterpret_cast<Slot*>(domain.region("slot", sizeof(Slot)).data());
  std::atomic<Stage> stage_ = kStart;
  std::thread reader_;
};

TEST(ForeignReports, ABlockIsReusedAfterAnotherProcessHasSampledItsReader) {
  Scene scene(&Domain::synchronize);
  scene.begin_section();
  const Ref old = scene.unlink({.keep_old = true});
  scene.end_section();
  scene.neighbour.run();
  ASSERT_EQ(scene.domain.synchronize(), Status::ok);
  *reinterpret_cast<volatile long*>(scene.domain.base() + old.offset()) = 8;
}

TEST(ForeignReports, ABlockIsReusedAfterAnotherProcessHasFreedIt) {
  Scene scene(&Domain::barrier);
  scene.begin_section();
  const Ref old = scene.unlink({.keep_old = true});
  scene.end_section();
  ASSERT_EQ(scene.writer.retire(old), Status::ok);
  scene.neighbour.run();
  EXPECT_TRUE(scene.reuses(old));
}

#ifdef GRACETREE_THREAD_SANITIZER
// The planted bug: a block is reused after a grace period that began before its reader did.
void free_early(bool in_section) {
  Scene scene(&Domain::synchronize);
  scene.neighbour.run();
  Domain::remove(scene.name.get());                               // the report may end this process
  if (!in_section) scene.writer.keep(scene.writer.make<long>());  // learns of that grace period
  scene.begin_section();
  const Ref old = scene.unlink({.keep_old = true});
  if (!in_section) scene.end_section();
  scene.overwrite(old);
  _exit(0);  // which the sanitizer turns into a failure if it has reported
}

TEST(ForeignReports, AnEarlyFreeIsStillReported) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(free_early(true), "ThreadSanitizer: data race");
  EXPECT_DEATH(free_early(false), "ThreadSanitizer: data race");
}
#endif

}  // namespace
}  // namespace gracetree::test
