// The child of a fork() uses its parent's Writer. An erasure is refused with `invalid`; a replacement should
// be too.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;
int main() {
  const Domain domain = Domain::anonymous();
  Processor self(domain, "writer");
  const Table table = Table::create(domain);
  Writer writer(table, self);
  if (!writer.apply({Operation::kInsert, {1}})) set_up_failed("insert");
  int status = 0;
  waitpid(spawn([&] {
            _exit(writer.apply({control() ? Operation::kErase : Operation::kReplace, {1}}).status !=
                  Status::invalid);
          }),
          &status, 0);
  std::puts(status == 0           ? "refused with `invalid`"
            : WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                  : "another status");
  finish(status != 0);
}
