// Makes the machine seem to have 1,024 cores.
#include <sys/sysinfo.h>

int get_nprocs_conf(void) { return 1024; }
