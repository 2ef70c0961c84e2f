/*
 * The catalog's guard: src/catalog/{rules,roster,quorum}.cpp over an abstract Raft.
 *
 * Raft. The entries that were ever committed form a tree, numbered in order of birth, and a log is the path
 * to one of them. A higher number stands for a later term or index. In one step, a member wins the votes
 * of a majority of its own voters, none with a later log, and commits an entry on them. With sound disks
 * the tree is a line. An entry is a record or a change of one voter.
 *
 * Keepers. Any member may stop at any time, so all may. A keeper learns of any roster at any time or never,
 * and hears any subset of the nodes, which covers partitions, pauses and nodes that stay dead. So a removed
 * member may run on for ever, and be in touch with members whose nodes its keeper does not hear.
 */
#include "common.pml"

/* Rules. */
#define guard_count_rule BIT(0)   /* A record counts once 4 of 5 voters have it, not 3. */
#define restart_rule BIT(1)       /* A stopped member rejoins as a learner, or resumes with enough others. */
#define floor_rule BIT(2)         /* An answer below the highest guarded revision is refused. */
#define resume_count BIT(3)       /* "Enough others" is the guard count, not a majority... */
#define empty_is_absent BIT(4)    /* ...and does not include empty disks. */
#define old_voters BIT(5)         /* A disk with an old roster resumes only if it accounts for its voters. */
#define settled_guard BIT(6)      /* A record must also be guarded in a settled roster. */
#define live_guard BIT(7)         /* ...as well as in the roster of a member that has it. */
#define settled_change BIT(8)     /* The voters change only when the last change has settled. */
#define ousted_stop BIT(9)        /* A member stops when its keeper learns that it has lost its seat. */
#define same_record BIT(10)       /* A holder shows the record itself, not just as high a revision. */
#define settled_first BIT(11)     /* A sighting counts for a roster only if that had settled by then. */
#define grown_settles BIT(12)     /* Records need the old voters until their disks show a promotion. */
#define lasting_roster BIT(13)    /* A disk's roster is one that its member cannot forget. */
#define removed_stopped BIT(14)   /* A disk two changes behind waits to see all removed voters stopped. */
#define departures BIT(15)        /* A voter that came and went counts as two changes. */
#define shown_settles BIT(16)     /* No change settles until the guard count of disks show it. */
#define noted_promotion BIT(17)   /* A record must also be guarded among the voters of the last promotion. */
#define regrown_settles BIT(18)   /* A second promotion does not excuse three voters from the first. */
#define witnesses BIT(19)         /* A node retires only when every voter's disk shows its removal. */

/* Goals. */
#define acknowledged_after_rejoin 1
#define acknowledged_on_spare 2
#define resumed_with_old_disk 3
#define unguarded_record_lost 4

hidden byte record_survives, loss_is_noticed, restart_elects, raft_is_sound;

#ifndef MEMBERS
#define MEMBERS 5
#endif
#ifndef NODES
#define NODES MEMBERS
#endif
#ifndef FOUNDERS
#define FOUNDERS MEMBERS
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef RECORDS
#define RECORDS 1
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1
#endif
#define ENTRIES (1 + CHANGES + RECORDS) /* At most 7. */

#define majority(voters) ((voters) / 2 + 1)
#define guard_count(voters) ((voters) - majority(voters) + 2)

/* Entry 0 is the founding. */
byte entries = 1;
#define NEW (entries - 1)
byte path[ENTRIES];     /* The set of entries up to and including this one. */
byte roster[ENTRIES];   /* The last change of voters among them. */
byte earlier[ENTRIES];  /* The roster that a member may still use, not knowing that this entry committed. */
byte grown[ENTRIES];    /* The last promotion among them, or the founding. */
byte voters[ENTRIES];   /* How many. */
byte revision[ENTRIES];
byte saved = 1;         /* The set of rosters that enough keepers have ever saved... */
byte settled = 1;       /* ...and those of them that have settled, for records. */
byte changes, records, bad_disks;

