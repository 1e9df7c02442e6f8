// Two rules of a table of your own share a number, unless CONTROL. One is replaced by text, with its match.
#include <gracetree/classifier.h>

#include <cstdio>
#include <cstdlib>

int main() {
  gracetree_domain* const domain = gracetree_open("own", nullptr);
  gracetree_table* const table = domain != nullptr ? gracetree_table_create_own(domain) : nullptr;
  if (table == nullptr) return 2;
  gracetree_writer* const writer = gracetree_writer_create(table, gracetree_register(domain, "writer"));
  const auto make = [&](const char* edit) {
    return gracetree_writer_apply_text(writer, &edit, 1, nullptr).outcome == GRACETREE_DONE;
  };
  if (!make("insert 5 dst 2001:db8::1")) return 2;
  if (!make(std::getenv("CONTROL") != nullptr ? "insert 6 dst 2001:db8::2" : "insert 5 dst 2001:db8::2"))
    return 2;
  const bool done = make("replace 5 dst 2001:db8::1 action 1 comment new");
  std::printf("%s%s\n", done ? "right: replaced" : "BUG: ", done ? "" : gracetree_last_error());
  return done ? 0 : 1;
}
