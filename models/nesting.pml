/* Nesting: src/host/read/sections.cpp on an idle processor. The thread runs two guards, and signal handlers land
 * between any two of its steps, or of each other's. One handler may lose its exit. The processor has its reserved
 * seat and one seat of its core, which others take and leave at any time.
 *
 * Safety: a context that reads is in a seat that was taken with a fence and settled, and that is neither
 * released nor settled again until the read is over. idle.pml and parking.pml show that this protects it.
 * Liveness: after its safe point the processor holds no seat.
 *
 * A handler runs on its own thread and so sees that thread's buffered stores. What the buffer changes here is only
 * that taking a seat counts for nothing until a fence has followed it.
 *
 * WITHOUT_DEPTH_FIRST (safety): a context takes its seat before it raises the depth.
 * WITHOUT_FORGETTING_FIRST (safety): a context releases its seat before it clears `holding`.
 * WITHOUT_BORROWING (safety): a handler releases the seat of the context that it interrupted.
 * WITHOUT_BORROWER_FENCE (safety): a borrower relies on the fence of the context that it interrupted.
 * WITHOUT_BORROWED_SEAT_TEST (safety): a borrowed seat is trusted after a lost exit.
 * WITHOUT_SITTING_TEST (safety): a borrowed seat is trusted in a later sitting, which may not be settled yet.
 * WITHOUT_LOWERING (safety): a lost exit leaves its depth in `holding`, so a later handler releases the seat.
 * WITHOUT_ATOMIC_DEPTH (liveness): an interrupted update of the depth hides a lost exit from the repair.
 * WITHOUT_SEAT_SEARCH (liveness): the repair gives back only the seat that `holding` names. */

#ifndef HANDLERS
#define HANDLERS 3
#define LOST_EXITS 1
#endif
#define CORE 1
#define RESERVED 2

typedef Seat { bool mine, fenced, settled; byte sitting, covers /* a bit for each context that it has covered since its read */ }
typedef Holding { byte seat, depth, borrowed /* the sitting, or 0 */ }

Seat seats[RESERVED + 1];
Holding holding;
byte scopes, manual;
byte running;  /* the context on top of the stack */
byte exits_lost;
bool miscounted, repairing, done;

#define DEPTH (scopes + manual)
#define PROTECTS(i) (seats[i].mine && seats[i].fenced && seats[i].settled)

#ifdef LIVENESS
ltl gives_seats_back { <> (done && !seats[CORE].mine && !seats[RESERVED].mine) }
#endif

inline unprotect(i) { seats[i].covers = 0 }
inline release(i) { seats[i].mine = false; seats[i].fenced = false; seats[i].settled = false; unprotect(i) }
inline forget_holding() { holding.seat = 0; holding.depth = 0; holding.borrowed = false }
inline note_holding() { seat = holding.seat; depth = holding.depth; borrowed = holding.borrowed }

inline sit() {
  if
  :: d_step { !seats[CORE].mine -> seats[CORE].mine = true; seat = CORE }
  :: true ->
     d_step {
       seat = RESERVED;
       if
       :: seats[RESERVED].mine -> borrowed = seats[RESERVED].sitting
       :: else -> seats[RESERVED].mine = true; seats[RESERVED].sitting++
       fi
     }
  fi;
#ifdef WITHOUT_BORROWER_FENCE
  seats[seat].fenced = seats[seat].fenced || !borrowed;
#else
  seats[seat].fenced = true;  /* [C] */
#endif
  d_step { seats[seat].settled = true; unprotect(seat) };  /* it reports a new watermark */
  d_step {
    holding.seat = seat; holding.depth = depth;
#ifndef WITHOUT_BORROWING
    holding.borrowed = borrowed;
#endif
    seat = 0; depth = 0; borrowed = false
  }
}

inline give_back() {
  d_step {
    if
    :: seat != 0 && !borrowed -> release(seat)
    :: else
    fi;
    seat = 0; depth = 0; borrowed = false
  }
}

inline stand() {
  d_step { note_holding(); forget_holding() };
  give_back()
}

