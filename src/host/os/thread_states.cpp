#include "host/os/thread_states.hpp"

#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>
#include <map>
#include <utility>

#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/os/files.hpp"

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

// A report must not wait for thousands of look-ups, on a small share of a core.
constexpr Duration kTimeAllowed = 100ms;

std::string read_task_file(ThreadId id, const char* name) {
  return read_small_file("/proc/" + std::to_string(id.process) + "/task/" + std::to_string(id.thread) + "/" +
                         name)
      .value_or("");
}

ThreadState listed_state(ThreadId id) {
  const std::string stat = read_task_file(id, "stat");
  const std::size_t name_end = stat.rfind(") ");
  if (name_end == std::string::npos) return ThreadState::unknown;
  switch (stat[name_end + 2]) {
    case 'R':
      return ThreadState::runnable;
    case 'T':
    case 't':
      return ThreadState::stopped;
    case 'Z':
    case 'X':
      return ThreadState::gone;
    default:
      return ThreadState::sleeping;
  }
}

std::uint64_t time_on_core(ThreadId id) {
  return std::strtoull(read_task_file(id, "schedstat").c_str(), nullptr, 10);
}

// A task's id in each pid namespace, from that of /proc down to its own.
std::vector<int> ids_of(const fs::path& task) {
  constexpr std::string_view kLabel = "\nNSpid:";
  const std::string status = read_small_file(task / "status").value_or("");
  const std::size_t label = status.find(kLabel);
  std::vector<int> ids;
  if (label == std::string::npos) return ids;
  for (const char* at = &status[label + kLabel.size()]; *at == '\t';) {
    char* rest = nullptr;
    ids.push_back(static_cast<int>(std::strtol(at, &rest, 10)));
    if (std::exchange(at, rest) == rest) break;
  }
  return ids;
}

// Finds the ids under which /proc lists threads of other pid namespaces than its own.
class Translator {
 public:
  explicit Translator(Instant deadline) : deadline_(deadline) {}

  std::optional<ThreadId> find(const ThreadName& name) {
    const std::optional<int> process = look_in("/proc", name.id_space, name.id.process);
    if (!process) return std::nullopt;
    const auto thread = look_in("/proc/" + std::to_string(*process) + "/task", name.id_space, name.id.thread);
    return thread ? std::optional(ThreadId{*process, *thread}) : std::nullopt;
  }

 private:
  std::optional<int> look_in(const fs::path& folder, std::uint64_t id_space, int id) {
    const auto [listing, fresh] = listings_.try_emplace({folder, id_space});
    if (fresh) listing->second = list(folder, id_space);
    const auto found = listing->second.find(id);
    return found != listing->second.end() ? std::optional(found->second) : std::nullopt;
  }

  std::map<int, int> list(const fs::path& folder, std::uint64_t id_space) const {
    std::map<int, int> listed;
    std::error_code error;
    for (fs::directory_iterator task(folder, error);
         !error && task != fs::directory_iterator{} && now() < deadline_; task.increment(error)) {
      struct stat space {};
      if (stat((task->path() / "ns/pid").c_str(), &space) != 0 || space.st_ino != id_space) continue;
      if (const std::vector<int> ids = ids_of(task->path()); !ids.empty())
        listed.emplace(ids.back(), ids.front());
    }
    return listed;
  }

  Instant deadline_;
  std::map<std::pair<fs::path, std::uint64_t>, std::map<int, int>> listings_;
};

}  // namespace

std::vector<ThreadView> look_up_threads(const std::vector<ThreadName>& threads, std::uint64_t own_space) {
  if (threads.empty()) return {};
  const CancellationHeld held;
  const Instant deadline = now() + kTimeAllowed;
  const bool own_proc = ids_of("/proc/thread-self").size() <= 1;
  Translator translator(deadline);

  struct Runnable {
    ThreadView* view;
    ThreadId listed;
    std::uint64_t time_on_core;
  };
  std::vector<Runnable> runnable;
  std::map<ThreadName, ThreadView> views;
  for (const ThreadName& name : threads) {
    const auto [place, fresh] = views.try_emplace(name);
    if (!fresh) continue;
    ThreadView& view = place->second;
    const bool near = name.id_space == own_space;
    const std::optional<ThreadId> listed = near && own_proc ? name.id : translator.find(name);
    if (near || own_proc) view.id = near ? name.id : listed;
    if (!listed || (views.size() > 1 && now() > deadline)) continue;
    view.state = listed_state(*listed);
    if (view.state == ThreadState::runnable) runnable.push_back({&view, *listed, time_on_core(*listed)});
  }
  if (!runnable.empty()) sleep_for(11ms);  // longer than any scheduler tick
  for (const Runnable& thread : runnable) {
    if (time_on_core(thread.listed) != thread.time_on_core) thread.view->state = ThreadState::running;
  }

  std::vector<ThreadView> found;
  found.reserve(threads.size());
  for (const ThreadName& name : threads) found.push_back(views[name]);
  return found;
}

}  // namespace gracetree::host
