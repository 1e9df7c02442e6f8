/* The classifier's writer lock (src/classifier/write/writer_lock.hpp). Two writers each give one rule a new match, and either may take
 * the lock from the other at any moment. A third replaces the rule in place, through a lane. The first may be
 * killed between the steps of its change, and the first and third may stop for ever. Each change adds 1 to the rule's value.
 *
 * Safety: one version is visible in the current epoch, and its value counts the changes that have committed.
 * Liveness: the second writer commits. Memory is sequentially consistent. Rebuilds, switches, spare workspaces, totals and
 * readers of earlier epochs are left out.
 *
 * WITHOUT_CHECK (safety): a writer does not check its lock after it has entered a slot in its journal.
 * WITHOUT_PLUG (safety): recovery leaves empty the slot that a paused writer is about to fill.
 * WITHOUT_REVIVAL (safety): recovery leaves alone the lifetime that a paused writer is about to end.
 * WITHOUT_OUTRUN (safety): a lock holder ignores a replacement that is paused in its lane.
 * WITHOUT_TAKING (liveness): the lock is never taken from a writer that is alive. */

#define WORKSPACES 3
#define LANE WORKSPACES /* the third writer's; each workspace has a lane too */
#define SLOTS 5
#define PLUG 15

/* The phase. */
byte epoch = 1, workspace, source;
bool mixed;

/* By workspace. A journal has two entries. */
bool locked[WORKSPACES], held[WORKSPACES], interrupted[WORKSPACES], staged[WORKSPACES];
byte next_epoch[WORKSPACES], touched[WORKSPACES], touched_slot[2 * WORKSPACES], touched_block[2 * WORKSPACES];

byte lane_block[WORKSPACES + 1], lane_slot[WORKSPACES + 1], lane_epoch[WORKSPACES + 1];

/* A slot holds 0, PLUG or a block. A lifetime is birth + 16 * death, with 256 if it was revived. */
byte slot[SLOTS], value[PLUG + 1];
short life[PLUG + 1];
#define BIRTH(l) ((l) % 16)
#define DEATH(l) ((l) / 16 % 16)
#define INCLUDES(l, e) (BIRTH(l) <= (e) && (DEATH(l) == 0 || DEATH(l) > (e)))
#define SEEN(s, e) (slot[s] != 0 && slot[s] != PLUG && INCLUDES(life[slot[s]], e))
#define FIND(e) (SEEN(0, e) -> 0 : (SEEN(1, e) -> 1 : (SEEN(2, e) -> 2 : (SEEN(3, e) -> 3 : 4))))
#define VISIBLE (SEEN(0, epoch) + SEEN(1, epoch) + SEEN(2, epoch) + SEEN(3, epoch) + SEEN(4, epoch))
#define VACANT (slot[0] == 0 -> 0 : (slot[1] == 0 -> 1 : (slot[2] == 0 -> 2 : (slot[3] == 0 -> 3 : 4))))

byte commits;
bool done;

#ifdef LIVENESS
ltl commits_in_the_end { <> done }
#define MAY_STOP(who) if :: skip :: who -> goto stopped fi
#else
#define MAY_STOP(who) skip /* to stop reaches no new state */
#endif
inline may_stop_or_die() {
  if
  :: true -> MAY_STOP(first)
  :: atomic { first -> locked[me] = false; goto stopped }
  fi
}

inline check() { assert(VISIBLE == 1 && value[slot[FIND(epoch)]] == commits) }
inline keep_lock() { if :: workspace == me :: else -> goto leave fi }
inline set_phase(e, m, commit) {
  if
  :: atomic { workspace == me -> epoch = e; mixed = m; commits = commits + commit; done = done || (commit && !first); check() }
  :: else -> goto leave
  fi
}
inline swap(at, from, to) { d_step { slot[at] = (slot[at] == from -> to : slot[at]); check() } }
inline plug(at) { if :: atomic { slot[at] == 0 && workspace == me }; swap(at, 0, PLUG) :: else fi }

inline touch(at, block) {
  d_step { touched_slot[2 * me + touched[me]] = at; touched_block[2 * me + touched[me]] = block; touched[me]++ };
#ifndef WITHOUT_CHECK
  keep_lock()
#endif
}

/* Editor::clear_lanes(). A lane's writer either finishes, or finds the version replaced by a copy. */
inline clear_lanes() {
  i = (mixed -> LANE + 1 : 0);
  do
  :: atomic { i <= LANE && (i == me || lane_block[i] == 0 || lane_epoch[i] != epoch) -> i++ }
  :: atomic { i <= LANE && i != me && lane_block[i] != 0 && lane_epoch[i] == epoch -> old = lane_block[i]; at = lane_slot[i] };
     if
     :: lane_block[i] != old
#ifndef WITHOUT_OUTRUN
     :: atomic { slot[at] == old -> fresh++; life[fresh] = life[old]; value[fresh] = value[old] };
        d_step { lane_block[me] = old; lane_slot[me] = at; lane_epoch[me] = epoch };
        keep_lock();
        swap(at, old, fresh);
        d_step { lane_block[me] = 0; lane_slot[me] = 0; lane_epoch[me] = 0 }
     :: slot[at] != old
#else
     :: skip
#endif
     fi;
     d_step { i++; old = 0; at = 0 }
  :: atomic { i > LANE -> i = 0; break }
  od
}

