/* src/host/tree/tree.cpp, for a root over one leaf with two seats, and one object that is replaced once.
 *
 * Safety: no thread holds the old object when it is freed, or finds it afterwards.
 * Liveness: it is freed, under weak fairness. */

#define POINTER 1
#define STARTED 2
#define COMPLETED 3
#define ROOT_MEMBERS 4
#define LEAF_MEMBERS 5
#define LEAF_STARTED 6
#define LEAF_PASSED 7
#define SEAT(i) (8 + (i))
#define PASSED(i) (10 + (i))
#define WORDS 11

#include "memory.pml"

/* A seat's word is sittings, occupant, enlisted. A membership word is generation, children, enlisted. */
#define ENLISTED 1
#define MIDDLE 6
#define COUNT 8
#define CHILD(i) (2 << (i))
#define VACANT(word) (((word) & MIDDLE) == 0)

#define OLD 0
#define NEW 1
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte holders;
bool freed;

#ifdef WITHOUT_NUMBER_FIRST
#define PENDING (!freed)
#else
/* A scan that starts earlier, and has yet to read the number, has done nothing. */
#define PENDING (newest[COMPLETED] < newest[STARTED])
#endif

#ifdef LIVENESS
ltl is_freed { <> freed }
/* For a thread that loops for ever: buffers do drain in the end. */
#define time_passes() fence()
#else
#define time_passes() skip
#endif

inline start_enlisted(seats) {
  initially(ROOT_MEMBERS, CHILD(0));
  initially(LEAF_MEMBERS, (CHILD(seats) - CHILD(0)) | ENLISTED);
  initially(SEAT(0), ENLISTED);
  initially(SEAT(seats - 1), ENLISTED)
}

/* The reader's side. It needs the bytes `word` and `number` and the bit `holds`. */

inline read_pointer() {
  atomic {
    look(POINTER);
    if
    :: SEEN(POINTER) == OLD && !holds -> assert(!freed); holds = true; holders++
    :: else
    fi
  }
}

inline drop_reference() { d_step { holders = holders - holds; holds = false } }

/* A swap and the fence after it are one step: nothing can tell them apart. */
inline try_seat(i, actor, taken) {
  d_step {
    swap_if(SEAT(i), VACANT(newest[SEAT(i)]), newest[SEAT(i)] + COUNT + 2 * (actor), taken);
#ifndef WITHOUT_SEAT_FENCE
    if
    :: taken -> fence()  /* [C] */
    :: else
    fi
#endif
  }
}

#ifdef WITHOUT_GENERATION
#define NEXT_GENERATION 0
#else
#define NEXT_GENERATION COUNT
#endif

inline join(members, place) {
  d_step {
    own(members);
    word = newest[members] & ENLISTED;
    push(members, (newest[members] + NEXT_GENERATION) | CHILD(place));
#ifndef WITHOUT_ENLIST_FENCE
    fence()  /* [C] */
#endif
  }
}

inline enlist(i) {
  join(LEAF_MEMBERS, i);
  if
#ifndef WITHOUT_CLIMB
  :: !(word & ENLISTED) ->
#ifdef WITHOUT_CLIMB_BEFORE_MARK
     update_if(LEAF_MEMBERS, true, newest[LEAF_MEMBERS] | ENLISTED);
     join(ROOT_MEMBERS, 0)
#else
     join(ROOT_MEMBERS, 0);
     update_if(LEAF_MEMBERS, true, newest[LEAF_MEMBERS] | ENLISTED)
#endif
  :: else
#else
  :: skip
#endif
  fi
}

inline report(i) {
  load(LEAF_STARTED, number);
  d_step { own(PASSED(i)); push(PASSED(i), number); number = 0 }
}

inline settle(i) {
  number = newest[SEAT(i)];
  if
  :: !(number & ENLISTED) ->
     enlist(i);
     store(SEAT(i), number | ENLISTED);
     word = 0;
     load(STARTED, number);
     raise(LEAF_STARTED, number)
  :: else
  fi;
  report(i)
}

/* Nobody else writes an occupied seat's word, so its occupant's loads of it need no step of their own. */
inline release_seat(i) { store(SEAT(i), newest[SEAT(i)] & ~MIDDLE) }

/* The scanner's side. It needs the bytes `number`, `passed`, `members` and `word`. */