/* The one record whose fate is followed. It may be any. */
byte watched;
byte listed; /* The set of rosters that its holders have shown... */
byte noted;  /* ...and that of their last promotions. */
bool acknowledged;

/* A node has at most two tokens in turn, 1 and 2. */
typedef Node {
  byte seats[3]; /* By token: the set of rosters in which it votes. */
  byte disk;     /* The token of its data, or 0. */
  byte log;
  byte knows;    /* The roster that its keeper has saved. */
  byte seen[3];  /* By token: the settled rosters when it was last seen to have the watched record. */
  bool runs;
  bool retired   /* It may be switched off, and then does not come back from a power cut. */
}
Node nodes[NODES];

/* The choices of one step; 0 between steps. */
byte n, e, chosen, stopping;
hidden byte i, j, r, count, running, starting, found, round, swap;

#define each(k) for (k : 0 .. NODES - 1)
#define count_nodes(condition) count = 0; each(j) { count = count + (condition) }
#define node_votes(k, r) HAS(nodes[k].seats[1] | nodes[k].seats[2], r)
#define disk_votes(k, r) HAS(nodes[k].seats[nodes[k].disk], r)
#define would_elect(k, entry, r) (nodes[k].runs && disk_votes(k, r) && nodes[k].log <= entry)
#define has_watched(entry) HAS(path[entry], watched)

/* ---- Raft ---- */

/* A keeper with this roster has heard of none newer. Rosters on two branches may rank either way. */
#define knows_no_later(k, known) (nodes[k].knows == known || !HAS(path[nodes[k].knows], known))

/* Sets `found` if node i can win an election. */
#define takes_part(k) would_elect(k, nodes[i].log, r)
inline can_win() {
  found = false;
  for (round : 0 .. 1) {
    r = (round -> earlier[nodes[i].log] : roster[nodes[i].log]);
    count_nodes(takes_part(j));
    found = found || (takes_part(i) && count >= majority(voters[r]))
  }
  skip
}

/* Sets `found` if the chosen nodes are a bare majority that one of them, with log e, can lead. */
inline can_append() {
  found = false;
  count = 0;
  each(j) {
    count = count + HAS(chosen, j) * (would_elect(j, e, roster[e]) -> 1 : NODES);
    found = found || (HAS(chosen, j) && nodes[j].log == e)
  }
  found = found && count == majority(voters[roster[e]])
}

inline append(is_record) {
  promise(raft_is_sound, bad_disks > 0 || e == NEW);
  goal(unguarded_record_lost, watched && !has_watched(e));
  entries++;
  printf("nodes %d (a set) commit entry %d after entry %d\n", chosen, NEW, e);
  path[NEW] = path[e] | BIT(NEW);
  roster[NEW] = (is_record -> roster[e] : NEW);
  earlier[NEW] = roster[e];
  grown[NEW] = grown[e];
  revision[NEW] = revision[e] + is_record;
  each(j) { nodes[j].log = (HAS(chosen, j) -> NEW : nodes[j].log) }
  skip
}

/* Removes node n's voter, or else gives the node a new one. That one has been a learner and caught up. */
inline change_voters() {
  changes++;
  append(false);
  each(j) {
    for (i : 1 .. 2) {
      nodes[j].seats[i] = nodes[j].seats[i] | ((j != n && HAS(nodes[j].seats[i], roster[e])) << NEW)
    }
  }
  if
  :: node_votes(n, roster[e]) ->
     printf("  which removes node %d\n", n);
     voters[NEW] = voters[roster[e]] - 1
  :: else ->
     printf("  which promotes node %d\n", n);
     voters[NEW] = voters[roster[e]] + 1;
     grown[NEW] = NEW;
     nodes[n].seats[2] = BIT(NEW);
     nodes[n].disk = 2; nodes[n].log = NEW; nodes[n].knows = NEW; nodes[n].runs = true;
     nodes[n].retired = false
  fi
}

