#include <pthread.h>
#include <unistd.h>

#include <cstring>
#include <gracetree/rcu.hpp>
struct Node {
  Node* next;
  ~Node() {
    if (next != nullptr) gracetree::rcu_retire(next);
  }
};
struct Slow {
  ~Slow() { usleep(1500000); }
};
int main(int, char** words) {
  if (std::strcmp(words[1], "plain") == 0) gracetree::rcu_retire(new Node{});
  if (std::strcmp(words[1], "chain") == 0) gracetree::rcu_retire(new Node{new Node{new Node{}}});
  if (std::strcmp(words[1], "slow") == 0) gracetree::rcu_retire(new Slow);
  if (std::strcmp(words[1], "key") == 0) {
    pthread_key_t key;
    pthread_key_create(&key, [](void* value) { gracetree::rcu_retire(static_cast<int*>(value)); });
    pthread_setspecific(key, new int);
  }
  pthread_exit(nullptr);
}
