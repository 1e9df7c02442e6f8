/* src/host/tree/tree.cpp: three processors under three levels of words, and grace periods that overlap.
 *
 *                 TOP
 *          LEFT         RIGHT
 *        0      1     2
 *
 * Every access to a word is sequentially consistent in the code, so memory is too; fences.pml has the rest.
 * A word's count saturates after two changes here, so that no interleaving needs more to bring a word round.
 *
 * Safety: while a processor is in a section, TOP is active and has passed no number that started after it began.
 * Liveness: TOP passes the last number or is idle in the end. Nobody scans unless a model says so. */

#define LEFT 3
#define RIGHT 4
#define TOP 5
#define ABSENT 6
#define PARENT(w) ((w) < 2 -> LEFT : ((w) == 2 -> RIGHT : TOP))
#define CHILD(w, i) ((w) == LEFT -> (i) : ((w) == TOP -> LEFT + (i) : ((i) == 0 -> 2 : ABSENT)))
#define COPY(p) copy[(p) / 2]

/* Watermark, count, linked, active. */
#define ACTIVE 1
#define LINKED 2
#define ONE 4
#define PASSED(w) ((w) >> 4)
#define SATURATED(w) (((w) >> 2 & 3) >= 2)
#define AT(n) ((n) << 4 | ACTIVE)
#define NONE 15
#ifdef WITHOUT_SATURATION
#define COUNTED(w) ((w) ^ ONE)
#else
#define COUNTED(w) (SATURATED(w) -> (w) : (w) + ONE)
#endif

#define OUT 0
#define READY 1
#define CHANGING 2
#define IN 3

byte word[ABSENT + 1];
byte section[3];
bit died[3];
byte started, copy[2];
byte starts_left = STARTS;

#ifndef OVER
#define OVER (!(word[TOP] & ACTIVE) || PASSED(word[TOP]) == started)
#endif
#ifdef LIVENESS
ltl completes { <> [] (starts_left == 0 && OVER) }
#endif

#define LOCALS byte at, was, known, least, seen, next, mine; bit changed

inline raise(number, to) { number = (number < to -> to : number) }

inline pass_down(number) { raise(copy[0], number); raise(copy[1], number) }

/* Leaves `number` spoilt. */
inline start(number) {
  raise(started, number);
  copy[0] = number;
  copy[1] = number;
#ifndef WITHOUT_SECOND_PASS
  atomic { if :: started != number -> number = started :: else -> number = 0 fi };
  if :: number != 0 -> pass_down(number) :: else fi
#endif
}

proctype writer() {
  byte ticket;
  do
  :: atomic { starts_left > 0 -> ticket = started + 1 };
#ifdef KILLS
     raise(started, ticket);
     if :: copy[0] = ticket :: skip fi;
#else
     start(ticket);
#endif
     atomic { starts_left--; ticket = 0 }
  :: else -> break
  od
}

/* The children are read one at a time. A watermark above `known` shows that its number has started, and counts
 * once they have all been read again. */
#define WITH(child) ((word[child] & ACTIVE) && PASSED(word[child]) < least -> PASSED(word[child]) : least)
inline summarise() {
  do
  :: d_step { least = NONE; least = WITH(CHILD(at, 0)) };
     least = WITH(CHILD(at, 1));
     atomic {
       if
#ifndef WITHOUT_SECOND_LOOK
       :: least != NONE && least > known -> known = least
#endif
       :: else -> break
       fi
     }
  od
}

/* Tree::refresh(): brings word[at] up to date, unless a child no further than `was` will. */
inline refresh() {
  changed = false;
  do
  :: summarise();
     if :: least <= was && was != NONE -> break :: else fi;
     seen = word[at];
     if
     :: !(seen & ACTIVE) || (least != NONE && least <= PASSED(seen)) -> break
     :: else
     fi;
     if
     :: least != NONE -> next = AT(least) | (seen & LINKED)
     :: else ->
        if
        :: SATURATED(seen) ->
           known = PASSED(seen) + 1; next = known; start(next); next = AT(known) | (seen & LINKED)
#ifndef WITHOUT_UNLINKING
        :: !SATURATED(seen) && (seen & LINKED) ->
#ifdef WITHOUT_COUNTED_UNLINK
           next = seen & ~LINKED
#else
           next = COUNTED(seen) & ~LINKED
#endif
#endif
        :: else -> next = (seen & ~(ACTIVE | LINKED)) | 128
        fi;
#ifndef WITHOUT_PARENT_FIRST
        summarise();
        if :: least != NONE -> next = 0 :: else fi
#endif
     fi;
     atomic {
       if
       :: next != 0 && word[at] == seen ->
          word[at] = next & 127;
          if
          :: !(next & ACTIVE) || PASSED(next) != PASSED(seen) ->
             if :: !changed -> changed = true; mine = PASSED(seen) :: else fi;
             if :: least != NONE || !(next & ACTIVE) -> break :: else fi
          :: else
          fi
       :: else
       fi;
       seen = 0; next = 0; least = 0
     }
  od;
  atomic { was = mine; seen = 0; next = 0; least = 0; mine = 0 }
}

