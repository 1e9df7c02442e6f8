/* The names that the manual's C takes for granted. */
#include <gracetree/classifier.h>
#include <gracetree/gracetree.h>
#include <gracetree/map.h>
#include <stdio.h>

extern gracetree_domain* domain;
extern gracetree_processor* self;
extern gracetree_packet packets[32];
extern const gracetree_rule* answers[32];
