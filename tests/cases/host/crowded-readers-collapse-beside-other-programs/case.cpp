// 1,024 healthy busy readers for each of four cores, with a safe point every 3 microseconds. For 12 s, other
// programs spin on the same cores, each in a session of its own, as two services or two terminals are.
// No grace period may take over 2 s, and no reader may be named. The control has no other programs.
//
// Arguments: free or pinned readers (free); the other programs for each core (2); the readers for each
// (1024); and how many other domains, each as crowded, start with those programs (0).
#include "case.hpp"

#include <dirent.h>

#include <fstream>
#include <map>

struct Board {
  std::atomic<int> ready;
  std::atomic<bool> go;
};

void read_on(const std::string& name, Board& board, const std::vector<int>& cores, int readers, bool pinned) {
  setsid();
  const auto domain = gracetree::Domain::open(name, {.housekeeping = false});
  for (int i = 0; i < readers; ++i) {
    std::thread([&, i] {
      if (pinned) run_on({cores[i % cores.size()]});
      gracetree::Processor self(domain, "reader-" + std::to_string(i));
      ++board.ready;
      while (!board.go) usleep(500'000);
      for (self.busy();; self.quiescent()) spin_us(3);
    }).detach();
  }
  pause();
}

// How many of the process's threads are runnable on each core. With turns that is one or two.
std::string runnable(pid_t process, const std::vector<int>& cores) {
  std::map<int, int> counts;
  const std::string folder = "/proc/" + std::to_string(process) + "/task/";
  DIR* listing = opendir(folder.c_str());
  while (const dirent* entry = listing != nullptr ? readdir(listing) : nullptr) {
    std::ifstream file(folder + entry->d_name + "/stat");
    std::string word, state;
    for (int field = 1; field <= 39 && file >> word; ++field) {
      if (field == 3) state = word;
      if (field == 39 && state == "R") ++counts[std::stoi(word)];
    }
  }
  if (listing != nullptr) closedir(listing);
  std::string text;
  for (const int core : cores) text += " " + std::to_string(counts[core]);
  return text;
}

int main(int count, char** arguments) {
  const bool pinned = count > 1 && std::strcmp(arguments[1], "pinned") == 0;
  const int rivals_a_core = count > 2 ? std::atoi(arguments[2]) : 2;
  const int readers_a_core = count > 3 ? std::atoi(arguments[3]) : 1024;
  const int domains = count > 4 && !control() ? std::atoi(arguments[4]) : 0;
  std::vector<int> cores = own_cores();
  cores.resize(std::min<std::size_t>(cores.size(), 4));
  run_on(cores);
  const int readers = readers_a_core * static_cast<int>(cores.size());
  int grouped = 0;
  std::ifstream("/proc/sys/kernel/sched_autogroup_enabled") >> grouped;
  if (grouped == 0) set_up_failed("the kernel does not schedule sessions as groups");

  Board& board = shared<Board>();
  std::vector<pid_t> children{spawn([&] { read_on("crowd", board, cores, readers, pinned); })};
  Board& others = shared<Board>();
  for (int i = 0; i < domains; ++i)
    children.push_back(spawn([&] { read_on("other-" + std::to_string(i), others, cores, readers, pinned); }));
  while (board.ready < readers || others.ready < domains * readers) usleep(10'000);
  std::atomic<int> named{0};
  const auto domain = gracetree::Domain::open(
      "crowd", {.log_reports = false, .on_report = [&](const gracetree::Report&) { ++named; }});
  board.go = true;
  sleep(4);
  named = 0;

  std::atomic<long> longest{0}, began{0};
  std::thread([&] {
    for (;; usleep(1000)) {
      began = now_us();
      domain.synchronize();
      longest = std::max(longest.load(), now_us() - began.exchange(0));
    }
  }).detach();
  for (int i = 0; !control() && i < rivals_a_core * static_cast<int>(cores.size()); ++i) {
    children.push_back(spawn([] {
      setsid();
      for (;;) spin_us(1000);
    }));
  }
  others.go = true;
  long worst = 0;
  for (int second = 2; second <= 12; second += 2) {
    sleep(2);
    const long since = began;
    worst = std::max({worst, longest.load(), since == 0 ? 0 : now_us() - since});
    std::printf("%2d s: longest grace period %5ld ms, %3d named, runnable on each core:%s\n", second,
                worst / 1000, named.load(), runnable(children[0], cores).c_str());
  }
  const int reports = named;
  std::reverse(children.begin(), children.end());
  end_all(children);
  const bool bug = worst > 2'000'000 || reports != 0;
  std::printf("%s: the longest grace period took %ld ms, and %d healthy readers were named\n",
              bug ? "BUG" : "ok", worst / 1000, reports);
  finish(bug);
}
