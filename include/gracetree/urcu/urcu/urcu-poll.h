/* This takes the place of liburcu's header, which has only the type. Each flavour's header has the calls. */
#include "gracetree-types.h"
