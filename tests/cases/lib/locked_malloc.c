/* A program with a malloc of its own, which it guards across fork() in the usual way. A registered thread
 * forks and execs. With an argument, it first goes offline (-DQSBR) or unregisters. */
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#ifdef QSBR
#include <urcu-qsbr.h>
#define stand_aside rcu_thread_offline
#else
#include <urcu.h>
#define stand_aside rcu_unregister_thread
#endif
extern void* __libc_malloc(size_t);
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }
void* malloc(size_t bytes) {
  lock();
  void* block = __libc_malloc(bytes);
  unlock();
  return block;
}
int main(int count, char** words) {
  int status;
  (void)words;
  pthread_atfork(lock, unlock, unlock);
  rcu_register_thread();
  if (count > 1) stand_aside();
  if (fork() == 0) {
    execl("/bin/true", "true", (char*)NULL);
    _exit(2);
  }
  wait(&status);
  return status != 0;
}