#if defined(WITHOUT_BORROWED_SEAT_TEST)
#define UNSEATED (seat == 0)
#elif defined(WITHOUT_SITTING_TEST)
#define UNSEATED (seat == 0 || (borrowed && !seats[seat].mine))
#else
#define UNSEATED (seat == 0 || (borrowed && (!seats[seat].mine || seats[seat].sitting != borrowed)))
#endif

/* Sections::hold(). */
inline sit_if_needed() {
  count = DEPTH;
  do
  :: d_step { note_holding() };
     if
     :: d_step { UNSEATED; seat = 0; borrowed = false; depth = count; sat = true }; sit()
     :: else ->
#ifndef WITHOUT_LOWERING
        if
        :: sat || depth < count -> break
        :: else ->
           atomic {
             if
             :: holding.seat == seat && holding.depth == depth && holding.borrowed == borrowed ->
                holding.depth = count - 1;
                break
             :: else
             fi
           }
        fi
#else
        break
#endif
     fi
  od;
  atomic { seat = 0; depth = 0; borrowed = false; count = 0; sat = false }
}

/* Handlers leave `scopes` as they found it, so only for `manual` must this be one step. */
inline add(counter, amount) {
#ifdef WITHOUT_ATOMIC_DEPTH
  count = counter;
  d_step { counter = count + amount; count = 0 }
#else
  counter = counter + amount
#endif
}

inline enter(counter) {
#ifdef WITHOUT_DEPTH_FIRST
  sit_if_needed();
  holding.depth++;
#endif
  add(counter, 1);
#ifndef WITHOUT_DEPTH_FIRST
  sit_if_needed()
#endif
}

inline leave(counter) {
  d_step { note_holding() };
  if
#ifdef WITHOUT_FORGETTING_FIRST
  :: depth == DEPTH -> give_back(); d_step { forget_holding() }
#else
  :: depth == DEPTH -> d_step { forget_holding() }; give_back()
#endif
  :: depth > DEPTH -> stand()
  :: else -> d_step { seat = 0; depth = 0; borrowed = false }
  fi;
  add(counter, -1)
}

inline forget_lost_exits(above) {
  if
  :: manual > above -> miscounted = true; manual = above
  :: else
  fi
}

inline read() {
  d_step {
    seats[CORE].covers = seats[CORE].covers | (PROTECTS(CORE) << _pid);
    seats[RESERVED].covers = seats[RESERVED].covers | (PROTECTS(RESERVED) << _pid)
  };
  d_step {
    assert((seats[CORE].covers | seats[RESERVED].covers) & (1 << _pid));
    seats[CORE].covers = seats[CORE].covers & ~(1 << _pid);
    seats[RESERVED].covers = seats[RESERVED].covers & ~(1 << _pid)
  }
}

proctype handler(byte interrupted) provided (running == _pid) {
  byte seat, depth, count, prior;
  byte borrowed;
  bool sat;
  prior = manual;
  if
  :: enter(scopes); read(); forget_lost_exits(prior); leave(scopes)
  :: enter(manual);
     read();
     if
     :: forget_lost_exits(prior + 1); leave(manual)
     :: d_step { exits_lost < LOST_EXITS && !repairing -> exits_lost++ }
     fi
  fi;
  d_step { prior = 0; running = interrupted; interrupted = 0 }
}

proctype thread() provided (running == _pid) {
  byte seat, depth, count, round;
  byte borrowed;
  bool sat;
  do
  :: round < 2 -> enter(scopes); read(); leave(scopes); round++
  :: else -> break
  od;
  /* A safe point. An exit lost during or after it would wait for the next. */
  repairing = true;
  if
  :: manual != 0 || miscounted ->
     forget_lost_exits(0);
     miscounted = false;
     stand();
#ifndef WITHOUT_SEAT_SEARCH
     d_step { release(CORE) };
     d_step { release(RESERVED) }
#endif
  :: else
  fi;
  stand();
  done = true
}

init {
  byte sent;
  running = run thread();
end:
  do
  :: atomic { sent < HANDLERS && !done -> sent++; running = run handler(running) }
  od
}
