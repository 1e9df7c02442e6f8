// What the lone log's flush costs by itself, and what a neighbour's writes on the same disk add to it.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr long kPage = 4096, kHalf = 8 << 20;
char* const bytes = static_cast<char*>(std::memset(std::aligned_alloc(kPage, 2 * kHalf), 1, 2 * kHalf));

int make(const char* name, bool filled) {
  const int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
  for (long at = 0; filled && at < 2 * kHalf; at += 64 << 10) pwrite(file, bytes, 64 << 10, at);
  fsync(file);
  return file;
}

// Prints the flushes' median, and the time by which they passed 1.5 medians, in ms a second.
void time_flushes(const char* name, const std::function<void(long)>& flush,
                  const std::function<void(long)>& neighbour = {}) {
  std::jthread beside([&](const std::stop_token& stop) {
    for (long turn = 0; neighbour && !stop.stop_requested(); std::this_thread::sleep_for(50ms))
      neighbour(turn++);
  });
  std::vector<double> took;
  for (const auto end = Clock::now() + 1s; Clock::now() < end;) {
    const auto began = Clock::now();
    flush(static_cast<long>(took.size()) / 5 * kPage);
    took.push_back(std::chrono::duration<double, std::milli>(Clock::now() - began).count());
    while (Clock::now() < began + 450us) continue;
  }
  std::ranges::sort(took);
  const double median = took[took.size() / 2];
  double excess = 0;
  for (const double each : took) excess += std::max(0.0, each - 1.5 * median);
  std::printf("%s %.2f %.0f; ", name, median, excess);
}

int main() {
  const int log = make("log", true), direct = open("log", O_RDWR | O_DIRECT), old = make("old", true);
  const auto buffered = [&](long at) {
    pwrite(log, bytes, kPage, at), pwrite(log, bytes, kPage, kHalf + at), fdatasync(log);
  };
  aio_context_t context = 0;
  syscall(SYS_io_setup, 2, &context);
  for (int round = 0; round < 2; ++round, std::puts("")) {
    time_flushes("asis", buffered);
    const int fresh = make("fresh", false);
    long end = 0;
    const auto append = [&](long size) { end += pwrite(fresh, bytes, size, end); };
    const auto behind = [](int file) {
      sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
    };
    time_flushes("45k", buffered, [&](long) { append(45'000), behind(fresh); });
    time_flushes("225k", buffered, [&](long turn) {
      if (append(45'000); turn % 5 == 2) behind(fresh);
    });
    time_flushes("900k", buffered, [&](long turn) {
      if (turn == 5) append(900'000), behind(fresh);
    });
    time_flushes("225k-old", buffered, [&](long turn) {
      if (pwrite(old, bytes, 45'000, turn * 45'000); turn % 5 == 2) behind(old);
    });
    time_flushes("4saves", buffered, [&](long turn) {
      if (turn % 5 != 2) return;
      const int folder = open(".", O_RDONLY), draft = open("draft", O_RDWR | O_CREAT, 0600);
      fsync(folder), write(draft, bytes, 500), fsync(draft), close(draft), rename("draft", "index"),
          fsync(folder), close(folder);
    });
    time_flushes("1copy", [&](long at) { pwrite(direct, bytes, kPage, at), fdatasync(direct); });
    time_flushes("aio", [&](long at) {
      iocb first{.aio_lio_opcode = IOCB_CMD_PWRITE,
                 .aio_fildes = unsigned(direct),
                 .aio_buf = reinterpret_cast<__u64>(bytes),
                 .aio_nbytes = kPage,
                 .aio_offset = at};
      iocb second = first;
      second.aio_offset += kHalf;
      iocb* both[]{&first, &second};
      io_event done[2];
      syscall(SYS_io_submit, context, 2, both), syscall(SYS_io_getevents, context, 2, 2, done, nullptr),
          fdatasync(direct);
    });
  }
}
