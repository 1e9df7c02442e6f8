/* Pins: src/host/pin/pins.hpp and src/host/free/parking.hpp. A reader pins a block that a writer retires, and may be
 * killed at any step. Two housekeepers shrink the table's extent. Two freers run, park and review the block's entries,
 * and one of them may be killed at any step.
 *
 * Safety: the block is not freed while its reader's section or pin lasts, and is freed at most once.
 * Liveness: the block is freed.
 *
 * WITHOUT_LOOKING (safety): a freer does not read the pins.
 * WITHOUT_SECTION (safety): the pin is written after the section has ended.
 * WITHOUT_CANCELLING (safety): a taker does not cancel the mark that it finds on its group.
 * WITHOUT_EXTENT_VERSION (safety): the extent has no version, so a late swap takes another's mark for its own.
 * WITHOUT_COPYING_FIRST (liveness): a mover passes an entry before it has queued the copy.
 * WITHOUT_CLEARING (liveness): nobody clears the pin of a dead holder. */

#define NONE 0
#define ORDINARY 1
#define PARKED 2
#define ENTRIES 8

bool linked = true;
bool in_section, early_section; /* the second: it began before the unlinking */
bool pin;                       /* the word in the table */
bool holding, holder_dead;
byte frees;

bool covered = true; /* the extent reaches the pin's group */
bool shrinking;      /* that group is marked to go */
byte version;

byte entry[ENTRIES]; /* each is a place in some queue, and is used once */
byte appended;

#ifdef LIVENESS
ltl freed { <> (frees == 1) }
#endif

#ifdef WITHOUT_EXTENT_VERSION
#define NEXT_VERSION 0
#else
#define NEXT_VERSION (version + 1)
#endif

inline append(kind) { d_step { assert(appended < ENTRIES); entry[appended] = kind; appended++ } }

inline may_die() { if :: skip :: goto killed fi }

proctype reader() {
  atomic { in_section = true; early_section = linked };
  if :: !linked -> goto done :: else fi;
#ifdef WITHOUT_SECTION
  atomic { in_section = false; early_section = false };
#endif
  pin = true;
  may_die();
  atomic {
    if
#ifdef WITHOUT_CANCELLING
    :: covered
#else
    :: covered && !shrinking
#endif
    :: else -> covered = true; shrinking = false
    fi
  };
  holding = true;
  atomic { in_section = false; early_section = false };
  assert(frees == 0);
  may_die();
  atomic { holding = false; pin = false };
  goto done;
killed:
  atomic { holding = false; holder_dead = true };
done:
  atomic { in_section = false; early_section = false }
}

proctype writer() {
  linked = false;
  !early_section; /* the grace period */
  append(ORDINARY)
}

proctype shrinker() {
  byte mark;
  bool needed;
  atomic { if :: covered -> shrinking = true; version = NEXT_VERSION; mark = version :: else -> goto done fi };
  needed = pin;
  atomic { if :: shrinking && version == mark -> covered = needed; shrinking = false :: else fi };
done:
  skip
}

proctype roll_call() {
#ifndef WITHOUT_CLEARING
end:
  holder_dead -> pin = false
#else
  skip
#endif
}

inline move(kind) {
#ifdef WITHOUT_COPYING_FIRST
  entry[at] = NONE;
  if :: mortal -> goto killed :: skip fi;
  append(kind)
#else
  append(kind);
  if :: mortal -> goto killed :: skip fi;
  entry[at] = NONE
#endif
}

/* A review of a parked entry that stays pinned changes nothing, so the model waits in its place. */
#define WORK(i) (frees == 0 && (entry[i] == ORDINARY || (entry[i] == PARKED && !(covered && pin))))

proctype freer(bool mortal) {
  byte at, kind;
  bool pinned;
end:
  do
  :: atomic {
       if
       :: WORK(0) -> at = 0
       :: WORK(1) -> at = 1
       :: WORK(2) -> at = 2
       :: WORK(3) -> at = 3
       :: WORK(4) -> at = 4
       :: WORK(5) -> at = 5
       :: WORK(6) -> at = 6
       :: WORK(7) -> at = 7
       fi;
       kind = entry[at]
     };
#ifndef WITHOUT_LOOKING
     pinned = covered;
     pinned = pinned && pin;
#endif
     if
     :: kind == ORDINARY && pinned -> move(PARKED)
     :: kind == PARKED && !pinned -> move(ORDINARY)
     :: kind == ORDINARY && !pinned ->
        /* The swap on the block's state, which succeeds once. */
        atomic { if :: frees == 0 -> assert(!holding && !early_section); frees++ :: else fi };
        entry[at] = NONE
     :: else
     fi;
     if :: mortal -> goto killed :: skip fi
  od;
killed:
  skip
}

init {
  atomic { run reader(); run writer(); run shrinker(); run shrinker(); run roll_call(); run freer(true); run freer(false) }
}
