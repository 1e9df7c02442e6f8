/* A crypto device with 16 queue pairs, each with a callback for its enqueues and dequeues. CONTROL=1 adds
 * none. */
#include <rte_bus_vdev.h>
#include <rte_cryptodev.h>

#include "dpdk_heap.h"

static uint16_t count(uint16_t device, uint16_t pair, struct rte_crypto_op** ops, uint16_t n, void* unused) {
  return n;
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  struct rte_cryptodev_config config = {.socket_id = SOCKET_ID_ANY, .nb_queue_pairs = 16};
  if (rte_vdev_init("crypto_null0", "max_nb_queue_pairs=16") != 0 || rte_cryptodev_configure(0, &config) != 0)
    return 2;
  for (int pair = 0; pair < 16; ++pair) {
    if (rte_cryptodev_queue_pair_setup(0, pair, &(struct rte_cryptodev_qp_conf){.nb_descriptors = 128}, 0) !=
        0)
      return 2;
    if (!control && !(rte_cryptodev_add_enq_callback(0, pair, count, NULL) &&
                      rte_cryptodev_add_deq_callback(0, pair, count, NULL)))
      return 2;
  }
  if (rte_cryptodev_start(0) != 0) return 2;
  struct rte_crypto_op* op;
  for (int pair = 0; pair < 16; ++pair)
    rte_cryptodev_enqueue_burst(0, pair, &op, 0), rte_cryptodev_dequeue_burst(0, pair, &op, 1);
  return puts("every pair was polled"), 0;
}