inline sample_seat(i) {
  if
  :: members & CHILD(i) ->
     atomic { look(SEAT(i)); word = SEEN(SEAT(i)) & MIDDLE };
     atomic {
       look(PASSED(i));
#ifdef WITHOUT_VACANCY_TEST
       passed = MIN(passed, SEEN(PASSED(i)));
#else
       passed = (VACANT(word) -> passed : MIN(passed, SEEN(PASSED(i))));
#endif
       word = 0
     }
  :: else
  fi
}

inline sample_leaf() {
  atomic { look(LEAF_MEMBERS); members = SEEN(LEAF_MEMBERS) & MIDDLE };
#ifndef WITHOUT_PASSING_DOWN
  raise(LEAF_STARTED, number);
#endif
  sample_seat(0);
  sample_seat(1)
}

inline publish(watermark) {
  d_step { raise(watermark, passed); fence(); number = 0; passed = 0; members = 0 }
}

inline take_number(from) {
  atomic { look(from); number = SEEN(from); passed = number; fence() }  /* [B] */
}

inline scan() {
#ifdef WITHOUT_NUMBER_FIRST
  load(ROOT_MEMBERS, members);
  take_number(STARTED);
#else
  take_number(STARTED);
  atomic { look(ROOT_MEMBERS); members = SEEN(ROOT_MEMBERS) & MIDDLE };
#endif
  if
  :: members & CHILD(0) -> sample_leaf()
  :: else
  fi;
  publish(COMPLETED)
}

inline mark_parked(child, place) {
  if
  :: members & CHILD(place) ->
     load(child, word);
     d_step {
       own(child);
       if
       :: VACANT(word) && newest[child] == word -> push(child, word & ~ENLISTED); passed = passed | CHILD(place)
       :: else
       fi;
       word = 0
     }
  :: else
  fi
}

inline remove_parked(parent) {
  d_step {
    if
#ifdef WITHOUT_REMOVAL_BY_SWAP
    :: passed != 0 -> update_if(parent, true, newest[parent] & ~passed)
#else
    :: passed != 0 -> update_if(parent, newest[parent] == members, members & ~passed)
#endif
    :: else
    fi;
    passed = 0;
    members = 0
  }
}

/* The code also waits for a second look before it parks a seat, which only makes parking rarer. */
inline park() {
  load(LEAF_MEMBERS, members);
  mark_parked(SEAT(0), 0);
  mark_parked(SEAT(1), 1);
  remove_parked(LEAF_MEMBERS);
  load(ROOT_MEMBERS, members);
  mark_parked(LEAF_MEMBERS, 0);
  remove_parked(ROOT_MEMBERS)
}

proctype writer(byte me) {
  byte ticket;
  d_step {
    store(POINTER, NEW);
#ifndef WITHOUT_UNLINK_FENCE
    fence()  /* [A] */
#endif
  };
#ifdef WITHOUT_ROOT_NUMBER
  atomic { look(LEAF_STARTED); ticket = SEEN(LEAF_STARTED) + 1 };
#else
  atomic { look(STARTED); ticket = SEEN(STARTED) + 1 };
#endif
  d_step {
    if
    :: newest[STARTED] < ticket -> raise(STARTED, ticket); fence()
    :: else
    fi
  };
  d_step { newest[COMPLETED] >= ticket; assert(holders == 0); freed = true; ticket = 0 };
  fence()
}

proctype scanner(byte me) {
  byte number, passed, members, word;
end:
  do
  :: PENDING -> scan()
  od
}

/* An unrelated grace period, which may overlap the writer's. */
proctype other_start() {
end:
  d_step { newest[STARTED] == 0 -> initially(STARTED, 1) }
}

/* A guard on an idle processor. */
proctype guard(byte me, actor, first_seat, sections) {
  byte word, number, seat;
  bit holds, taken;
  do
  :: sections > 0 ->
     seat = first_seat;
     do
     :: atomic {
          try_seat(seat, actor, taken);
          if
          :: taken -> taken = false; break
          :: else -> seat = 1 - seat
          fi
        }
     od;
     settle(seat);
     read_pointer();
     d_step { drop_reference(); release_seat(seat); seat = 0; sections-- }
  :: else -> break
  od;
  fence()
}
