#include "case.hpp"

#include <sys/stat.h>
using namespace gracetree;
// A daemon opens its domain, confines itself to an empty folder, and then one of its readers stalls.
int main() {
  Options options;
  options.log_reports = false;
  options.on_report = [](const Report& report) {
    std::printf("process %d, thread %d (truly %d): %s\n", report.process, report.thread, getpid(),
                to_string(report).c_str());
    finish(report.process != getpid() || report.thread != getpid());
  };
  const Domain domain = Domain::open("daemon", options);
  mkdir("jail", 0700);
  if (!control() && (chroot("jail") != 0 || chdir("/") != 0)) set_up_failed("chroot");
  Processor self(domain, "reader");
  const Guard guard(self);
  sleep(4);
  std::puts("not named");
  finish(true);
}
