/* This is the older name of <urcu/pointer.h>. */
#include "urcu/pointer.h"
