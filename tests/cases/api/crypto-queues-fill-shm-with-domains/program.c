/* A gateway with one variable of its own, for an LPM table. It also configures DEVICES crypto devices with
 * PAIRS queue pairs each. DPDK's librte_cryptodev makes two variables for each pair, for callbacks that this
 * program never adds. */
#include <rte_bus_vdev.h>
#include <rte_cryptodev.h>
#include <rte_eal.h>
#include <rte_lpm.h>
#include <rte_malloc.h>
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

static void show_costs(void) {
  struct statvfs shm;
  struct stat tasks;
  statvfs("/dev/shm", &shm);
  stat("/proc/self/task", &tasks);
  printf(" (%lu MiB of /dev/shm, %lu threads)\n", (shm.f_blocks - shm.f_bfree) * shm.f_bsize >> 20,
         tasks.st_nlink - 2);
}

int main(int argc, char** argv) {
  const int devices = atoi(argv[1]), pairs = atoi(argv[2]);
  char* eal[] = {"eal", "--no-huge", "--no-pci",          "--no-shconf", "--no-telemetry",
                 "-m",  "256",       "--log-level=*:crit"};
  if (rte_eal_init(sizeof eal / sizeof *eal, eal) < 0) return 2;
  struct rte_rcu_qsbr* v = rte_zmalloc(NULL, rte_rcu_qsbr_get_memsize(4), 64);
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  struct rte_lpm* routes =
      rte_lpm_create("routes", SOCKET_ID_ANY, &(struct rte_lpm_config){.max_rules = 64, .number_tbl8s = 16});
  if (routes == NULL || rte_lpm_rcu_qsbr_add(routes, &(struct rte_lpm_rcu_config){.v = v}) != 0) return 2;

  for (int device = 0; device < devices; ++device) {
    char name[32];
    snprintf(name, sizeof name, "crypto_null%d", device);
    if (rte_vdev_init(name, "max_nb_queue_pairs=64") != 0) return 2;
    struct rte_cryptodev_config config = {.socket_id = SOCKET_ID_ANY, .nb_queue_pairs = pairs};
    const int error = rte_cryptodev_configure(device, &config);
    if (error == 0) continue;
    printf("rte_cryptodev_configure gave %d for device %d", error, device);
    return show_costs(), 1;
  }
  printf("set up");
  return show_costs(), 0;
}