/* Editor::abandon(). */
inline abandon() {
  do
  :: atomic { i < touched[me] -> at = touched_slot[2 * me + i]; old = touched_block[2 * me + i] };
#ifndef WITHOUT_PLUG
     plug(at);
#endif
     if
     :: atomic { slot[at] == old -> seen = life[old] };
        keep_lock();
        atomic {
          if
          :: life[old] != seen
          :: life[old] == seen && BIRTH(seen) == next_epoch[me] -> life[old] = 17 * next_epoch[me]; i++
#ifdef WITHOUT_REVIVAL
          :: life[old] == seen && BIRTH(seen) != next_epoch[me] && DEATH(seen) == 0 -> i++
#endif
          :: else -> life[old] = 256 + next_epoch[me] - 1; i++
          fi;
          check()
        }
     :: else -> i++
     fi
  :: atomic { i >= touched[me] -> i = 0; break }
  od;
  set_phase(next_epoch[me], true, 0)
}

/* Editor::unlink_dead(). */
inline unlink_dead() {
  do
  :: atomic { touched[me] > 0 -> at = touched_slot[2 * me + touched[me] - 1]; old = touched_block[2 * me + touched[me] - 1] };
     seen = (slot[at] == old -> DEATH(life[old]) : 0);
     keep_lock();
     if :: seen != 0 -> swap(at, old, 0) :: else fi;
     d_step { touched[me]--; at = 0; old = 0; seen = 0 }
  :: else -> break
  od;
  set_phase(next_epoch[me], false, 0);
  staged[me] = false
}

proctype writer(bool first) {
  byte me, i, at, old, vacant, fresh = (first -> 2 : 5);
  short seen;
again:
  if
  :: atomic { !locked[workspace] -> me = workspace; locked[me] = true };
     d_step { interrupted[me] = interrupted[me] || held[me]; held[me] = true }
#ifndef WITHOUT_TAKING
  :: atomic {
       locked[workspace] -> me = 0;
       do :: me == workspace || me == source || locked[me] -> me++ :: else -> break od;
       locked[me] = true; held[me] = true; workspace = me
     }
#endif
  fi;
  may_stop_or_die();
  /* WriterLock::inherit(). */
  if
  :: atomic { source != me -> at = source; staged[me] = staged[at] };
     d_step {
       next_epoch[me] = next_epoch[at]; touched[me] = touched[at]; interrupted[me] = true;
       for (i : 0 .. 1) { touched_slot[2 * me + i] = touched_slot[2 * at + i]; touched_block[2 * me + i] = touched_block[2 * at + i] };
       i = 0; at = 0
     };
     if :: atomic { workspace == me -> source = me } :: else -> goto leave fi
  :: else
  fi;
  /* Editor::settle(). */
  seen = (staged[me] && epoch < next_epoch[me]);
  keep_lock();
  clear_lanes();
  if
  :: seen -> abandon()
  :: !seen && interrupted[me] && !staged[me] -> set_phase(epoch + 1, false, 0)
  :: else
  fi;
  interrupted[me] = false;
  if :: staged[me] -> unlink_dead() :: else fi;
  /* Editor::change(). */
  d_step { next_epoch[me] = epoch + 1; touched[me] = 0; at = FIND(epoch); old = slot[at] };
  keep_lock();
  staged[me] = true;
  set_phase(next_epoch[me] - 1, true, 0);
  d_step { fresh++; life[fresh] = next_epoch[me]; value[fresh] = value[old] + 1; vacant = VACANT };
  touch(vacant, fresh);
  may_stop_or_die();
  if :: atomic { slot[vacant] == 0 -> slot[vacant] = fresh; check() } :: else -> goto leave fi;
  seen = life[old];
  touch(at, old);
  may_stop_or_die();
  if :: atomic { life[old] == seen -> life[old] = seen % 16 + 16 * next_epoch[me]; check() } :: else -> goto leave fi;
  set_phase(next_epoch[me], true, 1);
  may_stop_or_die();
  unlink_dead();
leave:
  atomic { held[me] = false; locked[me] = false; i = 0; at = 0; old = 0; seen = 0; vacant = 0; me = 0 };
  if :: !first && !done -> goto again :: else fi;
stopped:
  atomic { me = 0; at = 0; old = 0; seen = 0; vacant = 0; fresh = 0 }
}

/* Writer::prepare() and Writer::commit_beside_others(). */
proctype replacer() {
  byte at, old, in_epoch, in_workspace;
end:
  atomic { !mixed && workspace == source -> in_epoch = epoch; in_workspace = workspace; at = FIND(epoch); old = slot[at] };
  d_step { lane_block[LANE] = old; lane_slot[LANE] = at; lane_epoch[LANE] = in_epoch };
  if
  :: !held[in_workspace] && !interrupted[in_workspace];
     if
     :: epoch == in_epoch && !mixed && workspace == in_workspace;
        MAY_STOP(true);
        d_step {
          if
          :: slot[at] == old -> life[2] = in_epoch; value[2] = value[old] + 1; slot[at] = 2; commits++; check()
          :: else
          fi
        }
     :: else
     fi
  :: else
  fi;
  d_step { lane_block[LANE] = 0; lane_slot[LANE] = 0; lane_epoch[LANE] = 0; at = 0; old = 0; in_epoch = 0; in_workspace = 0 };
stopped:
  skip
}

init { atomic { slot[0] = 1; life[1] = 1; run writer(true); run writer(false); run replacer() } }
