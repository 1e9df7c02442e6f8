// Usage: edit DOMAIN EDIT. Tries the edit with a Writer.
#include <gracetree/classifier.h>
#include <stdio.h>

int main(int count, char** words) {
  if (count != 3) return 2;
  gracetree_domain* domain = gracetree_open(words[1], NULL);
  gracetree_table* table = domain ? gracetree_table_open(domain) : NULL;
  if (!table) return 2;
  gracetree_processor* self = gracetree_register(domain, "tool");
  gracetree_writer* writer = gracetree_writer_create(table, self);
  if (writer) gracetree_writer_apply_text(writer, (const char* const*)words + 2, 1, NULL);
  puts(writer ? "the program has a writer" : "the program is refused a writer");
  gracetree_writer_destroy(writer);
  gracetree_unregister(self);
  return 0;
}
