/*
 * Commit against abort, across changes of coordinator: src/commit/{outbox,admission,open_versions,decision},
 * src/node/hosts/term_host.cpp and the conditional writes of src/catalog/guarded_catalog.cpp.
 *
 * The catalog is a store that never forgets; guard.pml checks that. There are no clocks: a term may be
 * claimed, a version aborted and a request carried out at any moment, and a deposed coordinator runs on.
 */
#include "common.pml"

/* Rules. */
#define term_check BIT(0)         /* A write lands only in the term that made it... */
#define sequence_check BIT(1)     /* ...and only straight after the write before it. */
#define output_gate BIT(2)        /* A ruling waits until the changes before it are durable. */
#define confirmation BIT(3)       /* An answer waits for proof of the term... */
#define fresh_proof BIT(4)        /* ...by a flush that began after the question came. */
#define takeover_abort BIT(5)     /* A new owner aborts the open versions of the old one... */
#define job_fence BIT(6)          /* ...and fences it. */
#define lowest_first BIT(7)       /* Only the lowest open ID commits. */
#define rising_ids BIT(8)         /* No ID opens at or below a committed one. */
#define resending BIT(9)          /* Writers send their receipts again to a new coordinator. */
#define later_ignored BIT(10)     /* A coordinator says nothing of a version that a later one opened. */

/* Goals. */
#define all_commit 1
#define commit_across_terms 2
#define commit_learnt_later 3
#define abort_loses_race 4
#define rival_commits 5
#define deposed_write_refused 6
#define newest_read 7

hidden byte outcome_is_final, verdict_is_true, ids_in_order, only_owner_commits, fenced_for_good;
hidden byte read_is_committed, read_is_fresh, everyone_is_told, outcome_is_known;

#ifndef TERMS
#define TERMS 2
#endif
#ifndef WRITERS
#define WRITERS 3
#endif
/* Two ways to keep a search small. READER=1 has a reader in place of deadlines and stray requests. With
 * WAKES=0, a deposed coordinator is dead, though its last request may still arrive. */
#ifndef READER
#define READER 0
#endif
#ifndef WAKES
#define WAKES 1
#endif
/* Each writer is one attempt. Job 1 writes versions 1 and 2. The last writer also writes version 2: for
 * job 2, which takes the run over, or with -DLAST_JOB=1 as a new attempt. */
#ifndef LAST_JOB
#define LAST_JOB 2
#endif
#define LAST (WRITERS - 1)
#define job_of(w) ((w) == LAST -> LAST_JOB : 1)
#define version_of(w) ((w) == 0 -> 1 : 2)

/* The keys of a ledger are the writers' records, then these. */
#define OWNER WRITERS
#define FENCE(job) (WRITERS + (job))
#define KEYS (WRITERS + 3)

/* States of a record, and verdicts. */
#define NONE 0
#define OPEN 1
#define COMMITTED 2
#define ABORTED 3
#define UNKNOWN 4

/* How much of a writer's story a coordinator has heard. */
#define BEGUN 1
#define FINISHED 2

/* What a held output waits for. */
#define THIS_FLUSH 1
#define NEXT_FLUSH 2

#define MOST_CHANGES 12

typedef Coordinator {
  bool serving;
  byte sequence;
  byte ledger[KEYS];
  byte heard[WRITERS];
  byte changes[MOST_CHANGES]; /* Not yet known to be durable, oldest first: 4 * key + value. */
  byte queued;                /* How many those are... */
  byte in_flush;              /* ...and how many of them belong to the flush under way. */
  bool flushing;
  bool wrote;                 /* That flush had changes. */
  bool replied;               /* The catalog's yes to its current request is on the way. */
  byte after_this[WRITERS];   /* Held verdicts. */
  byte after_next[WRITERS];
  byte answer_after;
}
Coordinator coordinators[TERMS + 1]; /* By term. */
#define me coordinators[t]

