// A static container retires its nodes in its destructor, as it does whenever it is cleared. It waits for
// nothing.
#include <cstdio>
#include <cstdlib>
#include <gracetree/rcu.hpp>
#include <vector>

struct Node {
  char untouched[1 << 20];
};

struct Cache {
  std::vector<Node*> nodes;
  void clear() {
    for (; !nodes.empty(); nodes.pop_back()) gracetree::rcu_retire(nodes.back());
  }
  ~Cache() { clear(); }
} cache;

int main(int count, char**) {
  for (int i = 0; i < 2000; ++i) cache.nodes.push_back(new Node);
  if (count > 1) cache.clear();
}