/* ---- Keepers ---- */

/* decide_seats, for any timing: whichever voter it removes might have been silent. */
#define may_change \
  (changes < CHANGES && (!rule(settled_change) || HAS(saved, roster[e])) && \
   (node_votes(n, roster[e]) -> voters[roster[e]] >= 3 : voters[roster[e]] < MEMBERS && !nodes[n].seats[2]))

inline learn(k, known) {
  nodes[k].knows = known;
  nodes[k].runs = nodes[k].runs && (!rule(ousted_stop) || disk_votes(k, known))
}

#define applied_roster(k) (rule(lasting_roster) -> earlier[nodes[k].log] : roster[nodes[k].log])

/* Sets r to Disk::roster of node i: the last one in its log that its keeper has saved. */
inline find_disk_roster() {
  r = applied_roster(i);
  do
  :: r > nodes[i].knows -> r = earlier[r]
  :: else -> break
  od;
  skip
}

#define heard(k) HAS(chosen, k)
#define present(k) (disk_votes(k, e) || (!rule(empty_is_absent) && node_votes(k, e) && !nodes[k].disk))
#define accounted_for(k) \
  (heard(k) && node_votes(k, r) && (!nodes[k].runs || !disk_votes(k, r) || disk_votes(k, e)))

#define enough_to_resume (rule(resume_count) -> guard_count(voters[e]) : majority(voters[e]))

/* How a token's seat has fared between a disk's roster r and roster e. */
#define in_old(k, token) HAS(nodes[k].seats[token], r)
#define in_new(k, token) HAS(nodes[k].seats[token], e)
#define came_and_went(k, token) \
  (rule(departures) && !in_old(k, token) && !in_new(k, token) && \
   ((nodes[k].seats[token] & path[e]) >> r) != 0)
#define changes_of(k, token) ((in_old(k, token) != in_new(k, token)) + 2 * came_and_went(k, token))
#define was_removed(k, token) ((in_old(k, token) && !in_new(k, token)) || came_and_went(k, token))
#define may_stray(k) \
  ((was_removed(k, 1) || was_removed(k, 2)) && (!heard(k) || (nodes[k].runs && !disk_votes(k, e))))

/* Newer rosters come first. Keepers cannot see logs, so among equals the worst order is taken. */
#define turn_of(k) ((changes_since[k] == 0 -> 0 : entries - disk_roster[k]) * entries + nodes[k].log)

/* resumers, for a keeper that knows roster e and hears the chosen nodes. All whom it names start. */
hidden byte waiting, strays, changes_since[NODES], disk_roster[NODES];
inline resume() {
  count_nodes(heard(j) && nodes[j].runs && disk_votes(j, e));
  running = count;
  count_nodes(heard(j) && present(j));
  starting = 0;
  if
  :: count >= enough_to_resume ->
     waiting = 0;
     each(i) {
       waiting = waiting | ((heard(i) && !nodes[i].runs && disk_votes(i, e)) << i);
       find_disk_roster();
       disk_roster[i] = r;
       count_nodes(changes_of(j, 1) + changes_of(j, 2));
       changes_since[i] = count
     }
     do
     :: waiting == 0 -> break
     :: else ->
        i = NODES;
        each(j) { i = (HAS(waiting, j) && (i == NODES || turn_of(j) < turn_of(i)) -> j : i) }
        waiting = waiting & ~BIT(i);
        r = disk_roster[i];
        count_nodes(may_stray(j));
        strays = rule(removed_stopped) && changes_since[i] > 1 && count > 0;
        count_nodes(accounted_for(j));
        if
        :: changes_since[i] == 0 || !rule(old_voters) ||
           (running < guard_count(voters[e]) && count >= guard_count(voters[r]) && !strays) ->
           starting = starting | BIT(i);
           running++
        :: else
        fi
     od;
     skip
  :: else
  fi;
  each(i) {
    if
    :: HAS(starting, i) ->
       printf("node %d resumes, as a keeper with roster %d hears nodes %d (a set)\n", i, e, chosen);
       goal(resumed_with_old_disk, acknowledged && bad_disks > 0 && !has_watched(nodes[i].log));
       nodes[i].runs = true;
       r = (HAS(path[e], nodes[i].knows) -> e : nodes[i].knows);
       learn(i, r)
    :: else
    fi
  }
  skip
}

