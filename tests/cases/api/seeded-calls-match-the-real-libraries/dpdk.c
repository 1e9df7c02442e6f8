/* dpdk SEED: makes random calls on a variable and its defer queue, and prints each answer and each free. Ids
 * go online and offline quickly enough to linger in the tree. Now and then the variable moves, or a forked
 * child carries on. */
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kMostIds = 200, kTokens = 8, kSteps = 20000 };
enum State { kUnregistered, kOffline, kOnline };

static unsigned seed;
static struct rte_rcu_qsbr* v;
static unsigned ids;
static enum State states[kMostIds];
static uint64_t tokens[kTokens];

static unsigned below(unsigned bound) { return rand_r(&seed) % bound; }

static void print_free(void* unused, void* entry, unsigned count) { printf("free %u\n", *(unsigned*)entry); }

static void read_with(unsigned id) {
  const unsigned choice = below(16);
  if (states[id] == kUnregistered) {
    printf("register %d\n", rte_rcu_qsbr_thread_register(v, id));
    states[id] = kOffline;
  } else if (choice < 6) {
    choice < 3 ? rte_rcu_qsbr_quiescent(v, id) : rte_rcu_qsbr_thread_online(v, id);
    states[id] = kOnline;
  } else {
    rte_rcu_qsbr_thread_offline(v, id);
    for (unsigned left = below(8); left > 0; --left)
      rte_rcu_qsbr_thread_online(v, id), rte_rcu_qsbr_thread_offline(v, id);
    if (choice == 15) printf("unregister %d\n", rte_rcu_qsbr_thread_unregister(v, id));
    states[id] = choice == 15 ? kUnregistered : kOffline;
  }
}

static void take_step(void) {
  const unsigned choice = below(16), token = below(kTokens);
  if (choice < 8) {
    read_with(below(ids));
  } else if (choice < 10) {
    tokens[token] = rte_rcu_qsbr_start(v);
  } else if (choice < 15) {
    if (tokens[token] != 0) printf("check %u: %d\n", token, rte_rcu_qsbr_check(v, tokens[token], false));
  } else {
    const unsigned late = below(2 * ids);
    for (unsigned id = 0; id < ids; ++id)
      if (states[id] == kOnline && id != late) rte_rcu_qsbr_quiescent(v, id);
  }
}

static void use_queue(void) {
  struct rte_rcu_qsbr_dq_parameters given = {.name = "queue", .esize = 4, .free_fn = print_free, .v = v};
  given.flags = below(2);
  given.size = 1 + below(20);
  given.trigger_reclaim_limit = below(2 * given.size);
  given.max_reclaim_size = 1 + below(4);
  struct rte_rcu_qsbr_dq* queue = rte_rcu_qsbr_dq_create(&given);
  if (queue == NULL) exit(2);
  for (unsigned step = 0, freed, pending, available; step < kSteps; ++step) {
    take_step();
    if (below(4) == 0) printf("enqueue %d\n", rte_rcu_qsbr_dq_enqueue(queue, &step) == 0 ? 0 : rte_errno);
    if (below(64) == 0 && rte_rcu_qsbr_dq_reclaim(queue, 1 + below(8), &freed, &pending, &available) == 0)
      printf("reclaim %u, leaving %u\n", freed, pending);
  }
  while (rte_rcu_qsbr_dq_delete(queue) != 0) take_step();
}

static void move_variable(void) {
  const size_t bytes = rte_rcu_qsbr_get_memsize(kMostIds);
  struct rte_rcu_qsbr* const old = v;
  v = memcpy(aligned_alloc(64, bytes), old, bytes);
  rte_rcu_qsbr_init(old, ids);
}

static void carry_on_in_child(void) {
  int status = 0;
  fflush(stdout);
  if (fork() != 0) _exit(wait(&status) < 0 || status != 0);
}

int main(int count, char** words) {
  seed = atoi(words[1]);
  char* eal[] = {"eal", "--no-huge", "--no-pci",          "--no-shconf", "--no-telemetry",
                 "-m",  "64",        "--log-level=*:crit"};
  if (rte_eal_init(sizeof eal / sizeof *eal, eal) < 0) return 2;
  v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(kMostIds));
  for (unsigned most = 3; most <= kMostIds; most *= 4) {
    ids = 1 + below(most);
    if (rte_rcu_qsbr_init(v, ids) != 0) return 2;
    memset(states, 0, sizeof states);
    memset(tokens, 0, sizeof tokens);
    use_queue();
    for (unsigned step = 1; step <= kSteps; ++step) {
      take_step();
      if (step % (kSteps / 3) == 0) below(2) == 0 ? move_variable() : carry_on_in_child();
    }
  }
}