byte stored[KEYS];
byte head_term, head_sequence;
byte stray_term, stray_sequence, stray_change; /* A copy of a request, which may arrive at any later time. */

byte told[WRITERS];
bool timed_out; /* One version has been aborted by a deadline or a user. */
bool asked;     /* The one reader has asked for the newest version. */
byte answer, newest_when_asked;
byte opened_in_first_term, past_owners; /* Only for goals and promises. */

byte t, w;
hidden byte i, newest, key, value;

#define find_newest(records) \
  newest = (records[LAST] == COMMITTED || records[1] == COMMITTED -> 2 : (records[0] == COMMITTED))

/* ---- The catalog ---- */

#define accepts(term, number) \
  ((!rule(term_check) || head_term == term) && (!rule(sequence_check) || head_sequence == number))

inline land(term, number, put) {
  key = put / 4;
  value = put % 4;
  printf("catalog: key %d becomes %d, from term %d\n", key, value, term);
  if
  :: key < WRITERS && stored[key] != value ->
     promise(outcome_is_final, stored[key] == NONE || stored[key] == OPEN);
     if
     :: value == COMMITTED ->
        find_newest(stored);
        promise(ids_in_order, version_of(key) > newest);
        promise(only_owner_commits, stored[OWNER] == job_of(key));
        promise(verdict_is_true, told[key] != ABORTED);
        goal(commit_across_terms, term > 1 && HAS(opened_in_first_term, key))
     :: value == OPEN && term == 1 && GOAL == commit_across_terms ->
        opened_in_first_term = opened_in_first_term | BIT(key)
     :: else
     fi
  :: key == OWNER && stored[OWNER] != value ->
     promise(fenced_for_good, !HAS(past_owners, value));
     past_owners = past_owners | BIT(value)
  :: else
  fi;
  stored[key] = value;
  head_term = term;
  head_sequence = number + 1
}

inline drop_stray() { stray_term = 0; stray_sequence = 0; stray_change = 0 }

/* ---- Outputs ---- */

inline deliver(writer, verdict) {
  printf("term %d tells writer %d: %d\n", t, writer, verdict);
  promise(verdict_is_true, (verdict != COMMITTED || stored[writer] == COMMITTED) &&
                           (verdict != ABORTED || stored[writer] != COMMITTED) &&
                           (verdict != ABORTED || stored[writer] == ABORTED || told[writer] != OPEN));
  promise(outcome_is_known, verdict != UNKNOWN);
  told[writer] = (told[writer] <= OPEN -> verdict : told[writer])
}

inline deliver_answer() {
  printf("term %d answers: version %d\n", t, answer);
  find_newest(stored);
  promise(read_is_committed, answer <= newest);
  promise(read_is_fresh, answer >= newest_when_asked);
  goal(newest_read, t > 1 && answer == 2);
  answer = 0;
  newest_when_asked = 0;
  me.answer_after = 0
}

/* The flush that carries the last change so far, if it is not done. */
#define last_write (me.queued > me.in_flush -> NEXT_FLUSH : (me.wrote -> THIS_FLUSH : 0))

inline tell(writer, verdict) {
  if
  :: rule(output_gate) && last_write == NEXT_FLUSH -> me.after_next[writer] = verdict
  :: rule(output_gate) && last_write == THIS_FLUSH -> me.after_this[writer] = verdict
  :: else -> deliver(writer, verdict)
  fi
}

/* ---- The coordinator's decisions ---- */

inline save(k, v) {
  me.ledger[k] = v;
  me.changes[me.queued] = 4 * (k) + v;
  me.queued++
}

inline record(writer, state) {
  save(writer, state);
  tell(writer, state)
}

hidden byte other;

