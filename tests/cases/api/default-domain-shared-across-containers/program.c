/* Two unrelated programs. The one is online and sleeps, which is its own affair, and the other waits for a
 * grace period of its own. In the control they share a pid namespace, so their ids differ. */
#include <fcntl.h>
#include <unistd.h>
#include <urcu-qsbr.h>

int main(int count, char** arguments) {
  rcu_register_thread();
  if (arguments[1][0] == 'h') {
    close(creat("online", 0600));
    sleep(60);
  }
  synchronize_rcu();
  rcu_unregister_thread();
  return 0;
}
