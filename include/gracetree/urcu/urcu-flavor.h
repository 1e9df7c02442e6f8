/* This is the older name of <urcu/flavor.h>. */
#include "urcu/flavor.h"
