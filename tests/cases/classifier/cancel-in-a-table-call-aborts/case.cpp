// A thread is cancelled while it uses a table of its own. It should go on to its own pthread_testcancel().
#include "case.hpp"

#include <functional>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

void cancel() {
  if (!control()) pthread_cancel(pthread_self());
}
void edit(const Table& table, unsigned first) {
  Processor self(table.domain(), "writer");
  Writer writer(table, self);
  for (int round = 0; round < 300; ++round) {
    std::vector<Edit> edits;
    for (unsigned n = first; n < first + 500; ++n)
      edits.push_back(
          {round % 2 ? Operation::kErase : Operation::kInsert, {n, {.source = n << 8, .source_length = 24}}});
    writer.apply(edits);
  }
}
bool fails(const char* name, const std::function<void(const Table&)>& body) {
  const pid_t child = spawn([&] {
    alarm(30);
    const Table table = Table::create_own(Domain::anonymous());
    bool returned = false;
    std::thread([&] { body(table), returned = true, pthread_testcancel(); }).join();
    _exit(returned ? 0 : 3);
  });
  int status = 0;
  waitpid(child, &status, 0);
  std::printf("%s: %s\n", name,
              status == 0           ? "returned"
              : WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                    : "cancelled inside the call");
  return status != 0;
}
int main() {
  bool bug = fails("Writer::apply beside another writer", [](const Table& table) {
    std::thread(edit, table, 1000).detach();
    cancel(), edit(table, 1);
  });
  bug |= fails("Writer::switch_to", [](const Table& table) {
    Processor self(table.domain(), "writer");
    Writer writer(table, self);
    TableBuilder builder(table, 10);
    cancel(), writer.switch_to(builder);
  });
  bug |= fails("TableBuilder", [](const Table& table) { cancel(), TableBuilder(table, 10); });
  bug |= fails("~TableBuilder", [](const Table& table) {
    TableBuilder builder(table, 10);
    cancel();
  });
  bug |= fails("~Compiler", [](const Table& table) {
    Compiler compiler(table);
    compiler.notify(), cancel();
  });
  bug |= fails("Table::create", [](const Table&) {
    const Domain domain = Domain::open("t");
    cancel(), Table::create_own(domain);
  });
  finish(bug);
}