#ifdef KILLS
#define MAY_DIE :: goto dead
#else
#define MAY_DIE
#endif

/* The processor's word has just moved on from `was`. */
inline climb(p) {
  at = p;
  do
  :: atomic { at != TOP -> at = PARENT(at) };
     refresh();
     if :: !changed -> break :: else fi
  :: at == TOP -> break
  MAY_DIE
  od;
  atomic { at = 0; was = 0; known = 0; changed = false }
}

inline report(p) {
  known = COPY(p);
  if
  :: atomic { known > PASSED(word[p]) -> was = PASSED(word[p]); word[p] = AT(known) }; climb(p)
  :: else -> known = 0
  fi
}

inline leave(p) {
  d_step { was = PASSED(word[p]); known = was; word[p] = word[p] & ~ACTIVE };
#ifndef WITHOUT_LEAVERS_CLIMB
  climb(p)
#endif
}

inline activate(w) {
  d_step {
#ifdef WITHOUT_COUNT
    next = word[w];
#else
    next = COUNTED(word[w]);
#endif
    word[w] = (!(next & ACTIVE) && PASSED(next) < known -> AT(known) : next | ACTIVE);
    next = 0
  }
}

#ifdef WITHOUT_LINKED
#define DONE(w) (word[w] & ACTIVE)
#else
#define DONE(w) (word[w] & LINKED)
#endif

/* A processor's own count is not modelled to its end: the code starts a grace period long before. */
inline enter(p) {
  known = COPY(p);
  d_step {
    if
    :: !(word[p] & ACTIVE) && known > PASSED(word[p]) -> word[p] = AT(known)
    :: else ->
       assert((word[p] >> 2 & 3) < 3);
#ifndef WITHOUT_OWN_COUNT
       word[p] = word[p] + ONE;
#endif
       word[p] = word[p] | ACTIVE
    fi;
    known = PASSED(word[p])
  };
  if
  :: !DONE(PARENT(p)) ->
     activate(PARENT(p));
     if
     :: !DONE(TOP) -> atomic { activate(TOP); word[TOP] = word[TOP] | LINKED }
     :: else
     fi;
     word[PARENT(p)] = word[PARENT(p)] | LINKED
  :: else
  fi;
  known = 0
}

inline resume_or_enter(p) {
  d_step { changed = section[p] == READY; section[p] = (changed -> IN : CHANGING) };
  if :: !changed -> enter(p); section[p] = IN :: else -> changed = false fi
}

/* Waits until the processor lingers behind the newest number, and tries to evict it. */
inline sample(p) {
  atomic { (word[p] & ACTIVE) && PASSED(word[p]) < started && section[p] <= READY -> seen = word[p] };
#ifdef WITHOUT_STATE_SWAP
  changed = section[p] <= READY;
#else
  d_step { changed = section[p] <= READY; section[p] = (changed -> OUT : section[p]) };
#endif
#ifdef WITHOUT_WORD_FIRST
  seen = word[p];
#endif
  atomic {
    if
    :: changed && word[p] == seen -> word[p] = seen & ~ACTIVE; was = PASSED(seen); known = was
    :: else -> changed = false
    fi;
    seen = 0
  };
  if :: changed -> climb(p) :: else fi
}

inline read() {
  mine = started;
  d_step { assert((word[TOP] & ACTIVE) && PASSED(word[TOP]) <= mine); mine = 0 }
}

inline start_active(p) {
  word[p] = ACTIVE; section[p] = IN; word[PARENT(p)] = ACTIVE | LINKED; word[TOP] = ACTIVE | LINKED
}

/* Stays busy. Its section lasts until it sees a new number. */
proctype busy(byte p) {
  LOCALS;
  byte began;
end:
  do
  :: atomic { COPY(p) > PASSED(word[p]) -> assert((word[TOP] & ACTIVE) && PASSED(word[TOP]) <= began) };
     report(p);
     began = started
  od;
dead:
  died[p] = true
}

/* Enters and leaves. If it starts active, it leaves first. */
proctype visitor(byte p; byte visits) {
  LOCALS;
  do
  :: if
     :: !(word[p] & ACTIVE) -> enter(p); read()
     :: else
     fi;
     if :: visits == 1 && (STAYS >> p & 1) -> goto stay :: else fi;
     leave(p);
     if :: atomic { visits > 1 -> visits-- } :: else -> goto dead fi
  od;
stay:
end:
  do
  :: COPY(p) > PASSED(word[p]) -> report(p)
  od;
dead:
  died[p] = true
}
