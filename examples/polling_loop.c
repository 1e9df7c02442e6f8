/* A polling loop with idle periods, in C. While it is busy its reads cost no synchronisation; while it is
 * idle it holds nothing up, and nothing wakes it. */
#include <gracetree/gracetree.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { kRevisions = 200, kBurstsBetweenLulls = 1000, kPacketsInBurst = 32 };

struct rule {
  int revision;
  int port;
};

static gracetree_domain* domain;
static gracetree_slot* current_rule;
static int misrouted;

static void require(bool done, const char* cause) {
  if (done) return;
  fprintf(stderr, "polling_loop: %s\n", cause);
  exit(1);
}

static void* forward_packets(void* name) {
  gracetree_processor* self = gracetree_register(domain, name);
  require(self != NULL, "cannot register the poller");
  for (int seen = 0; seen < kRevisions;) {
    gracetree_busy(self);
    for (int burst = 0; burst < kBurstsBetweenLulls; ++burst) {
      for (int packet = 0; packet < kPacketsInBurst; ++packet) {
        const struct rule* rule = gracetree_read(self, current_rule);
        if (rule == NULL) continue;
        misrouted += rule->port != rule->revision % 8;
        seen = rule->revision;
      }
      gracetree_quiescent(self); /* no rule is held from here on */
    }
    gracetree_idle(self);
    poll(NULL, 0, 5); /* where a real loop would wait for traffic */
  }
  gracetree_unregister(self);
  return NULL;
}

int main(void) {
  domain = gracetree_open(NULL, NULL);
  require(domain != NULL, gracetree_last_error());
  current_rule = gracetree_root(domain, "rule");
  gracetree_processor* self = gracetree_register(domain, "operator");
  require(current_rule != NULL && self != NULL, gracetree_last_error());

  pthread_t poller;
  require(pthread_create(&poller, NULL, forward_packets, "poller") == 0, "cannot start the poller");
  for (int revision = 1; revision <= kRevisions; ++revision) {
    void* draft = NULL;
    gracetree_status status = gracetree_allocate(self, sizeof(struct rule), &draft);
    require(status == GRACETREE_OK, gracetree_status_text(status));
    *(struct rule*)draft = (struct rule){.revision = revision, .port = revision % 8};
    status = gracetree_replace(self, current_rule, draft);
    require(status == GRACETREE_OK, gracetree_status_text(status));
    poll(NULL, 0, 1);
  }
  pthread_join(poller, NULL);

  gracetree_unregister(self);
  gracetree_close(domain);
  printf("%d replacements, %d packets misrouted\n", kRevisions, misrouted);
  return misrouted != 0;
}
