/* This takes the place of liburcu's header. Each flavour's header declares the calls. */
#include "gracetree-calls.h"
