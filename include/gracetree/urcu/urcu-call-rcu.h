/* This is the older name of <urcu/call-rcu.h>. */
#include "urcu/call-rcu.h"
