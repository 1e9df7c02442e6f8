/* This is the older name of <urcu/defer.h>. */
#include "urcu/defer.h"
