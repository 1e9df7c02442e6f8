/* The door: src/host/read/door.hpp, and the entries of sections.cpp. A thread runs two guards, and signal handlers
 * land between any two of its steps, or of each other's. An agent closes the door, waits until it lists no reader,
 * and opens it again, twice over.
 *
 * Safety: a context that reads is in the tree, and none reads between a count of no readers and the next opening.
 * Liveness: the readers drain, so the agent finishes.
 *
 * WITHOUT_TRYING_AGAIN (safety): a waiter that finds the door closed once more gives up, and reads all the same.
 * WITHOUT_SECOND_LOOK (safety): an entrant does not read the word again after it has changed its state.
 * WITHOUT_LEAVING_TO_WAIT (liveness): a handler waits at the door while the state beneath it is changing.
 * WITHOUT_GOING_ON (safety): a handler leaves the tree to wait, though the one beneath it has borrowed and reads. */

#define OUT 0
#define CHANGING 1
#define BORROWED 2
#define IN 3

byte section;
bool in_tree;
bool closed;
bool counted;  /* the agent has found no reader since it closed the door */
byte readers;  /* a bit for each context that has been in the tree since its read began */
byte running;  /* the context on top of the stack */
bool done, finished;

#ifdef LIVENESS
ltl drains { <> finished }
#endif

inline leave_tree() {
  do
  :: section = CHANGING;
     d_step { in_tree = false; readers = 0 };
     atomic { if :: section == CHANGING -> section = OUT; break :: else fi }
  od
}

inline borrow() {
  do
  :: in_tree = true;
     if
#ifdef WITHOUT_GOING_ON
     :: !closed -> break
#else
     :: seen == BORROWED || !closed -> break
#endif
     :: else
     fi;
#ifndef WITHOUT_LEAVING_TO_WAIT
     leave_tree();
#endif
     !closed;
     section = CHANGING
  od;
  section = BORROWED
}

inline hold() {
  do
  :: seen = section;
     if
     :: seen == IN -> break
     :: seen == CHANGING || seen == BORROWED -> borrow(); break
     :: seen == OUT && closed ->
        !closed;
#ifdef WITHOUT_TRYING_AGAIN
        if :: closed -> break :: else fi
#endif
     :: seen == OUT && !closed ->
        section = CHANGING;
        in_tree = true;
        if
#ifndef WITHOUT_SECOND_LOOK
        :: closed -> leave_tree()
#endif
        :: else -> section = IN; owner = true; break
        fi
     fi
  od;
  seen = 0
}

inline guarded_read() {
  hold();
  readers = readers | (in_tree << _pid);
  atomic { assert((readers & (1 << _pid)) && !counted); readers = readers & ~(1 << _pid) };
  if :: owner -> owner = false; leave_tree() :: else fi
}

proctype handler(byte beneath) provided (running == _pid) {
  byte seen;
  bool owner;
  guarded_read();
  running = beneath
}

proctype thread() provided (running == _pid) {
  byte seen, round;
  bool owner;
  do
  :: round < 2 -> guarded_read(); round++
  :: else -> break
  od;
  done = true
}

proctype agent() {
  byte round;
  do
  :: round < 2 -> closed = true; atomic { section == OUT -> counted = true }; atomic { counted = false; closed = false }; round++
  :: else -> break
  od;
  finished = true
}

init {
  byte sent;
  atomic { running = run thread(); run agent() };
end:
  do
  :: atomic { sent < 2 && !done -> sent++; running = run handler(running) }
  od
}