inline begin_version() {
  if
  :: me.ledger[OWNER] != job_of(w) ->
     for (other : 0 .. LAST) {
       if
       :: rule(takeover_abort) && me.ledger[other] == OPEN -> record(other, ABORTED)
       :: else
       fi
     }
     if
     :: rule(job_fence) && me.ledger[OWNER] != 0 -> save(FENCE(me.ledger[OWNER]), 1)
     :: else
     fi;
     save(OWNER, job_of(w))
  :: else
  fi;
  for (other : 0 .. LAST) {
    if
    :: me.ledger[other] == OPEN && version_of(other) == version_of(w) -> record(other, ABORTED)
    :: else
    fi
  }
  record(w, OPEN)
}

#define superseded \
  (w != LAST && job_of(w) == LAST_JOB && version_of(w) == version_of(LAST) && me.ledger[LAST] != NONE)

/* Admission::consider. A writer that knows its transaction has finished by the time it reports again. */
inline consider() {
  printf("term %d hears writer %d\n", t, w);
  me.heard[w] = (told[w] == OPEN -> FINISHED : BEGUN);
  find_newest(me.ledger);
  if
  :: told[w] == OPEN && me.ledger[w] == NONE ->
     if
     :: !rule(later_ignored) -> tell(w, UNKNOWN)
     :: else
     fi
  :: me.ledger[w] != NONE ->
     goal(commit_learnt_later, me.ledger[w] == COMMITTED);
     other = me.ledger[w];
     tell(w, other)
  :: else ->
     if
     :: (rule(rising_ids) && version_of(w) <= newest) || superseded || me.ledger[FENCE(job_of(w))] ->
        tell(w, ABORTED)
     :: else -> begin_version()
     fi
  fi
}

#define has_news(w) \
  (told[w] <= OPEN && me.heard[w] <= told[w] && (rule(resending) || t == 1 || told[w] == NONE))
#define open_below(o) (o < WRITERS && me.ledger[o] == OPEN && version_of(o) < version_of(w))
#define may_commit \
  (me.ledger[w] == OPEN && me.heard[w] == FINISHED && !(rule(lowest_first) && open_below(0)))

/* ---- Flushes ---- */

inline begin_flush() {
  me.flushing = true;
  me.in_flush = me.queued;
  me.wrote = me.queued > 0;
  for (i : 0 .. LAST) {
    me.after_this[i] = me.after_next[i];
    me.after_next[i] = NONE
  }
  me.answer_after = (me.answer_after -> THIS_FLUSH : 0)
}

inline end_flush() {
  me.flushing = false;
  me.wrote = false;
  for (other : 0 .. LAST) {
    if
    :: me.after_this[other] != NONE ->
       deliver(other, me.after_this[other]);
       me.after_this[other] = NONE
    :: else
    fi
  }
  if
  :: me.answer_after == THIS_FLUSH -> deliver_answer()
  :: else
  fi
}

/* A long flush is cut into transactions anywhere, so here each change is one. */
inline take_reply() {
  me.replied = false;
  me.sequence++;
  me.queued--;
  me.in_flush--;
  for (i : 0 .. MOST_CHANGES - 2) { me.changes[i] = me.changes[i + 1] }
  if
  :: me.in_flush == 0 -> end_flush()
  :: else
  fi
}

inline end_term() {
  printf("term %d ends\n", t);
  answer = (me.answer_after -> 0 : answer);
  newest_when_asked = (me.answer_after -> 0 : newest_when_asked);
  me.serving = false; me.flushing = false; me.wrote = false; me.replied = false;
  me.sequence = 0; me.queued = 0; me.in_flush = 0; me.answer_after = 0;
  for (i : 0 .. KEYS - 1) { me.ledger[i] = 0 }
  for (i : 0 .. MOST_CHANGES - 1) { me.changes[i] = 0 }
  for (i : 0 .. LAST) { me.heard[i] = 0; me.after_this[i] = 0; me.after_next[i] = 0 }
  skip
}

