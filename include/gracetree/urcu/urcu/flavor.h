/* Takes the place of liburcu's header. The calls come with a flavour. */
#include "gracetree-calls.h"
