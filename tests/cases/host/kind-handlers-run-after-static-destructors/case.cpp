// Frees fall due, and a miscount is found, during a static destructor. None of the program's code may run for
// them until that destructor calls barrier().
#include "case.hpp"

using namespace gracetree;

constexpr int kFrees = 100;
static std::string way;
static std::atomic<int> calls;

struct Service {
  Domain domain = Domain::open(way, options());
  Processor reader{domain, "reader"};

  static Options options() {
    Options options;
    if (way == "on_free") options.on_free = [](const Free&) { ++calls; };
    if (way == "on_report")
      options.on_report = [](const Report& report) { calls += report.kind == ReportKind::nesting; };
    return options;
  }

  ~Service() {
    reader.unlock();
    reader.exit_interrupt(InterruptToken::none);
    std::this_thread::sleep_for(1s);
    const int beside = calls;
    const Status status = Domain::open(way, {.housekeeping = false}).barrier(15s);
    const bool bug = beside != 0 || status != Status::ok || calls != (way == "on_report" ? 0 : kFrees);
    std::printf("%s: %s had %d calls beside a destructor, and %d after its barrier\n", bug ? "BUG" : "right",
                way.c_str(), beside, calls.load());
    finish(bug);
  }
};

int main(int, char** words) {
  way = words[1];
  static Service service;
  const Kind kind = way == "kind"
                        ? service.domain.register_kind("counted", {.run = [](const Free&) { ++calls; }})
                        : Kind::heap;
  service.reader.lock();
  Slot& slot = service.domain.root("slot");
  for (int i = 0; i <= kFrees; ++i) {
    if (service.reader.replace(slot, service.reader.make<int>(i), {.disposal = {kind}}) != Status::ok)
      set_up_failed("replace");
  }
}