#define sending (me.in_flush > 0 && !me.replied)
#define landed_before (head_term == t && head_sequence == me.sequence + 1)
#define flush_wanted (!me.flushing && (me.queued > 0 || me.answer_after))

/* The highest term so far. */
byte claimed;

inline coordinator_step() {
  if
  :: d_step { flush_wanted -> begin_flush() }
  :: d_step { sending && accepts(t, me.sequence) ->
       land(t, me.sequence, me.changes[0]);
       me.replied = true }
  :: d_step { sending && !accepts(t, me.sequence) ->
       if
       :: landed_before -> me.replied = true
       :: else -> goal(deposed_write_refused, me.changes[0] % 4 == COMMITTED); end_term()
       fi }
  :: d_step { !READER && sending && stray_term == 0 ->
       stray_term = t; stray_sequence = me.sequence; stray_change = me.changes[0] }
  :: d_step { me.replied -> take_reply() }
  :: d_step { me.flushing && !me.wrote ->
       if
       :: head_term == t -> end_flush()
       :: else -> end_term()
       fi }
  :: d_step { t < claimed -> end_term() }
  :: d_step { READER && !asked ->
       asked = true;
       find_newest(stored); newest_when_asked = newest;
       find_newest(me.ledger); answer = newest;
       me.answer_after = (!rule(confirmation) -> last_write :
                          (!rule(fresh_proof) && me.flushing && me.queued == me.in_flush ->
                           THIS_FLUSH : NEXT_FLUSH));
       if
       :: me.answer_after == 0 -> deliver_answer()
       :: else
       fi }
  :: select (w : 0 .. LAST);
     if
     :: d_step { has_news(w) -> consider() }
     :: d_step { may_commit -> record(w, COMMITTED) }
     :: d_step { !READER && !timed_out && me.ledger[w] == OPEN ->
          timed_out = true;
          goal(abort_loses_race, stored[w] == COMMITTED);
          record(w, ABORTED) }
     :: else
     fi
  fi
}

/* When the newest coordinator has nothing left to do but wait for a deadline, every writer has an outcome. */
inline check_progress() {
  t = claimed;
  everyone_is_told = flush_wanted || me.flushing;
  for (w : 0 .. LAST) { everyone_is_told = everyone_is_told || has_news(w) || may_commit }
  if
  /* Removing another rule is meant to show a wrong outcome, which a hang found first would hide. */
  :: claimed > 0 && !everyone_is_told && ((WITHOUT) & ~resending) == 0 ->
     for (w : 0 .. LAST) { promise(everyone_is_told, told[w] > OPEN) }
  :: else
  fi;
  goal(all_commit, told[0] == COMMITTED && told[1] == COMMITTED);
  goal(rival_commits, told[LAST] == COMMITTED && stored[0] == ABORTED && stored[FENCE(1)]);
  t = 0;
  w = 0
}

active proctype cluster() {
  do
  :: atomic {
       if
       :: d_step { claimed < TERMS ->
            t = claimed;
            if
            :: !WAKES && me.serving -> end_term()
            :: else
            fi;
            claimed++;
            t = claimed;
            printf("term %d is claimed\n", t);
            head_term = t;
            head_sequence = 0;
            for (i : 0 .. KEYS - 1) { me.ledger[i] = stored[i] }
            me.serving = true }
       :: d_step { stray_term != 0 ->
            if
            :: accepts(stray_term, stray_sequence) -> land(stray_term, stray_sequence, stray_change)
            :: else
            fi;
            drop_stray() }
       :: select (t : 1 .. TERMS);
          if
          :: me.serving -> coordinator_step()
          :: else
          fi
       fi;
       d_step {
         /* Under both checks the head never returns to a value, so a copy that misses now always will. */
         if
         :: rule(term_check) && rule(sequence_check) && !accepts(stray_term, stray_sequence) -> drop_stray()
         :: else
         fi;
         check_progress()
       }
     }
  od
}
