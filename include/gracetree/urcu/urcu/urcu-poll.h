/* Takes the place of liburcu's header, which has only the type. The calls come with a flavour. */
#include "gracetree-types.h"