/* The power fails everywhere, and comes back with a sound network. */
hidden byte rounds, elected;
inline restart_everything() {
  printf("every node restarts\n");
  each(i) { nodes[i].runs = false; chosen = chosen | (!nodes[i].retired << i) }
  for (rounds : 0 .. CHANGES) {
    each(i) {
      e = (nodes[i].knows > e -> nodes[i].knows : e);
      e = (nodes[i].runs && roster[nodes[i].log] > e -> roster[nodes[i].log] : e)
    }
    each(i) { learn(i, e) }
    resume()
  }
  elected = false;
  each(i) { can_win(); elected = elected || found }
  /* A bad disk may leave too few, and the keepers ask for `cairn recover`; two voters can spare none. */
  count_nodes(disk_votes(j, e));
  promise(restart_elects, elected || ((WITHOUT) & ~witnesses) || BAD_DISKS > 1 ||
                          (bad_disks > 0 && (count < guard_count(voters[e]) || voters[e] == 2)))
}

/* ---- What follows at once from each step. To do these early only adds to what can go wrong. ---- */

#define holds(k) \
  (rule(same_record) -> has_watched(nodes[k].log) : revision[nodes[k].log] >= revision[watched])
#define token_held(k, token, as_of) (HAS(nodes[k].seats[token], r) && HAS(nodes[k].seen[token], as_of))
#define held(k, as_of) (token_held(k, 1, as_of) || token_held(k, 2, as_of))
#define enough_held \
  (voters[r] >= 3 && count >= (rule(guard_count_rule) -> guard_count(voters[r]) : majority(voters[r])))

hidden byte three;
inline settle() {
  each(i) { find_disk_roster(); disk_roster[i] = r }
  for (r : 1 .. NEW) {
    count_nodes(node_votes(j, r) && nodes[j].knows == r);
    saved = saved | ((roster[r] == r && count >= guard_count(voters[r])) << r);
    count_nodes(disk_votes(j, earlier[r]) && disk_roster[j] == r);
    found = !rule(grown_settles) || voters[r] < voters[earlier[r]] ||
            count >= guard_count(voters[earlier[r]]);
    count_nodes(disk_votes(j, r) && disk_roster[j] == r);
    found = found && (!rule(shown_settles) || count >= guard_count(voters[r]));
    for (three : 0 .. r - 1) {
      count_nodes(disk_votes(j, three) && disk_votes(j, r) && disk_roster[j] != r);
      found = found && !(rule(grown_settles) && rule(regrown_settles) && count > 0 && voters[three] == 3 &&
                         HAS(path[r], three) && (settled & path[r]) >> (three + 1) == 0)
    }
    settled = settled | ((HAS(saved, r) && found) << r)
  }
  skip
}

/* Turnover::obstacle, for any former voter's node. It uses the disks' rosters that `settle` has found. */
#define misses_removal_of(k) \
  (disk_votes(j, r) && ((nodes[k].seats[1] | nodes[k].seats[2]) & path[r]) >> disk_roster[j] != 0)
inline retire() {
  r = roster[NEW];
  each(i) {
    count_nodes(rule(witnesses) && misses_removal_of(i));
    nodes[i].retired = nodes[i].retired || (nodes[i].seats[1] && !node_votes(i, r) && HAS(settled, r) &&
                                            voters[r] >= 4 && count == 0)
  }
  skip
}

