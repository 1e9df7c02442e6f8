/* Nesting: src/host/read/sections.cpp on an idle processor. The thread runs two guards, and signal handlers land
 * between any two of its steps, or of each other's. One handler may lose its exit. A sampler evicts the processor
 * whenever it is outside its sections.
 *
 * Safety: a context that reads has a word that is active and linked, and that neither goes idle nor reports until
 * the read is over. parking.pml and idle.pml show that this protects it.
 * Liveness: after its safe point the processor is out of the tree.
 *
 * WITHOUT_CHANGING (safety): a handler takes an unfinished entry or exit for a section.
 * WITHOUT_OWNER (safety): a handler ends the section of the context that it interrupted.
 * WITHOUT_LOWERING (safety): a lost exit stays the owner, so a later handler ends the section of another.
 * WITHOUT_DISOWNING (safety): a handler ends its section in steps, while a later one can take it for its own.
 * WITHOUT_BORROWERS_COUNT (safety): a handler that finds an unfinished entry does not change the word.
 * WITHOUT_LEAVING_AGAIN (liveness): a leaver ignores a handler that came between its steps. */

#if defined(LIVENESS) && !defined(HANDLERS)
#define HANDLERS 2
#define LOST_EXITS 1
#elif !defined(HANDLERS)
#define HANDLERS 3
#define LOST_EXITS 1
#endif

#define OUT 0
#define READY 1
#define CHANGING 2
#define BORROWED 3
#define IN(owner) (4 + (owner))

byte section;
bool in_tree, linked;
bool stayed;  /* its word asks for a sampler */
bool sampled;  /* the word is as the sampler read it */
byte readers;  /* a bit for each context that has been covered since its read began */
byte trampolines, manual;
byte running;  /* the context on top of the stack */
byte exits_lost;
bool repairing, done;

#define LEVEL (trampolines + manual)

#ifdef LIVENESS
ltl leaves_the_tree { <> [] (done && !in_tree) }
#endif

inline go_idle() { d_step { in_tree = false; stayed = false; linked = false; sampled = false; readers = 0 } }
inline activate() { d_step { in_tree = true; sampled = false } }
inline report() { readers = 0 }

inline hold() {
  do
  :: seen = section;
     if
#ifdef WITHOUT_CHANGING
     :: seen == CHANGING -> break
#endif
     :: seen >= IN(0) ->
#ifdef WITHOUT_LOWERING
        break
#else
        if
        :: seen <= IN(level) -> break
        :: else -> atomic { if :: section == seen -> section = IN(level); break :: else fi }
        fi
#endif
     :: seen == CHANGING || seen == BORROWED ->
#ifdef WITHOUT_BORROWERS_COUNT
        if :: !in_tree -> activate() :: else fi;
#else
        if :: !in_tree || seen == CHANGING -> activate() :: else fi;
#endif
        linked = true;
        section = BORROWED;
        break
     :: seen == READY -> atomic { if :: section == READY -> section = IN(level) :: else -> seen = 0 fi };
        if :: seen == READY -> report(); break :: else fi
     :: seen == OUT -> atomic { if :: section == OUT -> section = CHANGING; seen = 1 :: else fi };
        if :: seen == 1 -> activate(); linked = true; section = IN(level); report(); break :: else fi
     fi
  od;
  seen = 0
}

inline leave_tree() {
  do
  :: section = CHANGING;
     go_idle();
#ifdef WITHOUT_LEAVING_AGAIN
     section = OUT; break
#else
     atomic { if :: section == CHANGING -> section = OUT; break :: else fi }
#endif
  od
}

inline release() { if :: report(); atomic { section = READY; stayed = true } :: leave_tree() fi }

inline end_interrupt() {
  level = LEVEL;
#ifdef WITHOUT_OWNER
  if :: section >= IN(0) -> release() :: else fi;
#elif defined(WITHOUT_DISOWNING)
  if :: section >= IN(level) -> release() :: else fi;
#else
  atomic { if :: section >= IN(level) -> section = IN(0); level = 0 :: else fi };
  if :: level == 0 -> release() :: else fi;
#endif
  level = 0
}

inline forget_lost_exits(above) { if :: manual > above -> manual = above :: else fi }

inline read() {
  readers = readers | ((in_tree && linked) << _pid);
  atomic { assert(readers & (1 << _pid)); readers = readers & ~(1 << _pid) }
}

proctype handler(byte interrupted) provided (running == _pid) {
  byte seen, level, prior;
  prior = manual;
  if
  :: trampolines++; level = LEVEL; hold(); read(); forget_lost_exits(prior); end_interrupt(); trampolines--
  :: atomic { prior = manual; manual++ };
     level = LEVEL; hold(); read();
     if
     :: forget_lost_exits(prior + 1); end_interrupt(); manual--
     :: d_step { exits_lost < LOST_EXITS && !repairing -> exits_lost++ }
     fi
  fi;
  atomic { prior = 0; level = 0; running = interrupted }
}

proctype thread() provided (running == _pid) {
  byte seen, level, round;
  do
  :: round < 2 ->
     atomic { seen = section; if :: seen == READY -> section = IN(0) :: else fi };  /* the inlined entry */
     if :: seen != READY -> hold() :: else -> seen = 0 fi;
     read();
     if :: LEVEL == 0 -> release() :: else -> section = IN(1) fi;
     round++
  :: else -> break
  od;
  /* A safe point. An exit lost during or after it would wait for the next. */
  repairing = true;
  forget_lost_exits(0);
  leave_tree();
  done = true
}

proctype sampler() {
  bool evicting;
  byte tries;
end:
  do
  :: atomic { tries < 1 && in_tree && !repairing -> tries++; sampled = true };
     d_step { evicting = section <= READY; section = (evicting -> OUT : section) };
     atomic { if :: evicting && sampled -> go_idle() :: else fi; evicting = false; sampled = false }
  :: atomic { done && section <= READY && in_tree && stayed -> section = OUT; go_idle() }
  od
}

init {
  byte sent;
  atomic { running = run thread(); run sampler() };
end:
  do
  :: atomic { sent < HANDLERS && !done -> sent++; running = run handler(running) }
  od
}
