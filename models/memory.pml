/* Shared memory with a store buffer for each thread.
 *
 * It is weaker than x86 where Arm is: the write of a compare-and-swap waits in the buffer too, so later loads
 * can pass it unless a fence follows. Only one thread at a time has buffered writes to a word, as only one cache
 * owns a line. Buffers drain when that could be noticed: at another thread's access, by any amount.
 *
 * The including file defines THREADS and WORDS. Words are numbered from 1. Each thread has a variable `me`. */

#define DEPTH 3
#define NOBODY 0

typedef Buffer { byte word[DEPTH]; byte value[DEPTH] }

Buffer buffer[THREADS + 1];
byte visible[WORDS + 1];  /* what other threads see */
byte newest[WORDS + 1];   /* with buffered writes */
byte holder[WORDS + 1];   /* the thread that has buffered writes to the word */
byte drained_thread, drained_word;

#define HELD_BY_OTHER(w) (holder[w] != NOBODY && holder[w] != me)

inline drain_oldest(thread) {
  drained_thread = thread;
  drained_word = buffer[drained_thread].word[0];
  visible[drained_word] = buffer[drained_thread].value[0];
  buffer[drained_thread].word[0] = buffer[drained_thread].word[1];
  buffer[drained_thread].value[0] = buffer[drained_thread].value[1];
  buffer[drained_thread].word[1] = buffer[drained_thread].word[2];
  buffer[drained_thread].value[1] = buffer[drained_thread].value[2];
  buffer[drained_thread].word[2] = 0;
  buffer[drained_thread].value[2] = 0;
  if
  :: buffer[drained_thread].word[0] != drained_word && buffer[drained_thread].word[1] != drained_word ->
     holder[drained_word] = NOBODY
  :: else
  fi;
  drained_thread = 0;
  drained_word = 0
}

inline own(w) {
  do
  :: HELD_BY_OTHER(w) -> drain_oldest(holder[w])
  :: else -> break
  od;
  skip
}

inline push(w, v) {
  if
  :: buffer[me].word[DEPTH - 1] != 0 -> drain_oldest(me)
  :: else
  fi;
  newest[w] = v;
  holder[w] = me;
  if
  :: buffer[me].word[0] == 0 -> buffer[me].word[0] = w; buffer[me].value[0] = newest[w]
  :: buffer[me].word[0] != 0 && buffer[me].word[1] == 0 -> buffer[me].word[1] = w; buffer[me].value[1] = newest[w]
  :: else -> buffer[me].word[2] = w; buffer[me].value[2] = newest[w]
  fi
}

inline drain_all() {
  do
  :: buffer[me].word[0] != 0 -> drain_oldest(me)
  :: else -> break
  od;
  skip
}

inline initially(w, v) { visible[w] = v; newest[w] = v }

/* For use inside an atomic step: after it, SEEN(w) is what a load gives. */
#define SEEN(w) (holder[w] == me -> newest[w] : visible[w])
inline look(w) {
  do
  :: d_step { HELD_BY_OTHER(w) -> drain_oldest(holder[w]) }
  :: break
  od
}

inline load(w, into) { atomic { look(w); into = SEEN(w) } }
inline store(w, v) { d_step { own(w); push(w, v) } }
inline fence() { d_step { drain_all() } }

/* One atomic step: if `condition` holds of newest[w], writes v. */
inline swap_if(w, condition, v, done) {
  d_step {
    own(w);
    if
    :: condition -> push(w, v); done = true
    :: else -> done = false
    fi
  }
}

inline update_if(w, condition, v) {
  d_step {
    own(w);
    if
    :: condition -> push(w, v)
    :: else
    fi
  }
}

inline raise(w, v) { update_if(w, newest[w] < v, v) }
