/* This header provides the flavour that RCU_MB or RCU_SIGNAL chooses, or else the memb flavour. */
#if defined(RCU_MB)
#include "urcu-mb.h"
#elif defined(RCU_SIGNAL)
#include "urcu-signal.h"
#else
#include "urcu-memb.h"
#endif