/* Quorum::guard. It adds up sightings over time, and its idea of the settled roster may be any old one. */
hidden byte in_live, in_settled, in_noted;
inline guard() {
  each(i) {
    if
    :: nodes[i].runs && holds(i) ->
       nodes[i].seen[nodes[i].disk] = settled;
       listed = listed | BIT(roster[nodes[i].log]);
       noted = noted | BIT(grown[nodes[i].log])
    :: else
    fi
  }
  in_live = !rule(live_guard);
  in_settled = !rule(settled_guard);
  in_noted = !rule(noted_promotion);
  for (r : 0 .. NEW) {
    count_nodes(held(j, 0));
    in_noted = in_noted || (enough_held && HAS(noted, r));
    in_live = in_live || (enough_held && HAS(listed, r));
    count_nodes(held(j, (rule(settled_first) -> r : 0)));
    in_settled = in_settled || (enough_held && HAS(settled, r));
    in_noted = in_noted || (enough_held && HAS(settled, r) && (noted & (2 * BIT(r) - 1)) != 0)
  }
  if
  :: in_live && in_settled && in_noted ->
     printf("entry %d is acknowledged\n", watched);
     acknowledged = true;
     listed = 0;
     noted = 0;
     each(i) {
       goal(acknowledged_after_rejoin, nodes[i].seen[2] && nodes[i].seats[1] && bad_disks > 0);
       goal(acknowledged_on_spare, nodes[i].seen[2] && !nodes[i].seats[1]);
       nodes[i].seen[1] = 0;
       nodes[i].seen[2] = 0
     }
  :: else
  fi
}

/* With two bad disks the record may be lost. -DONLY_NOTICE asks whether the floor shows that. */
#define above_floor(entry) (!rule(floor_rule) || !acknowledged || revision[entry] >= revision[watched])
inline check_leaders() {
  each(i) {
    if
    :: nodes[i].runs && !has_watched(nodes[i].log) ->
       can_win();
#ifdef ONLY_NOTICE
       promise(loss_is_noticed, !found || !above_floor(nodes[i].log))
#else
       promise(record_survives, !found)
#endif
    :: else
    fi
  }
  skip
}

/* No rule depends on a node's number, so states that differ only in the order of nodes are made one. */
#define rank(k) \
  ((((((nodes[k].seats[1] * 128 + nodes[k].seats[2]) * 4 + nodes[k].disk) * 8 + nodes[k].log) * 8 + \
     nodes[k].knows) * 2 + (nodes[k].seen[1] != 0)) * 2 + nodes[k].runs)
#define exchange(field) swap = nodes[j].field; nodes[j].field = nodes[j + 1].field; nodes[j + 1].field = swap
inline sort_nodes() {
  for (i : 2 .. NODES) {
    for (j : 0 .. NODES - i) {
      if
      :: rank(j) < rank(j + 1) ->
         exchange(seats[1]); exchange(seats[2]); exchange(disk); exchange(log);
         exchange(knows); exchange(seen[1]); exchange(seen[2]); exchange(runs);
         exchange(retired)
      :: else
      fi
    }
  }
  skip
}

inline conclude() {
  settle();
  retire();
  if
  :: watched && !acknowledged -> guard()
  :: else
  fi;
  if
  :: acknowledged -> check_leaders()
  :: else
  fi;
  sort_nodes();
  each(i) {
    printf("    node %d: token %d, log %d, knows %d, runs %d, seats %d/%d\n", i, nodes[i].disk, nodes[i].log,
           nodes[i].knows, nodes[i].runs, nodes[i].seats[1], nodes[i].seats[2])
  }
  skip
}

/* ---- Steps ---- */

