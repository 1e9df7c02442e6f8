// The inlined calls of the C interface, as symbols.
#define GRACETREE_INLINE
#include "gracetree/gracetree.h"
