#include "cli/thread_stack.hpp"

#include <elfutils/libdwfl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <boost/core/demangle.hpp>
#include <future>
#include <memory>
#include <system_error>
#include <thread>

namespace gracetree::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostFrames = 64;
constexpr auto kPauseTimeout = 500ms;

// Neither callback asks a server for symbols.
constexpr Dwfl_Callbacks kFindFiles{dwfl_linux_proc_find_elf, dwfl_build_id_find_debuginfo, nullptr, nullptr};

void require(bool holds, const char* what) {
  if (!holds) throw std::system_error(errno, std::generic_category(), what);
}

// Holds a thread still. A thread that has not stopped cannot be released by a call, but the kernel releases
// it when its tracer ends. So this belongs on a thread that ends soon.
class Pause {
 public:
  explicit Pause(int thread) : thread_(thread) {
    require(ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0, "cannot trace it");
    require(ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) == 0, "cannot pause it");
    const auto deadline = std::chrono::steady_clock::now() + kPauseTimeout;
    int status = 0;
    for (pid_t found = 0; (found = waitpid(thread, &status, __WALL | WNOHANG)) != thread;) {
      require(found == 0, "cannot wait for it");
      if (std::chrono::steady_clock::now() > deadline)
        throw std::runtime_error("it did not pause, so it waits in the kernel or has no core");
      std::this_thread::sleep_for(100us);
    }
    if (!WIFSTOPPED(status)) throw std::runtime_error("it has ended");
    if (status >> 16 != PTRACE_EVENT_STOP) caught_signal_ = WSTOPSIG(status);
  }
  Pause(const Pause&) = delete;
  Pause& operator=(const Pause&) = delete;
  ~Pause() { ptrace(PTRACE_DETACH, thread_, nullptr, caught_signal_); }

 private:
  int thread_;
  long caught_signal_ = 0;  // one of the program's own, which stopped it first and must still reach it
};

int add_address(Dwfl_Frame* frame, void* list) {
  auto& addresses = *static_cast<std::vector<Dwarf_Addr>*>(list);
  Dwarf_Addr address = 0;
  bool is_running = false;
  if (!dwfl_frame_pc(frame, &address, &is_running)) return DWARF_CB_ABORT;
  // A return address may lie in the next function.
  addresses.push_back(is_running ? address : address - 1);
  return addresses.size() < kMostFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
}

Frame frame_at(Dwfl* files, Dwarf_Addr address) {
  Dwfl_Module* const file = dwfl_addrmodule(files, address);
  if (file == nullptr) return {.function = {}, .file = {}, .offset = address};
  Dwarf_Addr bias = 0;
  dwfl_module_getelf(file, &bias);
  const char* const symbol = dwfl_module_addrname(file, address);
  return {symbol != nullptr ? boost::core::demangle(symbol) : "",
          dwfl_module_info(file, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr),
          address - bias};
}

std::vector<Frame> trace(int process, int thread, const std::function<bool()>& is_wanted) {
  const std::unique_ptr<Dwfl, decltype(&dwfl_end)> files(dwfl_begin(&kFindFiles), dwfl_end);
  if (!files || dwfl_linux_proc_report(files.get(), process) != 0 ||
      dwfl_report_end(files.get(), nullptr, nullptr) != 0 ||
      dwfl_linux_proc_attach(files.get(), process, true) != 0)
    throw std::runtime_error("cannot read its process, which has ended or is another user's");
  const auto require_wanted = [&] {
    if (!is_wanted()) throw std::runtime_error("it has gone on");
  };
  std::vector<Dwarf_Addr> addresses;
  addresses.reserve(kMostFrames);
  {
    require_wanted();
    const Pause pause(thread);
    require_wanted();
    // The outermost frame often ends the walk with an error, so only an empty walk has failed.
    dwfl_getthread_frames(files.get(), thread, add_address, &addresses);
  }
  if (addresses.empty()) throw std::runtime_error(dwfl_errmsg(-1));
  std::vector<Frame> frames;
  frames.reserve(addresses.size());
  for (const Dwarf_Addr address : addresses) frames.push_back(frame_at(files.get(), address));
  return frames;
}

}  // namespace

std::vector<Frame> stack_of(int process, int thread, const std::function<bool()>& is_wanted) {
  return std::async(std::launch::async, trace, process, thread, std::cref(is_wanted)).get();
}

}  // namespace gracetree::cli