inline node_step() {
  if
  :: d_step { roster[e] == e && !HAS(path[nodes[n].knows], e) ->
       printf("node %d learns roster %d\n", n, e);
       learn(n, e) }
  :: d_step { nodes[n].runs && e > nodes[n].log && disk_votes(n, roster[e]) ->
       count_nodes(nodes[j].runs && HAS(path[nodes[j].log], e));
       if
       :: count > 0 -> printf("node %d catches up to entry %d\n", n, e); nodes[n].log = e
       :: else
       fi }
  :: d_step { e == 0 && bad_disks < BAD_DISKS ->
       printf("node %d returns empty\n", n);
       bad_disks++;
       nodes[n].runs = false; nodes[n].disk = 0; nodes[n].log = 0; nodes[n].knows = 0 }
  :: d_step { bad_disks < BAD_DISKS && e <= nodes[n].log && node_votes(n, roster[e]) ->
       printf("node %d returns with its disk as at entry %d\n", n, e);
       bad_disks++;
       nodes[n].runs = false;
       nodes[n].disk = (HAS(nodes[n].seats[1], roster[e]) -> 1 : 2);
       nodes[n].log = e;
       nodes[n].knows = (disk_votes(n, earlier[e]) -> earlier[e] : e) }
  :: d_step { !rule(restart_rule) && e == 0 && !nodes[n].runs && disk_votes(n, nodes[n].knows) ->
       printf("node %d just starts again\n", n);
       nodes[n].runs = true }
  :: else -> goto no_step
  fi
}

/* Chooses any set of the candidates for which `test` sets `found`. */
hidden byte candidates;
#define choose_nodes(candidate, test) \
  do \
  :: d_step { \
       candidates = 0; \
       each(j) { candidates = candidates | ((candidate) << j) } \
       do \
       :: chosen = (chosen - candidates) & candidates; \
          if :: chosen == 0 -> break :: else fi; \
          test; \
          if :: found -> break :: else fi \
       od; \
       skip }; \
     if :: chosen == 0 -> goto no_step :: else fi \
  :: chosen != 0 -> break \
  od; \
  skip

inline append_step() {
  choose_nodes(would_elect(j, e, roster[e]), can_append());
  if
  :: d_step { records < RECORDS && above_floor(e) ->
       records++;
       append(true);
       watched = (watched == 0 && records == RECORDS -> NEW : watched) }
  :: d_step { records < RECORDS - 1 && !watched -> records++; append(true); watched = NEW }
  :: select (n : 0 .. NODES - 1);
     if
     :: d_step { may_change -> change_voters() }
     :: else -> goto no_step
     fi
  fi
}

inline worth_hearing() {
  count_nodes(heard(j) && !nodes[j].runs && disk_votes(j, e));
  found = count > 0;
  count_nodes(heard(j) && nodes[j].knows == e);
  found = found && count > 0;
  count_nodes(heard(j) && present(j));
  found = found && count >= enough_to_resume
}

/* To stop a member only takes moves away, unless it lets another resume. So members stop just here. */
#define would_resume(k) (disk_votes(k, e) && nodes[k].knows == e && applied_roster(k) == e)
inline resume_step() {
  choose_nodes(knows_no_later(j, e), worth_hearing());
  for (n : 0 .. NODES - 1) {
    if
    :: heard(n) && nodes[n].runs && !would_resume(n) -> stopping = stopping | BIT(n)
    :: skip
    fi
  }
  n = 0;
  d_step {
    printf("nodes %d (a set) stop\n", stopping);
    each(i) { nodes[i].runs = nodes[i].runs && !HAS(stopping, i) }
    resume();
    each(i) { nodes[i].runs = nodes[i].runs || (HAS(stopping, i) && (starting & ~stopping) == 0) }
    skip
  }
}

active proctype cluster() {
  d_step {
    path[0] = 1;
    voters[0] = FOUNDERS;
    for (i : 0 .. FOUNDERS - 1) { nodes[i].seats[1] = 1; nodes[i].disk = 1; nodes[i].runs = true }
    skip
  }
  do
  :: atomic {
       if
       :: d_step { restart_everything() }
       :: select (e : 0 .. NEW);
          if
          :: select (n : 0 .. NODES - 1); node_step()
          :: entries < ENTRIES -> append_step()
          :: roster[e] == e -> resume_step()
          fi
       fi;
       d_step { conclude() };
no_step:
       n = 0; e = 0; chosen = 0; stopping = 0
     }
  od
}
